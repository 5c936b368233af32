//! Converts gRPC messages to requests, and results to gRPC messages, field by field. A field that one side
//! lacks is a compile error. The messages of each operation are converted in its module.

use std::collections::BTreeMap;

use zonemeta_protocol::{Error, ErrorCode, HexBytes, Location, NodeId, RequestId, ShardId, Timestamp};

use super::proto;
use crate::ErrorDetail;

pub(crate) trait Convert<T> {
    fn convert(self) -> Result<T, Error>;
}

/// Converts between two structs that have the listed fields and no others, apart from an internal one after `;`.
macro_rules! convert_fields {
    ($($source:ty => $target:ty { $($field:ident),* $(; $internal_field:ident)? })*) => {
        $(impl $crate::grpc::Convert<$target> for $source {
            fn convert(self) -> Result<$target, zonemeta_protocol::Error> {
                type Target = $target;
                let Self { $($field,)* $($internal_field: _)? } = self;
                Ok(Target { $($field: $crate::grpc::Convert::convert($field)?),* })
            }
        })*
    };
}
pub(crate) use convert_fields;

/// Converts a value with an expression.
macro_rules! convert_values {
    ($($source:ty => $target:ty: |$value:pat_param| $result:expr;)*) => {
        $(impl $crate::grpc::Convert<$target> for $source {
            fn convert(self) -> Result<$target, zonemeta_protocol::Error> {
                let $value = self;
                Ok($result)
            }
        })*
    };
}
pub(crate) use convert_values;

impl<S: Convert<T>, T> Convert<Option<T>> for Option<S> {
    fn convert(self) -> Result<Option<T>, Error> {
        self.map(S::convert).transpose()
    }
}

impl<S: Convert<T>, T> Convert<Vec<T>> for Vec<S> {
    fn convert(self) -> Result<Vec<T>, Error> {
        self.into_iter().map(S::convert).collect()
    }
}

type Metadata = BTreeMap<String, String>;

convert_values! {
    bool => bool: |value| value;
    u8 => u32: |value| value.into();
    u16 => u32: |value| value.into();
    u32 => u32: |value| value;
    u64 => u64: |value| value;
    String => String: |value| value;
    Metadata => Metadata: |value| value;
    Metadata => Option<Metadata>: |value| Some(value);
    Option<Metadata> => Metadata: |value| value.unwrap_or_default();
    Option<Vec<Location>> => Vec<proto::Location>: |value| value.unwrap_or_default().convert()?;
    Vec<u8> => HexBytes: |bytes| bytes[..].into();
    HexBytes => Vec<u8>: |bytes| bytes.0.into_vec();
    String => RequestId: |text| text.parse()?;
    RequestId => String: |id| id.to_string();
    NodeId => u32: |id| id.0.into();
    ShardId => u64: |id| id.0;
    ErrorCode => String: |code| code.as_str().to_owned();
    Option<prost_types::Timestamp> => Timestamp: |time| convert_timestamp(time)?;
    Timestamp => Option<prost_types::Timestamp>: |time| Some(time.convert()?);
    Timestamp => prost_types::Timestamp: |Timestamp(time_ms)| {
        prost_types::Timestamp { seconds: (time_ms / 1000) as i64, nanos: (time_ms % 1000) as i32 * 1_000_000 }
    };
    () => proto::Empty: |()| proto::Empty {};
}

convert_fields! {
    proto::Location => Location { volume_id, blob_id, offset, length }
    Location => proto::Location { volume_id, blob_id, offset, length }
    ErrorDetail => proto::Error { code, message, retry_after_ms, request_id }
}

pub(crate) fn convert_timestamp(time: Option<prost_types::Timestamp>) -> Result<Timestamp, Error> {
    const MAX_SECONDS: i64 = 253_402_207_200;
    match time {
        Some(prost_types::Timestamp {
            seconds: seconds @ 0..MAX_SECONDS,
            nanos: nanos @ 0..1_000_000_000,
        }) => Ok(Timestamp(seconds as u64 * 1000 + nanos as u64 / 1_000_000)),
        _ => Err(Error::invalid_argument(format!(
            "a timestamp is {time:?}; expected a time from 1970 to 9999"
        ))),
    }
}
