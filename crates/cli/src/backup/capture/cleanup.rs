//! Deletes expired generations. It neither waits for the capture nor ends it, so each works while the other fails.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;

use super::generations::DEFAULT_HOLD_S;
use super::{BackupJob, RESTART_DELAY};
use crate::backup::hold::compute_renewal_interval;
use crate::backup::read_wall_clock;
use crate::output::print_notice;

impl BackupJob {
    pub(super) async fn delete_expired_generations_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(self.delete_expired_generations().await).await;
        }
    }

    /// Only logs a failure. Returns the delay before the next call.
    pub(super) async fn delete_expired_generations(&self) -> Duration {
        let mut duration_s = self.arguments.hold.unwrap_or(DEFAULT_HOLD_S);
        if self.is_coordinator()
            && let Err(error) = self.try_delete_generations(&mut duration_s).await
        {
            print_notice(format_args!("warning: {error:#}"));
        }
        compute_renewal_interval(duration_s).max(RESTART_DELAY)
    }

    /// Lowers `duration_s` to that of the shortest hold of the backup.
    async fn try_delete_generations(&self, duration_s: &mut u64) -> Result<()> {
        let plans = self.location.read_shares(|_| false).await?;
        let durations = plans.generations.iter().map(|generation| generation.plan.hold_duration_s);
        *duration_s = durations.filter(|&duration_s| duration_s > 0).fold(*duration_s, u64::min);
        let listing = self.list_holds().await?;
        if plans.generations.iter().rev().skip(1).all(|generation| generation.plan.is_held(&listing.holds)) {
            return Ok(());
        }
        // The holds of this cluster prove nothing about another backup.
        if self
            .location
            .read_identity()
            .await?
            .is_none_or(|stored| stored.backup_id != self.identity.backup_id)
        {
            return Ok(());
        }
        let (backup, now) = (self.location.read_backup().await?, listing.current_time.min(read_wall_clock()));
        for generation in backup.list_expired_generations(&listing.holds, now) {
            self.location.delete_generation(generation).await?;
        }
        for generation in backup.list_abandoned_scans(&listing.holds, now) {
            self.location.delete_scan(generation.number).await?;
        }
        Ok(())
    }
}
