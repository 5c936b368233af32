//! Verifies the files of an interval, and reads their blocks by partition.

use std::collections::HashMap;

use anyhow::Result;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    BlockTable, BucketRecord, CATALOG_BLOCK, ChangeTimes, FeedProgress, FileRecord, Interval, StoredChange,
    add_change_time, decode_block_table, decompress_block, iter_entries,
};
use zonemeta_protocol::{Partition, PositionRange, Timestamp};

use crate::backup::location::Location;
use crate::backup::processes::ProcessArguments;

const CONCURRENT_FILE_COUNT: usize = 8;

/// A partition of one generation.
pub struct StoredPartition<'a> {
    pub text: &'a str,
    pub range: PositionRange,
    /// In the interval.
    generation_index: usize,
    /// In its share.
    block_index: u32,
    pub scan_files: &'a [FileRecord],
    change_files: &'a [FileRecord],
    pub feed: &'a FeedProgress,
}

pub struct BackupReader<'a> {
    location: &'a Location,
    pub interval: Interval<'a>,
    /// By generation, and then by position.
    partitions: Vec<StoredPartition<'a>>,
    /// By the name of a change file.
    block_tables: HashMap<&'a str, BlockTable>,
    pub bucket_records: Vec<BucketRecord>,
    pub change_times: ChangeTimes,
    /// If set, the changes of the last generation count up to this time, which is after the end of the interval.
    pub extended_end: Option<Timestamp>,
}

impl<'a> BackupReader<'a> {
    /// Reads every file that the restore needs. `process` limits the scan files to its own.
    pub async fn verify_files(
        location: &'a Location,
        interval: Interval<'a>,
        process: Option<ProcessArguments>,
    ) -> Result<BackupReader<'a>> {
        let mut reader = BackupReader {
            location,
            interval,
            partitions: Vec::new(),
            block_tables: HashMap::new(),
            bucket_records: Vec::new(),
            change_times: ChangeTimes::new(),
            extended_end: None,
        };
        for (generation_index, generation) in interval.generations.iter().enumerate() {
            for (texts, manifest) in generation.plan.shares.iter().zip(&generation.manifests) {
                for ((text, scan), block_index) in texts.iter().zip(&manifest.scans).zip(0..) {
                    let (range, scan_files, change_files) =
                        (Partition::decode(text)?.range, &scan.files, &manifest.change_files);
                    reader.partitions.push(StoredPartition {
                        text,
                        range,
                        generation_index,
                        block_index,
                        scan_files,
                        change_files,
                        feed: &manifest.feeds[block_index as usize],
                    });
                }
            }
        }
        let scanned = reader.get_scanned_partitions().iter().enumerate();
        let scanned = scanned.filter(|(index, _)| process.is_none_or(|process| process.owns_index(*index)));
        let reads = stream::iter(scanned.flat_map(|(_, partition)| partition.scan_files))
            .map(|file| location.read_data_file(file));
        reads.buffer_unordered(CONCURRENT_FILE_COUNT).map_ok(drop).try_collect::<()>().await?;

        let manifests = interval.generations.iter().flat_map(|generation| &generation.manifests);
        let read_file =
            async |file: &'a FileRecord| anyhow::Ok((&file.name, location.read_data_file(file).await?));
        let mut reads = stream::iter(manifests.flat_map(|manifest| &manifest.change_files))
            .map(read_file)
            .buffered(CONCURRENT_FILE_COUNT);
        while let Some((name, bytes)) = reads.try_next().await? {
            let table = decode_block_table(name, &bytes)?;
            for (&index, range) in &table {
                let entries = decompress_block(name, &bytes[range.start as usize..range.end as usize])?;
                if index == CATALOG_BLOCK {
                    reader.bucket_records.extend(BucketRecord::decode_block(name, &entries)?);
                    continue;
                }
                for change in iter_entries(name, &entries) {
                    add_change_time(&mut reader.change_times, &change?);
                }
            }
            reader.block_tables.insert(name, table);
        }
        Ok(reader)
    }

    /// Returns the partitions of the interval's scan.
    pub fn get_scanned_partitions(&self) -> &[StoredPartition<'a>] {
        &self.partitions[..self.partitions.partition_point(|partition| partition.generation_index == 0)]
    }

    /// Returns the partitions of the interval's last generation.
    pub fn get_last_partitions(&self) -> &[StoredPartition<'a>] {
        let last_index = self.interval.generations.len() - 1;
        &self.partitions
            [self.partitions.partition_point(|partition| partition.generation_index < last_index)..]
    }

    /// Returns the entries of a scan file.
    pub async fn read_scan_file(&self, file: &FileRecord) -> Result<Vec<u8>> {
        let (name, bytes) = (file.name.clone(), self.location.read_data_file(file).await?);
        Ok(tokio::task::spawn_blocking(move || decompress_block(&name, &bytes)).await??)
    }

    /// Returns the interval's changes in every partition that intersects `range`, in commit order for each key.
    pub fn read_changes(&self, range: &PositionRange) -> impl Stream<Item = Result<Vec<StoredChange>>> {
        let partitions =
            self.partitions.iter().filter(|partition| partition.range.intersect(range).is_some());
        let blocks = partitions.flat_map(move |partition| {
            let is_last = partition.generation_index + 1 == self.interval.generations.len();
            let end_time = self.extended_end.filter(|_| is_last);
            let end_time = end_time.unwrap_or(self.interval.get_change_end(partition.generation_index));
            partition.change_files.iter().filter_map(move |file| {
                Some((&file.name, self.block_tables[&file.name[..]].get(&partition.block_index)?, end_time))
            })
        });
        let reads = stream::iter(blocks).map(async |(name, range, end_time)| {
            let entries = decompress_block(name, &self.location.read_range(name, range.clone()).await?)?;
            let mut changes: Vec<StoredChange> = iter_entries(name, &entries).collect::<Result<_, _>>()?;
            changes.retain(|change| change.committed_at <= end_time);
            Ok(changes)
        });
        reads.buffered(CONCURRENT_FILE_COUNT)
    }
}
