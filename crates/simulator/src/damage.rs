//! Faults that destroy synced data, within the limits of the guarantees:
//!
//! - One disk is damaged at a time, or lost with its node, until every shard has three voters on other disks.
//! - A log silently loses synced batches only if a running peer has witnessed one of them. That peer and its
//!   heartbeats to the node are then exempt from faults until the node has abandoned the disk.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::{DiskId, NodeId, ReplicaInspection, ReplicaStatus, ShardId};
use zonemeta_storage::memory::{EngineFailure, MemoryFileSystem};
use zonemeta_storage::{BLOCK_BYTES, FileSystem};

use crate::disk::VirtualDisk;
use crate::process::StopKind;
use crate::time::{MILLISECOND, SECOND};
use crate::world::{CheckResult, World, get_node_id, get_node_index};

struct DamagedDisk {
    node: usize,
    /// The process that ran when the damage happened.
    process_number: u32,
    /// False if the damage may be harmless, such as a flipped bit in padding.
    must_be_abandoned: bool,
    witness: Option<usize>,
    /// The shards that have had a leader with three intact voters since the damage was dealt with.
    repaired_shards: BTreeSet<ShardId>,
}

#[derive(Default)]
pub struct Damage {
    current: Option<DamagedDisk>,
    /// Per node: the disk of its latest start as a member.
    disk_ids: BTreeMap<usize, DiskId>,
    /// Per node: an earlier image of its current disk.
    images: BTreeMap<usize, VirtualDisk>,
}

impl Damage {
    pub fn is_damaged(&self, node: usize) -> bool {
        self.current.as_ref().is_some_and(|damaged| damaged.node == node)
    }

    pub fn is_repaired(&self) -> bool {
        self.current.is_none()
    }

    pub fn record_switch_off(&mut self, node: usize) {
        self.disk_ids.remove(&node);
    }

    fn is_intact(&self, replica: &ReplicaInspection) -> bool {
        let mut voters = replica.voter_halves.iter().flatten();
        voters.all(|voter| self.disk_ids.get(&get_node_index(voter.node_id)) == Some(&voter.disk_id))
    }

    pub fn is_witness(&self, node: usize) -> bool {
        self.current.as_ref().is_some_and(|damaged| damaged.witness == Some(node))
    }
}

impl World {
    /// A node may start on a new disk only after damage.
    pub fn check_disk_identity(&mut self, node: usize) -> CheckResult {
        let Some(member) = self.machines[node].get_member() else { return Ok(()) };
        let disk_id = member.disk.get_disk_id();
        if self.damage.disk_ids.insert(node, disk_id).is_none_or(|previous_id| previous_id == disk_id) {
            return Ok(());
        }
        let Some(damaged) = self.damage.current.as_mut().filter(|damaged| damaged.node == node) else {
            return Err(format!("node {} discarded an undamaged disk at startup", get_node_id(node)));
        };
        (damaged.must_be_abandoned, damaged.witness, self.network.protected_hosts) = (false, None, None);
        self.damage.images.remove(&node);
        self.activity.add_count("disks_replaced", 1);
        Ok(())
    }

    pub fn update_repair_state(
        &mut self,
        leases: &[&(NodeId, ReplicaStatus)],
        replicas: &[ReplicaInspection],
    ) {
        let Some(mut damaged) = self.damage.current.take() else { return };
        let machine = &self.machines[damaged.node];
        let has_restarted = !damaged.must_be_abandoned
            && machine.process_number > damaged.process_number
            && machine.get_member().is_some()
            && !machine.disk.has_damaged_block();
        if has_restarted || machine.conditions.is_switched_off {
            // A leader can promote a learner until it notices the damage.
            let node_id = get_node_id(damaged.node);
            let is_settled = |ReplicaStatus { descriptor, voters, learners, .. }: &ReplicaStatus| {
                let has_learner = descriptor.has_replica_on(node_id) && !descriptor.nodes.contains(&node_id);
                voters.len() == 3 && !has_learner && !learners.contains(&node_id)
            };
            for (_, status) in leases.iter().filter(|(_, status)| is_settled(status)) {
                let mut leaders = replicas.iter().filter(|replica| replica.is_serving);
                if leaders
                    .any(|leader| leader.descriptor.id == status.shard_id && self.damage.is_intact(leader))
                {
                    damaged.repaired_shards.insert(status.shard_id);
                }
            }
        }
        if self.invariants.list_shard_ids().all(|shard_id| damaged.repaired_shards.contains(&shard_id)) {
            tracing::info!("the damage to node {} is repaired", get_node_id(damaged.node));
            self.network.protected_hosts = None;
        } else {
            self.damage.current = Some(damaged);
        }
    }

    pub fn save_disk_image(&mut self) {
        let node = self.random.draw_index(self.machines.len());
        if self.machines[node].get_member().is_some() && !self.damage.is_damaged(node) {
            let image = self.machines[node].disk.copy_image();
            image.fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
            image.update_engine_faults(|faults| *faults = self.scenario.engine_faults);
            self.damage.images.insert(node, image);
        }
    }

    pub fn choose_damage_target(&mut self) -> Option<usize> {
        let node = self.random.draw_index(self.machines.len());
        (self.invariants.is_bootstrapped
            && self.damage.is_repaired()
            && self.machines[node].get_member().is_some())
        .then_some(node)
    }

    fn record_damage(
        &mut self,
        node: usize,
        process_number: u32,
        must_be_abandoned: bool,
        witness: Option<usize>,
    ) {
        self.network.protected_hosts = witness.map(|witness| [node, witness]);
        self.damage.current = Some(DamagedDisk {
            node,
            process_number,
            must_be_abandoned,
            witness,
            repaired_shards: BTreeSet::new(),
        });
    }

