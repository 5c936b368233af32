//! A block of rows: the length of its key list (`u32`), that list, and the values.
//!
//! Keys come first so that a search reads a few adjacent cache lines. In a file, a block is followed by its
//! encoding (one byte) and a CRC-32 that also covers its location.
//!
//! Most blocks are padded to end at a page boundary, so that a lookup reads one page. Every release ignores bytes after the
//! last value of a plain or packed block.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;

use super::MAX_RETAINED_BUFFER_BYTES;
use super::entries::{Entry, MalformedError, encode_entry, search_entries};
use super::fence_budget::FenceBudget;
use super::packing::{BlockPacker, search_packed_block, unpack_block};
use super::sequences::{SEQUENCES_FLAG, append_trailer, split_trailer};
use crate::keys::count_common_bytes;
use crate::shared_slice::SharedSlice;

const LENGTH_BYTES: usize = 4;
/// The encoding and the checksum.
const TRAILER_BYTES: usize = 5;
pub const CHECKSUM_BYTES: usize = 4;
const PLAIN_ENCODING: u8 = 0;
const LZ4_ENCODING: u8 = 1;
const PACKED_ENCODING: u8 = 2;
/// A smaller gain than this fraction is not worth the time to unpack the block.
const MIN_PACKING_GAIN_DIVISOR: usize = 32;
const MAX_LZ4_RATIO: usize = 256;
/// Hashes and IDs do not compress, so after a block on which LZ4 saves less than an eighth, this many are not tried.
const COMPRESSION_BACKOFF_BLOCK_COUNT: usize = 31;
/// [`list_possible_blocks`] may miss a longer block, because it keeps the starts of only two such windows in memory.
const SEARCH_WINDOW_BYTES: usize = 200 << 10;

/// A block is padded by at most this fraction of a page.
const MAX_PADDING_DIVISOR: usize = 8;
/// This fraction of a page is left for the error of a predicted size.
const PREDICTION_MARGIN_DIVISOR: usize = 128;
/// A block that starts within this last fraction of a page extends through the next one.
const MIN_SPACE_DIVISOR: usize = 4;
const RATIO_UNIT: usize = 1024;
/// The usual size of an entry's three varints.
const ENTRY_HEADER_BYTES: usize = 4;

/// A verified block, either packed or plain.
#[derive(Clone)]
pub struct OpenBlock {
    pub bytes: SharedSlice,
    pub is_packed: bool,
}

fn create_hasher(table_id: u64, offset: u64) -> crc32fast::Hasher {
    crc32fast::Hasher::new_with_initial((table_id as u32).wrapping_mul(0x9E37_79B1) ^ offset as u32)
}

/// Returns the checksum of `bytes`, which are stored at `offset` of table `table_id`.
pub fn compute_checksum(table_id: u64, offset: u64, bytes: &[u8]) -> u32 {
    let mut hasher = create_hasher(table_id, offset);
    hasher.update(bytes);
    hasher.finalize()
}

/// Returns a stored block without its checksum.
#[inline]
pub fn verify_checksum(table_id: u64, offset: u64, stored: &[u8]) -> Result<&[u8], MalformedError> {
    let (covered, checksum) = stored.split_last_chunk().ok_or(MalformedError)?;
    let is_intact = compute_checksum(table_id, offset, covered) == u32::from_le_bytes(*checksum);
    is_intact.then_some(covered).ok_or(MalformedError)
}

/// Returns the length of the shortest prefix of `bytes` that is a stored block, for when the index is lost.
pub fn find_block_end(table_id: u64, offset: u64, bytes: &[u8]) -> Option<usize> {
    let (mut hasher, mut covered_length) = (create_hasher(table_id, offset), 0);
    let mut trailers = bytes
        .windows(TRAILER_BYTES)
        .enumerate()
        .filter(|(_, bytes)| bytes[0] & !SEQUENCES_FLAG <= PACKED_ENCODING);
    let (position, _) = trailers.find(|&(position, trailer)| {
        hasher.update(&bytes[std::mem::replace(&mut covered_length, position + 1)..=position]);
        hasher.clone().finalize().to_le_bytes() == trailer[1..]
    })?;
    Some(position + TRAILER_BYTES)
}

