//! Carries a request from a follower to its leader, for a client that reaches only the follower.
//!
//! The leader treats the request like any other, so its rejection still means that this copy was not executed. That
//! needs each copy to arrive at most once, although frames may be duplicated.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    MonotonicTime, NodeId, Rejection, Reply, Request, RequestBody, ShardId, ShardRequest,
};
use zonemeta_replication::LeaderHint;
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::admission::{AdmissionLimit, Arrival, Caller};
use crate::peer_frame::FrameBody;
use crate::{ConnectionId, Effect, PeerFrame};

/// Limits how long a lost frame delays a request with a long timeout.
const MAX_RELAY_TIME: Duration = Duration::from_secs(3);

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
    Request { request: ShardRequest, size_bytes: u32, timeout_ms: u32 },
    Response(Result<Reply, Rejection>),
}

struct SentRequest {
    id: RelayId,
    leader: NodeId,
    caller: Caller,
    deadline: MonotonicTime,
}

/// Admission bounds both maps of requests.
#[derive(Default)]
pub(super) struct Relay {
    last_sequence: u64,
    /// By `RelayId::sequence`.
    sent: BTreeMap<u64, SentRequest>,
    /// By the request's ID on [`ConnectionId::RELAY`].
    received: BTreeMap<u64, (NodeId, RelayId)>,
    /// The highest sequence received for each follower, its nonce and a shard.
    received_sequences: BTreeMap<(NodeId, u64, ShardId), u64>,
}

impl ConnectionId {
    /// Reserved for the requests that followers relay.
    const RELAY: ConnectionId = ConnectionId(u64::MAX - 1);
}

fn build_effect(to: NodeId, id: RelayId, message: RelayMessage) -> Effect {
    Effect::Send { to, frame: PeerFrame(FrameBody::Relay(Box::new(message), id)) }
}

impl Worker {
    fn find_live_nonce(&self, node_id: NodeId) -> Option<u64> {
        Some(self.context.view.find_live_peer(node_id)?.incarnation?.nonce)
    }

    /// Returns the node and the nonce of the shard's leader, if this worker has a replica that follows one.
    pub(super) fn find_relay_target(&self, shard_id: ShardId) -> Option<(NodeId, u64)> {
        match self.shards.get(&shard_id)?.replica.get_leader_hint(&self.context) {
            LeaderHint::Known(leader) => Some((leader, self.find_live_nonce(leader)?)),
            LeaderHint::Pending | LeaderHint::Unknown => None,
        }
    }

    pub(super) fn relay_request(&mut self, (leader, leader_nonce): (NodeId, u64), arrival: Arrival) {
        let now = self.context.now.monotonic;
        // Its clients take a congested leader for unreachable. Their requests would keep its queue from draining.
        if self.context.view.find_peer(leader).is_some_and(|peer| peer.is_congested) {
            return self.effect_buffer.reject_request(&arrival, AdmissionLimit::Queue);
        }
        let Some(caller) = self.effect_buffer.admit_request(now, || 0.0, &arrival) else { return };
        self.relay.last_sequence += 1;
        let id = RelayId {
            shard_id: arrival.flow.shard_id,
            follower_nonce: self.node.incarnation.nonce,
            leader_nonce,
            sequence: self.relay.last_sequence,
        };
        let deadline = arrival.received_at + arrival.timeout.min(MAX_RELAY_TIME);
        self.relay.sent.insert(id.sequence, SentRequest { id, leader, caller, deadline });
        let message = RelayMessage::Request {
            request: arrival.request,
            size_bytes: arrival.size_bytes as u32,
            timeout_ms: (deadline - now).as_millis() as u32,
        };
        self.effect_buffer.effects.push(build_effect(leader, id, message));
    }

    pub(super) fn handle_relay_message(
        &mut self,
        from: NodeId,
        id: RelayId,
        message: RelayMessage,
    ) -> StorageResult<()> {
        match message {
            RelayMessage::Request { request, size_bytes, timeout_ms } if self.accept_relay_id(from, id) => {
                self.relay.last_sequence += 1;
                self.relay.received.insert(self.relay.last_sequence, (from, id));
                let body = RequestBody::Shard(id.shard_id, request);
                let request = Request { id: self.relay.last_sequence, timeout_ms, body };
                self.handle_request(
                    ConnectionId::RELAY,
                    request,
                    size_bytes as usize,
                    self.context.now.monotonic,
                )?;
            }
            RelayMessage::Request { .. } => {}
            RelayMessage::Response(result) => {
                for (_, sent) in
                    self.relay.sent.extract_if(id.sequence..=id.sequence, |_, sent| sent.id == id)
                {
                    self.effect_buffer.answer_caller(sent.caller, result.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns false for a request that may have arrived before, at this process or an earlier one.
    fn accept_relay_id(&mut self, from: NodeId, id: RelayId) -> bool {
        if id.leader_nonce != self.node.incarnation.nonce
            || self.find_live_nonce(from) != Some(id.follower_nonce)
        {
            return false;
        }
        let highest =
            self.relay.received_sequences.entry((from, id.follower_nonce, id.shard_id)).or_default();
        let is_new = id.sequence > *highest;
        *highest = id.sequence.max(*highest);
        is_new
    }

    /// Turns the responses to relayed requests into frames.
    pub(super) fn return_relayed_responses(&mut self) {
        if self.relay.received.is_empty() {
            return;
        }
        for effect in &mut self.effect_buffer.effects {
            if let Effect::Respond { connection: ConnectionId::RELAY, response } = effect {
                let (follower, id) =
                    self.relay.received.remove(&response.id).expect("a request has one response");
                let result = std::mem::replace(&mut response.result, Ok(Reply::Done));
                *effect = build_effect(follower, id, RelayMessage::Response(result));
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
            sent.deadline <= now || view.find_live_peer(sent.leader).is_none()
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
