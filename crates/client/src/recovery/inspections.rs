//! Decides whether a shard needs recovery, from which replica, and onto which nodes.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    ClusterMap, DiskId, NodeId, NodeInspection, RecoveryFences, ReplicaInspection, ShardDescriptor, ShardId,
    VoterIdentity,
};

/// The answers of the nodes that are reachable, for one shard.
#[derive(Default)]
pub struct NodeInspections(pub BTreeMap<NodeId, NodeInspection>);

impl NodeInspections {
    fn iter_complete_replicas(&self) -> impl Iterator<Item = (NodeId, &ReplicaInspection)> {
        let replicas = self.0.iter().filter_map(|(&node_id, node)| Some((node_id, node.replica.as_ref()?)));
        replicas.filter(|(_, replica)| replica.is_complete)
    }

    /// Whether the reachable replicas that `fences` have not stopped have a leader or can elect one.
    pub fn has_quorum(&self, fences: &RecoveryFences) -> bool {
        let mut replicas =
            self.iter_complete_replicas().filter(|(_, replica)| !fences.is_stopped(&replica.descriptor));
        replicas.any(|(_, replica)| {
            replica.is_serving || self.is_electable(replica) && !self.must_erase_rows(replica)
        })
    }

    /// Whether `replica` can never commit, and no other voter has its rows. The controller cannot do without any row.
    pub fn must_erase_rows(&self, replica: &ReplicaInspection) -> bool {
        let era = replica.descriptor.get_era();
        replica.is_blocked_by_damage
            && replica.descriptor.id != ShardId::CONTROLLER
            && self.iter_complete_replicas().filter(|(_, other)| other.descriptor.get_era() == era).count()
                == 1
    }

    fn is_electable(&self, candidate: &ReplicaInspection) -> bool {
        let is_voter =
            candidate.voter_halves.iter().flatten().any(|voter| voter.replica_id == candidate.replica_id);
        let has_majority = |voters: &Vec<VoterIdentity>| {
            voters.iter().filter(|voter| self.can_vote_for(voter, candidate)).count() > voters.len() / 2
        };
        let meets_rule =
            |votes: &Vec<Vec<_>>| votes.iter().filter(|vote| has_majority(vote)).count() > votes.len() / 2;
        is_voter
            && !candidate.is_quarantined
            && match &candidate.standby_rules[..] {
                [] => candidate.voter_halves.iter().all(has_majority),
                rules => rules.iter().all(meets_rule),
            }
    }

    /// A candidate creates a voter that its disk has never had. A standby hands over its log first.
    fn can_vote_for(&self, voter: &VoterIdentity, candidate: &ReplicaInspection) -> bool {
        let Some(node) = self.0.get(&voter.node_id).filter(|node| node.disk_id == voter.disk_id) else {
            return false;
        };
        if !candidate.voter_halves.iter().any(|half| half.contains(voter)) {
            return node.standby.is_some_and(|standby| {
                standby.replica_id == voter.replica_id && standby.log_base_index <= candidate.last_entry.1
            });
        }
        match node.replica.as_ref().filter(|replica| replica.replica_id == voter.replica_id) {
            Some(replica) => !replica.is_quarantined && replica.last_entry <= candidate.last_entry,
            None => node.highest_replica_id < voter.replica_id,
        }
    }

    /// Returns the complete replica with the most advanced log that it can apply, and among those an intact one.
    pub fn find_survivor(&self) -> Option<(NodeId, &ReplicaInspection)> {
        self.iter_complete_replicas().max_by_key(|(_, replica)| {
            (replica.get_recoverable_entry(), replica.damaged_spans.is_empty(), !replica.is_quarantined)
        })
    }

    /// Returns the last entry of `survivor` that is known to be committed, and that it can apply. Of two logs that end in the
    /// same term, one is a prefix of the other.
    pub fn find_commit_index(&self, survivor: &ReplicaInspection) -> u64 {
        let prefixes = self
            .iter_complete_replicas()
            .filter(|(_, replica)| replica.last_entry.0 == survivor.last_entry.0);
        let commit_index =
            prefixes.map(|(_, replica)| replica.commit_index).fold(survivor.commit_index, u64::max);
        commit_index.min(survivor.get_recoverable_entry().1)
    }

