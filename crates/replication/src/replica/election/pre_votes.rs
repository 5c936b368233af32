//! The tally of a replica's pre-votes for one term. It spans all repetitions of the request, so a late grant counts.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::ReplicaId;

/// Counts from a term's first withdrawal. Withdrawn requests may be lost, and the other candidate may never win.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Responses {
    count: u32,
    is_granted: bool,
}

#[derive(Default)]
pub(super) struct PreVotes {
    /// The requested term.
    term: u64,
    request_count: u32,
    /// How many of the requests are withdrawn. A response does not identify its request, but each member answers in order.
    withdrawn_count: u32,
    withdrawn_until: Option<MonotonicTime>,
    responses: BTreeMap<ReplicaId, Responses>,
}

impl PreVotes {
    pub fn record_request(&mut self, term: u64) {
        if term != self.term {
            *self = PreVotes { term, ..PreVotes::default() };
        }
        self.request_count = self.request_count.saturating_add(1);
    }

    /// Voids the requests so far, also if their grants are still in flight.
    pub fn withdraw_requests(&mut self, now: MonotonicTime) {
        self.withdrawn_count = self.request_count;
        self.withdrawn_until.get_or_insert(now + WITHDRAWAL_TIMEOUT);
        self.responses.values_mut().for_each(|responses| responses.is_granted = false);
    }

    /// `granted_term` is `None` for a refusal.
    pub fn record_response(&mut self, now: MonotonicTime, from: ReplicaId, granted_term: Option<u64>) {
        if granted_term.is_some_and(|term| term != self.term) {
            return;
        }
        let responses = self.responses.entry(from).or_default();
        responses.count = responses.count.saturating_add(1);
        let is_withdrawn = responses.count <= self.withdrawn_count && Some(now) < self.withdrawn_until;
        responses.is_granted = granted_term.is_some() && !is_withdrawn;
    }

    pub fn has_grant(&self, term: u64, id: ReplicaId) -> bool {
        term == self.term && self.responses.get(&id).is_some_and(|responses| responses.is_granted)
    }
}
