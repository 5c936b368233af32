//! Decides whether a key's history is linearizable with its committed writes in version order.
//!
//! The `n` writes divide time into segments `0..=n`. Segment `s` has two states: `2s`, which the write
//! before it produced, and `2s + 1`, which stands for anything that unknown writes did afterwards. A
//! linearization gives each operation a state that explains its result, such that an operation that
//! completed before another was invoked has no higher state. One sweep from the last completion to the
//! first gives each operation the highest such state, which leaves the most room for earlier operations.

use std::collections::BinaryHeap;

use zonemeta_protocol::Condition;

use super::log::{KeyCall, KeyEvent, build_conflict};
use super::model::{CommittedWrite, KeyModel, Predicate, PredicateRead};
use super::unknown_writes::{EarliestChanges, UnknownWrites};
use crate::collector::Conflict;
use crate::interval::{INFINITY, Interval};
use crate::{ObjectCall, ViolationKind};

struct Segment<'a> {
    /// Absent for segment 0.
    write: Option<&'a CommittedWrite<'a>>,
    /// `None` if `write` leaves the key absent.
    present_version: Option<u64>,
    changes: EarliestChanges,
    /// The segment ends no later than this, the earliest completion of a later write.
    deadline: u64,
}

#[derive(Clone, Copy)]
struct Step<'a> {
    interval: Interval,
    action: Action,
    event: &'a KeyEvent,
}

/// The integers are segment indexes.
#[derive(Clone, Copy)]
enum Action {
    Write(usize),
    ReadWrite(usize),
    ReadPredicate(Predicate),
    /// Holds at the end of the segment.
    Precondition(usize, Predicate),
}

/// Operations that completed before `step` was invoked have at most `state`.
#[derive(Clone, Copy)]
struct Limit<'a> {
    state: usize,
    step: Option<Step<'a>>,
}

/// An absent read that only an unknown delete in `first_segment..=last_segment` explains.
struct RequiredDelete<'a> {
    first_segment: usize,
    last_segment: usize,
    deadline: u64,
    step: Step<'a>,
}

struct Linearizer<'a> {
    segments: Vec<Segment<'a>>,
    unknown_writes: &'a UnknownWrites,
    required_deletes: Vec<RequiredDelete<'a>>,
}

/// Requires that the versions of `model.writes` are distinct.
pub fn check_order(model: &KeyModel, unknown_writes: &UnknownWrites) -> Result<(), Conflict> {
    let segments = build_segments(&model.writes, unknown_writes);
    let mut linearizer = Linearizer { segments, unknown_writes, required_deletes: Vec::new() };
    linearizer.assign_states(&build_steps(&model.writes, &model.predicate_reads))?;
    linearizer.check_required_deletes()
}

