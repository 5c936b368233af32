//! Joins the scan of some partitions with their changes, in bounded memory.

use std::pin::pin;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    FeedProgress, KeyHistory, KeyJoin, KeySelection, RestoredBucket, ScanProgress, ScannedVersion,
    iter_entries,
};
use zonemeta_protocol::PositionRange;

use super::RestoreJob;
use super::loading::TargetBuckets;
use super::reader::StoredPartition;
use super::watermarks::Watermarks;
use crate::backup::{RETRY_DELAY, repeat_request};

/// For the changes of one pass. Beyond it, the keys are divided among more passes.
const MAX_CHANGE_BYTES: usize = 128 << 20;
/// For each partition.
pub(super) const CONCURRENT_WRITE_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub(super) enum PassKind<'a> {
    /// In another cluster. A key with one version and no change is imported without a visit.
    Load(&'a TargetBuckets),
    /// Reads the source's changes up to the start of the restore. A key without a change after the restored time is skipped.
    Changes(&'a Watermarks),
    /// Also visits each key that the source has now.
    Keys,
}

impl RestoreJob<'_> {
    /// Runs `visit` concurrently for each key of `selection` in the adjacent `partitions`.
    pub(super) async fn visit_keys<'a>(
        &self,
        partitions: &[StoredPartition<'_>],
        selection: KeySelection<'a>,
        kind: PassKind<'_>,
        visit: &impl AsyncFn(&'a RestoredBucket, String, KeyHistory) -> Result<()>,
    ) -> Result<()> {
        let range = PositionRange {
            start: partitions[0].range.start.clone(),
            end: partitions[partitions.len() - 1].range.end.clone(),
        };
        let present = if let PassKind::Changes(watermarks) = kind { Some(watermarks) } else { None };
        let mut selections = vec![selection];
        while let Some(selection) = selections.pop() {
            let mut join =
                KeyJoin::new(selection.clone(), range.clone(), self.get_restored_time(), present.is_some());
            if !self.collect_changes(&mut join, partitions, &range, present).await?
                || (present.is_none() && !self.collect_later_revisions(&mut join, &range).await?)
                || (matches!(kind, PassKind::Keys) && !self.collect_current_keys(&mut join, &range).await?)
            {
                selections.extend(selection.divide_keys());
                continue;
            } else if !join.needs_scan() {
                continue;
            }
            for file in partitions.iter().flat_map(|partition| partition.scan_files) {
                let entries = self.reader.read_scan_file(file).await?;
                let mut versions = iter_entries::<ScannedVersion>(&file.name, &entries);
                let mut remaining = Vec::new();
                if let PassKind::Load(targets) = kind {
                    remaining = self.import_unchanged_keys(targets, &join, &mut versions).await?;
                }
                let keys = (remaining.into_iter().map(Ok).chain(versions))
                    .filter_map(|version| version.and_then(|version| join.add_version(version)).transpose());
                visit_concurrently(keys, visit).await?;
            }
            visit_concurrently(join.into_remaining_keys(), visit).await?;
        }
        Ok(())
    }

    /// Returns false if the changes exceed the memory limit.
    async fn collect_changes(
        &self,
        join: &mut KeyJoin<'_>,
        partitions: &[StoredPartition<'_>],
        range: &PositionRange,
        present: Option<&Watermarks>,
    ) -> Result<bool> {
        let mut blocks = pin!(self.reader.read_changes(range));
        while let Some(changes) = blocks.try_next().await? {
            join.add_changes(changes);
            if join.exceeds_size(MAX_CHANGE_BYTES) {
                return Ok(false);
            }
        }
        let Some(watermarks) = present else { return Ok(true) };
        for partition in partitions {
            // The shards of a partition can have different clocks, and `resolved_time` is the earliest.
            let (earliest, latest) = watermarks.find_times(&partition.range);
            let mut feed = FeedProgress::from_time(self.reader.interval.end);
            loop {
                let changes = self.read_source_changes(partition, &mut feed).await?;
                let is_idle = changes.is_empty();
                join.add_changes(changes);
                if join.exceeds_size(MAX_CHANGE_BYTES) {
                    return Ok(false);
                } else if feed.resolved_time >= Some(if is_idle { earliest } else { latest })
                    && !feed.has_backlog()
                {
                    break;
                } else if is_idle {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
        Ok(true)
    }

    /// Adds the relocations that the generations after a gap have. Returns false if they exceed the memory limit.
    async fn collect_later_revisions(&self, join: &mut KeyJoin<'_>, range: &PositionRange) -> Result<bool> {
        for reader in &self.later_readers {
            let partitions = reader.get_scanned_partitions().iter();
            let partitions = partitions.filter(|partition| partition.range.intersect(range).is_some());
            for file in partitions.flat_map(|partition| partition.scan_files) {
                for version in iter_entries::<ScannedVersion>(&file.name, &reader.read_scan_file(file).await?)
                {
                    let version = version?;
                    let (bucket_id, key) = version.decode_key()?;
                    join.add_later_revision(bucket_id, key, version.record);
                }
                if join.exceeds_size(MAX_CHANGE_BYTES) {
                    return Ok(false);
                }
            }
            let mut blocks = pin!(reader.read_changes(range));
            while let Some(changes) = blocks.try_next().await? {
                for change in changes {
                    join.add_later_revision(change.bucket_id, change.key, change.record);
                }
                if join.exceeds_size(MAX_CHANGE_BYTES) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns false if the keys exceed the memory limit.
    async fn collect_current_keys(&self, join: &mut KeyJoin<'_>, range: &PositionRange) -> Result<bool> {
        let mut scan = ScanProgress::default();
        while !scan.is_complete && join.needs_scan() {
            let (operation, mut entries) = (scan.build_operation(range), Vec::new());
            let send_request = async || self.client.execute(operation.clone(), self.get_options()).await;
            scan.handle_output(range, repeat_request(self.timeout, send_request).await?, &mut entries)?;
            iter_entries("a scan of the cluster", &entries)
                .try_for_each(|version| join.add_current_version(&version?))?;
            if join.exceeds_size(MAX_CHANGE_BYTES) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) async fn read_source_changes(
        &self,
        partition: &StoredPartition<'_>,
        feed: &mut FeedProgress,
    ) -> Result<Vec<zonemeta_backup::StoredChange>> {
        let operation =
            feed.build_operation(partition.text, self.reader.interval.generations[0].plan.hold_id);
        let output = repeat_request(self.timeout, async || {
            self.client.execute(operation.clone(), self.get_options()).await
        })
        .await?;
        Ok(feed.handle_output(output)?)
    }
}

async fn visit_concurrently<'a>(
    keys: impl Iterator<Item = Result<zonemeta_backup::JoinedKey<'a>, zonemeta_protocol::Error>>,
    visit: &impl AsyncFn(&'a RestoredBucket, String, KeyHistory) -> Result<()>,
) -> Result<()> {
    let visits = stream::iter(keys).map(async |key| {
        let (bucket, key, history) = key?;
        visit(bucket, key, history).await
    });
    visits.buffer_unordered(CONCURRENT_WRITE_COUNT).try_collect().await
}
