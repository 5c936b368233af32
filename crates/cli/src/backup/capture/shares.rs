//! Writes the data files of one share, and adds each to the share's manifest in memory once it is durable.

use std::cell::{Cell, RefCell};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    BucketRecord, CATALOG_BLOCK, ChangeBlocks, FeedProgress, Manifest, Plan, append_blocks, compress_block,
    encode_change_file,
};
use zonemeta_client::Options;
use zonemeta_protocol::{ERA_SHIFT, Error, ErrorCode, GarbageHolds, Partition, Timestamp, codec};

use super::BackupJob;
use crate::backup::repeat_request;
use crate::catalog::list_changed_entries;

/// Before compression. A crash loses at most this much of each running scan.
const SCAN_FILE_BYTES: usize = 8 << 20;
/// Before compression. Each partition can add one page beyond it.
const CHANGE_FILE_BYTES: usize = 32 << 20;
const CONCURRENT_FEED_COUNT: usize = 16;

pub(super) struct ShareWriter<'a> {
    pub job: &'a BackupJob,
    pub generation: u64,
    pub plan: &'a Plan,
    pub index: usize,
    pub manifest: RefCell<Manifest>,
}

impl ShareWriter<'_> {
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
                let file = self
                    .job
                    .location
                    .write_data_file(self.generation, "scan", move || compress_block(&entries));
                scan.files.push(file.await?);
            }
            self.manifest.borrow_mut().scans[partition_index] = scan.clone();
        }
        Ok(())
    }

    /// Appends one file with the changes up to about `now`. Returns false if that had no room for all.
    pub async fn append_changes(&self, now: Timestamp) -> Result<bool> {
        let (feeds, previous_time) = {
            let manifest = self.manifest.borrow();
            (manifest.feeds.clone(), manifest.find_resolved_time().unwrap_or_default())
        };
        let size_bytes = Cell::new(0);
        let reads = stream::iter(feeds.into_iter().enumerate())
            .map(|(index, feed)| self.read_changes(index, feed, now, &size_bytes));
        let (feeds, blocks): (Vec<_>, Vec<_>) =
            reads.buffered(CONCURRENT_FEED_COUNT).try_collect::<Vec<_>>().await?.into_iter().unzip();
        let mut blocks: ChangeBlocks = (0..).zip(blocks).filter(|(_, entries)| !entries.is_empty()).collect();
        // This read follows the changes, so it has every bucket up to the new resolved time.
        let catalog =
            if self.index == 0 { Some(self.read_catalog(previous_time, &mut blocks).await?) } else { None };
        let file = if blocks.is_empty() {
            None
        } else {
            Some(
                self.job
                    .location
                    .write_data_file(self.generation, "changes", move || encode_change_file(&blocks))
                    .await?,
            )
        };
        {
            let mut manifest = self.manifest.borrow_mut();
            manifest.change_files.extend(file);
            manifest.feeds = feeds;
            if let Some((version, time)) = catalog {
                manifest.catalog_version = version;
                if manifest.catalog_time == Timestamp(0) {
                    manifest.catalog_time = time;
                }
            }
        }
        self.merge_change_files().await?;
        Ok(size_bytes.get() < CHANGE_FILE_BYTES)
    }

    async fn read_changes(
        &self,
        partition_index: usize,
        mut feed: FeedProgress,
        now: Timestamp,
        size_bytes: &Cell<usize>,
    ) -> Result<(FeedProgress, Vec<u8>)> {
        let (partition, mut entries) = (&self.plan.shares[self.index][partition_index], Vec::new());
        loop {
            let output =
                self.job.execute_operation(feed.build_operation(partition, self.plan.hold_id)).await?;
            let (changes, previous_bytes) = (feed.handle_output(output)?, entries.len());
            changes.iter().for_each(|change| codec::encode_stored_into(change, &mut entries));
            size_bytes.update(|total_bytes| total_bytes + entries.len() - previous_bytes);
            if changes.is_empty() || feed.resolved_time >= Some(now) || size_bytes.get() >= CHANGE_FILE_BYTES
            {
                return Ok((feed, entries));
            }
        }
    }

    /// Adds the entries that have changed to `blocks`. Returns the catalog's version, and a time after the read.
    async fn read_catalog(
        &self,
        changed_after: Timestamp,
        blocks: &mut ChangeBlocks,
    ) -> Result<(u64, Timestamp)> {
        let (BackupJob { client, timeout, .. }, version) = (self.job, self.manifest.borrow().catalog_version);
        let list_entries =
            async || list_changed_entries(client, Options::with_timeout(*timeout), version).await;
        let entries = repeat_request(*timeout, list_entries).await?;
        let GarbageHolds { holds, current_time: now, .. } = self.job.list_holds().await?;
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
        let mut merged = self
            .job
            .location
            .write_data_file(self.generation, "changes", move || encode_change_file(&blocks))
            .await?;
        merged.level = files[0].level + 1;
        self.manifest.borrow_mut().change_files.splice(start.., [merged]);
        Ok(())
    }

    pub async fn write_manifest(&self) -> Result<()> {
        let manifest = self.manifest.borrow().clone();
        self.job.location.write_manifest(&manifest).await
    }
}
