//! One worker's link to one peer. Control messages leave at once. Data leaves while the [window] has room, and
//! otherwise waits in a [queue] that shards share. docs/design/peer-links.md describes the whole design.

mod floor;
mod fragment;
mod queue;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_liveness::{Incarnation, Probe};
use zonemeta_protocol::{MonotonicTime, ShardId};
use zonemeta_replication::{ShardMessage, StreamId};

pub(crate) use self::fragment::{Fragment, FrameAssembler, FrameId, FrameRemainder};
use self::queue::{QueuedItem, SendQueue};
pub use self::window::MAX_SEND_WINDOW_BYTES;
use self::window::SendWindow;
use crate::worker::RelayEnvelope;

/// Per link. Further ones are dropped, and their callers time out. Replicas bound their own streams.
const MAX_QUEUED_RELAY_BYTES: usize = 16 << 20;
/// Long enough for the link to count as late. Twice this is too short for the peer to count as down.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(1600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StreamKey {
    Replication(StreamId),
    /// The receiver drops a request that follows a later one of its shard.
    RelayRequests(ShardId),
    RelayResponses(ShardId),
}

#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation for each relayed request")]
pub(crate) enum Payload {
    Replication(ShardMessage),
    Relay(RelayEnvelope),
}

pub(crate) struct QueuedMessage {
    pub payload: Payload,
    size_bytes: usize,
    queued_at: MonotonicTime,
    /// Present once the first fragment has left.
    pub remainder: Option<FrameRemainder>,
}

impl QueuedItem for QueuedMessage {
    fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl QueuedMessage {
    fn find_shard_message(&self) -> Option<&ShardMessage> {
        if let Payload::Replication(message) = &self.payload { Some(message) } else { None }
    }

    fn count_relay_bytes(&self) -> usize {
        if matches!(self.payload, Payload::Relay(_)) { self.size_bytes } else { 0 }
    }
}

/// What [`PeerLink::find_next_step`] allows for the next message.
pub(crate) enum SendStep<'a> {
    /// Call [`PeerLink::pop_message`].
    Whole,
    /// Up to `max_bytes` of `message` may leave. Call [`PeerLink::pop_message`] after its last fragment.
    Fragment { message: &'a mut QueuedMessage, max_bytes: usize },
}

pub(crate) struct PeerLink {
    pub incarnation: Option<Incarnation>,
    pub window: SendWindow,
    queue: SendQueue<StreamKey, QueuedMessage>,
    relay_bytes: usize,
    /// The latest marker of each of the peer's workers, until a frame to the peer shares its packet.
    pub held_markers: Vec<Probe>,
    /// The probes of liveness and their responses, each since when it waits. Their delay shows both ends that the link is
    /// too slow for its data, so that a node behind such links loses its leaders.
    pub delayed_probes: VecDeque<(MonotonicTime, Probe)>,
}

impl PeerLink {
    pub fn new(incarnation: Option<Incarnation>, window_bytes: usize, round_trip: Duration) -> PeerLink {
        PeerLink {
            incarnation,
            window: SendWindow::new(window_bytes, round_trip),
            queue: SendQueue::default(),
            relay_bytes: 0,
            held_markers: Vec::new(),
            delayed_probes: VecDeque::new(),
        }
    }

    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn has_stream(&self, key: StreamKey) -> bool {
        self.queue.has_stream(key)
    }

    /// Returns whether data of this size may leave at once, and counts it if so.
    pub fn admit_data(&mut self, now: MonotonicTime, size_bytes: usize) -> bool {
        let is_admitted = !self.has_backlog() && self.window.has_capacity(size_bytes);
        if is_admitted {
            self.window.record_data(now, size_bytes);
        }
        is_admitted
    }

    pub fn queue_shard_message(&mut self, now: MonotonicTime, stream_id: StreamId, message: ShardMessage) {
        self.queue.update_stream(StreamKey::Replication(stream_id), |queued| {
            if !merge_message(queued, &message) {
                let (size_bytes, payload) = (message.estimate_size_bytes(), Payload::Replication(message));
                queued.push_back(QueuedMessage { payload, size_bytes, queued_at: now, remainder: None });
            }
        });
    }

    pub fn queue_relay_message(&mut self, now: MonotonicTime, envelope: RelayEnvelope) {
        if self.relay_bytes >= MAX_QUEUED_RELAY_BYTES {
            return;
        }
        let (key, size_bytes) = (envelope.get_stream_key(), envelope.size_bytes);
        self.relay_bytes += size_bytes;
        let payload = Payload::Relay(envelope);
        self.queue.update_stream(key, |queued| {
            queued.push_back(QueuedMessage { payload, size_bytes, queued_at: now, remainder: None })
        });
    }

    /// Returns `None` while the queue is empty or the window is closed.
    pub fn find_next_step(&mut self, may_fragment: bool) -> Option<SendStep<'_>> {
        let message = self.queue.find_next_item().filter(|_| self.window.is_open())?;
        let is_whole =
            message.remainder.is_none() && (!may_fragment || self.window.has_capacity(message.size_bytes));
        Some(match is_whole {
            true => SendStep::Whole,
            false => SendStep::Fragment { message, max_bytes: self.window.compute_fragment_bytes() },
        })
    }

    /// Returns the next message with its stream and its size.
    pub fn pop_message(&mut self) -> (StreamKey, Payload, usize) {
        let (key, message) = self.queue.pop_item().expect("`find_next_step` has found a message");
        self.relay_bytes -= message.count_relay_bytes();
        (key, message.payload, message.size_bytes)
    }

    /// Returns the streams that have become empty.
    pub fn drop_messages(&mut self, is_dropped: impl Fn(&Payload) -> bool) -> Vec<StreamKey> {
        self.queue.retain_items(|message| {
            let is_dropped = is_dropped(&message.payload);
            self.relay_bytes -= if is_dropped { message.count_relay_bytes() } else { 0 };
            !is_dropped
        })
    }

    /// Returns the next probe that has waited for the data queued before it, or for [`MAX_PROBE_DELAY`].
    pub fn take_delayed_probe(&mut self, now: MonotonicTime) -> Option<Probe> {
        let is_due = |&mut (queued_at, _): &mut (MonotonicTime, Probe)| {
            now - queued_at >= MAX_PROBE_DELAY
                || self.queue.iter_first_items().all(|message| message.queued_at > queued_at)
        };
        self.delayed_probes.pop_front_if(is_due).map(|(_, probe)| probe)
    }
}

/// Removes the messages of a stream that `message` supersedes. Returns whether `queued` already has its content.
fn merge_message(queued: &mut VecDeque<QueuedMessage>, message: &ShardMessage) -> bool {
    let Some(range) = message.find_append_range() else {
        return queued.iter().any(|queued| queued.find_shard_message() == Some(message));
    };
    let find_range = |queued: &QueuedMessage| queued.find_shard_message()?.find_append_range();
    let last_range = queued.back().and_then(find_range);
    if last_range.as_ref().is_none_or(|last_range| range.continues_range(last_range)) {
        // Two appends without entries differ only in their commit indexes.
        queued.pop_back_if(|_| last_range == Some(range));
        return false;
    }
    // A part of the first append may have left.
    let is_repeated = queued.front().and_then(find_range) == Some(range);
    queued.truncate(usize::from(is_repeated));
    is_repeated
}