    /// Returns one node of each zone but the survivor's: the shard's own if it is reachable, else any that is
    /// reachable, else the shard's own again, to be replaced like any node that is down.
    pub fn choose_other_voters(
        &self,
        map: &ClusterMap,
        survivor: NodeId,
        descriptor: &ShardDescriptor,
    ) -> Result<Vec<(NodeId, Option<DiskId>)>, String> {
        let mut candidates: Vec<_> = map.nodes.iter().collect();
        // The rotation spreads the shards of a lost node over its zone.
        candidates.rotate_left((descriptor.id.0 % map.nodes.len().max(1) as u64) as usize);
        candidates.sort_by_key(|node| (!self.0.contains_key(&node.id), !descriptor.nodes.contains(&node.id)));
        let survivor = map.find_node(survivor).ok_or_else(|| format!("node {survivor} is not registered"))?;
        let mut zones = vec![&survivor.zone];
        let mut voters = Vec::new();
        for node in candidates {
            if !zones.contains(&&node.zone) && zones.len() < descriptor.nodes.len() {
                zones.push(&node.zone);
                voters.push((node.id, self.0.get(&node.id).map(|inspection| inspection.disk_id)));
            }
        }
        if voters.iter().all(|(_, disk_id)| disk_id.is_none()) {
            return Err(format!(
                "only zone {:?} has a reachable node, and every write needs two zones; start a node of another zone, \
                 with an empty disk if necessary. If that node waits to be admitted, use --announce-node",
                survivor.zone
            ));
        }
        Ok(voters)
    }
}

