//! Opens a table whose stored metadata is damaged. Its blocks are found by their checksums, and the bytes between two
//! intact ones count as one damaged block, which may hold any key between theirs.

use std::sync::Arc;

use sbbf_rs_safe::Filter;
use zonemeta_storage::{BLOCK_BYTES, FileReader, StorageResult};

use super::block::{find_block_end, list_possible_blocks, read_block};
use super::entries::{MalformedError, visit_entries};
use super::metadata::MetadataBuilder;
use super::{FILTER_BUCKET_BYTES, Table, TableDescriptor, read_extent};
use crate::CHUNK_BYTES;

/// Bounds the search for the end of a block. It exceeds the largest row.
const MAX_BLOCK_BYTES: usize = 16 << 20;
const FIRST_SEARCH_BYTES: usize = 16 << 10;
/// The search for the next intact block takes about a microsecond per byte. Past this, the remainder counts as damaged.
const MAX_SEARCH_BYTES: usize = 4 << 20;
/// A device may take seconds for each. Past this, the remainder counts as damaged.
const MAX_BAD_SECTOR_COUNT: usize = 256;
/// Above every row key.
const HIGHEST_KEY: [u8; 256] = [u8::MAX; 256];

/// Reads a file once from its start, with zeros in place of unreadable sectors.
struct BlockScanner<'a> {
    reader: &'a dyn FileReader,
    table_id: u64,
    end: usize,
    buffer_offset: usize,
    buffer: Vec<u8>,
    bad_sector_count: usize,
}

impl BlockScanner<'_> {
    /// Returns fewer than `length` bytes only at the end. `offset` never decreases.
    fn read_bytes(&mut self, offset: usize, length: usize) -> StorageResult<&[u8]> {
        while self.buffer_offset + self.buffer.len() < self.end.min(offset + length) {
            self.buffer.drain(..offset - std::mem::replace(&mut self.buffer_offset, offset));
            let start = offset + self.buffer.len();
            let end = self.end.min(start + CHUNK_BYTES);
            if let Some(chunk) = read_extent(self.reader, start..end)? {
                self.buffer.extend(chunk);
                continue;
            }
            for sector in (start..end).step_by(BLOCK_BYTES).map(|start| start..end.min(start + BLOCK_BYTES)) {
                let bytes = read_extent(self.reader, sector.clone())?;
                self.bad_sector_count += usize::from(bytes.is_none());
                self.buffer.extend(bytes.unwrap_or_else(|| vec![0; sector.len()]));
            }
            if self.bad_sector_count > MAX_BAD_SECTOR_COUNT {
                self.end = end;
            }
        }
        let remainder = &self.buffer[offset - self.buffer_offset..];
        Ok(&remainder[..length.min(remainder.len())])
    }

    /// Calls `search` with the bytes from `offset` on, and doubles their length until it finds something.
    fn search_bytes<T>(
        &mut self,
        offset: usize,
        max_length: usize,
        search: impl Fn(&[u8]) -> Option<T>,
    ) -> StorageResult<Option<T>> {
        let mut length = FIRST_SEARCH_BYTES;
        loop {
            let bytes = self.read_bytes(offset, length)?;
            let result = search(bytes);
            if result.is_some() || bytes.len() < length || length >= max_length {
                return Ok(result);
            }
            length *= 2;
        }
    }

    /// Returns the first intact block from `offset` on.
    fn find_block(&mut self, offset: usize) -> StorageResult<Option<IntactBlock>> {
        let table_id = self.table_id;
        let parse_block = |bytes: &[u8], start: usize, end: usize| {
            let keys =
                read_block(table_id, (offset + start) as u64, &bytes[start..end], |list, _| list_keys(list));
            Some(IntactBlock { start: offset + start, end: offset + end, keys: keys.ok()? })
        };
        let parse_first_block =
            |bytes: &[u8]| parse_block(bytes, 0, find_block_end(table_id, offset as u64, bytes)?);
        if let Some(block) = self.search_bytes(offset, MAX_BLOCK_BYTES, parse_first_block)? {
            return Ok(Some(block));
        }
        self.search_bytes(offset, MAX_SEARCH_BYTES, |bytes| {
            let extents = list_possible_blocks(table_id, offset as u64, bytes);
            extents.into_iter().find_map(|extent| parse_block(bytes, extent.start, extent.end))
        })
    }
}

struct IntactBlock {
    start: usize,
    end: usize,
    keys: Vec<Vec<u8>>,
}

fn list_keys(list: &[u8]) -> Result<Vec<Vec<u8>>, MalformedError> {
    let mut keys = Vec::new();
    visit_entries(list, |key, _| {
        keys.push(key.to_vec());
        Ok(())
    })?;
    if !keys.is_empty() && keys.is_sorted_by(|left, right| left < right) {
        Ok(keys)
    } else {
        Err(MalformedError)
    }
}

impl Table {
    pub(super) fn salvage_blocks(
        descriptor: TableDescriptor,
        reader: Arc<dyn FileReader>,
        key_bound: Option<&[u8]>,
        hash_seed: u64,
    ) -> StorageResult<Table> {
        let (table_id, data_bytes) = (descriptor.id, descriptor.data_bytes as usize);
        let end = data_bytes.min(reader.get_length()? as usize);
        let mut scanner = BlockScanner {
            reader: &*reader,
            table_id,
            end,
            buffer_offset: 0,
            buffer: Vec::new(),
            bad_sector_count: 0,
        };
        let (mut builder, mut damaged_indexes, mut offset) = (MetadataBuilder::new(hash_seed), Vec::new(), 0);
        while let Some(block) =
            scanner.find_block(offset)?.filter(|block| offset == 0 || block.keys[0] > builder.last_key)
        {
            if block.start > offset {
                damaged_indexes.push(builder.add_damaged_block(block.start - offset));
                builder.open_block(&block.keys[0]);
            }
            block.keys.iter().for_each(|key| builder.add_key(key, crate::store::hash_key(hash_seed, key)));
            builder.finish_block(block.end - block.start);
            offset = block.end;
        }
        if offset == data_bytes && offset > 0 && damaged_indexes.is_empty() {
            if let Some(table) =
                Table::parse_metadata(descriptor, &builder.encode_metadata(table_id).1, reader.clone())
            {
                return Ok(table);
            }
            // The blocks are not those that the manifest describes.
            (builder, offset) = (MetadataBuilder::new(hash_seed), 0);
        }
        if offset < data_bytes.max(1) {
            damaged_indexes
                .push(builder.add_damaged_block((data_bytes - offset).clamp(1, u32::MAX as usize)));
            builder.last_key = key_bound.unwrap_or(&HIGHEST_KEY).into();
        }
        let filter = Filter::from_bytes(&[u8::MAX; FILTER_BUCKET_BYTES]).expect("the filter has a bucket");
        let table = Table::new(descriptor, builder.build_index(), filter, &builder.last_key, reader);
        damaged_indexes.into_iter().for_each(|index| _ = table.record_damage(index));
        Ok(Table { is_salvaged: true, ..table })
    }
}
