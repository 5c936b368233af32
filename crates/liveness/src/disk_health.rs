//! Detects the faults of this node's disk that leave its log fast.
//!
//! Write pressure on most nodes is an overload, which no failover or transfer relieves. It is a fault only while two
//! or more peers are without it: most of the live ones, or a quorum of each of this node's shards.

use std::time::Duration;

use zonemeta_protocol::MonotonicTime;

use crate::{DiskCondition, PeerView, ReadFault, ReadState, STALL_TIMEOUT};

/// From this pressure a leader paces its writes.
const PACING_PERCENT: u8 = 50;
/// Above this pressure a node admits fewer writes as a leader than it allows as a follower.
const SLOW_PERCENT: u8 = 75;
/// From this pressure a leader admits no write.
const REJECTING_PERCENT: u8 = 100;
/// Fewer peers are no quorum without this node.
const MIN_PEER_COUNT: usize = 2;
const MIN_SLOW_DURATION: Duration = Duration::from_secs(2);
/// A flush or a merge ends with several syncs, during which it writes nothing.
const ENGINE_STALL_TIMEOUT: Duration = STALL_TIMEOUT.saturating_mul(2);
/// An overload ends a stall only after a peer with the same fault has had the time to stall too.
const MIN_OVERLOAD_DURATION: Duration = ENGINE_STALL_TIMEOUT.saturating_add(STALL_TIMEOUT);
/// The disk stays slow for this long after its pressure has fallen below [`PACING_PERCENT`].
const PRESSURE_PENALTY: Duration = Duration::from_secs(10);
/// A follower reads nothing, so only the return of its leaders shows whether reads are fast again. Each failed return
/// doubles the penalty.
const MIN_READ_PENALTY: Duration = Duration::from_secs(60);
const MAX_READ_PENALTY: Duration = Duration::from_secs(960);
/// Reads that are still slow after this much of their penalty are a fault. An overload would have reached the peers too.
const MIN_READ_FAULT_DURATION: Duration = Duration::from_secs(3);

impl DiskCondition {
    pub fn is_rejecting_writes(&self) -> bool {
        self.write_pressure_percent >= REJECTING_PERCENT
    }
}

#[derive(Default)]
pub(crate) struct DiskHealth {
    /// Whether the engine accepts no write, and neither flushes nor merges.
    pub is_stalled: bool,
    /// Lasts until the end of the read penalty.
    pub read_fault: Option<ReadFault>,
    /// Whether a peer was slow at most [`MIN_READ_PENALTY`] before the read penalty started.
    follows_slow_peer: bool,
    peer_slow_at: Option<MonotonicTime>,
    is_behind: bool,
    are_reads_slow: bool,
    rejecting_since: Option<MonotonicTime>,
    /// Since when a running peer has rejected writes, and no majority of the live ones has accepted them.
    overload_since: Option<MonotonicTime>,
    behind_since: Option<MonotonicTime>,
    behind_until: MonotonicTime,
    read_penalty: Duration,
    read_penalty_started_at: MonotonicTime,
    read_penalty_until: MonotonicTime,
}

impl DiskHealth {
    /// Whether leaders should avoid the node.
    pub fn is_slow(&self) -> bool {
        self.is_behind || self.are_reads_slow
    }

    pub fn update_reads(&mut self, now: MonotonicTime, reads: ReadState, peers: &[PeerView]) {
        let are_slow = reads != ReadState::Fast;
        let live_peers = peers.iter().filter(|peer| peer.is_live);
        let slow_count = live_peers.clone().filter(|peer| peer.disk.is_slow).count();
        let live_count = live_peers.count();
        if slow_count > 0 {
            self.peer_slow_at = Some(now);
        }
        if slow_count == live_count {
            // The reads overload every disk. With a fast peer, ending the penalty would start transfers to this node.
            self.read_penalty_until = self.read_penalty_until.min(now);
        } else if are_slow && 2 * slow_count < live_count {
            if now >= self.read_penalty_until {
                let is_repeated = now - self.read_penalty_until < MAX_READ_PENALTY;
                self.read_penalty = (2 * u32::from(is_repeated) * self.read_penalty)
                    .clamp(MIN_READ_PENALTY, MAX_READ_PENALTY);
                (self.read_penalty_started_at, self.read_fault) = (now, None);
                self.follows_slow_peer = self.peer_slow_at.is_some_and(|time| now - time <= MIN_READ_PENALTY);
            }
            self.read_penalty_until = now + self.read_penalty;
            if now - self.read_penalty_started_at >= MIN_READ_FAULT_DURATION {
                let is_overload = reads == ReadState::Delayed && self.follows_slow_peer;
                let fault = if is_overload { ReadFault::Overload } else { ReadFault::Device };
                self.read_fault = self.read_fault.max(Some(fault));
            }
        }
        self.read_fault.take_if(|_| now >= self.read_penalty_until);
        self.are_reads_slow = are_slow || now < self.read_penalty_until;
    }