/// Returns the ranges of `bytes`, which start at `offset`, that pass as a block's checksum. Some do so by chance.
///
/// A CRC is linear. The difference between a block's CRC and that of all of `bytes` thus follows from its value at the
/// block's start, and each start and end can be compared by what that difference becomes at the end of `bytes`.
pub fn list_possible_blocks(table_id: u64, offset: u64, bytes: &[u8]) -> Vec<Range<usize>> {
    let (mut hasher, mut starts, mut extents) = (crc32fast::Hasher::new(), HashMap::new(), Vec::new());
    let mut previous_starts = HashMap::new();
    let advance_difference = |hasher: &crc32fast::Hasher, checksum: u32, position: usize| {
        let mut difference = crc32fast::Hasher::new_with_initial(hasher.clone().finalize() ^ checksum);
        difference.combine(&crc32fast::Hasher::new_with_initial_len(0, (bytes.len() - position) as u64));
        difference.finalize()
    };
    for (position, &[encoding, ref checksum @ ..]) in bytes.array_windows::<TRAILER_BYTES>().enumerate() {
        if position.is_multiple_of(SEARCH_WINDOW_BYTES) {
            std::mem::swap(&mut starts, &mut previous_starts);
            starts.clear();
        }
        let initial = compute_checksum(table_id, offset + position as u64, &[]);
        starts.insert(advance_difference(&hasher, initial, position), position);
        hasher.update(&[encoding]);
        if encoding & !SEQUENCES_FLAG <= PACKED_ENCODING
            && let difference = advance_difference(&hasher, u32::from_le_bytes(*checksum), position + 1)
            && let Some(&start) = starts.get(&difference).or_else(|| previous_starts.get(&difference))
        {
            extents.push(start..position + TRAILER_BYTES);
        }
    }
    extents
}

/// The unit of alignment, which is a page at the default `block_bytes`.
pub fn compute_page_bytes(block_bytes: usize) -> usize {
    block_bytes.next_power_of_two()
}

/// Pads the stored block at `start` of `output`, which has no checksum yet, unless it is compressed.
pub fn pad_block(output: &mut Vec<u8>, start: usize, padding_bytes: usize) {
    if let Ok((PLAIN_ENCODING | PACKED_ENCODING, body, _)) = split_trailer(&output[start..]) {
        let body_end = start + body.len();
        output.resize(output.len() + padding_bytes, 0);
        output[body_end..].rotate_right(padding_bytes);
    }
}

#[derive(Default)]
pub struct BlockBuilder {
    block_bytes: usize,
    /// The plain sizes whose stored form is predicted to end just before a page boundary. They follow from the previous
    /// block, and are `None` if that was compressed.
    aligned_sizes: Option<Range<usize>>,
    fence_budget: FenceBudget,
    keys: Vec<u8>,
    values: Vec<u8>,
    sequences: Vec<Option<u64>>,
    packer: BlockPacker,
    compressed: Vec<u8>,
    remaining_backoff_count: usize,
}

impl BlockBuilder {
    /// The first block starts at a page boundary.
    pub fn new(block_bytes: usize) -> BlockBuilder {
        let mut builder = BlockBuilder { block_bytes, ..BlockBuilder::default() };
        builder.aligned_sizes = Some(builder.predict_aligned_sizes(0, RATIO_UNIT));
        builder
    }

    /// `stored_ratio` is the stored size per [`RATIO_UNIT`] plain bytes.
    fn predict_aligned_sizes(&self, offset: usize, stored_ratio: usize) -> Range<usize> {
        let page_bytes = compute_page_bytes(self.block_bytes);
        let space_bytes = (offset + page_bytes / MIN_SPACE_DIVISOR).next_multiple_of(page_bytes) - offset;
        let margin_bytes = page_bytes / PREDICTION_MARGIN_DIVISOR;
        let [min_bytes, max_bytes] =
            [space_bytes + margin_bytes - page_bytes / MAX_PADDING_DIVISOR, space_bytes - margin_bytes]
                .map(|stored_bytes| stored_bytes * RATIO_UNIT / stored_ratio.max(1));
        min_bytes..max_bytes
    }

