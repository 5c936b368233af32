//! The request with which a bulk job reads one page of a shard. A node runs it at a low priority.

use serde::{Deserialize, Serialize};

use crate::codec::deserialize_truncated;
use crate::{
    BucketId, CommitStamp, EncodedRecord, ListEntry, Location, MAX_VOLUME_ID_COUNT, Part, Position,
    PositionRange, Timestamp, Uuid, decode_key, estimate_location_bytes,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkScan {
    /// `range.start` selects the shard, which stops at its own end. It is a boundary or a [`BulkPage::reached`].
    pub range: PositionRange,
    /// Whether the caller has asked for the bucket of `range.start` alone.
    pub is_single_bucket: bool,
    pub max_rows: u32,
    pub kind: BulkScanKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkScanKind {
    /// Parts and versions.
    Objects(ObjectFilter),
    /// The garbage that may be collected. `min_age_ms` defaults to the grace period.
    Garbage { min_age_ms: Option<u64> },
    /// Returns `UsagePage`, and ignores `max_rows`. `range.start` must be a boundary.
    Usage,
    /// Returns no rows, and reaches the end of the shard. Requires [`crate::Feature::SafeRestores`].
    Watermark,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectFilter {
    /// Selects the rows with a location on one of these volumes. Empty for all rows.
    #[serde(deserialize_with = "deserialize_truncated::<MAX_VOLUME_ID_COUNT, _, _>")]
    pub volume_ids: Vec<u64>,
    /// Adds all unacknowledged garbage. The shard refuses the scan until the request IDs up to this time have expired.
    pub sealed_at: Option<Timestamp>,
    /// For a backup or an export. With [`crate::Feature::SafeRestores`], a record can then be one of
    /// [`crate::prepend_relocated_bytes`].
    #[serde(default, with = "crate::codec::tagged_only")]
    pub includes_relocated_bytes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkPage {
    /// By position.
    pub rows: Vec<BulkRow>,
    /// Where the next page starts. Above `range.start` and at most `range.end`. It can be among the rows of one key.
    pub reached: Position,
    /// Includes the rows that the filter has omitted.
    pub scanned_count: u64,
    /// For garbage: the buckets of `rows`, or the single one, that the shard knows to be deleted or not to be open.
    pub deleted_bucket_ids: Vec<BucketId>,
    /// For objects: above the stamp of every change that `rows` reflect, and of the start of every hold.
    #[serde(default)]
    pub stamp: CommitStamp,
    /// For a watermark: the highest revision that the shard has assigned, once it is in a recovery epoch.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub last_revision: Option<u64>,
    /// For a watermark: no executed write, other than an import, has a later request ID. It can be in the future.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub latest_request_time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkRow {
    /// Of the key.
    pub position: Position,
    pub content: RowContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowContent {
    Part { upload_id: u64, part: Part },
    Version { is_latest: bool, record: EncodedRecord },
    Garbage { uuid: Uuid, locations: Vec<Location> },
}

impl BulkRow {
    pub fn get_bucket_id(&self) -> BucketId {
        self.position.split().map_or(BucketId(0), |(_, bucket_id, _)| bucket_id)
    }

    /// Returns `None` unless the row is garbage with a valid key.
    pub fn into_garbage_entry(self) -> Option<ListEntry> {
        let RowContent::Garbage { uuid, locations } = self.content else { return None };
        Some(ListEntry::Garbage { key: decode_key(self.position.split()?.2)?, uuid, locations })
    }

    pub fn estimate_size_bytes(&self) -> usize {
        let content_bytes = match &self.content {
            RowContent::Version { record, .. } => record.len(),
            RowContent::Part { part: Part { locations, .. }, .. } | RowContent::Garbage { locations, .. } => {
                estimate_location_bytes(locations)
            }
        };
        size_of::<BulkRow>() + self.position.0.len() + content_bytes
    }
}
