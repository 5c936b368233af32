//! A shard's part in bucket deletion (safety rule 11).

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{BucketId, BucketLayout, BucketState, PositionRange, Reply, ShardId, codec};
use zonemeta_replication::row_keys::encode_shard_key;
use zonemeta_replication::{MachineContext, Ticket};
use zonemeta_storage::{RowReader, ScanStep, StorageResult};

use crate::machine::{ObjectMachine, ReadResult, start_read};
use crate::pipeline::{Sequenced, Waiter};
use crate::rows::{RECORD_FAMILY, encode_position_key};

/// The first byte of the suffix of a bucket's row in the shard family. The bucket ID follows.
const BUCKET_ROW_KIND: u8 = 0;

/// Ordered by precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BucketStatus {
    pub attempt: u64,
    pub state: BucketState,
}

impl BucketStatus {
    const INITIAL: BucketStatus = BucketStatus { attempt: 0, state: BucketState::Open };

    fn into_reply(self, is_empty: bool, version_counter: u64) -> Reply {
        Reply::BucketState { attempt: self.attempt, state: self.state, is_empty, version_counter }
    }
}

/// The latest status, applied or not, of each bucket whose deletion was ever attempted.
#[derive(Default)]
pub(crate) struct BucketTable(FxHashMap<BucketId, Sequenced<BucketStatus>>);

impl BucketTable {
    pub fn load_rows(reader: &dyn RowReader, shard_id: ShardId) -> StorageResult<BucketTable> {
        let [start, end] =
            [BUCKET_ROW_KIND, BUCKET_ROW_KIND + 1].map(|kind| encode_shard_key(shard_id, &[kind]));
        let mut rows = Vec::new();
        reader.scan_fully(&start, &end, &mut |_, value| {
            rows.push(
                codec::decode(value).map(|(bucket_id, status)| (bucket_id, Sequenced::from_applied(status))),
            );
            ScanStep::Continue
        })?;
        Ok(BucketTable(rows.into_iter().collect::<Result<_, _>>()?))
    }

    pub fn get_status(&self, bucket_id: BucketId) -> Sequenced<BucketStatus> {
        self.0.get(&bucket_id).copied().unwrap_or(Sequenced::from_applied(BucketStatus::INITIAL))
    }
}

pub(crate) struct EmptinessCheck {
    ticket: Ticket,
    layout: BucketLayout,
    /// The status that was applied when the check started.
    status: BucketStatus,
    is_empty: bool,
}

impl ObjectMachine {
    /// Reads ignore a tombstone that is still in flight: the bucket is empty and still exists.
    pub(crate) fn is_deletion_applied(&self, bucket_id: BucketId) -> bool {
        let status = self.buckets.get_status(bucket_id);
        status.value.state == BucketState::Deleted && status.sequence <= self.pipeline.get_applied_sequence()
    }

    pub(crate) fn set_bucket_status(&mut self, bucket_id: BucketId, status: BucketStatus) {
        let current = self.buckets.get_status(bucket_id).value;
        if current.state != BucketState::Deleted && status > current {
            let suffix = [&[BUCKET_ROW_KIND][..], &bucket_id.0.to_be_bytes()].concat();
            let (sequence, batch) = self.pipeline.open_proposal();
            batch.put_row(&encode_shard_key(self.shard_id, &suffix), &codec::encode(&(bucket_id, status)));
            self.buckets.0.insert(bucket_id, Sequenced { value: status, sequence });
            self.seal_full_proposal();
        }
    }

    /// Answers with the bucket's status once that is applied. Every write that a fence did not reject is
    /// applied by then, so the emptiness check sees it and the version counter includes it.
    pub(crate) fn report_bucket(
        &mut self,
        context: &mut MachineContext<'_>,
        ticket: Ticket,
        layout: BucketLayout,
    ) {
        let Sequenced { value: status, sequence } = self.buckets.get_status(layout.bucket_id);
        if let Some(waiters) = self.pipeline.find_waiters(sequence) {
            waiters.push(Waiter::BucketReport(ticket, layout));
        } else if status.state == BucketState::Open {
            context.effects.responses.push((ticket, Ok(status.into_reply(false, self.version_counter))));
        } else {
            let range = self.range.clone();
            start_read(context, move |reader| {
                let is_empty = is_bucket_empty(reader, layout, &range)?;
                Ok(ReadResult::Emptiness(EmptinessCheck { ticket, layout, status, is_empty }))
            });
        }
    }

    pub(crate) fn handle_emptiness(&mut self, context: &mut MachineContext<'_>, check: EmptinessCheck) {
        if self.buckets.get_status(check.layout.bucket_id).value == check.status {
            let reply = check.status.into_reply(check.is_empty, self.version_counter);
            context.effects.responses.push((check.ticket, Ok(reply)));
        } else {
            // The bucket may have accepted writes during the check.
            self.report_bucket(context, check.ticket, check.layout);
        }
    }
}

fn is_bucket_empty(
    reader: &dyn RowReader,
    layout: BucketLayout,
    shard_range: &PositionRange,
) -> StorageResult<bool> {
    for range in layout.iter_stripe_ranges().filter_map(|stripe| stripe.intersect(shard_range)) {
        let [start, end] = [range.start, range.end].map(|bound| encode_position_key(RECORD_FAMILY, &bound));
        if !reader.scan_fully(&start, &end, &mut |_, _| ScanStep::Stop)? {
            return Ok(false);
        }
    }
    Ok(true)
}
