//! When a node may give up a disk that it cannot read at its start.
//!
//! Unlike a failed checksum, a read error can pass, and can hit all voters at once. Abandoning a disk is final, so the
//! node does that only while its peers can rebuild every replica. Otherwise an empty disk would not help either.
//!
//! The status shows no damage, so the other voters must first read their rows from their devices, as for `admin verify`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zonemeta_protocol::{ClusterStatus, MonotonicTime, NodeId, ReplicaDigest, ShardId, ShardStatus};

const MAX_CONCURRENT_SHARD_COUNT: usize = 4;
/// A verification is repeated, because a source may have repaired its rows, or restarted during its scan. The interval doubles.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(600);
/// A running scan postpones a repetition for up to this long. A node of 0.2.0 does not report that a restart has ended its scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(600);
/// Results expire if damage or an outage blocks the decision for this long.
const MAX_BLOCKED_TIME: Duration = Duration::from_secs(300);

fn iter_groups(status: &ClusterStatus) -> impl Iterator<Item = &ShardStatus> {
    status.shards.iter().chain([&status.controller])
}

/// Returns the live, complete voters other than `node_id`.
fn list_sources(status: &ClusterStatus, shard: &ShardStatus, node_id: NodeId) -> BTreeSet<NodeId> {
    let is_live = |id: &NodeId| status.nodes.iter().any(|node| node.id == *id && node.is_live);
    let is_source = |id: &NodeId| *id != node_id && is_live(id) && !shard.learners.contains(id);
    shard.voters.iter().copied().filter(is_source).collect()
}

/// Returns whether no quorum needs the node's disk. Its rows may still be needed: see [`SourceVerifier`].
pub fn can_rebuild_node(status: &ClusterStatus, node_id: NodeId) -> bool {
    let is_rebuildable = |shard: &ShardStatus| {
        // A voter that is being rebuilt is listed as a learner, and its tail may be the second copy of an entry.
        let is_needed =
            [&shard.voters, &shard.learners, &shard.standbys].iter().any(|ids| ids.contains(&node_id));
        shard.leader.is_some_and(|leader| leader != node_id)
            && (!is_needed || list_sources(status, shard, node_id).len() >= 2)
    };
    status.nodes.iter().any(|node| node.id == node_id) && iter_groups(status).all(is_rebuildable)
}

/// Verifies each shard of a node that cannot start, until two other voters have reported intact rows.
pub struct SourceVerifier {
    node_id: NodeId,
    shards: BTreeMap<ShardId, ShardProgress>,
    blocked_since: Option<MonotonicTime>,
}

#[derive(Default)]
struct ShardProgress {
    source_ids: BTreeSet<NodeId>,
    /// That of the first verification. Earlier digests do not count.
    min_log_index: Option<u64>,
    latest_log_index: Option<u64>,
    /// The sources that may still be scanning for the latest verification. Another one would share their disk bandwidth.
    scanning_ids: BTreeSet<NodeId>,
    /// By node, from its latest digest.
    damaged_range_counts: BTreeMap<NodeId, u64>,
    start_at: MonotonicTime,
    repeat_interval: Duration,
}

impl ShardProgress {
    fn iter_source_results(&self) -> impl Iterator<Item = u64> {
        self.source_ids.iter().filter_map(|id| self.damaged_range_counts.get(id).copied())
    }

    fn is_due(&self, now: MonotonicTime) -> bool {
        let is_idle = self.scanning_ids.is_disjoint(&self.source_ids);
        now >= if is_idle { self.start_at } else { self.start_at + SCAN_TIMEOUT }
    }

    fn is_verified(&self) -> bool {
        self.iter_source_results().filter(|&range_count| range_count == 0).count() >= 2
    }
}

impl SourceVerifier {
    pub fn new(node_id: NodeId) -> SourceVerifier {
        SourceVerifier { node_id, shards: BTreeMap::new(), blocked_since: None }
    }

    /// Returns whether the node may abandon its disk. `status` is `None` if the request failed. It must be later than all
    /// recorded digests, so that it has the children of splits that preceded them.
    pub fn handle_status(&mut self, now: MonotonicTime, status: Option<&ClusterStatus>) -> bool {
        let node_id = self.node_id;
        let status = status.filter(|status| can_rebuild_node(status, node_id));
        if status.is_none() || self.find_damaged_shard().is_some() {
            self.blocked_since.get_or_insert(now);
        } else if self.blocked_since.take().is_some_and(|since| now - since > MAX_BLOCKED_TIME) {
            self.shards.clear();
        }
        let Some(status) = status else { return false };
        let mut previous = std::mem::take(&mut self.shards);
        // A standby has no rows.
        let may_have_rows =
            |shard: &&ShardStatus| shard.voters.contains(&node_id) || shard.learners.contains(&node_id);
        for shard in iter_groups(status).filter(may_have_rows) {
            let source_ids = list_sources(status, shard, node_id);
            let progress = previous.remove(&shard.id).unwrap_or_default();
            self.shards.insert(shard.id, ShardProgress { source_ids, ..progress });
        }
        self.shards.values().all(ShardProgress::is_verified)
    }

