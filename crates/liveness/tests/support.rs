//! Support and witnesses between two nodes on virtual time. Node 0 holds support, and node 1 grants it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_liveness::{
    DRIFT_MARGIN, DiskHistory, Heartbeat, Liveness, MAX_PEER_COUNT, PEER_RETENTION, PeerView,
    SUPPORT_DURATION, Suspensions, WorkerReport,
};
use zonemeta_protocol::{ClusterId, ClusterMap, DiskId, MonotonicTime, NodeHealth, NodeId, NodeInfo, Now};

const HOLDER: usize = 0;
const GRANTOR: usize = 1;

fn get_node_id(index: usize) -> NodeId {
    NodeId(index as u16 + 1)
}

struct Node {
    liveness: Liveness,
    history: DiskHistory,
    log_sequence: u64,
    clock_rate: f64,
    needed_peers: BTreeSet<NodeId>,
    rollback_evidence: Option<String>,
}

impl Node {
    fn new(
        cluster_id: ClusterId,
        index: usize,
        mut history: DiskHistory,
        log_sequence: u64,
        nonce: u64,
    ) -> Node {
        history.record_start(DiskId(index as u64), nonce, log_sequence);
        let needed_peers = BTreeSet::from([get_node_id(1 - index)]);
        let liveness = Liveness::new(cluster_id, get_node_id(index), history.clone(), BTreeMap::new(), 1);
        Node { liveness, history, log_sequence, clock_rate: 1.0, needed_peers, rollback_evidence: None }
    }

    fn read_clocks(&self, time_ms: u64) -> Now {
        Now { monotonic: MonotonicTime((time_ms as f64 * 1e6 * self.clock_rate) as u64), wall_ms: time_ms }
    }
}

struct Pair {
    time_ms: u64,
    nodes: [Node; 2],
    /// Each with its delivery time.
    in_flight: Vec<(u64, Heartbeat)>,
    sent: Vec<Heartbeat>,
}

impl Pair {
    fn new() -> Pair {
        let nodes =
            [0, 1].map(|index| Node::new(ClusterId(1), index, DiskHistory::default(), 0, index as u64));
        Pair { time_ms: 0, nodes, in_flight: Vec::new(), sent: Vec::new() }
    }

    fn start() -> Pair {
        let mut pair = Pair::new();
        pair.run_connected(1000);
        assert!(pair.find_held_epoch().is_some());
        pair
    }

    fn restart_node(&mut self, index: usize, history: DiskHistory, log_sequence: u64) {
        self.nodes[index] = Node::new(ClusterId(1), index, history, log_sequence, self.time_ms << 16);
    }

    fn get_peer_view(&self, index: usize) -> PeerView {
        self.nodes[index].liveness.get_view().peers.first().cloned().unwrap_or_default()
    }

    fn get_peer_health(&self, index: usize) -> NodeHealth {
        self.get_peer_view(index).get_health(self.nodes[index].read_clocks(self.time_ms).monotonic)
    }

    fn find_held_epoch(&self) -> Option<u64> {
        let now = self.nodes[HOLDER].read_clocks(self.time_ms).monotonic;
        let support = self.get_peer_view(HOLDER).received_support;
        support.filter(|support| now < support.expires_at).map(|support| support.epoch)
    }

    fn find_granted_epoch(&self) -> Option<u64> {
        self.get_peer_view(GRANTOR).granted_epoch
    }

    fn run_connected(&mut self, duration_ms: u64) {
        self.run_for(duration_ms, |_| Some(1));
    }

