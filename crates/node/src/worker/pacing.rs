//! Applies the intervals of [`crate::flow_control`] to a worker.

use std::time::Duration;

use zonemeta_protocol::{MAX_DELAYED_BYTES, MonotonicTime, NodeId};
use zonemeta_replication::ShardMessage;

use super::Worker;
use crate::flow_control::{
    LoadEstimator, compute_cycle_interval, compute_frame_interval, compute_min_interval,
    compute_request_interval_ms, compute_wakeup_interval,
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
        self.batching.min_interval = compute_min_interval(&self.context.view);
        self.batching.requested_interval = compute_cycle_interval(load).max(self.batching.min_interval);
        self.effect_buffer.request_interval_ms = compute_request_interval_ms(load, &self.context.view);
    }

    /// Returns the [`zonemeta_protocol::Response::request_interval_ms`] of this worker's responses.
    pub fn get_request_interval_ms(&self) -> u8 {
        self.effect_buffer.request_interval_ms
    }

    /// Returns how long the host sleeps after a round that leaves no work, so that the inputs of that time share a wakeup.
    pub fn get_wakeup_interval(&self) -> Duration {
        compute_wakeup_interval(self.batching.min_interval)
    }

    /// Messages stay queued while their path is congested, their peer has just had a frame, and they are few. An
    /// election does not wait.
    pub(super) fn send_due_frames(&mut self) {
        let (mut delayed_peers, view) = (Vec::new(), &self.context.view);
        self.pacing.release_at = None;
        self.context.messages.sort_by_key(|&(to, _)| to);
        for messages in self.context.messages.chunk_by(|first, second| first.0 == second.0) {
            if let Some(peer) = view.find_peer(messages[0].0).filter(|peer| !peer.queueing_delay.is_zero())
                && let Some(&sent_at) = self.frame_sent_at.get(&peer.node_id)
                && let release_at = sent_at + compute_frame_interval(view, peer)
                && self.context.now.monotonic < release_at
                && can_delay_messages(messages)
            {
                delayed_peers.push(peer.node_id);
                self.pacing.schedule_release(release_at);
            }
        }
        let mut delayed =
            Vec::from_iter(self.context.messages.extract_if(.., |(to, _)| delayed_peers.contains(to)));
        self.send_frames();
        self.context.messages.append(&mut delayed);
    }
}

fn can_delay_messages(messages: &[(NodeId, ShardMessage)]) -> bool {
    let mut messages = messages.iter().map(|(_, message)| message);
    messages.clone().map(ShardMessage::estimate_size_bytes).sum::<usize>() < MAX_DELAYED_BYTES
        && !messages.any(ShardMessage::is_part_of_election)
}
