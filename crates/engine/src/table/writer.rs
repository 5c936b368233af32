//! Writes a table in paced chunks.

use zonemeta_storage::{File, StorageResult};

use super::block::BlockBuilder;
use super::metadata::MetadataBuilder;
use super::{Table, get_table_path};
use crate::store::Store;
use crate::{CHUNK_BYTES, Pace};

/// Dropping it removes the file of an unfinished table.
pub struct TableWriter<'a> {
    store: &'a Store,
    id: u64,
    /// Created by the first write, so a table without rows has no file.
    file: Option<Box<dyn File>>,
    written_bytes: u64,
    pending: Vec<u8>,
    block: BlockBuilder,
    metadata: MetadataBuilder,
}

impl Drop for TableWriter<'_> {
    fn drop(&mut self) {
        if self.file.take().is_some() {
            // If this fails, the next start removes the file.
            _ = self.store.fs.remove_file(&get_table_path(&self.store.directory, self.id));
        }
    }
}

impl<'a> TableWriter<'a> {
    pub fn new(store: &'a Store) -> TableWriter<'a> {
        TableWriter {
            store,
            id: store.allocate_table_id(),
            file: None,
            written_bytes: 0,
            pending: Vec::new(),
            block: BlockBuilder::default(),
            metadata: MetadataBuilder::new(store.hash_seed),
        }
    }

    /// Keys ascend.
    #[inline]
    pub fn add_row(
        &mut self,
        key: &[u8],
        hash: u64,
        value: Option<&[u8]>,
        pace: &mut Pace<'_>,
    ) -> StorageResult<()> {
        self.block.add_row(&self.metadata.last_key, key, value);
        self.metadata.add_key(key, hash);
        if self.block.get_size_bytes() >= self.store.options.block_bytes {
            self.finish_block();
            self.write_pending(self.pending.len() / CHUNK_BYTES * CHUNK_BYTES, pace)?;
        }
        Ok(())
    }

    fn get_size_bytes(&self) -> u64 {
        self.written_bytes + self.pending.len() as u64
    }

    fn finish_block(&mut self) {
        let offset = self.get_size_bytes();
        self.block.finish_block(self.id, offset, &mut self.pending);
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
            file.write_through_cache(self.written_bytes, chunk)?;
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
        let (descriptor, metadata) = self.metadata.encode_metadata(self.id);
        self.pending.extend_from_slice(&metadata);
        self.write_pending(self.pending.len(), pace)?;
        self.file.as_mut().expect("the metadata was written").sync()?;
        let reader = self.store.fs.open_reader(&get_table_path(&self.store.directory, self.id))?;
        self.file = None;
        Ok(Some(Table::parse_metadata(descriptor, &metadata, reader.into()).expect("new metadata is valid")))
    }
}
