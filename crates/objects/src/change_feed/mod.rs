//! A shard's log of the changes of its buckets that have a feed, or of all during a backup. [`zonemeta_protocol::ChangeLogRequest`] reads it.
//!
//! | Family | Key | Value |
//! |---|---|---|
//! | `SHARD_FAMILY` | shard ID, [`CHANGE_LOG_SUFFIX`], stamp of the last entry | entries of one proposal |
//! | [`BUCKET_FAMILY`] | the shard's start, `0x00`, `0xF1` | [`LogState`] |

mod reading;
mod recording;
mod trimming;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, Tagged};
use zonemeta_protocol::{
    BucketId, ChangeEncoder, CommitStamp, ParentLog, Position, STRIPE_PREFIX_BYTES, ShardId,
};
use zonemeta_replication::row_keys::{CHANGE_LOG_SUFFIX, encode_shard_key};

pub use self::trimming::ChangeLogBudget;
pub(crate) use self::trimming::compute_expiry_age_ms;
use crate::machine::ObjectMachine;
use crate::rows::{BUCKET_FAMILY, RowKey, encode_position_key};

/// Follows the shard's start in the row key. No other key of the family has these bytes after its stripe prefix.
const STATE_KEY_SUFFIX: [u8; 2] = [0, 0xF1];

/// What changes rarely about the log. The child of a split gets a copy.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct LogState {
    /// Changes below this stamp may be missing.
    start: CommitStamp,
    /// Like `start`, for the changes that only a backup reads. Their removal expires no consumer of a feed.
    unnamed_start: CommitStamp,
    /// Of the latest change that found the log empty. No entry is older.
    first_stamp: CommitStamp,
    /// Above the latest time at which a bucket's feed was turned off.
    interruption_end: CommitStamp,
    /// The retention of the changes below `inherited_end`, whose buckets may be deleted or in another shard by now.
    inherited_retention_s: u64,
    inherited_end: CommitStamp,
    parent: Option<ParentLog>,
}

impl LogState {
    /// Returns the stamp below which the log has no entry.
    fn get_first_retained(&self) -> CommitStamp {
        self.start.max(self.unnamed_start)
    }

    pub fn encode_row_key(start: &Position) -> RowKey {
        encode_position_key(BUCKET_FAMILY, start).into_iter().chain(STATE_KEY_SUFFIX).collect()
    }

    pub fn is_own_row(row_key: &[u8]) -> bool {
        row_key.get(1 + STRIPE_PREFIX_BYTES..).is_some_and(|suffix| suffix.ends_with(&STATE_KEY_SUFFIX))
    }
}

/// The end of the log, including unapplied entries.
#[derive(Default)]
pub(crate) struct LogTail {
    /// Above the stamp of every change that the shard or an ancestor has logged.
    pub end: CommitStamp,
    /// `end` at the machine's creation.
    initial_end: CommitStamp,
    /// The entries of the open proposal that are in no row yet.
    open_row: ChangeEncoder,
    /// Reused for each packed record.
    record_buffer: Vec<u8>,
}

impl LogTail {
    pub fn new(end: CommitStamp) -> LogTail {
        LogTail { end, initial_end: end, ..LogTail::default() }
    }
}

fn encode_log_key(shard_id: ShardId, stamp: CommitStamp) -> Vec<u8> {
    let mut suffix = [CHANGE_LOG_SUFFIX; 9];
    suffix[1..].copy_from_slice(&stamp.0.to_be_bytes());
    encode_shard_key(shard_id, &suffix)
}

impl ObjectMachine {
    /// See [`zonemeta_protocol::ChangeLogPage::era`].
    fn get_log_era(&self) -> u64 {
        let reconciled = &self.buckets.reconciled.value;
        reconciled.shard_era + reconciled.catalog.era
    }

    /// Returns a stamp above every change of the bucket that the shard or an ancestor has logged for its feed.
    fn compute_bucket_log_end(&self, bucket_id: BucketId) -> CommitStamp {
        self.buckets.stored.get_feed_stamps(bucket_id).log_end.max(self.log_tail.initial_end)
    }

    fn write_log_state(&mut self) {
        self.write_log_state_row(&self.range.start.clone(), &self.buckets.log_state.clone());
    }

    fn write_log_state_row(&mut self, shard_start: &Position, state: &LogState) {
        let value = codec::encode_stored(&Tagged(state));
        self.pipeline.open_proposal().1.put_row(&LogState::encode_row_key(shard_start), &value);
    }

    /// Tells the child that begins at `child_start` where its earlier changes are.
    pub(crate) fn link_child_log(&mut self, child_start: &Position) {
        let end = self.log_tail.end;
        if end == CommitStamp::default() && self.buckets.log_state == LogState::default() {
            return;
        }
        self.pin_retention(end);
        let parent = ParentLog { shard_start: self.range.start.clone(), end, era: self.get_log_era() };
        self.write_log_state_row(
            child_start,
            &LogState { parent: Some(parent), ..self.buckets.log_state.clone() },
        );
    }
}
