//! Finds a key in each shard for the probe writes.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketId, BucketLayout, ClusterMap, Operation, Position, PositionRange, ShardDescriptor, ShardId,
    decode_key, limits,
};

use crate::share::Share;

/// A given stripe gets none of this many candidate keys per stripe with probability e^-16.
const CANDIDATES_PER_STRIPE: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeKey {
    pub bucket: String,
    pub key: String,
    pub position: Position,
}

impl ProbeKey {
    pub fn build_get(&self) -> Operation {
        Operation::GetObject { bucket: self.bucket.clone(), key: self.key.clone() }
    }
}

/// Assigns each shard to one process, and keeps a key in each shard of this process.
pub struct ProbeKeys {
    share: Share,
    /// Each run on the same disks has its own keys.
    pub run_index: usize,
    /// The buckets that probes may write to.
    buckets: BTreeMap<BucketId, (String, BucketLayout)>,
    /// One probe bucket for each slot that has a stripe of one.
    probe_slots: BTreeMap<u16, BucketId>,
    pub current: BTreeMap<ShardId, ProbeKey>,
    /// Keys that a split has moved to another shard.
    retired: Vec<ProbeKey>,
    /// This process's shards that contain no key of a known bucket.
    pub unprobed_shard_count: usize,
}

impl ProbeKeys {
    pub fn new(share: Share) -> ProbeKeys {
        let (buckets, probe_slots, current, retired) = Default::default();
        ProbeKeys { share, run_index: 0, buckets, probe_slots, current, retired, unprobed_shard_count: 0 }
    }

    /// A workload's bucket is used only for a shard without a stripe of a probe bucket.
    pub fn add_workload_bucket(&mut self, name: String, layout: BucketLayout) {
        self.buckets.insert(layout.bucket_id, (name, layout));
    }

    pub fn add_probe_bucket(&mut self, name: String, layout: BucketLayout) {
        let slots = (0..layout.stripe_count).map(|index| (layout.get_slot(index), layout.bucket_id));
        self.probe_slots.extend(slots);
        self.add_workload_bucket(name, layout);
    }

    /// Returns whether each shard of `map` that spans several slots has a stripe of a probe bucket.
    pub fn has_enough_probe_buckets(&self, map: &ClusterMap) -> bool {
        map.shards.iter().all(|shard| {
            let [start, end] = [&shard.range.start, &shard.range.end].map(get_slot);
            end.saturating_sub(start) < 3 || self.probe_slots.range(start + 1..end).next().is_some()
        })
    }

    /// Iterates over every key that was ever selected.
    pub fn iter_keys(&self) -> impl Iterator<Item = &ProbeKey> {
        self.current.values().chain(&self.retired)
    }

    /// Selects a key for each of this process's shards that is new, or that has lost its key to a split.
    pub fn follow_map(&mut self, map: &ClusterMap) {
        self.unprobed_shard_count = 0;
        for shard in &map.shards {
            if self.current.get(&shard.id).is_some_and(|key| shard.range.contains(&key.position)) {
                continue;
            }
            self.retired.extend(self.current.remove(&shard.id));
            let mut stripes = self.list_stripes(&shard.range);
            if !self.owns_shard(shard, stripes.first()) {
                continue;
            }
            stripes.retain(|(_, first_key)| self.may_write(first_key));
            let mut stripes = stripes.into_iter().chain(self.iter_buckets_with_stripe(&shard.range));
            let key = stripes.find_map(|(id, first_key)| self.search_key(id, &first_key, &shard.range));
            drop(stripes);
            match key {
                Some(key) => _ = self.current.insert(shard.id, key),
                None => self.unprobed_shard_count += 1,
            }
        }
    }

    fn owns_shard(&self, shard: &ShardDescriptor, stripe: Option<&(BucketId, String)>) -> bool {
        match stripe.and_then(|(_, first_key)| self.share.find_key_owner(first_key)) {
            Some(process_index) => process_index == self.share.process_index,
            None => self.share.owns_number(shard.id.0),
        }
    }

    /// Another process's listings must not show a key that its history lacks.
    fn may_write(&self, key: &str) -> bool {
        self.share.find_key_owner(key).is_none_or(|process_index| process_index == self.share.process_index)
    }

    /// Returns buckets that may have keys in `range`, best first, each with a lower bound on those keys.
    fn list_stripes(&self, range: &PositionRange) -> Vec<(BucketId, String)> {
        let inner_slots = get_slot(&range.start).saturating_add(1)..;
        let probe_bucket = self.probe_slots.range(inner_slots).next();
        let probe_bucket = probe_bucket.filter(|(slot, _)| **slot < get_slot(&range.end));
        let first = range.start.split().and_then(|(_, id, key)| Some((id, decode_key(key)?)));
        let last = range.end.split().map(|(_, id, _)| (id, String::new()));
        let stripes = probe_bucket.map(|(_, id)| (*id, String::new())).into_iter().chain(first).chain(last);
        stripes.filter(|(id, _)| self.buckets.contains_key(id)).collect()
    }

    /// The fallback for a shard of so few slots that no probe bucket has a stripe in it.
    fn iter_buckets_with_stripe(&self, range: &PositionRange) -> impl Iterator<Item = (BucketId, String)> {
        let slots = get_slot(&range.start)..=get_slot(&range.end);
        let has_stripe = move |layout: &BucketLayout| {
            (0..layout.stripe_count).any(|index| slots.contains(&layout.get_slot(index)))
        };
        self.buckets
            .iter()
            .filter(move |(_, (_, layout))| has_stripe(layout))
            .map(|(&id, _)| (id, String::new()))
    }

    /// The candidates sort directly after `first_key`, because no workload key has a control character.
    fn search_key(&self, bucket_id: BucketId, first_key: &str, range: &PositionRange) -> Option<ProbeKey> {
        let (bucket, layout) = &self.buckets[&bucket_id];
        let candidate_count = CANDIDATES_PER_STRIPE * usize::from(layout.stripe_count);
        (self.run_index * candidate_count..).take(candidate_count).find_map(|index| {
            let key = format!("{first_key}\u{1}probe-{}-{index}", self.share.process_index);
            let position = layout.locate_key(&key);
            (range.contains(&position) && key.len() <= limits::MAX_KEY_BYTES).then(|| ProbeKey {
                bucket: bucket.clone(),
                key,
                position,
            })
        })
    }
}

fn get_slot(position: &Position) -> u16 {
    position.split().map_or(0, |(slot, ..)| slot)
}
