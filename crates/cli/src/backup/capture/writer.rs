//! Runs this process's part of one generation: the scans, and beside them the changes, the manifests and the holds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Notify;
use zonemeta_backup::{Backup, FileRecord, Generation, Manifest, Plan, limit_controller_time};
use zonemeta_protocol::{Error, ErrorCode, HoldState, Timestamp};

use super::shares::ShareWriter;
use super::{BackupJob, MAX_FOREIGN_SHARE_COUNT};
use crate::backup::hold::{compute_renewal_interval, request_hold};
use crate::backup::progress::Progress;
use crate::backup::{RETRY_DELAY, get_error_code, read_wall_clock};

/// A change is restorable after about this long.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// The rate at which the coordinator reads manifests while it waits for the other scans to complete.
const POLLED_SHARES_PER_SECOND: u64 = 32;

pub(super) enum Ending {
    Finished,
    /// This process has read no other manifest. Another one completes the generation, and checks its hold.
    OwnSharesFinished,
    /// The next generation exists or is due, or this process has adopted further shares.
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
    /// Whether the process is stopping, and has read its files back.
    is_verified: Cell<bool>,
    /// The names of the files that it has read back, or that their own process verifies.
    verified_names: RefCell<BTreeSet<String>>,
    has_start_marker: Cell<bool>,
}

impl BackupJob {
    pub(super) async fn write_generation(&self, mut backup: Backup) -> Result<Ending> {
        let generation = backup.generations.last().expect("a generation is prepared").clone();
        let writer = GenerationWriter {
            job: self,
            number: generation.number,
            plan: &generation.plan,
            shares: ShareWriter::select_shares(self, &generation, |index| self.owns_share(index)),
            scan_end: Notify::new(),
            is_verified: Cell::new(false),
            verified_names: RefCell::default(),
            has_start_marker: Cell::new(false),
        };
        let result = async {
            // Data files without a manifest then prove that one was lost.
            let new_shares = writer.shares.iter().filter(|share| !share.manifest.borrow().is_started());
            try_join_all(new_shares.map(|share| share.write_manifest(false))).await?;
            // A gap that is known already must not cost a scan.
            writer.append_changes(&writer.shares).await?;
            let scan = async {
                writer.scan_partitions().await?;
                writer.verify_files_before_exit().await?;
                std::future::pending().await
            };
            tokio::select! {
                result = scan => result,
                result = writer.flush_periodically(&mut backup) => result,
            }
        };
        match result.await {
            Err(error) if is_gap(&error) => Ok(Ending::Broken(error)),
            Err(error) => {
                // The next attempt would otherwise write the finished files again, also to a full destination.
                let _ = tokio::time::timeout(FLUSH_INTERVAL, write_manifests(&writer.shares, false)).await;
                Err(error)
            }
            result => result,
        }
    }
}

fn is_gap(error: &anyhow::Error) -> bool {
    matches!(get_error_code(error), Some(ErrorCode::CursorExpired | ErrorCode::PreconditionFailed))
}