    /// `choose_delay_ms` returns `None` to lose a heartbeat. Workers and data connections are healthy.
    fn run_for(&mut self, duration_ms: u64, mut choose_delay_ms: impl FnMut(&Heartbeat) -> Option<u64>) {
        for _ in 0..duration_ms {
            self.time_ms += 1;
            for index in [HOLDER, GRANTOR] {
                for heartbeat in self.run_node(index) {
                    self.sent.push(heartbeat.clone());
                    self.in_flight
                        .extend(choose_delay_ms(&heartbeat).map(|delay| (self.time_ms + delay, heartbeat)));
                }
            }
            // A restarted grantor has forgotten its promise, and keeps it by not starting.
            if self.find_held_epoch().is_some() && self.nodes[GRANTOR].liveness.get_view().is_started {
                assert_eq!(self.find_held_epoch(), self.find_granted_epoch(), "at {} ms", self.time_ms);
            }
        }
    }

    fn run_node(&mut self, index: usize) -> Vec<Heartbeat> {
        let sender = (get_node_id(1 - index), self.nodes[1 - index].history.get_latest_start().unwrap());
        let node = &mut self.nodes[index];
        let now = node.read_clocks(self.time_ms);
        let report = WorkerReport {
            log_sequence: node.log_sequence,
            senders: vec![sender],
            peers: Some(node.needed_peers.clone()),
            ..Default::default()
        };
        node.liveness.handle_report(now, report);
        let is_due = |(time_ms, heartbeat): &mut (u64, Heartbeat)| {
            *time_ms <= self.time_ms && heartbeat.to == get_node_id(index)
        };
        for (_, heartbeat) in self.in_flight.extract_if(.., is_due) {
            node.liveness.handle_heartbeat(now, heartbeat);
        }
        let output = node.liveness.poll(now);
        node.rollback_evidence = output.rollback_evidence;
        output.heartbeats
    }
}

#[test]
fn end_held_support_before_granted_support_despite_drift_loss_and_delay() {
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut pair = Pair::new();
        // The extremes that `adjtimex` permits.
        (pair.nodes[HOLDER].clock_rate, pair.nodes[GRANTOR].clock_rate) = (0.899, 1.101);
        let (mut held_count, mut lapse_count) = (0, 0);
        for _ in 0..40 {
            let (delivery_probability, max_delay_ms) =
                [(1.0, 2), (0.7, 150), (0.0, 2)][rng.random_range(0..3)];
            pair.run_for(rng.random_range(100..900), |_| {
                rng.random_bool(delivery_probability).then(|| rng.random_range(1..max_delay_ms))
            });
            *(if pair.find_held_epoch().is_some() { &mut held_count } else { &mut lapse_count }) += 1;
        }
        assert!(held_count > 0 && lapse_count > 0, "seed {seed}");
    }
}

#[test]
fn resume_expired_support_only_under_new_epoch() {
    let mut pair = Pair::start();
    let epoch = pair.find_granted_epoch();
    pair.run_for(200, |_| None);
    pair.run_connected(500);
    assert_eq!(pair.find_held_epoch(), epoch);
    pair.run_for(600, |_| None);
    assert_eq!(pair.find_granted_epoch(), None);
    pair.run_connected(500);
    assert!(pair.find_held_epoch().is_some() && pair.find_held_epoch() != epoch);
}

#[test]
fn grant_and_hold_nothing_from_replayed_heartbeats() {
    let mut pair = Pair::start();
    let earlier_heartbeats = pair.sent.clone();
    for _ in 0..20 {
        pair.in_flight.extend(earlier_heartbeats.iter().map(|heartbeat| (0, heartbeat.clone())));
        pair.run_for(30, |_| None);
    }
    assert_eq!((pair.find_granted_epoch(), pair.find_held_epoch()), (None, None));
}

#[test]
fn end_support_when_either_direction_is_lost() {
    for sender_index in [HOLDER, GRANTOR] {
        let mut pair = Pair::start();
        pair.run_for(550, |heartbeat| (heartbeat.from == get_node_id(sender_index)).then_some(1));
        assert_eq!((pair.find_granted_epoch(), pair.find_held_epoch()), (None, None));
    }
}

