//! Loads the newest tables into the page cache after a start.
//!
//! A disk that is sized for cached data cannot serve a node's lookups one block at a time, but reads the same bytes in
//! chunks with a sixtieth of the operations. journal/sustained-load.md has the measurements.

use zonemeta_storage::StorageResult;

use crate::store::Store;
use crate::{CHUNK_BYTES, Pace};

impl Store {
    /// Covers at most half of the memory. Only the chunks that the page cache lacks are read and paced.
    pub fn warm_page_cache(&self, pace: &mut Pace<'_>) -> StorageResult<()> {
        let (mut remaining_bytes, mut buffer) = (self.options.memory_bytes / 2, vec![0; CHUNK_BYTES]);
        let table_ids: Vec<u64> = self.get_layout().list_tables().into_keys().rev().collect();
        for table_id in table_ids {
            // A merge may have replaced the table by one that is cached already.
            let run = self.get_layout().iter_runs().find(|run| run.table.get_id() == table_id).cloned();
            let Some(table) = run.map(|run| run.table) else { continue };
            let size_bytes = table.descriptor.data_bytes.min(remaining_bytes);
            remaining_bytes -= size_bytes;
            for offset in (0..size_bytes).step_by(CHUNK_BYTES) {
                let chunk = &mut buffer[..CHUNK_BYTES.min((size_bytes - offset) as usize)];
                if !table.get_reader().try_read_at(offset, &mut chunk[..1]) {
                    pace(chunk.len())?;
                    // The scrubber and the reads of requests deal with damage.
                    _ = table.get_reader().read_at(offset, chunk);
                }
            }
        }
        Ok(())
    }
}
