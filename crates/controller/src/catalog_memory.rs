//! The memory that buckets take on a node, and the limit on it. docs/design/memory.md has the numbers.

use std::ops::{AddAssign, SubAssign};

use zonemeta_protocol::{BucketSettings, CatalogEntry, ERA_SHIFT, Error, NodeId};

/// The memory of a name on the controller's leader: in its catalog, in the node's copy and in the cache of its client.
const MEMORY_BYTES_PER_NAME: usize = 2 << 10;
/// The part of that which every node has.
const COPY_BYTES_PER_NAME: usize = 1 << 10;
/// For the catalog and for the node's copy, with their indexes.
const BYTES_PER_DELETED_BUCKET: usize = 160;
/// The descriptor that a node's shards share.
const DESCRIPTOR_BYTES: usize = 320;
/// What a shard's leader keeps for a bucket with a descriptor, and what a feed adds.
const BYTES_PER_STRIPE: usize = 40;
const FEED_BYTES_PER_STRIPE: usize = 88;
const VOTER_COUNT: usize = 3;

/// Applies to every node, because any can come to lead the controller.
pub fn compute_max_name_count(memory_bytes: usize) -> usize {
    memory_bytes / MEMORY_BYTES_PER_NAME
}

/// The memory of some catalog entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct CatalogMemory {
    /// On every node.
    pub copy_bytes: usize,
    /// Further, on the controller's leader.
    pub leader_bytes: usize,
    /// In the leaders of all shards together.
    stripe_bytes: usize,
    /// What `stripe_bytes` would gain if each deleted bucket had a feed. The catalog does not know which have one.
    deleted_feed_bytes: usize,
    /// The part of `copy_bytes` that holds lifecycle rules.
    pub rule_bytes: usize,
}

fn has_feed(entry: &CatalogEntry) -> bool {
    entry.updates.pending.iter().chain([&entry.updates.published]).any(|settings| settings.feed.is_some())
}

impl CatalogMemory {
    pub fn from_entry(entry: &CatalogEntry) -> CatalogMemory {
        let all_settings = || entry.updates.pending.iter().chain([&entry.updates.published]);
        // A process has one copy of the rules, and briefly their encoding while it writes or reads its catalog file. An
        // update is brief too, and must not fail for the rules that it replaces.
        let rule_bytes = all_settings().map(BucketSettings::estimate_rule_bytes).max().unwrap_or(0);
        let stored = (entry.current.as_ref()).filter(|bucket| {
            bucket.deletion_attempt % (1 << ERA_SHIFT) > 0
                || all_settings().any(|settings| settings.generation > 0)
        });
        let history_bytes = entry.deleted.len() * BYTES_PER_DELETED_BUCKET;
        CatalogMemory {
            copy_bytes: COPY_BYTES_PER_NAME
                + history_bytes
                + rule_bytes * 3 / 2
                + stored.map_or(0, |_| DESCRIPTOR_BYTES),
            leader_bytes: MEMORY_BYTES_PER_NAME - COPY_BYTES_PER_NAME + history_bytes,
            stripe_bytes: stored.map_or(0, |bucket| usize::from(bucket.layout.stripe_count))
                * (BYTES_PER_STRIPE + usize::from(has_feed(entry)) * FEED_BYTES_PER_STRIPE),
            deleted_feed_bytes: (entry.deleted.iter())
                .map(|bucket| {
                    DESCRIPTOR_BYTES
                        + usize::from(bucket.layout.stripe_count) * (BYTES_PER_STRIPE + FEED_BYTES_PER_STRIPE)
                })
                .sum(),
            rule_bytes,
        }
    }

    /// Whether a change could soon exceed `max_bytes`.
    pub fn is_near_limit(&self, node_count: usize, max_bytes: usize) -> bool {
        let stripe_bytes = self.stripe_bytes + self.deleted_feed_bytes;
        CatalogMemory { stripe_bytes, ..*self }.compute_max_bytes(node_count) >= max_bytes / 2
    }

    /// Returns the memory on one of `node_count` nodes, if that leads the controller and every shard of which it is a voter.
    pub fn compute_max_bytes(&self, node_count: usize) -> usize {
        self.copy_bytes + self.leader_bytes + self.stripe_bytes * VOTER_COUNT / node_count.max(VOTER_COUNT)
    }
}

impl AddAssign for CatalogMemory {
    fn add_assign(&mut self, other: CatalogMemory) {
        self.copy_bytes += other.copy_bytes;
        self.leader_bytes += other.leader_bytes;
        self.stripe_bytes += other.stripe_bytes;
        self.deleted_feed_bytes += other.deleted_feed_bytes;
        self.rule_bytes += other.rule_bytes;
    }
}

impl SubAssign for CatalogMemory {
    fn sub_assign(&mut self, other: CatalogMemory) {
        self.copy_bytes -= other.copy_bytes;
        self.leader_bytes -= other.leader_bytes;
        self.stripe_bytes -= other.stripe_bytes;
        self.deleted_feed_bytes -= other.deleted_feed_bytes;
        self.rule_bytes -= other.rule_bytes;
    }
}

/// The lowest limit among the nodes.
pub(crate) struct CatalogLimit {
    pub max_name_count: usize,
    /// `None` for the controller's leader.
    pub node_id: Option<NodeId>,
    pub node_count: usize,
}

impl CatalogLimit {
    /// Fails if replacing the entry `previous` by `entry` raises `total` above the limit. It has `name_count` names.
    pub fn check_change(
        &self,
        mut total: CatalogMemory,
        name_count: usize,
        previous: Option<&CatalogEntry>,
        entry: &CatalogEntry,
    ) -> Result<(), Error> {
        // Only a new feed can add to those that outlive their buckets.
        if has_feed(entry) && !previous.is_some_and(has_feed) {
            total.stripe_bytes += total.deleted_feed_bytes;
        }
        let previous_bytes = total.compute_max_bytes(self.node_count);
        total += CatalogMemory::from_entry(entry);
        total -= previous.map(CatalogMemory::from_entry).unwrap_or_default();
        let (size_bytes, max_count) = (total.compute_max_bytes(self.node_count), self.max_name_count);
        if size_bytes <= previous_bytes.max(max_count.saturating_mul(MEMORY_BYTES_PER_NAME)) {
            return Ok(());
        }
        let owner =
            self.node_id.map_or("the controller's leader".to_owned(), |node_id| format!("node {node_id}"));
        Err(Error::invalid_argument(format!(
            "the catalog has {name_count} bucket names, including those of deleted buckets. With their settings and this \
             request they count as {}, and the memory of {owner} allows {max_count}; raise memory_mib on every node with \
             such a limit, remove lifecycle rules, or reuse the name of a deleted bucket",
            size_bytes.div_ceil(MEMORY_BYTES_PER_NAME)
        )))
    }
}
