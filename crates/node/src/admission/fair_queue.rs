//! Deficit round robin among buckets, and round robin among each bucket's shards.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use slotmap::{DefaultKey, SlotMap};
use zonemeta_protocol::{BucketId, Flow, ShardId};

/// The cost that a bucket may use per turn.
const QUANTUM: isize = 8;

/// One flow's items, as a linked list. Most flows hold one or two, so a buffer for each would be allocated
/// for nearly every item.
struct ShardQueue {
    shard_id: ShardId,
    first: DefaultKey,
    last: DefaultKey,
    /// Positive.
    item_count: usize,
}

struct BucketQueue {
    deficit: isize,
    /// Not empty. In order of service.
    shards: VecDeque<ShardQueue>,
}

struct Link<T> {
    item: T,
    next: Option<DefaultKey>,
}

pub(super) struct FairQueue<T> {
    links: SlotMap<DefaultKey, Link<T>>,
    buckets: FxHashMap<BucketId, BucketQueue>,
    /// The keys of `buckets`, in order of service.
    order: VecDeque<BucketId>,
}

impl<T> FairQueue<T> {
    pub fn new() -> FairQueue<T> {
        FairQueue { links: SlotMap::new(), buckets: FxHashMap::default(), order: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn push_item(&mut self, Flow { shard_id, bucket_id }: Flow, item: T) {
        let bucket = self.buckets.entry(bucket_id).or_insert_with(|| {
            self.order.push_back(bucket_id);
            BucketQueue { deficit: QUANTUM, shards: VecDeque::new() }
        });
        let key = self.links.insert(Link { item, next: None });
        match bucket.shards.iter_mut().find(|shard| shard.shard_id == shard_id) {
            Some(shard) => {
                self.links[std::mem::replace(&mut shard.last, key)].next = Some(key);
                shard.item_count += 1;
            }
            None => bucket.shards.push_back(ShardQueue { shard_id, first: key, last: key, item_count: 1 }),
        }
    }

    /// Returns the next item and its cost, which `get_cost` computes.
    pub fn pop_item(&mut self, get_cost: impl FnOnce(&T) -> usize) -> Option<(T, usize)> {
        let (bucket_id, bucket) = loop {
            let bucket_id = *self.order.front()?;
            let bucket = self.buckets.get_mut(&bucket_id).expect("order holds the keys of buckets");
            if bucket.deficit > 0 {
                break (bucket_id, bucket);
            }
            bucket.deficit += QUANTUM;
            self.order.rotate_left(1);
        };
        let shard = bucket.shards.pop_front().expect("a queued bucket has a shard");
        let Link { item, next } = self.links.remove(shard.first).expect("a queued shard has an item");
        let cost = get_cost(&item);
        bucket.deficit -= cost as isize;
        if let Some(first) = next {
            bucket.shards.push_back(ShardQueue { first, item_count: shard.item_count - 1, ..shard });
        } else if bucket.shards.is_empty() {
            self.buckets.remove(&bucket_id);
            self.order.pop_front();
        }
        Some((item, cost))
    }

    /// Iterates over the flows that have items, each with its oldest item and its item count.
    pub fn iter_flows(&self) -> impl Iterator<Item = (Flow, &T, usize)> {
        self.buckets.iter().flat_map(move |(&bucket_id, bucket)| {
            bucket.shards.iter().map(move |shard| {
                (
                    Flow { shard_id: shard.shard_id, bucket_id },
                    &self.links[shard.first].item,
                    shard.item_count,
                )
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::tests::build_flow;

    #[test]
    fn divide_cost_equally_among_buckets_and_then_among_shards() {
        let flows =
            [(build_flow(1, 1), 1), (build_flow(1, 2), 1), (build_flow(2, 1), 1), (build_flow(3, 1), 20)];
        let mut queue = FairQueue::new();
        for (flow_index, (flow, _)) in flows.into_iter().enumerate() {
            (0..1000).for_each(|_| queue.push_item(flow, flow_index));
        }
        let mut costs = [0; 4];
        while costs.iter().sum::<usize>() < 2400 {
            let (flow_index, cost) = queue.pop_item(|&flow_index| flows[flow_index].1).unwrap();
            costs[flow_index] += cost;
        }
        assert_eq!(costs, [400, 400, 800, 800]);
    }

    #[test]
    fn preserve_the_order_within_a_flow() {
        let mut queue = FairQueue::new();
        (0..100).for_each(|index| queue.push_item(build_flow(1, 1), index));
        assert!(std::iter::from_fn(|| queue.pop_item(|_| 3)).map(|(index, _)| index).eq(0..100));
        assert!(queue.is_empty() && queue.buckets.is_empty());
    }
}