#[test]
fn start_only_after_support_from_before_restart_has_expired() {
    let mut pair = Pair::start();
    pair.restart_node(GRANTOR, pair.nodes[GRANTOR].history.clone(), 0);
    pair.run_connected(SUPPORT_DURATION.mul_f64(1.0 + DRIFT_MARGIN).as_millis() as u64);
    assert!(!pair.nodes[GRANTOR].liveness.get_view().is_started);
    assert_eq!(pair.find_held_epoch(), None);
    pair.run_connected(300);
    assert!(pair.find_held_epoch().is_some());
}

#[test]
fn keep_epoch_at_long_round_trips_and_detect_failure_fast_afterwards() {
    for round_trip_ms in [300, 600, 2000] {
        let mut pair = Pair::new();
        pair.run_for(3 * round_trip_ms + 1000, |_| Some(round_trip_ms / 2));
        let epoch = pair.find_granted_epoch();
        pair.run_for(5000, |_| Some(round_trip_ms / 2));
        assert!(epoch.is_some() && pair.find_granted_epoch() == epoch, "at {round_trip_ms} ms");
        assert_eq!(pair.get_peer_view(GRANTOR).round_trip, Duration::from_millis(round_trip_ms));
        pair.run_connected(60_000);
        pair.run_for(550, |_| None);
        assert!(!pair.get_peer_view(GRANTOR).is_live, "after {round_trip_ms} ms");
    }
}

#[test]
fn date_each_change_of_a_peers_health() {
    // A heartbeat's interval and its delay separate an event from its observation.
    let is_near = |duration: Duration, expected_ms: u128| duration.as_millis().abs_diff(expected_ms) <= 150;
    let mut pair = Pair::new();
    pair.run_for(1000, |_| None);
    let health = pair.get_peer_health(GRANTOR);
    assert!(matches!(health, NodeHealth::NeverLive(duration) if is_near(duration, 1000)), "{health:?}");
    pair.run_connected(1000);
    assert_eq!(pair.get_peer_health(GRANTOR), NodeHealth::Live);
    pair.run_for(3000, |_| None);
    let health = pair.get_peer_health(GRANTOR);
    assert!(matches!(health, NodeHealth::Down(duration) if is_near(duration, 3000)), "{health:?}");
    pair.run_connected(2000);
    let health = pair.get_peer_health(GRANTOR);
    assert!(matches!(health, NodeHealth::Recovered(duration) if is_near(duration, 2000)), "{health:?}");

    // A new process answers, and fails before the end of its start.
    pair.restart_node(HOLDER, pair.nodes[HOLDER].history.clone(), 0);
    pair.run_connected(300);
    assert_eq!(pair.get_peer_health(GRANTOR), NodeHealth::Unknown);
    pair.run_for(2000, |_| None);
    let health = pair.get_peer_health(GRANTOR);
    assert!(matches!(health, NodeHealth::NeverLive(duration) if is_near(duration, 2300)), "{health:?}");
}

#[test]
fn promise_no_more_than_restart_waits_despite_long_failure_timeout() {
    let mut pair = Pair::start();
    pair.run_for(8000, |_| Some(1000));
    pair.run_connected(1500);
    assert!(pair.find_held_epoch().is_some());
    pair.run_for(SUPPORT_DURATION.as_millis() as u64, |_| None);
    assert!(pair.get_peer_view(GRANTOR).is_live);
    assert_eq!(pair.find_held_epoch(), None);
}

#[test]
fn tolerate_longer_silence_after_recovering_from_shorter_one() {
    let mut pair = Pair::start();
    let epoch = pair.find_granted_epoch();
    for silence_ms in [300, 500, 800] {
        pair.run_for(silence_ms, |_| None);
        pair.run_connected(1000);
        assert_eq!(pair.find_granted_epoch(), epoch, "after {silence_ms} ms");
    }
    pair.run_for(1250, |_| None);
    assert_eq!(pair.find_granted_epoch(), None);
}

#[test]
fn count_no_local_pause_against_peer() {
    let mut pair = Pair::start();
    let epoch = pair.find_granted_epoch();
    pair.time_ms += 5000;
    pair.run_connected(500);
    assert_eq!(pair.find_held_epoch(), epoch);
    pair.run_for(550, |_| None);
    assert_eq!(pair.find_granted_epoch(), None);
}

