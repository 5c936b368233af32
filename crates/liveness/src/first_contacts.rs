//! Delays a starting node's readiness until every running peer reaches it.
//!
//! A node at a new address connects to its peers at once, but gets a peer's heartbeats only after that peer's DNS cache
//! has expired. The link stays suspended until then, so the failure of its arbiter would make their shards wait.
//! A peer that is down completes no handshake, and delays nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, NodeId};

use crate::LivenessView;

/// From a peer's first heartbeat until it has revoked its suspension of the link: an echo, a round trip and a sync.
const RESUMPTION_TIME: Duration = Duration::from_millis(500);
/// Twice the usual DNS cache of a container platform. A peer whose heartbeats are blocked delays readiness this long.
const MAX_CONTACT_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct FirstContacts {
    started_at: Option<MonotonicTime>,
    heard_times: BTreeMap<NodeId, MonotonicTime>,
    has_been_ready: bool,
}

impl FirstContacts {
    /// Returns `is_ready`, unless the node has never been ready and waits for a peer. Call it at every report.
    /// `is_connected` tells whether a peer has completed a handshake on a connection that is still open.
    pub fn confirm_readiness(
        &mut self,
        now: MonotonicTime,
        view: &LivenessView,
        is_ready: bool,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> bool {
        if self.has_been_ready {
            return is_ready;
        }
        for peer in view.peers.iter().filter(|peer| peer.incarnation.is_some()) {
            self.heard_times.entry(peer.node_id).or_insert(now);
        }
        let is_awaited = |node_id| match self.heard_times.get(&node_id) {
            Some(&heard_at) => now - heard_at < RESUMPTION_TIME,
            None => is_connected(node_id),
        };
        let is_waiting = now - *self.started_at.get_or_insert(now) < MAX_CONTACT_WAIT
            && view.peers.iter().any(|peer| !peer.is_unneeded && is_awaited(peer.node_id));
        self.has_been_ready = is_ready && !is_waiting;
        self.has_been_ready
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, PeerView};

    /// Returns when a node that is otherwise ready from 600 ms on becomes ready. Its only peer is heard from `heard_at_ms` on.
    fn measure_ready_ms(contacts: &mut FirstContacts, is_connected: bool, heard_at_ms: u64) -> Option<u64> {
        (0..100_000).step_by(50).find(|&now_ms| {
            let incarnation = (now_ms >= heard_at_ms).then_some(Incarnation {
                disk_id: Default::default(),
                number: 1,
                nonce: 1,
            });
            let peers = vec![PeerView { incarnation, ..PeerView::default() }];
            let view = LivenessView { peers: peers.into(), ..LivenessView::default() };
            contacts
                .confirm_readiness(MonotonicTime(now_ms * 1_000_000), &view, now_ms >= 600, |_| is_connected)
        })
    }

    #[test]
    fn wait_only_for_running_peer_and_for_limited_time() {
        for (is_connected, heard_at_ms, expected_ms) in
            [(true, 100, 600), (true, 30_000, 30_500), (true, u64::MAX, 60_000), (false, u64::MAX, 600)]
        {
            let ready_ms = measure_ready_ms(&mut FirstContacts::default(), is_connected, heard_at_ms);
            assert_eq!(ready_ms, Some(expected_ms), "is_connected={is_connected}, heard_at_ms={heard_at_ms}");
        }
    }

    #[test]
    fn ignore_peer_that_connects_after_first_readiness() {
        let mut contacts = FirstContacts::default();
        for is_connected in [false, true] {
            assert_eq!(measure_ready_ms(&mut contacts, is_connected, u64::MAX), Some(600));
        }
    }
}
