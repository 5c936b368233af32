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

pub(super) fn encode_token(start: &[u8]) -> String {
    let mut bytes = [&[TOKEN_VERSION], start].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

pub(super) fn decode_token(token: &str) -> Result<Vec<u8>, Error> {
    validate_range("continuation_token length in bytes", token.len(), 1, MAX_TOKEN_BYTES)?;
    let bytes = URL_SAFE_NO_PAD.decode(token).unwrap_or_default();
    match bytes.split_last_chunk() {
        Some((payload @ [TOKEN_VERSION, start @ ..], checksum))
            if crc32fast::hash(payload).to_le_bytes() == *checksum =>
        {
            Ok(start.to_vec())
        }
        _ => {
            let excerpt: String = token.chars().take(60).collect();
            Err(Error::invalid_argument(format!(
                "continuation_token is {excerpt:?}; expected the next_continuation_token of an earlier page"
            )))
        }
    }
}
