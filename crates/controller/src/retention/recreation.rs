//! Extends a hold to a bucket that takes one of its names, because a restore references the held bytes from there.
//!
//! Shards know buckets only by ID, and the ID is unknown before the creation. So the hold first covers all future IDs on
//! every shard, then the bucket is created, and then the hold is narrowed again.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::{BucketId, BucketLayout, HoldState};
use zonemeta_replication::MachineContext;

use super::StoredHold;
use crate::machine::ControlMachine;

/// A hold is narrowed after this long even if no creation has followed.
const WIDENING_TIMEOUT_MS: u64 = 300_000;
/// A hold with more buckets stays widened.
const MAX_LAYOUT_COUNT: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Widening {
    pub min_id: BucketId,
    /// The first version of the policy that has it.
    version: u64,
    deadline_ms: u64,
}

impl ControlMachine {
    /// Returns whether every shard would hold the garbage of a bucket that is now created with `name`.
    pub(crate) fn prepare_held_name(&mut self, context: &mut MachineContext<'_>, name: &String) -> bool {
        let has_name = |stored: &StoredHold| {
            stored.hold.state != HoldState::Released && stored.hold.buckets.contains(name)
        };
        if !self.retention.holds.values().any(has_name) || self.catalog.get_entry(name).current.is_some() {
            return true;
        }
        if self.refresh_retention(context).is_err() {
            return false;
        }
        let min_id = BucketId(self.catalog.counters.last_bucket_id.saturating_add(1));
        let deadline_ms = self.retention.state.time_ms + WIDENING_TIMEOUT_MS;
        for hold_id in self.retention.find_hold_ids(|stored| has_name(stored) && stored.widening.is_none()) {
            let version = self.raise_policy_version();
            self.update_hold(hold_id, |stored| {
                stored.widening = Some(Widening { min_id, version, deadline_ms })
            });
        }
        self.distribute_policy(context);
        let widenings = self
            .retention
            .holds
            .values()
            .filter(|stored| has_name(stored))
            .flat_map(|stored| stored.widening);
        let version = widenings.map(|widening| widening.version).max().unwrap_or(0);
        self.retention.is_confirmed(self.topology.get_map(), version, &[])
    }

    /// For a recovery of the controller, which can keep a bucket and lose its addition to a hold. The next tick narrows the
    /// holds to the buckets that the catalog has. `version` is at most that of the next policy.
    pub(super) fn widen_recovered_holds(&mut self, version: u64) {
        let is_narrow = |stored: &StoredHold| {
            stored.hold.state != HoldState::Released
                && !stored.layouts.is_empty()
                && stored.widening.is_none()
        };
        for hold_id in self.retention.find_hold_ids(is_narrow) {
            self.update_hold(hold_id, |stored| {
                let last_id = stored.layouts.iter().map(|layout| layout.bucket_id.0).fold(0, u32::max);
                let min_id = BucketId(last_id.saturating_add(1));
                stored.widening = Some(Widening { min_id, version, deadline_ms: 0 });
            });
        }
    }

    pub(super) fn narrow_holds(&mut self) {
        for hold_id in self.retention.find_hold_ids(|stored| stored.widening.is_some()) {
            if let Some(layouts) = self.find_recreated_layouts(&self.retention.holds[&hold_id]) {
                self.raise_policy_version();
                self.update_hold(hold_id, |stored| {
                    stored.layouts.extend(layouts);
                    stored.widening = None;
                });
            }
        }
    }

    /// Returns `None` while `stored` must stay widened.
    fn find_recreated_layouts(&self, stored: &StoredHold) -> Option<Vec<BucketLayout>> {
        let widening = stored.widening?;
        let entries = stored.hold.buckets.iter().map(|name| self.catalog.get_entry(name));
        let buckets = entries.flat_map(|entry| entry.deleted.into_iter().chain(entry.current));
        let layouts = Vec::from_iter(
            buckets.map(|bucket| bucket.layout).filter(|layout| layout.bucket_id >= widening.min_id),
        );
        let is_due = !layouts.is_empty() || widening.deadline_ms <= self.retention.state.time_ms;
        (is_due && stored.layouts.len() + layouts.len() <= MAX_LAYOUT_COUNT).then_some(layouts)
    }
}
