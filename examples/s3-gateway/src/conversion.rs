//! Converts errors, times, ETags and IDs between zonemeta and S3.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use s3s::crypto::{Checksum, Md5};
use s3s::dto::{self, ETag};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use zonemeta_protocol::{Error, ErrorCode, HexBytes, PartReference, Timestamp};

const MD5_BYTES: usize = 16;
/// The version ID of every object in an unversioned bucket.
pub const NULL_VERSION_ID: &str = "null";

pub fn convert_error(error: Error) -> S3Error {
    let code = match error.code {
        ErrorCode::InvalidArgument => S3ErrorCode::InvalidArgument,
        ErrorCode::NoSuchKey => S3ErrorCode::NoSuchKey,
        ErrorCode::NoSuchBucket => S3ErrorCode::NoSuchBucket,
        ErrorCode::NoSuchUpload => S3ErrorCode::NoSuchUpload,
        ErrorCode::InvalidPart => S3ErrorCode::InvalidPart,
        ErrorCode::BucketExists => S3ErrorCode::BucketAlreadyOwnedByYou,
        ErrorCode::BucketNotEmpty => S3ErrorCode::BucketNotEmpty,
        ErrorCode::PreconditionFailed => S3ErrorCode::PreconditionFailed,
        ErrorCode::Unauthenticated | ErrorCode::PermissionDenied | ErrorCode::QuotaExceeded => {
            S3ErrorCode::AccessDenied
        }
        ErrorCode::RetryLater | ErrorCode::RequestAborted => S3ErrorCode::SlowDown,
        ErrorCode::InsufficientStorage => S3ErrorCode::ServiceUnavailable,
        ErrorCode::OutcomeUnknown | ErrorCode::RequestExpired | ErrorCode::CursorExpired => {
            S3ErrorCode::InternalError
        }
    };
    S3Error::with_message(code, error.message)
}

/// Logs `error`, whose paths the S3 client must not see.
pub fn convert_io_error(error: io::Error) -> S3Error {
    tracing::error!(%error, "the data directory failed");
    s3_error!(InternalError, "the gateway's data directory failed; see its log")
}

pub fn convert_time(time: Timestamp) -> dto::Timestamp {
    (UNIX_EPOCH + Duration::from_millis(time.0)).into()
}

/// Returns the MD5 digest of the parts' digests, followed by the part count in two bytes.
pub fn build_multipart_checksum(parts: &[PartReference]) -> HexBytes {
    let mut md5 = Md5::new();
    parts.iter().for_each(|part| md5.update(&part.checksum.0));
    [&md5.finalize()[..], &(parts.len() as u16).to_be_bytes()].concat()[..].into()
}

/// A listing has no metadata, so the checksum alone determines the ETag.
pub fn format_etag(checksum: &HexBytes) -> ETag {
    ETag::Strong(match checksum.0.split_at_checked(MD5_BYTES) {
        Some((md5, &[high, low])) => format!("{}-{}", hex::encode(md5), u16::from_be_bytes([high, low])),
        _ => checksum.to_string(),
    })
}

pub fn format_version_id(version: u64, is_versioned: bool) -> Option<String> {
    is_versioned.then(|| version.to_string())
}

/// Returns `None` for the current record.
pub fn parse_version_id(version_id: Option<&str>, is_versioned: bool) -> S3Result<Option<u64>> {
    match version_id {
        None => Ok(None),
        // A versioned bucket has no null version, and no bucket assigns version 0.
        Some(NULL_VERSION_ID) => Ok(is_versioned.then_some(0)),
        Some(text) => parse_integer("versionId", text).map(Some),
    }
}

pub fn parse_integer(parameter: &str, text: &str) -> S3Result<u64> {
    text.parse().map_err(|_| s3_error!(InvalidArgument, "{parameter} is {text:?}; expected an integer"))
}
