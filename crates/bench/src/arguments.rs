//! The command line, and the overrides that it applies to a workload.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use serde::Deserialize;
use zonemeta_testbed::Fault;

use crate::generator::history::KeySample;
use crate::random_faults::draw_faults;
use crate::share::Share;
use crate::traffic::{LOOPBACK_INTERFACE, count_packets};
use crate::workload::validation::validate_bounds;
use crate::workload::{Workload, ZONE_COUNT};

/// Runs workloads and faults against zonemeta, and checks every answer.
#[derive(Debug, Parser)]
#[command(name = "zonemeta-bench", version)]
pub enum Command {
    /// Start a cluster, run a workload, check its history and stop the cluster
    Run(RunArguments),
    /// Search for the highest ops_per_node at which a workload meets the target
    Capacity(CapacityArguments),
    /// Run a workload against an existing cluster, without its faults and environment
    Load(LoadArguments),
    /// Combine the output directories of the load processes of one run
    Merge(MergeArguments),
    /// Check a recorded history
    Check {
        /// The output directory of a run, or a directory of history files
        directory: PathBuf,
    },
}

#[derive(Clone, Debug, Args)]
pub struct WorkloadArguments {
    /// The workload file
    #[arg(value_name = "WORKLOAD.toml")]
    pub workload: PathBuf,
    /// Where to write the results; those of an earlier run are replaced
    #[arg(long, value_name = "DIR")]
    pub output_dir: PathBuf,
    /// The number of server nodes, a multiple of 3
    #[arg(long, default_value_t = 9)]
    pub nodes: usize,
    /// Override the workload's ops_per_node
    #[arg(long, value_name = "N")]
    pub ops_per_node: Option<f64>,
    /// Override the workload's objects_per_node
    #[arg(long, value_name = "N")]
    pub objects_per_node: Option<f64>,
    /// Override the workload's clients.count_per_node
    #[arg(long, value_name = "N")]
    pub clients_per_node: Option<f64>,
    /// Override the workload's duration_s
    #[arg(long, value_name = "SECONDS")]
    pub duration_s: Option<f64>,
    /// Override the workload's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The time between the probe writes of one shard
    #[arg(long, default_value_t = 100, value_name = "MS", value_parser = clap::value_parser!(u64).range(10..=60_000))]
    pub probe_interval_ms: u64,
    /// Record and check every operation on one key in N, and no listing unless N is 1
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub sample_keys: u64,
}

#[derive(Clone, Debug, Args)]
pub struct ClusterArguments {
    /// The number of cores that each node is pinned to
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub cores_per_node: u16,
    /// The port of the native protocol; HTTP uses the next one [default: 7400]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// The server binary [default: zonemeta, next to this binary]
    #[arg(long, value_name = "FILE")]
    pub server_program: Option<PathBuf>,
    /// The output of `zonemeta admin init` for at least as many nodes; enables TLS
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Enable TLS with new credentials
    #[arg(long, conflicts_with = "credentials")]
    pub tls: bool,
    #[command(flatten)]
    pub proxy: ProxyArguments,
}

#[derive(Clone, Debug, Args)]
pub struct ProxyArguments {
    /// Send the load through this many proxies, spread over the zones
    #[arg(long, default_value_t = 0)]
    pub proxies: u8,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub cores_per_proxy: u8,
    /// Send the scheduled load to the proxies over gRPC
    #[arg(long, requires = "proxies")]
    pub grpc: bool,
    /// Send all calls of a client on one gRPC stream
    #[arg(long, requires = "grpc")]
    pub stream_calls: bool,
}

impl ProxyArguments {
    pub fn count_cores(&self) -> usize {
        usize::from(self.proxies) * usize::from(self.cores_per_proxy)
    }
}

#[derive(Clone, Debug, Args)]
pub struct RunArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// Rotate the zones of all faults so that the first fault targets this zone (0 to 2)
    #[arg(long, value_name = "ZONE")]
    pub fault_zone: Option<usize>,
    /// Replace the faults with seeded random ones, on average this many seconds apart
    #[arg(long, value_name = "MEAN_GAP_S", conflicts_with = "fault_zone")]
    pub random_faults: Option<f64>,
    /// Keep the nodes' disks here, and continue on those of an earlier run instead of preloading; requires root
    #[arg(long, value_name = "DIR")]
    pub disk_dir: Option<PathBuf>,
}

