//! Counts the rows of a shard in the background, while writes continue: once for a new shard or one of release 0.3.0,
//! and again after a recovery, which can have undone a split or lost the rows that another shard's counters include.
//!
//! The counters cover the positions below a cursor. Each page reads a snapshot, adds the changes of its positions that
//! the snapshot lacks, and advances the cursor in the same proposal.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{Feature, Position, PositionRange, RecoveryEpoch, UsageCounters};
use zonemeta_replication::MachineContext;
use zonemeta_storage::StorageError;

use super::{PROGRESS_KEY_SUFFIX, StripeId, StripeSums, sum_rows};
use crate::machine::{ObjectMachine, ReadResult};
use crate::pipeline::{Sequence, Sequenced};
use crate::rows::RowKey;

/// The child of a split gets a copy.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct CountProgress {
    /// The era of the shard's descriptor when the count started.
    shard_era: u64,
    /// See [`zonemeta_protocol::ShardUsage::count_era`]. At least `shard_era`.
    count_era: u64,
    /// `None` once all rows are counted. The counter rows from here on are left from an earlier count.
    cursor: Option<Position>,
}

impl CountProgress {
    pub(super) fn encode_row_key(shard_start: &Position) -> RowKey {
        StripeId::from_position(&shard_start.0).encode_row_key(shard_start, PROGRESS_KEY_SUFFIX)
    }
}

#[derive(Default)]
pub(super) struct RowCount {
    progress: CountProgress,
    /// The `count_era` of another shard of a divided stripe.
    requested_era: u64,
    /// The changes from the cursor on that are unapplied, or were so at the snapshot of the running page.
    deferred_changes: Vec<(Position, Sequenced<UsageCounters>)>,
    /// The changes up to this proposal were not deferred, so the first snapshot waits for it.
    start_sequence: Sequence,
    is_reading: bool,
}

impl RowCount {
    pub fn resume(mut progress: CountProgress, range: &PositionRange) -> RowCount {
        progress.cursor = progress
            .cursor
            .map(|cursor| cursor.max(range.start.clone()))
            .filter(|cursor| *cursor < range.end);
        RowCount { progress, ..RowCount::default() }
    }

    /// Returns false if the counters cover `position`.
    #[inline]
    pub fn defer_change(&mut self, position: &Position, difference: Sequenced<UsageCounters>) -> bool {
        let is_deferred = self.progress.cursor.as_ref().is_some_and(|cursor| position >= cursor);
        if is_deferred {
            self.deferred_changes.push((position.clone(), difference));
        }
        is_deferred
    }
}

impl ObjectMachine {
    /// Returns the `count_era` of the counters, or `None` unless they cover all rows.
    pub(crate) fn find_count_era(&self) -> Option<u64> {
        let progress = &self.buckets.usage.count.as_ref()?.progress;
        (progress.cursor.is_none() && progress.shard_era == self.descriptor.get_era())
            .then_some(progress.count_era)
    }

    /// Makes the next tick start a count, unless the latest has `min_era`. The argument is untrusted, and the next
    /// recovery must have a higher era, so this ignores one that the shard has not entered.
    pub(super) fn request_count(&mut self, min_era: u64) {
        if let Some(count) = &mut self.buckets.usage.count
            && self.epoch.is_some_and(|epoch| min_era <= RecoveryEpoch::get_era(epoch))
        {
            count.requested_era = count.requested_era.max(min_era);
        }
    }

