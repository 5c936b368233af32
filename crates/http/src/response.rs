//! The JSON response bodies. The command line prints the same ones with `--json`.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use zonemeta_protocol::{
    BucketPage, BucketSummary, ClusterStatus, Error, ErrorCode, GarbageHold, GarbageHolds, GarbagePage,
    HexBytes, Imported, Location, ObjectContent, ObjectVersion, Outcome, Output, Page, PartPage,
    PlacementStatus, Record, Reply, RequestId, Revised, ShardId, ShardVerification, Timestamp, UploadPage,
    UploadWritten, Written,
};

use crate::operations::partitions::ScanBody;

/// Suggested with a `retry_later` error that carries no delay of its own.
const DEFAULT_RETRY_AFTER_MS: u32 = 100;

/// The body ends with a newline, so that it does not run into a terminal's prompt.
pub fn encode_json(body: &impl Serialize) -> Vec<u8> {
    let mut json = serde_json::to_vec(body).expect("every map in a response has string keys");
    json.push(b'\n');
    json
}

pub fn build_json_response(status: StatusCode, json: Body) -> Response {
    (status, [(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], json).into_response()
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum SuccessBody {
    Empty {},
    Buckets(BucketPage),
    Written(Written),
    Record(RecordBody),
    Page(Page),
    Outcome(Outcome),
    Shard {
        shard_id: ShardId,
    },
    Status(ClusterStatus),
    HotKeys(Box<zonemeta_protocol::HotKeys>),
    Verification(ShardVerification),
    Placement(Box<PlacementStatus>),
    Reply(Box<Reply>),
    Bucket(BucketSummary),
    Usage(zonemeta_protocol::Usage),
    Revised(Revised),
    Imported(Imported),
    UploadWritten(UploadWritten),
    Versions {
        versions: Vec<VersionBody>,
        common_prefixes: Vec<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        next_continuation_token: Option<String>,
    },
    Uploads(UploadPage),
    Partitions {
        partitions: Vec<String>,
    },
    Scan(ScanBody),
    Parts(PartPage),
    Garbage(GarbagePage),
    Hold(GarbageHold),
    Holds(GarbageHolds),
    Changes(crate::operations::ChangePageBody),
    /// In request order.
    Batch {
        results: Vec<BatchResult>,
    },
}

/// The body that the operation would have returned outside a batch.
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum BatchResult {
    Success(SuccessBody),
    Failure(ErrorBody),
}

#[derive(Debug, Serialize)]
pub struct VersionBody {
    pub key: String,
    pub version: u64,
    pub revision: u64,
    pub is_latest: bool,
    pub is_delete_marker: bool,
    pub size: u64,
    pub checksum: HexBytes,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub locations: Option<Vec<Location>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metadata: Option<BTreeMap<String, String>>,
    pub modified_at: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relocated_bytes: Option<HexBytes>,
}

impl From<ObjectVersion> for VersionBody {
    fn from(
        ObjectVersion { key, is_latest, is_delete_marker, has_content, record, relocated_bytes }: ObjectVersion,
    ) -> VersionBody {
        VersionBody {
            key,
            version: record.version,
            revision: record.revision,
            is_latest,
            is_delete_marker,
            size: record.content.size,
            checksum: record.content.checksum,
            locations: has_content.then_some(record.content.locations),
            metadata: has_content.then_some(record.content.metadata),
            modified_at: record.modified_at,
            relocated_bytes: (!relocated_bytes.is_empty()).then(|| relocated_bytes[..].into()),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct RecordBody {
    pub key: String,
    pub version: u64,
    pub revision: u64,
    #[serde(flatten)]
    pub content: ObjectContent,
    pub modified_at: Timestamp,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_delete_marker: bool,
}

impl RecordBody {
    pub fn new(
        key: String,
        Record { version, revision, modified_at, content }: Record,
        is_delete_marker: bool,
    ) -> RecordBody {
        RecordBody { key, version, revision, content, modified_at, is_delete_marker }
    }
}

impl SuccessBody {
    /// `key` is the requested key, which a record does not contain. Other outputs ignore it.
    pub fn from_output(output: Output, key: String) -> SuccessBody {
        match output {
            Output::Done => SuccessBody::Empty {},
            Output::Buckets(buckets) => {
                SuccessBody::Buckets(BucketPage { buckets, next_continuation_token: None })
            }
            Output::BucketPage(page) => SuccessBody::Buckets(page),
            Output::Written(written) => SuccessBody::Written(written),
            Output::Record(record) => SuccessBody::Record(RecordBody::new(key, record, false)),
            Output::DeleteMarker(marker) => {
                SuccessBody::Record(RecordBody::new(marker.key, marker.record, true))
            }
            Output::Page(page) => SuccessBody::Page(page),
            Output::Bucket(bucket) => SuccessBody::Bucket(bucket),
            Output::Usage(usage) => SuccessBody::Usage(usage),
            Output::Revised(relocated) => SuccessBody::Revised(relocated),
            Output::Imported(imported) => SuccessBody::Imported(imported),
            Output::UploadWritten(written) => SuccessBody::UploadWritten(written),
            Output::Versions(page) => SuccessBody::Versions {
                versions: page.versions.into_iter().map(VersionBody::from).collect(),
                common_prefixes: page.common_prefixes,
                next_continuation_token: page.next_continuation_token,
            },
            Output::Uploads(page) => SuccessBody::Uploads(page),
            Output::Partitions(partitions) => SuccessBody::Partitions { partitions },
            Output::Scan(page) => SuccessBody::Scan(page.into()),
            Output::Parts(page) => SuccessBody::Parts(page),
            Output::Garbage(page) => SuccessBody::Garbage(page),
            Output::GarbageHold(hold) => SuccessBody::Hold(hold),
            Output::GarbageHolds(holds) => SuccessBody::Holds(holds),
            Output::Changes(page) => SuccessBody::Changes(page.into()),
            Output::Outcome(outcome) => SuccessBody::Outcome(outcome),
            Output::Shard(shard_id) => SuccessBody::Shard { shard_id },
            Output::Status(status) => SuccessBody::Status(status),
            Output::HotKeys(hot_keys) => SuccessBody::HotKeys(hot_keys),
            Output::Verification(verification) => SuccessBody::Verification(verification),
            Output::Reply(reply) => match reply.get_placement_status() {
                Some(status) => SuccessBody::Placement(Box::new(status.clone())),
                None => SuccessBody::Reply(reply),
            },
        }
    }
}

#[derive(Debug, Serialize)]
pub struct ErrorBody {
    pub error: ErrorDetail,
}

#[derive(Debug, Serialize)]
pub struct ErrorDetail {
    pub code: ErrorCode,
    pub message: String,
    /// Present if and only if `code` is `retry_later`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<RequestId>,
}

impl From<Error> for ErrorBody {
    fn from(Error { code, message, retry_after_ms, request_id }: Error) -> ErrorBody {
        let retry_after_ms =
            (code == ErrorCode::RetryLater).then(|| retry_after_ms.unwrap_or(DEFAULT_RETRY_AFTER_MS));
        ErrorBody { error: ErrorDetail { code, message, retry_after_ms, request_id } }
    }
}
