//! Finds shards by ID in a map, which is sorted by range.

use std::cell::RefCell;
use std::collections::BTreeMap;

use zonemeta_protocol::{ClusterMap, Position, ShardDescriptor, ShardId};

/// A shard's start never changes, so only the first search for a shard scans the map.
#[derive(Default)]
pub(crate) struct ShardFinder {
    starts: RefCell<BTreeMap<ShardId, Position>>,
}

impl ShardFinder {
    pub fn find_shard<'a>(&self, map: &'a ClusterMap, shard_id: ShardId) -> Option<&'a ShardDescriptor> {
        let mut starts = self.starts.borrow_mut();
        let shard = starts.remove(&shard_id).map(|start| map.get_group_at(shard_id, &start));
        let shard = shard.into_iter().chain(map.iter_groups()).find(|shard| shard.id == shard_id)?;
        starts.insert(shard_id, shard.range.start.clone());
        Some(shard)
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::PositionRange;

    use super::*;

    fn build_map(shard_ids: &[u64]) -> ClusterMap {
        let build_shard = |(&id, slot)| {
            let range =
                PositionRange { start: Position::from_slot(slot), end: Position::from_slot(slot + 1) };
            ShardDescriptor { id: ShardId(id), range, ..ShardDescriptor::default() }
        };
        ClusterMap { shards: shard_ids.iter().zip(0..).map(build_shard).collect(), ..ClusterMap::default() }
    }

    #[test]
    fn return_no_other_shard_at_remembered_start() {
        let finder = ShardFinder::default();
        for map in [&[1, 2][..], &[1, 2], &[1], &[1, 2], &[1, 3, 2]].map(build_map) {
            for id in (0..4).map(ShardId) {
                assert_eq!(finder.find_shard(&map, id), map.iter_groups().find(|shard| shard.id == id));
            }
        }
    }
}
