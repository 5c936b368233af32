//! One run: preparation, the schedule, verification, the history check and the output files.

mod backup;
mod buckets;
mod cluster;
mod collector;
mod feed;
mod lifecycle;
mod measurement;
mod metrics;
mod monitor;
mod placement;
mod preparation;
mod proxies;
mod rendezvous;
mod resizing;
mod stored_objects;
mod verification;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use tempfile::TempDir;
use zonemeta_checker::CheckOptions;
use zonemeta_client::{ClientConfig, ClientTls};
use zonemeta_provisioning::{HostSpec, generate_cluster_with_id};
use zonemeta_testbed::{Namespaces, Testbed, TestbedSettings};
use zonemeta_transport::TlsFiles;

use self::cluster::Cluster;
pub use self::collector::CollectorReport;
pub use self::feed::FeedReport;
pub use self::lifecycle::LifecycleReport;
pub use self::metrics::MetricSample;
pub use self::placement::PlacementSample;
pub use self::resizing::ResizeReport;
use crate::arguments::{ClusterArguments, LoadArguments, RunPlan};
use crate::backlog::list_backlog_misses;
use crate::dataset::{GroupDataset, build_datasets};
use crate::generator::{HistorySettings, Worker, create_workers, join_thread};
use crate::measurements::{MEASUREMENTS_FILE, TIMELINE_FILE};
use crate::probe_keys::ProbeKeys;
use crate::report::{REPORT_FILE, Report};
use crate::workload::{ZONE_COUNT, scale_quantity};

const HISTORY_DIRECTORY: &str = "history";
/// The operations in flight per node before and after the schedule: enough to fill the servers' batches.
const PENDING_OPERATIONS_PER_NODE: usize = 512;
/// For the probes, the testbed and the history files.
const SPARE_DESCRIPTOR_COUNT: u64 = 256;

/// The state that the stages of a run share.
struct Run<'a> {
    plan: &'a RunPlan,
    cluster: &'a Cluster<'a>,
    datasets: Vec<GroupDataset>,
    load_workers: Vec<Worker>,
    /// Has its own thread and clients, so that the load does not delay the probes.
    probe_worker: Worker,
    probe_keys: ProbeKeys,
    /// The number of earlier runs on the same disks.
    run_index: usize,
}

/// Starts a cluster, runs `plan` on it and stops it.
pub fn run_on_testbed(
    plan: &RunPlan,
    arguments: &ClusterArguments,
    namespaces: Namespaces,
) -> Result<Report> {
    let program = match &arguments.server_program {
        Some(program) => program.clone(),
        None => std::env::current_exe()?.with_file_name("zonemeta"),
    };
    ensure!(
        program.is_file(),
        "server binary {} does not exist; run `cargo build --release`",
        program.display()
    );
    if arguments.proxy.count_cores() == 0 {
        check_descriptor_limit(plan)?;
    }
    let mut report = start_report(plan)?;
    let spare_node_count = plan.workload.count_added_nodes(plan.node_count);
    let node_count = plan.node_count + spare_node_count;
    let credentials = arguments.tls.then(|| generate_credentials(&program, node_count)).transpose()?;
    let generated_directory = credentials.as_ref().map(|directory| directory.path().to_owned());
    let settings = TestbedSettings {
        program,
        node_count,
        spare_node_count,
        cores_per_node: arguments.cores_per_node.into(),
        base_port: arguments.base_port,
        output_directory: plan.output_directory.clone(),
        image_directory: plan.disk_directory.clone(),
        credentials_directory: arguments.credentials.clone().or(generated_directory),
        environment: plan.workload.environment.clone(),
        faults: plan.workload.faults.clone(),
    };
    report.server_cores = Some(settings.node_count * settings.cores_per_node);
    report.proxy_cores = arguments.proxy.count_cores();
    let tls = settings
        .credentials_directory
        .as_ref()
        .map(|path| load_tls(&path.join("administrator")))
        .transpose()?;
    let testbed = Testbed::start(namespaces, settings.clone())?;
    if plan.disk_directory.is_some() {
        testbed.start_discards()?;
    }
    for unenforced in testbed.get_unenforced() {
        eprintln!("unenforced: {unenforced}");
        report.unenforced.push(unenforced.field.clone());
    }
    if report.proxy_cores >= testbed.get_generator_cores().len() {
        report.unenforced.push("cores_per_proxy".to_owned());
    }
    // The calling thread keeps its affinity, from which the next testbed takes its cores.
    std::thread::scope(|scope| {
        join_thread(scope.spawn(|| {
            let endpoints =
                testbed.get_nodes()[..plan.node_count].iter().map(|node| node.address.to_string()).collect();
            let mut config = ClientConfig::new(endpoints);
            config.tls = tls;
            config.zone_round_trip = Duration::from_secs_f64(plan.workload.environment.zone_rtt_ms / 1000.0);
            let mut cluster = Cluster::new(config.clone(), Some(&testbed))?;
            // The nodes of an earlier release create their cluster themselves, and stored images have one.
            if let Err(error) = cluster.bootstrap_nodes(&testbed.get_nodes()[..plan.node_count]) {
                eprintln!("no cluster was created: {error}");
            }
            cluster.proxies = proxies::start_proxies(&arguments.proxy, &settings, &testbed, &config)?;
            let mut arguments = vec!["--endpoint".into(), config.core.endpoints.join(",").into()];
            let credentials =
                settings.credentials_directory.iter().map(|directory| directory.join("administrator"));
            arguments.extend(credentials.flat_map(|directory| ["--credentials".into(), directory.into()]));
            cluster.command_line = Some(backup::CommandLine { program: settings.program.clone(), arguments });
            execute_plan(plan, &cluster, &mut report)
        }))
    })?;
    for exit in testbed.get_unexpected_exits() {
        report.errors.push(format!("node {} exited unexpectedly with {}", exit.node_id, exit.status));
    }
    drop(testbed);
    finish_report(plan, report)
}

