//! Reading the change feed.

use serde::{Deserialize, Serialize};

use super::properties::OperationMemory;
use crate::limits::{MAX_PAGE_ENTRIES, validate_range};
use crate::{BucketId, Error, Record, Timestamp};

pub const MAX_CHANGE_WAIT_MS: u32 = 60_000;
pub const MAX_CURSOR_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadChanges {
    pub partition: String,
    /// Of an earlier page of `partition`.
    pub cursor: Option<String>,
    /// The lowest `committed_at` to return. Without it and `cursor`, reading starts at the oldest retained change.
    pub start_time: Option<Timestamp>,
    /// From 0 to 1,000. Defaults to 1,000. With 0, the cursor advances to the next change.
    pub max_changes: Option<u32>,
    /// How long to wait for a first change. The operation's timeout limits it.
    pub wait_ms: u32,
    /// For a backup: a [`crate::HoldKind::Backup`] hold. The page then also has the changes of buckets without a feed, whose
    /// `bucket` is [`crate::UNNAMED_BUCKET`]. `start_time` defaults to the start of the hold.
    pub hold_id: Option<u64>,
}

impl ReadChanges {
    pub(super) fn validate(&self) -> Result<(), Error> {
        if let (Some(_), Some(start_time)) = (&self.cursor, self.start_time) {
            return Err(Error::invalid_argument(format!(
                "start_time is {start_time}, and cursor is set too; expected at most one of them"
            )));
        }
        validate_range("partition length in bytes", self.partition.len(), 1, MAX_CURSOR_BYTES)?;
        let cursor_bytes = self.cursor.as_ref().map_or(1, String::len);
        validate_range("cursor length in bytes", cursor_bytes, 1, MAX_CURSOR_BYTES)?;
        validate_range("wait_ms", self.wait_ms, 0, MAX_CHANGE_WAIT_MS)?;
        validate_range("max_changes", self.max_changes.unwrap_or(0), 0, MAX_PAGE_ENTRIES)
    }

    pub(super) fn estimate_memory(&self) -> OperationMemory {
        let request_bytes = self.partition.len() + self.cursor.as_ref().map_or(0, String::len);
        let has_changes = self.max_changes != Some(0);
        let result = if has_changes { OperationMemory::CONTENT_PAGE } else { OperationMemory::STRIPE_CALLS };
        // A read that waits is charged for the changes that it receives.
        let typical_result_bytes = if self.wait_ms > 0 { 0 } else { result.typical_result_bytes };
        OperationMemory { request_bytes, typical_result_bytes, ..result }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeType {
    /// A put, the completion of an upload, or the import of a version.
    Put,
    /// The delete of the current record, or a new delete marker.
    Delete,
    DeleteVersion,
    /// Also the import of a later revision of a version.
    Relocate,
    UpdateMetadata,
}

impl ChangeType {
    pub fn as_str(self) -> &'static str {
        match self {
            ChangeType::Put => "put",
            ChangeType::Delete => "delete",
            ChangeType::DeleteVersion => "delete_version",
            ChangeType::Relocate => "relocate",
            ChangeType::UpdateMetadata => "update_metadata",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub bucket: String,
    /// Higher for a later bucket of the same name. Within one partition, its changes follow those of the earlier one.
    pub bucket_id: BucketId,
    pub key: String,
    pub change_type: ChangeType,
    /// The version that was added, revised or deleted. For `Delete`, the one that the delete returned.
    pub version: u64,
    pub committed_at: Timestamp,
    /// The version after the change. `None` for `Delete` and `DeleteVersion`.
    pub record: Option<Record>,
    /// Of `version`, also if that has no record.
    pub modified_at: Timestamp,
    /// Likewise. An imported delete marker can have one above its version.
    pub revision: u64,
    /// Whether `version` is the key's latest after the change.
    pub is_latest: bool,
    pub is_delete_marker: bool,
    /// The version that a `Put` or a `Delete` has removed, because the bucket has no versioning.
    pub replaced_version: Option<u64>,
    /// The earlier version that a `DeleteVersion` has made the current record.
    pub promoted_record: Option<Box<Record>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePage {
    /// In commit order for each key.
    pub changes: Vec<Change>,
    pub cursor: String,
    /// This page and the earlier ones hold every change of the partition with a `committed_at` up to this time.
    pub resolved_time: Timestamp,
    /// For a backup: once `resolved_time` reaches this, every write that was acknowledged before the call has been returned.
    /// A shard's commit clock can be ahead, so no other clock shows that. `u64::MAX` if it is unknown.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub backlog_end: Timestamp,
    /// For a backup: the highest [`crate::BulkPage::latest_request_time`] of the shards that have answered.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub latest_request_time: Timestamp,
}
