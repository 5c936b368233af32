//! Runs a workload's schedule of puts and gets against etcd on the testbed. See `docs/performance.md`.

mod client;
mod cluster;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::task::JoinSet;
use zonemeta_bench::arguments::{RunArguments, RunPlan};
use zonemeta_bench::dataset::{GroupDataset, build_datasets, generate_content, iter_worker_objects};
use zonemeta_bench::schedule::{Schedule, ScheduledOperation};
use zonemeta_bench::statistics::{ResultClass, Sample, Statistics, format_latency};
use zonemeta_bench::target::evaluate_target;
use zonemeta_bench::workload::{OperationClass, OperationKind, ZONE_COUNT, scale_quantity};
use zonemeta_protocol::codec;
use zonemeta_testbed::{Testbed, TestbedSettings};

use crate::cluster::Client;

const MAX_PENDING_PRELOAD_COUNT: usize = 2048;

#[derive(Parser)]
enum Command {
    Run {
        #[command(flatten)]
        arguments: Box<RunArguments>,
        /// The number of three-member etcd clusters, which divide the nodes' cores equally
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
        cluster_count: u8,
    },
    /// Used by the testbed
    Node {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> Result<()> {
    let (arguments, cluster_count) = match Command::parse() {
        Command::Run { arguments, cluster_count } => (arguments, cluster_count),
        Command::Node { config } => return cluster::execute_member(&config),
    };
    let plan = arguments.build_plan()?;
    validate_plan(&plan)?;
    let core_count = plan.node_count * usize::from(arguments.cluster.cores_per_node);
    let node_count = ZONE_COUNT * usize::from(cluster_count);
    ensure!(core_count % node_count == 0, "{core_count} cores do not divide among {node_count} members");
    let settings = TestbedSettings {
        image_directory: None,
        credentials_directory: None,
        spare_node_count: 0,
        program: std::env::current_exe()?,
        node_count,
        cores_per_node: core_count / node_count,
        base_port: arguments.cluster.base_port,
        output_directory: plan.output_directory.clone(),
        environment: plan.workload.environment.clone(),
        faults: Vec::new(),
    };
    let testbed = Testbed::start(zonemeta_testbed::enter_namespaces()?, settings)?;
    zonemeta_testbed::set_thread_affinity(testbed.get_generator_cores())?;
    tokio::runtime::Runtime::new()?.block_on(measure_cluster(&plan, &testbed))
}

fn validate_plan(plan: &RunPlan) -> Result<()> {
    use OperationKind::{Create, Get, Overwrite};
    let workload = &plan.workload;
    let mut kinds = workload.groups.iter().flat_map(|group| group.mix.keys());
    ensure!(
        kinds.all(|kind| matches!(kind, Create | Overwrite | Get)),
        "expected only create, overwrite and get"
    );
    ensure!(
        workload.faults.is_empty()
            && workload.environment.zone_rtt_ms == 0.0
            && workload.clients.max_attempts == 1,
        "expected no faults, zone_rtt_ms = 0 and max_attempts = 1"
    );
    Ok(())
}

/// Puts go to the leader. Gets are spread over the members, which uses all their cores.
fn build_request(
    client: &Client,
    dataset: &GroupDataset,
    operation: ScheduledOperation,
) -> impl Future<Output = Result<()>> + use<> {
    let (bucket, key) = dataset.locate_object(operation.object_index);
    let key = format!("{bucket}/{key}").into_bytes();
    let value = (operation.kind != OperationKind::Get)
        .then(|| codec::encode(&generate_content(dataset.group.record, operation.content_seed)));
    let member_index = if value.is_some() { 0 } else { operation.client_index as usize % ZONE_COUNT };
    let member = client.find_members(&key)[member_index].clone();
    async move {
        match value {
            Some(value) => member.put_value(key, value).await,
            None => member.get_value(key).await,
        }
    }
}

async fn preload_objects(client: &Client, datasets: &[GroupDataset]) -> Result<()> {
    let counts: Vec<u64> = datasets.iter().map(|dataset| dataset.preload_count).collect();
    let mut puts = JoinSet::new();
    for (group_index, object_index) in iter_worker_objects(&counts, 0, 1) {
        if puts.len() == MAX_PENDING_PRELOAD_COUNT {
            puts.join_next().await.transpose()?.transpose()?;
        }
        let (kind, content_seed) = (OperationKind::Create, object_index);
        let put = ScheduledOperation {
            time_ns: 0,
            object_index,
            content_seed,
            client_index: 0,
            group_index: 0,
            kind,
        };
        puts.spawn(build_request(client, &datasets[group_index], put));
    }
    puts.join_all().await.into_iter().collect()
}

async fn execute_schedule(plan: &RunPlan, datasets: &[GroupDataset], clients: &[Client]) -> Statistics {
    let statistics = Arc::new(std::sync::Mutex::new(Statistics::new(plan.workload.count_seconds())));
    let timeout = Duration::from_millis(plan.workload.clients.timeout_ms.into());
    let mut schedule = Schedule::new(&plan.workload, datasets, plan.node_count);
    let (origin, mut tasks) = (Instant::now(), JoinSet::new());
    while let Some(operation) = schedule.find_operation(|_| true) {
        let ScheduledOperation { time_ns, group_index, kind, client_index, .. } = operation;
        let due_at = origin + Duration::from_nanos(time_ns);
        if Instant::now() < due_at {
            tokio::time::sleep_until(due_at.into()).await;
        }
        let request =
            build_request(&clients[client_index as usize], &datasets[usize::from(group_index)], operation);
        let statistics = statistics.clone();
        tasks.spawn(async move {
            let result = match tokio::time::timeout(timeout, request).await {
                Ok(Ok(())) => ResultClass::Succeeded,
                Ok(Err(_)) => ResultClass::OtherError,
                Err(_) => ResultClass::TimedOut,
            };
            let (second, latency_us) =
                ((time_ns / 1_000_000_000) as usize, due_at.elapsed().as_micros() as u64);
            let sample = Sample { second, group_index, kind, result, latency_us };
            statistics.lock().expect("no task panicked").record_sample(&sample);
        });
        while tasks.try_join_next().is_some() {}
    }
    tasks.join_all().await;
    Arc::into_inner(statistics).expect("the tasks have ended").into_inner().expect("no task panicked")
}

async fn measure_cluster(plan: &RunPlan, testbed: &Testbed) -> Result<()> {
    let datasets = build_datasets(&plan.workload, plan.node_count)?;
    let mut clients = Vec::new();
    for _ in 0..scale_quantity(plan.workload.clients.count_per_node, plan.node_count) {
        clients.push(Client::connect(testbed.get_nodes()).await?);
    }
    preload_objects(&clients[0], &datasets).await?;
    testbed.apply_limits()?;
    let read_cpu_time_s = || testbed.get_statistics().iter().map(|node| node.cpu_time_s).sum::<f64>();
    let start_cpu_time_s = read_cpu_time_s();
    let statistics = execute_schedule(plan, &datasets, &clients).await;
    let seconds = 0..statistics.count_seconds();
    let counts = statistics.summarize_seconds(seconds.clone(), |_| true).counts;
    println!("offered {:.0} ops/s: {counts}", counts.offered as f64 / plan.workload.duration_s);
    for (name, class) in [("write", OperationClass::Write), ("lookup", OperationClass::Lookup)] {
        let summary = statistics.summarize_class(seconds.clone(), class);
        let [p50, p99] = [500, 990].map(|permille| format_latency(summary.get_percentile_ms(permille)));
        println!("{name}: p50 {p50}, p99 {p99}");
    }
    let cpu_us = (read_cpu_time_s() - start_cpu_time_s) * 1e6 / counts.succeeded.max(1) as f64;
    println!("servers: {cpu_us:.1} us of CPU per operation");
    let is_met = evaluate_target(&[], &statistics.build_windows()).is_met;
    println!("target {}", if is_met { "met" } else { "not met" });
    Ok(())
}
