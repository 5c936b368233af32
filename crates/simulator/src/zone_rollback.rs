//! A fault that outdates the disks of any subset of a zone, after only a *partner* zone has seen their latest commits.

use std::collections::BTreeMap;

use zonemeta_protocol::DiskId;
use zonemeta_storage::memory::MemoryFileSystem;

use crate::disk::VirtualDisk;
use crate::faults::FaultEvent;
use crate::partitions::{ALL_CHANNELS, list_two_way_links};
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::World;

struct DirectoryCopy {
    disk_id: DiskId,
    disk: VirtualDisk,
    /// The memory of the host that the node has left, if it has.
    runtime_fs: Option<MemoryFileSystem>,
}

pub struct ZoneRollback {
    zone: usize,
    partner_zone: usize,
    /// If set, the nodes move to other hosts, and start there at this time. Otherwise their disks are only copied.
    move_end_time: Option<Nanos>,
    copies: BTreeMap<usize, DirectoryCopy>,
}

impl World {
    /// Restores or wipes disks, or with `is_move` returns nodes to the directories that they left on other hosts.
    pub fn start_zone_rollback(&mut self, is_move: bool) -> bool {
        let (time, zone) = (self.get_time(), self.random.draw_index(ZONE_COUNT));
        let offsets = self.random.choose_item(&[[1, 2], [2, 1]]);
        let [partner_zone, third_zone] = offsets.map(|offset| (zone + offset) % ZONE_COUNT);
        // Suspensions and standbys need the longer delays.
        let mut draw_delay = |probability| match self.random.draw_bool(probability) {
            true => self.random.draw_uniform(1_500 * MILLISECOND..=4 * SECOND),
            false => self.random.draw_log_uniform(MILLISECOND..=SECOND),
        };
        let copy_time = time + draw_delay(if is_move { 0.4 } else { 0.8 });
        let resume_time = copy_time + if is_move { draw_delay(0.5) } else { 0 };
        let rollback_time = resume_time + draw_delay(0.8);
        if self.damage.zone_rollback.is_some() || rollback_time + 2 * SECOND > self.faults_end_time {
            return false;
        }
        let first_zone = if is_move && self.random.draw_bool(0.7) { third_zone } else { partner_zone };
        self.isolate_zone(first_zone, time, copy_time);
        self.isolate_zone(
            third_zone,
            if first_zone == third_zone { copy_time } else { resume_time },
            rollback_time,
        );
        self.waits.record_fault(rollback_time);
        let (move_end_time, copies) = (is_move.then_some(resume_time), BTreeMap::new());
        self.damage.zone_rollback = Some(ZoneRollback { zone, partner_zone, move_end_time, copies });
        self.schedule_fault_event(copy_time, FaultEvent::CopyZone);
        self.schedule_fault_event(rollback_time, FaultEvent::RollBackZone);
        true
    }

    fn isolate_zone(&mut self, zone: usize, start_time: Nanos, end_time: Nanos) {
        let (inside, outside): (Vec<_>, Vec<_>) =
            (0..self.machines.len()).partition(|&node| get_zone(node) == zone);
        self.cut_links(list_two_way_links(&ALL_CHANNELS, &inside, &outside), start_time, end_time);
    }

    pub fn copy_zone(&mut self) {
        let mut rollback = self.damage.zone_rollback.take().expect("the fault has started");
        let probability = self.random.choose_item(&[0.6, 1.0]);
        for node in (0..self.machines.len()).filter(|&node| get_zone(node) == rollback.zone) {
            let member = self.machines[node].get_member().filter(|_| !self.damage.is_damaged(node));
            let disk_id = member.map(|member| member.disk.get_disk_id());
            let Some(disk_id) = disk_id.filter(|_| self.random.draw_bool(probability)) else { continue };
            let runtime_fs = rollback.move_end_time.map(|end_time| {
                self.kill_process(node, StopKind::Crash, end_time);
                self.replace_host_memory(node, MemoryFileSystem::new(0))
            });
            rollback.copies.insert(node, DirectoryCopy { disk_id, disk: self.copy_disk(node), runtime_fs });
        }
        self.damage.zone_rollback = Some(rollback);
    }

    pub fn roll_back_zone(&mut self) {
        let mut rollback = self.damage.zone_rollback.take().expect("the fault has started");
        rollback.copies.retain(|&node, copy| {
            self.may_damage_disk(node) && self.get_member(node).disk.get_disk_id() == copy.disk_id
        });
        if rollback.copies.is_empty() {
            return;
        }
        tracing::info!("FAULT rollback of the nodes with indexes {:?}", rollback.copies.keys());
        self.faults.add_count("rollback_of_several_disks", (rollback.copies.len() > 1).into());
        for (node, DirectoryCopy { disk, runtime_fs, .. }) in rollback.copies {
            match (runtime_fs, self.random.draw_index(8)) {
                (Some(runtime_fs), _) => {
                    self.faults.add_count("return_to_outdated_directory", 1);
                    self.replace_disk(node, |_, _| disk);
                    self.replace_host_memory(node, runtime_fs);
                }
                (None, 0) => _ = self.wipe_disk(node),
                // That image is from any earlier time.
                (None, 1) if self.roll_back_disk(node) => {}
                (None, _) => _ = self.replace_disk(node, |_, _| disk),
            }
        }
        let end_time = self.get_time() + self.random.draw_uniform(2 * SECOND..=5 * SECOND);
        self.isolate_zone(rollback.partner_zone, self.get_time(), end_time);
        self.waits.record_fault(end_time.min(self.faults_end_time));
    }
}
