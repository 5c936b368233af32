//! Writes the data files of one share, and adds each to the share's manifest in memory once it is durable.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    BucketRecord, CATALOG_BLOCK, ChangeBlocks, FeedProgress, FileRecord, Generation, MAX_CLOCK_LEAD_MS,
    Manifest, Plan, append_blocks, compress_block, encode_change_file, format_generation_directory,
    limit_controller_time,
};
use zonemeta_client::Options;
use zonemeta_protocol::{ERA_SHIFT, Error, ErrorCode, GarbageHolds, Partition, Timestamp, codec};

use super::BackupJob;
use crate::backup::{RETRY_DELAY, read_wall_clock, repeat_request};
use crate::catalog::list_changed_entries;

/// Before compression. A crash loses at most this much of each running scan.
const SCAN_FILE_BYTES: usize = 8 << 20;
/// Before compression. Each partition can add one page beyond it.
const CHANGE_FILE_BYTES: usize = 32 << 20;
const CONCURRENT_FEED_COUNT: usize = 16;
/// How often the manifest is copied to its fixed name, and its predecessors are deleted.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// How many predecessors an earlier process can have left.
const MAX_PREDECESSOR_COUNT: u64 = 500;

pub(super) struct ShareWriter<'a> {
    job: &'a BackupJob,
    generation: u64,
    plan: &'a Plan,
    pub index: usize,
    pub manifest: RefCell<Manifest>,
    /// The stored predecessor of `manifest`.
    base: RefCell<Manifest>,
    last_checkpoint: Cell<Option<Checkpoint>>,
}

#[derive(Clone, Copy)]
struct Checkpoint {
    time: Instant,
    sequence: u64,
    is_scanned: bool,
}

