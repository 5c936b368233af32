//! Observes the cluster during the schedule: progress lines, resource usage and the guard on random wipes.

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::time::ClockId;
use tokio::time::{sleep, sleep_until, timeout_at};
use zonemeta_client::Client;
use zonemeta_protocol::NodeId;
use zonemeta_testbed::{Action, NodeStatistics, Testbed};

use super::cluster::{Cluster, iter_groups, list_active_faults};
use super::metrics::{MetricSample, MetricScraper};
use crate::arguments::RunPlan;
use crate::generator::load::{LoadContext, read_cpu_time};
use crate::report::describe_fault;
use crate::statistics::{Statistics, format_latency};
use crate::traffic::{TrafficCounts, TrafficRatios};
use crate::workload::{OperationClass, ZONE_COUNT};

/// A wipe is skipped or allowed this long before it is due.
const WIPE_DECISION_LEAD_S: f64 = 0.5;
/// After this long without a fault, every leader knows whether a follower's disk was replaced.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// What the schedule consumed.
pub struct Usage {
    pub generator_cpu_time: Duration,
    pub election_count: Option<u64>,
    pub transfer_count: Option<u64>,
    /// The nodes' counters at time 0 and at the end of each second.
    pub node_samples: Vec<Vec<NodeStatistics>>,
    pub metric_samples: Vec<MetricSample>,
    /// By second.
    pub traffic: Vec<TrafficCounts>,
}

pub struct Monitor<'a> {
    cluster: &'a Cluster<'a>,
    plan: &'a RunPlan,
    load_clients: Vec<Client>,
    scraper: Option<MetricScraper<'a>>,
    printed_event_count: usize,
    printed_exit_count: usize,
}

impl<'a> Monitor<'a> {
    pub fn new(
        cluster: &'a Cluster<'a>,
        plan: &'a RunPlan,
        load_clients: Vec<Client>,
    ) -> Result<Monitor<'a>> {
        let start_scraper = |testbed| {
            cluster.runtime.block_on(MetricScraper::start(
                testbed,
                cluster.get_tls(),
                plan.node_count,
                &plan.workload.faults,
            ))
        };
        let scraper = cluster.testbed.map(start_scraper).transpose()?;
        Ok(Monitor { cluster, plan, load_clients, scraper, printed_event_count: 0, printed_exit_count: 0 })
    }

    /// Returns at the end of the schedule.
    pub async fn observe_schedule(self, context: &LoadContext<'_>) -> Usage {
        let (cluster, plan) = (self.cluster, self.plan);
        tokio::join!(self.report_progress(context), guard_wipes(cluster, plan, context.origin)).0
    }

    /// Prints the faults and the unexpected exits since the previous call.
    fn print_events(&mut self, testbed: &Testbed, origin: Instant) {
        for event in &testbed.get_fault_events()[self.printed_event_count..] {
            let fault = describe_fault(&self.plan.workload.faults[event.fault_index]);
            let step = if event.is_revert { "reverted" } else { "applied" };
            eprintln!("{:7.1} s: {step} {fault}", (event.started_at - origin).as_secs_f64());
            self.printed_event_count += 1;
        }
        for exit in &testbed.get_unexpected_exits()[self.printed_exit_count..] {
            let time_s = (exit.detected_at - origin).as_secs_f64();
            eprintln!("{time_s:7.1} s: node {} exited unexpectedly with {}", exit.node_id, exit.status);
            self.printed_exit_count += 1;
        }
    }

    fn read_traffic(&self) -> TrafficCounts {
        TrafficCounts::read_totals(&self.load_clients, &self.plan.network_interface)
    }

    async fn report_progress(mut self, context: &LoadContext<'_>) -> Usage {
        let testbed = self.cluster.testbed;
        let read_nodes = || testbed.map(Testbed::get_statistics).unwrap_or_default();
        sleep_until(context.origin.into()).await;
        let (mut node_samples, start_cpu_time) = (vec![read_nodes()], read_cpu_time(ClockId::ProcessCPUTime));
        let mut generator_cpu_time = Duration::ZERO;
        let (mut traffic, mut traffic_totals) = (Vec::new(), self.read_traffic());
        for second in 1..=self.plan.workload.count_seconds() {
            let time_s = self.plan.workload.duration_s.min(second as f64);
            sleep_until((context.origin + Duration::from_secs_f64(time_s)).into()).await;
            node_samples.push(read_nodes());
            generator_cpu_time = read_cpu_time(ClockId::ProcessCPUTime) - start_cpu_time;
            if let Some(testbed) = testbed {
                self.print_events(testbed, context.origin);
            }
            let previous_totals = std::mem::replace(&mut traffic_totals, self.read_traffic());
            let recent_traffic = traffic_totals.combine_counts(previous_totals, u64::saturating_sub);
            traffic.push(recent_traffic);
            print_progress(time_s, context, recent_traffic);
            if let Some(scraper) = &mut self.scraper {
                scraper.scrape_nodes().await;
            }
        }
        let (election_count, transfer_count) =
            self.scraper.as_ref().map(|scraper| scraper.count_elections().into()).unzip();
        let metric_samples = self.scraper.map(|scraper| scraper.samples).unwrap_or_default();
        Usage { generator_cpu_time, election_count, transfer_count, node_samples, metric_samples, traffic }
    }
}

