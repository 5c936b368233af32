//! Paces repair, which is catch-up from the log and snapshots, by delaying its messages.
//!
//! A leader has little repair data in flight per follower. The sender delays that data and the receiver delays
//! its acknowledgement, so each limits the total over all of its shards and peers. To the protocol this is only
//! network delay.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, ShardId};
use zonemeta_storage::{RepairShare, RepairUsage};

use crate::{ReplicaId, ShardMessage};

/// Unused rate accumulates for this long, so that late wakeups do not lower the rate.
const MAX_CREDIT: Duration = Duration::from_millis(10);
/// The receiver slows down as the engine's write pressure approaches this, well before clients notice it.
const MAX_WRITE_PRESSURE: f64 = 0.3;
/// The fraction of its rate that a receiver keeps under that pressure, so that repair finishes.
const MIN_RECEIVE_SHARE: f64 = 1.0 / 8.0;
/// Covers the gaps in a repair, such as the flush between two rounds of snapshots.
const RECEIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A receiver is saturated if its own rate has delayed the repair for this fraction of a [`SATURATION_WINDOW`]. A budget
/// without a known limit grows to twice its use.
const MIN_SATURATED_FRACTION: f64 = 0.7;
const SATURATION_WINDOW: Duration = Duration::from_millis(500);
/// The estimate of the remaining time follows the rate of about this period.
const RATE_WINDOW: Duration = Duration::from_secs(5);

pub(crate) struct RepairMessage {
    pub message: ShardMessage,
    /// The data that the message carries or acknowledges.
    pub size_bytes: usize,
}

/// First in, first out. It needs no bound of its own, because nothing is retransmitted while it is queued.
#[derive(Default)]
pub(crate) struct RepairQueue {
    messages: VecDeque<RepairMessage>,
    /// The bytes of the last released message that are not paid for yet. Negative for credit.
    deficit_bytes: f64,
    updated_at: MonotonicTime,
    release_at: Option<MonotonicTime>,
    /// The time with a positive `deficit_bytes`, in which no message could be released.
    blocked_time_s: f64,
}

impl RepairQueue {
    pub fn push_message(&mut self, message: RepairMessage) {
        self.messages.push_back(message);
    }

    pub fn has_message(&self, shard_id: ShardId, to: ReplicaId) -> bool {
        self.messages.iter().any(|queued| (queued.message.shard_id, queued.message.to) == (shard_id, to))
    }

    /// Returns the size of the released messages. `bytes_per_second` may be 0.
    fn release_messages(
        &mut self,
        now: MonotonicTime,
        bytes_per_second: f64,
        send_message: &mut impl FnMut(ShardMessage),
    ) -> u64 {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let refill_bytes = bytes_per_second * elapsed_s;
        if self.deficit_bytes > 0.0 {
            self.blocked_time_s += elapsed_s.min(self.deficit_bytes / bytes_per_second);
        }
        self.deficit_bytes =
            (self.deficit_bytes - refill_bytes).max(-bytes_per_second * MAX_CREDIT.as_secs_f64());
        let mut released_bytes = 0;
        while let Some(queued) = self.messages.pop_front_if(|_| self.deficit_bytes <= 0.0) {
            self.deficit_bytes += queued.size_bytes as f64;
            released_bytes += queued.size_bytes as u64;
            send_message(queued.message);
        }
        self.release_at = (!self.messages.is_empty() && bytes_per_second > 0.0).then(|| {
            now + Duration::from_secs_f64(self.deficit_bytes / bytes_per_second).max(MAX_CREDIT / 4)
        });
        released_bytes
    }
}

/// The repair traffic of one worker.
pub struct RepairPacer {
    pub(crate) data: RepairQueue,
    pub(crate) acknowledgements: RepairQueue,
    pub max_bytes_per_second: u64,
    /// Present until the end of the repair is logged.
    receiving_until: Option<MonotonicTime>,
    saturated_until: MonotonicTime,
    saturation_measured_at: MonotonicTime,
    /// This worker's share of the I/O scheduler's budgets.
    pub disk_share: RepairShare,
    /// For the I/O scheduler.
    pub usage: RepairUsage,
    /// The size of the snapshot chunks and missed entries received, for the host's metrics.
    pub received_bytes: u64,
    /// The time that the data to send takes at the recent rate, if it is decreasing.
    pub(crate) remaining_time_s: Option<u64>,
    /// The size sent since the worker's leaders last had nothing to send.
    total_sent_bytes: u64,
    /// The size that remained to be sent at each estimate of the latest [`RATE_WINDOW`], oldest first.
    remaining_sizes: VecDeque<(MonotonicTime, u64)>,
    /// When the repair being received started, and the size acknowledged since.
    acknowledged: (MonotonicTime, u64),
}

