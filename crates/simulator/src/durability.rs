//! Checks that every commit spans two zones, and that any two zones can reconstruct every committed entry.

use std::collections::BTreeMap;

use zonemeta_node::Worker;
use zonemeta_protocol::{ReplicaInspection, ShardId, StandbyInspection};

use crate::scenario::get_zone;
use crate::world::{CheckResult, World, get_node_id, get_node_index};

/// The term and the index.
type Entry = (u64, u64);
/// The child of a split starts after this entry, which its parent's log stands for.
const INITIAL_ENTRY: Entry = (1, 1);

#[derive(Default)]
pub struct Durability {
    /// Set from the loss of a quorum until its shard has three current voters again.
    pub is_suspended: bool,
    /// Per node: what its latest process held when it stopped.
    stopped_logs: BTreeMap<usize, (Vec<ReplicaInspection>, Vec<StandbyInspection>)>,
    checked_commits: BTreeMap<ShardId, Entry>,
    /// The highest that any replica has had among its voters.
    newest_voter_ids: BTreeMap<ShardId, u64>,
    failure: Option<String>,
}

/// `logs` are the base and the last index of each log, of replicas and standbys alike.
fn can_reconstruct(replicas: &[&ReplicaInspection], mut logs: Vec<(u64, u64)>, commit_index: u64) -> bool {
    let complete_index =
        replicas.iter().filter(|replica| replica.is_complete).map(|replica| replica.last_entry.1).max();
    logs.sort_unstable();
    let extend = |index: u64, (base_index, last_index)| {
        if base_index <= index { index.max(last_index) } else { index }
    };
    replicas.iter().any(|replica| replica.is_replacing_rows)
        || complete_index.is_some_and(|index| logs.into_iter().fold(index, extend) >= commit_index)
}

fn check_shard(voters: [&ReplicaInspection; 3], standbys: &[(usize, StandbyInspection)]) -> CheckResult {
    let commit_index = voters.iter().fold(0, |index, voter| voter.commit_index.max(index));
    if voters.iter().filter(|voter| voter.is_complete && voter.last_entry.1 >= commit_index).count() >= 2 {
        return Ok(());
    }
    for lost in &voters[0].voter_halves[0] {
        let remaining: Vec<_> =
            voters.into_iter().filter(|voter| voter.replica_id != lost.replica_id).collect();
        let is_remaining = |(node, standby): &&(usize, StandbyInspection)| {
            standby.shard_id == voters[0].descriptor.id
                && get_zone(*node) != get_zone(get_node_index(lost.node_id))
        };
        let standbys: Vec<_> = standbys.iter().filter(is_remaining).collect();
        let logs = remaining.iter().map(|voter| (voter.log_base_index, voter.last_entry.1));
        let logs =
            logs.chain(standbys.iter().map(|(_, standby)| (standby.log_base_index, standby.last_entry.1)));
        if !can_reconstruct(&remaining, logs.collect(), commit_index) {
            return Err(format!(
                "{remaining:?} and {standbys:?} cannot reconstruct committed entry {commit_index}"
            ));
        }
    }
    Ok(())
}

impl World {
    pub fn iter_workers(&self, node: usize) -> impl Iterator<Item = &Worker> {
        self.machines[node]
            .get_member()
            .into_iter()
            .flat_map(|member| &member.workers)
            .map(|thread| &thread.worker)
    }

    fn find_stopped_logs(&self, node: usize) -> Option<&(Vec<ReplicaInspection>, Vec<StandbyInspection>)> {
        let machine = &self.machines[node];
        self.durability.stopped_logs.get(&node).filter(|_| machine.get_member().is_none())
    }

    /// Call before the node's process stops.
    pub fn record_stopped_logs(&mut self, node: usize) {
        if self.machines[node].get_member().is_some() {
            let replicas = self
                .iter_workers(node)
                .flat_map(Worker::inspect_replicas)
                .chain(self.find_migrating_replica(node).cloned())
                .collect();
            let standbys = self.iter_workers(node).flat_map(Worker::inspect_standbys).collect();
            self.durability.stopped_logs.insert(node, (replicas, standbys));
        }
    }

