//! Cuts off a zone and reconnects it, or raises the load, while many clients load machines of finite speed.

use std::time::Duration;

use zonemeta_client::{Options, RetryPolicy};
use zonemeta_protocol::{Operation, RequestBody};

use super::failover::compute_imbalance;
use super::{FULL_CORE_SPEED, LargeCluster, LargeClusterOptions, LoadBalance};
use crate::clients::{Caller, ResultCounts};
use crate::network::{Channel, Link};
use crate::random::Random;
use crate::scenario::get_zone;
use crate::time::{MICROSECOND, MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, get_node_id};

/// As in workloads/large-cluster.toml.
const TRAFFIC_OPTIONS: Options = Options {
    timeout: Duration::from_secs(60),
    attempt_timeout: Duration::from_millis(500),
    max_attempts: 4,
    retry: RetryPolicy::Backoff,
};
/// The clients that connect at once before time 0, which bounds the memory of their requests.
const WARM_UP_CLIENT_COUNT: usize = 1024;
/// The traffic runs for this long before the machines are limited.
const WARM_UP_TIME: Nanos = 500 * MILLISECOND;

#[derive(Clone, Debug, clap::Parser)]
pub struct CongestionOptions {
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(3..=1000))]
    pub nodes: u16,
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u16).range(1..=30_000))]
    pub clients: u16,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The mean operations per second of an initial shard, of which a node leads 16
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub shard_rate: u32,
    /// The packets that a machine can send and receive per second, together
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u64).range(1..=SECOND))]
    pub packet_rate: u64,
    /// A worker's processor time for each input and each effect, in microseconds
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u64).range(0..=1_000_000))]
    pub message_us: u64,
    /// The percentage of machines that handle packets and messages more slowly
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub slow_percent: u8,
    /// The factor by which those machines are slower
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=50))]
    pub slowdown_factor: u32,
    /// Those machines slow down only at second 0, so the initial placement gives them full shares
    #[arg(long)]
    pub sudden_slowdown: bool,
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..3))]
    pub zone: u8,
    /// Simulated seconds before the cut
    #[arg(long, default_value_t = 3)]
    pub before_s: u16,
    /// Simulated seconds of the cut
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub cut_s: u16,
    /// Simulated seconds after the cut
    #[arg(long, default_value_t = 20)]
    pub after_s: u16,
    /// Multiplies the load by this factor in place of the cut
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=100))]
    pub surge_factor: Option<u16>,
    /// All clients start at second 0, without a map, buckets or connections
    #[arg(long)]
    pub cold_clients: bool,
    /// The percentage of lookups that become get_bucket or name a missing bucket, in equal parts
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub catalog_percent: u8,
    /// Clients retry immediately, and their connections use Nagle's algorithm under congestion
    #[arg(long)]
    pub immediate_retries: bool,
    /// The application repeats each failed call at once, and clients have their default options
    #[arg(long, conflicts_with = "immediate_retries")]
    pub application_retries: bool,
}

/// The operations that finished in one second, and the traffic in it.
#[derive(Clone, Debug)]
pub struct CongestionSecond {
    pub second: usize,
    pub writes: ResultCounts,
    pub lookups: ResultCounts,
    pub request_count: u64,
    /// The requests that each node has received, other than for the controller.
    pub node_request_counts: Vec<u64>,
    pub controller_request_count: u64,
    pub dial_count: u64,
    /// Leadership transfers, by the planner or by the nodes.
    pub transfer_count: u64,
    /// A packet between two machines counts at both.
    pub packet_count: u64,
    /// Of the machines' packet queues, at the end of the second.
    pub median_packet_delay: Duration,
    pub max_packet_delay: Duration,
}

#[derive(Clone, Debug)]
pub struct CongestionReport {
    pub seconds: Vec<CongestionSecond>,
    /// Until every shard had acknowledged a write that was submitted at the cut, if that happened.
    pub writable_after: Option<Duration>,
    /// From the offered rates and the leaders at the end of the cut.
    pub balance: LoadBalance,
    /// The inputs and effects of the busiest survivor's worker during the cut, over the mean. In a large
    /// cluster that is the controller's leader.
    pub message_ratio: f64,
    /// As [`super::FailoverReport::takeover_share`], at the end of the cut.
    pub takeover_share: f64,
}

