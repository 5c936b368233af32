//! The operations on partitions.

use serde::{Deserialize, Serialize};

use super::properties::validate_page_size;
use crate::limits::{validate_integer, validate_range};
use crate::{Error, Location, ObjectFilter, Part, Partition, Record};

pub const MAX_VOLUME_ID_COUNT: usize = 10_000;
/// A result has no more partitions, whatever its `max_count`.
pub const MAX_PARTITION_COUNT: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanObjects {
    pub partition: String,
    pub filter: ObjectFilter,
    /// From 1 to 1,000. Defaults to 1,000.
    pub max_entries: Option<u32>,
    pub continuation_token: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPartitionGarbage {
    pub partition: String,
    /// Defaults to the grace period.
    pub min_age_ms: Option<u64>,
    /// From 1 to 1,000. Defaults to 1,000.
    pub max_entries: Option<u32>,
    pub continuation_token: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    pub entries: Vec<ScanEntry>,
    /// The rows that the nodes have read for this page.
    pub scanned_count: u64,
    /// Absent when the scan is complete.
    pub next_continuation_token: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanEntry {
    pub bucket: String,
    pub key: String,
    pub item: ScanItem,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanItem {
    Version {
        is_latest: bool,
        is_delete_marker: bool,
        record: Record,
        /// Only with [`ObjectFilter::includes_relocated_bytes`].
        #[serde(default, with = "crate::codec::tagged_only")]
        relocated_bytes: bytes::Bytes,
    },
    Part {
        upload_id: u64,
        part: Part,
    },
    /// Only with [`ObjectFilter::sealed_at`]. It may be young, held or still referenced, so it must not be collected.
    Garbage {
        locations: Vec<Location>,
    },
}

impl ScanItem {
    pub fn get_locations(&self) -> &[Location] {
        match self {
            ScanItem::Version { record, .. } => &record.content.locations,
            ScanItem::Part { part: Part { locations, .. }, .. } | ScanItem::Garbage { locations } => {
                locations
            }
        }
    }
}

impl ObjectFilter {
    pub fn validate(&self) -> Result<(), Error> {
        let min_count = usize::from(self.sealed_at.is_some());
        validate_range("volume_ids count", self.volume_ids.len(), min_count, MAX_VOLUME_ID_COUNT)?;
        self.volume_ids.iter().try_for_each(|&volume_id| validate_integer("volume_ids element", volume_id))
    }
}

impl ScanObjects {
    pub fn get_name(&self) -> &'static str {
        if self.filter.sealed_at.is_some() { "find_volume_references" } else { "scan_objects" }
    }

    pub(super) fn validate(&self) -> Result<(), Error> {
        Partition::decode(&self.partition)?;
        self.filter.validate()?;
        validate_page_size("max_entries", self.max_entries)
    }
}

impl ListPartitionGarbage {
    pub(super) fn validate(&self) -> Result<(), Error> {
        Partition::decode(&self.partition)?;
        validate_page_size("max_entries", self.max_entries)
    }
}
