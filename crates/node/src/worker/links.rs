//! Passes a worker's data through its [links](crate::link).

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_liveness::{PeerView, Probe};
use zonemeta_protocol::{Feature, NodeId};
use zonemeta_replication::ShardMessage;

use super::Worker;
use super::relay::RelayEnvelope;
use crate::link::{FrameAssembler, FrameId, FrameRemainder, Payload, PeerLink, SendStep, StreamKey};
use crate::peer_frame::{FrameBody, TARGET_PEER_FRAME_BYTES};
use crate::{Effect, PeerFrame};

#[derive(Default)]
pub(super) struct Links {
    by_peer: FxHashMap<NodeId, PeerLink>,
    /// Includes every link with a backlog.
    backlogged_peers: BTreeSet<NodeId>,
    /// Of the fences under which the queued messages were produced.
    fence_digest: u64,
    fragmented_count: u64,
    pub assembler: FrameAssembler,
}

/// The whole messages that leave a link's queue together.
#[derive(Default)]
struct Batch {
    shard_messages: Vec<ShardMessage>,
    relay_messages: Vec<RelayEnvelope>,
    size_bytes: usize,
}

fn get_base_round_trip(peer: &PeerView) -> Duration {
    peer.round_trip.saturating_sub(peer.queueing_delay)
}

impl Worker {
    fn get_link(&mut self, peer_id: NodeId) -> &mut PeerLink {
        self.links.by_peer.entry(peer_id).or_insert_with(|| {
            let peer = self.context.view.find_peer(peer_id);
            PeerLink::new(
                peer.and_then(|peer| peer.incarnation),
                self.node.settings.initial_send_window_bytes,
                peer.map(get_base_round_trip).unwrap_or_default(),
            )
        })
    }

    /// Returns `message` if it may leave now, and queues it otherwise.
    pub(super) fn admit_shard_message(&mut self, to: NodeId, message: ShardMessage) -> Option<ShardMessage> {
        let Some((stream_id, has_data)) = message.find_stream().filter(|_| to != self.context.node_id) else {
            return Some(message);
        };
        let (now, link) = (self.context.now.monotonic, self.get_link(to));
        let is_admitted = match has_data {
            true => link.admit_data(now, message.estimate_size_bytes()),
            false => !link.has_stream(StreamKey::Replication(stream_id)),
        };
        if is_admitted {
            return Some(message);
        }
        link.queue_shard_message(now, stream_id, message);
        self.links.backlogged_peers.insert(to);
        self.context.blocked_streams.insert(stream_id);
        None
    }

    /// Sends `envelopes` in one frame if the window allows it, and queues them otherwise.
    pub(super) fn send_relay_messages(&mut self, to: NodeId, envelopes: Vec<RelayEnvelope>) {
        let (now, link) = (self.context.now.monotonic, self.get_link(to));
        if link.admit_data(now, envelopes.iter().map(|envelope| envelope.size_bytes).sum()) {
            self.send_batch(to, Batch { relay_messages: envelopes, ..Batch::default() });
            return self.send_markers(to, false);
        }
        envelopes.into_iter().for_each(|envelope| link.queue_relay_message(now, envelope));
        self.links.backlogged_peers.insert(to);
    }

    fn send_probe(&mut self, to: NodeId, probe: Probe) {
        self.effect_buffer.effects.push(Effect::Send { to, frame: PeerFrame(FrameBody::Probe(probe)) });
    }

    pub(super) fn send_probe_after_data(&mut self, to: NodeId, probe: Probe) {
        match self.links.by_peer.get_mut(&to).filter(|link| link.has_backlog()) {
            Some(link) => link.delayed_probes.push_back((self.context.now.monotonic, probe)),
            None => self.send_probe(to, probe),
        }
    }

    /// Call after a frame to `to`. Sends the link's due marker, and returns those of the peer.
    pub(super) fn send_markers(&mut self, to: NodeId, is_blocked: bool) {
        let Some(link) = self.links.by_peer.get_mut(&to) else { return };
        let (worker_index, nonce) = (self.index as u16, self.protection.get_incarnation().nonce);
        let marker = link.window.take_marker(self.context.now.monotonic, is_blocked);
        let own_probe = marker.map(|marker| Probe::from_marker(worker_index, nonce, marker));
        for probe in link.held_markers.drain(..).chain(own_probe) {
            self.effect_buffer.effects.push(Effect::Send { to, frame: PeerFrame(FrameBody::Probe(probe)) });
        }
    }

