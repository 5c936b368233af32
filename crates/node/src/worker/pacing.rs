//! Applies the intervals of [`crate::flow_control`] to a worker.

use std::time::Duration;

use zonemeta_protocol::{MAX_DELAYED_BYTES, MonotonicTime, NodeId};
use zonemeta_replication::ShardMessage;

use super::Worker;
use crate::flow_control::{
    LoadEstimator, compute_cycle_interval, compute_frame_interval, compute_request_interval_ms,
};

#[derive(Default)]
pub(super) struct Pacing {
    load: LoadEstimator,
    /// Of the busiest worker.
    pub node_load: f64,
    /// When the first of the messages that wait for a congested path is due.
    pub release_at: Option<MonotonicTime>,
}

impl Pacing {
    pub fn schedule_release(&mut self, time: MonotonicTime) {
        self.release_at = Some(self.release_at.unwrap_or(time).min(time));
    }
}

impl Worker {
    /// Call with each [`crate::Effect::Report`]. `runnable_time` is the total time for which the worker has run or
    /// waited for a core.
    pub fn record_runnable_time(&mut self, now: MonotonicTime, runnable_time: Duration) {
        let load = self
            .node
            .assignment
            .loads
            .publish_load(self.index, self.pacing.load.record_sample(now, runnable_time));
        self.effect_buffer.bulk_reads.set_load(load);
        self.pacing.node_load = load;
        self.batching.requested_interval = compute_cycle_interval(load);
        self.effect_buffer.request_interval_ms = compute_request_interval_ms(load, &self.context.view);
    }

    /// Returns the [`zonemeta_protocol::Response::request_interval_ms`] of this worker's responses.
    pub fn get_request_interval_ms(&self) -> u8 {
        self.effect_buffer.request_interval_ms
    }

    /// Messages stay queued while their path is congested, their peer has just had a frame, and they are few. An
    /// election does not wait.
    pub(super) fn send_due_frames(&mut self) {
        let now = self.context.now.monotonic;
        let mut delayed = Vec::new();
        self.pacing.release_at = None;
        for peer in self.context.view.peers.iter().filter(|peer| !peer.queueing_delay.is_zero()) {
            let Some(&sent_at) = self.frame_sent_at.get(&peer.node_id) else { continue };
            let release_at = sent_at + compute_frame_interval(&self.context.view, peer);
            let messages = &mut self.context.messages;
            if now < release_at && can_delay_messages(messages, peer.node_id) {
                delayed.extend(messages.extract_if(.., |(to, _)| *to == peer.node_id));
                self.pacing.schedule_release(release_at);
            }
        }
        self.send_frames();
        self.context.messages.append(&mut delayed);
    }
}

fn can_delay_messages(messages: &[(NodeId, ShardMessage)], peer_id: NodeId) -> bool {
    let mut messages = messages.iter().filter(|(to, _)| *to == peer_id).map(|(_, message)| message);
    (1..MAX_DELAYED_BYTES).contains(&messages.clone().map(ShardMessage::estimate_size_bytes).sum::<usize>())
        && !messages.any(ShardMessage::is_part_of_election)
}
