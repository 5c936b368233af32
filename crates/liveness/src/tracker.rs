//! The liveness state of one node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::{ClusterId, MonotonicTime, NodeId, Now};

use crate::disk_health::DiskHealth;
use crate::leader_shedding::LeaderShedding;
use crate::network_health::NetworkHealth;
use crate::peer::{Grantor, Peer};
use crate::{
    DATA_TIMEOUT, DiskCondition, DiskHistory, HEARTBEAT_INTERVAL, Heartbeat, LivenessView, LocalWallClock,
    MAX_PEER_COUNT, ReadState, STALL_TIMEOUT, SUPPORT_DURATION, Witness, WitnessList, WorkerReport,
};

/// A node starts after this many heartbeat intervals, which exceeds [`SUPPORT_DURATION`] by more than the
/// drift margin. Counting rounds instead of time keeps a pause from consuming the wait for rollback evidence.
pub(crate) const STARTUP_ROUND_COUNT: u64 =
    (SUPPORT_DURATION.as_millis() / HEARTBEAT_INTERVAL.as_millis()) as u64 + 3;

#[derive(Debug, Default)]
pub struct LivenessOutput {
    pub heartbeats: Vec<Heartbeat>,
    /// Set if the view changed.
    pub view: Option<Arc<LivenessView>>,
    /// Whether workers must see `view` at once. Otherwise it can wait for their next input.
    pub is_urgent: bool,
    /// Set once a peer has proved that the disk lost synced writes. The node must abandon the disk.
    pub rollback_evidence: Option<String>,
}

#[derive(Clone, Copy, Default)]
struct WorkerHealth {
    /// The latest time at which both the worker and its log writes were making progress.
    progressed_at: Option<MonotonicTime>,
    disk: DiskCondition,
    is_needed_for_quorum: bool,
    shard_gap_count: u8,
    reads: ReadState,
    is_overloaded: bool,
}

pub struct Liveness {
    cluster_id: ClusterId,
    node_id: NodeId,
    history: DiskHistory,
    position: Witness,
    peers: BTreeMap<NodeId, Peer>,
    /// The nodes that each worker needs, or `None` until it has reported them.
    needed_peers: Vec<Option<BTreeSet<NodeId>>>,
    /// Shared by all peers and random at first, so that no epoch repeats after a restart or a peer's return.
    last_epoch: u64,
    workers: Vec<WorkerHealth>,
    is_draining: bool,
    engine_idle_time: Duration,
    disk: DiskHealth,
    /// As of the latest round.
    is_stalled: bool,
    network: NetworkHealth,
    shedding: LeaderShedding,
    wall_clock: LocalWallClock,
    round_count: u64,
    next_round_at: MonotonicTime,
    rollback_evidence: Option<String>,
    view: Arc<LivenessView>,
}

impl Liveness {
    /// `history` ends with the current incarnation. `peers` holds the persisted witnesses of each earlier peer.
    pub fn new(
        cluster_id: ClusterId,
        node_id: NodeId,
        history: DiskHistory,
        peers: BTreeMap<NodeId, WitnessList>,
        worker_count: usize,
    ) -> Liveness {
        let position = history.get_latest_start().expect("history must contain the current incarnation");
        let restore_peer = |(id, list)| (id, Peer::new(id, list, MonotonicTime::default()));
        let mut liveness = Liveness {
            cluster_id,
            node_id,
            history,
            position,
            peers: peers.into_iter().map(restore_peer).collect(),
            needed_peers: vec![None; worker_count],
            last_epoch: position.incarnation.nonce,
            workers: vec![WorkerHealth::default(); worker_count],
            is_draining: false,
            engine_idle_time: Duration::ZERO,
            disk: DiskHealth::default(),
            is_stalled: false,
            network: NetworkHealth::default(),
            shedding: LeaderShedding::default(),
            wall_clock: LocalWallClock::default(),
            round_count: 0,
            next_round_at: MonotonicTime::default(),
            rollback_evidence: None,
            view: Arc::default(),
        };
        liveness.view = Arc::new(liveness.build_view());
        liveness
    }

    pub fn get_view(&self) -> Arc<LivenessView> {
        self.view.clone()
    }