#[derive(Clone, Debug, Args)]
pub struct CapacityArguments {
    #[command(flatten)]
    pub run: RunArguments,
    /// The ops_per_node of the first trial [default: the workload's]
    #[arg(long, value_name = "N", conflicts_with = "ops_per_node")]
    pub start_rate: Option<f64>,
    /// Stop when a failing rate exceeds a passing rate by at most this fraction
    #[arg(long, default_value_t = 0.05, value_name = "FRACTION")]
    pub precision: f64,
    /// Require the target with each of the three values of --fault-zone
    #[arg(long, conflicts_with_all = ["fault_zone", "random_faults"])]
    pub all_zones: bool,
}

#[derive(Clone, Debug, Args)]
pub struct LoadArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// The native addresses of any nodes, separated by commas
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    pub endpoint: Vec<String>,
    /// Send the load and the probes through these proxies; each client uses one
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    pub proxy: Vec<String>,
    /// A directory with ca.pem, certificate.pem and key.pem; enables TLS
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Prepend this to every bucket name; the buckets must not exist
    #[arg(long, default_value = "", value_name = "TEXT")]
    pub bucket_prefix: String,
    #[command(flatten)]
    pub share: Share,
    /// Time 0 of the schedule, in seconds since 1970 [default: when every process is prepared]
    #[arg(long, value_name = "UNIX_S")]
    pub start_at: Option<u64>,
    /// The interface whose packets are counted
    #[arg(long, default_value = LOOPBACK_INTERFACE, value_name = "NAME")]
    pub network_interface: String,
}

#[derive(Clone, Debug, Args)]
pub struct MergeArguments {
    /// The output directory of each load process
    #[arg(required = true, value_name = "DIR")]
    pub directories: Vec<PathBuf>,
    /// Where to write the report and the timeline
    #[arg(long, value_name = "DIR")]
    pub output_dir: PathBuf,
    /// A fault that was applied by other means, such as '{ at_s = 20, zone = 0, action = "kill" }'
    #[arg(long = "fault", value_name = "TABLE", value_parser = parse_fault)]
    pub faults: Vec<Fault>,
}

fn parse_fault(text: &str) -> Result<Fault> {
    let fault = Fault::deserialize(text.parse::<toml::Value>()?)?;
    fault.validate(crate::workload::validation::MAX_NODE_COUNT)?;
    Ok(fault)
}

/// A validated workload with its overrides applied.
#[derive(Clone, Debug)]
pub struct RunPlan {
    pub workload: Workload,
    pub workload_path: PathBuf,
    /// The factor of the per-node quantities: the cluster's node count, divided by the process count.
    pub node_count: usize,
    pub share: Share,
    pub start_at_unix_s: Option<u64>,
    pub probe_interval: Duration,
    pub key_sample: KeySample,
    pub output_directory: PathBuf,
    pub disk_directory: Option<PathBuf>,
    /// The names of the workload fields that the command line changed.
    pub overridden: Vec<String>,
    pub bucket_prefix: String,
    pub has_random_faults: bool,
    pub network_interface: String,
}

impl RunPlan {
    fn validate(&self) -> Result<()> {
        self.workload
            .validate(self.node_count)
            .with_context(|| format!("workload {} is invalid", self.workload_path.display()))
    }

    fn rotate_fault_zones(&mut self, first_zone: usize) -> Result<()> {
        validate_bounds("--fault-zone", first_zone, 0, ZONE_COUNT - 1)?;
        let first_fault =
            self.workload.faults.first().context("a fault zone is given, but the workload has no faults")?;
        let offset = (first_zone + ZONE_COUNT - first_fault.zone) % ZONE_COUNT;
        for (index, fault) in self.workload.faults.iter_mut().enumerate().filter(|_| offset > 0) {
            for (field, zone) in [("zone", Some(&mut fault.zone)), ("peer_zone", fault.peer_zone.as_mut())] {
                if let Some(zone) = zone {
                    *zone = (*zone + offset) % ZONE_COUNT;
                    self.overridden.push(format!("faults[{index}].{field}"));
                }
            }
        }
        Ok(())
    }
}

