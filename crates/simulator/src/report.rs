//! The result of a run.

use std::collections::BTreeMap;
use std::time::Duration;

/// Counts of faults and of other notable events, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(pub BTreeMap<&'static str, u64>);

impl Counters {
    pub fn add_count(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub fn add_counters(&mut self, other: &Counters) {
        other.0.iter().for_each(|(name, &count)| self.add_count(name, count));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunReport {
    /// The first violated invariant or guarantee, or the message of a panic.
    pub failure: Option<String>,
    pub simulated_time: Duration,
    pub faults: Counters,
    pub activity: Counters,
    /// Covers the time of every event and the bytes of every peer frame.
    pub digest: u64,
}
