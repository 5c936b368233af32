//! The time limits of signatures that s3s 0.14 does not enforce. The releases that do need a newer Rust.

use http::{HeaderMap, header};
use jiff::fmt::rfc2822::DateTimeParser;
use jiff::{SignedDuration, Timestamp};
use s3s::{S3Result, s3_error};

const MAX_CLOCK_SKEW: SignedDuration = SignedDuration::from_mins(15);
const MAX_URL_LIFETIME_S: u32 = 7 * 24 * 3600;

pub fn check_signature_times(query: &str, headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        if name == "X-Amz-Expires" && !value.parse().is_ok_and(|seconds: u32| seconds <= MAX_URL_LIFETIME_S) {
            return Err(s3_error!(
                AuthorizationQueryParametersError,
                "X-Amz-Expires is {value:?}; expected at most {MAX_URL_LIFETIME_S} seconds"
            ));
        }
    }
    let mut authorizations = headers.get_all(header::AUTHORIZATION).iter();
    if authorizations.all(|value| value.as_bytes().starts_with(b"AWS4-")) {
        return Ok(());
    }
    check_version_2_date(headers)
}

/// With an `x-amz-date`, the signature does not cover `Date`.
fn check_version_2_date(headers: &HeaderMap) -> S3Result<()> {
    let name = if headers.contains_key("x-amz-date") { "x-amz-date" } else { "date" };
    let text = headers.get(name).map_or(&[][..], |value| value.as_bytes());
    let signed_at = DateTimeParser::new().parse_timestamp(text).map_err(|_| {
        s3_error!(AccessDenied, "the header {name} is \"{}\"; expected an HTTP date", text.escape_ascii())
    })?;
    let now = Timestamp::now();
    if now.duration_since(signed_at).abs() > MAX_CLOCK_SKEW {
        return Err(s3_error!(
            RequestTimeTooSkewed,
            "the header {name} is {signed_at}; expected a time within {MAX_CLOCK_SKEW:#} of {now:.0}"
        ));
    }
    Ok(())
}
