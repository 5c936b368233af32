//! What a leader's admission control needs to know about the disks of its followers.

use std::time::Duration;

use zonemeta_liveness::{DiskCondition, PeerView};
use zonemeta_protocol::{DiskFullness, NodeId};
use zonemeta_storage::PACING_PRESSURE;

use super::Replica;
use crate::ReplicaContext;
use crate::consensus::MAX_APPEND_BYTES;
use crate::message::RaftMessage;

/// A node admits no writes from a pressure of 1, but other leaders do. From this pressure it drops their
/// entries, which bounds its write buffers and its replay. It catches up later.
pub(crate) const MAX_FOLLOWER_WRITE_PRESSURE: f64 = 1.25;
/// A follower slows its leader no further than this, so one whose flushes hang cannot stop a shard's writes.
const MAX_FLOW_CONTROL_PRESSURE: f64 = 0.75;

/// A longer backlog counts as the whole retained log, whose size is known without a scan.
const MAX_SCANNED_ENTRY_COUNT: u64 = 4096;

/// A transfer pauses a shard's writes for three syncs in sequence. Above this latency, attempts would time out.
pub(super) const CONGESTED_SYNC_LATENCY: Duration = Duration::from_millis(100);
const CONGESTION_HOLD_TIME: Duration = Duration::from_secs(2);

impl ReplicaContext {
    /// Call at each tick. Every replica writes every entry, so moving leaders does not relieve a saturated disk.
    pub fn update_congestion(&mut self) {
        if self.view.disk.sync_latency > CONGESTED_SYNC_LATENCY {
            self.congested_until = self.now.monotonic + CONGESTION_HOLD_TIME;
        }
    }
}

impl Replica {
    /// Whether this replica leads, and admits writes that the disk of `peer` has no room for. Its voter drops them and
    /// falls behind, as if it were down. That needs a quorum of other voters that have caught up, and
    /// whose repair is not blocked.
    pub(super) fn is_disk_ignored(&self, context: &ReplicaContext, peer: &PeerView) -> bool {
        let is_blocked = |peer: &PeerView| peer.disk.fullness.is_repair_blocked();
        is_blocked(peer)
            && self.header.membership.find_voter_majority_value(|member| {
                member.id == self.header.replica_id
                    || self.get_follower_state(member.id).is_caught_up()
                        && Self::is_member_reliable(context, member)
                        && !Self::find_live_member(context, member).is_some_and(is_blocked)
            })
    }

    /// Iterates over the other voters whose disks limit this leader's writes.
    fn iter_limiting_voters<'a>(&'a self, context: &'a ReplicaContext) -> impl Iterator<Item = &'a PeerView> {
        self.iter_live_voters(context).filter(|peer| !self.is_disk_ignored(context, peer))
    }

    pub fn find_disk_fullness(&self, context: &ReplicaContext) -> DiskFullness {
        self.iter_limiting_voters(context)
            .map(|peer| peer.disk.fullness.get_level())
            .fold(context.view.disk.fullness.get_level(), Ord::max)
    }

    /// Subtracts `size_bytes` from the space grants of this node and the limiting voters, and returns the smallest rest.
    pub fn charge_space_grants(&self, context: &ReplicaContext, size_bytes: usize) -> usize {
        let node_ids = self.iter_limiting_voters(context).map(|peer| peer.node_id).chain([context.node_id]);
        context.space_limits.charge_grants(node_ids, size_bytes)
    }

    /// If this replica leads, iterates over the other voters with the size of the retained entries that each lacks.
    pub fn iter_backlogs(&self) -> impl Iterator<Item = (NodeId, usize)> {
        let (log, own_id) = (self.raft.get_stored_log(), self.header.replica_id);
        let voters = self.header.membership.iter_voters();
        voters.filter(move |voter| self.leadership.is_some() && voter.id != own_id).map(|voter| {
            let index = self.get_matched_index(voter.id).clamp(log.get_base().index, log.get_last_index());
            let size_bytes = if log.get_last_index() - index > MAX_SCANNED_ENTRY_COUNT {
                log.get_size_bytes()
            } else {
                log.iter_entries_after(index).map(|entry| entry.data.len()).sum()
            };
            (voter.id.get_node_id(), size_bytes)
        })
    }

