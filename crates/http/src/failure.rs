//! Error responses: the status code, the headers and the JSON body.

use std::borrow::Cow;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use zonemeta_protocol::{Error, ErrorCode};

use crate::response::{ErrorBody, build_json_response, encode_json};

/// The most characters of a request that an error message repeats.
const MAX_QUOTED_CHARACTERS: usize = 400;
/// The gRPC metadata that corresponds to `Retry-After`.
pub(crate) const RETRY_AFTER_KEY: &str = "zonemeta-retry-after-ms";

#[derive(Debug)]
pub struct Failure {
    pub status: StatusCode,
    pub error: Error,
}

impl Failure {
    pub fn with_status(status: StatusCode, error: Error) -> Failure {
        Failure { status, error }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure { status: get_status_code(error.code), error }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let body = ErrorBody::from(self.error);
        let mut response = build_json_response(self.status, encode_json(&body).into());
        if let Some(retry_after_ms) = body.error.retry_after_ms {
            let retry_after_seconds = retry_after_ms.div_ceil(1000).max(1);
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_seconds.into());
        }
        if self.status == StatusCode::METHOD_NOT_ALLOWED {
            response.headers_mut().insert(header::ALLOW, HeaderValue::from_static("POST"));
        }
        response
    }
}

/// Whether an HTTP or gRPC `response` has the error `retry_later`.
pub fn is_retry_later(response: &Response) -> bool {
    let headers = response.headers();
    headers.contains_key(header::RETRY_AFTER) || headers.contains_key(RETRY_AFTER_KEY)
}

fn get_status_code(code: ErrorCode) -> StatusCode {
    match code {
        ErrorCode::InvalidArgument => StatusCode::BAD_REQUEST,
        ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
        ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
        ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket | ErrorCode::NoSuchUpload => StatusCode::NOT_FOUND,
        ErrorCode::BucketExists
        | ErrorCode::BucketNotEmpty
        | ErrorCode::InvalidPart
        | ErrorCode::QuotaExceeded
        | ErrorCode::RequestAborted
        | ErrorCode::RequestExpired => StatusCode::CONFLICT,
        ErrorCode::CursorExpired => StatusCode::GONE,
        ErrorCode::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
        ErrorCode::RetryLater => StatusCode::SERVICE_UNAVAILABLE,
        ErrorCode::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        ErrorCode::InsufficientStorage => StatusCode::INSUFFICIENT_STORAGE,
    }
}

/// Bounds request text that an error message repeats. The middle is dropped, because a parser's message states
/// the expected value after the offending one.
pub fn truncate_text(text: &str) -> Cow<'_, str> {
    let head_end = text.char_indices().nth(MAX_QUOTED_CHARACTERS / 2);
    let tail_start = text.char_indices().nth_back(MAX_QUOTED_CHARACTERS / 2);
    match (head_end, tail_start) {
        (Some((head_end, _)), Some((tail_start, _))) if head_end < tail_start => {
            format!("{}...{}", &text[..head_end], &text[tail_start..]).into()
        }
        _ => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_retry_after_header_up_to_seconds() {
        for (retry_after_ms, expected) in [(None, "1"), (Some(0), "1"), (Some(1000), "1"), (Some(1001), "2")]
        {
            let error = Error { retry_after_ms, ..Error::new(ErrorCode::RetryLater, "overloaded") };
            let response = Failure::from(error).into_response();
            assert_eq!(response.status(), 503);
            assert_eq!(response.headers()[header::RETRY_AFTER], expected);
        }
    }

    #[test]
    fn map_full_disk_to_507_without_retry_after() {
        let response = Failure::from(Error::new(ErrorCode::InsufficientStorage, "full")).into_response();
        assert_eq!(response.status(), 507);
        assert!(!response.headers().contains_key(header::RETRY_AFTER));
    }

    #[test]
    fn truncate_long_text_at_character_boundaries() {
        assert_eq!(truncate_text("short"), "short");
        let text = format!("start{}end", "é".repeat(10_000));
        let truncated = truncate_text(&text);
        assert!(truncated.starts_with("starté") && truncated.ends_with("éend"));
        assert!(truncated.chars().count() < MAX_QUOTED_CHARACTERS + 10);
    }
}