    /// Announces that the node is about to stop, so that its leaders move away and none moves to it.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
    }

    pub fn handle_heartbeat(&mut self, now: Now, heartbeat: Heartbeat) {
        if heartbeat.cluster_id != self.cluster_id || heartbeat.to != self.node_id {
            return;
        }
        match self.history.find_rollback_evidence(&heartbeat.witnesses) {
            Some(reason) => {
                self.rollback_evidence = Some(format!("node {} has seen {reason}", heartbeat.from))
            }
            None => self.accept_heartbeat(now.monotonic, &heartbeat),
        }
    }

    fn accept_heartbeat(&mut self, now: MonotonicTime, heartbeat: &Heartbeat) {
        self.exclude_pause(now);
        let has_capacity = self.peers.len() < MAX_PEER_COUNT || self.peers.contains_key(&heartbeat.from);
        if heartbeat.is_needed && has_capacity && heartbeat.from != self.node_id {
            add_peer(&mut self.peers, heartbeat.from, now);
        }
        let is_network_healthy = self.network.is_loss_free(now);
        let (is_started, local_delay) = (self.is_started(), self.network.local_delay);
        let grantor = is_started.then_some(Grantor {
            last_epoch: &mut self.last_epoch,
            is_network_healthy,
            local_delay,
        });
        if let Some(peer) = self.peers.get_mut(&heartbeat.from) {
            if peer.detect_stopped_clock(now, heartbeat) {
                self.wall_clock.record_pause(now);
            }
            peer.handle_heartbeat(now, heartbeat, self.position.incarnation.nonce, grantor);
        }
    }

    pub fn handle_report(&mut self, now: Now, report: WorkerReport) {
        self.exclude_pause(now.monotonic);
        self.position.log_sequence = self.position.log_sequence.max(report.log_sequence);
        self.workers[report.worker_index] = WorkerHealth {
            progressed_at: report.unsynced_since.or(Some(now.monotonic)),
            disk: report.disk,
            is_needed_for_quorum: report.is_needed_for_quorum,
            shard_gap_count: report.shard_gap_count,
            reads: match report.reads {
                ReadState::Delayed if !report.has_slow_device_reads => ReadState::Fast,
                reads => reads,
            },
            is_overloaded: report.is_overloaded,
        };
        self.engine_idle_time = report.engine_idle_time;
        if report.peers.is_some() {
            self.needed_peers[report.worker_index] = report.peers;
        }
        for (node_id, peer) in &mut self.peers {
            let probe = report.probes.iter().find(|probe| probe.peer_id == *node_id);
            peer.handle_probe_report(now.monotonic, report.worker_index, probe);
        }
        for (node_id, sender) in report.senders {
            if let Some(peer) = self.peers.get_mut(&node_id) {
                peer.handle_frame_sender(now.monotonic, sender);
            }
        }
        for (node_id, incarnation) in report.reported_incarnations {
            if let Some(peer) = self.peers.get_mut(&node_id) {
                peer.handle_reported_incarnation(now.monotonic, incarnation);
            } else if node_id == self.node_id
                && let Some(reason) = self.history.find_unknown_start(incarnation)
            {
                self.rollback_evidence = Some(format!("an arbiter has seen {reason}"));
            }
        }
    }

    /// Call after each group of inputs, and at [`Liveness::get_deadline`].
    pub fn poll(&mut self, now: Now) -> LivenessOutput {
        if self.rollback_evidence.is_some() {
            return LivenessOutput {
                rollback_evidence: self.rollback_evidence.clone(),
                ..LivenessOutput::default()
            };
        }
        let mut output = LivenessOutput::default();
        self.exclude_pause(now.monotonic);
        self.detect_shared_outage(now.monotonic);
        self.peers.values_mut().for_each(|peer| peer.check_deadlines(now.monotonic));
        if now.monotonic >= self.next_round_at {
            self.round_count += 1;
            self.update_peers(now.monotonic);
            self.update_network_health(now.monotonic);
            self.next_round_at = now.monotonic + self.network.compute_heartbeat_interval();
            self.update_local_health(now.monotonic);
            self.shedding
                .record_round(self.workers.iter().any(|worker| worker.is_overloaded), &self.view.peers);
            output.heartbeats = self.build_heartbeats(now);
        }
        self.wall_clock.record_reading(now);
        let mut view = self.build_view();
        if view.is_draining {
            view.drain_started_at.get_or_insert(now.monotonic);
        }
        if view != *self.view {
            output.is_urgent = !view.is_equivalent(&self.view);
            view.generation += u64::from(output.is_urgent);
            self.view = Arc::new(view);
            output.view = Some(self.view.clone());
        }
        output
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.peers.values().filter_map(Peer::get_deadline).fold(self.next_round_at, MonotonicTime::min)
    }

    /// An overdue round shows that this thread did not run. That time is no evidence against a peer.
    fn exclude_pause(&mut self, now: MonotonicTime) {
        if self.round_count > 0 && now > self.next_round_at {
            let duration = now - std::mem::replace(&mut self.next_round_at, now);
            self.peers.values_mut().for_each(|peer| peer.exclude_pause(duration));
        }
    }

    /// If a third of the peers have just become silent while another third is heard, the cause is neither a pause of
    /// one host nor this node's link. The longest timeout in the cluster would otherwise decide a zone's failover.
    fn detect_shared_outage(&mut self, now: MonotonicTime) {
        let is_silent = |peer: &Peer| {
            (SUPPORT_DURATION - 2 * HEARTBEAT_INTERVAL..DATA_TIMEOUT).contains(&peer.get_silence(now))
        };
        let silent_count = self.peers.values().filter(|peer| is_silent(peer)).count();
        let heard_count =
            self.peers.values().filter(|peer| peer.get_silence(now) < 3 * HEARTBEAT_INTERVAL).count();
        if silent_count > 1 && 3 * silent_count.min(heard_count) >= self.peers.len() {
            self.peers.values_mut().filter(|peer| is_silent(peer)).for_each(Peer::ignore_earlier_silences);
        }
    }

    fn update_network_health(&mut self, now: MonotonicTime) {
        let gap_counts: Vec<u8> = self
            .peers
            .values()
            .filter(|peer| !(self.network.is_lossy && peer.may_hide_loss(now)))
            .filter_map(|peer| peer.count_gaps(now))
            .collect();
        let shard_gap_count = self.workers.iter().map(|worker| worker.shard_gap_count).fold(0, u8::max);
        self.network.update_loss(now, &self.view.peers, &gap_counts, shard_gap_count);
        self.network.update_congestion(now, &self.view.peers);
        self.network.update_impaired_time(now);
    }

    fn update_local_health(&mut self, now: MonotonicTime) {
        let pressure_percent = self.get_disk_condition().write_pressure_percent;
        let is_needed = self.workers.iter().any(|worker| worker.is_needed_for_quorum);
        self.disk.update_pressure(now, pressure_percent, self.engine_idle_time, is_needed, &self.view.peers);
        self.disk.update_reads(
            now,
            self.workers.iter().map(|worker| worker.reads).max().unwrap_or_default(),
            &self.view.peers,
        );
        let is_hung =
            |worker: &WorkerHealth| worker.progressed_at.is_none_or(|time| now - time >= STALL_TIMEOUT);
        self.is_stalled = self.disk.is_stalled || self.workers.iter().any(is_hung);
    }

    /// No restored peer is dropped, with its witnesses, before every worker has said what it needs.
    fn update_peers(&mut self, now: MonotonicTime) {
        if self.round_count == 1 || self.needed_peers.contains(&None) {
            self.peers.values_mut().for_each(|peer| peer.record_need(now));
        }
        for &node_id in self.needed_peers.iter().flatten().flatten() {
            add_peer(&mut self.peers, node_id, now);
        }
        self.peers.retain(|_, peer| peer.is_retained(now) || peer.get_deadline().is_some());
    }

    fn is_started(&self) -> bool {
        self.round_count > STARTUP_ROUND_COUNT
    }

    fn get_disk_condition(&self) -> DiskCondition {
        self.workers.iter().map(|worker| worker.disk).fold(
            DiskCondition { is_slow: self.disk.is_slow(), ..DiskCondition::default() },
            DiskCondition::merge_worst,
        )
    }

    fn build_view(&self) -> LivenessView {
        LivenessView {
            is_started: self.is_started(),
            generation: self.view.generation,
            is_stalled: self.is_stalled,
            read_fault: self.disk.read_fault,
            is_draining: self.is_draining,
            drain_started_at: self.view.drain_started_at,
            is_lossy: self.network.is_lossy,
            is_congested: self.network.is_congested,
            network_impaired_since: self.network.impaired_since,
            local_delay: self.network.local_delay,
            disk: self.get_disk_condition(),
            processor: self.shedding.condition,
            wall_clock: self.wall_clock,
            peers: Vec::from_iter(self.peers.values().map(Peer::get_view)).into(),
        }
    }

    fn build_heartbeats(&mut self, now: Now) -> Vec<Heartbeat> {
        let is_healthy = self.is_started() && !self.is_stalled;
        let disk = self.get_disk_condition();
        let build_heartbeat = |to: NodeId, peer: &Peer, round: u64| Heartbeat {
            cluster_id: self.cluster_id,
            from: self.node_id,
            to,
            socket_delay: Duration::ZERO,
            sender: self.position,
            round,
            sent_at: now.monotonic,
            wall_ms: now.wall_ms,
            is_healthy: is_healthy && peer.is_exchanging_frames(now.monotonic),
            is_draining: self.is_draining,
            is_lossy: self.network.is_lossy,
            is_congested: self.network.is_congested,
            local_delay: self.network.local_delay,
            gap_count: peer.count_inbound_gaps(),
            is_needed: self.needed_peers.iter().flatten().any(|node_ids| node_ids.contains(&to)),
            disk,
            processor: self.shedding.condition,
            witnesses: peer.get_witnesses().clone(),
            echo: peer.build_echo(now.monotonic),
        };
        let peers = self.peers.iter_mut().filter(|(_, peer)| peer.is_retained(now.monotonic));
        peers
            .filter_map(|(&to, peer)| {
                let round = peer.start_round(now.monotonic, self.round_count)?;
                Some(build_heartbeat(to, peer, round))
            })
            .collect()
    }
}

fn add_peer(peers: &mut BTreeMap<NodeId, Peer>, node_id: NodeId, now: MonotonicTime) {
    peers.entry(node_id).or_insert_with(|| Peer::new(node_id, WitnessList::default(), now)).record_need(now);
}
