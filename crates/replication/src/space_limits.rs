//! The bytes that a node may still send to nearly full disks, and accept on its own. Its workers share them.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, NodeId};

/// A node that needs a limit renews its grant at each tick. The frame that lifts the limit may be lost.
const GRANT_LIFETIME: Duration = Duration::from_secs(1);

/// A backlog reduces a grant to this fraction at most, so that a follower that catches up slowly stops no shard.
const MIN_GRANT_DIVISOR: usize = 16;

struct Grant {
    /// Negative after a write that was larger than the rest. Later grants pay for the excess first.
    remaining_bytes: i64,
    expires_at: MonotonicTime,
}

pub struct SpaceLimits {
    /// By the node that has granted it. Writes for any other node have no limit.
    grants: Mutex<BTreeMap<NodeId, Grant>>,
    has_grants: AtomicBool,
    /// By worker index and node: the entries that the node has not acknowledged. Its grants do not reflect them.
    backlogs: Mutex<BTreeMap<usize, BTreeMap<NodeId, usize>>>,
    /// What the local disk can take of the entries that no grant covers.
    catch_up_bytes: AtomicU64,
    /// The rate at which each worker may fetch damaged rows.
    row_repair_bytes_per_second: AtomicU64,
    /// Whether a local voter has refused entries or a snapshot for lack of space.
    has_shortage: AtomicBool,
}

impl Default for SpaceLimits {
    fn default() -> SpaceLimits {
        SpaceLimits {
            grants: Mutex::default(),
            has_grants: false.into(),
            backlogs: Mutex::default(),
            catch_up_bytes: u64::MAX.into(),
            row_repair_bytes_per_second: u64::MAX.into(),
            has_shortage: false.into(),
        }
    }
}

impl SpaceLimits {
    /// Replaces the unused part of the previous grant of `node_id`. `None` lifts its limit.
    pub fn record_grant(&self, now: MonotonicTime, node_id: NodeId, size_bytes: Option<u32>) {
        let backlog_bytes =
            self.backlogs.lock().unwrap().values().filter_map(|backlog| backlog.get(&node_id)).sum();
        let mut grants = self.grants.lock().unwrap();
        let excess_bytes = grants.remove(&node_id).map_or(0, |grant| grant.remaining_bytes.min(0));
        if let Some(size_bytes) = size_bytes.map(|size_bytes| size_bytes as usize) {
            let size_bytes = size_bytes.saturating_sub(backlog_bytes).max(size_bytes / MIN_GRANT_DIVISOR);
            let remaining_bytes = size_bytes as i64 + excess_bytes;
            grants.insert(node_id, Grant { remaining_bytes, expires_at: now + GRANT_LIFETIME });
        }
        self.has_grants.store(!grants.is_empty(), Ordering::Relaxed);
    }

    /// Call at each tick of each worker. `backlogs` is read only while there are grants.
    pub fn record_backlogs(&self, worker_index: usize, backlogs: impl Iterator<Item = (NodeId, usize)>) {
        let mut sizes = BTreeMap::new();
        if self.has_grants.load(Ordering::Relaxed) {
            backlogs.for_each(|(node_id, size_bytes)| *sizes.entry(node_id).or_default() += size_bytes);
        }
        self.backlogs.lock().unwrap().insert(worker_index, sizes);
    }

    pub fn remove_expired_grants(&self, now: MonotonicTime) {
        let mut grants = self.grants.lock().unwrap();
        grants.retain(|_, grant| now < grant.expires_at);
        self.has_grants.store(!grants.is_empty(), Ordering::Relaxed);
    }

    /// Subtracts `size_bytes` from the grant of each of `node_ids`, and returns the smallest rest.
    pub(crate) fn charge_grants(&self, node_ids: impl Iterator<Item = NodeId>, size_bytes: usize) -> usize {
        if !self.has_grants.load(Ordering::Relaxed) {
            return usize::MAX;
        }
        let mut grants = self.grants.lock().unwrap();
        let charge_grant = |node_id| {
            let grant = grants.get_mut(&node_id)?;
            grant.remaining_bytes -= size_bytes as i64;
            Some(grant.remaining_bytes.max(0) as usize)
        };
        node_ids.filter_map(charge_grant).min().unwrap_or(usize::MAX)
    }

    pub fn set_catch_up_bytes(&self, size_bytes: u64) {
        self.catch_up_bytes.store(size_bytes, Ordering::Relaxed);
    }

    /// Returns false and reserves nothing if less than `size_bytes` remains.
    pub(crate) fn reserve_catch_up_bytes(&self, size_bytes: usize) -> bool {
        let subtract = |remaining_bytes: u64| remaining_bytes.checked_sub(size_bytes as u64);
        self.catch_up_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).is_ok()
    }

    pub fn set_row_repair_rate(&self, bytes_per_second: u64) {
        self.row_repair_bytes_per_second.store(bytes_per_second, Ordering::Relaxed);
    }

    pub fn get_row_repair_rate(&self) -> u64 {
        self.row_repair_bytes_per_second.load(Ordering::Relaxed)
    }

    pub(crate) fn record_shortage(&self) {
        self.has_shortage.store(true, Ordering::Relaxed);
    }

    /// Returns whether there was a shortage since the previous call.
    pub fn take_shortage(&self) -> bool {
        self.has_shortage.swap(false, Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn carry_over_the_excess_but_not_the_rest_of_a_grant_until_it_expires() {
        let (limits, now) = (SpaceLimits::default(), MonotonicTime::default());
        let charge_bytes = |size_bytes| limits.charge_grants([NodeId(1), NodeId(2)].into_iter(), size_bytes);
        limits.record_grant(now, NodeId(3), Some(0));
        assert_eq!(charge_bytes(1000), usize::MAX);
        for (charged_bytes, expected_bytes) in [(10, 90), (250, 0), (0, 0), (0, 50)] {
            limits.record_grant(now, NodeId(2), Some(100));
            assert_eq!(charge_bytes(charged_bytes), expected_bytes);
        }
        limits.remove_expired_grants(now + GRANT_LIFETIME);
        assert_eq!(charge_bytes(0), usize::MAX);
    }
}