    /// Starts a count that is due, and its next page. Requires the bucket table.
    pub(crate) fn advance_count(&mut self, context: &mut MachineContext<'_>) {
        let (shard_era, applied) = (self.descriptor.get_era(), self.pipeline.get_applied_sequence());
        let count = self.buckets.usage.count.as_ref();
        if count.is_some_and(|count| count.is_reading) || !Feature::Usage.is_enabled(context.cluster_version)
        {
            return;
        }
        let previous_era = count.map_or(0, |count| count.progress.count_era);
        let count_era = shard_era.max(previous_era).max(count.map_or(0, |count| count.requested_era));
        if count.is_none_or(|count| count.progress.shard_era != shard_era) || count_era > previous_era {
            let progress = CountProgress { shard_era, count_era, cursor: Some(self.range.start.clone()) };
            let start_sequence = self.pipeline.get_last_sequence();
            self.buckets.usage.count = Some(RowCount { progress, start_sequence, ..RowCount::default() });
            self.write_count_progress(&self.range.start.clone());
        }
        let Some(count) = self.buckets.usage.count.as_mut() else { return };
        if count.progress.cursor.is_some() && count.start_sequence <= applied {
            count.is_reading = true;
            context.effects.bulk_permit_requests.push(Box::new(ReadResult::CountPermit));
        }
    }

    /// Requires that the engine holds exactly the applied proposals.
    pub(crate) fn start_count_page(&mut self, context: &mut MachineContext<'_>) {
        let count = self.buckets.usage.count.as_mut().expect("a permit belongs to a count");
        let start = count.progress.cursor.clone().expect("a page starts at the cursor");
        let applied = self.pipeline.get_applied_sequence();
        count.deferred_changes.retain(|(_, change)| change.sequence > applied);
        let (range, snapshot) =
            (PositionRange { start, end: self.range.end.clone() }, context.engine.clone().create_snapshot());
        context.effects.bulk_reads.push(Box::new(move |_| {
            let sums = match sum_rows(&*snapshot, &range) {
                Err(StorageError::DamagedRows(_)) => None,
                result => Some(result?),
            };
            Ok(Box::new(ReadResult::CountPage(sums)))
        }));
    }

    /// `sums` is `None` if the page has met a damaged block. Each tick then repeats it, until the block is repaired.
    pub(crate) fn handle_count_page(&mut self, context: &mut MachineContext<'_>, sums: Option<StripeSums>) {
        let is_finished = sums.as_ref().is_some_and(|sums| sums.reached >= self.range.end);
        if is_finished {
            self.revoke_all_shares();
        }
        let table = &mut self.buckets.usage;
        let count = table.count.as_mut().expect("a page belongs to a count");
        count.is_reading = false;
        let Some(StripeSums { mut stripes, reached }) = sums else { return };
        let start = count.progress.cursor.take().expect("a page starts at the cursor");
        let changes = count.deferred_changes.extract_if(.., |(position, _)| *position < reached);
        stripes
            .extend(changes.map(|(position, change)| (StripeId::from_position(&position.0), change.value)));

        // The rows within the page are those of an earlier count.
        let [first_id, last_id] = [&start, &reached].map(|bound| StripeId::from_position(&bound.0));
        let has_first_row = start.is_stripe_start() || start == self.range.start;
        for (&stripe_id, counters) in table.stripes.range_mut(first_id..=last_id) {
            if (stripe_id > first_id || has_first_row) && (stripe_id < last_id || !reached.is_stripe_start())
            {
                *counters = UsageCounters::default();
                table.changed_stripes.push(stripe_id);
            }
        }
        count.progress.cursor = (!is_finished).then_some(reached);
        stripes.into_iter().for_each(|(stripe_id, counters)| table.add_counters(stripe_id, counters));
        self.write_count_progress(&self.range.start.clone());
        self.seal_full_proposal();
        if is_finished {
            self.request_quota_checks(context);
        }
        self.advance_count(context);
    }

    /// Stores the progress, if there is any, for the shard that begins at `shard_start`.
    pub(super) fn write_count_progress(&mut self, shard_start: &Position) {
        if let Some(count) = &self.buckets.usage.count {
            let value = codec::encode_stored(&Tagged(&count.progress));
            self.pipeline.open_proposal().1.put_row(&CountProgress::encode_row_key(shard_start), &value);
        }
    }
}
