//! The change sequences of a block's rows. Only a block with a change that an export may need has them.
//!
//! They follow the block's body: the lowest sequence, then for each row 0 or its excess over that plus one, all in
//! postcard; then the size of that (`u32`). The highest bit of the block's encoding shows that they are present.

use zonemeta_protocol::codec;

use super::entries::MalformedError;

pub const SEQUENCES_FLAG: u8 = 0x80;

/// Appends `sequences` unless all are `None`, and then the encoding.
pub fn append_trailer(sequences: &[Option<u64>], encoding: u8, output: &mut Vec<u8>) {
    let Some(&min_sequence) = sequences.iter().flatten().min() else { return output.push(encoding) };
    let codes: Vec<u64> =
        sequences.iter().map(|sequence| sequence.map_or(0, |sequence| sequence - min_sequence + 1)).collect();
    let start = output.len();
    codec::encode_stored_into(&(min_sequence, codes), output);
    output.extend(((output.len() - start) as u32).to_le_bytes());
    output.push(encoding | SEQUENCES_FLAG);
}

/// Returns the encoding, the body and the encoded sequences of a stored block without its checksum.
#[inline]
pub fn split_trailer(covered: &[u8]) -> Result<(u8, &[u8], &[u8]), MalformedError> {
    let (&encoding, body) = covered.split_last().ok_or(MalformedError)?;
    if encoding & SEQUENCES_FLAG == 0 {
        return Ok((encoding, body, &[]));
    }
    let (body, length) = body.split_last_chunk().ok_or(MalformedError)?;
    let body_length = body.len().checked_sub(u32::from_le_bytes(*length) as usize).ok_or(MalformedError)?;
    Ok((encoding & !SEQUENCES_FLAG, &body[..body_length], &body[body_length..]))
}

/// Returns the sequence of each row of a verified block, or nothing if no row has one.
pub fn decode_sequences(stored: &[u8]) -> Result<Vec<Option<u64>>, MalformedError> {
    let (covered, _checksum) = stored.split_last_chunk::<4>().ok_or(MalformedError)?;
    let (_, _, encoded) = split_trailer(covered)?;
    if encoded.is_empty() {
        return Ok(Vec::new());
    }
    let (min_sequence, codes): (u64, Vec<u64>) = codec::decode(encoded).map_err(|_| MalformedError)?;
    Ok(codes.into_iter().map(|code| min_sequence.checked_add(code.checked_sub(1)?)).collect())
}
