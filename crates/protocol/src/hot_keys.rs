//! The keys and buckets with the most requests, as estimated from samples.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{BucketId, NodeId, ShardId};

/// All counts cover this many seconds before the request.
pub const HOT_KEY_WINDOW_S: u64 = 10;
/// The most keys, and the most buckets, in a [`HotKeys`].
pub const MAX_HOT_ENTRY_COUNT: usize = 50;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKey {
    /// `None` in the answer of a worker, and if no node could name the bucket.
    pub bucket: Option<String>,
    pub bucket_id: BucketId,
    pub key: String,
    /// The shard and the leader that evaluated most of the requests.
    pub shard_id: ShardId,
    pub node_id: NodeId,
    pub read_count: u64,
    pub write_count: u64,
}

impl HotKey {
    pub fn count_requests(&self) -> u64 {
        self.read_count.saturating_add(self.write_count)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotBucket {
    /// See [`HotKey::bucket`].
    pub bucket: Option<String>,
    pub bucket_id: BucketId,
    pub read_count: u64,
    pub write_count: u64,
    /// A page of a listing takes at least one scan of each stripe.
    pub scan_count: u64,
    /// The requests that admission control refused. The other counts exclude them.
    pub rejection_count: u64,
}

impl HotBucket {
    pub fn count_requests(&self) -> u64 {
        [self.write_count, self.scan_count, self.rejection_count]
            .into_iter()
            .fold(self.read_count, u64::saturating_add)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKeys {
    pub window_s: u64,
    /// Both lists start with the most requests.
    pub keys: Vec<HotKey>,
    pub buckets: Vec<HotBucket>,
    /// The nodes whose requests are missing from the counts, because they or one of their workers did not answer.
    pub missing_nodes: Vec<NodeId>,
}

impl HotKeys {
    /// Sorts both lists, and drops the entries beyond the limits.
    pub fn retain_hottest(&mut self, max_key_count: usize, max_bucket_count: usize) {
        self.keys.sort_by_key(|key| Reverse(key.count_requests()));
        self.keys.truncate(max_key_count);
        self.buckets.sort_by_key(|bucket| Reverse(bucket.count_requests()));
        self.buckets.truncate(max_bucket_count);
    }
}
