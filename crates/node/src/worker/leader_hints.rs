//! Adds the leaders of a worker's shards to its redirects, and a congested node to all its responses.
//!
//! A node's leaders move together when it fails or returns. A client would otherwise pay a redirect for each. It
//! also hears from a node's peers several times as often as from the node, and through no queue.

use std::time::Duration;

use zonemeta_protocol::{NodeId, PeerObservations, Rejection, ShardId};
use zonemeta_replication::LeaderHint;

use super::Worker;
use crate::Effect;

/// Keeps a redirect within one packet.
const MAX_HINT_COUNT: usize = 192;
/// A peer with this queueing delay may hear too few nodes to judge itself.
const SEVERE_DELAY: Duration = Duration::from_millis(200);

impl Worker {
    /// Call with each view. A node has up to hundreds of peers, and many more rounds than views.
    pub(super) fn update_congested_nodes(&mut self) {
        let view = &self.context.view;
        let congested_peers = view
            .peers
            .iter()
            .filter(|peer| peer.is_congested || peer.latest_delay > SEVERE_DELAY.max(4 * view.local_delay));
        self.congested_nodes = Vec::from_iter(
            congested_peers.map(|peer| peer.node_id).chain(view.is_congested.then_some(self.context.node_id)),
        );
    }

    pub(super) fn attach_leader_hints(&mut self) {
        let mut effects = std::mem::take(&mut self.effect_buffer.effects);
        let (mut hints, congested_nodes) = (None, &self.congested_nodes);
        for (index, effect) in effects.iter_mut().enumerate() {
            let Effect::Respond { response, .. } = effect else { continue };
            if !congested_nodes.is_empty() {
                // The time varies the choice among rounds with a single response.
                let time_us = (self.context.now.monotonic.0 / 1000) as usize;
                response.congested_node = Some(congested_nodes[(time_us + index) % congested_nodes.len()]);
            }
            if matches!(response.result, Err(Rejection::NotLeader { .. })) {
                response.leader_hints.clone_from(hints.get_or_insert_with(|| self.list_leaders()));
            }
        }
        self.effect_buffer.effects = effects;
    }

    pub(super) fn observe_peers(&self) -> PeerObservations {
        let (view, local_id) = (&self.context.view, self.context.node_id);
        // A node that hears no other zone is starting, or may be the one that is cut off.
        let peers = if self.is_isolated() { [].iter() } else { view.peers.iter() };
        let local_verdict = self.is_unreachable().then_some((local_id, false));
        PeerObservations {
            liveness: peers.map(|peer| (peer.node_id, peer.is_live)).chain(local_verdict).collect(),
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
