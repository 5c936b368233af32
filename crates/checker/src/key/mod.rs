//! The check of one key: request IDs, linearizability, and the existence of its bucket.

mod linearization;
mod log;
mod model;
mod request;
mod unknown_writes;

pub use log::{KeyCall, KeyEvent, KeyLog};

use crate::bucket::BucketTimeline;
use crate::collector::Conflict;
use crate::interval::{INFINITY, Interval, PrefixMaximum};
use crate::{CheckOptions, ViolationKind};
use model::{KeyModel, Predicate};
use unknown_writes::UnknownWrites;

pub struct KeyChecker<'a> {
    pub options: &'a CheckOptions,
    pub timeline: &'a BucketTimeline,
}

impl KeyChecker<'_> {
    pub fn check_key(&self, log: &KeyLog) -> Result<(), Conflict> {
        let events = log.decode_events();
        let model = self.build_model(&events)?;
        self.check_bucket_existence(&model)?;
        check_version_order(&model)
    }

    /// Returns sorted, disjoint intervals outside which the key was certainly absent.
    pub fn compute_presence(&self, log: &KeyLog) -> Vec<Interval> {
        let events = log.decode_events();
        // `check_key` reports the conflict.
        let Ok(model) = self.build_model(&events) else { return vec![Interval { start: 0, end: INFINITY }] };
        let mut presence = list_put_lifetimes(&model);
        presence.sort_unstable();
        presence.dedup_by(|next, previous| {
            let overlaps = next.start <= previous.end;
            if overlaps {
                *previous = previous.compute_hull(*next);
            }
            overlaps
        });
        presence.shrink_to_fit();
        presence
    }

    fn build_model<'a>(&self, events: &'a [KeyEvent]) -> Result<KeyModel<'a>, Conflict> {
        let requests = request::resolve_requests(events, self.options)?;
        model::build_model(events, requests)
    }

    /// A replay succeeds after the bucket's deletion, so only the first result of a write counts.
    fn check_bucket_existence(&self, model: &KeyModel) -> Result<(), Conflict> {
        let writes = model.writes.iter().map(|write| (write.interval, write.first_attempt));
        let last_reads =
            model.writes.iter().filter_map(|write| write.last_read).map(|read| (read.interval, read));
        let reads = model.predicate_reads.iter().filter(|read| matches!(read.event.call, KeyCall::Object(_)));
        writes.chain(last_reads).chain(reads.map(|read| (read.interval, read.event))).try_for_each(
            |(interval, event)| self.timeline.check_existence(interval, || event.build_summary()),
        )
    }
}

/// Versions increase across recreation of the bucket, so they order all writes of a key.
fn check_version_order(model: &KeyModel) -> Result<(), Conflict> {
    if let Some(pair) = model.writes.windows(2).find(|pair| pair[0].version == pair[1].version) {
        let message = format!("two writes have version {}", pair[0].version);
        let events = pair.iter().flat_map(|write| [write.first_attempt, write.evidence]);
        return Err(log::build_conflict(ViolationKind::VersionRegression, message, events));
    }
    linearization::check_order(model, &UnknownWrites::new(model))
}

/// Returns, for each put that may have committed, the interval from its invocation to the first
/// completion of a delete or an absent read that certainly followed it.
fn list_put_lifetimes(model: &KeyModel) -> Vec<Interval> {
    let deletes = model.writes.iter().filter(|write| !write.is_put()).map(|write| write.interval);
    let absent_reads = model.predicate_reads.iter().filter(|read| read.predicate == Predicate::Absent);
    // Inverting the times turns a prefix maximum into a suffix minimum.
    let absences = deletes.chain(absent_reads.map(|read| read.interval));
    let absences = PrefixMaximum::new(absences.map(|interval| (!interval.start, !interval.end)));
    let mut lifetimes = Vec::new();
    let mut higher_delete_end = INFINITY;
    for write in model.writes.iter().rev() {
        if write.is_put() {
            let absence_end = absences.get_before(!write.interval.end).map_or(INFINITY, |end| !end);
            lifetimes.push(Interval { start: write.interval.start, end: absence_end.min(higher_delete_end) });
        } else {
            higher_delete_end = higher_delete_end.min(write.interval.end);
        }
    }
    let unknown_puts = model.unknown_writes.iter().filter(|(_, payload)| payload.content.is_some());
    lifetimes.extend(unknown_puts.map(|&(start, _)| Interval { start, end: INFINITY }));
    lifetimes
}
