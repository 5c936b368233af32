//! Failover on [`RouteKey::AnyNode`], whose members are interchangeable: seeds, nodes or proxies.
//!
//! No redirect names a better member of this route, so the client pings suspect members whenever it needs another.

use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::{MonotonicTime, Operation, ProxyRouting, RequestBody};

use super::call::CallRequest;
use super::copies::RequestCopy;
use super::router::Router;
use crate::effects::Effect;
use crate::keys::{CallKey, PeerIndex, RouteKey};

const PINGS_PER_ROUND: usize = 3;
/// Rounds are spaced by half of the time since the latest suspicion began, within these limits.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(25);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the dials of a client whose proxies all fail.
const MAX_ADDRESS_CHANGE_INTERVAL: Duration = Duration::from_secs(2);
/// As long as a silent connection lasts by default.
const SILENCE_CHANGE_INTERVAL: Duration = Duration::from_secs(15);
/// The default timeout, so a queue that explained a longer silence would be of no use.
const MAX_CONGESTED_SILENCE: Duration = Duration::from_secs(5);
/// A change has no effect while the cached result of the name has no other address, but it refreshes that result.
const CHANGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// For this long, a command keeps other calls at a failing proxy. A stopping proxy has exited by then.
const MAX_COMMAND_WAIT: Duration = Duration::from_secs(3);
/// If the addresses of a name have failed for this long, probably all of them do.
const MAX_FAILOVER_TIME: Duration = Duration::from_secs(10);

impl Router {
    fn list_endpoints(&self) -> Vec<PeerIndex> {
        self.routes.find_effective_route(RouteKey::AnyNode).map_or(Vec::new(), |route| route.members.clone())
    }

    /// Returns whether the call must wait, instead of sending its request to `peer`, which is suspect or not connected.
    pub(super) fn wait_for_endpoint(&mut self, key: CallKey, peer: PeerIndex) -> bool {
        self.peers.allow_reconnect(&mut self.core_context, peer);
        // If all members have refused the handshake, the call's own dial returns that error.
        if self.have_all_endpoints_refused() {
            self.start_search(key, self.peers[peer].next_dial_at);
        } else if self.peers.is_suspect(peer) {
            self.probe_suspect_endpoints();
            self.start_search(key, self.next_endpoint_probe_at);
        } else if self.is_proxied() {
            self.wait_for_answer(key, &[peer]);
        }
        self.wait_for_search(key)
    }

    pub(super) fn have_all_endpoints_refused(&self) -> bool {
        let route = self.routes.find_effective_route(RouteKey::AnyNode);
        route.is_some_and(|route| route.members.iter().all(|&peer| self.peers[peer].get_refusal().is_some()))
    }

