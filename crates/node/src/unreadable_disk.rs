//! When a node may give up a disk that it cannot read at its start.
//!
//! Unlike a failed checksum, a read error can pass, and can hit all voters at once. Abandoning a disk is final, so the
//! node does that only while its peers can rebuild every replica. Otherwise an empty disk would not help either.

use zonemeta_protocol::{ClusterStatus, NodeId, ShardStatus};

pub fn can_rebuild_node(status: &ClusterStatus, node_id: NodeId) -> bool {
    let is_live = |id: &NodeId| status.nodes.iter().any(|node| node.id == *id && node.is_live);
    let is_rebuildable = |shard: &ShardStatus| {
        // A voter that is being rebuilt is listed as a learner, and its tail may be the second copy of an entry.
        let is_needed =
            [&shard.voters, &shard.learners, &shard.standbys].iter().any(|ids| ids.contains(&node_id));
        let is_source = |id: &&NodeId| **id != node_id && is_live(id) && !shard.learners.contains(id);
        let live_count = shard.voters.iter().filter(is_source).count();
        shard.leader.is_some_and(|leader| leader != node_id) && (!is_needed || live_count >= 2)
    };
    status.nodes.iter().any(|node| node.id == node_id)
        && status.shards.iter().chain([&status.controller]).all(is_rebuildable)
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{NodeStatus, ShardId};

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
