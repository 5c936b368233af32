//! A table's damaged blocks. Nothing about them is stored: after a restart, a read or the scrubber finds them again.

use std::io;
use std::ops::Range;
use std::path::Path;

use zonemeta_storage::{FileReader, FileSystem, StorageError, StorageResult};

use super::block::{compute_checksum, read_block, slice_value, verify_checksum};
use super::entries::visit_entries;
use super::{Table, TableDescriptor, get_table_path};
use crate::keys::{Bounds, KeyRange};
use crate::{CHUNK_BYTES, Pace};

/// Whether `error` says that stored bytes are lost, and not that the device or the process has failed.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData
    )
}

/// Stands for a file that cannot be opened.
struct MissingFile;

impl FileReader for MissingFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn read_at(&self, _offset: u64, _buffer: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn try_read_at(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }
}

/// Turns a missing file into one whose reads all fail.
pub fn tolerate_missing_file(result: io::Result<Box<dyn FileReader>>) -> io::Result<Box<dyn FileReader>> {
    match result {
        Err(error) if is_damage(&error) => Ok(Box::new(MissingFile)),
        result => result,
    }
}

/// Returns `None` if the bytes are lost.
pub fn read_extent(reader: &dyn FileReader, extent: Range<usize>) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; extent.len()];
    match reader.read_at(extent.start as u64, &mut bytes) {
        Err(error) if is_damage(&error) => Ok(None),
        result => result.map(|()| Some(bytes)),
    }
}

impl Table {
    /// Returns the error for the read that found the damage.
    pub(super) fn record_damage(&self, block_index: usize) -> StorageError {
        self.damaged_blocks.get_or_init(Default::default).lock().insert(block_index);
        StorageError::DamagedRows(format!("block {block_index} of table {}", self.get_id()))
    }

    pub(super) fn classify_read_error(&self, block_index: usize, error: io::Error) -> StorageError {
        if is_damage(&error) { self.record_damage(block_index) } else { error.into() }
    }

    fn has_damaged_block(&self, find_blocks: impl FnOnce() -> Range<usize>) -> bool {
        self.damaged_blocks.get().is_some_and(|damaged| {
            let blocks = find_blocks();
            !blocks.is_empty() && damaged.lock().range(blocks).next().is_some()
        })
    }

    /// Fails if the block is known to be damaged. A device may take seconds for each read of a bad sector.
    #[inline]
    pub(super) fn check_block(&self, block_index: usize) -> StorageResult<()> {
        match self.has_damaged_block(|| block_index..block_index + 1) {
            true => Err(self.record_damage(block_index)),
            false => Ok(()),
        }
    }

    pub fn has_damage(&self, bounds: Bounds<'_>) -> bool {
        self.has_damaged_block(|| self.find_blocks(bounds))
    }

    /// Returns the keys that adjacent blocks may hold.
    pub fn compute_key_range(&self, blocks: Range<usize>) -> KeyRange {
        let end = match blocks.end < self.get_block_count() {
            true => self.index.decode_fence(blocks.end),
            false => [&self.last_key[..], &[0]].concat(),
        };
        KeyRange { start: self.index.decode_fence(blocks.start), end: Some(end) }
    }

    /// Returns the parts of `bounds` that damaged blocks cover, in key order.
    pub fn list_damaged_ranges(&self, bounds: Bounds<'_>) -> Vec<KeyRange> {
        let Some(damaged) = self.damaged_blocks.get().filter(|_| self.has_damage(bounds)) else {
            return Vec::new();
        };
        let indexes: Vec<usize> = damaged.lock().range(self.find_blocks(bounds)).copied().collect();
        let clip_range = |adjacent: &[usize]| {
            let range = self.compute_key_range(adjacent[0]..adjacent[0] + adjacent.len());
            range.get_bounds().intersect(bounds).to_range()
        };
        indexes.chunk_by(|left, right| left + 1 == *right).map(clip_range).collect()
    }

    /// Verifies the first chunk of `blocks` through `reader`, and returns the index after the last.
    pub fn scrub_blocks(
        &self,
        reader: &dyn FileReader,
        blocks: Range<usize>,
        pace: &mut Pace<'_>,
    ) -> StorageResult<usize> {
        let first_index = blocks.start;
        let start = self.get_extent(first_index).start;
        let extents: Vec<Range<usize>> = blocks
            .take_while(|&index| self.check_block(index).is_ok())
            .map(|index| self.get_extent(index))
            .take_while(|extent| extent.start < start + CHUNK_BYTES)
            .collect();
        let Some(end) = extents.last().map(|extent| extent.end) else { return Ok(first_index + 1) };
        pace(end - start)?;
        let chunk = read_extent(reader, start..end)?;
        for (index, extent) in (first_index..).zip(&extents) {
            let verify = |stored: &[u8]| verify_checksum(self.get_id(), extent.start as u64, stored).is_ok();
            let is_intact = match &chunk {
                Some(chunk) => verify(&chunk[extent.start - start..extent.end - start]),
                None => read_extent(reader, extent.clone())?.is_some_and(|stored| verify(&stored)),
            };
            if !is_intact {
                self.record_damage(index);
            }
        }
        Ok(first_index + extents.len())
    }

    /// Reads the damaged blocks again, and forgets the damage of those that are intact both through `direct_reader` and
    /// through the page cache.
    pub fn recheck_blocks(&self, direct_reader: &dyn FileReader) -> StorageResult<()> {
        let Some(damaged) = self.damaged_blocks.get() else { return Ok(()) };
        let indexes = damaged.lock().clone();
        for (index, extent) in indexes.into_iter().map(|index| (index, self.get_extent(index))) {
            let is_intact = |reader| -> io::Result<bool> {
                let verify = |stored: Vec<u8>| {
                    read_block(self.get_id(), extent.start as u64, &stored, |list, values| {
                        visit_entries(list, |_, entry| slice_value(values, entry).map(drop))
                    })
                };
                Ok(read_extent(reader, extent.clone())?.is_some_and(|stored| verify(stored).is_ok()))
            };
            if is_intact(direct_reader)? && is_intact(&*self.reader)? {
                damaged.lock().remove(&index);
            }
        }
        Ok(())
    }

    /// Rewrites the stored metadata from memory if it is damaged.
    pub fn scrub_metadata(
        &self,
        (fs, directory): (&dyn FileSystem, &Path),
        reader: &dyn FileReader,
        pace: &mut Pace<'_>,
    ) -> StorageResult<()> {
        let TableDescriptor { id, data_bytes, metadata_checksum, .. } = self.descriptor;
        let metadata = [self.index.get_list(), self.filter.as_bytes(), &self.last_key].concat();
        let is_unreadable = compute_checksum(id, data_bytes, &metadata) != metadata_checksum;
        let chunks = (data_bytes as usize..).step_by(CHUNK_BYTES).zip(metadata.chunks(CHUNK_BYTES));
        for (offset, expected) in chunks.filter(|_| !is_unreadable) {
            pace(expected.len())?;
            if read_extent(reader, offset..offset + expected.len())?.as_deref() != Some(expected) {
                let result = fs.open_file(&get_table_path(directory, id)).and_then(|mut file| {
                    file.write_through_cache(offset as u64, expected)?;
                    file.sync()
                });
                // A write of part of a page fails if that page is unreadable. No row depends on this write.
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot rewrite a table's index; each start recomputes it from the blocks");
                }
            }
        }
        Ok(())
    }
}
