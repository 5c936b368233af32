//! Linearizable reads of the catalog that any node serves, and the changes that keep its copy current.

use serde::{Deserialize, Serialize};

use crate::codec::deserialize_truncated;
use crate::limits::MAX_PAGE_ENTRIES;
use crate::{BucketId, CatalogEntry, ControlRequest};

/// The node answers from its copy, once that includes the result of a controller read that began after the query
/// arrived. One such read serves all of its waiting queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogQuery {
    /// Returns `Entry`.
    GetBucket { name: String },
    /// Returns `Entries`: up to `max_count` existing buckets after `start_after`, and at most 1,000, by name. Empty at
    /// the end. The last entry may have no bucket, and then only tells where to continue.
    ListBuckets { start_after: String, max_count: u32 },
    /// Returns `Changes`. For the other nodes of the receiver's group.
    Sync(CatalogSync),
    /// Returns `Names`. An ID never changes its name, so a node that knows them all answers without the controller.
    FindNames {
        #[serde(deserialize_with = "deserialize_truncated::<{ MAX_PAGE_ENTRIES as usize }, _, _>")]
        bucket_ids: Vec<BucketId>,
    },
}

impl CatalogQuery {
    /// Returns the equivalent request for the controller, which a client sends below cluster version 7.
    pub fn to_control_request(&self) -> Option<ControlRequest> {
        match self.clone() {
            CatalogQuery::GetBucket { name } => Some(ControlRequest::GetBucket { name }),
            CatalogQuery::ListBuckets { start_after, .. } => {
                Some(ControlRequest::ListBuckets { start_after })
            }
            CatalogQuery::Sync(_) | CatalogQuery::FindNames { .. } => None,
        }
    }
}

/// A node's request for the entries with a version above `after_version`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogSync {
    /// Increases with each request of the process.
    pub number: u64,
    pub after_version: u64,
}

/// The state of the controller's catalog at one read, apart from its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogBounds {
    /// No entry has a lower version. A copy with such an entry has it from a history that a recovery has lost.
    pub min_version: u64,
    pub version: u64,
    /// The [`crate::PurgedBuckets::horizon_ms`] of a name without an entry.
    pub recovered_at_ms: u64,
}

impl CatalogBounds {
    pub fn build_missing_entry(&self, name: &str) -> CatalogEntry {
        let mut entry = CatalogEntry { name: name.to_owned(), ..CatalogEntry::default() };
        entry.purged.horizon_ms = self.recovered_at_ms;
        entry
    }
}

/// The answer to a [`CatalogSync`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChanges {
    pub request: CatalogSync,
    pub bounds: CatalogBounds,
    /// Up to 1,000, by version.
    pub entries: Vec<CatalogEntry>,
    pub is_last_page: bool,
}
