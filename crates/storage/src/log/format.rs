//! The encoding of batches.
//!
//! A batch's payload is its records, each after a `u32` length. The payload is cut into blocks of
//! [`BLOCK_BYTES`], and every block starts with this little-endian header:
//!
//! | Offset | Field | |
//! |-|-|-|
//! | 0 | `u32` block CRC | Covers bytes 4 to the used size |
//! | 4 | `u16` format version | |
//! | 6 | `u16` used size | The rest of the block is padding |
//! | 8 | `u64` sequence | |
//! | 16 | `u64` retained sequence | Earlier batches are released |
//! | 24 | `u32` block count | |
//! | 28 | `u32` payload CRC | Tells apart two torn attempts at one sequence |
//! | 32 | `u32` block index | |
//!
//! Headers are read only at block boundaries, where no record byte is ever written, so a record cannot
//! imitate one. Batches share no block, so a torn write cannot damage an earlier batch. The first three
//! fields keep their meaning in every format version.

use bytes::{Buf, BufMut, Bytes};

use crate::{BLOCK_BYTES, StorageError, StorageResult};

const FORMAT_VERSION: u16 = 1;
const HEADER_BYTES: usize = 36;
const BLOCK_PAYLOAD_BYTES: usize = BLOCK_BYTES - HEADER_BYTES;
/// The encoder frees the memory of a larger batch at the next one.
const MAX_RETAINED_BYTES: usize = 2 << 20;

/// The header fields that all blocks of a batch share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHeader {
    pub sequence: u64,
    pub retained_sequence: u64,
    pub block_count: u32,
    pub payload_crc: u32,
}

pub struct Block<'a> {
    pub header: BatchHeader,
    pub index: u32,
    pub payload: &'a [u8],
}

/// Reuses its buffers between batches.
#[derive(Default)]
pub struct BatchEncoder {
    /// That of one block.
    payload: Vec<u8>,
    pub blocks: Vec<u8>,
}

impl BatchEncoder {
    /// Replaces `self.blocks` with the encoded batch.
    pub fn encode_batch(&mut self, sequence: u64, retained_sequence: u64, records: &[Bytes]) {
        let encode_length = |record: &Bytes| {
            u32::try_from(record.len()).expect("log record size is below 4 GiB").to_le_bytes()
        };
        let (mut hasher, mut payload_bytes) = (crc32fast::Hasher::new(), 0);
        for record in records {
            hasher.update(&encode_length(record));
            hasher.update(record);
            payload_bytes += size_of::<u32>() + record.len();
        }
        let block_count = payload_bytes.div_ceil(BLOCK_PAYLOAD_BYTES).max(1);
        let header = BatchHeader {
            sequence,
            retained_sequence,
            block_count: block_count as u32,
            payload_crc: hasher.finalize(),
        };
        let BatchEncoder { payload, blocks } = self;
        blocks.clear();
        blocks.shrink_to(MAX_RETAINED_BYTES.max(block_count * BLOCK_BYTES));
        blocks.reserve_exact(block_count * BLOCK_BYTES);
        let mut finish_block = |payload: &mut Vec<u8>| {
            encode_block(&Block { header, index: (blocks.len() / BLOCK_BYTES) as u32, payload }, blocks);
            payload.clear();
        };
        for record in records {
            for mut part in [&encode_length(record)[..], record] {
                while payload.len() + part.len() > BLOCK_PAYLOAD_BYTES {
                    let (head, remainder) = part.split_at(BLOCK_PAYLOAD_BYTES - payload.len());
                    payload.extend_from_slice(head);
                    finish_block(payload);
                    part = remainder;
                }
                payload.extend_from_slice(part);
            }
        }
        finish_block(payload);
    }
}

fn encode_block(block: &Block<'_>, output: &mut Vec<u8>) {
    let start = output.len();
    output.put_u32_le(0);
    output.put_u16_le(FORMAT_VERSION);
    output.put_u16_le((HEADER_BYTES + block.payload.len()) as u16);
    output.put_u64_le(block.header.sequence);
    output.put_u64_le(block.header.retained_sequence);
    output.put_u32_le(block.header.block_count);
    output.put_u32_le(block.header.payload_crc);
    output.put_u32_le(block.index);
    output.extend_from_slice(block.payload);
    let crc = crc32fast::hash(&output[start + 4..]);
    output[start..start + 4].copy_from_slice(&crc.to_le_bytes());
    output.resize(start + BLOCK_BYTES, 0);
}

/// Returns `None` for a block that is unwritten, torn or damaged.
pub fn decode_block(bytes: &[u8]) -> StorageResult<Option<Block<'_>>> {
    if bytes.len() != BLOCK_BYTES {
        return Ok(None);
    }
    let mut fields = bytes;
    let (crc, version, used_bytes) = (fields.get_u32_le(), fields.get_u16_le(), fields.get_u16_le() as usize);
    if !(HEADER_BYTES..=BLOCK_BYTES).contains(&used_bytes) || crc32fast::hash(&bytes[4..used_bytes]) != crc {
        return Ok(None);
    }
    if version != FORMAT_VERSION {
        return Err(StorageError::UnsupportedFormat(format!(
            "log format version is {version}, expected {FORMAT_VERSION}"
        )));
    }
    let header = BatchHeader {
        sequence: fields.get_u64_le(),
        retained_sequence: fields.get_u64_le(),
        block_count: fields.get_u32_le(),
        payload_crc: fields.get_u32_le(),
    };
    Ok(Some(Block { header, index: fields.get_u32_le(), payload: &bytes[HEADER_BYTES..used_bytes] }))
}

/// Decodes the batch at the start of `bytes` into `payload`. Returns `None` unless it is complete.
pub fn decode_batch(bytes: &[u8], payload: &mut Vec<u8>) -> StorageResult<Option<BatchHeader>> {
    payload.clear();
    let mut first_header = None;
    for (index, block_bytes) in (0..).zip(bytes.chunks(BLOCK_BYTES)) {
        let Some(block) = decode_block(block_bytes)? else { break };
        if block.index != index || block.header != *first_header.get_or_insert(block.header) {
            break;
        }
        payload.extend_from_slice(block.payload);
        if index + 1 == block.header.block_count {
            return Ok((crc32fast::hash(payload) == block.header.payload_crc).then_some(block.header));
        }
    }
    Ok(None)
}

pub type RecordVisitor<'a> = dyn FnMut(&[u8]) -> StorageResult<()> + 'a;

pub fn visit_records(mut payload: &[u8], visit_record: &mut RecordVisitor<'_>) -> StorageResult<()> {
    while !payload.is_empty() {
        let split = payload.try_get_u32_le().ok().and_then(|size| payload.split_at_checked(size as usize));
        let Some((record, remainder)) = split else {
            return Err(StorageError::Corruption("log record extends past the end of its batch".into()));
        };
        visit_record(record)?;
        payload = remainder;
    }
    Ok(())
}
