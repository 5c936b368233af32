//! The tagged encoding: MessagePack with the names of fields and variants. A receiver ignores unknown fields, and gives
//! absent `#[serde(default)]` fields their defaults.
//!
//! A message is positional unless one of its values calls [`request_tagging`] while it is encoded. The whole message is
//! then encoded again, after [`TAGGED_PREFIX`].

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{DecodeError, Stored, describe_error};

/// A zero in two bytes. Every positional message starts with an integer in its shortest form.
const TAGGED_PREFIX: [u8; 2] = [0x80, 0];
/// Bounds the stack while an unknown field is skipped.
const MAX_NESTING_DEPTH: usize = 64;

// Serde does not tell a value which binary format it is written to.
thread_local! {
    static IS_FORMAT_TAGGED: Cell<bool> = const { Cell::new(false) };
    static IS_TAGGING_REQUESTED: Cell<bool> = const { Cell::new(false) };
    /// Set when a [`Tagged`] is encoded inside a positional value.
    pub(super) static HAS_TAGGED_VALUE: Cell<bool> = const { Cell::new(false) };
}

/// Makes the message that this thread is encoding a tagged one.
pub fn request_tagging() {
    IS_TAGGING_REQUESTED.set(true);
}

#[inline]
pub fn is_tagged(message: &[u8]) -> bool {
    message.starts_with(&TAGGED_PREFIX)
}

pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(256);
    encode_message_into(message, &mut buffer);
    buffer
}

/// Appends the encoding of `message` to `buffer`.
#[inline]
pub fn encode_message_into<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    IS_TAGGING_REQUESTED.set(false);
    super::encode_into(message, buffer);
    if IS_TAGGING_REQUESTED.get() {
        buffer.truncate(start);
        buffer.extend_from_slice(&TAGGED_PREFIX);
        encode_tagged_into(message, buffer);
    }
}

/// Returns the size of `value` within a tagged message.
pub fn measure_tagged_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    let mut buffer = Vec::with_capacity(1024);
    encode_tagged_into(value, &mut buffer);
    buffer.len()
}

/// Decodes a message in either encoding.
#[inline]
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    bytes.strip_prefix(&TAGGED_PREFIX).map_or_else(|| super::decode(bytes), decode_tagged)
}

/// Returns the first field of the tagged struct that starts with `prefix`, if that field is `name`.
pub(crate) fn decode_first_field<T: DeserializeOwned>(prefix: &[u8], name: &str) -> Option<T> {
    // The header of a map with up to 15 entries has one byte.
    let mut deserializer =
        rmp_serde::Deserializer::from_read_ref(prefix.strip_prefix(&TAGGED_PREFIX)?.get(1..)?);
    <&str>::deserialize(&mut deserializer).ok().filter(|&first_name| first_name == name)?;
    T::deserialize(&mut deserializer).ok()
}

#[cold]
fn encode_tagged_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    let was_tagged = IS_FORMAT_TAGGED.replace(true);
    let result = rmp_serde::encode::write_named(buffer, value);
    IS_FORMAT_TAGGED.set(was_tagged);
    result.expect("encoding into a Vec cannot fail");
}

#[cold]
fn decode_tagged<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    let was_tagged = IS_FORMAT_TAGGED.replace(true);
    let result = T::deserialize(&mut deserializer);
    IS_FORMAT_TAGGED.set(was_tagged);
    result.map_err(describe_error::<T>)
}

/// A whole message for a program of wire version 6. It is positional, so it lacks its [`tagged_only`] fields.
pub struct Positional<T>(pub T);

impl<T: Serialize> Serialize for Positional<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let result = self.0.serialize(serializer);
        IS_TAGGING_REQUESTED.set(false);
        result
    }
}

/// A value that is tagged inside a positional message, row or file, so that its type can gain fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tagged<T>(pub T);

impl<T: Stored> Stored for Tagged<T> {}

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if has_names(serializer.is_human_readable()) {
            return self.0.serialize(serializer);
        }
        HAS_TAGGED_VALUE.set(true);
        let mut bytes = Vec::new();
        encode_tagged_into(&self.0, &mut bytes);
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Tagged<T>, D::Error> {
        if has_names(deserializer.is_human_readable()) || IS_TRACING_LAYOUT.get() {
            return T::deserialize(deserializer).map(Tagged);
        }
        decode_tagged(<&[u8]>::deserialize(deserializer)?).map(Tagged).map_err(D::Error::custom)
    }
}

impl<T> Deref for Tagged<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Tagged<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

thread_local! {
    /// Set by the test of `declare_stored_types!`, so that it records the fields inside a [`Tagged`].
    #[doc(hidden)]
    pub static IS_TRACING_LAYOUT: Cell<bool> = const { Cell::new(false) };
}

#[inline]
pub fn has_names(is_human_readable: bool) -> bool {
    is_human_readable || IS_FORMAT_TAGGED.get()
}

/// `#[serde(default, with = "codec::tagged_only")]` adds a field to a type whose positional layout is released.
///
/// The field has no bytes in that layout, and a value other than its default makes the message a tagged one. It is lost
/// in a [`Positional`] message, and in a stored value unless that is inside a [`Tagged`].
pub mod tagged_only {
    use super::*;

    #[inline]
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if has_names(serializer.is_human_readable()) {
            return value.serialize(serializer);
        }
        if *value != T::default() {
            request_tagging();
        }
        serializer.serialize_unit()
    }

    #[inline]
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match has_names(deserializer.is_human_readable()) {
            true => T::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| T::default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Released {
        id: u64,
        name: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Extended {
        id: u64,
        #[serde(default, with = "tagged_only")]
        limit: Option<u32>,
        name: String,
    }

    fn build_pair(limit: Option<u32>) -> (Released, Extended) {
        (Released { id: 128, name: "a".into() }, Extended { id: 128, limit, name: "a".into() })
    }

    #[test]
    fn keep_the_released_layout_while_an_added_field_has_its_default() {
        let (released, extended) = build_pair(None);
        assert_eq!(encode_message(&extended), encode(&released));
        assert_eq!(decode_message(&encode(&released)), Ok(extended));
    }

    #[test]
    fn tag_a_message_that_uses_an_added_field() {
        let (released, extended) = build_pair(Some(5));
        assert_eq!(encode_message(&Positional(&extended)), encode(&released));
        let bytes = encode_message(&extended);
        assert_eq!(decode_message(&bytes), Ok(released));
        assert_eq!(decode_message(&bytes), Ok(extended));
        assert!((0..bytes.len()).all(|length| decode_message::<Extended>(&bytes[..length]).is_err()));
    }

    #[test]
    fn add_a_field_to_a_tagged_value_inside_a_positional_one() {
        let ((released, default), (_, extended)) = (build_pair(None), build_pair(Some(5)));
        assert_eq!(decode(&encode(&(Tagged(&released), 7))), Ok((Tagged(default), 7)));
        let bytes = encode_message(&(Tagged(&extended), 7));
        assert_eq!(decode(&bytes), Ok((Tagged(released), 7)));
        assert_eq!(decode(&bytes), Ok((Tagged(extended), 7)));
    }

    #[test]
    fn refuse_a_deeply_nested_unknown_field() {
        for (depth, is_accepted) in [(10, true), (1_000_000, false)] {
            let fields = b"\x83\xA2id\x01\xA4name\xA0\xA1x";
            let bytes = [&TAGGED_PREFIX[..], fields, &vec![0x91; depth], &[0]].concat();
            assert_eq!(decode_message::<Released>(&bytes).is_ok(), is_accepted);
        }
    }
}
