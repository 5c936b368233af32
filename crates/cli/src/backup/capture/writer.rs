//! Runs this process's part of one generation: the scans, and beside them the changes, the manifests and the holds.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Notify;
use zonemeta_backup::{Backup, Generation, Plan, format_plan_name};
use zonemeta_protocol::{ErrorCode, HoldState, Timestamp};

use super::BackupJob;
use super::shares::ShareWriter;
use crate::backup::hold::{compute_renewal_interval, request_hold};
use crate::backup::progress::Progress;
use crate::backup::{RETRY_DELAY, get_error_code, read_wall_clock};

/// A change is restorable after about this long.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Ending {
    Finished,
    /// The next generation exists or is due.
    Superseded,
    /// The hold has ended, the changes have a gap, or a file is damaged.
    Broken(anyhow::Error),
}

struct GenerationWriter<'a> {
    job: &'a BackupJob,
    number: u64,
    plan: &'a Plan,
    /// Those of this process.
    shares: Vec<ShareWriter<'a>>,
    scan_end: Notify,
}

impl BackupJob {
    pub(super) async fn write_generation(&self, mut backup: Backup) -> Result<Ending> {
        let Generation { number, plan, manifests } =
            backup.generations.last().expect("a generation is prepared").clone();
        let shares = manifests
            .into_iter()
            .enumerate()
            .filter(|(index, _)| self.arguments.processes.owns_index(*index));
        let shares = shares.map(|(index, manifest)| ShareWriter {
            job: self,
            generation: number,
            plan: &plan,
            index,
            manifest: manifest.into(),
        });
        let writer = GenerationWriter {
            job: self,
            number,
            plan: &plan,
            shares: shares.collect(),
            scan_end: Notify::new(),
        };
        let result = async {
            // A gap that is known already must not cost a scan.
            writer.append_changes(&writer.shares).await?;
            let scan = async {
                writer.scan_partitions().await?;
                std::future::pending().await
            };
            tokio::select! {
                result = scan => result,
                result = writer.flush_periodically(&mut backup) => result,
            }
        };
        match result.await {
            Err(error)
                if matches!(
                    get_error_code(&error),
                    Some(ErrorCode::CursorExpired | ErrorCode::PreconditionFailed)
                ) =>
            {
                Ok(Ending::Broken(error))
            }
            result => result,
        }
    }
}

