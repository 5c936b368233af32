//! The errors that applications see, classified by what the caller should do next.

use serde::{Deserialize, Serialize};

use crate::RequestId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidArgument,
    Unauthenticated,
    PermissionDenied,
    NoSuchKey,
    NoSuchBucket,
    BucketExists,
    BucketNotEmpty,
    /// An outcome lookup fenced the request ID before the write arrived.
    RequestAborted,
    /// The request ID is older than the outcome retention period.
    RequestExpired,
    PreconditionFailed,
    /// This attempt was not executed and never will be; also a read that timed out.
    RetryLater,
    /// A write that may still commit.
    OutcomeUnknown,
    /// A replica's disk is nearly full. The put was not executed.
    InsufficientStorage,
    /// The upload was completed or aborted, or never existed.
    NoSuchUpload,
    /// The parts that an upload holds do not permit the write.
    InvalidPart,
    /// The write would add to the usage of a bucket that has reached its quota.
    QuotaExceeded,
    /// The change feed has a gap after the cursor.
    CursorExpired,
}

impl ErrorCode {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::InvalidArgument => "invalid_argument",
            Self::Unauthenticated => "unauthenticated",
            Self::PermissionDenied => "permission_denied",
            Self::NoSuchKey => "no_such_key",
            Self::NoSuchBucket => "no_such_bucket",
            Self::BucketExists => "bucket_exists",
            Self::BucketNotEmpty => "bucket_not_empty",
            Self::RequestAborted => "request_aborted",
            Self::RequestExpired => "request_expired",
            Self::PreconditionFailed => "precondition_failed",
            Self::RetryLater => "retry_later",
            Self::OutcomeUnknown => "outcome_unknown",
            Self::InsufficientStorage => "insufficient_storage",
            Self::NoSuchUpload => "no_such_upload",
            Self::InvalidPart => "invalid_part",
            Self::QuotaExceeded => "quota_exceeded",
            Self::CursorExpired => "cursor_expired",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}: {message}", code.as_str())]
pub struct Error {
    pub code: ErrorCode,
    pub message: String,
    /// Set with [`ErrorCode::RetryLater`].
    pub retry_after_ms: Option<u32>,
    /// Set with [`ErrorCode::OutcomeUnknown`] for an object write.
    pub request_id: Option<RequestId>,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Error {
        Error { code, message: message.into(), retry_after_ms: None, request_id: None }
    }

    pub fn from_retired_request() -> Error {
        Error::invalid_argument(
            "the request belongs to an earlier wire version; upgrade the program that sent it",
        )
    }

    pub fn invalid_argument(message: impl Into<String>) -> Error {
        Error::new(ErrorCode::InvalidArgument, message)
    }
}
