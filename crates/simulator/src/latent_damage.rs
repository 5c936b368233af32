//! Flips bits in the table blocks and manifests of running nodes, on any number of nodes at once. Some nodes restart
//! before they notice. No node may abandon its disk for it.
//!
//! So that the rows stay recoverable, a key is damaged in one zone at a time, and not while another disk is being
//! replaced: the third replica may be waiting for a snapshot.

use zonemeta_engine::BlockLocation;
use zonemeta_replication::row_keys::{STANDBY_ARCHIVE_FAMILY, TAIL_ARCHIVE_FAMILY};
use zonemeta_storage::{BLOCK_BYTES, intersect_spans};

use crate::process::StopKind;
use crate::scenario::get_zone;
use crate::world::{World, get_node_id};

impl World {
    pub fn damage_blocks(&mut self) -> bool {
        if !self.invariants.is_bootstrapped || !self.damage.is_repaired() {
            return false;
        }
        let attempt_count = self.random.draw_log_uniform(1..=12);
        let block_count = (0..attempt_count).filter(|_| self.damage_random_block()).count();
        self.activity.add_count("damaged_blocks", block_count as u64);
        block_count > 0
    }

    fn damage_random_block(&mut self) -> bool {
        let node = self.random.draw_index(self.machines.len());
        let other_zones = (0..self.machines.len()).filter(|&other| get_zone(other) != get_zone(node));
        // An archived entry can be the only other copy of any key.
        let archive_span = (vec![STANDBY_ARCHIVE_FAMILY], vec![TAIL_ARCHIVE_FAMILY + 1]);
        let damaged: Vec<_> = other_zones
            .flat_map(|other| self.machines[other].disk.list_latent_damage())
            .chain([archive_span])
            .collect();
        let is_allowed =
            |block: &BlockLocation| damaged.iter().all(|span| intersect_spans(span, &block.span).is_none());
        let disk = &self.machines[node].disk;
        let blocks: Vec<_> = disk.list_blocks().into_iter().filter(is_allowed).collect();
        if blocks.is_empty() {
            return false;
        }
        let block = self.random.choose_item(&blocks);
        tracing::info!("damaging {block:?} on node {}", get_node_id(node));
        let bit_index = block.extent.start * 8 + self.random.draw_index(block.extent.len() * 8);
        // The bit is in the manifest's first copy.
        let manifest_bit_index = self.random.draw_log_uniform(1..=8 * BLOCK_BYTES as u64) as usize - 1;
        if self.random.draw_bool(0.3) {
            let path = block.path.with_file_name("manifest");
            disk.fs.flip_bit(&path, manifest_bit_index).expect("an open engine has a manifest");
        }
        disk.damage_block(block, bit_index);
        if self.random.draw_bool(0.15) {
            self.kill_process(node, StopKind::Crash, self.get_time());
        }
        true
    }

    /// Whether a node that the cluster still uses may have a damaged block.
    pub fn has_latent_damage(&self) -> bool {
        let mut machines = self.machines.iter().filter(|machine| !machine.conditions.is_switched_off);
        machines.any(|machine| !machine.disk.list_latent_damage().is_empty())
    }
}