    pub(super) fn handle_probe(&mut self, from: NodeId, probe: Probe) {
        let (now, nonce) = (self.context.now.monotonic, self.protection.get_incarnation().nonce);
        match (probe.find_marker(), probe.build_response()) {
            (None, None) => self.maintenance.prober.handle_response(from, probe, nonce),
            (None, Some(response)) => self.send_probe_after_data(from, response),
            (Some(marker), None) => {
                if let Some(link) = self.links.by_peer.get_mut(&from).filter(|_| probe.has_nonce(nonce)) {
                    link.window.handle_returned_marker(now, marker);
                }
            }
            (Some(marker), Some(response)) => {
                let held_markers = &mut self.get_link(from).held_markers;
                held_markers.retain(|held| held.worker_index != response.worker_index);
                match marker.is_urgent {
                    true => self.send_probe(from, response),
                    false => held_markers.push(response),
                }
            }
        }
    }

    /// Call before a round queues or sends a message. No message may leave under a fence that it precedes.
    pub(super) fn drop_unfenced_messages(&mut self) {
        let digest = self.context.recovery.fences.compute_digest();
        if std::mem::replace(&mut self.links.fence_digest, digest) != digest {
            for peer_id in self.links.backlogged_peers.clone() {
                self.drop_shard_messages(peer_id);
            }
        }
    }

    fn drop_shard_messages(&mut self, peer_id: NodeId) {
        let keys = self.get_link(peer_id).drop_messages(|payload| matches!(payload, Payload::Replication(_)));
        keys.into_iter().for_each(|key| self.unblock_stream(key));
    }

    fn unblock_stream(&mut self, key: StreamKey) {
        if let StreamKey::Replication(stream_id) = key {
            self.context.blocked_streams.remove(&stream_id);
            self.update_shard(stream_id.shard_id, |_, _, _| ());
        }
    }

    /// Sends the queued data for which the windows have room.
    pub(super) fn send_backlogs(&mut self) {
        if !self.links.backlogged_peers.is_empty() {
            self.drop_unfenced_messages();
        }
        for peer_id in std::mem::take(&mut self.links.backlogged_peers) {
            if !self.protection.is_link_open(&self.context, peer_id) {
                self.drop_shard_messages(peer_id);
            }
            self.send_backlog(peer_id);
            let now = self.context.now.monotonic;
            while let Some(probe) = self.get_link(peer_id).take_delayed_probe(now) {
                self.send_probe(peer_id, probe);
            }
            if self.get_link(peer_id).has_backlog() {
                self.links.backlogged_peers.insert(peer_id);
            }
        }
    }

    fn send_backlog(&mut self, to: NodeId) {
        let now = self.context.now.monotonic;
        let may_fragment = Feature::FrameFragments.is_enabled(self.node.map.get_cluster_version());
        let mut batch = Batch::default();
        let (worker_index, nonce) = (self.index as u16, self.protection.get_incarnation().nonce);
        let link = self.get_link(to);
        if link.find_next_step(may_fragment).is_some() {
            let marker = link.window.take_leading_marker(now);
            self.send_probe(to, Probe::from_marker(worker_index, nonce, marker));
        }
        while let Some(step) = self.get_link(to).find_next_step(may_fragment) {
            if let SendStep::Whole = step {
                let (payload, size_bytes) = self.pop_message(to);
                self.get_link(to).window.record_data(now, size_bytes);
                batch.size_bytes += size_bytes;
                match payload {
                    Payload::Replication(message) => batch.shard_messages.push(message),
                    Payload::Relay(envelope) => batch.relay_messages.push(envelope),
                }
            } else {
                self.send_batch(to, std::mem::take(&mut batch));
                self.send_fragment(to);
            }
            let is_marker_due = self.get_link(to).window.is_marker_due();
            if is_marker_due || batch.size_bytes >= TARGET_PEER_FRAME_BYTES {
                self.send_batch(to, std::mem::take(&mut batch));
            }
            if is_marker_due {
                let is_blocked = self.get_link(to).has_backlog();
                self.send_markers(to, is_blocked);
            }
        }
        self.send_batch(to, batch);
        if self.get_link(to).has_backlog() {
            self.send_markers(to, true);
        }
    }