async fn write_manifests(shares: &[ShareWriter<'_>], is_final: bool) -> Result<()> {
    try_join_all(shares.iter().map(|share| share.write_manifest(is_final))).await.map(drop)
}

/// Returns `None` if a share has no time yet, or there is no share.
fn find_resolved_time(shares: &[ShareWriter<'_>]) -> Option<Timestamp> {
    shares.iter().map(|share| share.manifest.borrow().find_resolved_time()).min().flatten()
}

fn has_reached(shares: &[ShareWriter<'_>], time: Timestamp) -> bool {
    shares
        .iter()
        .all(|share| share.manifest.borrow().find_resolved_time() >= Some(time) && !share.has_backlog())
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

    /// It runs beside the flushes, which renew the hold meanwhile.
    async fn verify_files_before_exit(&self) -> Result<()> {
        while !self.job.is_stopping.get() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.job.verify_files(self.number, self.take_unverified_files(&self.shares)).await?;
        self.is_verified.set(true);
        self.scan_end.notify_one();
        Ok(())
    }

    /// Returns the files of `shares` that no earlier call has returned.
    fn take_unverified_files(&self, shares: &[ShareWriter<'_>]) -> Vec<FileRecord> {
        let (mut names, mut files) = (self.verified_names.borrow_mut(), Vec::new());
        for share in shares {
            let manifest = share.manifest.borrow();
            files.extend(manifest.iter_files().filter(|file| names.insert(file.name.clone())).cloned());
        }
        files
    }

    /// Returns whether every share has caught up.
    async fn append_changes(&self, shares: &[ShareWriter<'_>]) -> Result<bool> {
        let now = self.job.list_holds().await?.current_time;
        Ok(!try_join_all(shares.iter().map(|share| share.append_changes(now))).await?.contains(&false))
    }

    async fn flush_periodically(&self, backup: &mut Backup) -> Result<Ending> {
        let renewal_interval = compute_renewal_interval(self.plan.hold_duration_s);
        let poll_interval = Duration::from_secs(self.plan.shares.len() as u64 / POLLED_SHARES_PER_SECOND);
        let (mut checked_at, mut renewed_end, mut is_caught_up) = (None::<Instant>, None, true);
        loop {
            let is_verified = self.is_verified.get();
            let is_scanned =
                self.shares.iter().all(|share| share.manifest.borrow().find_scan_time().is_some());
            write_manifests(&self.shares, is_verified).await?;
            if self.job.location.has_plan(self.number + 1).await? {
                return Ok(Ending::Superseded);
            } else if is_verified {
                return self.finish_generation(backup).await;
            }
            let is_following = is_scanned && !self.job.is_stopping.get();
            let is_due = is_following && self.job.is_scan_due(self.plan, read_wall_clock());
            let interval = if is_due { poll_interval.min(renewal_interval) } else { renewal_interval };
            // A renewal follows a write, so that the hold of a backup that cannot write is reported as stalled.
            if checked_at.is_none_or(|time| time.elapsed() >= interval) {
                let (mut needs_renewal, mut is_complete) = (checked_at.is_none() || !is_following, false);
                checked_at = Some(Instant::now());
                if is_following && self.job.is_coordinator() {
                    self.job.location.keep_identity(&self.job.identity).await?;
                    let generation = self.refresh_generation(backup).await?;
                    // The hold must also stall while any other process is down.
                    let end = generation.find_resolved_time();
                    needs_renewal |= end > renewed_end;
                    (renewed_end, is_complete) = (end, generation.is_complete());
                }
                if needs_renewal {
                    let now = self.renew_holds(backup, &self.shares, false).await?;
                    let is_superseded = is_complete && self.job.is_scan_due(self.plan, now);
                    write_manifests(&self.shares, is_superseded).await?;
                    if is_superseded {
                        return Ok(Ending::Superseded);
                    }
                } else {
                    self.reactivate_finished_hold().await?;
                }
            }
            if is_caught_up {
                let _ = tokio::time::timeout(FLUSH_INTERVAL.min(renewal_interval), self.scan_end.notified())
                    .await;
            }
            self.shares.iter().for_each(ShareWriter::reset_backlog);
            is_caught_up = self.append_changes(&self.shares).await?;
        }
    }

    /// The exit of another process leaves the hold `Finished`, and such a hold expires without being reported as stalled.
    async fn reactivate_finished_hold(&self) -> Result<()> {
        let (BackupJob { client, timeout, .. }, hold_id) = (self.job, self.plan.hold_id);
        let holds = self.job.list_holds().await?.holds;
        if holds.iter().any(|hold| (hold.hold_id, hold.state) == (hold_id, HoldState::Finished)) {
            request_hold(*timeout, async || client.renew_garbage_hold(hold_id, false).await).await?;
        }
        Ok(())
    }

    /// Reads what the other processes have written.
    async fn refresh_generation<'b>(&self, backup: &'b mut Backup) -> Result<&'b Generation> {
        let generation = backup.generations.last_mut().expect("the last generation is never deleted");
        *generation = self.job.read_intact_generation(self.number, true).await?;
        // The data files of a single share show the loss of its manifests.
        let needs_marker = generation.manifests.len() > 1 && !self.has_start_marker.get();
        if needs_marker && generation.manifests.iter().all(Manifest::is_started) {
            self.job
                .repeat_while_following(async || self.job.location.create_start_marker(self.number).await)
                .await?;
            self.has_start_marker.set(true);
        }
        Ok(generation)
    }

    /// Renews this generation's hold and, until it is complete, that of the latest scan which its changes continue. Records
    /// the expiries in the manifests of `shares`, and returns the cluster's time.
    async fn renew_holds(
        &self,
        backup: &Backup,
        shares: &[ShareWriter<'_>],
        is_final: bool,
    ) -> Result<Timestamp> {
        let BackupJob { client, timeout, .. } = self.job;
        let listing = self.job.list_holds().await?;
        let is_complete = backup.generations.last().is_some_and(Generation::is_complete);
        // A plan of release 0.4.0 has no `previous_hold_id`.
        let interval = backup.list_intervals().pop().filter(|_| self.plan.previous_end.is_some());
        let needed_id =
            self.plan.previous_hold_id.or(interval.map(|interval| interval.generations[0].plan.hold_id));
        let needed_id = needed_id.filter(|_| !is_complete);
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
        Ok(listing.current_time)
    }

    /// The process that finds every scan complete also brings the other shares' changes past the end of the last scan, so
    /// no process waits for another.
    async fn finish_generation(&self, backup: &mut Backup) -> Result<Ending> {
        if self.job.arguments.processes.process_count > MAX_FOREIGN_SHARE_COUNT {
            let indexes = self.shares.iter().map(|share| share.index);
            let scanned_count = self.job.location.record_scanned_shares(self.number, indexes).await?;
            if !self.job.reads_all_shares()
                && let Some(ending) = self.finish_own_shares(backup, scanned_count).await?
            {
                return Ok(ending);
            }
        }
        let generation = self.refresh_generation(backup).await?.clone();
        let Some(scan_time) = generation.find_scan_time() else {
            let manifests = generation.manifests.iter().enumerate();
            let unstarted_indexes =
                manifests.filter(|(_, manifest)| !manifest.is_started()).map(|(index, _)| index);
            return self.finish_incomplete_generation(backup, unstarted_indexes.collect()).await;
        };
        let manifests = generation.manifests.iter().enumerate();
        let foreign_manifests = manifests.filter(|(index, _)| !self.job.owns_share(*index));
        let foreign_files = foreign_manifests.flat_map(|(_, manifest)| manifest.iter_files());
        self.verified_names.borrow_mut().extend(foreign_files.map(|file| file.name.clone()));
        let shares = ShareWriter::select_shares(self.job, &generation, |index| {
            self.job.owns_share(index) || generation.manifests[index].find_resolved_time() < Some(scan_time)
        });
        self.store_changes(backup, &shares, scan_time, true).await.map(|()| Ending::Finished)
    }

    /// Returns `None` if this process must complete the generation.
    async fn finish_own_shares(&self, backup: &Backup, scanned_count: usize) -> Result<Option<Ending>> {
        let (location, share_count) = (&self.job.location, self.plan.shares.len());
        if scanned_count < share_count {
            let unstarted_indexes = location.list_unstarted_shares(self.number, share_count).await?;
            if let ending @ Ending::Superseded =
                self.finish_incomplete_generation(backup, unstarted_indexes).await?
            {
                return Ok(Some(ending));
            }
        } else if location.claim_completion(self.number, self.job.arguments.processes.process_index).await? {
            return Ok(None);
        }
        // The generation can be complete without the records of its scans, as beside a process with `--follow`.
        self.store_changes(backup, &self.shares, Timestamp(0), scanned_count >= share_count).await?;
        Ok(Some(Ending::OwnSharesFinished))
    }

    /// Of processes that run in turn, the earlier ones can have finished before this generation started.
    async fn finish_incomplete_generation(
        &self,
        backup: &Backup,
        mut unstarted_indexes: Vec<usize>,
    ) -> Result<Ending> {
        let [.., previous, _] = &backup.generations[..] else { return Ok(Ending::Finished) };
        let processes = self.job.arguments.processes;
        if unstarted_indexes.is_empty() || self.job.arguments.follow {
            return Ok(Ending::Finished);
        }
        // After a gap only a complete scan restores anything, and no process follows the last one.
        let mut must_adopt = processes.process_index + 1 == processes.process_count;
        if self.plan.previous_hold_id.is_some() && previous.damage.is_none() {
            // They have appended to the previous generation, so that reaches this round once every process has.
            let shares = ShareWriter::select_shares(self.job, previous, |index| self.job.owns_share(index));
            match self.store_changes(backup, &shares, Timestamp(0), false).await {
                // The later processes may not detect that.
                Err(error) if is_gap(&error) => must_adopt = true,
                result => return result.map(|()| Ending::Finished),
            }
        }
        unstarted_indexes.retain(|index| index % processes.process_count < processes.process_index);
        if must_adopt && !unstarted_indexes.is_empty() {
            self.job.adopted_indexes.borrow_mut().extend(unstarted_indexes);
            return Ok(Ending::Superseded);
        }
        Ok(Ending::Finished)
    }

    /// Returns once the stored manifests of `shares` have the changes up to the present, and at least to `min_time`,
    /// and their files are verified.
    async fn store_changes(
        &self,
        backup: &Backup,
        shares: &[ShareWriter<'_>],
        min_time: Timestamp,
        is_final: bool,
    ) -> Result<()> {
        let (mut now, local_time) = (self.job.list_holds().await?.current_time, read_wall_clock());
        let mut deadline = Instant::now() + self.job.timeout;
        shares.iter().for_each(ShareWriter::reset_backlog);
        loop {
            let is_caught_up = self.append_changes(shares).await?;
            let resolved_time = find_resolved_time(shares);
            if is_caught_up {
                now = limit_controller_time(now, local_time, resolved_time);
            } else {
                deadline = Instant::now() + self.job.timeout;
            }
            let end_time = now.max(min_time);
            let is_last = has_reached(shares, end_time);
            if is_caught_up && !is_last {
                if Instant::now() > deadline {
                    let message = format!(
                        "the changes end at {}; expected {end_time}, so a shard is unavailable or a clock was wrong",
                        resolved_time.unwrap_or_default()
                    );
                    return Err(Error::new(ErrorCode::RetryLater, message).into());
                }
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            self.renew_holds(backup, shares, is_final && is_last).await?;
            write_manifests(shares, is_last).await?;
            // A merge replaces the changes with those of another writer, which can end earlier.
            if is_last && has_reached(shares, end_time) {
                return self.job.verify_checksums(self.take_unverified_files(shares).iter()).await;
            }
        }
    }
}
