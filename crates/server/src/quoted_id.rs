//! 64-bit IDs in TOML, whose integers end at 2^63. They are written as decimal strings.

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserializer, Serializer};
use zonemeta_protocol::{ClusterId, DiskId};

/// A field for `#[serde(with = "quoted_id")]`. An `Option` also needs `#[serde(default)]`.
pub trait QuotedId {
    fn from_integer(value: u64) -> Self;
    fn to_integer(&self) -> Option<u64>;
}

macro_rules! implement_quoted_id {
    ($($name:ident),*) => {$(
        impl QuotedId for $name {
            fn from_integer(value: u64) -> Self {
                $name(value)
            }

            fn to_integer(&self) -> Option<u64> {
                Some(self.0)
            }
        }
    )*};
}
implement_quoted_id!(ClusterId, DiskId);

impl<T: QuotedId> QuotedId for Option<T> {
    fn from_integer(value: u64) -> Self {
        Some(T::from_integer(value))
    }

    fn to_integer(&self) -> Option<u64> {
        self.as_ref()?.to_integer()
    }
}

pub fn serialize<S: Serializer>(id: &impl QuotedId, serializer: S) -> Result<S::Ok, S::Error> {
    match id.to_integer() {
        Some(value) => serializer.collect_str(&value),
        None => serializer.serialize_none(),
    }
}

pub fn deserialize<'de, T: QuotedId, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    deserializer.deserialize_any(IdVisitor).map(T::from_integer)
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a decimal ID below 2^64, in quotes")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<u64, E> {
        text.parse().map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}
