//! The state of the connection to one node.

use std::net::SocketAddr;
use std::time::Duration;

use zonemeta_protocol::{Error, MonotonicTime, NodeInfo};

use crate::effects::{ConnectionId, Disconnect};
use crate::flow::delay::RecentDelay;
use crate::flow::pause::Pause;
use crate::keys::RouteKey;
use crate::timer_wheel::TimerKey;

/// A timer that fires later than this shows that the client itself is behind, and may not have read an answer.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(20);
const MAX_SLOW_SILENCE: Duration = Duration::from_secs(1);

/// A node, or one IP address of an endpoint.
#[derive(Default)]
pub(super) struct Peer {
    /// `host:port`, as configured or registered.
    pub address: String,
    /// Into `Peers::host_names`, if `address` is an endpoint with a host name.
    pub name_index: Option<usize>,
    /// Set once that name has resolved.
    pub socket_address: Option<SocketAddr>,
    pub node: Option<NodeInfo>,
    pub zone_index: usize,
    pub connection: Option<ConnectionId>,
    /// When the first answer arrived on `connection`.
    pub established_at: Option<MonotonicTime>,
    /// Set from a disconnect or an unanswered ping until the next answer.
    pub suspect_since: Option<MonotonicTime>,
    /// When the latest suspicion ended.
    pub recovered_at: MonotonicTime,
    /// How the latest connection ended, until the peer answers again.
    pub disconnect: Option<Box<Disconnect>>,
    /// Until then, a call or a background probe waits for the peer.
    pub needed_until: MonotonicTime,
    /// The calls to the peer's shards since its latest answer or dial.
    pub call_count: u32,
    /// The latest `held_until` of the peer's copies.
    pub held_until: MonotonicTime,
    /// Until then, a redirect shows that the peer leads although it is suspect.
    pub confirmed_until: MonotonicTime,
    pub next_dial_at: MonotonicTime,
    pub next_background_dial_at: MonotonicTime,
    /// Orders the pings of suspect endpoints.
    pub probed_at: MonotonicTime,
    pub outstanding_count: u32,
    /// The unanswered copies of finished calls that still count toward the window.
    pub abandoned_count: u32,
    /// Set while an answer is due: when the peer last answered, or when the wait began.
    pub silent_since: Option<MonotonicTime>,
    /// Set while the silence has a ping.
    pub ping_sent_at: Option<MonotonicTime>,
    /// The ID and send time of a ping or an abandoned copy. Without them, the longest delays would not be measured.
    pub timed_request: Option<(u64, MonotonicTime)>,
    /// When the latest response arrived, however late.
    pub responded_at: MonotonicTime,
    pub last_sent_at: MonotonicTime,
    /// The latest send time among the answered requests.
    pub answered_sent_at: MonotonicTime,
    pub round_trip: RecentDelay,
    /// How many further calls to the peer's shards go through followers.
    pub pending_relay_count: u32,
    /// Until then, a report of congestion is recent enough to reject calls.
    pub congested_until: MonotonicTime,
    pub pause: Pause,
    pub timer: Option<(TimerKey, MonotonicTime)>,
    /// The routes that wait for the next answer or failure.
    pub waiters: Vec<RouteKey>,
}

impl Peer {
    /// The client's own lateness does not count as the peer's silence. Otherwise a client that is short of
    /// processor time would suspect every node, and spend what it has on copies and new connections.
    pub fn expire_timer(&mut self, now: MonotonicTime) {
        let lateness = now - self.timer.take().map_or(now, |(_, deadline)| deadline);
        if lateness > MAX_TIMER_LATENESS {
            for start in [&mut self.silent_since, &mut self.ping_sent_at].into_iter().flatten() {
                *start = now.min(*start + lateness + MAX_TIMER_LATENESS);
            }
        }
    }

    /// Whether the peer is more than slow.
    pub fn may_be_removed(&self, now: MonotonicTime) -> bool {
        self.disconnect.is_some() || self.suspect_since.is_some_and(|since| now - since >= MAX_SLOW_SILENCE)
    }

    pub fn get_refusal(&self) -> Option<&Error> {
        match self.disconnect.as_deref() {
            Some(Disconnect::Refused(error)) => Some(error),
            _ => None,
        }
    }

    pub fn describe_address(&self) -> String {
        match self.socket_address {
            Some(socket_address) => format!("{} ({})", self.address, socket_address.ip()),
            None => self.address.clone(),
        }
    }

    /// Describes why a request to this peer has no answer.
    pub fn describe_state(&self) -> String {
        let address = self.describe_address();
        match self.disconnect.as_deref() {
            Some(Disconnect::NeverConnected(reason)) => format!("cannot connect to {address}: {reason}"),
            Some(Disconnect::Refused(error)) => format!("cannot connect to {address}: {}", error.message),
            Some(Disconnect::Lost) => format!("lost the connection to {address}"),
            None => format!("no result from {address}"),
        }
    }
}
