//! A shard's log of changes: its entries, and the request that reads them.
//!
//! Each shard has one log for all its buckets, ordered by [`CommitStamp`]. A split leaves the log with the parent, and the
//! child continues with higher stamps. One stamp therefore tells how far a range of positions has been read, whichever
//! shards have held it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::limits::{MAX_PAGE_ENTRIES, validate_range};
use crate::packed_record::serialize_bytes;
use crate::{
    BucketId, Change, ChangeType, Error, PackedRecord, Position, PositionRange, Record, STRIPE_PREFIX_BYTES,
    Timestamp, decode_key,
};

/// The highest [`ChangeLogRequest::max_bytes`].
pub const MAX_CHANGE_PAGE_BYTES: u32 = 2 << 20;

/// The [`LoggedChange::bucket`] of a change that is logged only for a backup. Shards know no name of a bucket without a feed.
pub const UNNAMED_BUCKET: &str = "*";

const NANOSECONDS_PER_MS: u64 = 1_000_000;

/// Nanoseconds since the Unix epoch on a shard's replicated clock. No two changes in one log have the same stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitStamp(pub u64);

impl CommitStamp {
    /// Saturates in the year 2262, which leaves half of the stamps for later changes.
    pub fn from_time(time: Timestamp) -> CommitStamp {
        CommitStamp(time.0.saturating_mul(NANOSECONDS_PER_MS).min(u64::MAX / 2))
    }

    pub fn to_time(self) -> Timestamp {
        Timestamp(self.0 / NANOSECONDS_PER_MS)
    }

    pub fn get_successor(self) -> CommitStamp {
        CommitStamp(self.0.saturating_add(1))
    }

    /// Saturates at zero.
    pub fn subtract_ms(self, duration_ms: u64) -> CommitStamp {
        CommitStamp(self.0.saturating_sub(duration_ms.saturating_mul(NANOSECONDS_PER_MS)))
    }
}

/// Since when a shard has recorded all changes of a bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedStart {
    pub stamp: CommitStamp,
    /// Whether the bucket had no earlier write.
    pub is_creation: bool,
}

/// Returns `ChangeLog`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ChangeLogRequest {
    /// Unless `ancestor` is set, `range.start` selects the shard, which stops at its own end.
    pub range: PositionRange,
    /// `None` for all buckets.
    pub bucket_id: Option<BucketId>,
    /// The lowest stamp to return.
    pub start: CommitStamp,
    /// Whether to start after the latest gap, instead of reporting it.
    pub skips_gaps: bool,
    /// The [`ChangeLogPage::era`] of the previous page.
    pub era: Option<u64>,
    /// With 0, the reader still advances to the next change.
    pub max_changes: u32,
    /// Limits the memory of the decoded changes.
    pub max_bytes: u32,
    /// Whether the first change may exceed `max_bytes`.
    pub allows_large_change: bool,
    pub ancestor: Option<AncestorRead>,
    /// See [`crate::ReadChanges::hold_id`].
    pub hold_id: Option<u64>,
}

impl ChangeLogRequest {
    pub fn validate(&self) -> Result<(), Error> {
        validate_range("max_changes", self.max_changes, 0, MAX_PAGE_ENTRIES)?;
        validate_range("max_bytes", self.max_bytes, 0, MAX_CHANGE_PAGE_BYTES)?;
        [&self.range.start, &self.range.end].iter().try_for_each(|bound| {
            validate_range(
                "length of a bound of range in bytes",
                bound.0.len(),
                0,
                Position::MAX_BOUNDARY_BYTES,
            )
        })
    }

    /// Returns the position that selects the shard.
    pub fn get_position(&self) -> &Position {
        self.ancestor.as_ref().map_or(&self.range.start, |ancestor| &ancestor.log.shard_start)
    }
}

/// The log of the shard from which another has split off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentLog {
    /// A shard's start never changes.
    pub shard_start: Position,
    /// Above the stamp of every change before the split.
    pub end: CommitStamp,
    /// The parent's [`ChangeLogPage::era`] at the split.
    pub era: u64,
}

/// What the shard that holds a range tells the shard that has logged its earlier changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AncestorRead {
    pub log: ParentLog,
    /// The bucket's changes below this stamp have expired.
    pub expiry_stamp: CommitStamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeLogReply {
    Page(ChangeLogPage),
    /// The next changes precede a split. This request reads them.
    Redirect(ChangeLogRequest),
    Gap(ChangeGap),
}