    pub fn update_pressure(
        &mut self,
        now: MonotonicTime,
        pressure_percent: u8,
        engine_idle_time: Duration,
        is_needed_for_quorum: bool,
        peers: &[PeerView],
    ) {
        let measure_duration = |since: &mut Option<MonotonicTime>, holds: bool| {
            *since = since.or(Some(now)).filter(|_| holds);
            now - since.unwrap_or(now)
        };
        let has_rejecting_peer =
            peers.iter().any(|peer| peer.is_echoing(now) && peer.disk.is_rejecting_writes());
        let is_overload = has_rejecting_peer && !are_peers_below(peers, REJECTING_PERCENT, 1);
        let overload_duration = measure_duration(&mut self.overload_since, is_overload);
        // A stall outlasts the node's peers, and needs none, or the planner would give an empty node new replicas.
        let is_fault = match self.is_stalled {
            // A burst on the peers would otherwise revive the node for long enough to release its standbys.
            true => overload_duration < MIN_OVERLOAD_DURATION,
            false if peers.is_empty() => true,
            // Two stalled nodes would leave their common shards without a quorum, even for reads.
            false if is_needed_for_quorum => {
                !has_rejecting_peer && are_peers_below(peers, REJECTING_PERCENT, MIN_PEER_COUNT)
            }
            false => {
                peers.iter().filter(|peer| peer.is_live && !peer.disk.is_rejecting_writes()).count()
                    >= MIN_PEER_COUNT
            }
        };
        let is_rejecting = pressure_percent >= REJECTING_PERCENT && is_fault;
        self.is_stalled = measure_duration(&mut self.rejecting_since, is_rejecting).min(engine_idle_time)
            >= ENGINE_STALL_TIMEOUT;
        let is_outlier =
            pressure_percent >= PACING_PERCENT && are_peers_below(peers, PACING_PERCENT, MIN_PEER_COUNT);
        let is_behind = is_outlier && pressure_percent > SLOW_PERCENT;
        if measure_duration(&mut self.behind_since, is_behind) >= MIN_SLOW_DURATION
            || is_outlier && now < self.behind_until
        {
            self.behind_until = now + PRESSURE_PENALTY;
        }
        self.is_behind = now < self.behind_until;
    }
}

fn are_peers_below(peers: &[PeerView], pressure_percent: u8, min_count: usize) -> bool {
    let live_peers = peers.iter().filter(|peer| peer.is_live);
    let count = live_peers.clone().filter(|peer| peer.disk.write_pressure_percent < pressure_percent).count();
    count >= min_count && 2 * count > live_peers.count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_read_fault_only_while_the_last_peer_stays_fast() {
        for (peer_slow_interval_s, expected) in [(u64::MAX, true), (3, false)] {
            let (mut health, mut has_reported_fault) = (DiskHealth::default(), false);
            let mut peers = [PeerView { is_live: true, ..PeerView::default() }];
            for time_s in 1..20 {
                peers[0].disk.is_slow = time_s % peer_slow_interval_s == 0;
                health.update_reads(
                    MonotonicTime::default() + Duration::from_secs(time_s),
                    ReadState::Delayed,
                    &peers,
                );
                has_reported_fault |= health.read_fault.is_some();
            }
            assert_eq!(has_reported_fault, expected, "peer_slow_interval_s={peer_slow_interval_s}");
            health.update_reads(MonotonicTime::default() + 2 * MAX_READ_PENALTY, ReadState::Fast, &peers);
            assert_eq!(health.read_fault, None);
        }
    }

    #[test]
    fn stall_without_peers_and_stay_stalled_beside_silent_ones() {
        let mut health = DiskHealth::default();
        for time_s in 1..20 {
            let peers = vec![PeerView::default(); time_s / 10];
            let now = MonotonicTime::default() + Duration::from_secs(time_s as u64);
            health.update_pressure(now, 125, Duration::MAX, true, &peers);
            assert_eq!(health.is_stalled, time_s > 3, "time_s={time_s}");
        }
    }

    #[test]
    fn end_stall_only_after_lasting_pressure_on_peers() {
        let mut health = DiskHealth::default();
        for time_s in 1..20 {
            let now = MonotonicTime::default() + Duration::from_secs(time_s);
            let mut peer = PeerView { is_live: true, echoed_at: now, ..PeerView::default() };
            peer.disk.write_pressure_percent = if matches!(time_s, 6..8 | 12..) { 125 } else { 0 };
            health.update_pressure(now, 125, Duration::MAX, true, &[peer.clone(), peer]);
            assert_eq!(health.is_stalled, (4..17).contains(&time_s), "time_s={time_s}");
        }
    }

    /// Half of the peers are in the node's own zone, and have the same fault.
    #[test]
    fn stall_beside_rejecting_peers_if_each_shard_has_another_quorum() {
        for is_needed in [false, true] {
            let mut health = DiskHealth::default();
            for time_s in 1..6 {
                let now = MonotonicTime::default() + Duration::from_secs(time_s);
                let peers = [125, 125, 0, 0].map(|write_pressure_percent| {
                    let disk = DiskCondition { write_pressure_percent, ..DiskCondition::default() };
                    PeerView { is_live: true, echoed_at: now, disk, ..PeerView::default() }
                });
                health.update_pressure(now, 125, Duration::MAX, is_needed, &peers);
            }
            assert_eq!(health.is_stalled, !is_needed);
        }
    }

    #[test]
    fn start_no_stall_while_running_peer_rejects_writes_too() {
        for (is_live, is_running, expected) in
            [(true, true, false), (false, true, false), (false, false, true)]
        {
            let mut peers = vec![PeerView { is_live: true, ..PeerView::default() }; 4];
            (peers[0].is_live, peers[0].disk.write_pressure_percent) = (is_live, 125);
            let mut health = DiskHealth::default();
            for time_s in 1..10 {
                let now = MonotonicTime::default() + Duration::from_secs(time_s);
                peers.iter_mut().skip(usize::from(!is_running)).for_each(|peer| peer.echoed_at = now);
                health.update_pressure(now, 125, Duration::MAX, true, &peers);
            }
            assert_eq!(health.is_stalled, expected, "is_live={is_live}, is_running={is_running}");
        }
    }
}
