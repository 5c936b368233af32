//! The state engine on RocksDB, with one column family and no write-ahead log.

mod directory;
mod error;
mod options;
mod reader;

use std::io;
use std::path::Path;
use std::sync::Arc;

use rocksdb::properties::{self, PropName};
use rocksdb::{DB, ErrorKind, ReadOptions, ReadTier, WriteOptions};
use zonemeta_storage::{CachedRead, Engine, RowChange, RowReader, StorageResult, WriteBatch};

use self::error::convert_error;
pub use self::options::EngineOptions;
use self::options::LEVEL_0_COMPACTION_FILE_COUNT;
use self::reader::{RocksSnapshot, copy_value};

/// Each backlog adds no write pressure at its first value, and stops admission at its second.
const IMMUTABLE_MEMTABLE_LIMITS: (u64, u64) = (1, 4);
const LEVEL_0_FILE_LIMITS: (u64, u64) = (2 * LEVEL_0_COMPACTION_FILE_COUNT, 24);
const PENDING_COMPACTION_BYTE_LIMITS: (u64, u64) = (8 << 30, 32 << 30);

pub struct RocksEngine {
    database: DB,
    write_options: WriteOptions,
    cached_read_options: ReadOptions,
    blocking_read_options: ReadOptions,
}

impl RocksEngine {
    /// Creates the database if `path` has none. Dropping the engine does not flush it.
    pub fn open(path: &Path, options: &EngineOptions) -> StorageResult<RocksEngine> {
        let rocksdb_options = options::build_rocksdb_options(options).map_err(convert_error)?;
        let database = directory::open_database(path, rocksdb_options)?;
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        let mut cached_read_options = ReadOptions::default();
        cached_read_options.set_read_tier(ReadTier::BlockCache);
        let blocking_read_options = ReadOptions::default();
        Ok(RocksEngine { database, write_options, cached_read_options, blocking_read_options })
    }

    fn get_property(&self, name: &PropName) -> StorageResult<u64> {
        let value = self.database.property_int_value(name).map_err(convert_error)?;
        Ok(value.ok_or_else(|| io::Error::other(format!("state engine lacks property {name}")))?)
    }

    fn check_background_errors(&self) -> StorageResult<()> {
        let error_count = self.get_property(properties::BACKGROUND_ERRORS)?;
        if error_count == 0 {
            return Ok(());
        }
        // Only a write returns the error itself, which tells corruption from an I/O error.
        self.write(&[])?;
        Err(io::Error::other(format!("state engine had {error_count} background errors; see its LOG")).into())
    }
}

impl Engine for RocksEngine {
    fn write(&self, batches: &[WriteBatch]) -> StorageResult<()> {
        let size_bytes: usize = batches.iter().map(|batch| batch.0.len()).sum();
        let mut rocksdb_batch = rocksdb::WriteBatch::with_capacity_bytes(size_bytes + 64);
        for change in batches.iter().flat_map(WriteBatch::iter_changes) {
            match change? {
                RowChange::Put { key, value } => rocksdb_batch.put(key, value),
                RowChange::Delete { key } => rocksdb_batch.delete(key),
                RowChange::DeleteRange { start, end } if start < end => {
                    rocksdb_batch.delete_range(start, end)
                }
                RowChange::DeleteRange { .. } => {}
            }
        }
        self.database.write_opt(rocksdb_batch, &self.write_options).map_err(convert_error)
    }

    fn get_cached(&self, key: &[u8]) -> StorageResult<CachedRead> {
        match self.database.get_pinned_opt(key, &self.cached_read_options) {
            Ok(value) => Ok(CachedRead::Ready(copy_value(value))),
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(CachedRead::WouldBlock),
            Err(error) => Err(convert_error(error)),
        }
    }

    fn scan_cached(
        &self,
        _: &[u8],
        _: &[u8],
        _: &mut zonemeta_storage::RowVisitor<'_>,
    ) -> StorageResult<Option<zonemeta_storage::ScanEnd>> {
        Ok(None)
    }

    fn create_snapshot(self: Arc<Self>) -> Arc<dyn RowReader> {
        Arc::new(RocksSnapshot::new(self))
    }

    fn estimate_size_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        self.database.get_approximate_sizes(&[rocksdb::Range::new(start, end.max(start))]).iter().sum()
    }

    fn flush(&self) -> StorageResult<()> {
        self.database.flush().map_err(convert_error)
    }

    fn get_write_pressure(&self) -> StorageResult<f64> {
        self.check_background_errors()?;
        let backlogs = [
            (properties::NUM_IMMUTABLE_MEM_TABLE, IMMUTABLE_MEMTABLE_LIMITS),
            (&properties::num_files_at_level(0), LEVEL_0_FILE_LIMITS),
            (properties::ESTIMATE_PENDING_COMPACTION_BYTES, PENDING_COMPACTION_BYTE_LIMITS),
        ];
        backlogs.into_iter().try_fold(0.0, |pressure: f64, (name, (low, high))| {
            Ok(pressure.max(self.get_property(name)?.saturating_sub(low) as f64 / (high - low) as f64))
        })
    }
}