impl<'a> ShareWriter<'a> {
    /// Returns the writers of the shares whose index `is_selected`.
    pub fn select_shares(
        job: &'a BackupJob,
        generation: &'a Generation,
        is_selected: impl Fn(usize) -> bool,
    ) -> Vec<ShareWriter<'a>> {
        let manifests = generation.manifests.iter().enumerate().filter(|(index, _)| is_selected(*index));
        let build_writer = |(index, manifest): (usize, &Manifest)| ShareWriter {
            job,
            generation: generation.number,
            plan: &generation.plan,
            index,
            manifest: manifest.clone().into(),
            base: manifest.clone().into(),
            last_checkpoint: Cell::default(),
        };
        manifests.map(build_writer).collect()
    }

    /// Passes the number of versions in each page to `report_versions`.
    pub async fn scan_partition(&self, partition_index: usize, report_versions: &impl Fn(u64)) -> Result<()> {
        let range = Partition::decode(&self.plan.shares[self.index][partition_index])?.range;
        let mut scan = self.manifest.borrow().scans[partition_index].clone();
        while !scan.is_complete {
            let mut entries = Vec::new();
            while !scan.is_complete && entries.len() < SCAN_FILE_BYTES {
                let (output, previous_count) =
                    (self.job.execute_operation(scan.build_operation(&range)).await?, scan.version_count);
                scan.handle_output(&range, output, &mut entries)?;
                report_versions(scan.version_count - previous_count);
            }
            if !entries.is_empty() {
                let file = self.write_data_file("scan", move || compress_block(&entries));
                scan.files.push(file.await?);
            }
            // Another writer of this share can be ahead.
            let merged = &mut self.manifest.borrow_mut().scans[partition_index];
            merged.merge_progress(scan);
            scan = merged.clone();
        }
        Ok(())
    }

    /// Makes [`ShareWriter::has_backlog`] refer to the writes that are acknowledged by now.
    pub fn reset_backlog(&self) {
        self.manifest.borrow_mut().feeds.iter_mut().for_each(|feed| feed.backlog_end = None);
    }

    pub fn has_backlog(&self) -> bool {
        self.manifest.borrow().feeds.iter().any(FeedProgress::has_backlog)
    }

    /// Appends one file with the backlog, and the changes up to about `now`. Returns false if that had no room for all.
    pub async fn append_changes(&self, now: Timestamp) -> Result<bool> {
        let (feeds, previous_time) = {
            let manifest = self.manifest.borrow();
            (manifest.feeds.clone(), manifest.find_resolved_time().unwrap_or_default())
        };
        let (size_bytes, latest_time, started_at) = (Cell::new(0), Cell::default(), Instant::now());
        let reads = stream::iter(feeds.into_iter().enumerate())
            .map(|(index, feed)| self.read_changes(index, feed, now, &size_bytes, &latest_time));
        let (feeds, blocks): (Vec<_>, Vec<_>) =
            reads.buffered(CONCURRENT_FEED_COUNT).try_collect::<Vec<_>>().await?.into_iter().unzip();
        let mut blocks: ChangeBlocks = (0..).zip(blocks).filter(|(_, entries)| !entries.is_empty()).collect();
        // This read follows the changes, so it has every bucket up to the new resolved time.
        let resolved_time = feeds.iter().map(|feed| feed.resolved_time).max().flatten();
        let catalog = if self.index == 0 {
            Some(self.read_catalog(previous_time, resolved_time, &mut blocks).await?)
        } else {
            None
        };
        let file = if blocks.is_empty() {
            None
        } else {
            Some(self.write_data_file("changes", move || encode_change_file(&blocks)).await?)
        };
        {
            let mut manifest = self.manifest.borrow_mut();
            manifest.change_files.extend(file);
            manifest.feeds = feeds;
            let real_time = read_wall_clock().max(Timestamp(now.0 + started_at.elapsed().as_millis() as u64));
            // A partition with several shards has the `resolved_time` of the earliest.
            let shard_time = resolved_time.max(latest_time.get());
            if let Some(time) = shard_time.filter(|time| time.0 > real_time.0 + MAX_CLOCK_LEAD_MS) {
                // That clock runs at half speed, also if the backup stops now.
                manifest.add_clock_lead(previous_time.min(real_time)..Timestamp(2 * time.0 - real_time.0));
            }
            if let Some((version, time)) = catalog {
                manifest.catalog_version = version;
                // A time in the future is from a clock that has since been corrected.
                if manifest.catalog_time == Timestamp(0) || manifest.catalog_time > time {
                    manifest.catalog_time = time;
                }
            }
        }
        self.merge_change_files().await?;
        Ok(size_bytes.get() < CHANGE_FILE_BYTES)
    }

    /// Raises `latest_time` to that of each change.
    async fn read_changes(
        &self,
        partition_index: usize,
        mut feed: FeedProgress,
        now: Timestamp,
        size_bytes: &Cell<usize>,
        latest_time: &Cell<Option<Timestamp>>,
    ) -> Result<(FeedProgress, Vec<u8>)> {
        let (partition, mut entries) = (&self.plan.shares[self.index][partition_index], Vec::new());
        loop {
            let output =
                self.job.execute_operation(feed.build_operation(partition, self.plan.hold_id)).await?;
            let (changes, previous_bytes) = (feed.handle_output(output)?, entries.len());
            changes.iter().for_each(|change| codec::encode_stored_into(change, &mut entries));
            size_bytes.update(|total_bytes| total_bytes + entries.len() - previous_bytes);
            latest_time.update(|time| time.max(changes.iter().map(|change| change.committed_at).max()));
            let is_current = feed.resolved_time >= Some(now) && !feed.has_backlog();
            if changes.is_empty() || is_current || size_bytes.get() >= CHANGE_FILE_BYTES {
                return Ok((feed, entries));
            }
        }
    }

    /// Adds the entries that have changed to `blocks`. Returns the catalog's version, and a time after the read.
    async fn read_catalog(
        &self,
        changed_after: Timestamp,
        resolved_time: Option<Timestamp>,
        blocks: &mut ChangeBlocks,
    ) -> Result<(u64, Timestamp)> {
        let (BackupJob { client, timeout, .. }, version) = (self.job, self.manifest.borrow().catalog_version);
        let list_entries =
            async || list_changed_entries(client, Options::with_timeout(*timeout), version).await;
        let entries = repeat_request(*timeout, list_entries).await?;
        let GarbageHolds { holds, current_time, .. } = self.job.list_holds().await?;
        let now = limit_controller_time(current_time, read_wall_clock(), resolved_time);
        // That catalog can lack a bucket whose changes were read before the recovery.
        if holds.iter().any(|hold| hold.hold_id >> ERA_SHIFT > self.plan.hold_id >> ERA_SHIFT) {
            return Err(Error::new(ErrorCode::PreconditionFailed, "the controller was recovered").into());
        }
        let records = Vec::from_iter(
            entries.iter().flat_map(|entry| BucketRecord::from_entry(entry, changed_after, now)),
        );
        blocks.extend((!records.is_empty()).then(|| (CATALOG_BLOCK, BucketRecord::encode_block(&records))));
        Ok((entries.last().map_or(version, |entry| entry.version), now))
    }

    /// The merged files stay until their generation is deleted, because a running restore can need them.
    async fn merge_change_files(&self) -> Result<()> {
        let Some(start) = self.manifest.borrow().find_merge_start() else { return Ok(()) };
        let files = self.manifest.borrow().change_files[start..].to_vec();
        let reads = stream::iter(&files).map(|file| self.job.location.read_data_file(file));
        let (contents, mut blocks) =
            (reads.buffered(CONCURRENT_FEED_COUNT).try_collect::<Vec<_>>().await?, ChangeBlocks::new());
        files
            .iter()
            .zip(contents)
            .try_for_each(|(file, bytes)| append_blocks(&mut blocks, &file.name, &bytes))?;
        let mut merged = self.write_data_file("changes", move || encode_change_file(&blocks)).await?;
        merged.level = files[0].level + 1;
        self.manifest.borrow_mut().change_files.splice(start.., [merged]);
        Ok(())
    }

    /// Runs `encode` on another thread, and stores its result under a new name.
    async fn write_data_file(
        &self,
        kind: &str,
        encode: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Result<FileRecord> {
        let name = format!(
            "{}/{kind}/{:032x}",
            format_generation_directory(self.generation),
            rand::random::<u128>()
        );
        let (record, bytes) = tokio::task::spawn_blocking(move || {
            let bytes = encode();
            (FileRecord::new(name, &bytes), Bytes::from(bytes))
        })
        .await?;
        let write_file =
            async || self.job.location.write_data_file(&record.name, &bytes, kind == "scan").await;
        self.job.repeat_while_following(write_file).await?;
        Ok(record)
    }

    pub async fn write_manifest(&self, is_final: bool) -> Result<()> {
        self.job.repeat_while_following(async || self.try_write_manifest(is_final).await).await
    }

    /// Stores the manifest under the next sequence number, after merging whatever another writer has stored. With
    /// `is_final`, it also verifies that no higher number exists: a paused process can create one that was deleted.
    async fn try_write_manifest(&self, is_final: bool) -> Result<()> {
        let (location, deadline) = (&self.job.location, Instant::now() + self.job.timeout);
        loop {
            let mut manifest = self.manifest.borrow().clone();
            manifest.sequence += 1;
            if location.create_manifest(&manifest).await? {
                self.manifest.borrow_mut().sequence = manifest.sequence;
                self.base.replace(manifest.clone());
                if self.write_due_checkpoint(&manifest, is_final).await? {
                    return Ok(());
                }
            }
            match location.read_latest_manifest(&manifest, manifest.sequence).await? {
                Some(stored) => {
                    self.manifest.borrow_mut().merge_stored(stored.clone(), &self.base.borrow());
                    self.base.replace(stored);
                }
                // S3 also refuses a put while another one of the same name is running.
                None => {
                    ensure!(Instant::now() < deadline, "another process is still writing {}", manifest.name);
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns false if it finds a successor of `manifest`.
    async fn write_due_checkpoint(&self, manifest: &Manifest, is_final: bool) -> Result<bool> {
        let (last, is_scanned) = (self.last_checkpoint.get(), manifest.find_scan_time().is_some());
        if !is_final
            && last.is_some_and(|last| {
                last.time.elapsed() < CHECKPOINT_INTERVAL && last.is_scanned == is_scanned
            })
        {
            return Ok(true);
        }
        let min_sequence =
            last.map_or(manifest.sequence.saturating_sub(MAX_PREDECESSOR_COUNT), |last| last.sequence);
        let is_latest = self.job.location.write_checkpoint(manifest, min_sequence).await?;
        if is_latest {
            self.last_checkpoint.set(Some(Checkpoint {
                time: Instant::now(),
                sequence: manifest.sequence,
                is_scanned,
            }));
        }
        Ok(is_latest)
    }
}
