//! Chooses the slot range of each shard, so that the stripes of a bucket have different leaders.
//!
//! Stripes are spaced evenly. The shards that hold the stripes of a default bucket are therefore consecutive
//! when shards are sorted by their offset within that spacing. Leaders take turns in that order.

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_protocol::limits::DEFAULT_STRIPE_COUNT;
use zonemeta_protocol::{Position, PositionRange, SLOT_COUNT};

use crate::Voters;

const STRIPE_COUNT: usize = DEFAULT_STRIPE_COUNT as usize;

/// Returns the `shard_index`-th of `shard_count` equal ranges.
pub(crate) fn get_range(shard_index: usize, shard_count: usize) -> PositionRange {
    let get_bound = |index| Position::from_slot((index * SLOT_COUNT as usize / shard_count) as u32);
    PositionRange { start: get_bound(shard_index), end: get_bound(shard_index + 1) }
}

/// Returns `shards`, each of which lists its leader first, in slot order.
pub(crate) fn arrange_shards(zones: &[Vec<usize>], shards: &[Voters]) -> Vec<Voters> {
    let mut range_indexes: Vec<usize> = (0..shards.len()).collect();
    // The second key separates the leaders of buckets with 3 or 6 stripes in clusters of 3 or 9 nodes.
    range_indexes.sort_by_key(|index| (index * STRIPE_COUNT % shards.len(), index % STRIPE_COUNT));
    let mut arranged_shards = shards.to_vec();
    for (range_index, voters) in range_indexes.into_iter().zip(interleave_leaders(zones, shards)) {
        arranged_shards[range_index] = voters;
    }
    arranged_shards
}

/// Orders `shards` in rounds that hold one shard of each leader.
fn interleave_leaders(zones: &[Vec<usize>], shards: &[Voters]) -> Vec<Voters> {
    let node_count = zones.iter().map(Vec::len).sum();
    let mut shards_by_leader = vec![Vec::new(); node_count];
    for shard_index in shuffle_indexes(0..shards.len(), 0) {
        shards_by_leader[shards[shard_index][0]].push(shards[shard_index]);
    }
    let mut interleaved_shards = Vec::with_capacity(shards.len());
    for round in 0..shards_by_leader.iter().map(Vec::len).max().unwrap_or(0) {
        // One order for all rounds is optimal for the default stripe count. In a large cluster its period
        // would confine a bucket with more stripes to the same 16 leaders.
        let seed = if node_count > 2 * STRIPE_COUNT { round as u64 } else { 0 };
        let leaders = interleave_zones(zones, seed);
        interleaved_shards
            .extend(leaders.into_iter().filter_map(|leader| shards_by_leader[leader].get(round)));
    }
    interleaved_shards
}

/// Returns all nodes, shuffled within their zones, with each zone spread evenly over the result.
fn interleave_zones(zones: &[Vec<usize>], seed: u64) -> Vec<usize> {
    let mut ranked_nodes = Vec::new();
    for zone in zones {
        for (rank, node) in shuffle_indexes(zone.iter().copied(), seed).into_iter().enumerate() {
            ranked_nodes.push((((2 * rank as u64 + 1) << 32) / zone.len() as u64, node));
        }
    }
    ranked_nodes.sort_by_key(|&(fraction, _)| fraction);
    ranked_nodes.into_iter().map(|(_, node)| node).collect()
}

/// Sorts by a hash, whose values, unlike those of a random number generator, are fixed across versions.
fn shuffle_indexes(indexes: impl Iterator<Item = usize>, seed: u64) -> Vec<usize> {
    let mut indexes: Vec<usize> = indexes.collect();
    indexes.sort_by_cached_key(|&index| xxh3_64_with_seed(&(index as u64).to_le_bytes(), seed));
    indexes
}
