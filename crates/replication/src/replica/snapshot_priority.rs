//! The order and the processor share of the snapshots that a worker sends.
//!
//! When a zone returns, the survivors lead half as many shards again as usual, and have the least time for snapshots. They
//! therefore start slowly, with the shards whose leaders can then return. journal/zone-return.md has the measurements.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_liveness::HEARTBEAT_INTERVAL;
use zonemeta_storage::SnapshotPriority;

use super::Replica;
use super::leadership::Follower;
use crate::{ReplicaContext, ReplicaId};

/// Per worker. Each snapshot pins engine files and log entries until it ends, and repeats its latest chunks after an
/// interruption. The second one runs while the first waits for an answer or a sync.
const MAX_CONCURRENT_SNAPSHOT_COUNT: usize = 2;
/// Exceeds the interval between two ticks, at which a queued snapshot requests its permit again.
const PERMIT_RESERVATION_TIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// From a node's return. It bounds the delay of a repair whose senders stay saturated.
const LOW_PRIORITY_PERIOD: Duration = Duration::from_secs(20);

impl Replica {
    /// Whether `follower` has just returned with its rows, and the other voters commit without it.
    fn can_snapshot_yield(&self, context: &ReplicaContext, follower: &Follower) -> bool {
        let peer = Self::find_live_member(context, &follower.member);
        let returned_at = peer.and_then(|peer| peer.returned_at.max(peer.contacted_at));
        returned_at.is_some_and(|time| context.now.monotonic - time < LOW_PRIORITY_PERIOD)
            && !self.is_new_replica(&follower.member)
            && self.header.membership.find_voter_majority_value(|voter| {
                voter.id != follower.member.id && self.is_voter_in_sync(context, voter)
            })
    }

    /// Returns whether the snapshot for follower `id` may start now. Call at each tick while it is queued.
    pub(super) fn request_snapshot_permit(&self, context: &mut ReplicaContext, id: ReplicaId) -> bool {
        let has_permit = Arc::strong_count(&context.snapshot_permit) <= MAX_CONCURRENT_SNAPSHOT_COUNT;
        let (Some(follower), now) = (self.find_follower(id), context.now.monotonic) else { return false };
        if !self.can_snapshot_yield(context, follower) {
            return has_permit;
        }
        if self.is_best_voter(context, id) {
            // A repeated attempt may wait for the snapshot of another shard.
            if !has_permit && follower.progress.is_first_snapshot() {
                context.snapshot_permit_reserved_until = now + PERMIT_RESERVATION_TIME;
            }
            return has_permit;
        }
        // The shards of a returning node are queued in any order.
        let has_waited = |queued_at| now - queued_at >= PERMIT_RESERVATION_TIME;
        has_permit
            && now >= context.snapshot_permit_reserved_until
            && follower.progress.find_queueing_time().is_some_and(has_waited)
    }

    /// Call at each tick.
    pub(super) fn report_snapshot_priority(&self, context: &mut ReplicaContext) {
        for follower in self.iter_followers().filter(|follower| follower.progress.needs_snapshot()) {
            let priority = match self.can_snapshot_yield(context, follower) {
                true => SnapshotPriority::Low,
                false => SnapshotPriority::Normal,
            };
            context.repair.usage.snapshot_priority = context.repair.usage.snapshot_priority.max(priority);
        }
    }
}