    /// Starts a round of pings, if one is due. The order is random, because a zone's members tend to be adjacent.
    pub(super) fn probe_suspect_endpoints(&mut self) {
        let now = self.get_time();
        if now < self.next_endpoint_probe_at {
            return;
        }
        let mut suspects = self.list_endpoints();
        suspects.retain(|&peer| self.peers.is_suspect(peer));
        let since = suspects.iter().filter_map(|&peer| self.peers[peer].suspect_since).max().unwrap_or(now);
        self.next_endpoint_probe_at = now + ((now - since) / 2).clamp(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        suspects.sort_by_cached_key(|&peer| {
            (self.peers[peer].probed_at.max(since), self.core_context.random.random::<u32>())
        });
        for peer in suspects.into_iter().take(PINGS_PER_ROUND) {
            // The failures of other nodes say little about this one when every zone has them.
            if self.peers[peer].suspect_since.is_none() {
                self.peers.get_zone(peer).failure_count = 0;
            }
            self.peers[peer].probed_at = self.next_endpoint_probe_at;
            self.peers.probe_endpoint(&mut self.core_context, peer);
        }
    }

    /// Call when `peer` has become suspect through silence. The zones of seeds and proxies are unknown, so any number
    /// of them may have failed with it, and each must answer a ping before it gets a request.
    pub(super) fn suspect_idle_endpoints(&mut self, peer: PeerIndex) {
        if self.get_map().is_some() && !self.is_proxied() {
            return;
        }
        let (now, silent_since) = (self.get_time(), self.peers[peer].silent_since.unwrap_or_default());
        for other in self.list_endpoints() {
            if self.peers[other].silent_since.is_none()
                && self.peers.get_zone_answer_time(other) < silent_since
            {
                self.peers.suspect_peer(now, other);
            }
        }
        self.next_endpoint_probe_at = MonotonicTime::default();
    }

    /// Directs later calls to the proxy after `proxy`, if that is the current one.
    pub(super) fn leave_proxy(&mut self, proxy: PeerIndex) {
        let route = self.routes.find_route(RouteKey::AnyNode).expect("a proxy is a member of the route");
        if route.find_responsive_peer(&self.peers) == Some(proxy) {
            route.leader = route.select_next_peer(&self.peers, proxy);
            self.probe_suspect_endpoints();
        }
    }

    /// Call when `proxy` has rejected a ping, because it is cut off. Its calls are repeated at another proxy.
    pub(super) fn repeat_proxy_calls(&mut self, proxy: PeerIndex) {
        self.leave_proxy(proxy);
        let route = self.routes.find_effective_route(RouteKey::AnyNode);
        if route.and_then(|route| route.find_responsive_peer(&self.peers)) != Some(proxy) {
            self.copies.list_peer_copies(proxy).into_iter().for_each(|(_, copy)| self.fail_over(copy));
        }
    }

    /// Call when `proxy` refuses or lets an operation time out. The changes back off, in case all proxies fail.
    /// Without `is_refusal` no command is interrupted, because an unavailable shard causes timeouts at a healthy proxy.
    pub(super) fn change_proxy_address(&mut self, proxy: PeerIndex, is_refusal: bool) {
        let now = self.get_time();
        let (failing_since, due_at) = (self.peers[proxy].address_change_times)
            .filter(|&(_, due_at)| now < due_at + MAX_ADDRESS_CHANGE_INTERVAL)
            .unwrap_or((now, now));
        if now < due_at {
            return;
        }
        let interval = ((now - failing_since) / 2).clamp(MIN_ROUND_INTERVAL, MAX_ADDRESS_CHANGE_INTERVAL);
        let can_repeat = self.can_repeat_calls(proxy, if is_refusal { failing_since } else { now });
        let due_at = now + if can_repeat { interval } else { MIN_ROUND_INTERVAL };
        self.peers[proxy].address_change_times = Some((failing_since, due_at));
        if can_repeat {
            self.request_address_change(proxy);
        }
    }

    /// Call when `proxy` has become suspect. It may only be transferring a large message, which must then complete on
    /// the next connection.
    pub(super) fn change_silent_proxy_address(&mut self, proxy: PeerIndex) {
        let (now, peer) = (self.get_time(), &self.peers[proxy]);
        let may_be_queued = self.core_context.window.is_congested() && !self.is_address_change_overdue(proxy);
        let is_due =
            now >= peer.next_silence_change_at || !(may_be_queued || self.has_interrupted_call(proxy));
        if peer.established_at.is_some()
            && is_due
            && self.can_repeat_calls(proxy, peer.silent_since.unwrap_or(now))
        {
            self.peers[proxy].next_silence_change_at = now + SILENCE_CHANGE_INTERVAL;
            self.request_address_change(proxy);
        }
    }

    /// Call when a dial has been silent for a multiple of `reconnect_after`. From the third on, each dial of a seed
    /// lasts longer than the previous one, so that a slow handshake completes.
    pub(super) fn change_dial_address(&mut self, peer: PeerIndex) {
        let now = self.get_time();
        let dial_duration = now - self.peers[peer].silent_since.unwrap_or(now);
        let min_duration = self.peers[peer].min_dial_duration;
        if self.is_proxied() {
            self.request_address_change(peer);
        } else if dial_duration >= min_duration {
            self.peers[peer].min_dial_duration = (2 * min_duration).max(dial_duration * 5 / 6);
            self.request_address_change(peer);
        }
    }

    /// Whether `peer` is a suspect proxy whose silence has lasted [`MAX_CONGESTED_SILENCE`], and no change of its address
    /// was requested within [`CHANGE_RETRY_INTERVAL`].
    pub(super) fn is_address_change_overdue(&self, peer: PeerIndex) -> bool {
        let peer = &self.peers[peer];
        peer.suspect_since.and(peer.silent_since).is_some_and(|silent_since| {
            self.is_proxied()
                && self.get_time() - silent_since >= MAX_CONGESTED_SILENCE
                && peer.next_silence_change_at + CHANGE_RETRY_INTERVAL
                    <= self.get_time() + SILENCE_CHANGE_INTERVAL
        })
    }

    fn has_interrupted_call(&self, proxy: PeerIndex) -> bool {
        self.copies.iter_peer_copies(proxy).any(|(_, copy)| self.calls[copy.call].has_lost_copy)
    }

    /// A command is interrupted only for calls that are not commands, and after [`MAX_FAILOVER_TIME`] only once.
    fn can_repeat_calls(&self, proxy: PeerIndex, failing_since: MonotonicTime) -> bool {
        let failure_duration = self.get_time() - failing_since;
        let may_interrupt_command = failure_duration >= MAX_COMMAND_WAIT
            && self.calls.values().any(|call| !needs_connection(&call.request));
        self.copies.iter_peer_copies(proxy).all(|(_, copy)| {
            let call = &self.calls[copy.call];
            (may_interrupt_command && (failure_duration < MAX_FAILOVER_TIME || !call.has_lost_copy))
                || !needs_connection(&call.request)
        })
    }

    /// One host name can stand for several proxies or seeds. Does nothing if `peer` is a registered node.
    pub(super) fn request_address_change(&mut self, peer: PeerIndex) {
        let Some(connection) = self.peers[peer].connection.filter(|_| self.peers[peer].node.is_none()) else {
            return;
        };
        // A seed that has completed its handshake may be sending a large page of the map.
        self.core_context
            .effects
            .push_back(Effect::ChangeAddress { connection, is_dial_only: !self.is_proxied() });
    }

    /// Leaves a proxy at which an operation has failed. It may be cut off from that shard, or its own path congested.
    pub(super) fn handle_proxy_failure(&mut self, copy: RequestCopy) {
        self.leave_proxy(copy.peer);
        // A change of the address repeats all calls in progress, so a rejection for overload must cause none.
        let timeout = self.calls[copy.call].options.timeout;
        if self.get_time() - copy.sent_at >= timeout / 2 && !self.core_context.window.is_congested() {
            self.change_proxy_address(copy.peer, false);
        }
    }
}

/// Whether `request` must not be repeated on a new connection: a proxy that refuses other operations still serves an
/// operator's command, and a bucket's creation or deletion would have an unknown outcome.
fn needs_connection(request: &CallRequest) -> bool {
    matches!(request, CallRequest::Forwarded(0, RequestBody::Execute(encoded)) if matches!(
        encoded.decode_operation().as_ref().map(Operation::get_proxy_routing),
        Ok(ProxyRouting::Command | ProxyRouting::Unrepeatable)
    ))
}
