//! What a shard has stored about the passes over one bucket.
//!
//! | Family | Key | Value |
//! |---|---|---|
//! | [`BUCKET_FAMILY`] | the shard's start, `0x00`, bucket ID, `0x00`, `0xF5` | [`Progress`] |
//!
//! A wrong or missing row can delay an expiry or repeat a scan. It never causes an expiry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{BucketId, Position, STRIPE_PREFIX_BYTES};
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use crate::rows::{BUCKET_FAMILY, RowKey, encode_position_key};

/// No other key of the family has these bytes after its stripe prefix.
const ROW_KEY_SUFFIX: [u8; 2] = [0, 0xF5];
/// A pass starts at least this often. That covers rows that no write has announced, as after a recovery.
const MAX_PASS_INTERVAL_MS: u64 = 24 * 3_600_000;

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
    /// Starts a pass if something may be due at `now_ms`. Returns whether one is running.
    pub fn start_due_pass(&mut self, now_ms: u64) -> bool {
        let max_due_ms = now_ms + MAX_PASS_INTERVAL_MS;
        // A time that is far ahead is from clocks that have been corrected since.
        if self.pass.is_none() && !(now_ms + 1..=max_due_ms + MAX_PASS_INTERVAL_MS).contains(&self.due_ms) {
            self.due_ms = self.due_ms.min(now_ms);
            self.pass = Some(Pass { due_ms: max_due_ms, ..Pass::default() });
        }
        self.pass.is_some()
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

/// Includes unapplied changes.
#[derive(Default)]
pub(crate) struct ProgressTable(pub BTreeMap<BucketId, Progress>);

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
            self.0.insert(bucket_id, codec::decode::<Tagged<_>>(value)?.0);
        }
        Ok(true)
    }

    /// Stores or deletes the row of `bucket_id`, for the shard that begins at `shard_start`.
    pub fn write_row(&self, batch: &mut WriteBatchBuilder, shard_start: &Position, bucket_id: BucketId) {
        let key = encode_row_key(shard_start, bucket_id);
        match self.0.get(&bucket_id) {
            Some(progress) => batch.put_row(&key, &codec::encode_stored(&Tagged(progress))),
            None => batch.delete_row(&key),
        }
    }
}