impl RepairPacer {
    pub(crate) fn new(max_bytes_per_second: u64) -> RepairPacer {
        RepairPacer {
            data: RepairQueue::default(),
            acknowledgements: RepairQueue::default(),
            max_bytes_per_second,
            receiving_until: None,
            saturated_until: MonotonicTime::default(),
            saturation_measured_at: MonotonicTime::default(),
            disk_share: RepairShare {
                write_bytes_per_second: max_bytes_per_second,
                read_bytes_per_second: max_bytes_per_second,
            },
            usage: RepairUsage::default(),
            received_bytes: 0,
            remaining_time_s: None,
            total_sent_bytes: 0,
            remaining_sizes: VecDeque::new(),
            acknowledged: Default::default(),
        }
    }

    pub fn is_receiving(&self, now: MonotonicTime) -> bool {
        Some(now) < self.receiving_until
    }

    /// Whether the received repair takes all the bandwidth that this worker allows it, or has just started. Otherwise
    /// its senders limit it, and they become faster with each leader that this node takes from them.
    pub fn is_saturated(&self, now: MonotonicTime) -> bool {
        self.is_receiving(now) && now < self.saturated_until
    }

    fn update_saturation(&mut self, now: MonotonicTime) {
        let window = now - self.saturation_measured_at;
        if window >= SATURATION_WINDOW {
            self.saturation_measured_at = now;
            let blocked_time_s = std::mem::take(&mut self.acknowledgements.blocked_time_s);
            if blocked_time_s >= MIN_SATURATED_FRACTION * window.as_secs_f64() {
                self.saturated_until = now + RECEIVE_IDLE_TIMEOUT;
            }
        }
    }

    fn update_receiving_state(&mut self, now: MonotonicTime) {
        if self.acknowledgements.messages.iter().any(|queued| queued.size_bytes > 0) {
            if self.receiving_until.replace(now + RECEIVE_IDLE_TIMEOUT).is_none() {
                self.acknowledged = (now, 0);
                self.saturated_until = now + RECEIVE_IDLE_TIMEOUT;
                tracing::info!("repair started: receiving snapshots or missed entries");
            }
        } else if self.receiving_until.take_if(|until| *until <= now).is_some() {
            let (started_at, size_bytes) = self.acknowledged;
            let duration_ms = (now - started_at).saturating_sub(RECEIVE_IDLE_TIMEOUT).as_millis() as u64;
            tracing::info!(
                size_bytes,
                duration_ms,
                "repair ended: received none for {RECEIVE_IDLE_TIMEOUT:?}"
            );
        }
    }

    /// Call periodically with the size that the worker's leaders have yet to send. The time follows from the
    /// decrease of that size and not from the bytes sent, because the size includes unchanged rows and live writes.
    pub fn estimate_remaining_time(&mut self, now: MonotonicTime, remaining_bytes: u64) {
        if remaining_bytes == 0
            && let size_bytes @ 1.. = std::mem::take(&mut self.total_sent_bytes)
        {
            tracing::info!(size_bytes, "repair sent");
        }
        self.remaining_sizes.retain(|&(time, _)| now - time <= RATE_WINDOW);
        let peak = self.remaining_sizes.iter().max_by_key(|(_, size_bytes)| size_bytes);
        self.remaining_time_s = peak.filter(|peak| peak.1 > remaining_bytes).map(|&(time, peak_bytes)| {
            let remaining_ratio = remaining_bytes as f64 / (peak_bytes - remaining_bytes) as f64;
            ((now - time).as_secs_f64() * remaining_ratio).ceil() as u64
        });
        self.remaining_sizes.push_back((now, remaining_bytes));
    }

    /// Returns when the next message is due.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.data.release_at.into_iter().chain(self.acknowledgements.release_at).min()
    }

    pub(crate) fn release_messages(
        &mut self,
        now: MonotonicTime,
        write_pressure: f64,
        mut send_message: impl FnMut(ShardMessage),
    ) {
        self.update_receiving_state(now);
        let (usage, data, acknowledgements) = (&mut self.usage, &mut self.data, &mut self.acknowledgements);
        usage.uses_budget |= !data.messages.is_empty() || !acknowledgements.messages.is_empty();
        usage.is_receiving |= !acknowledgements.messages.is_empty();
        let RepairShare { write_bytes_per_second, read_bytes_per_second } = self.disk_share;
        let [receive_rate, send_rate] = [write_bytes_per_second, read_bytes_per_second]
            .map(|rate| rate.min(self.max_bytes_per_second) as f64);
        let receive_share = (1.0 - write_pressure / MAX_WRITE_PRESSURE).max(MIN_RECEIVE_SHARE);
        let sent_bytes = data.release_messages(now, send_rate, &mut |message| {
            self.total_sent_bytes += message.estimate_size_bytes() as u64;
            send_message(message)
        });
        usage.read_bytes += sent_bytes;
        usage.is_read_limited |=
            !data.messages.is_empty() && read_bytes_per_second < self.max_bytes_per_second;
        let acknowledged_bytes =
            acknowledgements.release_messages(now, receive_rate * receive_share, &mut send_message);
        usage.size_bytes += acknowledged_bytes;
        self.acknowledged.1 += acknowledged_bytes;
        usage.is_limited |=
            !acknowledgements.messages.is_empty() && write_bytes_per_second < self.max_bytes_per_second;
        self.update_saturation(now);
    }
}