    /// Returns the number of the process that it stopped.
    fn power_off_node(&mut self, node: usize) -> u32 {
        let downtime = self.random.draw_log_uniform(10 * MILLISECOND..=2 * SECOND);
        self.stop_process(node, StopKind::PowerLoss, downtime);
        self.machines[node].process_number - 1
    }

    pub fn wipe_disk(&mut self, node: usize) -> bool {
        let process_number = self.power_off_node(node);
        self.machines[node].disk = VirtualDisk::new(self.random.draw_seed());
        self.record_damage(node, process_number, true, None);
        true
    }

    /// The operator decommissions the node, so that the planner moves its replicas.
    pub fn lose_node(&mut self, node: usize) -> bool {
        let is_allowed = self.decommission_node(node);
        if is_allowed {
            self.record_damage(node, self.machines[node].process_number, true, None);
            self.switch_off_node(node);
        }
        is_allowed
    }

    pub fn corrupt_engine(&mut self, node: usize) -> bool {
        self.machines[node]
            .disk
            .update_engine_faults(|faults| faults.failure = Some(EngineFailure::Corruption));
        self.record_damage(node, self.machines[node].process_number, true, None);
        true
    }

    pub fn roll_back_disk(&mut self, node: usize) -> bool {
        let Some(image) = self.damage.images.remove(&node) else { return false };
        self.replace_disk(node, |_, _| image, true)
    }

    pub fn roll_back_engine(&mut self, node: usize) -> bool {
        let Some(image) = self.damage.images.remove(&node) else { return false };
        let restore_engine = |_: &mut World, disk: VirtualDisk| {
            disk.restore_engine(&image).expect("a copied image has no injected failure")
        };
        self.replace_disk(node, restore_engine, false)
    }

    pub fn corrupt_file(&mut self, node: usize) -> bool {
        self.replace_disk(node, World::damage_random_file, false)
    }

    fn damage_random_file(&mut self, disk: VirtualDisk) -> VirtualDisk {
        let path = self.random.choose_item(&disk.fs.list_files());
        let length = disk.fs.read_file(&path).map_or(0, |contents| contents.len());
        let offset = self.random.draw_index(length.max(1));
        tracing::info!("damaging {path:?} near offset {offset}");
        let result = match self.random.draw_index(4) {
            0 => disk
                .fs
                .remove_file(&path)
                .and_then(|()| disk.fs.sync_directory(path.parent().unwrap_or(&path))),
            1 => disk.fs.damage_file(&path, |contents| contents.truncate(offset)),
            // Most of a log block is padding.
            _ => disk.fs.flip_bit(
                &path,
                (offset - offset % BLOCK_BYTES + offset % 128) * 8 + self.random.draw_index(8),
            ),
        };
        result.expect("a copied image has no injected failure");
        disk
    }

    /// Powers off `node`, and replaces its disk with the result of `damage` if the rules allow.
    fn replace_disk(
        &mut self,
        node: usize,
        damage: impl FnOnce(&mut World, VirtualDisk) -> VirtualDisk,
        must_lose_batches: bool,
    ) -> bool {
        let disk = &self.get_member(node).disk;
        let (disk_id, directory) = (disk.get_disk_id(), disk.get_disk_directory().join("log"));
        let process_number = self.power_off_node(node);
        let machine = &self.machines[node];

        let synced_sequence = machine.disk.read_log_sequence(&directory).expect("the log is undamaged");
        let disk = damage(self, machine.disk.copy_image());
        let (must_be_abandoned, witness) = match disk.read_log_sequence(&directory) {
            Err(_) => (true, None),
            Ok(sequence) if sequence < synced_sequence => match self.find_witness(node, disk_id, sequence) {
                None => return false,
                witness => (true, witness),
            },
            Ok(_) if must_lose_batches => return false,
            Ok(_) => (false, None),
        };
        self.machines[node].disk = disk;
        self.record_damage(node, process_number, must_be_abandoned, witness);
        true
    }

    /// Returns a peer that has seen the disk beyond `log_sequence`, and whose liveness thread keeps running.
    fn find_witness(&mut self, node: usize, disk_id: DiskId, log_sequence: u64) -> Option<usize> {
        let is_witness = |&peer: &usize| {
            let machine = &self.machines[peer];
            let conditions = &machine.conditions;
            let paused_until = conditions.process_paused_until.max(conditions.liveness_paused_until);
            let is_running = paused_until.max(conditions.draining_until) < self.get_time()
                && !machine.may_report_io_error();
            let Some(member) = machine.get_member().filter(|_| is_running) else {
                return false;
            };
            // A peer that shares no shard with the node is about to forget it.
            let mut replicas = member.workers.iter().flat_map(|thread| thread.worker.inspect_replicas());
            if !replicas.any(|replica| replica.descriptor.nodes.contains(&get_node_id(node))) {
                return false;
            }
            let view = member.liveness.liveness.get_view();
            let mut witnesses =
                view.find_peer(get_node_id(node)).into_iter().flat_map(|peer| peer.witnesses.iter());
            witnesses
                .any(|witness| witness.incarnation.disk_id == disk_id && witness.log_sequence > log_sequence)
        };
        let witnesses: Vec<usize> = (0..self.machines.len()).filter(is_witness).collect();
        (!witnesses.is_empty()).then(|| self.random.choose_item(&witnesses))
    }
}
