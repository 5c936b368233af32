//! The requests that the leader of a shard serves.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::deserialize_truncated;
use crate::limits::MAX_FILTERED_LOCATION_COUNT;
use crate::{
    BucketLayout, BucketSignature, BucketState, Condition, ControlRequest, ListEntry, Location, Mutation,
    Position, PositionRange, Reconfiguration, RequestFences, ScanKind, Uuid, WriteFailure,
    estimate_location_bytes,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRequest {
    pub position: Position,
    pub uuid: Uuid,
    pub condition: Condition,
    pub mutation: Mutation,
    /// [`crate::BucketInfo::version_base`] of the bucket in `position`. Deduplication ignores it.
    pub version_base: u64,
    /// [`crate::BucketInfo::is_versioned`] of that bucket.
    pub is_versioned: bool,
    /// [`crate::CatalogEntry::signature`]. A deleted bucket executes no write, and ignores it.
    pub signature: BucketSignature,
    /// Whether a deleted bucket of the name can have held the imported version or its bytes. A client of 0.2.0 sets it
    /// after any deleted bucket.
    pub is_recreated: bool,
    /// [`crate::BucketInfo::created_at`] in Unix seconds for an import, and 0 otherwise.
    pub bucket_created_at_s: u32,
}

/// What happened to the write with a given request ID. Every value is final until it becomes `Expired`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOutcome {
    /// A write to an upload changes no record: `version` is the upload ID and `revision` is 0.
    Committed {
        version: u64,
        revision: u64,
    },
    PreconditionFailed,
    /// An outcome lookup fenced the request ID.
    Aborted,
    Expired,
    Failed(WriteFailure),
    /// Like `Committed`, for the delete of a version that was a delete marker.
    MarkerDeleted {
        version: u64,
    },
}

impl WriteOutcome {
    /// Returns the outcome as wire version 6 has it.
    #[inline]
    pub fn omit_marker(self) -> WriteOutcome {
        match self {
            WriteOutcome::MarkerDeleted { version } => WriteOutcome::Committed { version, revision: version },
            outcome => outcome,
        }
    }

