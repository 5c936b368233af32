//! Continuation tokens.
//!
//! A token holds the encoded key at which the next page starts. It names no shard or iterator, so it stays valid
//! across failover and between clients. It grants nothing that `start_after` does not.

use zonemeta_protocol::Error;
use zonemeta_protocol::limits::{MAX_KEY_BYTES, validate_range};
use zonemeta_protocol::token::describe_invalid_text;
pub(crate) use zonemeta_protocol::token::{decode_checked, encode_checked};

/// Leaves room for the Base64 of a maximal key with a bound suffix.
const MAX_TOKEN_BYTES: usize = MAX_KEY_BYTES * 3 / 2;

pub(crate) fn encode_token(start: &[u8]) -> String {
    encode_checked(start, "")
}

pub(super) fn decode_token(token: &str) -> Result<Vec<u8>, Error> {
    validate_range("continuation_token length in bytes", token.len(), 1, MAX_TOKEN_BYTES)?;
    decode_checked(token, "").ok_or_else(|| describe_invalid_token(token))
}

pub(crate) fn describe_invalid_token(token: &str) -> Error {
    describe_invalid_text("continuation_token", token, "the next_continuation_token of an earlier page")
}
