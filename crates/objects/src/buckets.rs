//! A shard's part in bucket deletion (safety rule 11).
//!
//! A bucket's status has a row at the start of each part of a stripe that the shard holds. A split within a stripe
//! adds one row, so each child inherits exactly the statuses of its own buckets.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    BucketId, BucketLayout, BucketState, ERA_SHIFT, PROBE_ATTEMPT, Position, PositionRange, Rejection, Reply,
    codec,
};
use zonemeta_replication::{MachineContext, ReplyId};
use zonemeta_storage::{RowReader, ScanStep, StorageResult, WriteBatchBuilder};

use crate::machine::{ObjectMachine, ReadResult, start_request_read};
use crate::pipeline::{Sequenced, Waiter};
use crate::reconciliation::ReconciledState;
use crate::rows::{
    BUCKET_FAMILY, RECORD_FAMILY, UPLOAD_FAMILY, VERSION_FAMILY, encode_position_key, visit_rows,
};
use crate::tombstone_retention::{self, RetentionTable};

/// Ordered by precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BucketStatus {
    pub attempt: u64,
    pub state: BucketState,
}

impl BucketStatus {
    const INITIAL: BucketStatus = BucketStatus { attempt: 0, state: BucketState::Open };
}

#[derive(Default)]
pub(crate) struct BucketTable {
    /// The latest status, applied or not, of each bucket whose deletion was ever attempted.
    statuses: FxHashMap<BucketId, Sequenced<BucketStatus>>,
    pub retention: RetentionTable,
    pub reconciled: Sequenced<ReconciledState>,
}

impl BucketTable {
    pub fn load_rows(reader: &dyn RowReader, range: &PositionRange) -> StorageResult<BucketTable> {
        let [start, end] = [&range.start, &range.end].map(|bound| encode_position_key(BUCKET_FAMILY, bound));
        let mut table = BucketTable::default();
        let mut reconciled = ReconciledState::default();
        visit_rows(reader, &start, &end, |key, value| {
            if ReconciledState::is_own_row(key) {
                // A row at another position is that of a failed or lost split.
                if *key == *ReconciledState::encode_row_key(&range.start) {
                    reconciled = codec::decode(value)?;
                }
            } else if RetentionTable::is_own_row(key) {
                table.retention.load_row(value)?;
            } else {
                // A row that was added for a split that then failed is never updated.
                let (bucket_id, status): (BucketId, BucketStatus) = codec::decode(value)?;
                let latest = status.max(table.get_status(bucket_id).value);
                table.statuses.insert(bucket_id, Sequenced::from_applied(latest));
            }
            Ok(true)
        })?;
        table.remove_void_statuses(reconciled.catalog.era);
        table.reconciled.value = reconciled;
        Ok(table)
    }

    /// Removes the statuses that controllers before `catalog_era` have set. Their rows remain.
    pub fn remove_void_statuses(&mut self, catalog_era: u64) {
        self.statuses.retain(|_, status| status.value.attempt >> ERA_SHIFT >= catalog_era);
    }

    pub fn get_status(&self, bucket_id: BucketId) -> Sequenced<BucketStatus> {
        let Sequenced { value: reconciled, sequence } = &self.reconciled;
        if reconciled.is_dead(bucket_id) {
            let value = BucketStatus { attempt: 0, state: BucketState::Deleted };
            return Sequenced { value, sequence: *sequence };
        }
        self.get_stored_status(bucket_id)
    }

    fn get_stored_status(&self, bucket_id: BucketId) -> Sequenced<BucketStatus> {
        self.statuses.get(&bucket_id).copied().unwrap_or(Sequenced::from_applied(BucketStatus::INITIAL))
    }
}

pub(crate) struct EmptinessCheck {
    reply_id: ReplyId,
    layout: BucketLayout,
    /// The status that was applied when the check started.
    status: BucketStatus,
    is_empty: bool,
}

impl ObjectMachine {
    /// Reads ignore a tombstone that is still in flight: the bucket is empty and still exists. A reconciliation in flight
    /// counts, because the catalog has committed its deletions. Their names may have other buckets, and a recovered shard
    /// may have records whose deletes it has lost.
    pub(crate) fn is_deletion_applied(&self, bucket_id: BucketId) -> bool {
        let status = self.buckets.get_status(bucket_id);
        status.value.state == BucketState::Deleted
            && status.sequence <= self.pipeline.get_applied_sequence().max(self.buckets.reconciled.sequence)
    }

    /// A recovered shard serves no read during a deletion. The attempt may have found the shard empty before the recovery
    /// lost the delete of a record, and can still be decided on that result. That applies only once the shard is
    /// reconciled, because nothing else removes a fence whose end the recovery has lost.
    pub(crate) fn find_read_rejection(&self, bucket_id: BucketId) -> Option<Rejection> {
        if self.is_deletion_applied(bucket_id) {
            return Some(Rejection::BucketDeleted);
        }
        (self.buckets.reconciled.value.shard_era > 0
            && self.buckets.get_status(bucket_id).value.state != BucketState::Open)
            .then_some(Rejection::BucketFenced)
    }

    pub(crate) fn set_bucket_status(&mut self, layout: BucketLayout, status: BucketStatus) {
        if status.attempt >> ERA_SHIFT >= self.buckets.reconciled.value.catalog.era {
            self.raise_bucket_status(layout, status);
        }
    }