/// Returns an error if the preparation times out or a node fails.
pub fn run_congestion(
    options: &CongestionOptions,
    report_second: &mut dyn FnMut(&CongestionSecond),
) -> Result<CongestionReport, String> {
    let cluster_options = LargeClusterOptions {
        node_count: options.nodes.into(),
        seed: options.seed,
        shard_rate: options.shard_rate,
        balancing_time: Duration::ZERO,
        is_precomputed: true,
        failovers: Vec::new(),
        survivor_failure_count: 0,
    };
    let core_speeds = draw_core_speeds(options);
    let initial_speeds =
        if options.sudden_slowdown { vec![FULL_CORE_SPEED; core_speeds.len()] } else { core_speeds.clone() };
    let mut cluster = LargeCluster::start_nodes(&cluster_options, options.clients.into(), initial_speeds)?;
    cluster.create_buckets()?;
    let warm_clients = if options.cold_clients { &[][..] } else { &cluster.world.workload.clients };
    cluster.connect_clients([warm_clients, &[cluster.probe_client]].concat())?;
    cluster.traffic.catalog_percent = options.catalog_percent.into();
    let retry = if options.immediate_retries { RetryPolicy::Immediate } else { TRAFFIC_OPTIONS.retry };
    if options.application_retries {
        cluster.traffic.repetition_count = TRAFFIC_OPTIONS.max_attempts - 1;
        cluster.start_traffic(Options::with_timeout(TRAFFIC_OPTIONS.attempt_timeout));
    } else {
        cluster.start_traffic(Options { retry, ..TRAFFIC_OPTIONS });
    }
    cluster.run_for(if options.cold_clients { 0 } else { WARM_UP_TIME })?;
    cluster.core_speeds = core_speeds;
    cluster.limit_machines(options);
    cluster.world.clients.has_retransmissions = true;
    cluster.world.clients.has_coalescing = options.immediate_retries || options.application_retries;

    let (zone, mut seconds) = (usize::from(options.zone), Vec::new());
    let mut run_seconds = |cluster: &mut LargeCluster, second_count: u16| -> CheckResult {
        for _ in 0..second_count {
            let second = cluster.measure_second(seconds.len())?;
            report_second(&second);
            seconds.push(second);
        }
        Ok(())
    };
    run_seconds(&mut cluster, options.before_s)?;

    let links = if options.surge_factor.is_some() { Vec::new() } else { cluster.list_zone_links(zone) };
    let (probes, surge_factor) = (cluster.build_probes()?, f64::from(options.surge_factor.unwrap_or(1)));
    let (cut_time, probe_count, initial_counts) =
        (cluster.world.get_time(), probes.len(), cluster.count_messages());
    let old_leaders = cluster.find_leaders(None);
    cluster.world.network.block_links(&links);
    cluster.start_operations(probes);
    cluster.traffic.flows.iter_mut().for_each(|flow| flow.operation_rate *= surge_factor);
    run_seconds(&mut cluster, options.cut_s)?;
    cluster.traffic.flows.iter_mut().for_each(|flow| flow.operation_rate /= surge_factor);
    let leaders = cluster.find_leaders(Some(zone));
    let balance = cluster.measure_balance(&leaders, Some(zone));
    let (_, takeover_share) = cluster.measure_takeover(zone, &old_leaders, &leaders);
    let counts =
        cluster.count_messages().into_iter().zip(initial_counts).map(|(end, start)| (end - start) as f64);
    let message_ratio = compute_imbalance(counts.collect(), Some(zone));

    cluster.world.network.unblock_links(&links);
    run_seconds(&mut cluster, options.after_s)?;
    let results = &cluster.world.clients.probe_results;
    let is_writable = results.iter().filter(|(_, result)| result.is_ok()).count() == probe_count;
    let writable_after =
        results.last().filter(|_| is_writable).map(|(time, _)| Duration::from_nanos(time - cut_time));
    Ok(CongestionReport { seconds, writable_after, balance, message_ratio, takeover_share })
}

fn draw_core_speeds(options: &CongestionOptions) -> Vec<u32> {
    let mut speeds = vec![FULL_CORE_SPEED; options.nodes.into()];
    let slow_count = (speeds.len() * usize::from(options.slow_percent)).div_ceil(100);
    speeds[..slow_count].fill(FULL_CORE_SPEED / options.slowdown_factor);
    Random::new(options.seed).shuffle_items(&mut speeds);
    speeds
}

