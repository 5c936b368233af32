//! Decodes the collections of a request in bounded memory. An element can take 30 times its encoded size.
//!
//! Each function keeps one element more than validation accepts, so the request gets `invalid_argument`. A decoding
//! error would close the connection instead.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};

use crate::limits::MAX_METADATA_BYTES;

/// Only one name can be empty.
const MAX_METADATA_ENTRY_COUNT: usize = MAX_METADATA_BYTES + 1;

pub(crate) fn deserialize_truncated<
    'de,
    const MAX_COUNT: usize,
    T: Deserialize<'de>,
    D: Deserializer<'de>,
>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(SequenceVisitor::<MAX_COUNT, T>(PhantomData))
}

pub(crate) fn deserialize_metadata<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, String>, D::Error> {
    deserializer.deserialize_map(MetadataVisitor)
}

struct SequenceVisitor<const MAX_COUNT: usize, T>(PhantomData<T>);

impl<'de, const MAX_COUNT: usize, T: Deserialize<'de>> Visitor<'de> for SequenceVisitor<MAX_COUNT, T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_COUNT + 1));
        while let Some(element) = sequence.next_element()? {
            if elements.len() <= MAX_COUNT {
                elements.push(element);
            }
        }
        Ok(elements)
    }
}

struct MetadataVisitor;

impl<'de> Visitor<'de> for MetadataVisitor {
    type Value = BTreeMap<String, String>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut metadata = BTreeMap::new();
        while let Some((name, value)) = map.next_entry()? {
            if metadata.len() <= MAX_METADATA_ENTRY_COUNT {
                metadata.insert(name, value);
            }
        }
        Ok(metadata)
    }
}
