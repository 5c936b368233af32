//! An immutable view of the engine.

use std::sync::Arc;

use bytes::Bytes;
use zonemeta_storage::{RowReader, RowVisitor, ScanEnd, StorageResult};

use crate::reader::Reader;
use crate::store::{Store, Version};

/// Keeps its version's buffers and tables until it is dropped.
pub struct Snapshot {
    store: Arc<Store>,
    version: Arc<Version>,
    /// The limit of the version's first buffer.
    limit: u32,
}

impl Snapshot {
    pub fn new(store: Arc<Store>) -> Snapshot {
        let version = store.version.load_full();
        Snapshot { limit: version.buffers[0].get_limit(), store, version }
    }

    fn get_reader(&self) -> Reader<'_> {
        Reader { store: &self.store, version: &self.version, limit: self.limit, block_reads: None }
    }
}

impl RowReader for Snapshot {
    fn get(&self, key: &[u8]) -> StorageResult<Option<Bytes>> {
        self.get_reader().read_value(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: &mut RowVisitor<'_>) -> StorageResult<ScanEnd> {
        self.get_reader().scan_rows(start, end, visitor)
    }
}
