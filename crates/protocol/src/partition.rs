//! Partitions: the ranges of positions by which bulk jobs divide their work.
//!
//! A partition names no shard or node, so it stays valid across splits, moves and restarts.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_STRIPE_COUNT, validate_bucket_name};
use crate::token::{decode_checked, describe_invalid_text, encode_checked};
use crate::{BucketLayout, ClusterMap, Error, Position, PositionRange, SLOT_COUNT, codec};

/// No bucket has this name, so a partition is never a garbage ID.
const TOKEN_DOMAIN: &str = "Partition";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionBucket {
    pub name: String,
    /// Of the name's newest bucket when the partition was listed.
    pub layout: BucketLayout,
}

/// The positions in `range` that belong to `bucket`. Users store the encoding, so its layout is fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// `None` for all buckets.
    pub bucket: Option<PartitionBucket>,
    pub range: PositionRange,
}

impl Partition {
    /// Returns the partition whose range is the whole key space.
    pub fn new(bucket: Option<PartitionBucket>) -> Partition {
        let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
        Partition { bucket, range }
    }

    /// Cuts the partition at shard boundaries into at most `max_count`, with equally many shards each. Shards split by
    /// size, so the parts have similar sizes. A cut is the partition's first position in its shard, because the shard's
    /// start can hold a key of another tenant's bucket.
    pub fn divide_by_shards(&self, map: &ClusterMap, max_count: usize) -> Vec<Partition> {
        let mut run_starts = Vec::new();
        let mut position = &self.range.start;
        while let Some(run) = self.find_next_range(position) {
            position = &map.shards[map.find_shard_index(&run.start)].range.end;
            run_starts.push(run.start);
        }
        let count = max_count.min(run_starts.len());
        let cuts = (1..count).map(|index| &run_starts[index * run_starts.len() / count]);
        let bounds: Vec<_> = [&self.range.start].into_iter().chain(cuts).chain([&self.range.end]).collect();
        let ranges =
            bounds.windows(2).map(|pair| PositionRange { start: pair[0].clone(), end: pair[1].clone() });
        ranges.map(|range| Partition { bucket: self.bucket.clone(), range }).collect()
    }

    /// Returns the first contiguous positions of the partition at or after `from`. With a bucket, they are in one stripe.
    pub fn find_next_range(&self, from: &Position) -> Option<PositionRange> {
        let remainder =
            self.range.intersect(&PositionRange { start: from.clone(), end: self.range.end.clone() })?;
        let Some(PartitionBucket { layout, .. }) = &self.bucket else { return Some(remainder) };
        let slot = layout.iter_slots_in(&remainder).min()?;
        let [start, end] = [&[][..], &[0xFF]].map(|key| Position::new(slot, layout.bucket_id, key));
        remainder.intersect(&PositionRange { start, end })
    }

    pub fn contains(&self, position: &Position) -> bool {
        let bucket_id = position.split().map(|(_, bucket_id, _)| bucket_id);
        self.range.contains(position)
            && self.bucket.as_ref().is_none_or(|bucket| Some(bucket.layout.bucket_id) == bucket_id)
    }

    pub fn encode(&self) -> String {
        encode_checked(&codec::encode(self), TOKEN_DOMAIN)
    }

    pub fn decode(text: &str) -> Result<Partition, Error> {
        decode_checked(text, TOKEN_DOMAIN)
            .and_then(|payload| codec::decode(&payload).ok())
            .filter(Partition::is_valid)
            .ok_or_else(|| describe_invalid_text("partition", text, "one that list_partitions has returned"))
    }

    fn is_valid(&self) -> bool {
        let PositionRange { start, end } = &self.range;
        let is_valid_bucket = |PartitionBucket { name, layout }: &PartitionBucket| {
            validate_bucket_name(name).is_ok() && (1..=MAX_STRIPE_COUNT).contains(&layout.stripe_count)
        };
        start < end
            && *end <= Position::from_slot(SLOT_COUNT)
            && [start, end].into_iter().all(Position::is_valid_boundary)
            && self.bucket.as_ref().is_none_or(is_valid_bucket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BucketId, ShardDescriptor};

    fn build_map(mut bounds: Vec<Position>) -> ClusterMap {
        bounds.extend((0..=48).map(|index| Position::from_slot(index * SLOT_COUNT / 48)));
        bounds.sort();
        let ranges =
            bounds.windows(2).map(|pair| PositionRange { start: pair[0].clone(), end: pair[1].clone() });
        let shards = ranges.map(|range| ShardDescriptor { range, ..ShardDescriptor::default() }).collect();
        ClusterMap { shards, ..ClusterMap::default() }
    }

    #[test]
    fn place_every_key_in_exactly_one_partition() {
        let layout = BucketLayout::new(BucketId(7), 4);
        let positions: Vec<_> = (0..200).map(|index| layout.locate_key(&format!("key-{index}"))).collect();
        let map = build_map(positions[..6].to_vec());
        for (bucket, shard_count) in
            [(None, 54), (Some(PartitionBucket { name: "photos".into(), layout }), 10)]
        {
            for max_count in [1, 3, 10, 1000] {
                let partitions = Partition::new(bucket.clone()).divide_by_shards(&map, max_count);
                assert_eq!(partitions.len(), max_count.min(shard_count));
                for position in &positions {
                    assert_eq!(partitions.iter().filter(|partition| partition.contains(position)).count(), 1);
                }
                for partition in partitions {
                    assert!(partition.find_next_range(&Position::default()).is_some());
                    assert_eq!(Partition::decode(&partition.encode()), Ok(partition));
                }
            }
        }
    }

    #[test]
    fn name_no_key_of_another_bucket() {
        let other_position = BucketLayout::new(BucketId(8), 1).locate_key("secret");
        let bucket = PartitionBucket { name: "photos".into(), layout: BucketLayout::new(BucketId(7), 1024) };
        let partitions =
            Partition::new(Some(bucket)).divide_by_shards(&build_map(vec![other_position]), 1000);
        assert_eq!(partitions.len(), 49);
        assert!(partitions.iter().all(|partition| partition.range.start.is_stripe_start()));
    }

    #[test]
    fn refuse_malformed_partitions() {
        let whole = Partition::new(None);
        let reversed = PositionRange { start: whole.range.end.clone(), end: whole.range.start.clone() };
        let bucket = PartitionBucket { name: "photos".into(), layout: BucketLayout::new(BucketId(1), 0) };
        for text in [
            String::new(),
            whole.encode()[1..].to_owned(),
            Partition { bucket: None, range: reversed }.encode(),
            Partition::new(Some(bucket)).encode(),
        ] {
            assert!(Partition::decode(&text).unwrap_err().message.starts_with("partition is"));
        }
    }
}