/// Returns the shards that the map has within the range of `descriptor`, apart from that shard itself.
pub fn list_missed_children<'a>(map: &'a ClusterMap, descriptor: &ShardDescriptor) -> &'a [ShardDescriptor] {
    if descriptor.id == ShardId::CONTROLLER {
        return &[];
    }
    let later = &map.shards[map.find_shard_index(&descriptor.range.start) + 1..];
    &later[..later.partition_point(|shard| shard.range.start < descriptor.range.end)]
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{ClusterId, NodeInfo, StandbyInspection};

    use super::*;

    fn build_voter(id: u16) -> VoterIdentity {
        VoterIdentity { node_id: NodeId(id), disk_id: DiskId(id.into()), replica_id: id.into() }
    }

    /// Node N has disk N and is in zone N % 3. Its replica has ID N, and nodes 1 to 3 are the voters.
    fn build_inspections(last_indexes: &[(u16, Option<u64>)]) -> NodeInspections {
        let inspect_node = |&(id, last_index): &(u16, Option<u64>)| {
            let replica = last_index.map(|index| ReplicaInspection {
                replica_id: id.into(),
                is_complete: true,
                last_entry: (2, index),
                voter_halves: [(); 2].map(|()| (1..=3).map(build_voter).collect()),
                ..ReplicaInspection::default()
            });
            (NodeId(id), NodeInspection { disk_id: DiskId(id.into()), replica, ..NodeInspection::default() })
        };
        NodeInspections(last_indexes.iter().map(inspect_node).collect())
    }

    fn update_second_node(
        mut inspections: NodeInspections,
        update: impl FnOnce(&mut NodeInspection),
    ) -> NodeInspections {
        update(inspections.0.get_mut(&NodeId(2)).unwrap());
        inspections
    }

    #[test]
    fn prefer_survivor_that_can_apply_more_entries() {
        let inspections = update_second_node(build_inspections(&[(1, Some(5)), (2, Some(9))]), |node| {
            let replica = node.replica.as_mut().unwrap();
            (replica.commit_index, replica.last_applicable_entry) = (8, Some((2, 3)));
        });
        let (node_id, survivor) = inspections.find_survivor().unwrap();
        assert_eq!((node_id, inspections.find_commit_index(survivor)), (NodeId(1), 5));
    }

    #[test]
    fn prefer_intact_survivor_and_recover_only_copy_that_damage_blocks() {
        let add_damage = |node: &mut NodeInspection| {
            let replica = node.replica.as_mut().unwrap();
            (replica.damaged_spans, replica.is_blocked_by_damage) = (vec![(vec![2], vec![3])], true);
            replica.descriptor.id = ShardId(1);
        };
        let beside_copy = update_second_node(build_inspections(&[(1, Some(5)), (2, Some(5))]), add_damage);
        assert_eq!(beside_copy.find_survivor().unwrap().0, NodeId(1));
        assert!(!beside_copy.must_erase_rows(beside_copy.0[&NodeId(2)].replica.as_ref().unwrap()));
        let alone = update_second_node(build_inspections(&[(1, None), (2, Some(5))]), add_damage);
        assert!(!alone.has_quorum(&Default::default()));
    }

    #[test]
    fn count_no_quarantined_replica_toward_quorum() {
        let build_with_quarantine = |last_indexes| {
            update_second_node(build_inspections(last_indexes), |node| {
                node.replica.as_mut().unwrap().is_quarantined = true
            })
        };
        let two_voters = build_with_quarantine(&[(1, Some(5)), (2, Some(5))]);
        assert!(!two_voters.has_quorum(&Default::default()));
        assert_eq!(two_voters.find_survivor().unwrap().0, NodeId(1));
        let three_voters = build_with_quarantine(&[(1, Some(5)), (2, Some(5)), (3, Some(5))]);
        assert!(three_voters.has_quorum(&Default::default()));
    }

    #[test]
    fn find_quorum_only_among_voters_that_can_elect_complete_replica() {
        assert!(build_inspections(&[(1, Some(5)), (2, Some(9))]).has_quorum(&Default::default()));
        assert!(!build_inspections(&[(1, Some(5)), (4, Some(9))]).has_quorum(&Default::default()));
        let lacking = || build_inspections(&[(1, Some(5)), (2, None)]);
        assert!(lacking().has_quorum(&Default::default()));
        assert!(
            !update_second_node(lacking(), |node| node.disk_id = DiskId(7)).has_quorum(&Default::default())
        );
        assert!(
            !update_second_node(lacking(), |node| node.highest_replica_id = 2)
                .has_quorum(&Default::default())
        );
        for (last_index, has_quorum) in [(5, true), (6, false)] {
            let inspections =
                update_second_node(build_inspections(&[(1, Some(5)), (2, Some(last_index))]), |node| {
                    node.replica.as_mut().unwrap().is_complete = false
                });
            assert_eq!(inspections.has_quorum(&Default::default()), has_quorum);
            assert_eq!(inspections.find_survivor().unwrap().0, NodeId(1));
        }
    }

    #[test]
    fn count_only_standbys_that_exist_and_continue_the_log() {
        for (base_index, has_quorum) in [(Some(5), true), (Some(6), false), (None, false)] {
            let mut inspections = build_inspections(&[(1, Some(5)), (4, None), (5, None)]);
            let replica = inspections.0.get_mut(&NodeId(1)).unwrap().replica.as_mut().unwrap();
            replica.standby_rules =
                vec![[1..=1, 2..=2, 3..=5].map(|ids| ids.map(build_voter).collect()).into()];
            for id in [4, 5] {
                inspections.0.get_mut(&NodeId(id)).unwrap().standby =
                    base_index.map(|log_base_index| StandbyInspection {
                        shard_id: ShardId(1),
                        replica_id: id.into(),
                        log_base_index,
                        last_entry: (2, 9),
                    });
            }
            assert_eq!(inspections.has_quorum(&Default::default()), has_quorum);
        }
    }

    #[test]
    fn prefer_extra_copy_with_longer_log() {
        assert_eq!(build_inspections(&[(1, Some(5)), (4, Some(9))]).find_survivor().unwrap().0, NodeId(4));
    }

    #[test]
    fn choose_one_voter_per_zone_and_require_second_zone() {
        let build_node = |id| NodeInfo { id: NodeId(id), zone: (id % 3).to_string(), address: String::new() };
        let descriptor =
            ShardDescriptor { nodes: [1, 2, 3].map(NodeId).into(), ..ShardDescriptor::default() };
        let nodes = (1..=6).map(build_node).collect();
        let map = ClusterMap {
            cluster_id: ClusterId(1),
            version: 1,
            nodes,
            controller: descriptor,
            shards: vec![],
            ..ClusterMap::default()
        };
        let choose_voters = |live_ids: &[u16]| {
            let inspections = build_inspections(&Vec::from_iter(live_ids.iter().map(|&id| (id, None))));
            let voters = inspections.choose_other_voters(&map, NodeId(4), &map.controller).ok()?;
            Some(Vec::from_iter(voters.into_iter().map(|(id, disk_id)| (id.0, disk_id.is_some()))))
        };
        assert_eq!(choose_voters(&[1, 2, 4, 5, 6]), Some(vec![(2, true), (6, true)]));
        assert_eq!(choose_voters(&[4, 5]), Some(vec![(5, true), (3, false)]));
        assert_eq!(choose_voters(&[1, 4]), None);
    }
}
