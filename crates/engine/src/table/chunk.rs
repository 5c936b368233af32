//! The blocks of a [`zonemeta_storage::TableChunk`]: each is its length (`u32`) and its stored form, with the
//! checksum of offset 0 in table 0. The receiver verifies a block, reads its keys, and changes only that checksum
//! and the padding of the last block.

use super::block::{BlockBuilder, compute_checksum, read_block, slice_value};
use super::entries::{MalformedError, visit_entries};

const LENGTH_BYTES: usize = 4;

#[derive(Default)]
pub struct ChunkBuilder {
    /// The size of the finished blocks without their lengths.
    stored_bytes: usize,
    block: BlockBuilder,
    last_key: Vec<u8>,
    output: Vec<u8>,
}

impl ChunkBuilder {
    pub fn new(block_bytes: usize) -> ChunkBuilder {
        ChunkBuilder { block: BlockBuilder::new(block_bytes), ..ChunkBuilder::default() }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.output.len() + self.block.get_size_bytes()
    }

    /// Keys ascend.
    #[inline]
    pub fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        if self.block.is_full(&self.last_key, key, value) {
            self.finish_block();
        }
        self.block.add_row(&self.last_key, key, value, None);
        key.clone_into(&mut self.last_key);
    }

    fn finish_block(&mut self) {
        self.output.extend([0; LENGTH_BYTES]);
        let start = self.output.len();
        self.block.finish_block(self.stored_bytes, &mut self.output, |bytes| compute_checksum(0, 0, bytes));
        self.stored_bytes += self.output.len() - start;
        let length = (self.output.len() - start) as u32;
        self.output[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }

    pub fn finish_chunk(mut self) -> Vec<u8> {
        if self.block.get_size_bytes() > 0 {
            self.finish_block();
        }
        self.output
    }
}

/// Removes the first block from `blocks`, and returns its stored form. Calls `visit_key` with each of its keys.
pub fn take_block<'a>(
    blocks: &mut &'a [u8],
    mut visit_key: impl FnMut(&[u8]) -> Result<(), MalformedError>,
) -> Result<&'a [u8], MalformedError> {
    let (length, remainder) = blocks.split_first_chunk().ok_or(MalformedError)?;
    let stored;
    (stored, *blocks) =
        remainder.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(MalformedError)?;
    read_block(0, 0, stored, |list, values| {
        visit_entries(list, |key, entry| slice_value(values, entry).and_then(|_| visit_key(key)))?;
        if list.is_empty() { Err(MalformedError) } else { Ok(stored) }
    })
}
