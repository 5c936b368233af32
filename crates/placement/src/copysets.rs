//! Chooses the voters of each shard.
//!
//! The shards form a ring, which each zone cuts into one equal arc per node. Each shard belongs to one of
//! four layers, and a zone rotates each layer by a different number of arcs. With zones of equal size a node
//! is therefore in four copysets and has at most eight peers.

use crate::{Voters, ZONE_COUNT};

const LAYER_COUNT: usize = 4;

/// The rotation in arcs, by zone and layer. The differences between any two rows are distinct, so two
/// copysets share at most one node once a zone has six nodes.
const ROTATIONS: [[usize; LAYER_COUNT]; ZONE_COUNT] = [[0, 0, 0, 0], [0, 1, 2, 3], [0, 2, 1, 5]];

/// Returns each shard's voters in zone order. Replica counts within a zone differ by at most one. The first
/// shard has the first node of each zone.
pub(crate) fn choose_copysets(zones: &[Vec<usize>], shard_count: usize) -> Vec<Voters> {
    let arc_length = shard_count / zones.iter().map(Vec::len).max().unwrap_or(1);
    let mut copysets = vec![Voters::default(); shard_count];
    for (zone_index, zone) in zones.iter().enumerate() {
        let mut ring: Vec<usize> = (0..shard_count).collect();
        ring.sort_by_key(|&shard_index| {
            let layer = shard_index % arc_length % LAYER_COUNT;
            (shard_index + ROTATIONS[zone_index][layer] * arc_length) % shard_count
        });
        for (rank, shard_index) in ring.into_iter().enumerate() {
            copysets[shard_index][zone_index] = zone[rank * zone.len() / shard_count];
        }
    }
    copysets
}
