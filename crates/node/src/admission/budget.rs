//! A quantity that requests in progress hold, shared fairly once it is exhausted.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{BucketId, Flow, ShardId};

#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub flow: Flow,
    /// Positive.
    pub amount: usize,
}

/// The maps have an entry only while its amount is positive.
#[derive(Default)]
pub(crate) struct Budget {
    total: usize,
    buckets: FxHashMap<BucketId, usize>,
    shards: FxHashMap<ShardId, usize>,
}

impl Budget {
    pub fn get_total(&self) -> usize {
        self.total
    }

    pub fn get_bucket_usage(&self, bucket_id: BucketId) -> usize {
        self.buckets.get(&bucket_id).copied().unwrap_or(0)
    }

    /// Any flow may use the budget up to `limit`. From there to twice `limit`, only a flow whose bucket or
    /// shard holds less than an equal share may. One condition alone would not do: a flooded bucket raises
    /// the usage of all of its shards, and a stalled shard that of all of its buckets.
    pub fn has_capacity(&self, flow: Flow, limit: usize) -> bool {
        self.total < limit
            || (self.total < 2 * limit
                && (is_below_share(&self.buckets, flow.bucket_id, limit)
                    || is_below_share(&self.shards, flow.shard_id, limit)))
    }

    /// Whether the flow's bucket holds less than an equal share of `limit`, among at most `max_bucket_count`.
    pub fn is_light_bucket(&self, flow: Flow, limit: usize, max_bucket_count: usize) -> bool {
        self.buckets.len() <= max_bucket_count && is_below_share(&self.buckets, flow.bucket_id, limit)
    }

    pub fn add_charge(&mut self, Charge { flow, amount }: Charge) {
        self.total += amount;
        *self.buckets.entry(flow.bucket_id).or_default() += amount;
        *self.shards.entry(flow.shard_id).or_default() += amount;
    }

    pub fn release_charge(&mut self, Charge { flow, amount }: Charge) {
        self.total -= amount;
        subtract_usage(&mut self.buckets, flow.bucket_id, amount);
        subtract_usage(&mut self.shards, flow.shard_id, amount);
    }
}

fn is_below_share<K: Hash + Eq>(usages: &FxHashMap<K, usize>, key: K, limit: usize) -> bool {
    usages.get(&key).is_none_or(|usage| usage * usages.len() < limit)
}

fn subtract_usage<K: Hash + Eq>(usages: &mut FxHashMap<K, usize>, key: K, amount: usize) {
    let Entry::Occupied(mut usage) = usages.entry(key) else { unreachable!("a charge is released once") };
    *usage.get_mut() -= amount;
    if *usage.get() == 0 {
        usage.remove();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::tests::build_flow;

    const LIMIT: usize = 1000;

    /// Adds charges of 1 to `flows` in turn until none is admitted.
    fn exhaust_budget(budget: &mut Budget, flows: &[Flow]) {
        while flows.iter().any(|&flow| budget.has_capacity(flow, LIMIT)) {
            for &flow in flows {
                if budget.has_capacity(flow, LIMIT) {
                    budget.add_charge(Charge { flow, amount: 1 });
                }
            }
        }
    }

    #[test]
    fn admit_other_buckets_of_a_flooded_shard() {
        let mut budget = Budget::default();
        exhaust_budget(&mut budget, &[build_flow(1, 1), build_flow(1, 2)]);
        assert_eq!(budget.get_total(), LIMIT);
        exhaust_budget(&mut budget, &[build_flow(2, 1)]);
        assert_eq!(budget.buckets[&BucketId(2)], LIMIT / 2);
    }

    #[test]
    fn admit_other_shards_of_the_buckets_of_a_stalled_shard() {
        let mut budget = Budget::default();
        exhaust_budget(&mut budget, &[build_flow(1, 1), build_flow(2, 1)]);
        exhaust_budget(&mut budget, &[build_flow(1, 2)]);
        assert_eq!(budget.shards[&ShardId(2)], LIMIT / 2);
    }

    #[test]
    fn bound_the_total_whatever_the_number_of_flows() {
        let mut budget = Budget::default();
        (0..5000).for_each(|index| exhaust_budget(&mut budget, &[build_flow(index, index.into())]));
        assert_eq!(budget.get_total(), 2 * LIMIT);
    }

    #[test]
    fn forget_released_flows() {
        let (mut budget, charge) = (Budget::default(), Charge { flow: build_flow(1, 1), amount: 5 });
        budget.add_charge(charge);
        budget.release_charge(charge);
        assert!(budget.total == 0 && budget.buckets.is_empty() && budget.shards.is_empty());
    }
}
