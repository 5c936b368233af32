//! Writes a table in paced chunks.

use std::ops::Deref;

use zonemeta_storage::{File, StorageResult};

use super::block::{BlockBuilder, CHECKSUM_BYTES, compute_checksum, compute_page_bytes, pad_block};
use super::chunk::take_block;
use super::entries::MalformedError;
use super::metadata::MetadataBuilder;
use super::{Table, get_table_path};
use crate::keys::Bounds;
use crate::store::Store;
use crate::{CHUNK_BYTES, Pace};

/// A smaller chunk is not worth up to a page of padding.
const MIN_PADDED_CHUNK_PAGE_COUNT: usize = 16;

/// Dropping it removes the file of an unfinished table.
pub struct TableWriter<S: Deref<Target = Store>> {
    store: S,
    id: u64,
    /// Created by the first write, so a table without rows has no file.
    file: Option<Box<dyn File>>,
    /// Whether the table stays in the page cache.
    pub is_cached: bool,
    written_bytes: u64,
    pending: Vec<u8>,
    block: BlockBuilder,
    metadata: MetadataBuilder,
    max_sequence: Option<u64>,
    /// Of the rows from `add_row`. The sizes are without compression.
    put_count: u64,
    put_bytes: u64,
    tombstone_bytes: u64,
}

impl<S: Deref<Target = Store>> Drop for TableWriter<S> {
    fn drop(&mut self) {
        if self.file.take().is_some() {
            // If this fails, the next start removes the file.
            _ = self.store.fs.remove_file(&get_table_path(&self.store.directory, self.id));
        }
    }
}

impl<S: Deref<Target = Store>> TableWriter<S> {
    pub fn new(store: S) -> TableWriter<S> {
        TableWriter {
            id: store.allocate_table_id(),
            file: None,
            is_cached: true,
            written_bytes: 0,
            pending: Vec::new(),
            block: BlockBuilder::new(store.options.block_bytes),
            metadata: MetadataBuilder::new(store.hash_seed),
            max_sequence: None,
            put_count: 0,
            put_bytes: 0,
            tombstone_bytes: 0,
            store,
        }
    }

    /// Keys ascend.
    #[inline]
    pub fn add_row(
        &mut self,
        key: &[u8],
        hash: u64,
        value: Option<&[u8]>,
        sequence: Option<u64>,
        pace: &mut Pace<'_>,
    ) -> StorageResult<()> {
        match value {
            Some(value) => {
                self.put_count += 1;
                self.put_bytes += (key.len() + value.len()) as u64;
            }
            None => self.tombstone_bytes += key.len() as u64,
        }
        if self.block.is_full(&self.metadata.last_key, key, value) {
            self.finish_block();
            self.write_pending(self.pending.len() / CHUNK_BYTES * CHUNK_BYTES, pace)?;
        }
        self.block.add_row(&self.metadata.last_key, key, value, sequence);
        self.max_sequence = self.max_sequence.max(sequence);
        self.metadata.add_key(key, hash);
        Ok(())
    }

    /// Appends the `blocks` of a chunk, and calls `visit_key` with each key and its hash. Returns false if one is
    /// malformed, out of order or outside `bounds`. A table gets either rows or chunks.
    pub fn add_chunk(
        &mut self,
        mut blocks: &[u8],
        bounds: Bounds<'_>,
        mut visit_key: impl FnMut(&[u8], u64),
    ) -> StorageResult<bool> {
        let chunk_bytes = blocks.len();
        while !blocks.is_empty() {
            let stored = take_block(&mut blocks, |key| {
                let is_ascending = self.metadata.row_count == 0 || &self.metadata.last_key[..] < key;
                if !is_ascending || !bounds.contains(key) {
                    return Err(MalformedError);
                }
                let hash = self.store.hash_key(key);
                self.metadata.add_key(key, hash);
                visit_key(key, hash);
                Ok(())
            });
            let Some((covered, _)) = stored.ok().and_then(<[u8]>::split_last_chunk::<CHECKSUM_BYTES>) else {
                return Ok(false);
            };
            let (offset, start) = (self.get_size_bytes(), self.pending.len());
            self.pending.extend_from_slice(covered);
            // The sender has aligned the next chunk's blocks to its start.
            let page_bytes = compute_page_bytes(self.store.options.block_bytes);
            if blocks.is_empty() && chunk_bytes >= MIN_PADDED_CHUNK_PAGE_COUNT * page_bytes {
                let end = offset as usize + covered.len() + CHECKSUM_BYTES;
                pad_block(&mut self.pending, start, end.wrapping_neg() % page_bytes);
            }
            let checksum = compute_checksum(self.id, offset, &self.pending[start..]);
            self.pending.extend(checksum.to_le_bytes());
            self.metadata.finish_block(self.pending.len() - start);
        }
        // The acknowledgements of chunks are paced instead.
        self.write_pending(self.pending.len() / CHUNK_BYTES * CHUNK_BYTES, &mut |_| Ok(())).map(|()| true)
    }

    /// Returns the table's ID if it has a file, which the caller must then remove.
    pub fn abandon_file(&mut self) -> Option<u64> {
        self.file.take().map(|_| self.id)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.written_bytes + self.pending.len() as u64
    }

    fn finish_block(&mut self) {
        let offset = self.get_size_bytes();
        self.block.finish_block(offset as usize, &mut self.pending, |bytes| {
            compute_checksum(self.id, offset, bytes)
        });
        self.metadata.finish_block((self.get_size_bytes() - offset) as usize);
    }

    /// Writes start at multiples of the chunk size, so no page goes to the device twice.
    fn write_pending(&mut self, size_bytes: usize, pace: &mut Pace<'_>) -> StorageResult<()> {
        for chunk in self.pending[..size_bytes].chunks(CHUNK_BYTES) {
            pace(chunk.len())?;
            let file = match &mut self.file {
                Some(file) => file,
                none => {
                    none.insert(self.store.fs.open_file(&get_table_path(&self.store.directory, self.id))?)
                }
            };
            match self.is_cached {
                true => file.write_through_cache(self.written_bytes, chunk)?,
                false => file.write_at(self.written_bytes, chunk)?,
            }
            self.written_bytes += chunk.len() as u64;
        }
        self.pending.drain(..size_bytes);
        Ok(())
    }

    /// Makes the contents durable, but not the file's name. Returns `None` if there is no row.
    pub fn finish_table(mut self, pace: &mut Pace<'_>) -> StorageResult<Option<Table>> {
        if self.metadata.row_count == 0 {
            return Ok(None);
        }
        if self.block.get_size_bytes() > 0 {
            self.finish_block();
        }
        let (mut descriptor, metadata) = self.metadata.encode_metadata(self.id);
        descriptor.max_sequence = self.max_sequence;
        descriptor.mean_put_bytes = (self.put_count > 0 && self.tombstone_bytes > 0).then(|| {
            let put_share = self.put_bytes as f64 / (self.put_bytes + self.tombstone_bytes) as f64;
            (descriptor.data_bytes as f64 * put_share) as u64 / self.put_count
        });
        self.pending.extend_from_slice(&metadata);
        self.write_pending(self.pending.len(), pace)?;
        self.file.as_mut().expect("the metadata was written").sync()?;
        let reader = self.store.fs.open_reader(&get_table_path(&self.store.directory, self.id))?;
        self.file = None;
        Ok(Some(Table::parse_metadata(descriptor, &metadata, reader.into()).expect("new metadata is valid")))
    }
}
