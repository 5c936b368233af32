//! Starts and deletes generations. Any process may do either, and the first plan of a number wins.

use anyhow::Result;
use zonemeta_backup::{Backup, Generation, Plan, format_plan_name};
use zonemeta_client::Options;
use zonemeta_protocol::{
    CreateGarbageHold, ErrorCode, GarbageHold, HoldKind, MAX_PARTITION_COUNT, Timestamp,
};

use super::BackupJob;
use crate::backup::floors::fetch_export_floor;
use crate::backup::hold::request_hold;
use crate::backup::repeat_request;

const DEFAULT_HOLD_S: u64 = 86_400;

impl BackupJob {
    /// It is due a little early, so that the processes of a job with the same period all start the next scan.
    pub(super) fn is_scan_due(&self, plan: &Plan, now: Timestamp) -> bool {
        now.0
            >= plan.started_at.0
                + self.arguments.scan_interval.unwrap_or(plan.hold_duration_s) * 1000 * 15 / 16
    }

    /// Returns the backup, whose last generation is the one to write.
    pub(super) async fn prepare_generation(&self, broken_number: Option<u64>) -> Result<Backup> {
        let mut backup = self.location.read_backup().await?;
        let now = self.list_holds().await?.current_time;
        let latest = backup.generations.last();
        let duration_s = self
            .arguments
            .hold
            .or(latest.map(|latest| latest.plan.hold_duration_s))
            .unwrap_or(DEFAULT_HOLD_S);
        let is_first_call = !self.has_started.replace(true);
        let previous_end = match latest {
            Some(latest) if Some(latest.number) != broken_number => {
                let has_other_hold = is_first_call && duration_s != latest.plan.hold_duration_s;
                if !(latest.is_complete() && (has_other_hold || self.is_scan_due(&latest.plan, now))) {
                    return Ok(backup);
                }
                // Without the hold, the shards have no changes that continue it.
                latest.find_resolved_time().filter(|_| now < backup.compute_restorable_until(&latest.plan))
            }
            _ => None,
        };
        let number = latest.map_or(1, |latest| latest.number + 1);
        let plan = Plan { previous_end, ..self.build_plan(number, duration_s).await? };
        let plan = self.location.create_document(&format_plan_name(number), plan).await?;
        backup
            .generations
            .push(self.location.read_generation(number).await?.unwrap_or(Generation::new(number, plan)));
        Ok(backup)
    }

    /// Returns once every shard logs all changes, and holds its garbage.
    async fn build_plan(&self, number: u64, duration_s: u64) -> Result<Plan> {
        let (hold, restorable_until) = self.create_hold(number, duration_s).await?;
        let list_partitions = async || self.client.list_partitions(None, MAX_PARTITION_COUNT as u64).await;
        let fetch_floor =
            async || fetch_export_floor(&self.session, Options::with_timeout(self.timeout)).await;
        let partitions = repeat_request(self.timeout, list_partitions).await?;
        Ok(Plan {
            hold_id: hold.hold_id,
            hold_name: hold.name,
            hold_duration_s: duration_s,
            restorable_until,
            started_at: self.list_holds().await?.current_time,
            previous_end: None,
            version_floor: repeat_request(self.timeout, fetch_floor).await?,
            shares: Plan::divide_partitions(&partitions, self.arguments.processes.process_count),
        })
    }

    /// Processes that start together get one hold, because they choose the same name.
    async fn create_hold(&self, number: u64, duration_s: u64) -> Result<(GarbageHold, Timestamp)> {
        let mut name = format!("backup-{}-{number}", self.backup_id);
        loop {
            let request = CreateGarbageHold {
                name: name.clone(),
                duration_s,
                buckets: Vec::new(),
                kind: HoldKind::Backup,
            };
            match request_hold(self.timeout, async || self.client.create_garbage_hold(request.clone()).await)
                .await
            {
                // A failed attempt had another duration, or preceded a recovery.
                Err(error) if error.code == ErrorCode::PreconditionFailed => name.push('_'),
                result => return Ok(result?),
            }
        }
    }

    /// Keeps the last complete generation, which `--assume-bytes-exist` can restore.
    pub(super) async fn delete_expired_generations(
        &self,
        backup: &mut Backup,
        holds: &[GarbageHold],
    ) -> Result<()> {
        while let [oldest, later @ ..] = &backup.generations[..]
            && later.iter().any(Generation::is_complete)
            && holds.iter().all(|hold| hold.hold_id != oldest.plan.hold_id)
        {
            self.location.delete_generation(oldest).await?;
            backup.generations.remove(0);
        }
        Ok(())
    }
}
