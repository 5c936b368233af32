//! Continuation tokens.
//!
//! A token is the URL-safe Base64 of a version byte, the encoded key at which the next page starts, and a
//! CRC-32. It names no shard or iterator, so it stays valid across failover and between clients. It grants
//! nothing that `start_after` does not, so the checksum only detects accidents.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use zonemeta_protocol::Error;
use zonemeta_protocol::limits::{MAX_KEY_BYTES, validate_range};

const TOKEN_VERSION: u8 = 1;
/// Leaves room for the Base64 of a maximal key with a bound suffix.
const MAX_TOKEN_BYTES: usize = MAX_KEY_BYTES * 3 / 2;

/// Encodes `payload` so that it decodes only with the same `domain`.
pub(crate) fn encode_checked(payload: &[u8], domain: &str) -> String {
    let mut bytes = [&[TOKEN_VERSION], payload].concat();
    bytes.extend(compute_checksum(&bytes, domain));
    URL_SAFE_NO_PAD.encode(bytes)
}

pub(crate) fn decode_checked(text: &str, domain: &str) -> Option<Vec<u8>> {
    let bytes = (text.len() <= MAX_TOKEN_BYTES).then(|| URL_SAFE_NO_PAD.decode(text).ok())??;
    match bytes.split_last_chunk()? {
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

pub(crate) fn encode_token(start: &[u8]) -> String {
    encode_checked(start, "")
}

pub(super) fn decode_token(token: &str) -> Result<Vec<u8>, Error> {
    validate_range("continuation_token length in bytes", token.len(), 1, MAX_TOKEN_BYTES)?;
    decode_checked(token, "").ok_or_else(|| describe_invalid_token(token))
}

pub(crate) fn describe_invalid_token(token: &str) -> Error {
    let excerpt: String = token.chars().take(60).collect();
    Error::invalid_argument(format!(
        "continuation_token is {excerpt:?}; expected the next_continuation_token of an earlier page"
    ))
}
