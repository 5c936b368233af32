//! Counts the heartbeats from one peer that the network lost.

/// The peer's last 64 heartbeats, which span 3.2 s.
#[derive(Default)]
pub(super) struct LossWindow {
    /// `None` before the first heartbeat of an incarnation.
    latest_round: Option<u64>,
    /// Bit `n` is set if round `latest_round - n` has not arrived.
    missing_rounds: u64,
}

impl LossWindow {
    pub fn record_arrival(&mut self, round: u64) {
        let latest_round = *self.latest_round.get_or_insert(round);
        let distance = u32::try_from(round.abs_diff(latest_round)).unwrap_or(u32::MAX);
        if round > latest_round {
            self.latest_round = Some(round);
            self.missing_rounds = !((!self.missing_rounds).unbounded_shl(distance) | 1);
        } else {
            self.missing_rounds &= !1_u64.unbounded_shl(distance);
        }
    }

    /// Consecutive lost heartbeats are one gap, so an outage counts once however long it was.
    pub fn count_gaps(&self) -> u8 {
        (self.missing_rounds & !(self.missing_rounds << 1)).count_ones() as u8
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
