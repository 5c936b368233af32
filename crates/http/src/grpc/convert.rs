//! Converts gRPC messages to requests, and results to gRPC messages, field by field. A field that one side
//! lacks is a compile error.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketSummary, ClusterStatus, Error, ErrorCode, GarbageEntry, GarbagePage, HexBytes, Imported, Location,
    NodeId, NodeStatus, ObjectContent, ObjectSummary, Outcome, Page, Part, PartPage, PartReference,
    Relocated, RequestId, ShardId, ShardStatus, Timestamp, UploadPage, UploadSummary, UploadWritten, Written,
};

use super::proto;
use crate::{BatchResult, ErrorDetail, RecordBody, SuccessBody, VersionBody};

pub(crate) trait Convert<T> {
    fn convert(self) -> Result<T, Error>;
}

/// Converts between two structs that have the listed fields and no others.
macro_rules! convert_fields {
    ($($source:ty => $target:ty { $($field:ident),* })*) => {
        $(impl $crate::grpc::Convert<$target> for $source {
            fn convert(self) -> Result<$target, zonemeta_protocol::Error> {
                type Target = $target;
                let Self { $($field),* } = self;
                Ok(Target { $($field: $crate::grpc::Convert::convert($field)?),* })
            }
        })*
    };
}
pub(crate) use convert_fields;

macro_rules! convert_values {
    ($($source:ty => $target:ty: |$value:pat_param| $result:expr;)*) => {
        $(impl Convert<$target> for $source {
            fn convert(self) -> Result<$target, Error> {
                let $value = self;
                Ok($result)
            }
        })*
    };
}

impl<S: Convert<T>, T> Convert<Option<T>> for Option<S> {
    fn convert(self) -> Result<Option<T>, Error> {
        self.map(S::convert).transpose()
    }
}

impl<S: Convert<T>, T> Convert<Vec<T>> for Vec<S> {
    fn convert(self) -> Result<Vec<T>, Error> {
        self.into_iter().map(S::convert).collect()
    }
}

type Metadata = BTreeMap<String, String>;

convert_values! {
    bool => bool: |value| value;
    u8 => u32: |value| value.into();
    u16 => u32: |value| value.into();
    u32 => u32: |value| value;
    u64 => u64: |value| value;
    String => String: |value| value;
    Metadata => Metadata: |value| value;
    Metadata => Option<Metadata>: |value| Some(value);
    Option<Metadata> => Metadata: |value| value.unwrap_or_default();
    Option<Vec<Location>> => Vec<proto::Location>: |value| value.unwrap_or_default().convert()?;
    Vec<u8> => HexBytes: |bytes| bytes[..].into();
    HexBytes => Vec<u8>: |bytes| bytes.0.into_vec();
    String => RequestId: |text| text.parse()?;
    RequestId => String: |id| id.to_string();
    NodeId => u32: |id| id.0.into();
    ShardId => u64: |id| id.0;
    ErrorCode => String: |code| code.as_str().to_owned();
    Option<prost_types::Timestamp> => Timestamp: |time| convert_timestamp(time)?;
    Timestamp => Option<prost_types::Timestamp>: |Timestamp(time_ms)| {
        Some(prost_types::Timestamp { seconds: (time_ms / 1000) as i64, nanos: (time_ms % 1000) as i32 * 1_000_000 })
    };
    () => proto::Empty: |()| proto::Empty {};
    ShardId => proto::Shard: |id| proto::Shard { shard_id: id.0 };
    ShardStatus => Option<proto::ShardStatus>: |status| Some(status.convert()?);
    Vec<BucketSummary> => proto::BucketList: |buckets| proto::BucketList { buckets: buckets.convert()? };
    Vec<BatchResult> => proto::BatchResults: |results| proto::BatchResults { results: results.convert()? };
    (Vec<VersionBody>, Vec<String>, Option<String>) => proto::VersionPage: |(versions, common_prefixes, token)| {
        proto::VersionPage { versions: versions.convert()?, common_prefixes, next_continuation_token: token }
    };
    RecordBody => proto::Record: |RecordBody { key, version, revision, content, modified_at }| {
        let ObjectContent { size, checksum, locations, metadata } = content;
        let (checksum, locations, modified_at) = (checksum.convert()?, locations.convert()?, modified_at.convert()?);
        proto::Record { key, version, revision, size, checksum, locations, metadata, modified_at }
    };
    Outcome => proto::Outcome: |outcome| convert_outcome(outcome);
    BatchResult => proto::BatchResult: |result| proto::BatchResult { result: Some(convert_batch_result(result)?) };
}