    pub(crate) fn raise_bucket_status(&mut self, layout: BucketLayout, status: BucketStatus) {
        let bucket_id = layout.bucket_id;
        let current = self.buckets.get_stored_status(bucket_id).value;
        if current.state != BucketState::Deleted && status > current {
            let (sequence, batch) = self.pipeline.open_proposal();
            let value = codec::encode_stored(&(bucket_id, status));
            for part in layout.iter_stripe_ranges().filter_map(|stripe| stripe.intersect(&self.range)) {
                batch.put_row(&encode_position_key(BUCKET_FAMILY, &part.start), &value);
            }
            self.buckets.statuses.insert(bucket_id, Sequenced { value: status, sequence });
            if status.state == BucketState::Deleted {
                self.schedule_tombstone_purge(layout);
            }
            self.seal_full_proposal();
        }
    }

    /// Gives a child that starts at `start` the status of the stripe that the split divides.
    pub(crate) fn copy_bucket_status(&mut self, start: &Position) {
        let Some((_, bucket_id, _)) = start.split() else { return };
        let status = self.buckets.get_stored_status(bucket_id).value;
        if status != BucketStatus::INITIAL {
            let key = encode_position_key(BUCKET_FAMILY, start);
            self.pipeline.open_proposal().1.put_row(&key, &codec::encode_stored(&(bucket_id, status)));
        }
    }

    fn build_bucket_reply(
        &self,
        layout: BucketLayout,
        BucketStatus { attempt, state }: BucketStatus,
        is_empty: bool,
    ) -> Reply {
        let version_counter = self.compute_reported_counter(layout);
        let shard_end = self.range.end.clone();
        Reply::BucketState { attempt, state, is_empty, version_counter, shard_end }
    }

    /// Answers with the bucket's status once that is applied. Every write that a fence did not reject is
    /// applied by then, so the emptiness check sees it and the version counter includes it.
    pub(crate) fn report_bucket(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        layout: BucketLayout,
    ) {
        let Sequenced { value: status, sequence } = self.buckets.get_status(layout.bucket_id);
        if let Some(waiters) = self.pipeline.find_waiters(sequence) {
            waiters.push(Waiter::BucketReport(reply_id, layout));
        } else if status.state == BucketState::Open {
            context.effects.responses.push((reply_id, Ok(self.build_bucket_reply(layout, status, false))));
        } else {
            let range = self.range.clone();
            start_request_read(context, reply_id, move |reader| {
                let is_empty = is_bucket_empty(reader, layout, &range)?;
                Ok(ReadResult::Emptiness(EmptinessCheck { reply_id, layout, status, is_empty }))
            });
        }
    }

    /// Checks the applied rows without a fence, so only a row that it finds proves anything.
    pub(crate) fn probe_bucket(
        &self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        layout: BucketLayout,
    ) {
        let range = self.range.clone();
        let job = self.memory.build_reply_job(reply_id, move |reader| {
            let (state, is_empty) = (BucketState::Fenced, is_bucket_empty(reader, layout, &range)?);
            Ok(Reply::BucketState {
                attempt: PROBE_ATTEMPT,
                state,
                is_empty,
                version_counter: 0,
                shard_end: range.end.clone(),
            })
        });
        start_request_read(context, reply_id, job);
    }

    pub(crate) fn handle_emptiness(&mut self, context: &mut MachineContext<'_>, check: EmptinessCheck) {
        if self.buckets.get_status(check.layout.bucket_id).value == check.status {
            let reply = self.build_bucket_reply(check.layout, check.status, check.is_empty);
            context.effects.responses.push((check.reply_id, Ok(reply)));
        } else {
            // The bucket may have accepted writes during the check.
            self.report_bucket(context, check.reply_id, check.layout);
        }
    }
}

/// Adds to `builder` the rows that a leader writes before a split at `child_start`, for a recovery that repeats the split.
pub fn copy_stripe_rows(
    reader: &dyn RowReader,
    parent_start: &Position,
    child_start: &Position,
    builder: &mut WriteBatchBuilder,
) -> StorageResult<()> {
    let Some((slot, bucket_id, _)) = child_start.split() else { return Ok(()) };
    let part_start = Position::new(slot, bucket_id, &[]).max(parent_start.clone());
    for suffix in [&[][..], &[tombstone_retention::ROW_KEY_SUFFIX]] {
        let [source_key, target_key] = [&part_start, child_start]
            .map(|start| [&encode_position_key(BUCKET_FAMILY, start), suffix].concat());
        reader.get(&source_key)?.inspect(|value| builder.put_row(&target_key, value));
    }
    Ok(())
}

/// Old versions, delete markers and open uploads count. Garbage does not: it outlives the bucket.
fn is_bucket_empty(
    reader: &dyn RowReader,
    layout: BucketLayout,
    shard_range: &PositionRange,
) -> StorageResult<bool> {
    for range in layout.iter_stripe_ranges().filter_map(|stripe| stripe.intersect(shard_range)) {
        for family in [RECORD_FAMILY, VERSION_FAMILY, UPLOAD_FAMILY] {
            let [start, end] = [&range.start, &range.end].map(|bound| encode_position_key(family, bound));
            if !reader.scan_fully(&start, &end, &mut |_, _| ScanStep::Stop)? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