/// Fails unless each direct client of this process can connect to each node.
fn check_descriptor_limit(plan: &RunPlan) -> Result<()> {
    let client_count = scale_quantity(plan.workload.clients.count_per_node, plan.node_count);
    let node_count = (plan.node_count * plan.share.process_count) as u64;
    let required_count = client_count * node_count + SPARE_DESCRIPTOR_COUNT;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        limit >= required_count,
        "RLIMIT_NOFILE is {limit}; expected at least {required_count} for {client_count} clients of {node_count} nodes. \
         Raise it with `ulimit -Hn`, or lower --clients-per-node"
    );
    Ok(())
}

/// Returns a directory with the files of `zonemeta admin init`.
fn generate_credentials(program: &Path, node_count: usize) -> Result<TempDir> {
    let directory = tempfile::tempdir()?;
    let hosts = ["a", "b", "c"].iter().cycle().zip(1..=node_count).map(|(&zone, node_id)| HostSpec {
        host: format!("127.0.0.{node_id}"),
        zone: zone.into(),
        port: 7400,
        http_port: 7401,
    });
    let build_command = || std::process::Command::new(program);
    if build_command().args(["admin", "bootstrap", "--help"]).output()?.status.success() {
        generate_cluster_with_id(&Vec::from_iter(hosts), directory.path(), cluster::CLUSTER_ID)?;
    } else {
        // The nodes of an earlier release choose the cluster's ID, so their certificates must name none.
        let output = build_command()
            .args(["admin", "init", "--output-dir"])
            .arg(directory.path())
            .args(hosts.map(|HostSpec { zone, host, .. }| format!("{zone}={host}")))
            .output()?;
        ensure!(
            output.status.success(),
            "zonemeta admin init failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    Ok(directory)
}

fn load_tls(directory: &Path) -> Result<ClientTls> {
    ClientTls::load(&TlsFiles::from_directory(directory)).context("--credentials")
}

/// Runs a workload without its faults and environment.
pub fn run_on_existing_cluster(arguments: &LoadArguments) -> Result<Report> {
    let plan = arguments.build_plan()?;
    let mut config = ClientConfig::new(arguments.endpoint.clone());
    config.tls = arguments.credentials.as_deref().map(load_tls).transpose()?;
    if arguments.proxy.is_empty() {
        check_descriptor_limit(&plan)?;
    }
    let mut report = start_report(&plan)?;
    (report.share, report.start_at_unix_s) = (Some(plan.share), plan.start_at_unix_s);
    let environment = &plan.workload.environment;
    let fields = [
        ("environment.zone_rtt_ms", environment.zone_rtt_ms > 0.0),
        ("environment.disk_mib_s", environment.disk_mib_s.is_some()),
        ("environment.disk_iops", environment.disk_iops.is_some()),
        ("environment.memory_mib", environment.memory_mib.is_some()),
        ("faults", !plan.workload.faults.is_empty()),
        ("resizes", !plan.workload.resizes.is_empty()),
        ("cluster", plan.workload.cluster.is_some()),
    ];
    report.unenforced.extend(fields.iter().filter(|(_, is_set)| *is_set).map(|(field, _)| field.to_string()));
    report.unenforced.extend(environment.get_packet_limit().map(|(field, _)| field.to_owned()));
    let mut cluster = Cluster::new(config, None)?;
    cluster.proxies = arguments.proxy.iter().cloned().map(proxies::Proxy::from_address).collect();
    execute_plan(&plan, &cluster, &mut report)?;
    finish_report(&plan, report)
}

/// Checks the history of a run's output directory, or the history files in `directory` itself.
pub fn check_history(directory: &Path) -> Result<zonemeta_checker::Report> {
    let subdirectory = directory.join(HISTORY_DIRECTORY);
    let directory = if subdirectory.is_dir() { &subdirectory } else { directory };
    let started_at = Instant::now();
    let report = zonemeta_checker::check_directory(directory, &CheckOptions::default(), count_cores())?;
    eprintln!(
        "checked {} events on {} keys in {:.1?}",
        report.event_count,
        report.key_count,
        started_at.elapsed()
    );
    Ok(report)
}

pub(crate) fn has_history(output_directory: &Path) -> bool {
    zonemeta_checker::list_history_files(&output_directory.join(HISTORY_DIRECTORY)).is_ok()
}

/// Removes the history files of a run, and no other file.
pub fn remove_history(output_directory: &Path) -> Result<()> {
    for path in
        zonemeta_checker::list_history_files(&output_directory.join(HISTORY_DIRECTORY)).unwrap_or_default()
    {
        remove_file(&path)?;
    }
    Ok(())
}

fn remove_file(path: &Path) -> Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Returns the number of cores in the calling thread's affinity mask.
fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Removes the results of an earlier run, so that an interrupted run leaves none.
fn start_report(plan: &RunPlan) -> Result<Report> {
    let directory = &plan.output_directory;
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create --output-dir {}", directory.display()))?;
    for name in [REPORT_FILE, TIMELINE_FILE, MEASUREMENTS_FILE] {
        remove_file(&directory.join(name))?;
    }
    remove_history(directory)?;
    Ok(Report {
        overridden: plan.overridden.clone(),
        workload: plan.workload_path.display().to_string(),
        seed: plan.workload.seed,
        node_count: plan.node_count * plan.share.process_count,
        ..Report::default()
    })
}

fn finish_report(plan: &RunPlan, mut report: Report) -> Result<Report> {
    match check_history(&plan.output_directory) {
        Ok(check) => report.add_history_check(check),
        Err(error) => report.errors.push(format!("{error:#}")),
    }
    report.verification.key_sample_period = plan.key_sample.period;
    report.publish_report(&plan.output_directory)?;
    Ok(report)
}

/// A failure of a stage goes into `report.errors`, so that the history up to it is still checked.
fn execute_plan(plan: &RunPlan, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let mut run = Run::new(plan, cluster)?;
    if let Err(error) = run.execute_stages(report) {
        report.errors.push(format!("{error:#}"));
    }
    run.load_workers.into_iter().chain([run.probe_worker]).try_for_each(Worker::finish_history)
}

impl<'a> Run<'a> {
    fn new(plan: &'a RunPlan, cluster: &'a Cluster<'a>) -> Result<Run<'a>> {
        let history_directory = plan.output_directory.join(HISTORY_DIRECTORY);
        let history = HistorySettings {
            directory: &history_directory,
            origin: Instant::now(),
            sample: plan.key_sample,
        };
        let client_count = scale_quantity(plan.workload.clients.count_per_node, plan.node_count) as usize;
        // The fewest threads that give the busiest one the fewest clients.
        let worker_count = client_count.div_ceil(client_count.div_ceil(count_cores()));
        Ok(Run {
            plan,
            cluster,
            datasets: build_datasets(&plan.workload, plan.node_count)?,
            load_workers: create_workers(
                "load",
                worker_count,
                &cluster.build_configs(client_count),
                history,
            )?,
            probe_worker: create_workers("probes", 1, &cluster.build_configs(ZONE_COUNT), history)?.remove(0),
            probe_keys: ProbeKeys::new(plan.share),
            run_index: 0,
        })
    }

    fn execute_stages(&mut self, report: &mut Report) -> Result<()> {
        let status = self.cluster.wait_for_service().context("the cluster is not ready")?;
        report.client_count = self.load_workers.iter().map(|worker| worker.state.clients.len()).sum();
        self.prepare_cluster(&status).context("preparation failed")?;
        if self.plan.share.process_count > 1 && report.start_at_unix_s.is_none() {
            let bucket = buckets::format_probe_bucket(&self.plan.bucket_prefix, 0);
            let agreement = rendezvous::agree_on_start_time(&self.cluster.client, &bucket, self.plan.share);
            report.start_at_unix_s = Some(self.cluster.runtime.block_on(agreement)?);
        }
        let start_cpu_time = self.cluster.read_proxy_cpu_time()?;
        let object_counts = self.measure_schedule(&status, report).context("the schedule failed")?;
        report.target.misses.extend(list_backlog_misses(&report.metric_seconds, &report.faults));
        report.target.is_met = report.target.misses.is_empty();
        let cpu_time = self.cluster.read_proxy_cpu_time()?.saturating_sub(start_cpu_time);
        let success_count: u64 = report.seconds.iter().map(|row| row.counts.succeeded).sum();
        report.proxy_cpu_us_per_op =
            (report.proxy_cores > 0).then(|| cpu_time.as_micros() as f64 / success_count as f64);
        self.verify_cluster(&object_counts, report).context("verification failed")
    }

    /// Returns the limit on each load worker's operations in flight before and after the schedule.
    fn get_max_pending_count(&self) -> usize {
        (PENDING_OPERATIONS_PER_NODE * self.plan.node_count).div_ceil(self.load_workers.len())
    }
}
