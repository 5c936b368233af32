//! The listing and the acknowledgement of garbage.

use serde::{Deserialize, Serialize};

use super::properties::{OperationMemory, validate_encoded_size};
use crate::limits::{MAX_BATCH_ITEMS, validate_range};
use crate::{Error, Location};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListGarbage {
    pub bucket: String,
    /// Defaults to the grace period.
    pub min_age_ms: Option<u64>,
    /// From 1 to 1,000. Defaults to 1,000.
    pub max_entries: Option<u32>,
    pub continuation_token: Option<String>,
}

/// Locations that one write released and that `key` does not reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbageEntry {
    pub garbage_id: String,
    pub key: String,
    pub locations: Vec<Location>,
    /// Set in the listing of a partition.
    #[serde(default, with = "crate::codec::tagged_only", skip_serializing_if = "Option::is_none")]
    pub bucket: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbagePage {
    pub entries: Vec<GarbageEntry>,
    /// Absent when the listing is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_continuation_token: Option<String>,
}

pub(super) fn validate_ids(garbage_ids: &[String]) -> Result<(), Error> {
    validate_range("garbage_ids count", garbage_ids.len(), 0, MAX_BATCH_ITEMS)?;
    validate_encoded_size(garbage_ids)
}

/// Each ID becomes a call of its own.
pub(super) fn estimate_acknowledgement_memory(garbage_ids: &[String]) -> OperationMemory {
    OperationMemory {
        request_bytes: garbage_ids.iter().map(|id| size_of_val(id) + id.len()).sum(),
        typical_result_bytes: garbage_ids.len() * OperationMemory::TYPICAL_OVERHEAD_BYTES,
        max_result_bytes: garbage_ids.len() * OperationMemory::MAX_OVERHEAD_BYTES,
    }
}
