//! The opaque strings of the API: continuation tokens, garbage IDs and partitions.
//!
//! Each is the URL-safe Base64 of a version byte, a payload and a CRC-32. None grants anything, so the checksum only
//! detects accidents, and a decoder must validate the payload.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use crate::Error;

const TOKEN_VERSION: u8 = 1;

/// Encodes `payload` so that it decodes only with the same `domain`.
pub fn encode_checked(payload: &[u8], domain: &str) -> String {
    let mut bytes = [&[TOKEN_VERSION], payload].concat();
    bytes.extend(compute_checksum(&bytes, domain));
    URL_SAFE_NO_PAD.encode(bytes)
}

pub fn decode_checked(text: &str, domain: &str) -> Option<Vec<u8>> {
    match URL_SAFE_NO_PAD.decode(text).ok()?.split_last_chunk()? {
        (checked @ [TOKEN_VERSION, payload @ ..], checksum)
            if compute_checksum(checked, domain) == *checksum =>
        {
            Some(payload.to_vec())
        }
        _ => None,
    }
}

fn compute_checksum(bytes: &[u8], domain: &str) -> [u8; 4] {
    crc32fast::hash(&[domain.as_bytes(), bytes].concat()).to_le_bytes()
}

/// Returns the error for a `parameter` whose `text` does not decode.
pub fn describe_invalid_text(parameter: &str, text: &str, expected: &str) -> Error {
    let excerpt: String = text.chars().take(60).collect();
    Error::invalid_argument(format!("{parameter} is {excerpt:?}; expected {expected}"))
}
