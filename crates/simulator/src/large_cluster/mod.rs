//! Measures failover in a cluster of hundreds of nodes. The controller first balances skewed traffic, and
//! zones then lose power in turn, with the controller reachable or not.

mod congestion;
mod failover;
mod precompute;
mod survivor_failures;
mod traffic;

use std::sync::Arc;
use std::time::Duration;

use zonemeta_client::{CoreSettings, Options};
use zonemeta_placement::plan_initial_map;
use zonemeta_protocol::*;
use zonemeta_storage::memory::EngineFaults;

pub use congestion::{CongestionOptions, CongestionReport, CongestionSecond, run_congestion};
pub use failover::{FailoverReport, LoadBalance};
pub use survivor_failures::SurvivorFailureReport;

use crate::clients::Caller;
use crate::random::Random;
use crate::scenario::{Scenario, describe_node};
use crate::threads::Message;
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, Event, World};
use traffic::Traffic;

const FULL_CORE_SPEED: u32 = 1000;
const CLIENT_COUNT: usize = 4;
const MAX_CLIENT_HOST_COUNT: usize = 60;
const SHARDS_PER_NODE: usize = 16;
const TRAFFIC_INTERVAL: Nanos = 2 * MILLISECOND;
const MAP_UPDATE_INTERVAL: Nanos = 20 * SECOND;
const MAP_CATCH_UP_TIME: Nanos = 2 * SECOND;
/// For the bootstrap, for a request during setup, and for the return of a zone.
const STEP_TIMEOUT: Nanos = 60 * SECOND;

#[derive(Clone, Debug)]
pub struct LargeClusterOptions {
    pub node_count: usize,
    pub seed: u64,
    /// The mean operations per second of an initial shard.
    pub shard_rate: u32,
    /// How long the controller balances before the first zone loss.
    pub balancing_time: Duration,
    /// Bootstraps from the map that the planner reaches with exact loads, which saves most of that time.
    pub is_precomputed: bool,
    /// In order: the zone to lose, and whether the controller is reachable meanwhile.
    pub failovers: Vec<(usize, bool)>,
    /// The nodes that lose power, one after another, during the last zone's outage.
    pub survivor_failure_count: usize,
}

/// What a run reports as it proceeds.
#[derive(Clone, Debug)]
pub enum LargeClusterEvent {
    Balancing { elapsed: Duration, shard_count: usize, balance: LoadBalance },
    Failover(FailoverReport),
    SurvivorFailure(SurvivorFailureReport),
}

struct LargeCluster {
    world: World,
    /// Merged from the replicas' own descriptors by `find_leaders`.
    map: ClusterMap,
    traffic: Traffic,
    traffic_options: Options,
    /// Has no retry budget, because it sends one write to every shard at once.
    probe_client: usize,
    key_rates: Vec<(Position, f64)>,
    /// By node: what its host measures, and the time of the next measurement.
    core_speeds: Vec<u32>,
    speed_sample_time: Nanos,
    is_controller_reachable: bool,
    /// By node, and for the controller, since the start of the measured second.
    node_request_counts: Vec<u64>,
    controller_request_count: u64,
    /// Clients find moved shards through the nodes' maps, so these must be current before a failover.
    maps_limited_until: Nanos,
}

/// Returns an error if a step times out or a node fails.
pub fn run_large_cluster(
    options: LargeClusterOptions,
    report: &mut dyn FnMut(LargeClusterEvent),
) -> CheckResult {
    let mut cluster =
        LargeCluster::start_nodes(&options, CLIENT_COUNT, vec![FULL_CORE_SPEED; options.node_count])?;
    cluster.create_buckets()?;
    cluster.start_traffic(Options::default());
    let balancing_time = options.balancing_time.as_secs().saturating_mul(SECOND);
    cluster.maps_limited_until =
        cluster.world.get_time().saturating_add(balancing_time.saturating_sub(MAP_CATCH_UP_TIME));
    for elapsed_s in 0..=options.balancing_time.as_secs() {
        if elapsed_s % 5 == 0 {
            let leaders = cluster.find_leaders(None);
            let balance = cluster.measure_balance(&leaders, None);
            let (elapsed, shard_count) = (Duration::from_secs(elapsed_s), cluster.map.shards.len());
            report(LargeClusterEvent::Balancing { elapsed, shard_count, balance });
        }
        cluster.run_for(SECOND)?;
    }
    let mut lost_zone = None;
    for (zone, is_controller_reachable) in options.failovers {
        if let Some(zone) = lost_zone.replace(zone) {
            cluster.restore_zone(zone)?;
        }
        report(LargeClusterEvent::Failover(cluster.measure_failover(zone, is_controller_reachable)?));
    }
    cluster.measure_survivor_failures(options.survivor_failure_count, |failure| {
        report(LargeClusterEvent::SurvivorFailure(failure))
    })
}

