//! Lets a node that is short of processor time hand some of its leaders to peers that are not.
//!
//! The planner balances a model of the load within tens of seconds, and not at all while a zone is down. A host that
//! is slower than that model would reject requests meanwhile, although the other voters of its shards have capacity.
//!
//! Each node publishes a level, and sheds the shards whose hash is below it. All nodes use the same hash, so a shard
//! that its other voters shed too stays where it is: leaders only move toward a lower level.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::ShardId;

use crate::{HEARTBEAT_INTERVAL, PeerView};

/// Each level sheds one shard in 16.
const SHARD_HASH_BITS: u32 = 4;
/// Only the difference from a peer's level moves leaders, and the peers' levels rise as they take them.
const MAX_SHEDDING_LEVEL: u8 = 14;
/// Long enough for a level's transfers to show in the load.
const PERIOD: Duration = Duration::from_millis(500);
const ROUNDS_PER_PERIOD: u32 = (PERIOD.as_millis() / HEARTBEAT_INTERVAL.as_millis()) as u32;
/// The level falls after this many periods in a row without overload.
const RECOVERY_PERIOD_COUNT: u32 = 16;
const PERIODS_PER_FURTHER_LEVEL: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessorCondition {
    /// For how many periods in a row some worker has limited its requests most of the time.
    pub overloaded_period_count: u8,
    pub shedding_level: u8,
}

impl ProcessorCondition {
    /// A single period may be the backlog of a stall.
    pub fn is_overloaded(self) -> bool {
        self.overloaded_period_count > 1
    }

    /// Whether another voter should lead `shard_id`, unless that one sheds it too.
    pub fn sheds_shard(self, shard_id: ShardId) -> bool {
        // A node's shard IDs may be an arithmetic progression, which one multiplication would not spread.
        let mix_bits = |value: u64| (value ^ value >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        mix_bits(mix_bits(!shard_id.0)) >> (u64::BITS - SHARD_HASH_BITS) < self.shedding_level.into()
    }
}

#[derive(Default)]
pub(crate) struct LeaderShedding {
    pub condition: ProcessorCondition,
    /// In the current period.
    round_count: u32,
    overloaded_round_count: u32,
    /// The level falls when this reaches [`RECOVERY_PERIOD_COUNT`].
    quiet_period_count: u32,
}

impl LeaderShedding {
    /// Call once per heartbeat round.
    pub fn record_round(&mut self, is_worker_overloaded: bool, peers: &[PeerView]) {
        self.overloaded_round_count += u32::from(is_worker_overloaded);
        self.round_count = (self.round_count + 1) % ROUNDS_PER_PERIOD;
        if self.round_count > 0 {
            return;
        }
        let is_overloaded = 2 * std::mem::take(&mut self.overloaded_round_count) > ROUNDS_PER_PERIOD;
        let condition = &mut self.condition;
        (condition.overloaded_period_count, self.quiet_period_count) = match is_overloaded {
            true => (condition.overloaded_period_count.saturating_add(1), 0),
            false => (0, self.quiet_period_count + 1),
        };
        if condition.is_overloaded() && has_spare_capacity(peers, condition.overloaded_period_count) {
            condition.shedding_level = MAX_SHEDDING_LEVEL.min(condition.shedding_level + 1);
        } else if self.quiet_period_count == RECOVERY_PERIOD_COUNT {
            condition.shedding_level = condition.shedding_level.saturating_sub(1);
            self.quiet_period_count -= PERIODS_PER_FURTHER_LEVEL;
        }
    }
}

/// While most peers have been overloaded for about as long as this node, a transfer would only pause its shard.
fn has_spare_capacity(peers: &[PeerView], overloaded_period_count: u8) -> bool {
    let live_peers = peers.iter().filter(|peer| peer.is_live);
    let has_capacity =
        |peer: &&PeerView| peer.processor.overloaded_period_count < overloaded_period_count / 2;
    2 * live_peers.clone().filter(has_capacity).count() >= live_peers.count().max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the level afterwards.
    fn run_periods(shedding: &mut LeaderShedding, period_count: u32, overloads: [bool; 2]) -> u8 {
        let [is_overloaded, is_peer_overloaded] = overloads;
        let processor = ProcessorCondition {
            overloaded_period_count: 20 * u8::from(is_peer_overloaded),
            shedding_level: 0,
        };
        let peers = [PeerView { is_live: true, processor, ..PeerView::default() }, PeerView::default()];
        (0..period_count * ROUNDS_PER_PERIOD).for_each(|_| shedding.record_round(is_overloaded, &peers));
        shedding.condition.shedding_level
    }

    #[test]
    fn shed_nothing_after_a_stall_or_while_the_peers_are_overloaded() {
        let mut shedding = LeaderShedding::default();
        assert_eq!(run_periods(&mut shedding, 1, [true, false]), 0);
        assert_eq!(run_periods(&mut shedding, 20, [true, true]), 0);
        // The peer's overloads are now much shorter than this node's.
        assert_eq!(run_periods(&mut shedding, 22, [true, true]), 2);
    }

    #[test]
    fn raise_the_level_quickly_and_lower_it_slowly() {
        let mut shedding = LeaderShedding::default();
        assert_eq!(run_periods(&mut shedding, 4, [true, false]), 3);
        assert_eq!(run_periods(&mut shedding, RECOVERY_PERIOD_COUNT, [false, false]), 2);
        assert_eq!(run_periods(&mut shedding, 100, [true, false]), MAX_SHEDDING_LEVEL);
        assert_eq!(run_periods(&mut shedding, 5 * RECOVERY_PERIOD_COUNT, [false, true]), 0);
    }

    #[test]
    fn shed_a_proportional_share_of_any_progression() {
        let condition = ProcessorCondition { overloaded_period_count: 0, shedding_level: 4 };
        for step in [1, 3, 9, 60, 600, 610] {
            let shed_count = (1..=256).filter(|index| condition.sheds_shard(ShardId(index * step))).count();
            assert!((40..=88).contains(&shed_count), "{shed_count} of 256 shards with step {step}");
        }
    }
}
