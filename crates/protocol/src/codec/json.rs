//! Rules for the structs that users write as JSON. They leave the binary encodings as they are.

use serde::de::{Deserialize, Deserializer, Visitor};

/// Offers a struct only as a map. Serde would also read an array, by the order of the fields.
pub(crate) struct MapOnly<D>(pub D);

impl<'de, D: Deserializer<'de>> Deserializer<'de> for MapOnly<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_map(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct newtype_struct seq
        tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// Implements `Deserialize`, and optionally `Serialize`, for a struct that derives them with `#[serde(remote = "Self")]`. In
/// JSON, it must be an object.
macro_rules! require_json_object {
    ($name:ident) => {
        impl<'de> serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<$name, D::Error> {
                match deserializer.is_human_readable() {
                    true => $name::deserialize($crate::codec::MapOnly(deserializer)),
                    false => $name::deserialize(deserializer),
                }
            }
        }
    };
    ($name:ident, Serialize) => {
        $crate::codec::require_json_object!($name);

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $name::serialize(self, serializer)
            }
        }
    };
}
pub(crate) use require_json_object;

/// For an optional field that is no `Option`: `null` in JSON means that it is absent.
pub(crate) fn deserialize_nullable<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    match deserializer.is_human_readable() {
        true => Option::deserialize(deserializer).map(Option::unwrap_or_default),
        false => T::deserialize(deserializer),
    }
}
