//! Object records.

use std::collections::BTreeMap;
use std::fmt;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::Error;
use crate::codec::{deserialize_metadata, deserialize_truncated};
use crate::limits::{self, MAX_INTEGER, MAX_LOCATION_COUNT, validate_range};

/// A checksum or blob ID: hexadecimal in JSON, raw bytes in the binary encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HexBytes(pub SmallVec<[u8; 32]>);

impl From<&[u8]> for HexBytes {
    fn from(bytes: &[u8]) -> HexBytes {
        HexBytes(SmallVec::from_slice(bytes))
    }
}

impl fmt::Display for HexBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut buffer = [0; 2 * limits::MAX_BLOB_ID_BYTES];
        self.0.chunks(limits::MAX_BLOB_ID_BYTES).try_for_each(|bytes| {
            let digits = &mut buffer[..2 * bytes.len()];
            hex::encode_to_slice(bytes, digits).expect("there are two digits per byte");
            formatter.write_str(str::from_utf8(digits).expect("digits are ASCII"))
        })
    }
}

impl std::str::FromStr for HexBytes {
    type Err = String;

    fn from_str(text: &str) -> Result<HexBytes, String> {
        let bytes = hex::decode(text).map_err(|error| format!("expected hexadecimal bytes: {error}"))?;
        Ok(HexBytes(bytes.into()))
    }
}

impl Serialize for HexBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for HexBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<HexBytes, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            <&[u8]>::deserialize(deserializer).map(HexBytes::from)
        }
    }
}

/// Milliseconds since the Unix epoch: RFC 3339 in JSON, an integer in the binary encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Timestamp(pub u64);

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = jiff::Timestamp::from_millisecond(self.0 as i64).unwrap_or(jiff::Timestamp::MAX);
        write!(formatter, "{time:.3}")
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
        if !deserializer.is_human_readable() {
            return u64::deserialize(deserializer).map(Timestamp);
        }
        let time: jiff::Timestamp = String::deserialize(deserializer)?.parse().map_err(de::Error::custom)?;
        let describe_error =
            |_| de::Error::custom(format_args!("the time is {time}; expected 1970 or later"));
        u64::try_from(time.as_millisecond()).map(Timestamp).map_err(describe_error)
    }
}

/// Where some of an object's bytes are stored. zonemeta does not interpret it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Location {
    pub volume_id: u64,
    pub blob_id: HexBytes,
    pub offset: Option<u64>,
    pub length: Option<u64>,
}

crate::codec::require_json_object!(Location);

impl Serialize for Location {
    /// JSON omits absent fields. The binary encoding is positional and cannot.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_binary = !serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("Location", 4)?;
        fields.serialize_field("volume_id", &self.volume_id)?;
        fields.serialize_field("blob_id", &self.blob_id)?;
        for (name, value) in [("offset", self.offset), ("length", self.length)] {
            if is_binary || value.is_some() {
                fields.serialize_field(name, &value)?;
            }
        }
        fields.end()
    }
}

/// The part of a record that a put supplies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectContent {
    pub size: u64,
    pub checksum: HexBytes,
    #[serde(deserialize_with = "deserialize_truncated::<MAX_LOCATION_COUNT, _, _>")]
    pub locations: Vec<Location>,
    #[serde(deserialize_with = "deserialize_metadata")]
    pub metadata: BTreeMap<String, String>,
}

impl ObjectContent {
    pub fn validate(&self) -> Result<(), Error> {
        validate_range("size", self.size, 0, MAX_INTEGER)?;
        validate_checksum(&self.checksum)?;
        validate_locations(&self.locations)?;
        validate_metadata(&self.metadata)
    }

    /// Estimates the memory of the locations and metadata.
    pub fn estimate_size_bytes(&self) -> usize {
        estimate_location_bytes(&self.locations) + estimate_metadata_bytes(&self.metadata)
    }
}

/// Estimates the memory of decoded locations, which is up to 30 times their stored size.
pub fn estimate_location_bytes(locations: &[Location]) -> usize {
    let blob_ids = locations.iter().map(|location| &location.blob_id.0);
    size_of_val(locations) + blob_ids.filter(|blob_id| blob_id.spilled()).map(SmallVec::len).sum::<usize>()
}

pub(crate) fn estimate_metadata_bytes(metadata: &BTreeMap<String, String>) -> usize {
    // The nodes of a B-tree are at least half full.
    count_metadata_bytes(metadata) + 2 * metadata.len() * size_of::<(String, String)>()
}

pub(crate) fn validate_checksum(checksum: &HexBytes) -> Result<(), Error> {
    validate_range("checksum length in bytes", checksum.0.len(), 0, limits::MAX_CHECKSUM_BYTES)
}

pub fn validate_locations(locations: &[Location]) -> Result<(), Error> {
    validate_range("locations count", locations.len(), 0, limits::MAX_LOCATION_COUNT)?;
    for location in locations {
        validate_range("volume_id", location.volume_id, 0, MAX_INTEGER)?;
        validate_range("blob_id length in bytes", location.blob_id.0.len(), 0, limits::MAX_BLOB_ID_BYTES)?;
        validate_range("offset", location.offset.unwrap_or(0), 0, MAX_INTEGER)?;
        validate_range("length", location.length.unwrap_or(0), 0, MAX_INTEGER)?;
    }
    Ok(())
}

fn count_metadata_bytes(metadata: &BTreeMap<String, String>) -> usize {
    metadata.iter().map(|(name, value)| name.len() + value.len()).sum()
}

pub(crate) fn validate_metadata(metadata: &BTreeMap<String, String>) -> Result<(), Error> {
    validate_range("metadata size in bytes", count_metadata_bytes(metadata), 0, limits::MAX_METADATA_BYTES)
}

/// A record without its key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Increases with every put and delete of the key.
    pub version: u64,
    /// Increases with every change of the record.
    pub revision: u64,
    pub modified_at: Timestamp,
    pub content: ObjectContent,
}

/// One object of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub key: String,
    pub version: u64,
    pub size: u64,
    pub checksum: HexBytes,
    pub modified_at: Timestamp,
}