    fn iter_active_shards(&self) -> impl Iterator<Item = (&ShardId, &ShardProgress)> {
        self.shards.iter().filter(|(_, progress)| !progress.is_verified()).take(MAX_CONCURRENT_SHARD_COUNT)
    }

    /// Returns a shard whose damage blocks the decision.
    pub fn find_damaged_shard(&self) -> Option<ShardId> {
        let is_damaged =
            |progress: &ShardProgress| progress.iter_source_results().any(|range_count| range_count > 0);
        self.iter_active_shards().find(|(_, progress)| is_damaged(progress)).map(|(&shard_id, _)| shard_id)
    }

    /// Returns the shards to which the caller must send `StartVerification`.
    pub fn take_due_shards(&mut self, now: MonotonicTime) -> Vec<ShardId> {
        let due_shards = self.iter_active_shards().filter(|(_, progress)| progress.is_due(now));
        let shard_ids = Vec::from_iter(due_shards.map(|(&shard_id, _)| shard_id));
        for (_, progress) in self.shards.iter_mut().filter(|(shard_id, _)| shard_ids.contains(shard_id)) {
            progress.repeat_interval =
                (2 * progress.repeat_interval).clamp(MIN_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL);
            progress.start_at = now + progress.repeat_interval;
        }
        shard_ids
    }

    pub fn record_start(&mut self, shard_id: ShardId, log_index: u64) {
        if let Some(progress) = self.shards.get_mut(&shard_id) {
            // A recovery from a lost quorum can lower the index.
            progress.min_log_index = Some(progress.min_log_index.unwrap_or(log_index).min(log_index));
            progress.latest_log_index = Some(log_index);
            progress.scanning_ids = progress.source_ids.clone();
        }
    }

    /// Returns the nodes whose replicas' digests the caller must fetch.
    pub fn list_polled_nodes(&self) -> BTreeSet<NodeId> {
        self.iter_active_shards().flat_map(|(_, progress)| &progress.source_ids).copied().collect()
    }

