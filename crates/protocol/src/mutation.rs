//! The changes that one write can make to a key, and their results.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::codec::{deserialize_metadata, deserialize_truncated};
use crate::limits::{
    IMPORTED_LOCATIONS_VERSION, MAX_INTEGER, MAX_LOCATION_COUNT, MAX_PART_COUNT, MIN_RESTORED_VERSION_FLOOR,
    validate_range,
};
use crate::record::{
    estimate_location_bytes, estimate_metadata_bytes, validate_checksum, validate_locations,
    validate_metadata,
};
use crate::{Error, HexBytes, Location, ObjectContent, Record};

/// The latest time that RFC 3339 text can be converted to and from, in the year 9999.
const MAX_TIMESTAMP_MS: u64 = 253_402_207_200_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    Put(ObjectContent),
    /// Adds a delete marker in a versioned bucket.
    Delete,
    /// Removes one version or delete marker permanently. An absent version succeeds.
    DeleteVersion {
        version: u64,
    },
    Relocate(Relocation),
    Import(Box<ImportedVersion>),
    /// `metadata` becomes that of the completed object.
    CreateUpload {
        #[serde(deserialize_with = "deserialize_metadata")]
        metadata: BTreeMap<String, String>,
    },
    /// Replaces any part with the same number.
    PutPart {
        upload_id: u64,
        part: Box<Part>,
    },
    CompleteUpload(Box<UploadCompletion>),
    AbortUpload {
        upload_id: u64,
    },
}

/// Replaces the locations of a record, and keeps its version and modification time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    /// Defaults to the current version.
    pub version: Option<u64>,
    pub if_revision: u64,
    #[serde(deserialize_with = "deserialize_truncated::<MAX_LOCATION_COUNT, _, _>")]
    pub locations: Vec<Location>,
}

/// A version to restore with its version, revision and modification time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedVersion {
    /// The content of a delete marker is empty.
    pub record: Record,
    pub is_delete_marker: bool,
    /// The caller states that the locations hold their bytes, even if this version was deleted. It must stay the
    /// last field, because the request digest omits it.
    pub restore_deleted: bool,
}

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
#[serde(deny_unknown_fields)]
pub struct PartReference {
    pub part_number: u32,
    pub checksum: HexBytes,
}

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

/// Why the state of a key prevented a write whose condition held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteFailure {
    NoSuchUpload,
    /// The part is absent or has another checksum.
    InvalidPart {
        part_number: u32,
    },
    /// The parts of the upload would have this many locations.
    TooManyLocations {
        location_count: u64,
    },
    /// The parts of the upload would have this total size.
    TooLarge {
        size: u64,
    },
    /// The key already has the imported version, or a newer write.
    NotImported,
    /// The imported version may have been deleted, and its bytes collected.
    MayBeCollected,
}

impl Mutation {
    pub fn validate(&self) -> Result<(), Error> {
        match self {
            Mutation::Put(content) => content.validate(),
            Mutation::Delete => Ok(()),
            Mutation::DeleteVersion { version } => validate_range("version", *version, 0, MAX_INTEGER),
            Mutation::Relocate(relocation) => {
                validate_range("version", relocation.version.unwrap_or(0), 0, MAX_INTEGER)?;
                validate_range("if_revision", relocation.if_revision, 0, MAX_INTEGER)?;
                validate_locations(&relocation.locations)
            }
            Mutation::Import(import) => import.validate(),
            Mutation::CreateUpload { metadata } => validate_metadata(metadata),
            Mutation::PutPart { upload_id, part } => {
                validate_range("upload_id", *upload_id, 0, MAX_INTEGER)?;
                validate_range("part_number", part.part_number, 1, MAX_PART_COUNT)?;
                validate_range("size", part.size, 0, MAX_INTEGER)?;
                validate_checksum(&part.checksum)?;
                validate_locations(&part.locations)
            }
            Mutation::CompleteUpload(completion) => completion.validate(),
            Mutation::AbortUpload { upload_id } => validate_range("upload_id", *upload_id, 0, MAX_INTEGER),
        }
    }

    /// Estimates the memory that the mutation owns.
    pub fn estimate_size_bytes(&self) -> usize {
        match self {
            Mutation::Put(content) => content.estimate_size_bytes(),
            Mutation::Import(import) => import.record.content.estimate_size_bytes(),
            Mutation::Relocate(relocation) => estimate_location_bytes(&relocation.locations),
            Mutation::CreateUpload { metadata } => estimate_metadata_bytes(metadata),
            Mutation::PutPart { part, .. } => estimate_location_bytes(&part.locations),
            Mutation::CompleteUpload(completion) => size_of_val(&completion.parts[..]),
            Mutation::Delete | Mutation::DeleteVersion { .. } | Mutation::AbortUpload { .. } => 0,
        }
    }
}

impl ImportedVersion {
    /// Whether a deleted bucket with versions up to `max_version` can have held this version or its bytes. The source of
    /// that bucket's imports can retain their bytes in any later version, and so can a cluster restored from it.
    pub fn may_overlap_deleted_bucket(&self, max_version: u64) -> bool {
        let Record { version, content, .. } = &self.record;
        let may_share_bytes = max_version >= IMPORTED_LOCATIONS_VERSION
            || (max_version > 0 && *version >= MIN_RESTORED_VERSION_FLOOR);
        *version <= max_version || (may_share_bytes && !content.locations.is_empty())
    }

    fn validate(&self) -> Result<(), Error> {
        let Record { version, revision, modified_at, content } = &self.record;
        validate_range("version", *version, 1, MAX_INTEGER)?;
        validate_range("revision", *revision, *version, MAX_INTEGER)?;
        validate_range("modified_at in Unix milliseconds", modified_at.0, 0, MAX_TIMESTAMP_MS)?;
        if self.is_delete_marker && *content != ObjectContent::default() {
            return Err(Error::invalid_argument(
                "is_delete_marker is true; expected no size, checksum, locations or metadata",
            ));
        }
        content.validate()
    }
}

impl UploadCompletion {
    fn validate(&self) -> Result<(), Error> {
        validate_range("upload_id", self.upload_id, 0, MAX_INTEGER)?;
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