fn build_segments<'a>(order: &'a [CommittedWrite<'a>], unknown_writes: &UnknownWrites) -> Vec<Segment<'a>> {
    let mut segments = Vec::with_capacity(order.len() + 1);
    let mut deadline = INFINITY;
    for index in (0..=order.len()).rev() {
        let (write, next_write) = (order[..index].last(), order.get(index));
        deadline = deadline.min(next_write.map_or(INFINITY, |next| next.interval.end));
        let present_version = write.filter(|write| write.is_put()).map(|write| write.version);
        // A successful if_version proves that no write came in between.
        let is_unchanged = present_version
            .zip(next_write)
            .is_some_and(|(version, next)| next.payload.condition == Condition::IfVersion(version));
        let changes =
            if is_unchanged { EarliestChanges::NONE } else { unknown_writes.find_changes(present_version) };
        segments.push(Segment { write, present_version, changes, deadline });
    }
    segments.reverse();
    segments
}

/// Returns the steps by descending completion time.
fn build_steps<'a>(order: &[CommittedWrite<'a>], reads: &[PredicateRead<'a>]) -> Vec<Step<'a>> {
    let mut steps = Vec::with_capacity(2 * order.len() + reads.len());
    for (index, write) in order.iter().enumerate() {
        let (interval, event) = (write.interval, write.first_attempt);
        steps.push(Step { interval, action: Action::Write(index + 1), event });
        let read = write.last_read;
        steps.extend(read.map(|event| Step {
            interval: event.interval,
            action: Action::ReadWrite(index + 1),
            event,
        }));
        if let Some(predicate) = Predicate::from_condition(write.payload.condition, true) {
            steps.push(Step { interval, action: Action::Precondition(index, predicate), event });
        }
    }
    for &PredicateRead { interval, predicate, event } in reads {
        steps.push(Step { interval, action: Action::ReadPredicate(predicate), event });
    }
    steps.sort_by_key(|step| std::cmp::Reverse(step.interval.end));
    steps
}

impl<'a> Linearizer<'a> {
    fn assign_states(&mut self, steps: &[Step<'a>]) -> Result<(), Conflict> {
        let mut limit = Limit { state: 2 * self.segments.len() - 1, step: None };
        // The invocation time, limit and index of each assigned step that is still concurrent with the sweep.
        let mut concurrent: BinaryHeap<(u64, usize, usize)> = BinaryHeap::new();
        for (index, &step) in steps.iter().enumerate() {
            while let Some(&(_, state, other)) = concurrent.peek().filter(|entry| entry.0 > step.interval.end)
            {
                concurrent.pop();
                if state < limit.state {
                    limit = Limit { state, step: Some(steps[other]) };
                }
            }
            let state = match step.action {
                Action::Write(segment) | Action::ReadWrite(segment) if 2 * segment > limit.state => {
                    return Err(self.explain_order(step, segment, limit));
                }
                Action::Write(segment) => 2 * segment - 1,
                Action::ReadWrite(segment) => 2 * segment,
                Action::ReadPredicate(predicate) => {
                    let first_segment =
                        self.segments.partition_point(|segment| segment.deadline < step.interval.start);
                    self.find_state(step, predicate, first_segment, limit)?
                }
                Action::Precondition(segment, predicate) => {
                    let limit = Limit { state: limit.state.min(2 * segment + 1), ..limit };
                    self.find_state(step, predicate, segment, limit)?
                }
            };
            concurrent.push((step.interval.start, state, index));
        }
        Ok(())
    }

    /// Returns the highest state from `first_segment` to `limit` that satisfies `predicate`.
    fn find_state(
        &mut self,
        step: Step<'a>,
        predicate: Predicate,
        first_segment: usize,
        limit: Limit,
    ) -> Result<usize, Conflict> {
        let mut candidates = (2 * first_segment..=limit.state).rev();
        let Some(state) = candidates.find(|&state| self.may_satisfy(state, predicate, step.interval.end))
        else {
            // If an unknown write explains `step`, it is the later read that is stale.
            let is_later_read_stale =
                limit.step.is_some_and(|later| matches!(later.action, Action::ReadWrite(_)))
                    && self.may_satisfy(limit.state | 1, predicate, step.interval.end);
            return Err(match is_later_read_stale {
                true => self.explain_order(step, limit.state / 2, limit),
                false => self.explain_predicate(step, first_segment, limit.step),
            });
        };
        let last_segment = state / 2;
        let requires_general_delete = |segment: &Segment| {
            let changes =
                segment.present_version.map(|version| self.unknown_writes.get_conditional_changes(version));
            changes.is_some_and(|changes| changes.delete_at > step.interval.end.min(segment.deadline))
        };
        if predicate == Predicate::Absent
            && self.segments[first_segment..=last_segment].iter().rev().all(requires_general_delete)
        {
            let deadline = step.interval.end.min(self.segments[last_segment].deadline);
            self.required_deletes.push(RequiredDelete { first_segment, last_segment, deadline, step });
        }
        Ok(state)
    }

    /// Whether `state` may satisfy `predicate` by `time`.
    fn may_satisfy(&self, state: usize, predicate: Predicate, time: u64) -> bool {
        let segment = &self.segments[state / 2];
        if state.is_multiple_of(2) {
            return predicate.accepts(segment.present_version);
        }
        let time = time.min(segment.deadline);
        let (may_put, may_delete) = (segment.changes.put_at <= time, segment.changes.delete_at <= time);
        match predicate {
            Predicate::Absent => may_delete,
            Predicate::Present => may_put,
            Predicate::NotVersion(_) => may_put || may_delete,
            Predicate::Version(version) => {
                let next_write = self.segments.get(state / 2 + 1).and_then(|next| next.write);
                let is_between = segment.write.is_none_or(|write| write.version < version)
                    && next_write.is_none_or(|write| version < write.version);
                may_put && is_between
            }
        }
    }

    /// Each unknown delete takes effect at most once, so reads in disjoint segments need distinct deletes.
    fn check_required_deletes(&mut self) -> Result<(), Conflict> {
        self.required_deletes.sort_by_key(|required| (required.last_segment, required.deadline));
        let mut disjoint: Vec<&RequiredDelete> = Vec::new();
        for required in &self.required_deletes {
            if disjoint.last().is_none_or(|previous| previous.last_segment < required.first_segment) {
                disjoint.push(required);
            }
        }
        disjoint.sort_by_key(|required| required.deadline);
        for (index, required) in disjoint.iter().enumerate() {
            if self
                .unknown_writes
                .general_delete_starts
                .get(index)
                .is_none_or(|&start| start > required.deadline)
            {
                let earlier_step = disjoint[..index].last().map(|earlier| earlier.step);
                let conflict = self.explain_predicate(required.step, required.first_segment, earlier_step);
                let message = format!(
                    "{}; all {index} deletes with unknown outcome explain earlier reads",
                    conflict.message
                );
                return Err(Conflict { message, ..conflict });
            }
        }
        Ok(())
    }

    fn get_write_events(&self, segment: usize) -> impl Iterator<Item = &'a KeyEvent> + use<'a> {
        self.segments[segment].write.into_iter().flat_map(|write| [write.first_attempt, write.evidence])
    }

    /// `step` showed `segment`, and completed before the step of `limit` showed an earlier state.
    fn explain_order(&self, step: Step, segment: usize, limit: Limit) -> Conflict {
        let later = limit.step.expect("the initial limit admits every state");
        let (kind, message) = classify_step(later);
        build_conflict(kind, message, self.get_write_events(segment).chain([step.event, later.event]))
    }

    fn explain_predicate(&self, step: Step, first_segment: usize, other: Option<Step>) -> Conflict {
        let (kind, message) = classify_step(step);
        let events =
            self.get_write_events(first_segment).chain([step.event]).chain(other.map(|other| other.event));
        build_conflict(kind, message, events)
    }
}

/// Names the violation when no state explains `step`.
fn classify_step(step: Step) -> (ViolationKind, &'static str) {
    match (step.action, step.event.call) {
        (Action::Write(_), _) => (ViolationKind::VersionRegression, "a later write has a lower version"),
        (_, KeyCall::Listed { .. }) => {
            (ViolationKind::ListingStaleVersion, "the listed version had been overwritten or deleted")
        }
        (_, KeyCall::Unlisted { has_common_prefix: false }) => {
            (ViolationKind::ListingMissingKey, "the listing omitted a key that was present throughout")
        }
        (_, KeyCall::Unlisted { has_common_prefix: true }) => (
            ViolationKind::ListingMissingCommonPrefix,
            "the listing omitted the common prefix of a key that was present throughout",
        ),
        (_, KeyCall::BucketAbsent { .. }) => {
            (ViolationKind::BucketEmptiness, "the bucket was deleted while the key was present")
        }
        (Action::ReadPredicate(Predicate::Absent), _) => {
            (ViolationKind::LostWrite, "the key was absent after a committed put that no delete followed")
        }
        (_, KeyCall::Object(ObjectCall::Get { .. })) => {
            (ViolationKind::StaleRead, "the returned version had been overwritten or deleted")
        }
        _ => (ViolationKind::WrongCondition, "no state of the key explains the result of the condition"),
    }
}
