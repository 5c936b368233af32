//! Receives and sends peer frames.

use zonemeta_liveness::{KEEPALIVE_INTERVAL, Witness};
use zonemeta_protocol::NodeId;
use zonemeta_replication::{Replica, ShardMessage};
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::join::JoinMessage;
use crate::peer_frame::{FrameBody, FrameHeader, TARGET_PEER_FRAME_BYTES};
use crate::{Effect, Input, PeerFrame};

/// Logging and applying this many bytes takes about as long as a cached get.
const MESSAGE_BYTES_PER_GET: usize = 128;

impl Worker {
    pub(super) fn handle_frame(&mut self, from: NodeId, frame: PeerFrame) -> StorageResult<()> {
        let Some(mut frame) = self.admit_frame_version(from, frame) else { return Ok(()) };
        self.forward_messages(from, &mut frame);
        let (_, fence_digest) = frame.get_requirements();
        match frame.0 {
            FrameBody::Replication { sender, messages }
            | FrameBody::VersionedReplication { sender, messages, .. }
            | FrameBody::FencedReplication { sender, messages, .. } => {
                let has_same_fences =
                    from == self.context.node_id || self.admit_fence_digest(from, fence_digest);
                if !self.protection.admit_sender(&self.context, from, sender) {
                    return Ok(());
                }
                self.batching.count_messages(messages.len());
                if self.context.view.is_started && has_same_fences {
                    messages.into_iter().try_for_each(|message| self.handle_message(from, message))?;
                }
            }
            FrameBody::Fence(message) => self.handle_fence_message(from, message)?,
            FrameBody::Join(JoinMessage::Request { nonce, .. })
                if self.context.map.find_node(from).is_some() =>
            {
                let initial_cluster = self.node.initial_cluster.clone();
                let version = self.node.map.get_cluster_version();
                let frame = JoinMessage::build_response(
                    nonce,
                    initial_cluster,
                    &self.context.map,
                    version,
                    self.node.is_migrated,
                )
                .into_frame();
                self.effect_buffer.effects.push(Effect::Send { to: from, frame });
            }
            FrameBody::Join(_) => {}
            FrameBody::Relay(messages) => messages
                .into_iter()
                .try_for_each(|(id, message)| self.handle_relay_message(from, id, message))?,
            FrameBody::Probe(probe) => self.handle_probe(from, probe),
            FrameBody::Fragment(fragment) => {
                if let Some(frame) =
                    self.links.assembler.add_fragment(self.context.now.monotonic, from, fragment)
                {
                    self.handle_frame(from, frame)?;
                }
            }
            FrameBody::SpaceGrant(size_bytes) => {
                self.context.space_limits.record_grant(self.context.now.monotonic, from, size_bytes)
            }
            FrameBody::Arbitration(message) | FrameBody::FencedArbitration { message, .. } => {
                if self.admit_fence_digest(from, fence_digest)
                    && (!message.is_confirmation() || self.require_fence_answer(from))
                {
                    self.update_protection(|protection, worker| {
                        protection.handle_message(worker, from, message)
                    })
                }
            }
        }
        Ok(())
    }

    fn handle_message(&mut self, from: NodeId, message: ShardMessage) -> StorageResult<()> {
        if message.from.get_node_id() != from
            || message.to.get_node_id() != self.context.node_id
            || self.must_await_retention(&message)
            || self.must_await_recovery_answer(&message)
        {
            return Ok(());
        }
        if message.to.is_standby() {
            self.standbys.handle_message(&mut self.context, message);
            return Ok(());
        }
        let shard_id = message.shard_id;
        let replica = self.shards.get(&shard_id).map(|shard| &shard.replica);
        if replica.is_some_and(|replica| replica.reject_removed_sender(&mut self.context, &message)) {
            return Ok(());
        }
        let Some(message) = Replica::handle_rollback_check_message(&mut self.context, replica, message)
        else {
            self.advance_rollback_check(shard_id);
            return Ok(());
        };
        let local_id = replica.map(Replica::get_replica_id);
        if local_id == Some(message.to) {
            if message.is_removal() {
                let is_accepted =
                    self.update_shard(shard_id, |shard, _, _| shard.replica.accept_removal(&message));
                let range_end = message.find_removed_range_end();
                return if is_accepted == Some(true) {
                    self.remove_shard(shard_id, range_end)
                } else {
                    Ok(())
                };
            }
            self.messaged_shards.push(shard_id);
            self.update_shard(shard_id, |shard, context, _| {
                shard.recent_work += (message.estimate_size_bytes() / MESSAGE_BYTES_PER_GET) as u64;
                shard.replica.handle_message(context, message)
            })
            .transpose()?;
        } else if local_id > Some(message.to) || self.context.tombstones.is_removed(shard_id, message.to) {
            Replica::handle_message_for_removed_replica(&mut self.context, message);
        } else {
            self.handle_message_for_missing_replica(message)?;
        }
        Ok(())
    }

