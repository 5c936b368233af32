//! The binary encoding of wire messages, log records and rows.
//!
//! The hot path and released rows use postcard, which is positional: a released layout can only gain enum variants at
//! its end. Other messages and new stored values are [`Tagged`], and can gain fields.

mod json;
mod stored;
mod tagged;
mod truncation;

use std::convert::Infallible;

use serde::{Deserialize, Serialize};

pub(crate) use self::json::{MapOnly, deserialize_nullable, require_json_object};
pub use self::stored::{Stored, detect_tagged_rows, encode_hashed, encode_stored, encode_stored_into};
pub use self::tagged::*;
pub(crate) use self::truncation::{deserialize_metadata, deserialize_truncated};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {reason}")]
pub struct DecodeError {
    type_name: &'static str,
    reason: String,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(256);
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("encoding into a Vec cannot fail");
}

/// Copies slices with `memcpy`, where `postcard::to_extend` iterates over their bytes.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        match bytes {
            // Most integers take one byte.
            &[byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Decodes one value that fills all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(describe_error::<T>)
}

/// Decodes one value from the start of `bytes`, and returns it with the remainder.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(describe_error::<T>)
}

pub(crate) fn describe_error<T>(error: impl std::fmt::Debug) -> DecodeError {
    DecodeError { type_name: std::any::type_name::<T>(), reason: format!("{error:?}") }
}

/// Returns a hash of the positional encoding of `value`, which is the same in every build.
pub fn compute_digest<T: Serialize + ?Sized>(value: &T) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(value))
}
