//! Blocking reads of the current rows or of a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use rocksdb::{DB, DBPinnableSlice, ErrorKind, ReadOptions, Snapshot};
use zonemeta_storage::{RowReader, RowVisitor, ScanEnd, ScanStep, StorageResult};

use super::RocksEngine;
use super::error::convert_error;

/// The deleted or superseded rows that a scan skips between two rows before it returns
/// [`ScanEnd::Incomplete`]; a few milliseconds of work.
const MAX_SKIPPED_ROW_COUNT: u64 = 32_768;

pub fn copy_value(value: Option<DBPinnableSlice<'_>>) -> Option<Bytes> {
    value.map(|value| Bytes::copy_from_slice(&value))
}

struct Scan<'a> {
    database: &'a DB,
    snapshot: Option<&'a Snapshot<'a>>,
}

impl Scan<'_> {
    fn visit_rows(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        match self.iterate_range(start, end, MAX_SKIPPED_ROW_COUNT, visitor)? {
            ScanEnd::Incomplete(key) if key == start => self.visit_until_file_end(start, end, visitor),
            scan_end => Ok(scan_end),
        }
    }

    /// RocksDB's C API does not tell where an iterator reached its limit, so a scan that starts in a long run
    /// of deleted rows cannot resume from there. The nearest file boundary bounds its work instead, to one
    /// file per level and the memtables.
    fn visit_until_file_end(
        &self,
        start: &[u8],
        end: &[u8],
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<ScanEnd> {
        let files = self.database.live_files().map_err(convert_error)?;
        let boundaries = files.into_iter().filter_map(|file| file.end_key);
        let Some(boundary) = boundaries.filter(|key| start < &key[..] && &key[..] < end).min() else {
            return self.iterate_range(start, end, 0, visitor);
        };
        let mut resume_key = boundary.clone();
        let scan_end = self.iterate_range(start, &boundary, 0, &mut |key, value| {
            let step = visitor(key, value);
            if let ScanStep::Seek(target) = &step
                && *target > resume_key
            {
                resume_key.clone_from(target);
            }
            step
        })?;
        Ok(match scan_end {
            ScanEnd::Exhausted if &resume_key[..] < end => ScanEnd::Incomplete(resume_key),
            scan_end => scan_end,
        })
    }

    /// `max_skipped_count` 0 means no limit. The key of an incomplete scan may equal `start`.
    fn iterate_range(
        &self,
        start: &[u8],
        end: &[u8],
        max_skipped_count: u64,
        visitor: &mut RowVisitor<'_>,
    ) -> StorageResult<ScanEnd> {
        if start >= end {
            return Ok(ScanEnd::Exhausted);
        }
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(end);
        options.set_max_skippable_internal_keys(max_skipped_count);
        if let Some(snapshot) = self.snapshot {
            options.set_snapshot(snapshot);
            // Snapshots are read in bulk, which would evict the working set.
            options.fill_cache(false);
        }
        let mut iterator = self.database.raw_iterator_opt(options);
        let mut resume_key = start.to_vec();
        iterator.seek(start);
        while let Some((key, value)) = iterator.item() {
            match visitor(key, value) {
                ScanStep::Continue => {
                    resume_key.clear();
                    resume_key.extend_from_slice(key);
                    resume_key.push(0);
                    iterator.next();
                }
                ScanStep::Seek(target) if &target[..] >= end => return Ok(ScanEnd::Exhausted),
                ScanStep::Seek(target) => {
                    iterator.seek(&target);
                    resume_key = target;
                }
                ScanStep::Stop => return Ok(ScanEnd::Stopped),
            }
        }
        match iterator.status() {
            Ok(()) => Ok(ScanEnd::Exhausted),
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(ScanEnd::Incomplete(resume_key)),
            Err(error) => Err(convert_error(error)),
        }
    }
}

impl RowReader for RocksEngine {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.database.get_pinned_opt(key, &self.blocking_read_options).map(copy_value).map_err(convert_error)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        Scan { database: &self.database, snapshot: None }.visit_rows(start, end, visitor)
    }
}

pub struct RocksSnapshot {
    /// Borrows `engine`, so it is declared, and dropped, first.
    snapshot: Snapshot<'static>,
    engine: Arc<RocksEngine>,
}

impl RocksSnapshot {
    pub fn new(engine: Arc<RocksEngine>) -> RocksSnapshot {
        // SAFETY: The database has a fixed address inside the `Arc`, which outlives `snapshot`. The extended
        // lifetime does not leave this type.
        let database: &'static DB = unsafe { &*std::ptr::from_ref(&engine.database) };
        RocksSnapshot { snapshot: database.snapshot(), engine }
    }
}

impl RowReader for RocksSnapshot {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.snapshot.get_pinned(key).map(copy_value).map_err(convert_error)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        Scan { database: &self.engine.database, snapshot: Some(&self.snapshot) }
            .visit_rows(start, end, visitor)
    }
}
