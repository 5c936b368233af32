//! The listings of objects and versions.

use serde::{Deserialize, Serialize};

use super::properties::{LIST_ENTRY_BYTES, OperationMemory};
use crate::limits::{MAX_KEY_BYTES, MAX_PAGE_ENTRIES, validate_range};
use crate::{Error, ObjectSummary, ObjectVersion};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListObjects {
    pub bucket: String,
    pub prefix: String,
    /// Empty for none.
    pub delimiter: String,
    /// Exclusive. Ignored with a `continuation_token`.
    pub start_after: String,
    /// Objects plus common prefixes, from 0 to 1,000. Defaults to 1,000.
    pub max_keys: Option<u32>,
    pub continuation_token: Option<String>,
}

impl ListObjects {
    /// Does not check `continuation_token`, whose format is the client's.
    pub fn validate(&self) -> Result<(), Error> {
        validate_range("prefix length in bytes", self.prefix.len(), 0, MAX_KEY_BYTES)?;
        validate_range("delimiter length in bytes", self.delimiter.len(), 0, MAX_KEY_BYTES)?;
        validate_range("start_after length in bytes", self.start_after.len(), 0, MAX_KEY_BYTES)?;
        validate_range("max_keys", self.max_keys.unwrap_or(0), 0, MAX_PAGE_ENTRIES)
    }

    pub(super) fn estimate_memory(&self) -> OperationMemory {
        let entry_count = self.max_keys.unwrap_or(MAX_PAGE_ENTRIES) as usize;
        let token_bytes = self.continuation_token.as_ref().map_or(0, String::len);
        OperationMemory {
            request_bytes: self.prefix.len() + self.start_after.len() + token_bytes,
            typical_result_bytes: entry_count * LIST_ENTRY_BYTES,
            // The scans of a page return about twice its entries.
            max_result_bytes: OperationMemory::STRIPE_CALLS.max_result_bytes
                + 2 * entry_count * MAX_KEY_BYTES,
        }
    }

    /// For a listing of versions or uploads. With `has_content`, its entries have locations or metadata.
    pub(super) fn estimate_history_memory(&self, has_content: bool) -> OperationMemory {
        let (keys, content) = (self.estimate_memory(), OperationMemory::CONTENT_PAGE);
        let max_result_bytes = keys.max_result_bytes + usize::from(has_content) * content.max_result_bytes;
        OperationMemory { request_bytes: keys.request_bytes, max_result_bytes, ..content }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub objects: Vec<ObjectSummary>,
    pub common_prefixes: Vec<String>,
    /// Absent when the listing is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_continuation_token: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListVersions {
    pub listing: ListObjects,
    /// Starts with the versions of `listing.start_after` below this one, which need not exist.
    pub start_after_version: Option<u64>,
    /// Whether each version includes its locations and metadata.
    pub include_content: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionPage {
    /// By key, and newest first within a key.
    pub versions: Vec<ObjectVersion>,
    pub common_prefixes: Vec<String>,
    /// Absent when the listing is complete.
    pub next_continuation_token: Option<String>,
}