    /// Whether this follower can take the entries of `message` now. The leader repeats those that it drops.
    pub(super) fn has_capacity_for_entries(&self, context: &ReplicaContext, message: &RaftMessage) -> bool {
        if message.entries.iter().all(|entry| entry.data.is_empty()) {
            return true;
        }
        if context.write_pressure >= MAX_FOLLOWER_WRITE_PRESSURE {
            return false;
        }
        let (size_bytes, fullness) = (message.estimate_entry_bytes(), context.view.disk.fullness);
        let reserve_space = || context.space_limits.reserve_catch_up_bytes(size_bytes);
        if !self.raft.is_voter() {
            return reserve_space();
        }
        // No commit waits for a paced append, and its leader may ignore this disk. Beside abandoned data, the space
        // stays for the snapshots that other shards need.
        if message.is_paced && fullness.is_repair_blocked() {
            return fullness == DiskFullness::ExhaustedDuringRepair && reserve_space();
        }
        // No grant covers the entries that a voter has missed, or those of a replica that does not vote. A voter still
        // takes short appends, which lets it rejoin after a restart. Of two consecutive ones in a backlog, one is long.
        let is_backlog = message.index < message.commit_index && size_bytes as u64 > MAX_APPEND_BYTES / 2;
        let has_space = !is_backlog || reserve_space();
        if !has_space {
            context.space_limits.record_shortage();
        }
        has_space
    }

    /// Returns the pressure by which this shard's writes are paced. Two thirds of a node's entries come from other
    /// leaders, so its own admission cannot relieve it. A follower that has fallen behind no longer counts, unless
    /// it is the only one, and so logs every write before it commits. Results up to [`PACING_PRESSURE`] are equivalent.
    pub fn compute_write_pressure(&self, context: &ReplicaContext) -> f64 {
        if self.are_standbys_full(context) {
            return MAX_FOLLOWER_WRITE_PRESSURE;
        }
        if f64::from(context.view.peers.get_max_write_pressure_percent()) / 100.0 <= PACING_PRESSURE {
            return context.write_pressure;
        }
        let standbys = self.header.membership.standbys.iter().filter(|_| self.is_using_standbys(context));
        self.iter_live_voters(context)
            .filter(|peer| !peer.disk.is_repairing || self.iter_live_voters(context).count() == 1)
            .chain(standbys.filter_map(|standby| Self::find_live_member(context, standby)))
            .map(|peer| f64::from(peer.disk.write_pressure_percent) / 100.0)
            .filter(|&pressure| pressure < MAX_FOLLOWER_WRITE_PRESSURE)
            .map(|pressure| pressure.min(MAX_FLOW_CONTROL_PRESSURE))
            .fold(context.write_pressure, f64::max)
    }

    /// Returns the part of `commit_delay` that fewer writes would remove: the queue of this node's disk or of its
    /// fastest follower's. The rest is the network's round trip, or the base latency of the sync in progress and of
    /// the entry's own. The base is deducted only as far as it exceeds `target_delay`, because a timeout covers both.
    pub fn estimate_queue_delay(
        &self,
        context: &ReplicaContext,
        commit_delay: Duration,
        target_delay: Duration,
    ) -> Duration {
        let find_quorum_latency = |get_latency: fn(&DiskCondition) -> Duration| {
            let follower_latency = self.iter_live_voters(context).map(|peer| get_latency(&peer.disk)).min();
            get_latency(&context.view.disk).max(follower_latency.unwrap_or_default())
        };
        let base_delay = find_quorum_latency(|disk| disk.base_latency).saturating_mul(2);
        let disk_delay = commit_delay.min(find_quorum_latency(|disk| disk.sync_latency));
        disk_delay.saturating_sub(base_delay.saturating_sub(target_delay))
    }
}
