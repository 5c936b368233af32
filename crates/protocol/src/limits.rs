//! Size limits and the validation that enforces them.

use crate::Error;

pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_BUCKET_NAME_BYTES: usize = 63;
pub const MAX_CHECKSUM_BYTES: usize = 64;
pub const MAX_BLOB_ID_BYTES: usize = 64;
/// Keys plus values of one record.
pub const MAX_METADATA_BYTES: usize = 8 << 10;
pub const MAX_LOCATION_COUNT: usize = 10_000;
/// The locations of a [`crate::KeyQuery::FilterGarbage`]. Subtractions can divide those of a record.
pub const MAX_FILTERED_LOCATION_COUNT: usize = 6 * MAX_LOCATION_COUNT;
pub const MAX_PART_COUNT: u32 = 10_000;
/// The operations of a batch, and the garbage IDs of an acknowledgement.
pub const MAX_BATCH_ITEMS: usize = 1000;
/// How far an imported revision may exceed its bucket's `version_base` at cluster version 6.
pub const MAX_IMPORTED_COUNTER: u64 = 1 << 44;
/// Leaves half of the versions for the writes that follow.
pub const MAX_VERSION_FLOOR: u64 = 1 << 52;
/// An import creates a bucket above the versions of its source, so it may exceed [`MAX_VERSION_FLOOR`].
pub const MAX_RESTORED_VERSION_FLOOR: u64 = (1 << 53) - (1 << 46);
/// Of the encoded fingerprints of one version: 10,000 locations of up to 39 bytes.
pub const MAX_RELOCATED_BYTES: usize = 400_000;
/// The lowest `version_floor` in an export.
pub const MIN_RESTORED_VERSION_FLOOR: u64 = 1 << 45;
/// A deleted bucket that may have imported locations counts as having reached this version.
pub const IMPORTED_LOCATIONS_VERSION: u64 = MAX_IMPORTED_COUNTER + (1 << 40);
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A frame's limit, less room for a request's header and a position. A receiver closes the connection on a larger frame.
pub const MAX_REQUEST_CONTENT_BYTES: usize = MAX_REQUEST_BYTES - (4 << 10);
pub const DEFAULT_STRIPE_COUNT: u16 = 16;
pub const MAX_STRIPE_COUNT: u16 = 1024;
pub const MAX_STRIPE_DEPTH: u8 = 16;
pub const MAX_CHANGE_RETENTION_S: u64 = 366 * 24 * 3600;
pub const MAX_LIFECYCLE_RULE_COUNT: usize = 100;
pub const MAX_LIFECYCLE_ID_BYTES: usize = 255;
/// The IDs and prefixes of one bucket's rules together.
pub const MAX_LIFECYCLE_TEXT_BYTES: usize = 8 << 10;
pub const MAX_LIFECYCLE_AGE_S: u64 = 100 * 366 * 24 * 3600;
pub const MAX_PAGE_ENTRIES: u32 = 1000;
/// The highest [`crate::ScanRequest::max_content_bytes`].
pub const MAX_SCAN_CONTENT_BYTES: u32 = 1 << 20;
/// The largest integer that every JSON implementation represents exactly.
pub const MAX_INTEGER: u64 = (1 << 53) - 1;
/// How far the timestamp of a request ID may be ahead of the voters' median wall clock.
pub const MAX_REQUEST_ID_SKEW_MS: u64 = 5 * 60 * 1000;

/// Fails if `value`, the quantity that `parameter` names, is outside `minimum..=maximum`.
pub fn validate_range<T: PartialOrd + std::fmt::Display>(
    parameter: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<(), Error> {
    if value < minimum || value > maximum {
        return Err(Error::invalid_argument(format!(
            "{parameter} is {value}; expected {minimum} to {maximum}"
        )));
    }
    Ok(())
}

/// Fails if `value` is above [`MAX_INTEGER`].
pub fn validate_integer(parameter: &str, value: u64) -> Result<(), Error> {
    validate_range(parameter, value, 0, MAX_INTEGER)
}

/// Existing buckets with such a name stay usable.
pub fn validate_new_bucket_name(name: &str) -> Result<(), Error> {
    validate_bucket_name(name)?;
    if name.contains(".-") || name.contains("-.") {
        return Err(Error::invalid_argument(format!("bucket is {name:?}; expected no '-' next to a '.'")));
    }
    Ok(())
}

pub fn validate_key(key: &str) -> Result<(), Error> {
    validate_range("key length in bytes", key.len(), 1, MAX_KEY_BYTES)
}

/// Applies the bucket naming rules of S3.
pub fn validate_bucket_name(name: &str) -> Result<(), Error> {
    validate_range("bucket name length in bytes", name.len(), 3, MAX_BUCKET_NAME_BYTES)?;
    let is_alphanumeric = |byte: &u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
    let bytes = name.as_bytes();
    let is_valid = bytes.iter().all(|byte| is_alphanumeric(byte) || matches!(byte, b'.' | b'-'))
        && bytes.first().is_some_and(is_alphanumeric)
        && bytes.last().is_some_and(is_alphanumeric)
        && !(bytes.contains(&b'.') && (name.contains("..") || name.parse::<std::net::Ipv4Addr>().is_ok()));
    if !is_valid {
        return Err(Error::invalid_argument(format!(
            "bucket is {name:?}; expected only a-z, 0-9, '.' and '-', a letter or digit at both ends, \
             no '..', and not an IP address"
        )));
    }
    Ok(())
}