/// Why a shard cannot return all changes from [`ChangeLogRequest::start`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeGap {
    /// Changes below this stamp have exceeded the retention or the disk share, or precede a recovery.
    Removed(CommitStamp),
    Recovered,
    /// A feed was off before this stamp, or was turned off at it.
    Interrupted(CommitStamp),
    Disabled,
    /// The shard has no backup hold with [`ChangeLogRequest::hold_id`].
    HoldEnded,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLogPage {
    /// The output of a [`ChangeEncoder`].
    pub changes: Bytes,
    /// `changes` holds every selected change from the request's start up to this stamp, exclusive. Every later commit has
    /// at least this stamp.
    pub end: CommitStamp,
    /// The end of the part of the request's range that this page covers.
    pub range_end: Position,
    /// Increases with each recovery of the shard that holds the range, and with each of the controller.
    pub era: u64,
    /// Whether no applied change follows.
    pub is_caught_up: bool,
    /// Whether no change will ever follow, because the bucket is deleted.
    pub is_finished: bool,
    /// For a backup: above the stamp of every applied change. `None` from an ancestor, and from release 0.4.0.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub applied_end: Option<CommitStamp>,
    /// For a backup: see [`crate::BulkPage::latest_request_time`].
    #[serde(default, with = "crate::codec::tagged_only")]
    pub latest_request_time: crate::Timestamp,
}

/// An entry of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedChange<'a> {
    /// Encoded as the difference to the previous entry's.
    pub stamp: CommitStamp,
    /// Encoded as empty if it equals the previous entry's.
    pub bucket: &'a str,
    #[serde(serialize_with = "serialize_bytes")]
    pub position: &'a [u8],
    pub change_type: ChangeType,
    pub is_latest: bool,
    pub is_delete_marker: bool,
    pub replaced_version: Option<u64>,
    /// A [`PackedRecord`]. It has no content if the change deletes.
    #[serde(serialize_with = "serialize_bytes")]
    pub record: &'a [u8],
    /// A [`PackedRecord`], or empty.
    #[serde(serialize_with = "serialize_bytes")]
    pub promoted_record: &'a [u8],
}

crate::declare_stored_types!("change-log", [LoggedChange<'_>], nested_enums = [ChangeType]);

impl LoggedChange<'_> {
    /// Estimates the memory of the result of [`LoggedChange::decode_change`].
    pub fn estimate_decoded_bytes(&self) -> Result<usize, DecodeError> {
        let record = if self.promoted_record.is_empty() { self.record } else { self.promoted_record };
        let content_bytes = PackedRecord::parse_bytes(record)?.estimate_content_bytes()?;
        Ok(size_of::<Change>() + self.bucket.len() + self.position.len() + content_bytes)
    }

    pub fn decode_change(&self) -> Result<Change, DecodeError> {
        let describe_error = || codec::describe_error::<Change>("the position has no UTF-8 key");
        let (&[_, _, id_bytes @ ..], key) =
            self.position.split_first_chunk::<STRIPE_PREFIX_BYTES>().ok_or_else(describe_error)?;
        let packed = PackedRecord::parse_bytes(self.record)?;
        let promoted_record =
            (!self.promoted_record.is_empty()).then(|| Record::unpack_bytes(self.promoted_record));
        Ok(Change {
            bucket: self.bucket.to_owned(),
            bucket_id: BucketId(u32::from_be_bytes(id_bytes)),
            key: decode_key(key).ok_or_else(describe_error)?,
            change_type: self.change_type,
            version: packed.stamp.version,
            committed_at: self.stamp.to_time(),
            record: (!packed.is_delete_marker()).then(|| Record::unpack_bytes(self.record)).transpose()?,
            modified_at: packed.stamp.modified_at,
            revision: packed.stamp.revision,
            is_latest: self.is_latest,
            is_delete_marker: self.is_delete_marker,
            replaced_version: self.replaced_version,
            promoted_record: promoted_record.transpose()?.map(Box::new),
        })
    }
}

/// Concatenates entries with ascending stamps.
#[derive(Default)]
pub struct ChangeEncoder {
    bytes: Vec<u8>,
    last_stamp: CommitStamp,
    last_bucket: String,
}

impl ChangeEncoder {
    pub fn append_change(&mut self, mut change: LoggedChange<'_>) {
        let previous_stamp = std::mem::replace(&mut self.last_stamp, change.stamp);
        change.stamp.0 -= previous_stamp.0;
        if change.bucket == self.last_bucket {
            change.bucket = "";
        } else {
            change.bucket.clone_into(&mut self.last_bucket);
        }
        codec::encode_stored_into(&change, &mut self.bytes);
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }

    /// Keeps the allocations.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last_bucket.clear();
        self.last_stamp = CommitStamp::default();
    }
}

/// Iterates over the output of a [`ChangeEncoder`]. Ends after the first error.
pub fn iter_logged_changes(mut bytes: &[u8]) -> impl Iterator<Item = Result<LoggedChange<'_>, DecodeError>> {
    let (mut stamp, mut bucket) = (CommitStamp::default(), "");
    std::iter::from_fn(move || {
        let remainder = std::mem::take(&mut bytes);
        (!remainder.is_empty()).then(|| {
            let change: LoggedChange<'_>;
            (change, bytes) = codec::decode_prefix(remainder)?;
            stamp.0 = stamp.0.saturating_add(change.stamp.0);
            bucket = if change.bucket.is_empty() { bucket } else { change.bucket };
            Ok(LoggedChange { stamp, bucket, ..change })
        })
    })
}