    /// Whether the block must end before this row. Call once for each row.
    #[inline]
    pub fn is_full(&mut self, previous_key: &[u8], key: &[u8], value: Option<&[u8]>) -> bool {
        let size_bytes = self.get_size_bytes();
        let compute_row_bytes = || {
            ENTRY_HEADER_BYTES + key.len() - count_common_bytes(previous_key, key)
                + value.map_or(0, <[u8]>::len)
        };
        let has_target_size = match &self.aligned_sizes {
            Some(sizes) if size_bytes < sizes.start.max(1) => size_bytes >= 2 * self.block_bytes,
            Some(sizes) if size_bytes <= sizes.end => size_bytes + compute_row_bytes() > sizes.end,
            _ => size_bytes >= self.block_bytes,
        };
        has_target_size
            && self.fence_budget.try_end_block(
                [previous_key, key],
                [size_bytes, compute_row_bytes()],
                self.block_bytes,
            )
    }

    pub fn get_size_bytes(&self) -> usize {
        self.keys.len() + self.values.len()
    }

    #[inline]
    pub fn add_row(&mut self, previous_key: &[u8], key: &[u8], value: Option<&[u8]>, sequence: Option<u64>) {
        self.sequences.push(sequence);
        if self.keys.is_empty() {
            self.fence_budget.start_block(previous_key, key);
        }
        let previous_key = if self.keys.is_empty() { &[] } else { previous_key };
        encode_entry(&mut self.keys, previous_key, key, value.map(<[u8]>::len));
        self.values.extend_from_slice(value.unwrap_or_default());
    }

    /// Appends the stored form to `output`, and starts a new block. `compute_checksum` receives the bytes that it covers.
    pub fn finish_block(
        &mut self,
        offset: usize,
        output: &mut Vec<u8>,
        compute_checksum: impl FnOnce(&[u8]) -> u32,
    ) {
        let (start, plain_length) = (output.len(), LENGTH_BYTES + self.get_size_bytes());
        let mut encoding = PACKED_ENCODING;
        if !self.packer.try_pack(&self.keys, &self.values, output)
            || output.len() - start > plain_length - plain_length / MIN_PACKING_GAIN_DIVISOR
        {
            output.truncate(start);
            append_plain(&self.keys, &self.values, output);
            encoding = PLAIN_ENCODING;
        }
        if let Some(compressed) = self.try_compress(output.len() - start) {
            output.truncate(start);
            output.extend_from_slice(&(plain_length as u32).to_le_bytes());
            output.extend_from_slice(compressed);
            encoding = LZ4_ENCODING;
        }
        append_trailer(&self.sequences, encoding, output);
        let (stored_bytes, page_bytes) =
            (output.len() - start + CHECKSUM_BYTES, compute_page_bytes(self.block_bytes));
        let padding_bytes = (offset + stored_bytes).wrapping_neg() % page_bytes;
        if padding_bytes <= page_bytes / MAX_PADDING_DIVISOR {
            pad_block(output, start, padding_bytes);
        }
        let checksum = compute_checksum(&output[start..]);
        output.extend_from_slice(&checksum.to_le_bytes());
        let stored_ratio = stored_bytes * RATIO_UNIT / self.get_size_bytes();
        self.aligned_sizes = (encoding != LZ4_ENCODING)
            .then(|| self.predict_aligned_sizes(offset + output.len() - start, stored_ratio));
        self.keys.clear();
        self.values.clear();
        self.sequences.clear();
    }

