//! A table: an immutable file of sorted rows. It holds blocks, then its index, filter and last key.
//!
//! The manifest has the sizes and the checksum of that metadata, which stays in memory.

mod block;
mod chunk;
mod cursor;
mod damage;
mod entries;
mod fence_budget;
#[cfg(test)]
mod fuzz_tests;
mod index;
mod metadata;
mod packing;
mod salvage;
mod sequences;
mod writer;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use sbbf_rs_safe::Filter;
use serde::{Deserialize, Serialize};
use zonemeta_storage::{BlockReads, BlockSource, FileReader, FileSystem, StorageResult};

pub use self::block::OpenBlock;
use self::block::{compute_checksum, search_block};
pub use self::chunk::ChunkBuilder;
pub use self::cursor::{Access, TableCursor};
use self::damage::is_damage;
pub use self::damage::{read_extent, tolerate_missing_file};
use self::entries::MalformedError;
use self::index::BlockIndex;
pub use self::writer::TableWriter;
use crate::cache::Caches;
use crate::keys::{Bounds, KeyRange};

const FILE_SUFFIX: &str = ".table";
const FILTER_BUCKET_BYTES: usize = 32;
const KEY_BOUND_BYTES: usize = 24;
/// A thread keeps its read buffer up to this size.
const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 10;

pub fn get_table_path(directory: &Path, id: u64) -> PathBuf {
    directory.join(format!("{id:010}{FILE_SUFFIX}"))
}

pub fn open_table_file(fs: &dyn FileSystem, directory: &Path, id: u64) -> StorageResult<Arc<dyn FileReader>> {
    Ok(tolerate_missing_file(fs.open_reader(&get_table_path(directory, id)))?.into())
}

