//! The operations on multipart uploads.

use serde::{Deserialize, Serialize};

use crate::codec::deserialize_truncated;
use crate::limits::{MAX_LOCATION_COUNT, MAX_PART_COUNT, validate_integer, validate_range};
use crate::record::{validate_checksum, validate_locations};
use crate::{Error, HexBytes, ListObjects, Location, RequestId, UploadSummary};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// From 1 to [`MAX_PART_COUNT`].
    pub part_number: u32,
    pub size: u64,
    pub checksum: HexBytes,
    #[serde(deserialize_with = "deserialize_truncated::<MAX_LOCATION_COUNT, _, _>")]
    pub locations: Vec<Location>,
}

/// Selects the stored part with this number, provided that it has this checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct PartReference {
    pub part_number: u32,
    pub checksum: HexBytes,
}

crate::codec::require_json_object!(PartReference, Serialize);

/// Publishes the concatenation of `parts` as the key's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadCompletion {
    pub upload_id: u64,
    /// At least one, in ascending order of part number.
    #[serde(deserialize_with = "deserialize_truncated::<{ MAX_PART_COUNT as usize }, _, _>")]
    pub parts: Vec<PartReference>,
    /// Of the whole object.
    pub checksum: HexBytes,
}

impl Part {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        validate_range("part_number", self.part_number, 1, MAX_PART_COUNT)?;
        validate_integer("size", self.size)?;
        validate_checksum(&self.checksum)?;
        validate_locations(&self.locations)
    }
}

impl UploadCompletion {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        validate_integer("upload_id", self.upload_id)?;
        validate_range("parts count", self.parts.len(), 1, MAX_PART_COUNT as usize)?;
        let mut previous_number = 0;
        for (index, part) in self.parts.iter().enumerate() {
            if part.part_number <= previous_number || part.part_number > MAX_PART_COUNT {
                return Err(Error::invalid_argument(format!(
                    "parts[{index}].part_number is {}; expected ascending numbers from 1 to {MAX_PART_COUNT}",
                    part.part_number
                )));
            }
            validate_checksum(&part.checksum)?;
            previous_number = part.part_number;
        }
        validate_checksum(&self.checksum)
    }
}

/// The result of creating an upload, putting a part or aborting an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadWritten {
    pub upload_id: u64,
    pub request_id: RequestId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListUploads {
    pub listing: ListObjects,
    /// Starts with the uploads of `listing.start_after` above this one, which need not exist.
    pub start_after_upload_id: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadPage {
    /// By key, and oldest first within a key.
    pub uploads: Vec<UploadSummary>,
    pub common_prefixes: Vec<String>,
    /// Absent when the listing is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_continuation_token: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListParts {
    pub bucket: String,
    pub key: String,
    pub upload_id: u64,
    /// Exclusive.
    pub start_after_part_number: u32,
    /// From 1 to 1,000. Defaults to 1,000.
    pub max_parts: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartPage {
    /// By part number.
    pub parts: Vec<Part>,
    /// Whether more parts follow the last one.
    pub is_truncated: bool,
}