#[test]
fn count_no_pause_toward_startup() {
    let mut node = Node::new(ClusterId(1), 0, DiskHistory::default(), 0, 0);
    for time in [Duration::ZERO, Duration::from_secs(60)] {
        node.liveness.poll(node.read_clocks(time.as_millis() as u64));
    }
    assert!(!node.liveness.get_view().is_started);
}

#[test]
fn object_only_to_log_that_lost_witnessed_position() {
    for (replayed_sequence, is_rolled_back) in [(9, true), (10, false), (11, false)] {
        let mut pair = Pair::start();
        pair.nodes[HOLDER].log_sequence = 10;
        pair.run_connected(100);
        let incarnation = pair.get_peer_view(GRANTOR).incarnation;
        pair.restart_node(HOLDER, pair.nodes[HOLDER].history.clone(), replayed_sequence);
        pair.run_connected(1000);
        assert_eq!(
            pair.nodes[HOLDER].rollback_evidence.is_some(),
            is_rolled_back,
            "sequence {replayed_sequence}"
        );
        assert_eq!(pair.get_peer_view(GRANTOR).incarnation == incarnation, is_rolled_back);
    }
}

#[test]
fn object_to_disk_that_lacks_witnessed_incarnation() {
    let mut pair = Pair::start();
    let old_history = pair.nodes[HOLDER].history.clone();
    for is_rolled_back in [false, true] {
        pair.restart_node(HOLDER, old_history.clone(), 0);
        pair.run_connected(1000);
        assert_eq!(pair.nodes[HOLDER].rollback_evidence.is_some(), is_rolled_back);
    }
}

#[test]
fn ignore_node_of_other_cluster() {
    let mut pair = Pair::new();
    pair.nodes[HOLDER] = Node::new(ClusterId(2), HOLDER, DiskHistory::default(), 0, 0);
    pair.run_connected(2000);
    assert_eq!([HOLDER, GRANTOR].map(|index| pair.get_peer_view(index).incarnation), [None; 2]);
}

#[test]
fn keep_peer_while_either_node_needs_it_and_reuse_no_epoch_after_dropping_it() {
    let retention_ms = PEER_RETENTION.as_millis() as u64;
    let mut pair = Pair::start();
    let (epoch, earlier_heartbeats) = (pair.find_held_epoch(), pair.sent.clone());
    pair.nodes[GRANTOR].needed_peers.clear();
    pair.run_connected(2 * retention_ms);
    assert_eq!(pair.find_held_epoch(), epoch);

    let needed_peers = std::mem::take(&mut pair.nodes[HOLDER].needed_peers);
    pair.run_connected(retention_ms + 1000);
    assert!(pair.nodes.iter().all(|node| node.liveness.get_view().peers.is_empty()));
    pair.in_flight.extend(earlier_heartbeats.into_iter().map(|heartbeat| (0, heartbeat)));
    pair.run_for(10, |_| None);
    assert_eq!([HOLDER, GRANTOR].map(|index| pair.get_peer_view(index).incarnation), [None; 2]);

    pair.nodes[HOLDER].needed_peers = needed_peers;
    pair.run_connected(1000);
    assert!(pair.find_held_epoch().is_some() && pair.find_held_epoch() != epoch);
}