    /// Returns the LZ4 form if it saves an eighth of `stored_length`.
    fn try_compress(&mut self, stored_length: usize) -> Option<&[u8]> {
        if self.remaining_backoff_count > 0 {
            self.remaining_backoff_count -= 1;
            return None;
        }
        let mut plain = Vec::with_capacity(LENGTH_BYTES + self.get_size_bytes());
        append_plain(&self.keys, &self.values, &mut plain);
        self.compressed.resize(lz4_flex::block::get_maximum_output_size(plain.len()), 0);
        let length = lz4_flex::block::compress_into(&plain, &mut self.compressed)
            .expect("the output has the maximum size");
        if LENGTH_BYTES + length > stored_length - stored_length / 8 {
            self.remaining_backoff_count = COMPRESSION_BACKOFF_BLOCK_COUNT;
            return None;
        }
        Some(&self.compressed[..length])
    }
}

fn append_plain(list: &[u8], values: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(&(list.len() as u32).to_le_bytes());
    output.extend_from_slice(list);
    output.extend_from_slice(values);
}

/// Verifies a stored block, and calls `read` with its key list and its values.
pub fn read_block<T>(
    table_id: u64,
    offset: u64,
    stored: &[u8],
    read: impl FnOnce(&[u8], &[u8]) -> Result<T, MalformedError>,
) -> Result<T, MalformedError> {
    let (encoding, body, _) = split_trailer(verify_checksum(table_id, offset, stored)?)?;
    decode_block(encoding, body, read)
}

/// Verifies a stored block, and finds the row of `key`. Its value is `None` for a tombstone.
pub fn search_block(
    table_id: u64,
    offset: u64,
    stored: &[u8],
    key: &[u8],
) -> Result<Option<Option<Bytes>>, MalformedError> {
    let (encoding, body, _) = split_trailer(verify_checksum(table_id, offset, stored)?)?;
    if encoding == PACKED_ENCODING {
        return search_packed_block(body, key);
    }
    decode_block(encoding, body, |list, values| {
        let result = search_entries(list, key)?;
        let entry = result.entry.filter(|_| result.is_equal);
        entry.map(|entry| Ok(slice_value(values, &entry)?.map(Bytes::copy_from_slice))).transpose()
    })
}

/// Verifies a stored block, and returns the form in which a cursor reads it. A compressed block, or one above
/// `max_packed_bytes`, becomes a plain copy.
pub fn open_block(
    table_id: u64,
    offset: u64,
    stored: SharedSlice,
    max_packed_bytes: usize,
) -> Result<OpenBlock, MalformedError> {
    let (encoding, body, _) = split_trailer(verify_checksum(table_id, offset, &stored)?)?;
    let (is_packed, body_length) = (encoding == PACKED_ENCODING, body.len());
    Ok(if encoding == PLAIN_ENCODING || is_packed && body_length <= max_packed_bytes {
        OpenBlock { bytes: stored.into_slice(0..body_length), is_packed }
    } else {
        OpenBlock { bytes: decode_block(encoding, body, join_block)?, is_packed: false }
    })
}

fn decode_block<T>(
    encoding: u8,
    body: &[u8],
    read: impl FnOnce(&[u8], &[u8]) -> Result<T, MalformedError>,
) -> Result<T, MalformedError> {
    thread_local!(static BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default());
    match encoding {
        PLAIN_ENCODING => split_block(body).and_then(|(list, values)| read(list, values)),
        LZ4_ENCODING => split_block(&decompress_block(body)?).and_then(|(list, values)| read(list, values)),
        PACKED_ENCODING => BUFFERS.with_borrow_mut(|[list, values]| {
            let result = unpack_block(body, list, values).and_then(|()| read(list, values));
            for buffer in [list, values] {
                buffer.clear();
                buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
            }
            result
        }),
        _ => Err(MalformedError),
    }
}

/// Returns the plain block with these parts.
pub fn join_block(list: &[u8], values: &[u8]) -> Result<SharedSlice, MalformedError> {
    SharedSlice::create_with(LENGTH_BYTES + list.len() + values.len(), |plain| {
        plain[..LENGTH_BYTES].copy_from_slice(&(list.len() as u32).to_le_bytes());
        plain[LENGTH_BYTES..][..list.len()].copy_from_slice(list);
        plain[LENGTH_BYTES + list.len()..].copy_from_slice(values);
        Ok(())
    })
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