    /// Sends the replicas' messages, in one frame per peer unless they are large. Data may wait for its link.
    pub(super) fn send_frames(&mut self) {
        self.drop_unfenced_messages();
        let mut messages = std::mem::take(&mut self.context.messages);
        messages.sort_by_key(|&(to, _)| to);
        let mut pending = messages.drain(..).peekable();
        while let Some(&(to, _)) = pending.peek() {
            let is_open = self.protection.is_link_open(&self.context, to);
            let (mut batch, mut size_bytes) = (Vec::new(), 0);
            while let Some((_, message)) =
                pending.next_if(|(next, _)| *next == to && size_bytes < TARGET_PEER_FRAME_BYTES)
            {
                if is_open && let Some(message) = self.admit_shard_message(to, message) {
                    size_bytes += message.estimate_size_bytes();
                    batch.push(message);
                }
            }
            if !batch.is_empty() {
                self.send_frame(to, batch);
                self.send_markers(to, false);
            }
            if is_open {
                self.send_due_probe(to);
            }
        }
        drop(pending);
        self.context.messages = messages;
    }

    pub(super) fn send_due_probe(&mut self, to: NodeId) {
        if let Some(peer) =
            self.context.view.find_peer(to).filter(|peer| peer.is_echoing(self.context.now.monotonic))
            && let Some(probe) = self.maintenance.prober.take_due_probe(
                peer,
                self.index as u16,
                self.protection.get_incarnation().nonce,
            )
        {
            self.send_probe_after_data(to, probe);
        }
    }

    pub(super) fn send_keepalives(&mut self) {
        let now = self.context.now.monotonic;
        for peer in &self.context.view.clone().peers {
            if self
                .frame_sent_at
                .get(&peer.node_id)
                .is_none_or(|&sent_at| now - sent_at >= KEEPALIVE_INTERVAL)
            {
                self.send_frame(peer.node_id, Vec::new());
            }
        }
    }

    pub(super) fn build_frame_header(&self) -> FrameHeader {
        FrameHeader {
            cluster_version: self.node.map.get_cluster_version(),
            fence_digest: self.context.recovery.fences.compute_digest(),
            sender: Witness {
                incarnation: self.protection.get_incarnation(),
                log_sequence: self.log.get_sequence(),
            },
        }
    }

    pub(super) fn send_frame(&mut self, to: NodeId, mut messages: Vec<ShardMessage>) {
        let header = self.build_frame_header();
        if to == self.context.node_id {
            // A rebuild can put a voter on the node of one of its standbys.
            messages.retain(|message| message.from.is_standby() != message.to.is_standby());
            if !messages.is_empty() {
                let frame = PeerFrame(FrameBody::Replication { sender: header.sender, messages });
                for (worker_index, frame) in frame.split_by_worker(&self.node.assignment) {
                    let input = Input::Peer { from: to, frame };
                    self.effect_buffer.effects.push(Effect::Forward { worker_index, input });
                }
            }
            return;
        }
        self.frame_sent_at.insert(to, self.context.now.monotonic);
        self.effect_buffer.effects.push(Effect::Send { to, frame: header.build_frame(messages) });
    }
}