pub fn parse_table_name(name: &str) -> Option<u64> {
    name.strip_suffix(FILE_SUFFIX)?.parse().ok()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableDescriptor {
    pub id: u64,
    pub row_count: u64,
    pub data_bytes: u64,
    index_bytes: u32,
    filter_bytes: u32,
    metadata_checksum: u32,
    /// The highest change sequence that a block stores. The manifest has it apart from the other fields.
    #[serde(skip)]
    pub max_sequence: Option<u64>,
    /// The mean stored size of the rows that are no tombstones, if it is known to differ from that of all rows. The manifest
    /// has it apart from the other fields.
    #[serde(skip)]
    pub mean_put_bytes: Option<u64>,
}

pub struct Table {
    filter: Filter,
    pub descriptor: TableDescriptor,
    index: BlockIndex,
    last_key: Box<[u8]>,
    reader: Arc<dyn FileReader>,
    /// Their indexes. Unset until the first, so that reads of an intact table take no lock.
    damaged_blocks: OnceLock<Mutex<BTreeSet<usize>>>,
    /// Whether the index is not the stored one. Its block numbers then differ, so the table uses no block cache.
    pub is_salvaged: bool,
    /// The table that has replaced this salvaged one. The reference keeps their file.
    pub reopened_table: OnceLock<Arc<Table>>,
}

/// The outcome of a lookup in one table.
pub enum TableRead {
    Absent,
    /// `None` for a tombstone.
    Found(Option<Bytes>),
    WouldBlock,
}

impl Table {
    /// Damaged metadata is recomputed from the blocks.
    pub fn open(
        fs: &dyn FileSystem,
        directory: &Path,
        descriptor: TableDescriptor,
        key_bound: Option<&[u8]>,
        hash_seed: u64,
    ) -> StorageResult<Table> {
        let reader = open_table_file(fs, directory, descriptor.id)?;
        match Table::read_metadata(descriptor, reader.clone())? {
            Some(table) => Ok(table),
            None => Table::salvage_blocks(descriptor, reader, key_bound, hash_seed),
        }
    }

    /// Returns `None` if the stored metadata is damaged.
    pub fn read_metadata(
        descriptor: TableDescriptor,
        reader: Arc<dyn FileReader>,
    ) -> StorageResult<Option<Table>> {
        let metadata = read_extent(&*reader, descriptor.data_bytes as usize..reader.get_length()? as usize)?;
        Ok(metadata.and_then(|metadata| Table::parse_metadata(descriptor, &metadata, reader)))
    }

    fn new(
        descriptor: TableDescriptor,
        index: BlockIndex,
        filter: Filter,
        last_key: &[u8],
        reader: Arc<dyn FileReader>,
    ) -> Table {
        Table {
            descriptor,
            index,
            filter,
            last_key: last_key.into(),
            reader,
            damaged_blocks: OnceLock::new(),
            is_salvaged: false,
            reopened_table: OnceLock::new(),
        }
    }

    /// Returns `None` if `metadata` is damaged.
    fn parse_metadata(
        descriptor: TableDescriptor,
        metadata: &[u8],
        reader: Arc<dyn FileReader>,
    ) -> Option<Table> {
        let TableDescriptor { id, data_bytes, .. } = descriptor;
        (compute_checksum(id, data_bytes, metadata) == descriptor.metadata_checksum).then_some(())?;
        let (index, remainder) = metadata.split_at_checked(descriptor.index_bytes as usize)?;
        let (filter, last_key) = remainder.split_at_checked(descriptor.filter_bytes as usize)?;
        let index =
            BlockIndex::parse(index).ok().filter(|index| index.get_data_bytes() as u64 == data_bytes)?;
        Some(Table::new(descriptor, index, Filter::from_bytes(filter)?, last_key, reader))
    }

    /// Returns a short key that no row exceeds. It limits the damage if the last block and the metadata are both lost.
    pub fn compute_key_bound(&self) -> Vec<u8> {
        match (KEY_BOUND_BYTES..self.last_key.len()).find(|&index| self.last_key[index] < u8::MAX) {
            Some(index) => [&self.last_key[..index], &[self.last_key[index] + 1]].concat(),
            None => self.last_key.to_vec(),
        }
    }

    pub fn get_id(&self) -> u64 {
        self.descriptor.id
    }

    pub fn get_reader(&self) -> &dyn FileReader {
        &*self.reader
    }

    pub fn get_block_count(&self) -> usize {
        self.index.get_block_count()
    }

    /// Returns the file offsets of a block.
    pub fn get_extent(&self, block_index: usize) -> Range<usize> {
        self.index.get_extent(block_index)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes() + self.filter.as_bytes().len()
    }

    /// Excludes tombstones, which would hide the size of the rows that later writes supersede.
    pub fn get_mean_row_bytes(&self) -> u64 {
        let TableDescriptor { mean_put_bytes, data_bytes, row_count, .. } = self.descriptor;
        mean_put_bytes.unwrap_or(data_bytes / row_count.max(1))
    }

    /// A row that is much larger than `block_bytes` takes most of its block. The mean would hide it among small rows.
    pub fn find_large_row_bytes(&self, key: &[u8], block_bytes: usize) -> Option<u64> {
        let is_large = |size_bytes: &usize| *size_bytes > 2 * block_bytes;
        let find_block_bytes = || self.get_extent(self.index.find_block(key)).len();
        Some(is_large(&self.index.max_block_bytes).then(find_block_bytes).filter(is_large)? as u64)
    }

    /// Returns the keys that the block of `key` may hold, if it is large and starts below `key`.
    pub fn find_large_block_across(&self, key: &[u8], block_bytes: usize) -> Option<KeyRange> {
        self.find_large_row_bytes(key, block_bytes)?;
        let index = self.index.find_block(key);
        let start = Some(self.index.decode_fence(index)).filter(|fence| &fence[..] < key)?;
        let end = (index + 1 < self.index.get_block_count()).then(|| self.index.decode_fence(index + 1));
        Some(KeyRange { start, end })
    }

    /// Starts loading the bucket that [`Table::may_contain`] reads, which Parquet's filter format specifies.
    #[inline]
    pub fn prefetch_filter(&self, hash: u64) {
        let bytes = self.filter.as_bytes();
        let bucket_index = ((hash >> 32) as usize * (bytes.len() / FILTER_BUCKET_BYTES)) >> 32;
        crate::prefetch_line(bytes.as_ptr().wrapping_add(bucket_index * FILTER_BUCKET_BYTES));
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        self.filter.contains_hash(hash)
    }

    /// Returns the indexes of the blocks that may have rows in `bounds`.
    pub fn find_blocks(&self, bounds: Bounds<'_>) -> Range<usize> {
        if bounds.is_empty() || bounds.start > &*self.last_key {
            return 0..0;
        }
        self.index.find_block(bounds.start)..self.count_blocks_before(bounds.end)
    }

    fn count_blocks_before(&self, end: Option<&[u8]>) -> usize {
        end.map_or(self.index.get_block_count(), |end| self.index.count_lower_blocks(end).0)
    }

    /// Returns the size of the blocks that may have rows in `bounds`. It is 0 only if there is no such row.
    pub fn estimate_size_bytes(&self, bounds: Bounds<'_>) -> u64 {
        self.sum_block_bytes(self.find_blocks(bounds))
    }

    /// Like [`Table::estimate_size_bytes`], but counts a block only where it starts, so that the shares of adjacent
    /// bounds add up. With large rows, the keys of one block may span many partitions.
    pub fn estimate_share_bytes(&self, bounds: Bounds<'_>) -> u64 {
        let blocks = self.find_blocks(bounds);
        if blocks.is_empty() {
            return 0;
        }
        let own_blocks = self.index.count_lower_blocks(bounds.start).0..blocks.end;
        self.sum_block_bytes(own_blocks).max(1)
    }

    fn sum_block_bytes(&self, blocks: Range<usize>) -> u64 {
        if blocks.is_empty() {
            return 0;
        }
        (self.get_extent(blocks.end - 1).end - self.get_extent(blocks.start).start) as u64
    }

    /// Returns a key inside `bounds` that roughly halves its rows, unless one block holds them.
    pub fn find_middle_key(&self, bounds: Bounds<'_>) -> Option<Vec<u8>> {
        let blocks = Some(self.find_blocks(bounds)).filter(|blocks| !blocks.is_empty())?;
        let key = self.index.decode_fence(blocks.start.midpoint(blocks.end));
        (bounds.start < &key[..] && bounds.ends_after(&key)).then_some(key)
    }

    /// Fills `buffer` if that needs no wait for the disk, and returns whether it did.
    fn try_read_bytes(&self, block_reads: &BlockReads, offset: usize, buffer: &mut [u8]) -> bool {
        block_reads.copy_bytes(self, offset, buffer) || self.reader.try_read_at(offset as u64, buffer)
    }

    /// The caller has checked the filter. It may wait for the disk if `block_reads` is `None`.
    pub fn find_value(
        self: &Arc<Self>,
        key: &[u8],
        hash: u64,
        caches: &Caches,
        block_reads: Option<&BlockReads>,
    ) -> StorageResult<TableRead> {
        // A repeated lookup needs no index if the block that it has waited for has the row.
        let search_row =
            |offset: usize, stored: &[u8]| search_block(self.get_id(), offset as u64, stored, key);
        if let Some(Ok(Some(row))) =
            block_reads.and_then(|reads| reads.visit_latest_read(&**self, search_row))
        {
            row.iter().for_each(|value| caches.insert_row(self.get_id(), hash, key, value));
            return Ok(TableRead::Found(row));
        }
        if let Some(value) = caches.get_value(self.get_id(), hash, key) {
            return Ok(TableRead::Found(Some(value)));
        }
        self.read_value(key, hash, caches, block_reads).or_else(|error| {
            // The first and the last block are also searched for keys outside the table.
            let is_outside = self.find_blocks(Bounds::new(key, &[key, &[0]].concat())).is_empty();
            if is_outside { Ok(TableRead::Absent) } else { Err(error) }
        })
    }

    fn read_value(
        self: &Arc<Self>,
        key: &[u8],
        hash: u64,
        caches: &Caches,
        block_reads: Option<&BlockReads>,
    ) -> StorageResult<TableRead> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::default());
        let block_index = self.index.find_block(key);
        self.check_block(block_index)?;
        let extent = self.index.get_extent(block_index);
        BUFFER.with_borrow_mut(|retained_buffer| {
            let mut large_buffer = Vec::new();
            let buffer =
                if extent.len() > MAX_RETAINED_BUFFER_BYTES { &mut large_buffer } else { retained_buffer };
            buffer.resize(buffer.len().max(extent.len()), 0);
            let stored = &mut buffer[..extent.len()];
            match block_reads {
                Some(reads) if self.try_read_bytes(reads, extent.start, stored) => {}
                Some(reads) => {
                    reads.add_read(self.clone(), extent);
                    return Ok(TableRead::WouldBlock);
                }
                None => (self.reader.read_at(extent.start as u64, stored))
                    .map_err(|error| self.classify_read_error(block_index, error))?,
            }
            let row = search_block(self.get_id(), extent.start as u64, stored, key)
                .map_err(|MalformedError| self.record_damage(block_index))?;
            if let Some(Some(value)) = &row {
                caches.insert_row(self.get_id(), hash, key, value);
            }
            Ok(row.map_or(TableRead::Absent, TableRead::Found))
        })
    }
}

/// The store removes no table that is referenced, so no worker closes a file.
impl BlockSource for Table {
    fn get_reader(&self) -> &dyn FileReader {
        Table::get_reader(self)
    }
}