impl WorkloadArguments {
    /// The result is not validated yet.
    fn apply_overrides(&self) -> Result<RunPlan> {
        let mut workload = Workload::read_file(&self.workload)?;
        let overridden = [
            ("seed", override_field(&mut workload.seed, self.seed)),
            ("duration_s", override_field(&mut workload.duration_s, self.duration_s)),
            ("ops_per_node", override_field(&mut workload.ops_per_node, self.ops_per_node)),
            ("objects_per_node", override_field(&mut workload.objects_per_node, self.objects_per_node)),
            (
                "clients.count_per_node",
                override_field(&mut workload.clients.count_per_node, self.clients_per_node),
            ),
        ];
        Ok(RunPlan {
            workload,
            workload_path: self.workload.clone(),
            node_count: self.nodes,
            share: Share::WHOLE,
            start_at_unix_s: None,
            probe_interval: Duration::from_millis(self.probe_interval_ms),
            key_sample: KeySample { period: self.sample_keys },
            output_directory: self.output_dir.clone(),
            disk_directory: None,
            overridden: overridden
                .into_iter()
                .filter(|(_, is_overridden)| *is_overridden)
                .map(|(field, _)| field.to_owned())
                .collect(),
            bucket_prefix: String::new(),
            has_random_faults: false,
            network_interface: LOOPBACK_INTERFACE.to_owned(),
        })
    }
}

/// Returns whether `field` changed.
fn override_field<T: Copy + PartialEq>(field: &mut T, value: Option<T>) -> bool {
    value.is_some_and(|value| std::mem::replace(field, value) != value)
}

impl RunArguments {
    pub fn build_plan(&self) -> Result<RunPlan> {
        let mut plan = self.workload.apply_overrides()?;
        if self.random_faults.is_some() {
            plan.workload.faults.clear();
        }
        plan.validate()?;
        ensure!(
            self.disk_dir.is_none() || plan.key_sample.period > 1,
            "--disk-dir requires --sample-keys above 1, because each run rewrites the sampled keys"
        );
        plan.disk_directory.clone_from(&self.disk_dir);
        if let Some(first_zone) = self.fault_zone {
            plan.rotate_fault_zones(first_zone)?;
        }
        if let Some(mean_gap_s) = self.random_faults {
            validate_bounds("--random-faults", mean_gap_s, 0.5, 86_400.0)?;
            let workload = &mut plan.workload;
            workload.faults = draw_faults(workload.seed, mean_gap_s, workload.duration_s, plan.node_count);
            plan.overridden.push("faults".to_owned());
            plan.has_random_faults = true;
        }
        Ok(plan)
    }
}

impl LoadArguments {
    pub fn build_plan(&self) -> Result<RunPlan> {
        let mut plan = self.workload.apply_overrides()?;
        let prefix = &self.bucket_prefix;
        ensure!(prefix.len() <= 40, "--bucket-prefix has {} bytes; the limit is 40", prefix.len());
        if !prefix.is_empty() {
            for (index, group) in plan.workload.groups.iter_mut().enumerate() {
                group.name.insert_str(0, prefix);
                plan.overridden.push(format!("groups[{index}].name"));
            }
            let phase_groups = plan.workload.phases.iter_mut().filter_map(|phase| phase.group.as_mut());
            phase_groups.for_each(|name| name.insert_str(0, prefix));
            plan.bucket_prefix.clone_from(prefix);
        }
        count_packets(&self.network_interface).context("--network-interface")?;
        plan.network_interface.clone_from(&self.network_interface);
        self.share.validate(plan.node_count)?;
        self.share.restrict_workload(&mut plan.workload);
        // The faults are not applied, so the testbed's limit on the node count is irrelevant.
        let faults = std::mem::take(&mut plan.workload.faults);
        plan.validate()?;
        plan.workload.faults = faults;
        plan.node_count /= self.share.process_count;
        (plan.share, plan.start_at_unix_s) = (self.share, self.start_at);
        Ok(plan)
    }
}
