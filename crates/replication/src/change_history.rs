//! Relates a replica's entries to the change sequence of its engine, so that it can export only the rows that
//! another replica lacks. Every replica keeps one, because any may lead when the other returns.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::ShardId;

use crate::ReplicaId;
use crate::log_record::EntryId;
use crate::replica_rows::ReplicaHeader;

/// Beyond this, marks are thinned so that their spacing grows with their age.
const MAX_MARK_COUNT: usize = 48;
/// Bounds a snapshot offer. The child of an older split needs a full copy.
const MAX_SPLIT_COUNT: usize = 32;

/// The rows of a range after a committed entry. Until a child has entries of its own, its rows are in a state of
/// its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowState {
    pub shard_id: ShardId,
    pub entry: EntryId,
}

/// Every row change after `state` has at least `sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    state: RowState,
    sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeHistory {
    /// The row of an earlier replica of the shard is ignored.
    pub replica_id: ReplicaId,
    /// While the replica is incomplete: the state of its rows, if it has any.
    pub suspended_state: Option<RowState>,
    /// Oldest first, so those of ancestors precede the shard's own.
    marks: Vec<Mark>,
    /// The index of each split that a replica may have missed, and the first header of its child.
    pub splits: Vec<(u64, ReplicaHeader)>,
    /// The replicated index in the latest heartbeat that this replica has sent.
    #[serde(skip)]
    pub announced_index: u64,
}

impl ChangeHistory {
    pub fn new(replica_id: ReplicaId, suspended_state: Option<RowState>) -> ChangeHistory {
        ChangeHistory {
            replica_id,
            suspended_state,
            marks: Vec::new(),
            splits: Vec::new(),
            announced_index: 0,
        }
    }

    /// Returns whether `state` is new.
    pub fn add_mark(&mut self, state: RowState, sequence: u64) -> bool {
        let is_new = self.marks.pop_if(|mark| mark.state == state).is_none();
        self.marks.push(Mark { state, sequence });
        if self.marks.len() > MAX_MARK_COUNT {
            // Without mark `index`, an export from just before the next one has this excess, in thousandths.
            let compute_excess = |&index: &usize| {
                let [previous, next] = [index - 1, index + 1].map(|index| self.marks[index].sequence);
                (next - previous) * 1000 / (sequence - next + 1)
            };
            let index = (1..self.marks.len() - 1).min_by_key(compute_excess).expect("there are inner marks");
            self.marks.remove(index);
        }
        is_new
    }

    /// Records a split at `index`, and returns the history of its child.
    pub fn add_split(&mut self, index: u64, child: &ReplicaHeader) -> ChangeHistory {
        self.splits.drain(..self.splits.len().saturating_sub(MAX_SPLIT_COUNT - 1));
        self.splits.push((index, child.clone()));
        ChangeHistory { marks: self.marks.clone(), ..ChangeHistory::new(self.replica_id, None) }
    }

    fn find_mark_index(&self, shard_id: ShardId, entry_index: u64) -> Option<usize> {
        self.marks
            .iter()
            .rposition(|mark| mark.state.shard_id == shard_id && mark.state.entry.index <= entry_index)
    }

    /// Drops what only a replica below `entry_index` would need. Returns whether there was any.
    pub fn release_marks(&mut self, shard_id: ShardId, entry_index: u64) -> bool {
        self.splits.retain(|&(index, _)| index > entry_index);
        self.marks.drain(..self.find_mark_index(shard_id, entry_index).unwrap_or(0)).count() > 0
    }

    /// Returns the sequence from which a replica with rows in `state` lacks changes, if it is known.
    pub fn find_sequence(&self, state: RowState) -> Option<u64> {
        let mark = self.marks[self.find_mark_index(state.shard_id, state.entry.index)?];
        (mark.state.entry.term <= state.entry.term).then_some(mark.sequence)
    }

    pub fn find_first_sequence(&self) -> Option<u64> {
        self.marks.first().map(|mark| mark.sequence)
    }

    pub fn find_first_entry(&self, shard_id: ShardId) -> Option<EntryId> {
        self.marks.iter().find(|mark| mark.state.shard_id == shard_id).map(|mark| mark.state.entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn export_little_excess_from_any_index_after_a_day_of_marks() {
        const MARK_COUNT: u64 = 86_400;
        let build_state = |index| RowState { shard_id: ShardId(1), entry: EntryId { index, term: 1 } };
        let mut history = ChangeHistory::new(ReplicaId(1), None);
        (1..=MARK_COUNT).for_each(|index| _ = history.add_mark(build_state(index), index * 100));
        assert_eq!(history.marks.len(), MAX_MARK_COUNT);
        assert_eq!(history.find_sequence(build_state(0)), None);
        for index in 1..MARK_COUNT {
            let exported_count = MARK_COUNT - history.find_sequence(build_state(index)).unwrap() / 100;
            let missed_count = MARK_COUNT - index;
            assert!((missed_count..=missed_count * 3 / 2).contains(&exported_count), "from index {index}");
        }
    }
}