    fn pop_message(&mut self, to: NodeId) -> (Payload, usize) {
        let link = self.get_link(to);
        let (key, payload, size_bytes) = link.pop_message();
        if !link.has_stream(key) {
            self.unblock_stream(key);
        }
        (payload, size_bytes)
    }

    fn send_batch(&mut self, to: NodeId, batch: Batch) {
        if !batch.shard_messages.is_empty() {
            self.send_frame(to, batch.shard_messages);
        }
        if !batch.relay_messages.is_empty() {
            let frame = RelayEnvelope::build_frame(self.context.now.monotonic, batch.relay_messages);
            self.effect_buffer.effects.push(Effect::Send { to, frame });
        }
    }

    /// Requires that the link's next step is a fragment.
    fn send_fragment(&mut self, to: NodeId) {
        let (now, header) = (self.context.now.monotonic, self.build_frame_header());
        let link = self.links.by_peer.get_mut(&to).expect("the link has a message");
        let Some(SendStep::Fragment { message, max_bytes }) = link.find_next_step(true) else {
            unreachable!("the next step to node {to} is a fragment")
        };
        let remainder = message.remainder.get_or_insert_with(|| {
            self.links.fragmented_count += 1;
            let (nonce, number) = (header.sender.incarnation.nonce, self.links.fragmented_count);
            let frame_id = FrameId { nonce, worker_index: self.index as u16, number };
            let (shard_id, is_to_standby, frame) = match &message.payload {
                Payload::Replication(message) => {
                    (message.shard_id, message.to.is_standby(), header.build_frame(vec![message.clone()]))
                }
                Payload::Relay(envelope) => {
                    (envelope.id.shard_id, false, RelayEnvelope::build_frame(now, vec![envelope.clone()]))
                }
            };
            FrameRemainder::new(shard_id, is_to_standby, frame_id, &frame)
        });
        let (frame, size_bytes) = remainder.take_fragment(max_bytes.min(TARGET_PEER_FRAME_BYTES));
        let is_complete = remainder.is_empty();
        link.window.record_data(now, size_bytes);
        self.effect_buffer.effects.push(Effect::Send { to, frame });
        if is_complete {
            self.pop_message(to);
        }
    }

    /// Drops the queued messages that have lost their purpose, and the links to former peers and processes.
    pub(super) fn tick_links(&mut self) {
        let (now, view, shards) = (self.context.now.monotonic, &self.context.view, &self.shards);
        let (mut emptied_keys, is_unloaded) = (Vec::new(), self.links.backlogged_peers.is_empty());
        self.links.assembler.expire_frames(now);
        self.links.by_peer.retain(|&peer_id, link| {
            let peer = view.find_peer(peer_id).filter(|peer| peer.incarnation == link.incarnation);
            let is_reachable = peer.is_some_and(|peer| peer.is_live || peer.is_echoing(now));
            emptied_keys.extend(link.drop_messages(|payload| {
                match payload {
                    _ if !is_reachable => true,
                    Payload::Replication(message) if message.from.is_standby() => false,
                    Payload::Replication(message) => shards
                        .get(&message.shard_id)
                        .is_none_or(|shard| shard.replica.is_message_obsolete(message)),
                    Payload::Relay(envelope) => envelope.deadline <= now,
                }
            }));
            if !is_reachable {
                link.window.expire_timer();
            }
            let Some(peer) = peer else { return false };
            link.window.handle_tick(get_base_round_trip(peer), peer.queueing_delay, is_unloaded);
            true
        });
        emptied_keys.into_iter().for_each(|key| self.unblock_stream(key));
        self.context.send_windows.clear();
        if !Feature::FrameFragments.is_enabled(self.context.cluster_version) {
            let windows = self.links.by_peer.iter().map(|(&id, link)| (id, link.window.get_size_bytes()));
            self.context.send_windows.extend(windows);
        }
    }
}
