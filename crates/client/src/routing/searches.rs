//! Makes the calls of a route wait behind one of them, until a leader answers or a connection is established.

use zonemeta_protocol::MonotonicTime;

use super::call::Phase;
use super::router::Router;
use super::search::Search;
use crate::keys::{CallKey, PeerIndex, RouteKey};

impl Router {
    /// Makes the call the prober, unless its route has one. No probe is sent before `next_probe_at`.
    pub(super) fn start_search(&mut self, key: CallKey, next_probe_at: MonotonicTime) {
        let search = self.searches.entry(self.calls[key].route_key).or_insert_with(|| Search::new(key));
        if search.prober == key {
            search.next_probe_at = search.next_probe_at.max(next_probe_at);
        }
    }

    /// Returns whether the call must wait, for the prober or for the time of its own next probe.
    pub(super) fn wait_for_search(&mut self, key: CallKey) -> bool {
        let now = self.get_time();
        let Some(search) = self.searches.get_mut(&self.calls[key].route_key) else { return false };
        let next_probe_at = search.next_probe_at;
        if search.prober == key {
            if now < next_probe_at {
                self.set_timer(key, Phase::Delayed, next_probe_at);
            }
            return now < next_probe_at;
        }
        // A first copy needs no token, so it replaces a prober that waits for one.
        let replaces_prober = self.calls[key].has_retry_token
            && now >= next_probe_at
            && self.calls[search.prober].phase == Phase::Delayed;
        let waiter = if replaces_prober { std::mem::replace(&mut search.prober, key) } else { key };
        while search.waiters.pop_front_if(|oldest| !self.calls.contains_key(*oldest)).is_some() {}
        search.waiters.push_back(waiter);
        self.set_timer(waiter, Phase::Parked, self.calls[waiter].attempt_deadline);
        !replaces_prober
    }

    /// If the call is a prober, passes that role to the newest waiter.
    pub(super) fn leave_search(&mut self, key: CallKey) {
        let route_key = self.calls[key].route_key;
        let Some(search) = self.searches.get_mut(&route_key).filter(|search| search.prober == key) else {
            return;
        };
        let is_waiting = |waiter: CallKey| {
            waiter != key && self.calls.get(waiter).is_some_and(|call| call.is_parked_on(route_key))
        };
        while search.waiters.pop_back_if(|newest| !is_waiting(*newest)).is_some() {}
        match search.waiters.back() {
            Some(&prober) => {
                search.prober = prober;
                self.resumed_calls.push_back(prober);
            }
            None => drop(self.searches.remove(&route_key)),
        }
    }

    /// Resumes every call that waits for the route.
    pub(super) fn finish_search(&mut self, route_key: RouteKey) {
        if self.searches.is_empty() {
            return;
        }
        let Some(search) = self.searches.remove(&route_key) else { return };
        for key in std::iter::once(search.prober).chain(search.waiters) {
            if let Some(call) = self.calls.get_mut(key).filter(|call| call.is_waiting()) {
                call.next_peer = None;
                call.reserve_retry_token(&mut self.core_context.budget);
                self.resumed_calls.push_back(key);
            }
        }
    }

    /// Resumes the routes that wait for the peer's answer or failure, or for the end of a dial in its zone.
    pub(super) fn resume_peer_waiters(&mut self, peer: PeerIndex) {
        for route_key in std::mem::take(&mut self.peers[peer].waiters) {
            let leader = self.routes.find_effective_route(route_key).map(|route| route.leader);
            if leader == Some(peer) && !self.peers.is_suspect(peer) {
                self.finish_search(route_key);
            } else {
                self.resume_prober(route_key);
            }
        }
        let now = self.get_time();
        while !self.peers.get_zone(peer).dial_waiters.is_empty()
            && self.peers.get_zone(peer).has_dial_capacity(now)
        {
            let route_key = self.peers.get_zone(peer).dial_waiters.pop_front().expect("a route waits");
            self.resume_prober(route_key);
            self.dispatch_resumed_calls();
        }
    }

    pub(super) fn resume_prober(&mut self, route_key: RouteKey) {
        if let Some(search) = self.searches.get_mut(&route_key) {
            search.next_probe_at = MonotonicTime::default();
            self.resumed_calls.push_back(search.prober);
        }
    }

    /// Call after every input.
    pub fn dispatch_resumed_calls(&mut self) {
        while let Some(key) = self.resumed_calls.pop_front() {
            if self.calls.get(key).is_some_and(|call| call.is_waiting()) {
                self.update_route_key(key);
                self.dispatch_call(key);
            }
        }
    }

    /// Follows a split. Returns whether the call has another route now.
    pub(super) fn update_route_key(&mut self, key: CallKey) -> bool {
        let route_key =
            self.calls[key].request.get_route_key(self.routes.map.as_deref(), &mut self.slot_index);
        let has_changed = route_key != self.calls[key].route_key;
        if has_changed {
            self.leave_search(key);
            self.abandon_copies(key);
            self.calls[key].route_key = route_key;
        }
        has_changed
    }
}