convert_fields! {
    proto::Location => Location { volume_id, blob_id, offset, length }
    proto::PartReference => PartReference { part_number, checksum }
    Location => proto::Location { volume_id, blob_id, offset, length }
    BucketSummary => proto::Bucket { name, stripe_count, stripe_depth, versioning, version_floor, created_at }
    Written => proto::Written { version, request_id }
    ObjectSummary => proto::ObjectSummary { key, version, size, checksum, modified_at }
    Page => proto::ObjectPage { objects, common_prefixes, next_continuation_token }
    VersionBody => proto::ObjectVersion {
        key, version, revision, is_latest, is_delete_marker, size, checksum, locations, metadata, modified_at
    }
    Relocated => proto::Relocated { version, revision, request_id }
    Imported => proto::Imported { is_imported, request_id }
    UploadWritten => proto::UploadWritten { upload_id, request_id }
    UploadSummary => proto::Upload { key, upload_id, created_at, metadata }
    UploadPage => proto::UploadPage { uploads, common_prefixes, next_continuation_token }
    Part => proto::Part { part_number, size, checksum, locations }
    PartPage => proto::PartPage { parts, is_truncated }
    GarbageEntry => proto::GarbageEntry { garbage_id, key, locations }
    GarbagePage => proto::GarbagePage { entries, next_continuation_token }
    NodeStatus => proto::NodeStatus { id, zone, address, is_live }
    ShardStatus => proto::ShardStatus {
        id, leader, successor, voters, learners, standbys, awaited_nodes, repair_bytes, repair_time_s
    }
    ClusterStatus => proto::ClusterStatus { nodes, controller, shards }
    ErrorDetail => proto::Error { code, message, retry_after_ms, request_id }
}

fn convert_timestamp(time: Option<prost_types::Timestamp>) -> Result<Timestamp, Error> {
    const MAX_SECONDS: i64 = 253_402_207_200;
    match time {
        Some(prost_types::Timestamp {
            seconds: seconds @ 0..MAX_SECONDS,
            nanos: nanos @ 0..1_000_000_000,
        }) => Ok(Timestamp(seconds as u64 * 1000 + nanos as u64 / 1_000_000)),
        _ => Err(Error::invalid_argument(format!(
            "modified_at is {time:?}; expected a time from 1970 to 9999"
        ))),
    }
}

fn convert_outcome(outcome: Outcome) -> proto::Outcome {
    use proto::outcome::Kind;
    let (kind, version, revision) = match outcome {
        Outcome::Committed { version, revision } => (Kind::Committed, Some(version), Some(revision)),
        Outcome::NotCommitted => (Kind::NotCommitted, None, None),
        Outcome::Expired => (Kind::Expired, None, None),
    };
    proto::Outcome { outcome: kind.into(), version, revision }
}

fn convert_batch_result(result: BatchResult) -> Result<proto::batch_result::Result, Error> {
    use proto::batch_result::Result::{Error, Record, Written};
    match result {
        BatchResult::Success(SuccessBody::Record(record)) => record.convert().map(Record),
        BatchResult::Success(SuccessBody::Written(written)) => written.convert().map(Written),
        BatchResult::Success(body) => unreachable!("a batch returned {body:?}"),
        BatchResult::Failure(body) => body.error.convert().map(Error),
    }
}
