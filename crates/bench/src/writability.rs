//! Derives from the probe writes when every shard accepted writes again. Times are seconds from time 0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zonemeta_protocol::ShardId;

/// The length of a report's `shard_outages`.
const MAX_SHARD_OUTAGE_COUNT: usize = 100;
/// Bounds the memory of a long run.
const MAX_FAILURE_COUNT_PER_SHARD: usize = 1000;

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
    /// In order of `sent_s`.
    failures: Vec<FailedProbe>,
}

pub struct FailedProbe {
    /// When the probe was submitted to its client.
    pub sent_s: f64,
    pub error: String,
    /// Whether the client has not contacted the shard.
    pub is_unsent: bool,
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

/// An outage with what its probes' client reported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardOutage {
    pub shard_id: ShardId,
    #[serde(flatten)]
    pub outage: Outage,
    /// The part of the outage in which the client did not send the probes.
    pub unsent_s: f64,
    /// The number of probes that were sent during the outage and failed, by error.
    pub error_counts: BTreeMap<String, usize>,
}

impl ShardOutage {
    /// Keeps the longest `outages`, longest first.
    pub fn retain_longest(outages: &mut Vec<ShardOutage>) {
        outages.sort_by(|first, second| second.outage.length_s.total_cmp(&first.outage.length_s));
        outages.truncate(MAX_SHARD_OUTAGE_COUNT);
    }
}

impl ShardProbes {
    /// A shard that never recovers waits until `end_s`.
    fn iter_outages(&self, end_s: f64) -> impl Iterator<Item = Outage> {
        let mut previous_s = self.start_s;
        let probes = self.probes.iter().copied().chain([(f64::INFINITY, self.end_s.unwrap_or(end_s))]);
        probes.filter_map(move |(sent_s, acknowledged_s)| {
            let start_s = (sent_s > previous_s).then(|| std::mem::replace(&mut previous_s, sent_s))?;
            Some(Outage { start_s, length_s: acknowledged_s - start_s })
        })
    }

    fn select_failures(&self, outage: Outage) -> &[FailedProbe] {
        let [start_index, end_index] = [outage.start_s, outage.start_s + outage.length_s.max(0.0)]
            .map(|time_s| self.failures.partition_point(|probe| probe.sent_s < time_s));
        &self.failures[start_index..end_index]
    }

    /// Each failed probe, and the acknowledged one before them, stands for an equal part of `outage`.
    fn compute_unsent_s(&self, outage: Outage) -> f64 {
        let failures = self.select_failures(outage);
        let unsent_count = failures.iter().filter(|probe| probe.is_unsent).count();
        outage.length_s * unsent_count as f64 / (failures.len() + 1) as f64
    }

    fn count_errors(&self, outage: Outage) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for probe in self.select_failures(outage) {
            *counts.entry(probe.error.clone()).or_default() += 1;
        }
        counts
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
                failures: Vec::new(),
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

    pub fn record_failure(&mut self, shard_id: ShardId, probe: FailedProbe) {
        let failures = &mut self.shards.get_mut(&shard_id).expect("the shard is probed").failures;
        if failures.len() < MAX_FAILURE_COUNT_PER_SHARD {
            failures.insert(failures.partition_point(|other| other.sent_s <= probe.sent_s), probe);
        }
    }

    /// Returns the longest outage of any shard that starts in each second before `end_s`. It needs no fault times.
    pub fn list_longest_outages(&self, end_s: f64) -> Vec<Outage> {
        let mut longest = vec![Outage::default(); end_s.ceil() as usize];
        for outage in self.shards.values().flat_map(|shard| shard.iter_outages(end_s)) {
            if let Some(entry) = longest.get_mut(outage.start_s as usize) {
                *entry = Outage::find_longest([*entry, outage]);
            }
        }
        longest
    }

    /// Returns the longest outages of all, longest first.
    pub fn list_shard_outages(&self, end_s: f64) -> Vec<ShardOutage> {
        let mut longest = Vec::new();
        for (&shard_id, shard) in &self.shards {
            let build_entry = |outage| ShardOutage {
                shard_id,
                outage,
                unsent_s: shard.compute_unsent_s(outage),
                error_counts: BTreeMap::new(),
            };
            longest.extend(shard.iter_outages(end_s).map(build_entry));
            ShardOutage::retain_longest(&mut longest);
        }
        for entry in &mut longest {
            entry.error_counts = self.shards[&entry.shard_id].count_errors(entry.outage);
        }
        longest
    }

    /// Returns the longest outage of any shard, each without its [`ShardOutage::unsent_s`].
    pub fn find_longest_sent_outage_s(&self, end_s: f64) -> f64 {
        let lengths_s = self.shards.values().flat_map(|shard| {
            shard.iter_outages(end_s).map(|outage| outage.length_s - shard.compute_unsent_s(outage))
        });
        lengths_s.fold(0.0, f64::max)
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