    /// For `#[serde(serialize_with)]` in a message. Only its tagged form has `MarkerDeleted`.
    #[inline]
    pub(crate) fn serialize_reply<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if matches!(self, WriteOutcome::MarkerDeleted { .. })
            && !crate::codec::has_names(serializer.is_human_readable())
        {
            crate::codec::request_tagging();
            return self.omit_marker().serialize(serializer);
        }
        self.serialize(serializer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanRequest {
    /// Within one stripe. `range.start` selects the shard, which stops at its own end.
    pub range: PositionRange,
    /// The length of the listing's prefix in bytes. The delimiter is sought after it.
    pub prefix_length: u16,
    /// Empty for none.
    pub delimiter: String,
    /// At least 1.
    pub max_entries: u32,
    /// The scan ends before the entry whose locations and metadata would exceed this much memory. Only with
    /// [`crate::limits::MAX_SCAN_CONTENT_BYTES`] is the first entry returned whatever its size.
    pub max_content_bytes: u32,
    pub kind: ScanKind,
}

/// A read of one key, other than of its current record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyQuery {
    /// Returns `Record`, which is absent for a delete marker.
    Version(u64),
    /// Returns `Parts`.
    Parts { upload_id: u64, start_after_part_number: u32, max_parts: u32 },
    /// Returns `Locations`: the bytes of `locations` that the key neither references nor has released within
    /// `min_age_ms`, which defaults to the grace period. Also served for a deleted bucket.
    /// Returns `Done` if the key references too many extents of them, or a restore can still put them.
    FilterGarbage {
        #[serde(deserialize_with = "deserialize_truncated::<MAX_FILTERED_LOCATION_COUNT, _, _>")]
        locations: Vec<Location>,
        min_age_ms: Option<u64>,
    },
    /// Returns `Record` or `DeleteMarker`, for a version or else for the latest.
    RecordOrMarker(Option<u64>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanResponse {
    /// In key order.
    pub entries: Vec<ListEntry>,
    /// `entries` accounts for every object from `range.start` up to this position, exclusive. It is at most
    /// `range.end`, and past all keys of a common prefix that `entries` contains.
    pub reached: Position,
    /// Whether `max_content_bytes` ended the scan. Only then can `reached` be `range.start`.
    pub is_size_limited: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardRequest {
    /// Returns `Record`.
    Get {
        position: Position,
    },
    /// Returns `Outcome`.
    Write(WriteRequest),
    /// Returns `Outcome`, after fencing `uuid` if it has none.
    GetOutcome {
        position: Position,
        uuid: Uuid,
    },
    /// Returns `Scan`.
    Scan(ScanRequest),
    Query {
        position: Position,
        query: KeyQuery,
    },
    /// Returns `Done`, whether or not the entry exists.
    AcknowledgeGarbage {
        position: Position,
        uuid: Uuid,
    },
    /// The form of `Bucket` that 0.3.0 knows.
    SetBucketState {
        position: Position,
        layout: BucketLayout,
        attempt: u64,
        state: BucketState,
    },
    /// Returns `Control`. Only for [`crate::ShardId::CONTROLLER`].
    Control(ControlRequest),
    /// Returns `VerificationStarted`. Each replica computes a digest of its rows at that log index.
    StartVerification,
    /// Returns `Descriptor`: the applied one, once the change is applied or has been found to have no effect.
    Reconfigure(Reconfiguration),
    /// Returns `Done`. Since version 6.
    Reconcile(Box<crate::Reconciliation>),
    Bucket(Box<crate::BucketRequest>),
    /// Returns `Done`, and sends [`crate::EpochRequest::Report`] once it has committed. `position` selects the shard.
    EnterEpoch {
        position: Position,
        epoch: crate::RecoveryEpoch,
    },
    /// Returns `Done`.
    SetRetention(Box<crate::SetRetention>),
    ReadChangeLog(Box<crate::ChangeLogRequest>),
    /// Returns `BulkPage`.
    BulkScan(Box<crate::BulkScan>),
}

impl ShardRequest {
    /// Returns the position that selects the shard, if the request has one.
    #[inline]
    pub fn get_position(&self) -> Option<&Position> {
        match self {
            ShardRequest::Get { position }
            | ShardRequest::Write(WriteRequest { position, .. })
            | ShardRequest::GetOutcome { position, .. }
            | ShardRequest::EnterEpoch { position, .. }
            | ShardRequest::Query { position, .. }
            | ShardRequest::AcknowledgeGarbage { position, .. }
            | ShardRequest::SetBucketState { position, .. } => Some(position),
            ShardRequest::SetRetention(request) => Some(&request.position),
            ShardRequest::ReadChangeLog(request) => Some(request.get_position()),
            ShardRequest::Scan(scan) => Some(&scan.range.start),
            ShardRequest::BulkScan(scan) => Some(&scan.range.start),
            ShardRequest::Bucket(request) => Some(&request.position),
            ShardRequest::Reconcile(reconciliation) => Some(&reconciliation.position),
            ShardRequest::Control(_) | ShardRequest::StartVerification | ShardRequest::Reconfigure(_) => None,
        }
    }

    /// Estimates the memory of the decoded request. It can be a multiple of `encoded_bytes`.
    pub fn estimate_size_bytes(&self, encoded_bytes: usize) -> usize {
        match self {
            ShardRequest::Write(write) => encoded_bytes.max(write.mutation.estimate_size_bytes()),
            // The locations, and a B-tree of them whose nodes are at least half full.
            ShardRequest::Query { query: KeyQuery::FilterGarbage { locations, .. }, .. } => {
                encoded_bytes.max(3 * estimate_location_bytes(locations))
            }
            // Its proposal has all fences of the name.
            ShardRequest::Control(ControlRequest::FenceRequest { .. }) => {
                encoded_bytes + RequestFences::MAX_UUID_COUNT * size_of::<Uuid>()
            }
            _ => encoded_bytes,
        }
    }
}

/// The result of [`crate::Record::pack_bytes`]. A node returns it as stored, without decoding it.
pub type EncodedRecord = Bytes;

#[cfg(test)]
mod tests {
    use super::WriteOutcome;
    use crate::Reply;
    use crate::codec::{Positional, decode, decode_message, encode_message};

    #[test]
    fn report_a_deleted_marker_as_committed_to_version_6() {
        let reply = Reply::Outcome(WriteOutcome::MarkerDeleted { version: 9 });
        let expected = Reply::Outcome(WriteOutcome::Committed { version: 9, revision: 9 });
        assert_eq!(decode(&encode_message(&Positional(&reply))), Ok(expected));
        assert_eq!(decode_message(&encode_message(&reply)), Ok(reply));
    }
}