    fn find_last_entry(&self, node: usize, shard_id: ShardId) -> Option<Entry> {
        let Some((replicas, standbys)) = self.find_stopped_logs(node) else {
            let migrating =
                self.find_migrating_replica(node).filter(|replica| replica.descriptor.id == shard_id);
            let entries = self.iter_workers(node).filter_map(|worker| worker.find_last_entry(shard_id));
            return entries.chain(migrating.map(|replica| replica.last_entry)).max();
        };
        let replica = replicas.iter().find(|replica| replica.descriptor.id == shard_id);
        let standby = standbys.iter().find(|standby| standby.shard_id == shard_id);
        replica.map(|replica| replica.last_entry).max(standby.map(|standby| standby.last_entry))
    }

    /// Call after each step of a worker. [`World::check_durability`] reports a failure.
    pub fn check_commits(&mut self, node: usize, worker: usize) {
        let commits = self.iter_workers(node).skip(worker).take(1).flat_map(Worker::iter_committed_entries);
        let commits: Vec<_> = commits
            .filter(|(id, entry)| self.durability.checked_commits.get(id).unwrap_or(&INITIAL_ENTRY) < entry)
            .collect();
        for (shard_id, entry) in commits {
            self.durability.checked_commits.insert(shard_id, entry);
            // An acknowledgement can outlive its disk.
            let has_entry = |&other: &usize| {
                self.find_last_entry(other, shard_id) >= Some(entry) || self.damage.is_damaged(other)
            };
            if !(0..self.machines.len())
                .filter(|&other| get_zone(other) != get_zone(node))
                .any(|other| has_entry(&other))
            {
                let failure =
                    format!("node {} committed {entry:?} of shard {shard_id} in one zone", get_node_id(node));
                self.durability.failure.get_or_insert(failure);
            }
        }
    }

    /// Covers the shards whose three voters agree on the membership, unless a disk is damaged. `replicas` are those of
    /// the running nodes.
    pub fn check_durability(&mut self, replicas: &[ReplicaInspection]) -> CheckResult {
        if self.durability.is_suspended {
            return Ok(());
        }
        if self.durability.failure.is_some() || !self.damage.is_repaired() {
            return self.durability.failure.clone().map_or(Ok(()), Err);
        }
        let (mut replicas, mut standbys) = (Vec::from_iter(replicas), Vec::new());
        for node in (0..self.machines.len()).filter(|&node| !self.machines[node].conditions.is_switched_off) {
            standbys.extend(
                self.iter_workers(node).flat_map(Worker::inspect_standbys).map(|standby| (node, standby)),
            );
            if self.machines[node].get_member().is_none()
                && let Some((stopped_replicas, stopped_standbys)) = self.durability.stopped_logs.get(&node)
            {
                replicas.extend(stopped_replicas);
                standbys.extend(stopped_standbys.iter().map(|&standby| (node, standby)));
            }
        }
        let find_newest_id = |replica: &ReplicaInspection| {
            replica.voter_halves.iter().flatten().fold(0, |id, voter| voter.replica_id.max(id))
        };
        for replica in &replicas {
            let newest_id = self.durability.newest_voter_ids.entry(replica.descriptor.id).or_default();
            *newest_id = find_newest_id(replica).max(*newest_id);
        }
        replicas.retain(|replica| {
            let [old_half, new_half] = &replica.voter_halves;
            old_half == new_half && new_half.iter().any(|voter| voter.replica_id == replica.replica_id)
        });
        replicas.sort_by_key(|replica| replica.descriptor.id);
        for voters in replicas.chunk_by(|left, right| left.descriptor.id == right.descriptor.id) {
            if let Ok(voters) = <[_; 3]>::try_from(voters)
                && voters.iter().all(|voter| voter.voter_halves == voters[0].voter_halves)
                // After a restart, all three may have an earlier membership until they apply their logs.
                && find_newest_id(voters[0]) == self.durability.newest_voter_ids[&voters[0].descriptor.id]
            {
                check_shard(voters, &standbys)?;
            }
        }
        Ok(())
    }
}
