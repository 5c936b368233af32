//! Stores and spreads the witnesses of peers that have restarted, whose earlier process may still run on another host.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zonemeta_liveness::{ArbitrationMessage, Incarnation, PeerView};
use zonemeta_protocol::{Feature, MonotonicTime, NodeId};

use super::{ReplicaIterator, WorkerReplicas};
use crate::ReplicaContext;

/// An unchanged announcement is repeated at this interval, because it may be lost.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);

/// The result of [`PeerView::find_restart`], by node.
pub(in crate::rollback) type Restarts = BTreeMap<NodeId, Incarnation>;

fn find_restart_entry(peer: &PeerView) -> Option<(NodeId, Incarnation)> {
    Some((peer.node_id, peer.find_restart()?))
}

/// Follows the log writes that have the witness of a restart.
#[derive(Default)]
pub(super) struct RestartLog {
    written: Restarts,
    unsynced_write_number: Option<u64>,
}

impl RestartLog {
    /// Returns whether the witnesses must be written now.
    pub fn start_write(&mut self, context: &ReplicaContext) -> bool {
        let restarts = context.view.peers.iter().filter_map(find_restart_entry);
        let is_due = self.unsynced_write_number.is_none()
            && restarts
                .clone()
                .any(|(node_id, incarnation)| self.written.get(&node_id) != Some(&incarnation));
        if is_due {
            (self.written, self.unsynced_write_number) = (restarts.collect(), Some(context.log_write_number));
        }
        is_due
    }

    pub fn take_synced(&mut self, synced_number: u64) -> Option<Restarts> {
        self.unsynced_write_number.take_if(|number| *number <= synced_number).map(|_| self.written.clone())
    }
}

impl ReplicaContext {
    /// Whether this node may answer the rollback check of `node_id`. The answer promises that it admits no earlier process of
    /// that node again, also after a reboot. A hung disk cannot store that, and its silence would stop the shard.
    pub(in crate::rollback) fn has_fenced_predecessors(&self, node_id: NodeId) -> bool {
        let restart = self.view.find_peer(node_id).and_then(PeerView::find_restart);
        self.view.is_stalled
            || restart.is_none_or(|restart| self.rollback.durable_restarts.get(&node_id) == Some(&restart))
    }
}

/// Tells each member of a shard which process of the others this node sees. A member that no rollback check of that process
/// has asked, such as the target of a later move, then refuses the earlier ones too.
#[derive(Default)]
pub(super) struct RestartAnnouncer {
    /// By the receiver and its nonce.
    announced: BTreeMap<(NodeId, u64), Restarts>,
    repeat_at: MonotonicTime,
}

impl RestartAnnouncer {
    pub fn build_messages<'a>(
        &mut self,
        worker: &WorkerReplicas<'a, impl ReplicaIterator<'a>>,
    ) -> Vec<(NodeId, ArbitrationMessage)> {
        if !Feature::IncarnationReports.is_enabled(worker.cluster_version) {
            return Vec::new();
        }
        let (context, mut announcements) = (&*worker.context, BTreeMap::<_, Restarts>::new());
        for membership in worker.replicas.clone().map(|replica| replica.get_membership()) {
            let members = membership.members.iter().chain(&membership.standbys);
            let node_ids = BTreeSet::from_iter(members.map(|member| member.id.get_node_id()));
            let peers = node_ids.iter().filter_map(|&node_id| context.view.find_live_peer(node_id));
            for (node_id, restart) in peers.clone().filter_map(find_restart_entry) {
                for receiver in peers.clone().filter(|peer| peer.node_id != node_id) {
                    let nonce = receiver.incarnation.map_or(0, |incarnation| incarnation.nonce);
                    announcements.entry((receiver.node_id, nonce)).or_default().insert(node_id, restart);
                }
            }
        }
        if context.now.monotonic >= self.repeat_at {
            self.repeat_at = context.now.monotonic + ANNOUNCEMENT_INTERVAL;
            self.announced.clear();
        }
        let previous = std::mem::replace(&mut self.announced, announcements);
        let changed =
            self.announced.iter().filter(|&(receiver, restarts)| previous.get(receiver) != Some(restarts));
        changed
            .map(|(&(to, _), restarts)| {
                (
                    to,
                    ArbitrationMessage::from_restarts(
                        context.node_id,
                        to,
                        restarts.clone().into_iter().collect(),
                    ),
                )
            })
            .collect()
    }
}