impl GenerationWriter<'_> {
    async fn scan_partitions(&self) -> Result<()> {
        let (version_count, progress) = (Cell::new(0), RefCell::new(Progress::new(0)));
        let report_versions = |count| {
            version_count.update(|total_count| total_count + count);
            progress.borrow_mut().print_if_due(version_count.get(), format_args!("in scan {}", self.number));
        };
        let partitions = self
            .shares
            .iter()
            .flat_map(|share| (0..self.plan.shares[share.index].len()).map(move |index| (share, index)));
        let scans =
            stream::iter(partitions).map(|(share, index)| share.scan_partition(index, &report_versions));
        scans.buffer_unordered(self.job.arguments.processes.concurrency).try_collect::<()>().await?;
        self.scan_end.notify_one();
        Ok(())
    }

    /// Returns whether every share has caught up.
    async fn append_changes(&self, shares: &[ShareWriter<'_>]) -> Result<bool> {
        let now = self.job.list_holds().await?.current_time;
        Ok(!try_join_all(shares.iter().map(|share| share.append_changes(now))).await?.contains(&false))
    }

    async fn flush_periodically(&self, backup: &mut Backup) -> Result<Ending> {
        let renewal_interval = compute_renewal_interval(self.plan.hold_duration_s);
        let (mut renewed_at, mut is_caught_up) = (None::<Instant>, true);
        loop {
            let is_scanned =
                self.shares.iter().all(|share| share.manifest.borrow().find_scan_time().is_some());
            try_join_all(self.shares.iter().map(ShareWriter::write_manifest)).await?;
            if self.job.location.read_document::<Plan>(&format_plan_name(self.number + 1)).await?.is_some() {
                return Ok(Ending::Superseded);
            } else if is_scanned && self.job.is_stopping.get() {
                return self.finish_generation(backup).await.map(|()| Ending::Finished);
            }
            // A renewal follows a write, so that the hold of a backup that cannot write is reported as stalled.
            if renewed_at.is_none_or(|time| time.elapsed() >= renewal_interval)
                || (is_scanned && self.job.is_scan_due(self.plan, read_wall_clock()))
            {
                renewed_at = Some(Instant::now());
                let is_complete = is_scanned && self.refresh_generation(backup).await?.is_complete();
                let now = self.renew_holds(backup, &self.shares, false).await?;
                if is_complete && self.job.is_scan_due(self.plan, now) {
                    try_join_all(self.shares.iter().map(ShareWriter::write_manifest)).await?;
                    return Ok(Ending::Superseded);
                }
            }
            if is_caught_up {
                let _ = tokio::time::timeout(FLUSH_INTERVAL.min(renewal_interval), self.scan_end.notified())
                    .await;
            }
            is_caught_up = self.append_changes(&self.shares).await?;
        }
    }

    /// Reads what the other processes have written.
    async fn refresh_generation<'b>(&self, backup: &'b mut Backup) -> Result<&'b Generation> {
        let generation = backup.generations.last_mut().expect("the last generation is never deleted");
        *generation =
            self.job.location.read_generation(self.number).await?.context("the backup's plan was deleted")?;
        Ok(generation)
    }

    /// Renews this generation's hold and, until it is complete, that of the latest scan which its changes continue. Records
    /// the expiries in the manifests of `shares`, and returns the cluster's time.
    async fn renew_holds(
        &self,
        backup: &mut Backup,
        shares: &[ShareWriter<'_>],
        is_final: bool,
    ) -> Result<Timestamp> {
        let BackupJob { client, timeout, .. } = self.job;
        let listing = self.job.list_holds().await?;
        let interval = backup.list_intervals().pop().filter(|_| self.plan.previous_end.is_some());
        let needed_id = interval.map(|interval| interval.generations[0].plan.hold_id);
        for plan in backup.generations.iter().map(|generation| &generation.plan) {
            let is_own = plan.hold_id == self.plan.hold_id;
            let is_running = (listing.holds.iter()).any(|hold| {
                hold.hold_id == plan.hold_id && matches!(hold.state, HoldState::Active | HoldState::Stalled)
            });
            let is_needed = is_own || Some(plan.hold_id) == needed_id;
            if !is_needed && !is_running {
                continue;
            }
            match request_hold(*timeout, async || {
                client.renew_garbage_hold(plan.hold_id, is_final || !is_needed).await
            })
            .await
            {
                Ok((_, time)) => shares.iter().for_each(|share| {
                    _ = share.manifest.borrow_mut().restorable_until.insert(plan.hold_id, time)
                }),
                Err(error) if is_own || error.code != ErrorCode::PreconditionFailed => {
                    return Err(error.into());
                }
                Err(_) => {}
            }
        }
        self.job.delete_expired_generations(backup, &listing.holds).await?;
        Ok(listing.current_time)
    }

    /// The process that finds every scan complete also brings the other shares' changes past the end of the last scan, so
    /// no process waits for another. Each manifest that it writes is past that end, because another may be doing the same.
    async fn finish_generation(&self, backup: &mut Backup) -> Result<()> {
        let generation = self.refresh_generation(backup).await?;
        let Some(scan_time) = generation.find_scan_time() else { return Ok(()) };
        let is_selected = |index: &usize| {
            self.job.arguments.processes.owns_index(*index)
                || generation.manifests[*index].find_resolved_time() < Some(scan_time)
        };
        let shares = Vec::from_iter((0..self.plan.shares.len()).filter(is_selected).map(|index| {
            let manifest = generation.manifests[index].clone().into();
            ShareWriter { job: self.job, generation: self.number, plan: self.plan, index, manifest }
        }));
        let end_time = scan_time.max(self.job.list_holds().await?.current_time);
        loop {
            let is_caught_up = self.append_changes(&shares).await?;
            if shares.iter().all(|share| share.manifest.borrow().find_resolved_time() >= Some(end_time)) {
                break;
            } else if is_caught_up {
                tokio::time::sleep(RETRY_DELAY).await;
            } else {
                self.renew_holds(backup, &shares, false).await?;
            }
        }
        self.renew_holds(backup, &shares, true).await?;
        try_join_all(shares.iter().map(ShareWriter::write_manifest)).await.map(drop)
    }
}