impl LargeCluster {
    fn start_nodes(
        options: &LargeClusterOptions,
        client_count: usize,
        core_speeds: Vec<u32>,
    ) -> Result<LargeCluster, String> {
        let mut random = Random::new(options.seed);
        let nodes: Vec<_> = (0..options.node_count).map(describe_node).collect();
        let mut map =
            plan_initial_map(ClusterId(0), &nodes, SHARDS_PER_NODE).map_err(|error| error.message)?;
        let traffic = Traffic::generate(&map, options.shard_rate, &mut random);
        let key_rates = traffic.list_key_rates();
        if options.is_precomputed {
            map = precompute::balance_map(map, &key_rates, &core_speeds)?;
        }
        let scenario = Scenario {
            upgrade_time: None,
            initial_node_count: options.node_count,
            initial_map: options.is_precomputed.then(|| Arc::new(map.clone())),
            node_count: options.node_count,
            client_count: client_count.min(MAX_CLIENT_HOST_COUNT),
            shards_per_node: SHARDS_PER_NODE,
            has_default_tunables: true,
            engine_faults: EngineFaults::default(),
            network_latency: 2 * MILLISECOND,
            sync_latency: 4 * MILLISECOND,
            faults_start_time: 0,
            faults_duration: 0,
            ..Scenario::generate(&mut random)
        };
        let mut world = World::from_scenario(scenario, random);
        for node in 0..options.node_count {
            world
                .queue
                .schedule_at(world.random.draw_uniform(0..=200 * MILLISECOND), Event::StartProcess { node });
        }
        let hosts = options.node_count..world.network.get_host_count();
        world.workload.clients =
            hosts.cycle().take(client_count).map(|host| world.add_client(host)).collect();
        let probe_client = world.add_configured_client(options.node_count, |endpoints| CoreSettings {
            has_retry_budget: false,
            ..CoreSettings::new(endpoints)
        });
        let mut cluster = LargeCluster {
            world,
            map,
            traffic,
            traffic_options: Options::default(),
            probe_client,
            key_rates,
            core_speeds,
            speed_sample_time: 0,
            is_controller_reachable: true,
            node_request_counts: vec![0; options.node_count],
            controller_request_count: 0,
            maps_limited_until: 0,
        };
        cluster.wait_for_preferred_leaders()?;
        Ok(cluster)
    }

    /// Runs the world's events, with this module's traffic in place of the random workload.
    fn run_for(&mut self, duration: Nanos) -> CheckResult {
        self.sample_core_speeds();
        self.world.queue.schedule_after(duration, Event::CheckInvariants);
        loop {
            match self.world.queue.pop_event().expect("the end of the interval is scheduled") {
                Event::CheckInvariants => return Ok(()),
                Event::SubmitOperations => {
                    self.submit_traffic(TRAFFIC_INTERVAL);
                    self.world.queue.schedule_after(TRAFFIC_INTERVAL, Event::SubmitOperations);
                }
                Event::Message { node, message: Message::Request { connection_index, mut request } } => {
                    let is_for_controller = matches!(
                        request.body,
                        RequestBody::Shard(ShardId::CONTROLLER, _)
                            | RequestBody::Relay(ShardId::CONTROLLER, _)
                    );
                    self.node_request_counts[node] += u64::from(!is_for_controller);
                    self.controller_request_count += u64::from(is_for_controller);
                    if self.is_controller_reachable || !is_for_controller {
                        self.adjust_report(&mut request);
                        self.world.receive_message(node, Message::Request { connection_index, request });
                    }
                }
                event => self.world.handle_event(event)?,
            }
        }
    }

    fn sample_core_speeds(&mut self) {
        if self.world.get_time() >= self.speed_sample_time {
            self.speed_sample_time += SECOND;
            for (machine, &speed) in self.world.machines.iter().zip(&self.core_speeds) {
                if let Some(member) = machine.get_member() {
                    let estimators =
                        member.workers.iter().filter_map(|thread| thread.worker.find_speed_estimator());
                    estimators.for_each(|estimator| estimator.record_sample(speed));
                }
            }
        }
    }

    /// Makes the two concessions to running every node on one thread.
    fn adjust_report(&self, request: &mut Request) {
        let request = match &mut request.body {
            RequestBody::Shard(_, request) => request,
            RequestBody::Relay(_, request) => &mut **request,
            RequestBody::SyncMap(sync) if self.is_map_update_withheld(sync.node_id) => {
                return sync.after_version = u64::MAX;
            }
            _ => return,
        };
        let ShardRequest::Control(ControlRequest::Placement(request)) = request else { return };
        let PlacementRequest::Report(report) = &mut **request else { return };
        // Each simulated operation stands for many, so that the controller sees a real node's rates.
        let object_shards = report.shards.iter_mut().filter(|(shard, _)| shard.id != ShardId::CONTROLLER);
        for load in object_shards.filter_map(|(_, load)| load.as_mut()) {
            load.read_rate *= self.traffic.report_factor;
            load.write_rate *= self.traffic.report_factor;
        }
        if let Some(node) = &mut report.node
            && self.is_map_update_withheld(report.node_id)
        {
            node.map_version = u64::MAX;
        }
    }

    /// Each delta makes a node copy its map, so a node gets deltas in only one second of each interval.
    fn is_map_update_withheld(&self, node_id: NodeId) -> bool {
        self.world.get_time() < self.maps_limited_until
            && (self.world.get_time() + u64::from(node_id.0) * SECOND) % MAP_UPDATE_INTERVAL >= SECOND
    }

    fn start_operations(&mut self, operations: impl IntoIterator<Item = Operation>) {
        let options = Options::with_timeout(Duration::from_nanos(STEP_TIMEOUT));
        for operation in operations {
            self.world.submit_operation(self.probe_client, operation, options, Caller::Probe);
        }
    }

    /// Waits for `count` operations from `start_operations`, and returns each one's finish time and output.
    fn finish_operations(&mut self, count: usize) -> Result<Vec<(Nanos, Output)>, String> {
        while self.world.clients.probe_results.len() < count {
            self.run_for(TRAFFIC_INTERVAL)?;
        }
        let results = std::mem::take(&mut self.world.clients.probe_results).into_iter();
        let outputs: Result<_, Error> = results.map(|(time, result)| Ok((time, result?))).collect();
        outputs.map_err(|error| format!("an operation failed: {error}"))
    }

    fn run_operations(&mut self, operations: Vec<Operation>) -> Result<Vec<(Nanos, Output)>, String> {
        let count = operations.len();
        self.start_operations(operations);
        self.finish_operations(count)
    }
}
