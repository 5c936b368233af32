//! The ranges without any history row, in which the import of a restore reads no history and waits for no proposal.
//!
//! One scan proves this for many keys. It runs once the earlier proposals are applied, and the leader evaluates every later
//! write. Such a write leaves only the part of a range above it, because a restore imports keys in ascending order.

use std::collections::VecDeque;

use zonemeta_protocol::{Condition, Mutation, Position};
use zonemeta_replication::MachineContext;

use crate::garbage_scan::find_first_position;
use crate::lookup::{KeyRequest, KeyWrite};
use crate::machine::{ObjectMachine, ReadResult, start_read};
use crate::pipeline::Waiter;
use crate::rows::VERSION_FAMILY;

/// Each partition that a restore loads into the shard needs one. Each history write is compared with every range.
const MAX_RANGE_COUNT: usize = 16;

/// Excludes both bounds.
struct OpenRange {
    start: Position,
    end: Position,
}

impl OpenRange {
    fn contains(&self, position: &Position) -> bool {
        self.start < *position && *position < self.end
    }
}

#[derive(Default)]
pub(crate) struct HistoryFreeRanges {
    /// Have no history row, applied or not. The newest is last.
    ranges: VecDeque<OpenRange>,
    /// Has had no history write since the pending scan was requested.
    unwritten: Option<OpenRange>,
}

impl HistoryFreeRanges {
    pub fn record_write(&mut self, position: &Position) {
        for range in
            self.ranges.iter_mut().chain(&mut self.unwritten).filter(|range| range.contains(position))
        {
            range.start.clone_from(position);
        }
    }

    /// The scan has found no history row below `end`.
    pub fn finish_scan(&mut self, end: Position) {
        let OpenRange { start, .. } = self.unwritten.take().expect("a scan is pending");
        if start < end {
            if self.ranges.len() == MAX_RANGE_COUNT {
                self.ranges.pop_front();
            }
            self.ranges.push_back(OpenRange { start, end });
        }
    }
}

/// Whether `write` needs no related rows other than the history of its key.
fn is_restoring_import(write: &KeyWrite) -> bool {
    write.condition == Condition::None
        && !write.keeps_deletes
        && matches!(&write.mutation, Mutation::Import(import) if import.restore_deleted)
}

impl ObjectMachine {
    /// Returns true if `request` is the import of a restore, and its key is known to have no history. If that is unknown,
    /// requests a scan for the keys that follow.
    pub(crate) fn check_absent_history(
        &mut self,
        context: &mut MachineContext<'_>,
        request: &KeyRequest,
    ) -> bool {
        let HistoryFreeRanges { ranges, unwritten } = &mut self.history_free_ranges;
        if !request.get_write().is_some_and(is_restoring_import) {
            return false;
        } else if ranges.iter().rev().any(|range| range.contains(&request.position)) {
            return true;
        } else if unwritten.is_none() {
            *unwritten = Some(OpenRange { start: request.position.clone(), end: self.range.end.clone() });
            match self.pipeline.find_waiters(self.pipeline.get_last_sequence()) {
                Some(waiters) => waiters.push(Waiter::HistoryScan),
                None => self.start_history_scan(context),
            }
        }
        false
    }

    pub(crate) fn start_history_scan(&self, context: &mut MachineContext<'_>) {
        let range = self.history_free_ranges.unwritten.as_ref().expect("a scan is pending");
        let (start, end) = (range.start.clone(), range.end.clone());
        start_read(context, move |reader| {
            // A damaged block must fail only the imports of its own keys, which then read it themselves.
            let first = find_first_position(reader, VERSION_FAMILY, &start, &end).unwrap_or(Some(start));
            Ok(ReadResult::HistoryScan(first.unwrap_or(end)))
        });
    }
}
