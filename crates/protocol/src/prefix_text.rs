//! The text of a common prefix. Every stripe may return the same prefixes, so a typical one needs no allocation.

use std::fmt;
use std::ops::Deref;

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const MAX_INLINE_BYTES: usize = 64;

/// Encoded as a string.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrefixText(Storage);

/// The length selects the variant, so equal texts are equal values.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Storage {
    Inline(ArrayString<MAX_INLINE_BYTES>),
    Heap(String),
}

impl PrefixText {
    #[inline]
    pub fn from_parts(parent: &str, name: &str) -> PrefixText {
        if parent.len() + name.len() > MAX_INLINE_BYTES {
            return PrefixText(Storage::Heap([parent, name].concat()));
        }
        let mut text = ArrayString::new();
        text.push_str(parent);
        text.push_str(name);
        PrefixText(Storage::Inline(text))
    }

    pub fn into_string(self) -> String {
        match self.0 {
            Storage::Inline(text) => text.as_str().to_owned(),
            Storage::Heap(text) => text,
        }
    }
}

impl From<&str> for PrefixText {
    #[inline]
    fn from(text: &str) -> PrefixText {
        PrefixText::from_parts(text, "")
    }
}

impl Deref for PrefixText {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        match &self.0 {
            Storage::Inline(text) => text,
            Storage::Heap(text) => text,
        }
    }
}

impl Serialize for PrefixText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for PrefixText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PrefixText, D::Error> {
        struct TextVisitor;

        impl de::Visitor<'_> for TextVisitor {
            type Value = PrefixText;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a string")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<PrefixText, E> {
                Ok(text.into())
            }
        }

        deserializer.deserialize_str(TextVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn encode_as_a_string_on_both_sides_of_the_inline_limit() {
        for parent_bytes in [0, 61, 62, 1000] {
            let parent = "p".repeat(parent_bytes);
            let (text, expected) = (PrefixText::from_parts(&parent, "é/"), format!("{parent}é/"));
            assert_eq!(encode(&text), encode(&expected));
            assert_eq!(decode(&encode(&expected)), Ok(text.clone()));
            assert_eq!(text.into_string(), expected);
        }
    }
}
