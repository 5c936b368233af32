//! Errors as gRPC statuses. The metadata has the exact error, because several share a status code.

use tonic::metadata::MetadataValue;
use tonic::{Code, Status};
use zonemeta_protocol::{Error, ErrorCode};

use crate::failure::{RETRY_AFTER_KEY, truncate_text};
use crate::{ErrorBody, ErrorDetail};

pub(super) fn build_status(error: Error) -> Status {
    let ErrorDetail { code, message, retry_after_ms, request_id } = ErrorBody::from(error).error;
    // Clients limit headers to 8 KiB, and a character takes up to 12 bytes there.
    let mut status =
        Status::new(get_status_code(code), format!("{}: {}", code.as_str(), truncate_text(&message)));
    let metadata = status.metadata_mut();
    metadata.insert("zonemeta-error-code", MetadataValue::from_static(code.as_str()));
    if let Some(delay_ms) = retry_after_ms {
        metadata.insert(RETRY_AFTER_KEY, delay_ms.into());
    }
    if let Some(request_id) = request_id {
        metadata.insert_bin(
            "zonemeta-request-id-bin",
            MetadataValue::from_bytes(request_id.to_string().as_bytes()),
        );
    }
    status
}

fn get_status_code(code: ErrorCode) -> Code {
    match code {
        ErrorCode::InvalidArgument => Code::InvalidArgument,
        ErrorCode::Unauthenticated => Code::Unauthenticated,
        ErrorCode::PermissionDenied => Code::PermissionDenied,
        ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket | ErrorCode::NoSuchUpload => Code::NotFound,
        ErrorCode::BucketExists => Code::AlreadyExists,
        ErrorCode::RequestAborted => Code::Aborted,
        ErrorCode::BucketNotEmpty
        | ErrorCode::InvalidPart
        | ErrorCode::QuotaExceeded
        | ErrorCode::RequestExpired
        | ErrorCode::PreconditionFailed => Code::FailedPrecondition,
        ErrorCode::CursorExpired => Code::OutOfRange,
        ErrorCode::RetryLater => Code::Unavailable,
        ErrorCode::OutcomeUnknown => Code::DeadlineExceeded,
        ErrorCode::InsufficientStorage => Code::ResourceExhausted,
    }
}
