//! The liveness state of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use zonemeta_protocol::{ClusterId, MonotonicTime, NodeId, Now};

use crate::peer::Peer;
use crate::{
    DiskCondition, DiskHistory, HEARTBEAT_INTERVAL, Heartbeat, LivenessView, STALL_TIMEOUT, SUPPORT_DURATION,
    Witness, WitnessList, WorkerReport,
};

/// A node starts after this many heartbeat intervals, which exceeds [`SUPPORT_DURATION`] by more than the
/// drift margin. Counting rounds instead of time keeps a pause from consuming the wait for objections.
const STARTUP_ROUND_COUNT: u64 = (SUPPORT_DURATION.as_millis() / HEARTBEAT_INTERVAL.as_millis()) as u64 + 1;

#[derive(Debug, Default)]
pub struct LivenessOutput {
    pub heartbeats: Vec<Heartbeat>,
    /// Set if the view changed.
    pub view: Option<Arc<LivenessView>>,
    /// Whether workers must see `view` at once. Otherwise it can wait for their next input.
    pub is_urgent: bool,
    /// Set once a peer has proved that the disk lost synced writes. The node must abandon the disk.
    pub objection: Option<String>,
}

#[derive(Clone, Copy, Default)]
struct WorkerHealth {
    /// The latest time at which both the worker and its log writes were making progress.
    progressed_at: Option<MonotonicTime>,
    disk: DiskCondition,
}

pub struct Liveness {
    cluster_id: ClusterId,
    node_id: NodeId,
    history: DiskHistory,
    position: Witness,
    peers: BTreeMap<NodeId, Peer>,
    workers: Vec<WorkerHealth>,
    is_draining: bool,
    round_count: u64,
    next_round_at: MonotonicTime,
    objection: Option<String>,
    view: Arc<LivenessView>,
}

impl Liveness {
    /// `history` ends with the current incarnation. `peers` holds the persisted witnesses of each peer.
    pub fn new(
        cluster_id: ClusterId,
        node_id: NodeId,
        history: DiskHistory,
        peers: BTreeMap<NodeId, WitnessList>,
        worker_count: usize,
    ) -> Liveness {
        let position = history.get_latest_start().expect("history must contain the current incarnation");
        let first_epoch = position.incarnation.nonce;
        let mut liveness = Liveness {
            cluster_id,
            node_id,
            history,
            position,
            peers: peers.into_iter().map(|(id, list)| (id, Peer::new(id, list, first_epoch))).collect(),
            workers: vec![WorkerHealth::default(); worker_count],
            is_draining: false,
            round_count: 0,
            next_round_at: MonotonicTime::default(),
            objection: None,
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
        let may_grant = self.is_started();
        let Some(peer) = self.peers.get_mut(&heartbeat.from) else { return };
        match self.history.find_objection(&heartbeat.witnesses) {
            Some(reason) => self.objection = Some(format!("node {} has seen {reason}", heartbeat.from)),
            None => {
                peer.handle_heartbeat(now.monotonic, &heartbeat, self.position.incarnation.nonce, may_grant)
            }
        }
    }

    pub fn handle_report(&mut self, now: Now, report: WorkerReport) {
        self.position.log_sequence = self.position.log_sequence.max(report.log_sequence);
        self.workers[report.worker_index] =
            WorkerHealth { progressed_at: report.unsynced_since.or(Some(now.monotonic)), disk: report.disk };
        for (node_id, sender) in report.senders {
            if let Some(peer) = self.peers.get_mut(&node_id) {
                peer.handle_frame_sender(now.monotonic, sender);
            }
        }
    }

    /// Call after each group of inputs, and at [`Liveness::get_deadline`].
    pub fn poll(&mut self, now: Now) -> LivenessOutput {
        if self.objection.is_some() {
            return LivenessOutput { objection: self.objection.clone(), ..LivenessOutput::default() };
        }
        let mut output = LivenessOutput::default();
        self.peers.values_mut().for_each(|peer| peer.expire_grant(now.monotonic));
        if now.monotonic >= self.next_round_at {
            self.next_round_at = now.monotonic + HEARTBEAT_INTERVAL;
            self.round_count += 1;
            output.heartbeats = self.build_heartbeats(now);
        }
        let mut view = self.build_view();
        if view != *self.view {
            output.is_urgent = !view.is_equivalent(&self.view);
            view.generation += u64::from(output.is_urgent);
            self.view = Arc::new(view);
            output.view = Some(self.view.clone());
        }
        output
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.peers.values().filter_map(Peer::get_grant_expiry).fold(self.next_round_at, MonotonicTime::min)
    }

    fn is_started(&self) -> bool {
        self.round_count > STARTUP_ROUND_COUNT
    }

    fn get_disk_condition(&self) -> DiskCondition {
        DiskCondition {
            sync_latency: self
                .workers
                .iter()
                .map(|worker| worker.disk.sync_latency)
                .max()
                .unwrap_or_default(),
            is_slow: self.workers.iter().any(|worker| worker.disk.is_slow),
            is_repairing: self.workers.iter().any(|worker| worker.disk.is_repairing),
            is_full: self.workers.iter().any(|worker| worker.disk.is_full),
        }
    }

    fn build_view(&self) -> LivenessView {
        LivenessView {
            is_started: self.is_started(),
            generation: self.view.generation,
            is_draining: self.is_draining,
            disk: self.get_disk_condition(),
            peers: self.peers.values().map(Peer::get_view).collect(),
        }
    }

    fn build_heartbeats(&self, now: Now) -> Vec<Heartbeat> {
        let is_progressing = |worker: &WorkerHealth| {
            worker.progressed_at.is_some_and(|progressed_at| now.monotonic - progressed_at < STALL_TIMEOUT)
        };
        let is_healthy = self.is_started() && self.workers.iter().all(is_progressing);
        let disk = self.get_disk_condition();
        let build_heartbeat = |(&to, peer): (&NodeId, &Peer)| Heartbeat {
            cluster_id: self.cluster_id,
            from: self.node_id,
            to,
            sender: self.position,
            sent_at: now.monotonic,
            wall_ms: now.wall_ms,
            is_healthy: is_healthy && peer.is_receiving_frames(now.monotonic),
            is_draining: self.is_draining,
            disk,
            witnesses: peer.get_witnesses().clone(),
            echo: peer.build_echo(),
        };
        self.peers.iter().map(build_heartbeat).collect()
    }
}
