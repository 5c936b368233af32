//! Adds the leaders of a worker's shards to its redirects.
//!
//! A node's leaders move together when it fails or returns. A client would otherwise pay a redirect for each.

use zonemeta_protocol::{NodeId, PeerObservations, Rejection, ShardId};
use zonemeta_replication::LeaderHint;

use super::Worker;
use crate::Effect;

/// Keeps a redirect within one packet.
const MAX_HINT_COUNT: usize = 192;

impl Worker {
    pub(super) fn attach_leader_hints(&mut self) {
        let mut effects = std::mem::take(&mut self.effect_buffer.effects);
        let mut hints = None;
        for effect in &mut effects {
            if let Effect::Respond { response, .. } = effect
                && matches!(response.result, Err(Rejection::NotLeader { .. }))
            {
                response.leader_hints.clone_from(hints.get_or_insert_with(|| self.list_leaders()));
            }
        }
        self.effect_buffer.effects = effects;
    }

    pub(super) fn observe_peers(&self) -> PeerObservations {
        let (view, local_id) = (&self.context.view, self.context.node_id);
        // A node that hears no peer is starting, or may be the one that is cut off.
        let peers = view.peers.iter().filter(|_| !view.is_isolated());
        PeerObservations {
            liveness: peers.map(|peer| (peer.node_id, peer.is_live)).collect(),
            followed_leaders: self
                .list_leaders()
                .into_iter()
                .filter_map(|(shard_id, leader)| Some((shard_id, leader.filter(|&id| id != local_id)?)))
                .collect(),
        }
    }

    fn list_leaders(&self) -> Box<[(ShardId, Option<NodeId>)]> {
        let leaders = self.shards.iter().filter_map(|(&shard_id, shard)| {
            match shard.replica.get_leader_hint(&self.context) {
                LeaderHint::Known(node_id) => Some((shard_id, Some(node_id))),
                LeaderHint::Pending if shard.is_leader() => Some((shard_id, Some(self.context.node_id))),
                LeaderHint::Pending => None,
                LeaderHint::Unknown => Some((shard_id, None)),
            }
        });
        leaders.take(MAX_HINT_COUNT).collect()
    }
}
