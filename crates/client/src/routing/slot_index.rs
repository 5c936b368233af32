//! Narrows the search for a position to the shards near its slot, so that its cost does not grow with the map.

use zonemeta_protocol::{Position, SLOT_COUNT, ShardDescriptor};

/// The index is built again once the map has gained this many shards.
const MAX_ADDED_COUNT: usize = 16;

/// An index of an older map is off by at most the number of added shards, unless a recovery has removed some.
#[derive(Default)]
pub(super) struct SlotIndex {
    /// For each interval of `1 << shift` slots and for the end, the number of shards that start below it.
    lower_counts: Vec<u32>,
    shift: u32,
    shard_count: usize,
}

impl SlotIndex {
    fn update_index(&mut self, shards: &[ShardDescriptor]) {
        if self.shard_count > 0 && shards.len() < self.shard_count + MAX_ADDED_COUNT {
            return;
        }
        let interval_count = shards.len().next_power_of_two().min(SLOT_COUNT as usize);
        (self.shift, self.shard_count) = (SLOT_COUNT.ilog2() - interval_count.ilog2(), shards.len());
        let mut lower_count = 0;
        let count_lower_shards = |interval| {
            let is_lower = |shard: &&ShardDescriptor| get_slot(&shard.range.start) >> self.shift < interval;
            lower_count += shards[lower_count..].iter().take_while(is_lower).count();
            lower_count as u32
        };
        self.lower_counts = (0..=interval_count).map(count_lower_shards).collect();
    }

    pub fn find_shard<'a>(
        &mut self,
        shards: &'a [ShardDescriptor],
        position: &Position,
    ) -> &'a ShardDescriptor {
        self.update_index(shards);
        let interval = get_slot(position) >> self.shift;
        let [start, end] = [interval, interval + 1].map(|index| self.lower_counts[index] as usize);
        let candidates =
            shards.get(start..end + shards.len().saturating_sub(self.shard_count)).unwrap_or_default();
        let index = start + candidates.partition_point(|shard| shard.range.start <= *position);
        let found = shards.get(index.saturating_sub(1)).filter(|shard| shard.range.contains(position));
        found.unwrap_or_else(|| {
            self.shard_count = 0;
            &shards[shards.partition_point(|shard| shard.range.start <= *position).saturating_sub(1)]
        })
    }
}

fn get_slot(position: &Position) -> usize {
    position.0.first_chunk().map_or(0, |&bytes| u16::from_be_bytes(bytes).into())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use zonemeta_protocol::{BucketId, PositionRange};

    use super::*;

    #[test]
    fn agree_with_a_binary_search_while_shards_are_added() {
        let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1);
        let mut draw_position = || {
            let slot = [0, 300, u16::MAX, random.random()][random.random_range(0..4)];
            Position::new(slot, BucketId(1), &random.random::<[u8; 4]>())
        };
        let build_shard = |start| ShardDescriptor {
            range: PositionRange { start, ..Default::default() },
            ..Default::default()
        };
        let (mut shards, mut index) = (vec![build_shard(Position::from_slot(0))], SlotIndex::default());
        for _ in 0..5000 {
            let position = draw_position();
            let lower_count = shards.partition_point(|shard| shard.range.start <= position);
            assert_eq!(index.find_shard(&shards, &position), &shards[lower_count - 1]);
            shards.insert(lower_count, build_shard(position));
        }
    }
}
