//! What a shard has stored about the passes over one bucket.
//!
//! | Family | Key | Value |
//! |---|---|---|
//! | [`BUCKET_FAMILY`] | the shard's start, `0x00`, bucket ID, `0x00`, `0xF5` | [`Progress`] |
//!
//! A wrong or missing row can delay an expiry or repeat a scan. It never causes an expiry. A bucket without rows in the
//! shard needs none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{BucketId, Position, STRIPE_PREFIX_BYTES};
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use crate::memory::estimate_tree_bytes;
use crate::rows::{BUCKET_FAMILY, RowKey, encode_position_key};

/// No other key of the family has these bytes after its stripe prefix.
const ROW_KEY_SUFFIX: [u8; 2] = [0, 0xF5];
/// A pass starts at least this often. That covers rows that no write has announced, as after a recovery.
pub(super) const MAX_PASS_INTERVAL_MS: u64 = 24 * 3_600_000;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Progress {
    /// Of the settings whose rules the other fields refer to.
    pub generation: u64,
    /// Nothing is due before this time, or was due before the rules were set.
    pub due_ms: u64,
    pub pass: Option<Pass>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Pass {
    /// The next row key.
    pub cursor: bytes::Bytes,
    /// Like [`Progress::due_ms`], for the rows below `cursor` and those that were written during the pass.
    pub due_ms: u64,
}

impl Progress {
    /// Returns the progress at the start of a pass. `due_ms` is the bound so far, or 0.
    pub fn from_new_pass(generation: u64, due_ms: u64, now_ms: u64) -> Progress {
        let pass = Pass { due_ms: now_ms + MAX_PASS_INTERVAL_MS, ..Pass::default() };
        Progress {
            generation,
            due_ms: if due_ms == 0 { now_ms } else { due_ms.min(now_ms) },
            pass: Some(pass),
        }
    }

    /// Whether a row that is due at `due_ms` lowers a bound.
    pub fn is_lowered_by(&self, due_ms: u64) -> bool {
        due_ms < self.pass.as_ref().map_or(self.due_ms, |pass| pass.due_ms)
    }

    pub fn lower_due_time(&mut self, due_ms: u64) {
        self.due_ms = self.due_ms.min(due_ms);
        self.pass.iter_mut().for_each(|pass| pass.due_ms = pass.due_ms.min(due_ms));
    }
}

/// Steps alternate between the kinds, so that no number of updates delays what is known to be due.
#[derive(Clone, Copy)]
pub(super) enum PassKind {
    /// Its time has come, or it has taken a step.
    Due,
    /// The bucket's rules have changed, or its rows are unknown.
    Precautionary,
}

/// The buckets with a running pass of one kind.
#[derive(Default)]
struct PassQueue {
    bucket_ids: BTreeSet<BucketId>,
    /// The buckets take turns.
    last_id: BucketId,
}

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct ProgressTable {
    entries: BTreeMap<BucketId, Progress>,
    /// The `due_ms` of the entries without a pass, and then of those with one.
    due_times: [BTreeSet<(u64, BucketId)>; 2],
    /// By [`PassKind`].
    queues: [PassQueue; 2],
}

fn encode_row_key(shard_start: &Position, bucket_id: BucketId) -> RowKey {
    let mut key = encode_position_key(BUCKET_FAMILY, shard_start);
    key.extend([0].into_iter().chain(bucket_id.0.to_be_bytes()).chain(ROW_KEY_SUFFIX));
    key
}

impl ProgressTable {
    /// Returns whether the row belongs to this table.
    pub fn load_row(&mut self, shard_start: &Position, key: &[u8], value: &[u8]) -> StorageResult<bool> {
        let suffix = key.get(1 + STRIPE_PREFIX_BYTES..).unwrap_or_default();
        let Some(&id_bytes) = suffix.strip_suffix(&ROW_KEY_SUFFIX).and_then(<[u8]>::last_chunk) else {
            return Ok(false);
        };
        let bucket_id = BucketId(u32::from_be_bytes(id_bytes));
        // A row at another position is that of a failed or lost split.
        if *key == *encode_row_key(shard_start, bucket_id) {
            self.insert_progress(bucket_id, codec::decode::<Tagged<_>>(value)?.0, PassKind::Due);
        }
        Ok(true)
    }

    #[inline]
    pub(super) fn find_progress(&self, bucket_id: BucketId) -> Option<&Progress> {
        self.entries.get(&bucket_id)
    }

    pub(super) fn iter_ids(&self) -> impl Iterator<Item = BucketId> {
        self.entries.keys().copied()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn remove_progress(&mut self, bucket_id: BucketId) -> Option<Progress> {
        let progress = self.entries.remove(&bucket_id)?;
        self.due_times[usize::from(progress.pass.is_some())].remove(&(progress.due_ms, bucket_id));
        self.queues.iter_mut().for_each(|queue| _ = queue.bucket_ids.remove(&bucket_id));
        Some(progress)
    }

    /// `kind` is that of its pass, if it has one.
    pub(super) fn insert_progress(&mut self, bucket_id: BucketId, progress: Progress, kind: PassKind) {
        self.remove_progress(bucket_id);
        self.due_times[usize::from(progress.pass.is_some())].insert((progress.due_ms, bucket_id));
        self.queues[kind as usize].bucket_ids.extend(progress.pass.is_some().then_some(bucket_id));
        self.entries.insert(bucket_id, progress);
    }

    /// Starts a pass over each bucket in which something may be due at `now_ms`.
    pub(super) fn start_due_passes(&mut self, now_ms: u64) {
        let [waiting, _] = &self.due_times;
        // A time that is far ahead is from clocks that have been corrected since.
        let far_ahead = waiting.range((now_ms + 2 * MAX_PASS_INTERVAL_MS + 1, BucketId(0))..);
        for (due_ms, bucket_id) in
            Vec::from_iter(waiting.range(..(now_ms + 1, BucketId(0))).chain(far_ahead).copied())
        {
            let progress = Progress::from_new_pass(self.entries[&bucket_id].generation, due_ms, now_ms);
            self.insert_progress(bucket_id, progress, PassKind::Due);
        }
    }

    /// Returns the earliest `due_ms` among the buckets with a running pass.
    pub(super) fn find_running_due_ms(&self) -> Option<u64> {
        self.due_times[1].first().map(|&(due_ms, _)| due_ms)
    }

    /// Iterates over the buckets with a running pass of `kind`, in the order of their turns.
    pub(super) fn iter_running_ids(&self, kind: PassKind) -> impl Iterator<Item = BucketId> {
        let PassQueue { bucket_ids, last_id } = &self.queues[kind as usize];
        bucket_ids
            .range((Bound::Excluded(last_id), Bound::Unbounded))
            .chain(bucket_ids.range(..=last_id))
            .copied()
    }

    pub(super) fn record_turn(&mut self, kind: PassKind, bucket_id: BucketId) {
        self.queues[kind as usize].last_id = bucket_id;
    }

    pub fn estimate_size_bytes(&self) -> usize {
        estimate_tree_bytes(&self.entries) + 2 * self.entries.len() * size_of::<(u64, BucketId)>()
    }

    /// Stores or deletes the row of `bucket_id`, for the shard that begins at `shard_start`.
    pub fn write_row(&self, batch: &mut WriteBatchBuilder, shard_start: &Position, bucket_id: BucketId) {
        let key = encode_row_key(shard_start, bucket_id);
        match self.entries.get(&bucket_id) {
            Some(progress) => batch.put_row(&key, &codec::encode_stored(&Tagged(progress))),
            None => batch.delete_row(&key),
        }
    }
}
