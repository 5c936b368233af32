//! A block of rows: the length of its key list (`u32`), that list, and the values.
//!
//! Keys come first so that a search reads a few adjacent cache lines. In a file, a block is followed by its
//! encoding (one byte) and a CRC-32 that also covers its location.

use super::entries::{Entry, MalformedError, encode_entry};
use crate::shared_slice::SharedSlice;

const LENGTH_BYTES: usize = 4;
const PLAIN_ENCODING: u8 = 0;
const LZ4_ENCODING: u8 = 1;
const MAX_LZ4_RATIO: usize = 256;
/// Hashes and IDs do not compress, so after a block that saves less than an eighth, this many are not tried.
const COMPRESSION_BACKOFF_BLOCK_COUNT: usize = 31;

/// Returns the checksum of `bytes`, which are stored at `offset` of table `table_id`.
pub fn compute_checksum(table_id: u64, offset: u64, bytes: &[u8]) -> u32 {
    let location = (table_id as u32).wrapping_mul(0x9E37_79B1) ^ offset as u32;
    let mut hasher = crc32fast::Hasher::new_with_initial(location);
    hasher.update(bytes);
    hasher.finalize()
}

#[derive(Default)]
pub struct BlockBuilder {
    keys: Vec<u8>,
    values: Vec<u8>,
    compressed: Vec<u8>,
    remaining_backoff_count: usize,
}

impl BlockBuilder {
    pub fn get_size_bytes(&self) -> usize {
        self.keys.len() + self.values.len()
    }

    #[inline]
    pub fn add_row(&mut self, previous_key: &[u8], key: &[u8], value: Option<&[u8]>) {
        let previous_key = if self.keys.is_empty() { &[] } else { previous_key };
        encode_entry(&mut self.keys, previous_key, key, value.map(<[u8]>::len));
        self.values.extend_from_slice(value.unwrap_or_default());
    }

    /// Appends the stored form to `output`, and starts a new block.
    pub fn finish_block(&mut self, table_id: u64, offset: u64, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&(self.keys.len() as u32).to_le_bytes());
        output.append(&mut self.keys);
        output.append(&mut self.values);
        let encoding = if self.try_compress(output, start) { LZ4_ENCODING } else { PLAIN_ENCODING };
        output.push(encoding);
        let checksum = compute_checksum(table_id, offset, &output[start..]);
        output.extend_from_slice(&checksum.to_le_bytes());
    }

    fn try_compress(&mut self, output: &mut Vec<u8>, start: usize) -> bool {
        if self.remaining_backoff_count > 0 {
            self.remaining_backoff_count -= 1;
            return false;
        }
        let plain_length = output.len() - start;
        self.compressed.resize(lz4_flex::block::get_maximum_output_size(plain_length), 0);
        let length = lz4_flex::block::compress_into(&output[start..], &mut self.compressed)
            .expect("the output has the maximum size");
        if LENGTH_BYTES + length > plain_length - plain_length / 8 {
            self.remaining_backoff_count = COMPRESSION_BACKOFF_BLOCK_COUNT;
            return false;
        }
        output.truncate(start);
        output.extend_from_slice(&(plain_length as u32).to_le_bytes());
        output.extend_from_slice(&self.compressed[..length]);
        true
    }
}

/// Verifies a stored block. Returns the length of its plain form if that is a prefix of `stored`, and
/// otherwise the plain form.
pub fn verify_block(table_id: u64, offset: u64, stored: &[u8]) -> Result<BlockContents, MalformedError> {
    let (covered, checksum) = stored.split_last_chunk().ok_or(MalformedError)?;
    if compute_checksum(table_id, offset, covered) != u32::from_le_bytes(*checksum) {
        return Err(MalformedError);
    }
    match covered.split_last() {
        Some((&PLAIN_ENCODING, plain)) => Ok(BlockContents::Prefix(plain.len())),
        Some((&LZ4_ENCODING, compressed)) => decompress_block(compressed).map(BlockContents::Decompressed),
        _ => Err(MalformedError),
    }
}

pub enum BlockContents {
    Prefix(usize),
    Decompressed(Vec<u8>),
}

impl BlockContents {
    pub fn get_plain<'a>(&'a self, stored: &'a [u8]) -> &'a [u8] {
        match self {
            BlockContents::Prefix(length) => &stored[..*length],
            BlockContents::Decompressed(plain) => plain,
        }
    }

    pub fn into_plain(self, stored: SharedSlice) -> SharedSlice {
        match self {
            BlockContents::Prefix(length) => stored.into_slice(0..length),
            BlockContents::Decompressed(plain) => SharedSlice::copy_from(&plain),
        }
    }
}

fn decompress_block(compressed: &[u8]) -> Result<Vec<u8>, MalformedError> {
    let (plain_length, compressed) = compressed.split_first_chunk().ok_or(MalformedError)?;
    let plain_length = u32::from_le_bytes(*plain_length) as usize;
    if plain_length > compressed.len() * MAX_LZ4_RATIO {
        return Err(MalformedError);
    }
    lz4_flex::block::decompress(compressed, plain_length).map_err(|_| MalformedError)
}

/// Returns the key list and the values of a plain block.
#[inline]
pub fn split_block(plain: &[u8]) -> Result<(&[u8], &[u8]), MalformedError> {
    let (length, remainder) = plain.split_first_chunk().ok_or(MalformedError)?;
    remainder.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(MalformedError)
}

#[inline]
pub fn slice_value<'a>(values: &'a [u8], entry: &Entry) -> Result<Option<&'a [u8]>, MalformedError> {
    let value = values.get(entry.payload.clone()).ok_or(MalformedError)?;
    Ok((!entry.is_tombstone).then_some(value))
}
