//! Derives from the probe writes when every shard accepted writes again. Times are seconds from time 0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_protocol::ShardId;

/// The acknowledged probes of each shard.
#[derive(Default)]
pub struct ProbeLog {
    shards: BTreeMap<ShardId, ShardProbes>,
}

struct ShardProbes {
    /// Later than 0 for the child of a split.
    start_s: f64,
    /// Set if another process has taken the shard over.
    end_s: Option<f64>,
    /// `(sent_s, acknowledged_s)`, in order of acknowledgement.
    probes: Vec<(f64, f64)>,
}

/// The time from one acknowledged probe's submission to the first acknowledgement of a newer probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub start_s: f64,
    pub length_s: f64,
}

impl Outage {
    /// Returns the first of the longest `outages`.
    pub fn find_longest(outages: impl IntoIterator<Item = Outage>) -> Outage {
        let select_longer =
            |first: Outage, second: Outage| if second.length_s > first.length_s { second } else { first };
        outages.into_iter().fold(Outage::default(), select_longer)
    }
}

impl ProbeLog {
    /// Records which shards are probed from `time_s` on.
    pub fn set_probed_shards(&mut self, shard_ids: impl Iterator<Item = ShardId>, time_s: f64) {
        let shard_ids: BTreeSet<ShardId> = shard_ids.collect();
        for &shard_id in &shard_ids {
            self.shards.entry(shard_id).or_insert(ShardProbes {
                start_s: time_s,
                end_s: None,
                probes: Vec::new(),
            });
        }
        for (_, shard) in self.shards.iter_mut().filter(|(shard_id, _)| !shard_ids.contains(shard_id)) {
            shard.end_s.get_or_insert(time_s);
        }
    }

    pub fn record_acknowledgement(&mut self, shard_id: ShardId, sent_s: f64, acknowledged_s: f64) {
        let probes = &mut self.shards.get_mut(&shard_id).expect("the shard is probed").probes;
        let index = probes.partition_point(|&(_, other_s)| other_s <= acknowledged_s);
        probes.insert(index, (sent_s, acknowledged_s));
    }

    /// Returns the longest outage of any shard that starts in each second. It needs no fault times. A shard
    /// that never recovers waits until `end_s`.
    pub fn list_longest_outages(&self, end_s: f64) -> Vec<Outage> {
        let mut longest = vec![Outage::default(); end_s.ceil() as usize];
        for shard in self.shards.values() {
            let mut start_s = shard.start_s;
            for &(sent_s, acknowledged_s) in
                shard.probes.iter().chain([&(f64::INFINITY, shard.end_s.unwrap_or(end_s))])
            {
                if sent_s > start_s {
                    if let Some(entry) = longest.get_mut(start_s as usize) {
                        *entry = Outage::find_longest([
                            *entry,
                            Outage { start_s, length_s: acknowledged_s - start_s },
                        ]);
                    }
                    start_s = sent_s;
                }
            }
        }
        longest
    }

    /// Returns the time by which every shard that was probed at `time_s` had acknowledged a probe that was sent
    /// after it, or `None` if one never did.
    pub fn find_writable_time_s(&self, time_s: f64) -> Option<f64> {
        let is_probed =
            |shard: &&ShardProbes| shard.start_s <= time_s && shard.end_s.is_none_or(|end_s| end_s > time_s);
        self.shards.values().filter(is_probed).try_fold(time_s, |latest_s, ShardProbes { probes, .. }| {
            let start = probes.partition_point(|&(_, acknowledged_s)| acknowledged_s < time_s);
            let &(_, acknowledged_s) = probes[start..].iter().find(|&&(sent_s, _)| sent_s > time_s)?;
            Some(latest_s.max(acknowledged_s))
        })
    }
}
