//! Partitions and the scans of their objects.

use std::collections::BTreeMap;

use serde::Serialize;
use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, validate_range};
use zonemeta_protocol::{
    Error, HexBytes, Location, MAX_VOLUME_ID_COUNT, ObjectContent, ObjectFilter, Operation, Part, Record,
    ScanEntry, ScanItem, ScanObjects, ScanPage, Timestamp,
};

use super::define_endpoints;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "list_partitions"(ListPartitionsRequest), ListPartitions -> PartitionList: Partitions { partitions } => partitions;
    "scan_objects"(ScanObjectsRequest), ScanObjects -> ScanPage: Scan(page) => page;
    "find_volume_references"(FindVolumeReferencesRequest), FindVolumeReferences -> ScanPage: Scan(page) => page;
}

define_request! {
    ListPartitionsRequest { bucket: Option<String>, max_count: u64 } => Operation::ListPartitions { bucket, max_count }
}

define_request! {
    ScanObjectsRequest {
        partition: String,
        volume_ids: Option<Vec<u64>>,
        max_entries: Option<u64>,
        continuation_token: Option<String>,
    } => {
        // An empty list must not select every object.
        validate_range("volume_ids count", volume_ids.as_ref().map_or(1, Vec::len), 1, MAX_VOLUME_ID_COUNT)?;
        let filter = ObjectFilter { volume_ids: volume_ids.unwrap_or_default(), sealed_at: None, ..Default::default() };
        build_scan(partition, filter, max_entries, continuation_token)?
    }
}

define_request! {
    FindVolumeReferencesRequest {
        partition: String,
        volume_ids: Vec<u64>,
        sealed_at: Timestamp,
        max_entries: Option<u64>,
        continuation_token: Option<String>,
    } => build_scan(partition, ObjectFilter { volume_ids, sealed_at: Some(sealed_at), ..Default::default() }, max_entries, continuation_token)?
}

fn build_scan(
    partition: String,
    filter: ObjectFilter,
    max_entries: Option<u64>,
    continuation_token: Option<String>,
) -> Result<Operation, Error> {
    // An operation's memory estimate assumes the limits.
    filter.validate()?;
    let max_entries = narrow_integer("max_entries", max_entries, 1, MAX_PAGE_ENTRIES)?;
    Ok(Operation::ScanObjects(Box::new(ScanObjects { partition, filter, max_entries, continuation_token })))
}

#[derive(Debug, Serialize)]
pub struct ScanBody {
    pub entries: Vec<ScanEntryBody>,
    pub scanned_count: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_continuation_token: Option<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct ScanEntryBody {
    pub bucket: String,
    pub key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub upload_id: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part_number: Option<u32>,
    pub is_latest: bool,
    pub is_delete_marker: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_garbage: bool,
    pub size: u64,
    pub checksum: HexBytes,
    pub locations: Vec<Location>,
    pub metadata: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub modified_at: Option<Timestamp>,
}

impl From<ScanPage> for ScanBody {
    fn from(ScanPage { entries, scanned_count, next_continuation_token }: ScanPage) -> ScanBody {
        ScanBody {
            entries: entries.into_iter().map(Into::into).collect(),
            scanned_count,
            next_continuation_token,
        }
    }
}

impl From<ScanEntry> for ScanEntryBody {
    fn from(ScanEntry { bucket, key, item }: ScanEntry) -> ScanEntryBody {
        let body = ScanEntryBody { bucket, key, ..ScanEntryBody::default() };
        match item {
            ScanItem::Garbage { locations } => ScanEntryBody { is_garbage: true, locations, ..body },
            ScanItem::Part { upload_id, part: Part { part_number, size, checksum, locations } } => {
                let (upload_id, part_number) = (Some(upload_id), Some(part_number));
                ScanEntryBody { upload_id, part_number, size, checksum, locations, ..body }
            }
            ScanItem::Version { is_latest, is_delete_marker, record, .. } => {
                let Record { version, revision, modified_at, content } = record;
                let ObjectContent { size, checksum, locations, metadata } = content;
                let (version, revision, modified_at) = (Some(version), Some(revision), Some(modified_at));
                let body =
                    ScanEntryBody { version, revision, modified_at, is_latest, is_delete_marker, ..body };
                ScanEntryBody { size, checksum, locations, metadata, ..body }
            }
        }
    }
}

convert_values! {
    Vec<u64> => Option<Vec<u64>>: |volume_ids| Some(volume_ids).filter(|ids| !ids.is_empty());
    Vec<String> => proto::PartitionList: |partitions| proto::PartitionList { partitions };
}

convert_fields! {
    ScanBody => proto::ScanPage { entries, scanned_count, next_continuation_token }
    ScanEntryBody => proto::ScanEntry {
        bucket, key, version, revision, upload_id, part_number, is_latest, is_delete_marker, is_garbage, size, checksum,
        locations, metadata, modified_at
    }
}
