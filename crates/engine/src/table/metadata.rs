//! Builds a table's index, filter and last key from its rows: while it is written, or when the stored ones are damaged.

use sbbf_rs_safe::Filter;

use super::TableDescriptor;
use super::block::compute_checksum;
use super::index::{BlockIndex, IndexBuilder};
use crate::keys::{count_common_bytes, find_directory};
use crate::store::hash_key;

/// About 0.13% false positives.
const SMALL_FILTER_BITS_PER_KEY: usize = 16;
/// About 0.54%. A lookup meets few large tables, and they hold nearly all keys.
const LARGE_FILTER_BITS_PER_KEY: usize = 12;
const MIN_LARGE_TABLE_ROW_COUNT: usize = 300_000;

#[derive(Default)]
pub struct MetadataBuilder {
    hash_seed: u64,
    index: IndexBuilder,
    fence: Vec<u8>,
    is_block_open: bool,
    pub last_key: Vec<u8>,
    /// Of `last_key`.
    directory_length: Option<usize>,
    pub row_count: usize,
    data_bytes: u64,
    /// Those of keys and directories.
    hashes: Vec<u64>,
}

impl MetadataBuilder {
    pub fn new(hash_seed: u64) -> MetadataBuilder {
        MetadataBuilder { hash_seed, ..MetadataBuilder::default() }
    }

    /// Keys ascend.
    #[inline]
    pub fn add_key(&mut self, key: &[u8], hash: u64) {
        let common_length = count_common_bytes(&self.last_key, key);
        if !std::mem::replace(&mut self.is_block_open, true) {
            let fence = key.get(..=common_length).filter(|_| self.row_count > 0);
            fence.unwrap_or(key).clone_into(&mut self.fence);
        }
        if self.directory_length.is_none_or(|length| common_length < length) {
            let directory = find_directory(key);
            self.hashes.extend(directory.map(|directory| hash_key(self.hash_seed, directory)));
            self.directory_length = directory.map(<[u8]>::len);
        }
        key.clone_into(&mut self.last_key);
        self.row_count += 1;
        self.hashes.push(hash);
    }

    pub fn finish_block(&mut self, stored_bytes: usize) {
        self.index.add_block(&self.fence, stored_bytes);
        self.data_bytes += stored_bytes as u64;
        self.is_block_open = false;
    }

    /// Adds a block that may hold any key above the last one, and returns its index.
    pub fn add_damaged_block(&mut self, stored_bytes: usize) -> usize {
        self.fence = if self.row_count == 0 { Vec::new() } else { [&self.last_key[..], &[0]].concat() };
        self.finish_block(stored_bytes);
        self.index.block_count - 1
    }

    /// Starts a block with its whole first key as the fence, because a shorter one could precede a damaged block's keys.
    pub fn open_block(&mut self, first_key: &[u8]) {
        (self.fence, self.is_block_open) = (first_key.into(), true);
    }

    /// Returns the descriptor of table `id`, and its encoded metadata.
    pub fn encode_metadata(&self, id: u64) -> (TableDescriptor, Vec<u8>) {
        let is_large = self.row_count >= MIN_LARGE_TABLE_ROW_COUNT;
        let bits_per_key = if is_large { LARGE_FILTER_BITS_PER_KEY } else { SMALL_FILTER_BITS_PER_KEY };
        let mut filter = Filter::new(bits_per_key, self.hashes.len());
        self.hashes.iter().for_each(|&hash| _ = filter.insert_hash(hash));
        let metadata = [&self.index.list, filter.as_bytes(), &self.last_key].concat();
        let descriptor = TableDescriptor {
            id,
            max_sequence: None,
            mean_put_bytes: None,
            row_count: self.row_count as u64,
            data_bytes: self.data_bytes,
            index_bytes: self.index.list.len() as u32,
            filter_bytes: filter.as_bytes().len() as u32,
            metadata_checksum: compute_checksum(id, self.data_bytes, &metadata),
        };
        (descriptor, metadata)
    }

    /// Requires a block.
    pub fn build_index(&self) -> BlockIndex {
        BlockIndex::parse(&self.index.list).expect("the index has a block")
    }
}