fn print_progress(time_s: f64, context: &LoadContext, traffic: TrafficCounts) {
    let recent = {
        let mut measurements = context.measurements.lock().expect("no worker panicked");
        std::mem::replace(&mut measurements.recent, Statistics::new(1))
    };
    let counts = recent.summarize_seconds(0..1, |_| true).counts;
    let [write, lookup, list] = OperationClass::ALL.map(|class| match recent.summarize_class(0..1, class) {
        summary if summary.counts.offered == 0 => "none".to_owned(),
        summary => format_latency(summary.get_percentile_ms(990)),
    });
    let traffic = TrafficRatios::new(&[traffic], counts.offered);
    eprintln!("{time_s:7.1} s: {counts}; p99 write {write}, lookup {lookup}, list {list}; {traffic}");
}

/// Skips a random wipe unless the node of the previous one is a voter again. Two empty disks can lose a
/// committed write, which no promise covers.
async fn guard_wipes(cluster: &Cluster<'_>, plan: &RunPlan, origin: Instant) {
    let Some(testbed) = cluster.testbed.filter(|_| plan.has_random_faults) else { return };
    let faults = &plan.workload.faults;
    let mut previous_wipe_end = None;
    for (index, wipe) in faults.iter().enumerate().filter(|(_, fault)| fault.action == Action::Wipe) {
        let convert_time = |time_s: f64| origin + Duration::from_secs_f64(time_s.max(0.0));
        if let Some(previous_end) = previous_wipe_end {
            let deadline = convert_time(wipe.at_s - WIPE_DECISION_LEAD_S);
            let recovery = wait_for_all_voters(cluster, testbed, plan, previous_end);
            if timeout_at(deadline.into(), recovery).await.is_err() {
                testbed.skip_fault(index);
                continue;
            }
        }
        previous_wipe_end = Some(convert_time(wipe.at_s + wipe.duration_s.unwrap_or(0.0)));
    }
}

/// A node in both `voters` and `learners` has no rows yet.
fn has_all_copies(voters: &[NodeId], learners: &[NodeId]) -> bool {
    voters.iter().filter(|id| !learners.contains(id)).count() >= ZONE_COUNT
}

/// Returns once, after `start`, every group has a leader and a voter with rows in each zone.
async fn wait_for_all_voters(cluster: &Cluster<'_>, testbed: &Testbed, plan: &RunPlan, start: Instant) {
    sleep_until(start.into()).await;
    loop {
        sleep(Duration::from_millis(500)).await;
        let is_settled = list_active_faults(testbed, &plan.workload.faults).is_empty()
            && testbed.get_fault_events().iter().all(|event| event.effective_at.elapsed() > SETTLING_TIME);
        if is_settled
            && let Ok(status) = cluster.fetch_status().await
            && status.nodes.iter().all(|node| node.is_live)
            && iter_groups(&status)
                .all(|shard| shard.leader.is_some() && has_all_copies(&shard.voters, &shard.learners))
        {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_voter_without_rows_as_no_copy() {
        let voters = [1, 2, 3].map(NodeId);
        assert!(has_all_copies(&voters, &[NodeId(4)]));
        assert!(!has_all_copies(&voters, &[NodeId(3)]));
    }
}
