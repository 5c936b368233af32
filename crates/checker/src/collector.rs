//! Collects violations from all threads in bounded memory.

use std::collections::BinaryHeap;
use std::sync::Mutex;

use crate::interval::Interval;
use crate::{EventSummary, Report, Violation, ViolationKind};

/// A violation without its bucket and key.
#[derive(Debug)]
pub struct Conflict {
    pub kind: ViolationKind,
    pub message: String,
    pub events: Vec<EventSummary>,
}

impl Conflict {
    pub fn new(
        kind: ViolationKind,
        message: impl Into<String>,
        events: impl IntoIterator<Item = EventSummary>,
    ) -> Conflict {
        let mut events: Vec<_> = events.into_iter().collect();
        events.sort();
        events.dedup();
        Conflict { kind, message: message.into(), events }
    }
}

pub fn summarize_event(interval: Interval, description: impl Into<String>) -> EventSummary {
    EventSummary {
        invoked_at_ns: interval.start,
        completed_at_ns: interval.end,
        description: description.into(),
    }
}

/// Keeps the earliest violations, so that the report does not depend on thread scheduling.
pub struct Collector {
    max_violation_count: usize,
    state: Mutex<CollectorState>,
}

#[derive(Default)]
struct CollectorState {
    /// Ordered by the latest invocation among a violation's events.
    earliest: BinaryHeap<(u64, Violation)>,
    violation_count: u64,
}

impl Collector {
    pub fn new(max_violation_count: usize) -> Collector {
        Collector { max_violation_count, state: Mutex::default() }
    }

    pub fn add_conflict(&self, bucket: &str, key: &str, Conflict { kind, message, events }: Conflict) {
        let time = events.last().map_or(0, |event| event.invoked_at_ns);
        let violation = Violation { kind, bucket: bucket.to_owned(), key: key.to_owned(), message, events };
        let mut state = self.state.lock().expect("a checker thread panicked");
        state.violation_count += 1;
        state.earliest.push((time, violation));
        if state.earliest.len() > self.max_violation_count {
            state.earliest.pop();
        }
    }

    pub fn into_report(self, event_count: u64, key_count: u64) -> Report {
        let state = self.state.into_inner().expect("a checker thread panicked");
        Report {
            violations: state
                .earliest
                .into_sorted_vec()
                .into_iter()
                .map(|(_, violation)| violation)
                .collect(),
            violation_count: state.violation_count,
            event_count,
            key_count,
        }
    }
}
