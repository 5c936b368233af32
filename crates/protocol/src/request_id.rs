//! Request IDs: `<UUIDv7>:<bucket>/<key>`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
pub use uuid::Uuid;

use crate::{Error, limits};

/// Identifies one write across its retries. The ID alone routes an outcome lookup.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RequestId {
    pub uuid: Uuid,
    pub bucket: String,
    pub key: String,
}

/// Builds a UUIDv7 from a wall clock reading and 74 of the bits of `random`.
pub fn build_uuid(wall_ms: u64, random: [u8; 10]) -> Uuid {
    uuid::Builder::from_unix_timestamp_millis(wall_ms, &random).into_uuid()
}

/// Returns the Unix time in milliseconds that a UUIDv7 carries.
pub fn get_uuid_time_ms(uuid: Uuid) -> u64 {
    (uuid.as_u128() >> 80) as u64
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}/{}", self.uuid, self.bucket, self.key)
    }
}

impl FromStr for RequestId {
    type Err = Error;

    fn from_str(text: &str) -> Result<RequestId, Error> {
        let describe_error = || {
            let start: String = text.chars().take(120).collect();
            Error::invalid_argument(format!("request_id is {start:?}; expected <UUIDv7>:<bucket>/<key>"))
        };
        let (uuid, path) = text.split_once(':').ok_or_else(describe_error)?;
        let (bucket, key) = path.split_once('/').ok_or_else(describe_error)?;
        let uuid = Uuid::try_parse(uuid)
            .ok()
            .filter(|uuid| uuid.get_version_num() == 7)
            .ok_or_else(describe_error)?;
        limits::validate_bucket_name(bucket)?;
        limits::validate_key(key)?;
        Ok(RequestId { uuid, bucket: bucket.to_owned(), key: key.to_owned() })
    }
}

/// Text in JSON, and its three fields in the binary encoding. The client validates those with the operation.
impl Serialize for RequestId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => (&self.uuid, &self.bucket, &self.key).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for RequestId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<RequestId, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.try_into().map_err(de::Error::custom);
        }
        Deserialize::deserialize(deserializer).map(|(uuid, bucket, key)| RequestId { uuid, bucket, key })
    }
}

impl TryFrom<String> for RequestId {
    type Error = String;

    fn try_from(text: String) -> Result<RequestId, String> {
        text.parse().map_err(|error: Error| error.message)
    }
}

impl From<RequestId> for String {
    fn from(request_id: RequestId) -> String {
        request_id.to_string()
    }
}
