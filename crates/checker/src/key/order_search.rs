//! Searches for the order of a key's writes when bucket recreation may have restarted its versions.

use rustc_hash::FxHashSet;

use super::linearization::check_order;
use super::model::{CommittedWrite, KeyModel, Predicate};
use super::unknown_writes::UnknownWrites;
use crate::bucket::BucketTimeline;
use crate::collector::Conflict;
use crate::interval::{INFINITY, Interval};

/// Bounds the recursion depth.
const MAX_WRITE_COUNT: usize = 1000;
/// Bounds the time per key, in visits to a write or read.
const MAX_SEARCH_COST: usize = 4_000_000;

pub enum SearchResult {
    Found,
    Inconclusive,
    /// With the conflict of the first complete order, if there was one.
    Exhausted(Option<Conflict>),
}

pub fn search_order(
    model: &KeyModel,
    unknown_writes: &UnknownWrites,
    timeline: &BucketTimeline,
) -> SearchResult {
    if model.writes.len() > MAX_WRITE_COUNT {
        return SearchResult::Inconclusive;
    }
    let mut search = OrderSearch {
        model,
        unknown_writes,
        timeline,
        order: Vec::new(),
        is_ordered: vec![false; model.writes.len()],
        incompletable: FxHashSet::default(),
        complete_order_count: 0,
        first_conflict: None,
        cost: 0,
    };
    search.extend_order(None, 0).unwrap_or(SearchResult::Exhausted(search.first_conflict))
}

struct OrderSearch<'a> {
    model: &'a KeyModel<'a>,
    unknown_writes: &'a UnknownWrites,
    timeline: &'a BucketTimeline,
    order: Vec<&'a CommittedWrite<'a>>,
    /// By index in `model.writes`.
    is_ordered: Vec<bool>,
    /// Values of `is_ordered` and the last index from which no complete order is reachable.
    incompletable: FxHashSet<(Vec<bool>, Option<usize>)>,
    complete_order_count: usize,
    first_conflict: Option<Conflict>,
    cost: usize,
}

impl OrderSearch<'_> {
    /// Returns `None` to backtrack. `time` is the earliest time for the next write.
    fn extend_order(&mut self, last_index: Option<usize>, time: u64) -> Option<SearchResult> {
        let writes = &self.model.writes;
        self.cost += writes.len();
        if self.cost > MAX_SEARCH_COST {
            return Some(SearchResult::Inconclusive);
        }
        if self.order.len() == writes.len() {
            return self.check_complete_order();
        }
        let position = (self.is_ordered.clone(), last_index);
        if self.incompletable.contains(&position) {
            return None;
        }
        let complete_order_count = self.complete_order_count;
        for index in self.list_candidates(time) {
            let write = &writes[index];
            let read_at = write.last_read.map_or(0, |read| read.interval.start);
            self.order.push(write);
            self.is_ordered[index] = true;
            if let Some(result) = self.extend_order(Some(index), time.max(write.interval.start).max(read_at))
            {
                return Some(result);
            }
            self.is_ordered[index] = false;
            self.order.pop();
        }
        if complete_order_count == self.complete_order_count {
            self.incompletable.insert(position);
        }
        None
    }

    fn check_complete_order(&mut self) -> Option<SearchResult> {
        self.complete_order_count += 1;
        self.cost += self.model.predicate_reads.len();
        let Err(conflict) = check_order(self.model, &self.order, self.unknown_writes) else {
            return Some(SearchResult::Found);
        };
        self.first_conflict.get_or_insert(conflict);
        None
    }

    /// Returns the indexes of the writes that may come next, those that need no recreation first.
    fn list_candidates(&self, time: u64) -> Vec<usize> {
        let writes = &self.model.writes;
        let remaining = || (0..writes.len()).filter(|&index| !self.is_ordered[index]);
        let deadline = remaining().map(|index| writes[index].interval.end).min().unwrap_or(INFINITY);
        let previous = self.order.last();
        let present_version = previous.filter(|write| write.is_put()).map(|write| write.version);
        let changes = self.unknown_writes.find_changes(present_version);
        let may_restart = (present_version.is_none() || changes.delete_at <= deadline)
            && self.timeline.may_have_been_recreated(Interval { start: time, end: deadline });
        let may_change = changes.put_at.min(changes.delete_at) <= deadline;
        let needs_restart =
            |index: usize| previous.is_some_and(|write| writes[index].version <= write.version);
        let may_come_next = |&index: &usize| {
            let precondition = Predicate::from_condition(writes[index].payload.condition, true);
            time.max(writes[index].interval.start) <= deadline
                && (may_restart || !needs_restart(index))
                && (may_change || precondition.is_none_or(|predicate| predicate.accepts(present_version)))
        };
        let mut candidates: Vec<usize> = remaining().filter(may_come_next).collect();
        candidates.sort_by_key(|&index| needs_restart(index));
        candidates
    }
}