impl LargeCluster {
    /// Makes each of `clients` cache the buckets and connect to every node, as a long-lived client has.
    fn connect_clients(&mut self, clients: Vec<usize>) -> CheckResult {
        let build_ping =
            |node| Operation::CallNode { node_id: get_node_id(node), body: Box::new(RequestBody::Ping) };
        let steps =
            [self.traffic.build_bucket_lookups(), (0..self.world.machines.len()).map(build_ping).collect()];
        for clients in clients.chunks(WARM_UP_CLIENT_COUNT) {
            for operations in &steps {
                for &client in clients {
                    for operation in operations {
                        self.world.submit_operation(
                            client,
                            operation.clone(),
                            Options::default(),
                            Caller::Probe,
                        );
                    }
                }
                self.finish_operations(clients.len() * operations.len())?;
            }
        }
        Ok(())
    }

    fn limit_machines(&mut self, options: &CongestionOptions) {
        for (node, &speed) in self.core_speeds.iter().enumerate() {
            // The traffic and the machines are scaled down, but the nodes' load reports are not.
            let is_controller = self.map.controller.nodes.contains(&get_node_id(node));
            let scale_time = |time: Nanos| {
                (time * u64::from(FULL_CORE_SPEED) / u64::from(speed)) >> u8::from(is_controller)
            };
            self.world.network.interfaces[node]
                .limit_speed(scale_time(SECOND / options.packet_rate), Nanos::MAX);
            for processor in &mut self.world.machines[node].processors {
                processor.limit_speed(scale_time(options.message_us * MICROSECOND), Nanos::MAX);
            }
        }
    }

    /// Returns the links between the machines of `zone` and all other hosts.
    fn list_zone_links(&self, zone: usize) -> Vec<Link> {
        let is_inside = |host: usize| host < self.world.machines.len() && get_zone(host) == zone;
        let hosts = 0..self.world.network.get_host_count();
        (hosts.clone().flat_map(|from| hosts.clone().map(move |to| (from, to))))
            .filter(|&(from, to)| is_inside(from) != is_inside(to))
            .flat_map(|(from, to)| {
                [Channel::Heartbeat, Channel::Data].map(|channel| Link { channel, from, to })
            })
            .collect()
    }

    fn count_messages(&self) -> Vec<u64> {
        self.world.machines.iter().map(|machine| machine.processors[0].total_item_count).collect()
    }

    /// Returns the totals of requests, dials, packets and transfers.
    fn count_traffic(&self) -> [u64; 4] {
        let members = self.world.machines.iter().filter_map(|machine| machine.get_member());
        let workers = members.flat_map(|member| &member.workers);
        let traffic = self.world.clients.traffic.get_traffic();
        let interfaces = &self.world.network.interfaces[..self.world.machines.len()];
        [
            traffic.request_count,
            traffic.dial_count,
            interfaces.iter().map(|queue| queue.total_item_count).sum(),
            workers.map(|thread| thread.worker.get_statistics().transfer_count).sum(),
        ]
    }

    fn measure_second(&mut self, second: usize) -> Result<CongestionSecond, String> {
        let initial_counts = self.count_traffic();
        self.world.clients.traffic_results = Default::default();
        self.node_request_counts.fill(0);
        self.controller_request_count = 0;
        self.run_for(SECOND)?;
        let (counts, [lookups, writes]) = (self.count_traffic(), self.world.clients.traffic_results);
        let [request_count, dial_count, packet_count, transfer_count] =
            [0, 1, 2, 3].map(|index| counts[index] - initial_counts[index]);
        let interfaces = &self.world.network.interfaces[..self.world.machines.len()];
        let mut delays: Vec<_> =
            interfaces.iter().map(|queue| queue.get_delay(self.world.get_time())).collect();
        delays.sort_unstable();
        let [median_packet_delay, max_packet_delay] =
            [delays.len() / 2, delays.len() - 1].map(|index| Duration::from_nanos(delays[index]));
        Ok(CongestionSecond {
            second,
            writes,
            lookups,
            request_count,
            node_request_counts: self.node_request_counts.clone(),
            controller_request_count: self.controller_request_count,
            dial_count,
            transfer_count,
            packet_count,
            median_packet_delay,
            max_packet_delay,
        })
    }
}