    /// `digest` is the replica's `verification`, which is `None` during its first scan.
    pub fn record_digest(&mut self, shard_id: ShardId, node_id: NodeId, digest: Option<ReplicaDigest>) {
        let Some(progress) = self.shards.get_mut(&shard_id) else { return };
        let Some(latest_log_index) = progress.latest_log_index else { return };
        if digest.is_some_and(|digest| {
            digest == ReplicaDigest::NOT_STARTED || digest.log_index >= latest_log_index
        }) {
            progress.scanning_ids.remove(&node_id);
        } else {
            progress.scanning_ids.insert(node_id);
        }
        if let Some(digest) = digest
            && progress.min_log_index.is_some_and(|min_log_index| min_log_index <= digest.log_index)
        {
            progress.damaged_range_counts.insert(node_id, digest.damaged_range_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::NodeStatus;

    use super::*;

    fn build_status(leader: Option<u16>, voters: &[u16], live_ids: &[u16]) -> ClusterStatus {
        let build_node = |id| NodeStatus {
            id: NodeId(id),
            zone: String::new(),
            address: String::new(),
            is_live: live_ids.contains(&id),
        };
        let controller = ShardStatus {
            id: ShardId::CONTROLLER,
            leader: leader.map(NodeId),
            successor: None,
            voters: voters.iter().copied().map(NodeId).collect(),
            learners: Vec::new(),
            standbys: Vec::new(),
            awaited_nodes: Vec::new(),
            repair_bytes: 0,
            repair_time_s: None,
        };
        ClusterStatus { nodes: (1..=3).map(build_node).collect(), controller, shards: Vec::new() }
    }

    #[test]
    fn abandon_unreadable_disk_only_beside_two_live_voters_and_a_leader() {
        assert!(can_rebuild_node(&build_status(Some(2), &[1, 2, 3], &[2, 3]), NodeId(1)));
        for status in [
            build_status(None, &[1, 2, 3], &[2, 3]),
            build_status(Some(2), &[1, 2, 3], &[1, 2]),
            build_status(Some(2), &[1, 2], &[2, 3]),
        ] {
            assert!(!can_rebuild_node(&status, NodeId(1)), "{status:?}");
        }
    }

    /// Answers the due verifications. Node 3 reports `damaged_range_count`. Returns the number of shards.
    fn run_verifications(
        verifier: &mut SourceVerifier,
        now: MonotonicTime,
        damaged_range_count: u64,
    ) -> usize {
        let (shard_ids, log_index) = (verifier.take_due_shards(now), now.0 + 2);
        for &shard_id in &shard_ids {
            let digest = ReplicaDigest { log_index, ..ReplicaDigest::NOT_STARTED };
            verifier.record_start(shard_id, log_index);
            verifier.record_digest(shard_id, NodeId(2), Some(digest));
            verifier.record_digest(
                shard_id,
                NodeId(3),
                Some(ReplicaDigest { damaged_range_count, ..digest }),
            );
        }
        shard_ids.len()
    }

    #[test]
    fn ignore_digest_from_before_the_verification() {
        let (status, now) = (build_status(Some(2), &[1, 2, 3], &[2, 3]), MonotonicTime(0));
        let mut verifier = SourceVerifier::new(NodeId(1));
        assert!(!verifier.handle_status(now, Some(&status)));
        verifier.record_start(ShardId::CONTROLLER, 8);
        for (log_index, expected) in [(7, false), (9, true)] {
            for node_id in verifier.list_polled_nodes() {
                let digest = ReplicaDigest { log_index, ..ReplicaDigest::NOT_STARTED };
                verifier.record_digest(ShardId::CONTROLLER, node_id, Some(digest));
            }
            assert_eq!(verifier.handle_status(now, Some(&status)), expected, "log_index={log_index}");
        }
    }

    #[test]
    fn verify_children_of_splits_four_at_a_time() {
        let (mut status, now) = (build_status(Some(2), &[1, 2, 3], &[2, 3]), MonotonicTime(0));
        let mut verifier = SourceVerifier::new(NodeId(1));
        for expected_count in [1, 4, 1] {
            assert!(!verifier.handle_status(now, Some(&status)));
            assert_eq!(run_verifications(&mut verifier, now, 0), expected_count);
            status.shards =
                (1..=5).map(|id| ShardStatus { id: ShardId(id), ..status.controller.clone() }).collect();
        }
        assert!(!verifier.handle_status(now, None));
        assert!(verifier.handle_status(now, Some(&status)));
    }

    #[test]
    fn repeat_verification_with_backoff_during_damage_and_once_more_after_a_long_wait() {
        for (repair_time_s, expected_time_s, expected_count) in [(1, 6, 2), (1000, 1237, 10)] {
            let status = build_status(Some(2), &[1, 2, 3], &[2, 3]);
            let (mut verifier, mut verification_count) = (SourceVerifier::new(NodeId(1)), 0);
            let end_time_s = (0..2000).find(|&time_s| {
                let now = MonotonicTime(0) + Duration::from_secs(time_s);
                let is_verified = verifier.handle_status(now, Some(&status));
                verification_count += run_verifications(&mut verifier, now, (time_s < repair_time_s).into());
                is_verified
            });
            assert_eq!((end_time_s, verification_count), (Some(expected_time_s), expected_count));
        }
    }

    #[test]
    fn repeat_verification_only_after_a_scan_ends_or_times_out() {
        let build_digest = |log_index| Some(ReplicaDigest { log_index, ..ReplicaDigest::NOT_STARTED });
        let not_started = Some(ReplicaDigest::NOT_STARTED);
        for (digest, expected_time_s) in [(None, 605), (build_digest(7), 605), (not_started, 5)] {
            let (status, start) = (build_status(Some(2), &[1, 2, 3], &[2, 3]), MonotonicTime(0));
            let mut verifier = SourceVerifier::new(NodeId(1));
            assert!(!verifier.handle_status(start, Some(&status)));
            assert_eq!(verifier.take_due_shards(start), [ShardId::CONTROLLER]);
            verifier.record_start(ShardId::CONTROLLER, 8);
            // Node 3 first answers before it has applied the entry.
            for (node_id, digest) in [(2, build_digest(8)), (3, not_started), (3, digest)] {
                verifier.record_digest(ShardId::CONTROLLER, NodeId(node_id), digest);
            }
            let repeat_time_s = (0..1000)
                .find(|&time_s| !verifier.take_due_shards(start + Duration::from_secs(time_s)).is_empty());
            assert_eq!(repeat_time_s, Some(expected_time_s), "digest={digest:?}");
        }
    }

    #[test]
    fn keep_unreadable_disk_beside_voter_without_rows() {
        let mut status = build_status(Some(2), &[1, 2, 3], &[2, 3]);
        status.controller.learners.push(NodeId(3));
        assert!(!can_rebuild_node(&status, NodeId(1)));
    }

    #[test]
    fn keep_unreadable_disk_of_rebuilding_voter_beside_one_live_voter() {
        for (live_ids, expected) in [(&[2, 3][..], true), (&[2], false)] {
            let mut status = build_status(Some(2), &[2, 3], live_ids);
            status.controller.learners.push(NodeId(1));
            assert_eq!(can_rebuild_node(&status, NodeId(1)), expected, "live_ids={live_ids:?}");
        }
    }
}