#[test]
fn suspend_no_link_to_unneeded_peer_whose_retention_expires_first() {
    let describe_node = |id| NodeInfo { id: NodeId(id), zone: format!("zone-{id}"), address: String::new() };
    let map = ClusterMap { nodes: [1, 2, 3].map(describe_node).into(), ..ClusterMap::default() };
    let mut suspensions = Suspensions::new(get_node_id(HOLDER), 1, 1, Default::default());
    let mut pair = Pair::start();
    pair.nodes[GRANTOR].needed_peers.clear();
    // The grantor misses the last 3 s of the holder's need.
    pair.run_for(3000, |heartbeat| (heartbeat.to == get_node_id(HOLDER)).then_some(1));
    pair.nodes[HOLDER].needed_peers.clear();
    pair.run_connected(PEER_RETENTION.as_millis() as u64 / 2);
    for _ in 0..50 {
        pair.run_connected(100);
        let holder = &pair.nodes[HOLDER];
        let now = holder.read_clocks(pair.time_ms).monotonic;
        suspensions.update_links(now, &holder.liveness.get_view(), &map, zonemeta_protocol::WIRE_VERSION);
    }
    assert!(pair.nodes[GRANTOR].liveness.get_view().peers.is_empty());
    assert!(suspensions.take_messages().is_empty(), "the holder seeks arbiters against a healthy peer");
}

#[test]
fn report_peer_whose_retention_expires_first_as_unneeded() {
    let mut pair = Pair::start();
    pair.nodes[GRANTOR].needed_peers.clear();
    // The grantor misses the last 3 s of the holder's need.
    pair.run_for(3000, |heartbeat| (heartbeat.to == get_node_id(HOLDER)).then_some(1));
    let needed_peers = std::mem::take(&mut pair.nodes[HOLDER].needed_peers);
    pair.run_connected(PEER_RETENTION.as_millis() as u64 - 1000);
    assert!(pair.nodes[GRANTOR].liveness.get_view().peers.is_empty());
    assert_eq!(pair.get_peer_view(HOLDER).node_id, get_node_id(GRANTOR));
    assert!(pair.get_peer_view(HOLDER).is_unneeded);

    pair.nodes[HOLDER].needed_peers = needed_peers;
    pair.run_for(100, |_| None);
    assert!(!pair.get_peer_view(HOLDER).is_unneeded);
}

#[test]
fn limit_peers_that_no_local_replica_needs() {
    let mut pair = Pair::start();
    let heartbeat = pair.sent.iter().find(|heartbeat| heartbeat.to == get_node_id(GRANTOR)).unwrap().clone();
    for id in 10..1000 {
        let mut heartbeat = heartbeat.clone();
        heartbeat.from = NodeId(id);
        pair.in_flight.push((0, heartbeat));
    }
    pair.run_connected(100);
    assert_eq!(pair.nodes[GRANTOR].liveness.get_view().peers.len(), MAX_PEER_COUNT);
    assert!(pair.find_held_epoch().is_some());
}

/// Returns the holder's error in the grantor's wall clock, after it reads a heartbeat from before a pause.
fn measure_wall_error_ms(pause_ms: u64, socket_delay_ms: u64) -> i64 {
    let mut pair = Pair::start();
    pair.run_for(100, |heartbeat| (heartbeat.to == get_node_id(GRANTOR)).then_some(1));
    let mut heartbeat =
        pair.sent.iter().rfind(|heartbeat| heartbeat.to == get_node_id(HOLDER)).unwrap().clone();
    heartbeat.socket_delay = Duration::from_millis(socket_delay_ms);
    pair.time_ms += pause_ms;
    pair.in_flight.push((pair.time_ms, heartbeat));
    pair.run_node(HOLDER);
    assert!(pair.get_peer_view(HOLDER).is_live);
    pair.get_peer_view(HOLDER).wall_clock.offset_ms
}

#[test]
fn measure_no_clock_error_from_heartbeat_that_waited_for_pause() {
    // The heartbeat waits in the socket, or outside the machine. In the last case, a clock step inflates socket_delay.
    for (pause_ms, socket_delay_ms) in [(3000, 3000), (7_200_000, 7_200_000), (7_200_000, 0), (0, 7_200_000)]
    {
        let error_ms = measure_wall_error_ms(pause_ms, socket_delay_ms);
        assert!(
            error_ms.abs() <= 100,
            "error_ms={error_ms} with pause_ms={pause_ms}, socket_delay_ms={socket_delay_ms}"
        );
    }
}
