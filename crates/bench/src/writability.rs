//! Derives from the probe writes when every shard accepted writes again.

/// The acknowledged probes of each shard. Times are seconds from time 0.
pub struct ProbeLog {
    /// `(sent_s, acknowledged_s)`, in order of acknowledgement.
    shards: Vec<Vec<(f64, f64)>>,
}

impl ProbeLog {
    pub fn new(shard_count: usize) -> ProbeLog {
        ProbeLog { shards: vec![Vec::new(); shard_count] }
    }

    pub fn record_acknowledgement(&mut self, shard_index: usize, sent_s: f64, acknowledged_s: f64) {
        let probes = &mut self.shards[shard_index];
        let position = probes.partition_point(|&(_, other_s)| other_s <= acknowledged_s);
        probes.insert(position, (sent_s, acknowledged_s));
    }

    /// Returns the start and the length of the longest wait for [`ProbeLog::find_writable_time_s`] over all
    /// start times. It needs no fault times. A shard that never recovers waits until `end_s`.
    pub fn find_longest_outage_s(&self, end_s: f64) -> (f64, f64) {
        let mut longest = (0.0, 0.0);
        for probes in &self.shards {
            let mut latest_sent_s = 0.0;
            for &(sent_s, acknowledged_s) in probes.iter().chain([&(f64::INFINITY, end_s)]) {
                if sent_s > latest_sent_s {
                    if acknowledged_s - latest_sent_s > longest.1 {
                        longest = (latest_sent_s, acknowledged_s - latest_sent_s);
                    }
                    latest_sent_s = sent_s;
                }
            }
        }
        longest
    }

    /// Returns the time by which every shard had acknowledged a probe that was sent after `time_s`, or `None`
    /// if one never did.
    pub fn find_writable_time_s(&self, time_s: f64) -> Option<f64> {
        self.shards.iter().try_fold(time_s, |latest_s, probes| {
            let start = probes.partition_point(|&(_, acknowledged_s)| acknowledged_s < time_s);
            let &(_, acknowledged_s) = probes[start..].iter().find(|&&(sent_s, _)| sent_s > time_s)?;
            Some(latest_s.max(acknowledged_s))
        })
    }
}
