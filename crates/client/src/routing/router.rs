//! The state of all calls. The other files of this module add the router's behavior.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use slotmap::Key;
use zonemeta_protocol::{ClusterMap, MonotonicTime, Now};

use super::call::{Call, CallResult, Owner, Phase};
use super::copies::Copies;
use super::map_fetch::MapFetch;
use super::peers::Peers;
use super::routes::Routes;
use super::search::Search;
use super::slot_index::SlotIndex;
use super::waiters::WindowWaiters;
use crate::effects::{CoreContext, Timer};
use crate::flow::backlog::Backlog;
use crate::flow::starvation::{RejectionHistory, StarvationKey};
use crate::keys::{CallKey, CopyKey, PeerIndex, RouteKey};
use crate::options::CoreSettings;
use crate::prefetch::PrefetchingMap;
use crate::timer_wheel::TimerKey;

pub(crate) struct Router {
    pub core_context: CoreContext,
    pub finished_calls: VecDeque<(Owner, CallResult)>,
    /// The slot that `Operation::Ping` reads first, so that it needs few connections.
    pub ping_slot: Option<u16>,
    pub(super) peers: Peers,
    pub(super) routes: Routes,
    pub(super) slot_index: SlotIndex,
    pub(super) map_fetch: MapFetch,
    pub(super) calls: PrefetchingMap<CallKey, Call>,
    pub(super) copies: Copies,
    pub(super) searches: FxHashMap<RouteKey, Search>,
    /// Waiting calls to dispatch before the current input ends. A queue avoids recursion.
    pub(super) resumed_calls: VecDeque<CallKey>,
    pub(super) window_waiters: WindowWaiters,
    /// At most one call per starved key, by the start of its starvation. It may have finished.
    pub(super) starved_waiters: BTreeMap<(MonotonicTime, StarvationKey), CallKey>,
    pub(super) backlog: Backlog,
    pub(super) window_timer: TimerKey,
    pub(super) next_endpoint_probe_at: MonotonicTime,
    /// The client's own calls that may start another attempt.
    pub(super) shared_calls: BTreeSet<CallKey>,
    pub(super) rejections: RejectionHistory,
    /// By `Call::token_number`.
    pub(super) token_waiters: BTreeMap<u64, CallKey>,
}

impl Router {
    pub fn new(settings: &CoreSettings, seed: u64) -> Router {
        let mut peers = Peers::new(settings);
        let mut core_context = CoreContext::new(seed, settings.has_retry_budget);
        Router {
            routes: Routes::new(&mut core_context, &mut peers, &settings.endpoints),
            core_context,
            finished_calls: VecDeque::new(),
            slot_index: SlotIndex::default(),
            map_fetch: MapFetch::default(),
            peers,
            calls: PrefetchingMap::default(),
            copies: Copies::default(),
            searches: FxHashMap::default(),
            resumed_calls: VecDeque::new(),
            window_waiters: WindowWaiters::default(),
            starved_waiters: BTreeMap::new(),
            backlog: Backlog::default(),
            window_timer: TimerKey::default(),
            next_endpoint_probe_at: MonotonicTime::default(),
            shared_calls: BTreeSet::new(),
            ping_slot: None,
            rejections: RejectionHistory::default(),
            token_waiters: BTreeMap::new(),
        }
    }

    pub fn get_map(&self) -> Option<&Arc<ClusterMap>> {
        self.routes.map.as_ref()
    }

    pub fn set_time(&mut self, now: Now) {
        self.core_context.set_time(now);
    }

    pub fn get_time(&self) -> MonotonicTime {
        self.core_context.now.monotonic
    }

    pub fn record_attempt_timeout(&mut self, attempt_timeout: Duration) {
        self.peers.attempt_timeout = attempt_timeout;
    }

    /// Returns the longest round trip to a zone that is known to include no queue.
    pub fn get_max_distance(&self) -> Duration {
        self.peers.get_max_distance()
    }

    /// Describes why no seed endpoint has supplied the map.
    pub fn describe_seeds(&mut self) -> String {
        let seeds = self.routes.find_route(RouteKey::AnyNode).map_or(&[][..], |route| &route.members);
        seeds.iter().take(3).map(|&peer| self.peers[peer].describe_state()).collect::<Vec<_>>().join("; ")
    }

    pub(super) fn set_timer(&mut self, key: CallKey, phase: Phase, time: MonotonicTime) {
        let call = &mut self.calls[key];
        let time = match phase {
            Phase::Sent | Phase::Parked | Phase::Queued => time,
            Phase::Delayed => time.min(call.attempt_deadline),
            Phase::Backoff => time.min(call.deadline),
        };
        call.phase = phase;
        self.core_context.timers.remove_timer(call.timer);
        call.timer = self.core_context.timers.insert_timer(time, Timer::Call(key));
    }

    /// Stops waiting for the call's unanswered copies, each of which may still be executed.
    pub(super) fn abandon_copies(&mut self, key: CallKey) {
        while let Some(&copy_key) = self.calls[key].copies.last() {
            let copy = self.copies[copy_key];
            self.peers[copy.peer].timed_request.get_or_insert((copy_key.data().as_ffi(), copy.sent_at));
            self.remove_copy(copy_key, true);
            // The copy may still be in a queue, so the application's repetition of the call must not add another.
            if !self.peers.is_suspect(copy.peer) {
                self.core_context.window.add_request(self.core_context.now.monotonic);
                self.peers[copy.peer].abandoned_count += 1;
            }
        }
    }

    /// Call when the peer answers, becomes suspect or disconnects. One of these follows every request.
    pub(super) fn release_abandoned_copies(&mut self, peer: PeerIndex) {
        for _ in 0..std::mem::take(&mut self.peers[peer].abandoned_count) {
            self.core_context.window.remove_request(self.core_context.now.monotonic);
        }
    }

    pub(super) fn remove_copy(&mut self, copy_key: CopyKey, is_lost: bool) {
        self.core_context.window.remove_request(self.core_context.now.monotonic);
        let copy = self.copies.remove_copy(copy_key);
        self.peers.release_request(copy.peer);
        let call = &mut self.calls[copy.call];
        call.copies.retain(|other_key| *other_key != copy_key);
        call.probe_count -= usize::from(copy.is_probe);
        call.has_lost_copy |= is_lost && !copy.is_probe;
    }
}
