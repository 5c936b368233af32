//! When a bucket existed.
//!
//! Between an observation that the bucket is absent and a later one that it exists, a creation must
//! have been able to take effect, and likewise a deletion in the other direction.

use zonemeta_protocol::ErrorCode;

use crate::collector::{Conflict, summarize_event};
use crate::interval::{INFINITY, Interval, PrefixMaximum};
use crate::{Call, Event, EventSummary, Failure, ViolationKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BucketEvent {
    pub interval: Interval,
    pub result: BucketResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BucketResult {
    /// Stands for the time before the first event.
    InitiallyAbsent,
    Created,
    CreationUnknown,
    BucketExists,
    Deleted,
    DeletionUnknown,
    BucketNotEmpty,
    NoSuchBucket,
    Listed,
    Unlisted,
}

impl BucketResult {
    pub fn from_event(event: &Event) -> Option<BucketResult> {
        Some(match (&event.call, event.get_failure()) {
            (_, Some(Failure::Error(ErrorCode::NoSuchBucket))) => BucketResult::NoSuchBucket,
            (_, Some(Failure::Error(ErrorCode::BucketExists))) => BucketResult::BucketExists,
            (_, Some(Failure::Error(ErrorCode::BucketNotEmpty))) => BucketResult::BucketNotEmpty,
            (_, Some(failure)) if !failure.is_outcome_unknown() => return None,
            (Call::CreateBucket(_), None) => BucketResult::Created,
            (Call::CreateBucket(_), Some(_)) => BucketResult::CreationUnknown,
            (Call::DeleteBucket(_), None) => BucketResult::Deleted,
            (Call::DeleteBucket(_), Some(_)) => BucketResult::DeletionUnknown,
            _ => return None,
        })
    }

    /// Whether the bucket was absent at some time during the call.
    pub fn implies_absence(self) -> bool {
        matches!(
            self,
            Self::InitiallyAbsent | Self::Created | Self::Deleted | Self::NoSuchBucket | Self::Unlisted
        )
    }

    /// Whether the bucket existed at some time during the call.
    fn implies_existence(self) -> bool {
        matches!(
            self,
            Self::Created | Self::Deleted | Self::BucketExists | Self::BucketNotEmpty | Self::Listed
        )
    }
}

impl BucketEvent {
    pub fn build_summary(&self) -> EventSummary {
        summarize_event(self.interval, format!("bucket result {:?}", self.result))
    }
}

/// The intervals in which a creation, or a deletion, may have taken effect.
struct Transitions {
    starts: Vec<u64>,
    latest_ends: PrefixMaximum<u64>,
}

impl Transitions {
    /// `events` must be sorted.
    fn new(events: &[BucketEvent], success: BucketResult, unknown: BucketResult) -> Transitions {
        let entries = events.iter().filter(|event| [success, unknown].contains(&event.result)).map(|event| {
            (event.interval.start, if event.result == success { event.interval.end } else { INFINITY })
        });
        Transitions {
            starts: entries.clone().map(|(start, _)| start).collect(),
            latest_ends: PrefixMaximum::new(entries),
        }
    }

    /// Returns the earliest time from `time` on at which a transition may have taken effect.
    fn find_next(&self, time: u64) -> Option<u64> {
        if self.latest_ends.get_at_or_before(time) >= Some(time) {
            return Some(time);
        }
        self.starts.get(self.count_invoked(time)).copied()
    }

    fn is_possible(&self, start: u64, end: u64) -> bool {
        self.latest_ends.get_at_or_before(end) >= Some(start)
    }

    fn count_invoked(&self, time: u64) -> usize {
        self.starts.partition_point(|&start| start <= time)
    }
}

pub struct BucketTimeline {
    /// Sorted.
    pub events: Vec<BucketEvent>,
    creations: Transitions,
    deletions: Transitions,
    /// By completion time, the absence that was invoked last.
    earlier_absences: PrefixMaximum<BucketEvent>,
    /// By inverted invocation time, the absence that completed first, with its inverted completion time.
    later_absences: PrefixMaximum<(u64, BucketEvent)>,
}

impl BucketTimeline {
    /// A bucket without a recorded creation may have existed, empty, before the history.
    pub fn new(mut events: Vec<BucketEvent>) -> BucketTimeline {
        events.sort_unstable();
        let creations = Transitions::new(&events, BucketResult::Created, BucketResult::CreationUnknown);
        let deletions = Transitions::new(&events, BucketResult::Deleted, BucketResult::DeletionUnknown);
        let existed_before = creations.starts.is_empty()
            || events.iter().any(|event| {
                // Creating a bucket that a previous run left behind returns `bucket_exists`.
                event.result == BucketResult::BucketExists && creations.count_invoked(event.interval.end) == 0
            });
        if !existed_before {
            let interval = Interval { start: 0, end: 0 };
            events.insert(0, BucketEvent { interval, result: BucketResult::InitiallyAbsent });
        }
        let absences = || events.iter().copied().filter(|event| event.result.implies_absence());
        let earlier_absences = PrefixMaximum::new(absences().map(|event| (event.interval.end, event)));
        let later_absences =
            PrefixMaximum::new(absences().map(|event| (!event.interval.start, (!event.interval.end, event))));
        BucketTimeline { events, creations, deletions, earlier_absences, later_absences }
    }

    pub fn may_have_been_deleted(&self) -> bool {
        !self.deletions.starts.is_empty()
    }

    /// For a bucket that was absent at some time in `interval`, returns the time until which it certainly
    /// remained absent, if that is after `interval`.
    pub fn find_absence_end(&self, interval: Interval) -> Option<u64> {
        // Nothing takes effect at `INFINITY`.
        let created_at = self.creations.find_next(interval.start).unwrap_or(INFINITY - 1);
        (created_at > interval.end).then_some(created_at)
    }

    /// Checks that the bucket may have existed at some time in `interval`.
    pub fn check_existence(
        &self,
        interval: Interval,
        build_summary: impl FnOnce() -> EventSummary,
    ) -> Result<(), Conflict> {
        let earlier = self.earlier_absences.get_before(interval.start);
        let later = self.later_absences.get_before(!interval.end).map(|(_, event)| event);
        let (absence, message) = match (earlier, later) {
            (Some(absence), _) if !self.creations.is_possible(absence.interval.start, interval.end) => {
                (absence, "the bucket was absent and then existed, with no create_bucket in between")
            }
            (_, Some(absence)) if !self.deletions.is_possible(interval.start, absence.interval.end) => {
                (absence, "the bucket existed and then was absent, with no delete_bucket in between")
            }
            _ => return Ok(()),
        };
        Err(Conflict::new(
            ViolationKind::BucketExistence,
            message,
            [absence.build_summary(), build_summary()],
        ))
    }

    /// Checks the results of the bucket operations against each other.
    pub fn check_events(&self) -> Result<(), Conflict> {
        for event in self.events.iter().filter(|event| event.result.implies_existence()) {
            self.check_existence(event.interval, || event.build_summary())?;
        }
        let mut created: Vec<_> =
            self.events.iter().filter(|event| event.result == BucketResult::Created).collect();
        created.sort_by_key(|event| event.interval.end);
        for (index, event) in created.iter().enumerate() {
            let deletion_count = self.deletions.count_invoked(event.interval.end);
            if deletion_count < index {
                let message =
                    format!("{} creations succeeded with only {deletion_count} deletions", index + 1);
                let events = [created[index - 1].build_summary(), event.build_summary()];
                return Err(Conflict::new(ViolationKind::BucketExistence, message, events));
            }
        }
        Ok(())
    }
}
