//! Faults that destroy synced data. One fault damages disks at a time, all in one zone, until every shard has
//! three current voters again. Neither the moment nor the other faults are restricted.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::{DiskId, NodeId, ReplicaInspection, ReplicaStatus, ShardId};
use zonemeta_storage::memory::{EngineFailure, MemoryFileSystem};
use zonemeta_storage::{BLOCK_BYTES, FileSystem};

use crate::disk::VirtualDisk;
use crate::duplicate_process::DuplicateProcess;
use crate::faults::FaultEvent;
use crate::machine::Machine;
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, World, get_node_id, get_node_index};
use crate::zone_rollback::ZoneRollback;

/// A delayed frame takes up to 4 s, and can then wait in a paused worker.
const MAX_WITNESS_DELAY: Nanos = 10 * SECOND;

struct DamagedDisk {
    node: usize,
    /// The process that ran when the damage happened.
    process_number: u32,
    /// False if the damage may be harmless, such as a flipped bit in padding.
    must_be_abandoned: bool,
    /// The shards that have had a leader with three intact voters since the damage was dealt with.
    repaired_shards: BTreeSet<ShardId>,
}

#[derive(Default)]
pub struct Damage {
    current: Vec<DamagedDisk>,
    pub zone_rollback: Option<ZoneRollback>,
    pub duplicate: DuplicateProcess,
    /// Per node: the disk of its latest start as a member.
    disk_ids: BTreeMap<usize, DiskId>,
    /// Per node: an earlier image of its current disk.
    images: BTreeMap<usize, VirtualDisk>,
    /// Per node: when its disk was last replaced by an outdated or damaged copy.
    replaced_at: BTreeMap<usize, Nanos>,
    /// A running node, and the time until which starting nodes waive it. No disk is damaged afterwards, because a
    /// waiver accepts the loss that a rollback would cause.
    pub waiver: Option<(usize, Nanos)>,
}

impl Damage {
    pub fn is_damaged(&self, node: usize) -> bool {
        self.current.iter().any(|damaged| damaged.node == node)
    }

    pub fn is_repaired(&self) -> bool {
        self.current.is_empty()
    }

    pub fn record_switch_off(&mut self, node: usize) {
        self.disk_ids.remove(&node);
    }

    fn is_intact(&self, replica: &ReplicaInspection) -> bool {
        let mut voters = replica.voter_halves.iter().flatten();
        replica.standby_rules.is_empty()
            && voters.all(|voter| self.disk_ids.get(&get_node_index(voter.node_id)) == Some(&voter.disk_id))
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
        let Some(damaged) = self.damage.current.iter_mut().find(|damaged| damaged.node == node) else {
            return Err(format!("node {} discarded an undamaged disk at startup", get_node_id(node)));
        };
        damaged.must_be_abandoned = false;
        damaged.repaired_shards.clear();
        self.damage.images.remove(&node);
        self.activity.add_count("disks_replaced", 1);
        Ok(())
    }

    pub fn update_repair_state(
        &mut self,
        leases: &[&(NodeId, ReplicaStatus)],
        replicas: &[ReplicaInspection],
    ) {
        for damaged in std::mem::take(&mut self.damage.current) {
            self.update_damaged_disk(damaged, leases, replicas);
        }
    }

