//! The errors that several parts of the client report.

use zonemeta_protocol::{Error, ErrorCode, RequestId};

/// The `retry_after_ms` of an error for which no node gave a hint.
const DEFAULT_RETRY_AFTER_MS: u32 = 100;

pub(crate) fn build_retry_later(message: String, retry_after_ms: Option<u32>) -> Error {
    let retry_after_ms = Some(retry_after_ms.unwrap_or(DEFAULT_RETRY_AFTER_MS));
    Error { retry_after_ms, ..Error::new(ErrorCode::RetryLater, message) }
}

pub(crate) fn build_protocol_error(expected_type: &str) -> Error {
    build_retry_later(format!("a node sent a malformed reply; expected {expected_type}"), None)
}

pub(crate) fn build_no_such_key(bucket: &str, key: &str) -> Error {
    Error::new(ErrorCode::NoSuchKey, format!("key {key:?} does not exist in bucket {bucket:?}"))
}

pub(crate) fn build_no_such_bucket(name: &str) -> Error {
    Error::new(ErrorCode::NoSuchBucket, format!("bucket {name:?} does not exist"))
}

/// Replaces `cause`, which claims that nothing was executed, for a mutation that may still take effect.
pub(crate) fn build_outcome_unknown(cause: &Error, request_id: Option<RequestId>) -> Error {
    let advice = match request_id {
        Some(_) => "the write may still commit; look up its outcome or repeat it with the same request_id",
        None => "the operation may still take effect",
    };
    Error { request_id, ..Error::new(ErrorCode::OutcomeUnknown, format!("{}; {advice}", cause.message)) }
}

pub(crate) fn build_binding_denial(bucket: &str) -> Error {
    let message = format!(
        "the credential is for another bucket that has had the name {bucket:?}; an administrator can grant the present one \
         with `zonemeta admin credential update --bucket`"
    );
    Error::new(ErrorCode::PermissionDenied, message)
}
