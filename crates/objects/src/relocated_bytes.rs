//! The bytes that relocations have released from a key, which its record keeps so that no put names them again.
//!
//! A relocation keeps the version. A put of locations that were read before it therefore passes `if_version`, and would
//! restore the old locations and release the new ones. journal/stale-edits.md has the alternatives.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zonemeta_protocol::limits::MAX_LOCATION_COUNT;
use zonemeta_protocol::{Condition, Error, Location, codec, validate_locations};
use zonemeta_storage::StorageResult;

use crate::extents::{ExtentSet, exclude_retained};
use crate::record_row::RecordRow;

/// Of fingerprints, and then of volumes. It covers one relocation of the largest record.
const MAX_ENTRY_COUNT: usize = MAX_LOCATION_COUNT;
/// The fingerprints that pass to a record which keeps no byte of its predecessor, and may be much smaller.
const MAX_INHERITED_COUNT: usize = 256;
/// A collision only refuses a put of the same key, with a blob on the same volume.
const BLOB_HASH_BYTES: usize = 6;

/// Each variant describes a superset of what the previous one could, so the size limit never admits a put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelocatedBytes {
    /// The released locations, oldest first, with a hash in place of each blob ID.
    Fingerprints(Vec<Location>),
    /// Any bytes on these volumes.
    Volumes(BTreeSet<u64>),
    /// Any bytes.
    Unknown,
}

impl Default for RelocatedBytes {
    fn default() -> RelocatedBytes {
        RelocatedBytes::Fingerprints(Vec::new())
    }
}

fn hash_blob_id(location: &Location) -> Location {
    let hash = xxh3_64(&location.blob_id.0).to_le_bytes();
    Location { blob_id: hash[..BLOB_HASH_BYTES].into(), ..*location }
}

impl RelocatedBytes {
    /// Decodes [`zonemeta_protocol::ObjectVersion::relocated_bytes`], which can come from an edited file.
    pub fn decode_field(bytes: &[u8]) -> Result<Option<RelocatedBytes>, Error> {
        let describe_error = |reason: String| {
            Error::invalid_argument(format!(
                "relocated_bytes is malformed ({reason}); expected the exported value"
            ))
        };
        let relocated = (!bytes.is_empty()).then(|| codec::decode::<RelocatedBytes>(bytes)).transpose();
        let relocated = relocated.map_err(|error| describe_error(error.to_string()))?;
        if let Some(Self::Fingerprints(fingerprints)) = &relocated {
            validate_locations(fingerprints).map_err(|error| describe_error(error.message))?;
        }
        Ok(relocated.map(RelocatedBytes::limit_size))
    }

    /// Returns what a change of a version's locations from `before` to `after` releases.
    pub fn from_relocation(before: &[Location], after: &[Location]) -> Option<RelocatedBytes> {
        let mut released = before.to_vec();
        exclude_retained(&mut released, after);
        (!released.is_empty()).then(|| RelocatedBytes::default().add_locations(&released))
    }

    /// Returns their union.
    pub fn merge_bytes(
        older: Option<RelocatedBytes>,
        newer: Option<RelocatedBytes>,
    ) -> Option<RelocatedBytes> {
        use RelocatedBytes::{Fingerprints, Unknown, Volumes};
        let Some(newer) = newer else { return older };
        Some(match (older.unwrap_or_default(), newer) {
            (Unknown, _) | (_, Unknown) => Unknown,
            (Fingerprints(older), Fingerprints(mut newer)) => {
                let inherited = BTreeSet::from_iter(&older);
                newer.retain(|fingerprint| !inherited.contains(fingerprint));
                Fingerprints([older, newer].concat()).limit_size()
            }
            (Volumes(older), Volumes(newer)) => Volumes(&older | &newer).limit_size(),
            (volumes, Fingerprints(fingerprints)) | (Fingerprints(fingerprints), volumes) => {
                volumes.add_locations(&fingerprints)
            }
        })
    }

    /// Returns the part that passes from a record with the locations `before` to its successor with `after`.
    pub fn select_inherited(self, before: &[Location], after: &[Location]) -> Option<RelocatedBytes> {
        let extents = ExtentSet::from_iter(before);
        match self {
            _ if after.iter().any(|location| extents.overlaps_location(location)) => Some(self),
            RelocatedBytes::Fingerprints(mut fingerprints) => {
                fingerprints.drain(..fingerprints.len().saturating_sub(MAX_INHERITED_COUNT));
                Some(RelocatedBytes::Fingerprints(fingerprints))
            }
            RelocatedBytes::Volumes(_) | RelocatedBytes::Unknown => None,
        }
    }

    pub fn add_locations(mut self, released: &[Location]) -> RelocatedBytes {
        match &mut self {
            Self::Fingerprints(fingerprints) => fingerprints.extend(released.iter().map(hash_blob_id)),
            Self::Volumes(volume_ids) => {
                volume_ids.extend(released.iter().map(|location| location.volume_id))
            }
            Self::Unknown => {}
        }
        self.limit_size()
    }

    fn limit_size(self) -> RelocatedBytes {
        match self {
            Self::Fingerprints(fingerprints) if fingerprints.len() > MAX_ENTRY_COUNT => {
                Self::Volumes(BTreeSet::new()).add_locations(&fingerprints)
            }
            Self::Volumes(volume_ids) if volume_ids.len() > MAX_ENTRY_COUNT => Self::Unknown,
            relocated => relocated,
        }
    }
}

impl RecordRow<'_> {
    /// Whether a put of `locations` over this record, whose `condition` holds, may undo a relocation. The bytes that
    /// the record references never count, so a put of what a get has just returned succeeds.
    pub(crate) fn may_undo_relocation(
        &self,
        locations: &[Location],
        condition: Condition,
    ) -> StorageResult<bool> {
        let Some(relocated) = self.decode_relocated_bytes()? else { return Ok(false) };
        let mut added = locations.to_vec();
        exclude_retained(&mut added, &self.packed.decode_locations()?);
        Ok(match relocated {
            RelocatedBytes::Fingerprints(fingerprints) => {
                let extents = ExtentSet::from_iter(&fingerprints);
                added.iter().any(|location| extents.overlaps_location(&hash_blob_id(location)))
            }
            // The other variants also cover new bytes, which a caller who has read this revision may write.
            _ if matches!(condition, Condition::IfRevision { .. } | Condition::IfUnchanged { .. }) => false,
            RelocatedBytes::Volumes(volume_ids) => {
                added.iter().any(|location| volume_ids.contains(&location.volume_id))
            }
            RelocatedBytes::Unknown => !added.is_empty(),
        })
    }

    /// Returns what the record with `locations` that supersedes this one must keep.
    pub(crate) fn find_inherited_bytes(
        &self,
        locations: &[Location],
    ) -> StorageResult<Option<RelocatedBytes>> {
        let Some(relocated) = self.decode_relocated_bytes()? else { return Ok(None) };
        Ok(relocated.select_inherited(&self.packed.decode_locations()?, locations))
    }

    /// Returns what the older version `promoted` must keep once it replaces this deleted one, or `None` for no change.
    pub(crate) fn find_promoted_bytes(
        &self,
        promoted: &RecordRow<'_>,
    ) -> StorageResult<Option<RelocatedBytes>> {
        let Some(relocated) = self.decode_relocated_bytes()? else { return Ok(None) };
        Ok(RelocatedBytes::merge_bytes(promoted.decode_relocated_bytes()?, Some(relocated)))
    }
}
