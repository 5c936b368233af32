//! Starts generations. Any process may, and the first plan of a number wins.

use std::time::Instant;

use anyhow::Result;
use zonemeta_backup::{Backup, Generation, Plan};
use zonemeta_client::Options;
use zonemeta_protocol::{
    CreateGarbageHold, Error, ErrorCode, GarbageHold, HoldKind, MAX_PARTITION_COUNT, Timestamp,
};

use super::{BackupJob, RESTART_DELAY};
use crate::backup::floors::fetch_export_floor;
use crate::backup::hold::request_hold;
use crate::backup::{get_error_code, repeat_request};
use crate::output::print_notice;

pub(super) const DEFAULT_HOLD_S: u64 = 86_400;
/// A smaller step only delays the next scan by as much.
const MAX_CLOCK_STEP_MS: u64 = 60_000;

impl BackupJob {
    /// It is due a little early, so that the processes of a job with the same period all start the next scan.
    /// A start in the future is from a clock that has since been corrected.
    pub(super) fn is_scan_due(&self, plan: &Plan, now: Timestamp) -> bool {
        let interval_ms = self.arguments.scan_interval.unwrap_or(plan.hold_duration_s) * 1000 * 15 / 16;
        now.0 >= plan.started_at.0 + interval_ms || now.0 + MAX_CLOCK_STEP_MS < plan.started_at.0
    }

    /// Returns the backup, whose last generation is the one to write. It has only the manifests of this process's shares.
    pub(super) async fn prepare_generation(&self, broken_number: Option<u64>) -> Result<Backup> {
        self.location.keep_identity(&self.identity).await?;
        if !self.has_started.get() {
            self.location.check_conditional_puts(&self.identity).await?;
        }
        loop {
            let own_backup = self.location.read_shares(|index| self.owns_share(index)).await?;
            let (latest, now) = (own_backup.generations.last(), self.list_holds().await?.current_time);
            let is_broken = latest.is_some_and(|latest| Some(latest.number) == broken_number);
            let is_replaced =
                |latest: &Generation| self.needs_other_hold(&latest.plan) || latest.damage.is_some();
            let (mut previous_end, mut previous_hold_id) = (None, None);
            if let Some(latest) = latest.filter(|_| !is_broken) {
                let needs_all_shares = is_replaced(latest) || self.is_scan_due(&latest.plan, now);
                if needs_all_shares
                    && !self.reads_all_shares()
                    && self.wait_for_plan(latest.number + 1).await?
                {
                    continue;
                }
                let backup =
                    if needs_all_shares { self.location.read_backup().await? } else { Backup::default() };
                let Some(latest) = backup
                    .generations
                    .last()
                    .filter(|last| last.number == latest.number && (is_replaced(last) || last.is_complete()))
                else {
                    self.has_started.set(true);
                    return Ok(own_backup);
                };
                // Without the hold, the shards have no changes that continue it.
                previous_end = latest
                    .find_resolved_time()
                    .filter(|_| now < backup.compute_restorable_until(&latest.plan));
                let interval = backup.list_intervals().pop().filter(|_| previous_end.is_some());
                previous_hold_id = interval.map(|interval| interval.generations[0].plan.hold_id);
            }
            if let Some(damage) = latest.and_then(|latest| latest.damage.as_ref()) {
                print_notice(format_args!("Starting a new scan, because {}", damage.message));
            }
            let mut durations =
                own_backup.generations.iter().map(|generation| generation.plan.hold_duration_s);
            let duration_s = self.arguments.hold.or(durations.rfind(|&duration_s| duration_s > 0));
            let number = latest.map_or(1, |latest| latest.number + 1);
            let plan = match self.build_plan(number, duration_s.unwrap_or(DEFAULT_HOLD_S)).await {
                // The request is valid, so the cluster has reached its limit on holds. The current one needs its renewals.
                Err(error) if get_error_code(&error) == Some(ErrorCode::InvalidArgument) => {
                    if previous_end.is_none() || latest.is_some_and(is_replaced) {
                        return Err(Error::new(ErrorCode::RetryLater, error.to_string()).into());
                    }
                    print_notice(format_args!(
                        "warning: continuing the current scan's changes, because {error}"
                    ));
                    tokio::time::sleep(RESTART_DELAY).await;
                    self.has_started.set(true);
                    return Ok(own_backup);
                }
                result => result?,
            };
            let plan = Plan { previous_end, previous_hold_id, ..plan };
            // The next iteration checks what exists, because another process can have created this plan or a later one.
            self.location.create_plan(number, plan, &self.identity).await?;
            self.has_started.set(true);
        }
    }

    /// Returns whether a process that has started together with this one creates the plan `number` in time.
    async fn wait_for_plan(&self, number: u64) -> Result<bool> {
        let deadline = Instant::now() + self.timeout / 4;
        while Instant::now() < deadline {
            if self.location.has_plan(number).await? {
                return Ok(true);
            }
            tokio::time::sleep(RESTART_DELAY).await;
        }
        Ok(false)
    }

    /// Of concurrent jobs, the one with the longest `--hold` prevails.
    fn needs_other_hold(&self, plan: &Plan) -> bool {
        self.arguments.hold.is_some_and(|duration_s| {
            duration_s > plan.hold_duration_s
                || (duration_s < plan.hold_duration_s && !self.has_started.get())
        })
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
            previous_hold_id: None,
            version_floor: repeat_request(self.timeout, fetch_floor).await?,
            shares: Plan::divide_partitions(&partitions, self.arguments.processes.process_count),
        })
    }

    /// Processes that start together get one hold, because they choose the same name.
    async fn create_hold(&self, number: u64, duration_s: u64) -> Result<(GarbageHold, Timestamp)> {
        let mut name = format!("backup-{}-{number}", self.identity.backup_id);
        loop {
            let request = CreateGarbageHold {
                name: name.clone(),
                duration_s,
                buckets: Vec::new(),
                kind: HoldKind::Backup,
                min_hold_id: None,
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
}
