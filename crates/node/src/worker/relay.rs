//! Carries a request from a follower to its leader, for a client that reaches only the follower or has found the
//! leader congested. On a congested path, the requests of all clients share packets, as do their responses.
//!
//! A node without a replica passes the request to a voter, which may relay it once more. A client then needs only one
//! connection behind a congested network. A follower whose link to the leader is late does the same.
//!
//! A voter that reaches only standbys passes every request to the node of one, which relays it to the other voter.
//!
//! The leader treats the request like any other, so its rejection still means that this copy was not executed. That
//! needs each copy to arrive at most once, although frames may be duplicated.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::encode_message;
use zonemeta_protocol::{
    ControlResponse, Directives, HotPath, MAX_DELAYED_BYTES, MonotonicTime, NodeId, PlacementResponse,
    Rejection, Reply, Request, RequestBody, ShardId, ShardRequest,
};
use zonemeta_replication::LeaderHint;
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::admission::{Arrival, Caller};
use crate::flow_control::compute_frame_interval;
use crate::link::StreamKey;
use crate::peer_frame::FrameBody;
use crate::{ConnectionId, Effect, PeerFrame};

/// Limits how long a lost frame delays a request with a long timeout.
const MAX_RELAY_TIME: Duration = Duration::from_secs(3);
/// Covers a [`RelayId`] and a reply without a record.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// Covers the names and the numbers of a tagged descriptor.
const TAGGED_ITEM_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelayId {
    /// Selects the worker on both nodes.
    pub shard_id: ShardId,
    /// The incarnations of the two nodes.
    follower_nonce: u64,
    leader_nonce: u64,
    /// Increases with each request of the follower's worker.
    sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    Request {
        #[serde(serialize_with = "zonemeta_protocol::tag_unless_hot")]
        request: ShardRequest,
        size_bytes: u32,
        timeout_ms: u32,
    },
    Response(#[serde(serialize_with = "zonemeta_protocol::tag_unless_hot")] Result<Reply, Rejection>),
    /// From a node without a replica or with a late link to the leader, for any voter; or from a voter that reaches no
    /// other, for a standby's node.
    IndirectRequest {
        #[serde(serialize_with = "zonemeta_protocol::tag_unless_hot")]
        request: ShardRequest,
        size_bytes: u32,
        timeout_ms: u32,
    },
}

#[derive(Clone, Copy)]
pub(super) struct RelayTarget {
    node_id: NodeId,
    nonce: u64,
    /// Otherwise it is any voter.
    is_leader: bool,
}

struct SentRequest {
    id: RelayId,
    target: RelayTarget,
    caller: Caller,
    deadline: MonotonicTime,
}

impl RelayMessage {
    /// Otherwise its frame is tagged.
    pub fn is_on_hot_path(&self) -> bool {
        match self {
            RelayMessage::Request { request, .. } | RelayMessage::IndirectRequest { request, .. } => {
                request.is_on_hot_path()
            }
            RelayMessage::Response(result) => result.is_on_hot_path(),
        }
    }

    fn estimate_size_bytes(&self) -> usize {
        MESSAGE_OVERHEAD_BYTES
            + match self {
                RelayMessage::Request { size_bytes, .. }
                | RelayMessage::IndirectRequest { size_bytes, .. } => *size_bytes as usize,
                RelayMessage::Response(Ok(reply @ Reply::Control(response))) => match &**response {
                    ControlResponse::Placement(PlacementResponse::Directives(directives)) => {
                        estimate_directive_bytes(directives)
                    }
                    ControlResponse::Entries(_) | ControlResponse::Changes(_) => reply.estimate_read_bytes(),
                    // These are rare, and have no estimate.
                    _ => encode_message(response).len(),
                },
                RelayMessage::Response(result) => result.as_ref().map_or(0, Reply::estimate_read_bytes),
            }
    }
}

/// Every node receives these, and the changes of the map can make each one large.
fn estimate_directive_bytes(directives: &Directives) -> usize {
    let delta_bytes = directives.map_delta.as_ref().map_or(0, |delta| {
        let ranges = delta.descriptors.iter().map(|descriptor| &descriptor.range);
        let nodes = delta.added_nodes.iter().map(|node| node.address.len() + node.zone.len());
        let sizes = ranges.map(|range| range.start.0.len() + range.end.0.len()).chain(nodes);
        sizes.map(|size_bytes| size_bytes + TAGGED_ITEM_BYTES).sum::<usize>() + 3 * delta.removed_nodes.len()
    });
    let domain_bytes = directives.failure_domains.as_ref().map_or(0, |domains| encode_message(domains).len());
    let node_count = directives.drained_nodes.len() + directives.emptied_nodes.len();
    delta_bytes + domain_bytes + 3 * node_count + TAGGED_ITEM_BYTES * (2 + directives.reconfigurations.len())
}

/// A message until it leaves.
#[derive(Clone)]
pub(crate) struct RelayEnvelope {
    pub id: RelayId,
    message: RelayMessage,
    pub size_bytes: usize,
    /// The follower has answered its caller by then.
    pub deadline: MonotonicTime,
}

impl RelayEnvelope {
    pub fn get_stream_key(&self) -> StreamKey {
        match self.message {
            RelayMessage::Response(_) => StreamKey::RelayResponses(self.id.shard_id),
            _ => StreamKey::RelayRequests(self.id.shard_id),
        }
    }

    /// Each request gets the timeout that remains.
    pub fn build_frame(now: MonotonicTime, envelopes: Vec<RelayEnvelope>) -> PeerFrame {
        let open_envelope = |RelayEnvelope { id, mut message, deadline, .. }| {
            if let RelayMessage::Request { timeout_ms, .. }
            | RelayMessage::IndirectRequest { timeout_ms, .. } = &mut message
            {
                *timeout_ms = (deadline - now).as_millis() as u32;
            }
            (id, message)
        };
        PeerFrame(FrameBody::Relay(envelopes.into_iter().map(open_envelope).collect()))
    }
}

/// The messages that wait for the next frame to one peer.
#[derive(Default)]
struct Batch {
    messages: Vec<RelayEnvelope>,
    size_bytes: usize,
    sent_at: MonotonicTime,
}

impl Batch {
    fn add_message(&mut self, id: RelayId, message: RelayMessage, deadline: MonotonicTime) {
        let size_bytes = message.estimate_size_bytes();
        self.size_bytes += size_bytes;
        self.messages.push(RelayEnvelope { id, message, size_bytes, deadline });
    }

    fn is_full(&self) -> bool {
        self.size_bytes >= MAX_DELAYED_BYTES
    }

    fn take_messages(&mut self, now: MonotonicTime) -> Vec<RelayEnvelope> {
        std::mem::replace(self, Batch { sent_at: now, ..Batch::default() }).messages
    }
}

/// Admission bounds both maps of requests.
#[derive(Default)]
pub(super) struct Relay {
    last_sequence: u64,
    /// By `RelayId::sequence`.
    sent: BTreeMap<u64, SentRequest>,
    /// By the request's ID on [`ConnectionId::RELAY`], each with its deadline.
    received: BTreeMap<u64, (NodeId, RelayId, MonotonicTime)>,
    /// The highest sequence received for each follower, its nonce and a shard.
    received_sequences: BTreeMap<(NodeId, u64, ShardId), u64>,
    batches: BTreeMap<NodeId, Batch>,
}

/// What keeps a shard's relayed requests from being repeated or refused after a migration.
pub(super) struct RelaySequences {
    last_sequence: u64,
    received_sequences: Vec<((NodeId, u64, ShardId), u64)>,
}

impl Relay {
    pub fn has_sent_request(&self, shard_id: ShardId) -> bool {
        self.sent.values().any(|sent| sent.id.shard_id == shard_id)
    }

    pub fn take_sequences(&mut self, shard_id: ShardId) -> RelaySequences {
        let received_sequences = self.received_sequences.extract_if(.., |key, _| key.2 == shard_id).collect();
        RelaySequences { last_sequence: self.last_sequence, received_sequences }
    }

    pub fn add_sequences(&mut self, sequences: RelaySequences) {
        self.last_sequence = self.last_sequence.max(sequences.last_sequence);
        self.received_sequences.extend(sequences.received_sequences);
    }
}

impl ConnectionId {
    /// Reserved for the requests that followers relay.
    pub const RELAY: ConnectionId = ConnectionId(u64::MAX - 1);
}

impl Worker {
    fn find_peer_nonce(&self, node_id: NodeId) -> Option<u64> {
        Some(self.context.view.find_peer(node_id)?.incarnation?.nonce)
    }

    /// Returns the shard's leader if this worker has a replica that follows one, or a live voter if the node has no replica.
    /// A follower whose frames reach the leader late prefers a voter that they reach in time.
    pub(super) fn find_relay_target(&self, arrival: &Arrival) -> Option<RelayTarget> {
        let shard_id = arrival.flow.shard_id;
        let build_target = |node_id, is_leader| {
            Some(RelayTarget { node_id, nonce: self.find_peer_nonce(node_id)?, is_leader })
        };
        let find_live_peer = |&node_id: &NodeId| self.context.view.find_live_peer(node_id);
        // Nodes with stale maps or late links could pass a relayed request around.
        let may_be_indirect = arrival.connection != ConnectionId::RELAY;
        if let Some(shard) = self.shards.get(&shard_id) {
            let LeaderHint::Known(leader) = shard.replica.get_leader_hint(&self.context) else { return None };
            let mut voters = shard.replica.get_descriptor().nodes.iter().filter_map(find_live_peer);
            if may_be_indirect
                && find_live_peer(&leader).is_some_and(|peer| peer.has_late_frames())
                && let Some(voter) = voters.find(|peer| !peer.has_late_frames())
            {
                return build_target(voter.node_id, false);
            }
            return build_target(leader, true);
        }
        if self.find_other_owner(shard_id).is_some() {
            return None;
        }
        let map = &self.context.map;
        if arrival.connection == ConnectionId::RELAY {
            // The sender reaches only standbys. The next node does not relay the request again.
            let &(sender, ..) = self.relay.received.get(&arrival.request_id)?;
            let descriptor = match arrival.request.get_position() {
                Some(position) if shard_id != ShardId::CONTROLLER => {
                    &map.shards[map.find_shard_index(position)]
                }
                _ => map.iter_groups().find(|group| group.id == shard_id)?,
            };
            if descriptor.id != shard_id || !descriptor.nodes.contains(&sender) {
                return None;
            }
            let voters =
                descriptor.nodes.iter().filter(|&&node_id| node_id != sender).filter_map(find_live_peer);
            return build_target(voters.min_by_key(|peer| peer.is_lossy)?.node_id, true);
        }
        if !may_be_indirect {
            return None;
        }
        let descriptor = &map.shards[map.find_shard_index(arrival.request.get_position()?)];
        if descriptor.id != shard_id || descriptor.nodes.contains(&self.context.node_id) {
            return None;
        }
        build_target(descriptor.nodes.iter().find_map(find_live_peer)?.node_id, false)
    }

    /// Returns a standby's node for a voter that is cut off from the other one. No redirect could help this node's client.
    pub(super) fn find_standby_target(&self, arrival: &Arrival) -> Option<RelayTarget> {
        if arrival.connection == ConnectionId::RELAY {
            return None;
        }
        let node_id =
            self.shards.get(&arrival.flow.shard_id)?.replica.find_relaying_standby(&self.context)?;
        Some(RelayTarget { node_id, nonce: self.find_peer_nonce(node_id)?, is_leader: false })
    }

    pub(super) fn relay_request(&mut self, target: RelayTarget, arrival: Arrival) {
        let now = self.context.now.monotonic;
        let Some(caller) = self.effect_buffer.admit_request(now, || 0.0, &arrival) else { return };
        self.relay.last_sequence += 1;
        let id = RelayId {
            shard_id: arrival.flow.shard_id,
            follower_nonce: self.protection.get_incarnation().nonce,
            leader_nonce: target.nonce,
            sequence: self.relay.last_sequence,
        };
        let deadline = arrival.received_at + arrival.timeout.min(MAX_RELAY_TIME);
        self.relay.sent.insert(id.sequence, SentRequest { id, target, caller, deadline });
        let (request, size_bytes) = (arrival.request, arrival.size_bytes as u32);
        let timeout_ms = (deadline - now).as_millis() as u32;
        let message = match target.is_leader {
            true => RelayMessage::Request { request, size_bytes, timeout_ms },
            false => RelayMessage::IndirectRequest { request, size_bytes, timeout_ms },
        };
        self.queue_relay_message(target.node_id, id, message, deadline);
    }

    fn queue_relay_message(
        &mut self,
        to: NodeId,
        id: RelayId,
        message: RelayMessage,
        deadline: MonotonicTime,
    ) {
        let batch = self.relay.batches.entry(to).or_default();
        batch.add_message(id, message, deadline);
        if batch.is_full() {
            let messages = batch.take_messages(self.context.now.monotonic);
            self.send_relay_messages(to, messages);
        }
    }

    pub(super) fn handle_relay_message(
        &mut self,
        from: NodeId,
        id: RelayId,
        message: RelayMessage,
    ) -> StorageResult<()> {
        let is_indirect = matches!(message, RelayMessage::IndirectRequest { .. });
        match message {
            RelayMessage::Request { request, size_bytes, timeout_ms }
            | RelayMessage::IndirectRequest { request, size_bytes, timeout_ms }
                if self.accept_relay_id(from, id) =>
            {
                self.relay.last_sequence += 1;
                let deadline = self.context.now.monotonic + Duration::from_millis(timeout_ms.into());
                self.relay.received.insert(self.relay.last_sequence, (from, id, deadline));
                let body = match is_indirect {
                    true => RequestBody::Relay(id.shard_id, request.into()),
                    false => RequestBody::Shard(id.shard_id, request),
                };
                let request = Request { id: self.relay.last_sequence, timeout_ms, body };
                self.handle_request(
                    ConnectionId::RELAY,
                    request,
                    size_bytes as usize,
                    self.context.now.monotonic,
                )?;
            }
            RelayMessage::Request { .. } | RelayMessage::IndirectRequest { .. } => {}
            RelayMessage::Response(result) => {
                for (_, sent) in
                    self.relay.sent.extract_if(id.sequence..=id.sequence, |_, sent| sent.id == id)
                {
                    let effect_index = self.effect_buffer.effects.len();
                    self.effect_buffer.answer_caller(sent.caller, result.clone());
                    if let Some(Effect::Respond { response, .. }) =
                        self.effect_buffer.effects.get_mut(effect_index)
                    {
                        response.leader_hints =
                            Box::new([(id.shard_id, sent.target.is_leader.then_some(from))]);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns false for a request that may have arrived before, at this process or an earlier one. The follower need
    /// not be live: one whose disk has failed still receives requests, and would wait for [`MAX_RELAY_TIME`].
    fn accept_relay_id(&mut self, from: NodeId, id: RelayId) -> bool {
        if id.leader_nonce != self.protection.get_incarnation().nonce
            || self.find_peer_nonce(from) != Some(id.follower_nonce)
        {
            return false;
        }
        let highest =
            self.relay.received_sequences.entry((from, id.follower_nonce, id.shard_id)).or_default();
        let is_new = id.sequence > *highest;
        *highest = id.sequence.max(*highest);
        is_new
    }

    /// Queues the responses to relayed requests, and sends the batches that are due.
    pub(super) fn send_relay_frames(&mut self) {
        if !self.relay.received.is_empty() {
            self.queue_relayed_responses();
        }
        let (view, now) = (&self.context.view, self.context.now.monotonic);
        let mut due_batches = Vec::new();
        self.relay.batches.retain(|&to, batch| {
            let interval =
                view.find_peer(to).map_or(Duration::ZERO, |peer| compute_frame_interval(view, peer));
            if batch.messages.is_empty() {
                return now < batch.sent_at + interval;
            }
            // A frame of replication that leaves now shares its packet.
            let frame_sent_at = self.frame_sent_at.get(&to).copied().unwrap_or_default();
            let release_at = batch.sent_at.max(frame_sent_at) + interval;
            if frame_sent_at == now || release_at <= now {
                due_batches.push((to, batch.take_messages(now)));
            } else {
                self.pacing.schedule_release(release_at);
            }
            true
        });
        due_batches.into_iter().for_each(|(to, messages)| self.send_relay_messages(to, messages));
    }

    fn queue_relayed_responses(&mut self) {
        let is_relayed =
            |effect: &mut Effect| matches!(effect, Effect::Respond { connection: ConnectionId::RELAY, .. });
        for effect in Vec::from_iter(self.effect_buffer.effects.extract_if(.., is_relayed)) {
            if let Effect::Respond { response, .. } = effect {
                let (follower, id, deadline) =
                    self.relay.received.remove(&response.id).expect("a request has one response");
                if self.context.now.monotonic <= deadline {
                    self.queue_relay_message(follower, id, RelayMessage::Response(response.result), deadline);
                }
            }
        }
    }

    /// Ends the requests that have timed out, or whose leader has failed.
    pub(super) fn expire_relayed_requests(&mut self) {
        let (view, now) = (&self.context.view, self.context.now.monotonic);
        self.relay.received_sequences.retain(|&(node_id, nonce, _), _| {
            let incarnation = view.find_peer(node_id).and_then(|peer| peer.incarnation);
            incarnation.is_none_or(|incarnation| incarnation.nonce == nonce)
        });
        let is_expired = |_: &u64, sent: &mut SentRequest| {
            sent.deadline <= now || view.find_live_peer(sent.target.node_id).is_none()
        };
        for (_, sent) in self.relay.sent.extract_if(.., is_expired) {
            let rejection = if sent.caller.is_mutation {
                Rejection::Indeterminate
            } else {
                Rejection::NotLeader { leader: None }
            };
            self.effect_buffer.answer_caller(sent.caller, Err(rejection));
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::MapDelta;

    use super::*;
    use crate::MAX_PEER_FRAME_BYTES;

    #[test]
    fn fill_batch_of_answers_to_load_reports_below_frame_limit() {
        let delta = MapDelta { removed_nodes: (1..2000).map(NodeId).collect(), ..MapDelta::default() };
        let directives = Directives { map_delta: Some(delta), ..Directives::default() };
        let reply =
            Reply::Control(ControlResponse::Placement(PlacementResponse::Directives(directives)).into());
        let id = RelayId { shard_id: ShardId::CONTROLLER, follower_nonce: 1, leader_nonce: 2, sequence: 3 };
        let mut batch = Batch::default();
        while !batch.is_full() {
            batch.add_message(id, RelayMessage::Response(Ok(reply.clone())), MonotonicTime(0));
        }
        let frame = RelayEnvelope::build_frame(MonotonicTime(0), batch.messages);
        assert_eq!(encode_message(&frame.prepare_encoding()), encode_message(&frame));
        let size_bytes = encode_message(&frame).len();
        assert!(size_bytes < MAX_PEER_FRAME_BYTES.min(4 * MAX_DELAYED_BYTES), "size_bytes={size_bytes}");
    }
}