    fn update_damaged_disk(
        &mut self,
        mut damaged: DamagedDisk,
        leases: &[&(NodeId, ReplicaStatus)],
        replicas: &[ReplicaInspection],
    ) {
        let machine = &self.machines[damaged.node];
        let has_restarted = !damaged.must_be_abandoned
            && machine.process_number > damaged.process_number
            && self.is_disk_accepted(damaged.node)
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
        } else {
            self.damage.current.push(damaged);
        }
    }

    pub fn save_disk_image(&mut self) {
        let node = self.random.draw_index(self.machines.len());
        self.save_image_of_node(node);
    }

    fn save_image_of_node(&mut self, node: usize) {
        if self.machines[node].get_member().is_some() && !self.damage.is_damaged(node) {
            self.damage.images.insert(node, self.copy_disk(node));
        }
    }

    pub fn copy_disk(&self, node: usize) -> VirtualDisk {
        let image = self.machines[node].disk.copy_image();
        image.fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
        image.update_engine_faults(|faults| *faults = self.scenario.engine_faults);
        image
    }

    pub fn choose_damage_target(&mut self) -> Option<usize> {
        let node = self.random.draw_index(self.machines.len());
        self.may_damage_disk(node).then_some(node)
    }

    pub fn may_damage_disk(&self, node: usize) -> bool {
        self.invariants.is_bootstrapped
            && self.damage.is_repaired()
            && self.damage.waiver.is_none()
            && !self.has_latent_damage()
            && self.machines[node].get_member().is_some()
    }

    fn record_damage(&mut self, node: usize, process_number: u32, must_be_abandoned: bool) {
        self.damage.current.push(DamagedDisk {
            node,
            process_number,
            must_be_abandoned,
            repaired_shards: BTreeSet::new(),
        });
    }

    /// Returns the number of the process that it stopped.
    fn stop_node(&mut self, node: usize) -> u32 {
        let kind = if self.random.draw_bool(0.25) { StopKind::Crash } else { StopKind::PowerLoss };
        let downtime = self.random.draw_log_uniform(10 * MILLISECOND..=2 * SECOND);
        self.stop_process(node, kind, downtime);
        self.machines[node].process_number - 1
    }

    pub fn wipe_disk(&mut self, node: usize) -> bool {
        let process_number = self.stop_node(node);
        self.machines[node].disk = VirtualDisk::new(self.random.draw_seed());
        self.record_damage(node, process_number, true);
        true
    }

    /// The operator decommissions the node, so that the planner moves its replicas.
    pub fn lose_node(&mut self, node: usize) -> bool {
        let is_allowed = self.decommission_node(node);
        if is_allowed {
            self.record_damage(node, self.machines[node].process_number, true);
            self.switch_off_node(node);
        }
        is_allowed
    }

    pub fn corrupt_engine(&mut self, node: usize) -> bool {
        self.machines[node]
            .disk
            .update_engine_faults(|faults| faults.failure = Some(EngineFailure::Corruption));
        self.record_damage(node, self.machines[node].process_number, true);
        true
    }

    pub fn roll_back_disk(&mut self, node: usize) -> bool {
        let Some(image) = self.damage.images.remove(&node) else { return false };
        self.replace_disk(node, |_, _| image)
    }

    /// Saves the disk of `node`, and hides from all but one other zone what it commits next.
    pub fn prepare_unwitnessed_rollback(&mut self, node: usize) -> bool {
        self.save_image_of_node(node);
        let partner_zone = (get_zone(node) + 1 + self.random.draw_index(2)) % ZONE_COUNT;
        let end_time = self.get_time() + self.random.draw_log_uniform(100 * MILLISECOND..=4 * SECOND);
        for other in (0..self.machines.len())
            .filter(|&other| ![get_zone(node), partner_zone].contains(&get_zone(other)))
        {
            self.isolate_node(other, self.get_time(), end_time);
        }
        self.schedule_fault_event(end_time, FaultEvent::RollBackUnwitnessed { node, partner_zone });
        true
    }

    /// Restores the saved disk, and cuts off the zone that has the other copy of its lost entries.
    pub fn roll_back_unwitnessed(&mut self, node: usize, partner_zone: usize) {
        if self.is_injecting_faults() && self.may_damage_disk(node) && self.roll_back_disk(node) {
            let end_time = self.get_time() + self.random.draw_uniform(SECOND..=5 * SECOND);
            for partner in (0..self.machines.len()).filter(|&other| get_zone(other) == partner_zone) {
                self.isolate_node(partner, self.get_time(), end_time);
            }
        }
    }

    pub fn roll_back_engine(&mut self, node: usize) -> bool {
        let Some(image) = self.damage.images.remove(&node) else { return false };
        let restore_engine = |_: &mut World, disk: VirtualDisk| {
            disk.restore_engine(&image).expect("a copied image has no injected failure")
        };
        self.replace_disk(node, restore_engine)
    }

    pub fn corrupt_file(&mut self, node: usize) -> bool {
        self.replace_disk(node, World::damage_random_file)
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

    /// Stops `node`, and replaces its disk with the result of `damage`.
    pub fn replace_disk(
        &mut self,
        node: usize,
        damage: impl FnOnce(&mut World, VirtualDisk) -> VirtualDisk,
    ) -> bool {
        let directory = self.get_member(node).disk.get_disk_directory().join("log");
        let process_number = self.stop_node(node);
        let disk = damage(self, self.machines[node].disk.copy_image());
        self.record_damage(node, process_number, disk.read_log_sequence(&directory).is_err());
        self.machines[node].disk = disk;
        self.damage.replaced_at.insert(node, self.get_time());
        true
    }

    /// A witness from before a rollback can prove it after its repair. The disk then counts as damaged again.
    pub fn record_late_witness(&mut self, node: usize, reason: &str) {
        let is_recent = |&time: &Nanos| self.get_time() <= time + MAX_WITNESS_DELAY;
        if !self.damage.is_damaged(node)
            && reason.contains("has seen")
            && self.damage.replaced_at.get(&node).is_some_and(is_recent)
        {
            self.activity.add_count("rollbacks_proved_after_repair", 1);
            self.record_damage(node, self.machines[node].process_number, true);
        }
    }

    /// Whether the node's replicas are current, and no peer can still object to its disk.
    fn is_disk_accepted(&self, node: usize) -> bool {
        let incarnation = self.machines[node].get_member().and_then(|member| member.disk.get_incarnation());
        let has_accepted = |(other, machine): (usize, &Machine)| {
            let view = machine.get_member().map(|member| member.liveness.liveness.get_view());
            machine.conditions.is_switched_off
                || !self.damage.disk_ids.contains_key(&other)
                || view.is_some_and(|view| {
                    view.find_peer(get_node_id(node)).is_none_or(|peer| peer.incarnation == incarnation)
                })
        };
        self.is_node_ready(node) && self.machines.iter().enumerate().all(has_accepted)
    }
}
