//! Loads the newest runs into the page cache after a start.
//!
//! A disk that is sized for cached data cannot serve a node's lookups one block at a time, but reads the same bytes in
//! chunks with a sixtieth of the operations. journal/sustained-load.md has the measurements.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use zonemeta_storage::StorageResult;

use crate::layout::{Layout, sum_run_bytes};
use crate::store::Store;
use crate::table::Table;
use crate::{CHUNK_BYTES, Pace};

/// Returns the blocks of the runs with the newest rows, up to `max_bytes`. A table's ID says little about their age,
/// because a merge of the oldest runs gets a new one.
fn list_newest_extents(layout: &Layout, mut max_bytes: u64) -> Vec<(Weak<Table>, Range<usize>)> {
    let mut runs = Vec::new();
    for (index, partition) in layout.get_partitions().iter().enumerate() {
        let (total_bytes, mut newer_bytes) = (sum_run_bytes(&partition.runs), 0);
        for run in &partition.runs {
            // The share of the partition that is newer than the run's median row.
            let age = (newer_bytes + run.size_bytes / 2) as f64 / total_bytes as f64;
            runs.push((age, index, run));
            newer_bytes += run.size_bytes;
        }
    }
    runs.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut extents = BTreeMap::new();
    for (_, index, run) in runs {
        let (table, blocks) = (&run.table, run.table.find_blocks(layout.get_bounds(index)));
        if max_bytes > 0 && !blocks.is_empty() {
            let start = table.get_extent(blocks.start).start;
            let end = table.get_extent(blocks.end - 1).end.min(start.saturating_add(max_bytes as usize));
            max_bytes = max_bytes.saturating_sub(run.size_bytes);
            extents.insert((Reverse(table.get_id()), start, index), (table, start..end));
        }
    }
    // The runs of a flush are small and adjacent.
    let mut joined = Vec::<(Weak<Table>, Range<usize>)>::new();
    for (table, extent) in extents.into_values() {
        match joined.last_mut() {
            Some((last, previous)) if last.as_ptr() == Arc::as_ptr(table) && extent.start <= previous.end => {
                previous.end = previous.end.max(extent.end)
            }
            _ => joined.push((Arc::downgrade(table), extent)),
        }
    }
    joined
}

impl Store {
    /// Covers at most half of the memory. Only the chunks that the page cache lacks are read and paced.
    pub fn warm_page_cache(&self, pace: &mut Pace<'_>) -> StorageResult<()> {
        let mut buffer = vec![0; CHUNK_BYTES];
        for (table, extent) in list_newest_extents(&self.get_layout(), self.options.memory_bytes / 2) {
            for offset in extent.clone().step_by(CHUNK_BYTES) {
                // A merge may have replaced the table by one that is cached already.
                let Some(table) = table.upgrade() else { break };
                let chunk = &mut buffer[..CHUNK_BYTES.min(extent.end - offset)];
                // Its ends may share a page with other blocks, or with the metadata.
                let middle_offset = (offset + chunk.len() / 2) as u64;
                if !table.get_reader().try_read_at(middle_offset, &mut chunk[..1]) {
                    pace(chunk.len())?;
                    // The scrubber and the reads of requests deal with damage.
                    _ = table.get_reader().read_at(offset as u64, chunk);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_storage::WriteBatchBuilder;
    use zonemeta_storage::memory::MemoryFileSystem;

    use super::*;
    use crate::{Engine, EngineOptions, TieredEngine};

    #[test]
    fn prefer_new_rows_to_a_later_merge_of_old_ones() {
        let options = EngineOptions { buffer_bytes: 1 << 20, ..EngineOptions::default() };
        let engine =
            TieredEngine::open(Arc::new(MemoryFileSystem::new(1)), "/engine".as_ref(), options).unwrap();
        for row_count in [2000_u32, 100] {
            let mut builder = WriteBatchBuilder::default();
            (0..row_count)
                .for_each(|index| builder.put_row(&(index + (1 << 24)).to_be_bytes(), &index.to_le_bytes()));
            engine.write(&[builder.take_batch()]).and_then(|()| engine.flush()).unwrap();
        }
        let mut partitions = engine.store.get_layout().get_partitions().to_vec();
        for _ in 0..2 {
            let newest = partitions[0].runs[0].clone();
            let extents = list_newest_extents(&Layout::new(partitions.clone()), newest.size_bytes);
            let [(table, extent)] = &extents[..] else { panic!("extents={extents:?}") };
            assert_eq!(
                (table.as_ptr(), extent.len() as u64),
                (Arc::as_ptr(&newest.table), newest.size_bytes)
            );
            // The older run now has the higher table ID.
            partitions[0].runs.reverse();
        }
    }
}
