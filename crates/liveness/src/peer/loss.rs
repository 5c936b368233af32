//! Counts the heartbeats from one peer that the network lost.

/// Of 128 heartbeats. A loss of 20% takes 26 and one of 40% takes 51, with standard deviations of 4.5 and 5.5.
const HEAVY_LOSS_START_COUNT: u32 = 40;
const HEAVY_LOSS_END_COUNT: u32 = 30;

pub(super) fn is_loss_heavy(loss_count: u32, was_heavy: bool) -> bool {
    loss_count >= if was_heavy { HEAVY_LOSS_END_COUNT } else { HEAVY_LOSS_START_COUNT }
}

/// The peer's last 128 heartbeats, which span 6.4 s.
#[derive(Default)]
pub(super) struct LossWindow {
    /// `None` before the first heartbeat of an incarnation.
    latest_round: Option<u64>,
    /// Bit `n` is set if round `latest_round - n` has not arrived.
    missing_rounds: u128,
}

impl LossWindow {
    pub fn record_arrival(&mut self, round: u64) {
        let latest_round = *self.latest_round.get_or_insert(round);
        let distance = u32::try_from(round.abs_diff(latest_round)).unwrap_or(u32::MAX);
        if round > latest_round {
            self.latest_round = Some(round);
            self.missing_rounds = !((!self.missing_rounds).unbounded_shl(distance) | 1);
        } else {
            self.missing_rounds &= !1_u128.unbounded_shl(distance);
        }
    }

    pub fn count_losses(&self) -> u32 {
        self.missing_rounds.count_ones()
    }

    /// Covers the last 64 heartbeats. Consecutive lost ones are one gap, so an outage counts once however long it was.
    pub fn count_gaps(&self) -> u8 {
        ((self.missing_rounds & !(self.missing_rounds << 1)) as u64).count_ones() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_gaps(rounds: impl IntoIterator<Item = u64>) -> u8 {
        let mut window = LossWindow::default();
        rounds.into_iter().for_each(|round| window.record_arrival(round));
        window.count_gaps()
    }

    #[test]
    fn count_each_run_of_lost_heartbeats_once() {
        assert_eq!(count_gaps([7, 9, 10, 20, 22]), 3);
        assert_eq!(count_gaps([7, 9, u64::MAX]), 1);
    }

    #[test]
    fn count_no_gap_for_reordered_duplicated_or_old_heartbeats() {
        assert_eq!(count_gaps([100, 102, 101, 101, 103, 1]), 0);
        assert_eq!(count_gaps([1].into_iter().chain(3..67)), 0);
    }
}
