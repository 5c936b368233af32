//! What a scan of a stripe lists.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    ControlResponse, Location, ObjectSummary, PrefixText, Record, Reply, Timestamp, Uuid, encode_key,
    estimate_location_bytes,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanKind {
    #[default]
    Objects,
    Versions {
        include_content: bool,
    },
    Uploads,
    /// Also served for a deleted bucket. `min_age_ms` defaults to the grace period.
    Garbage {
        min_age_ms: Option<u64>,
    },
    /// Returns [`crate::Reply::RemainingRows`] instead of entries.
    RemainingRows,
}

/// One version or delete marker of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectVersion {
    pub key: String,
    pub is_latest: bool,
    pub is_delete_marker: bool,
    /// Whether `record` includes its locations and metadata.
    pub has_content: bool,
    pub record: Record,
    /// With `has_content`: the encoded fingerprints of the bytes that relocations have released from the key, or empty.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub relocated_bytes: bytes::Bytes,
}

/// A multipart upload that is neither completed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSummary {
    pub key: String,
    pub upload_id: u64,
    pub created_at: Timestamp,
    pub metadata: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListEntry {
    Object(ObjectSummary),
    /// Includes the delimiter.
    CommonPrefix(PrefixText),
    Version(Box<ObjectVersion>),
    Upload(UploadSummary),
    Garbage {
        key: String,
        uuid: Uuid,
        locations: Vec<Location>,
    },
}

/// Orders the rows and the entries of one key. It follows the encoded key in a row key or a scan bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeySuffix {
    Integer(u64),
    Uuid(Uuid),
}

impl KeySuffix {
    /// Newer versions come first.
    pub fn from_version(version: u64) -> KeySuffix {
        KeySuffix::Integer(!version)
    }

    pub fn append_to(self, bytes: &mut impl Extend<u8>) {
        bytes.extend([0]);
        match self {
            KeySuffix::Integer(integer) => bytes.extend(integer.to_be_bytes()),
            KeySuffix::Uuid(uuid) => bytes.extend(uuid.into_bytes()),
        }
    }

    /// Returns the lowest bound above the entry of `key` with this suffix.
    pub fn build_successor(self, key: &str) -> Vec<u8> {
        let mut bound = encode_key(key);
        self.append_to(&mut bound);
        bound.push(0);
        bound
    }
}

impl ListEntry {
    pub fn get_key(&self) -> &str {
        match self {
            ListEntry::Object(ObjectSummary { key, .. })
            | ListEntry::Upload(UploadSummary { key, .. })
            | ListEntry::Garbage { key, .. } => key,
            ListEntry::CommonPrefix(prefix) => prefix,
            ListEntry::Version(version) => &version.key,
        }
    }

    pub fn get_suffix(&self) -> Option<KeySuffix> {
        match self {
            ListEntry::Object(_) | ListEntry::CommonPrefix(_) => None,
            ListEntry::Version(version) => Some(KeySuffix::from_version(version.record.version)),
            ListEntry::Upload(upload) => Some(KeySuffix::Integer(upload.upload_id)),
            ListEntry::Garbage { uuid, .. } => Some(KeySuffix::Uuid(*uuid)),
        }
    }

    /// Compares as [`ListEntry::build_start`] does, without allocating.
    pub fn get_order(&self) -> (&str, Option<KeySuffix>) {
        (self.get_key(), self.get_suffix())
    }

    /// Returns the encoded key and suffix.
    pub fn build_start(&self) -> Vec<u8> {
        let mut start = encode_key(self.get_key());
        self.get_suffix().inspect(|suffix| suffix.append_to(&mut start));
        start
    }

    /// Estimates the memory of the locations and metadata.
    pub fn estimate_content_bytes(&self) -> usize {
        match self {
            ListEntry::Object(_) | ListEntry::CommonPrefix(_) => 0,
            ListEntry::Version(version) => {
                version.record.content.estimate_size_bytes() + version.relocated_bytes.len()
            }
            ListEntry::Upload(upload) => crate::record::estimate_metadata_bytes(&upload.metadata),
            ListEntry::Garbage { locations, .. } => estimate_location_bytes(locations),
        }
    }
}

impl Reply {
    /// Estimates the memory of the reply to a read. The reply to a mutation counts as 0.
    pub fn estimate_read_bytes(&self) -> usize {
        fn sum_sizes<T>(items: &[T], get_owned_bytes: impl Fn(&T) -> usize) -> usize {
            size_of_val(items) + items.iter().map(get_owned_bytes).sum::<usize>()
        }
        let get_range_bytes =
            |shard: &crate::ShardDescriptor| shard.range.start.0.len() + shard.range.end.0.len();
        let get_entry_bytes = crate::CatalogEntry::estimate_history_bytes;
        match self {
            Reply::Record(Some(record)) => record.len(),
            Reply::Scan(scan) => {
                sum_sizes(&scan.entries, |entry| entry.get_key().len() + entry.estimate_content_bytes())
            }
            Reply::BulkPage(page) => page.rows.iter().map(crate::BulkRow::estimate_size_bytes).sum(),
            Reply::Parts(Some(page)) => {
                sum_sizes(&page.parts, |part| estimate_location_bytes(&part.locations))
            }
            Reply::ChangeLog(reply) if let crate::ChangeLogReply::Page(page) = &**reply => page.changes.len(),
            Reply::Locations(locations) => estimate_location_bytes(locations),
            Reply::Map(map) => {
                sum_sizes(&map.shards, get_range_bytes) + sum_sizes(&map.nodes, |node| node.address.len())
            }
            Reply::MapChanges(changes) => crate::codec::measure_tagged_bytes(changes),
            Reply::Replicas { replicas, .. } => {
                sum_sizes(replicas, |replica| get_range_bytes(&replica.descriptor))
            }
            Reply::HotKeys { hot_keys, .. } => {
                sum_sizes(&hot_keys.keys, |key| key.key.len()) + size_of_val(&hot_keys.buckets[..])
            }
            Reply::CachedBucket(Some(entry)) => get_entry_bytes(entry),
            Reply::CachedBuckets(entries) => sum_sizes(entries, get_entry_bytes),
            Reply::Control(response) => match &**response {
                ControlResponse::Entries(entries) => sum_sizes(entries, get_entry_bytes),
                ControlResponse::Changes(changes) => sum_sizes(&changes.entries, get_entry_bytes),
                _ => 0,
            },
            _ => 0,
        }
    }
}
