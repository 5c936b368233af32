//! Predicts in how many stripes each entry of a delimiter listing is, so that one round of scans fills its page.
//!
//! An object is in one stripe, and a subdirectory in up to all. Directories at one depth of a bucket tend to be alike.

use rustc_hash::FxHashMap;
use zonemeta_protocol::{BucketId, ListObjects};

const MAX_LEVEL_COUNT: usize = 16 << 10;

/// The directories at one depth of one bucket.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct DirectoryLevel(BucketId, usize);

impl DirectoryLevel {
    /// Returns `None` without a delimiter.
    pub fn new(
        bucket_id: BucketId,
        ListObjects { prefix, delimiter, .. }: &ListObjects,
    ) -> Option<DirectoryLevel> {
        (!delimiter.is_empty()).then(|| DirectoryLevel(bucket_id, prefix.matches(delimiter.as_str()).count()))
    }
}

/// The result of the latest listing at each level.
#[derive(Default)]
pub(crate) struct RepetitionCounts(FxHashMap<DirectoryLevel, u16>);

impl RepetitionCounts {
    pub fn get_count(&self, level: DirectoryLevel) -> u16 {
        self.0.get(&level).copied().unwrap_or(1)
    }

    pub fn record_count(&mut self, level: DirectoryLevel, repetition_count: u16) {
        if self.0.len() == MAX_LEVEL_COUNT {
            self.0.clear();
        }
        self.0.insert(level, repetition_count);
    }
}
