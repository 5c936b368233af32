//! A block encoding for rows that are mostly random, and on which LZ4 therefore gains nothing.
//!
//! It removes what such rows still repeat: the ending of their keys, the start of their values, half of each digit
//! of an ID in a key, and the unused bits of lengths.
//!
//! | Part | Contents |
//! |---|---|
//! | [`Header`] | In postcard |
//! | Fields | Per row, each of [`Fields`] minus its minimum, in the header's number of bits |
//! | Rows | Per row, the start of its key's suffix, the digit pairs of the remainder, and the end of its value |

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{codec, declare_stored_types};

use super::entries::{Entry, KeySearch, MalformedError, encode_entry_header};
use crate::keys::count_common_bytes;

const DIGIT_COUNT: usize = 16;
const NOT_A_DIGIT: u8 = u8::MAX;
/// The digits are the first distinct bytes among this many before the ending of each key.
const SAMPLED_BYTES: usize = 8;
/// One unaligned load reads the fields of a row.
const MAX_ROW_BITS: usize = 56;
/// With the row count, this bounds the output of a malformed block.
const MAX_REPEATED_BYTES: usize = 64;
const MAX_ROW_COUNT: usize = 4096;

/// The bytes shared with the previous key, the key's length, its number of digit pairs, the entry's tag, and the bytes
/// shared with the previous value.
type Fields = [u32; 5];

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    row_count: usize,
    minimums: Fields,
    bit_counts: [u8; 5],
    digits: [u8; DIGIT_COUNT],
    /// Ends the suffix of every key.
    ending: &'a [u8],
}

declare_stored_types!("packed-block", [Header<'_>]);

impl Header<'_> {
    fn count_row_bits(&self) -> usize {
        self.bit_counts.into_iter().map(usize::from).sum()
    }

    fn is_within_limits(&self) -> bool {
        self.count_row_bits() <= MAX_ROW_BITS
            && self.row_count <= MAX_ROW_COUNT
            && self.ending.len() <= MAX_REPEATED_BYTES
    }

    fn count_field_bytes(&self) -> usize {
        (self.row_count * self.count_row_bits()).div_ceil(8)
    }

    fn append_fields(&self, rows: &[Fields], output: &mut Vec<u8>) {
        let (mut bits, mut bit_count) = (0_u64, 0);
        for fields in rows {
            for ((field, minimum), field_bits) in fields.iter().zip(self.minimums).zip(self.bit_counts) {
                bits |= u64::from(field - minimum) << bit_count;
                bit_count += usize::from(field_bits);
            }
            output.extend_from_slice(&bits.to_le_bytes()[..bit_count / 8]);
            (bits, bit_count) = (bits >> (bit_count / 8 * 8), bit_count % 8);
        }
        output.extend_from_slice(&bits.to_le_bytes()[..bit_count.div_ceil(8)]);
    }
}

fn find_common_ending<'a>(mut suffixes: impl Iterator<Item = &'a [u8]>) -> &'a [u8] {
    let first = suffixes.next().unwrap_or_default();
    suffixes.fold(&first[first.len().saturating_sub(MAX_REPEATED_BYTES)..], |mut ending, suffix| {
        while !suffix.ends_with(ending) {
            ending = &ending[1..];
        }
        ending
    })
}

/// Returns the digits, and the digit value of each byte.
fn select_digits<'a>(stems: impl Iterator<Item = &'a [u8]>) -> ([u8; DIGIT_COUNT], [u8; 256]) {
    let (mut digits, mut values, mut count) = ([0; DIGIT_COUNT], [NOT_A_DIGIT; 256], 0);
    for &byte in stems.flat_map(|stem| stem.iter().rev().take(SAMPLED_BYTES)) {
        if values[usize::from(byte)] == NOT_A_DIGIT {
            (digits[count], values[usize::from(byte)]) = (byte, count as u8);
            count += 1;
            if count == DIGIT_COUNT {
                break;
            }
        }
    }
    (digits, values)
}

/// Appends `stem` with its last `pair_count` pairs of digits in one byte each.
fn append_stem(stem: &[u8], pair_count: usize, digit_values: &[u8; 256], output: &mut Vec<u8>) {
    let get_value = |byte: u8| digit_values[usize::from(byte)];
    let (literal, digits) = stem.split_at(stem.len() - 2 * pair_count);
    output.extend_from_slice(literal);
    output.extend(digits.as_chunks().0.iter().map(|&[low, high]| get_value(low) | get_value(high) << 4));
}

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct BlockPacker {
    entries: Vec<Entry>,
    fields: Vec<Fields>,
}

impl BlockPacker {
    /// Appends the packed form of a plain block's parts to `output`. Returns false if the block exceeds the limits.
    pub fn try_pack(&mut self, list: &[u8], values: &[u8], output: &mut Vec<u8>) -> bool {
        let decode_next = |entry: &Entry| entry.decode_next(list).expect("the builder wrote the list");
        self.entries.clear();
        self.entries.extend(std::iter::successors(decode_next(&Entry::default()), decode_next));
        let ending = find_common_ending(self.entries.iter().map(|entry| &list[entry.suffix.clone()]));
        let get_stem = |entry: &Entry| &list[entry.suffix.start..entry.suffix.end - ending.len()];
        let (digits, digit_values) = select_digits(self.entries.iter().map(get_stem));
        self.fields.clear();
        let mut previous_start = &values[..0];
        for entry in &self.entries {
            let is_digit = |byte: &&u8| digit_values[usize::from(**byte)] != NOT_A_DIGIT;
            let pair_count = get_stem(entry).iter().rev().take_while(is_digit).count() / 2;
            let value = &values[entry.payload.clone()];
            let repeated_length = count_common_bytes(previous_start, value);
            previous_start = &value[..value.len().min(MAX_REPEATED_BYTES)];
            let (key_length, tag) =
                (entry.shared_length + entry.suffix.len(), value.len() + usize::from(!entry.is_tombstone));
            self.fields.push(
                [entry.shared_length, key_length, pair_count, tag, repeated_length].map(|field| field as u32),
            );
        }
        let iter_column = |index: usize| self.fields.iter().map(move |fields| fields[index]);
        let minimums: Fields = std::array::from_fn(|index| iter_column(index).min().unwrap_or(0));
        let bit_counts = std::array::from_fn(|index| {
            (u32::BITS - (iter_column(index).max().unwrap_or(0) - minimums[index]).leading_zeros()) as u8
        });
        let header = Header { row_count: self.fields.len(), minimums, bit_counts, digits, ending };
        if header.is_within_limits() {
            codec::encode_stored_into(&header, output);
            header.append_fields(&self.fields, output);
            for (entry, &[_, _, pair_count, _, repeated_length]) in self.entries.iter().zip(&self.fields) {
                append_stem(get_stem(entry), pair_count as usize, &digit_values, output);
                output.extend_from_slice(&values[entry.payload.clone()][repeated_length as usize..]);
            }
        }
        header.is_within_limits()
    }
}

/// A position in a packed block, which it decodes one row at a time. Each method must receive the same `packed` bytes.
pub struct PackedRows {
    minimums: Fields,
    bit_counts: [u8; 5],
    digits: [u8; DIGIT_COUNT],
    ending: Range<usize>,
    remaining_count: usize,
    row_bits: usize,
    /// The offset of the next row's fields.
    bit_offset: usize,
    row: PackedRow,
    /// Starts with up to [`MAX_REPEATED_BYTES`] of the current value. The rest lets each update copy a fixed size.
    value_start: [u8; 2 * MAX_REPEATED_BYTES],
    /// The rows up to and including the current one.
    pub row_count: usize,
}

/// The offsets are within the packed block. Each part ends where the next starts.
#[derive(Default)]
struct PackedRow {
    shared_length: usize,
    literal_offset: usize,
    pairs_offset: usize,
    value_end: Range<usize>,
    /// The bytes shared with the previous value.
    repeated_length: usize,
    is_tombstone: bool,
}

impl PackedRow {
    fn get_value_length(&self) -> usize {
        self.repeated_length + self.value_end.len()
    }
}

impl PackedRows {
    /// Starts before the first row.
    #[inline]
    pub fn new(packed: &[u8]) -> Result<PackedRows, MalformedError> {
        let (header, fields) = codec::decode_prefix::<Header<'_>>(packed).map_err(|_| MalformedError)?;
        if !header.is_within_limits() || header.count_field_bytes() > fields.len() {
            return Err(MalformedError);
        }
        let fields_offset = packed.len() - fields.len();
        let rows_offset = fields_offset + header.count_field_bytes();
        Ok(PackedRows {
            minimums: header.minimums,
            bit_counts: header.bit_counts,
            digits: header.digits,
            ending: fields_offset - header.ending.len()..fields_offset,
            remaining_count: header.row_count,
            row_bits: header.count_row_bits(),
            bit_offset: 8 * fields_offset,
            row: PackedRow { value_end: rows_offset..rows_offset, ..PackedRow::default() },
            value_start: [0; _],
            row_count: 0,
        })
    }

    #[inline(always)]
    fn read_fields(&mut self, packed: &[u8]) -> [usize; 5] {
        let bytes = &packed[self.bit_offset / 8..];
        let word = match bytes.first_chunk() {
            Some(word) => *word,
            None => std::array::from_fn(|index| *bytes.get(index).unwrap_or(&0)),
        };
        let (mut bits, mut fields) = (u64::from_le_bytes(word) >> (self.bit_offset % 8), [0; 5]);
        for (index, field) in fields.iter_mut().enumerate() {
            *field = self.minimums[index] as usize + (bits & ((1 << self.bit_counts[index]) - 1)) as usize;
            bits >>= self.bit_counts[index];
        }
        self.bit_offset += self.row_bits;
        fields
    }

    /// Returns false at the end of the block.
    #[inline(always)]
    pub fn advance(&mut self, packed: &[u8]) -> Result<bool, MalformedError> {
        if self.remaining_count == 0 {
            return Ok(false);
        }
        let [shared_length, key_length, pair_count, tag, repeated_length] = self.read_fields(packed);
        let literal_length = key_length.checked_sub(shared_length + 2 * pair_count + self.ending.len());
        let literal_offset = self.row.value_end.end;
        let pairs_offset = literal_offset + literal_length.ok_or(MalformedError)?;
        let value_offset = pairs_offset + pair_count;
        let end = value_offset + tag.saturating_sub(1).checked_sub(repeated_length).ok_or(MalformedError)?;
        if end > packed.len() || repeated_length > MAX_REPEATED_BYTES.min(self.row.get_value_length()) {
            return Err(MalformedError);
        }
        let (source, target) = (&packed[value_offset..], &mut self.value_start[repeated_length..]);
        match source.first_chunk::<MAX_REPEATED_BYTES>() {
            Some(bytes) => target[..MAX_REPEATED_BYTES].copy_from_slice(bytes),
            None => target[..source.len()].copy_from_slice(source),
        }
        let (value_end, is_tombstone) = (value_offset..end, tag == 0);
        self.row = PackedRow {
            shared_length,
            literal_offset,
            pairs_offset,
            value_end,
            repeated_length,
            is_tombstone,
        };
        self.remaining_count -= 1;
        self.row_count += 1;
        Ok(true)
    }

    /// Moves from the start of the block to the first row at or after `key`, whose shared bytes are also those of `key`.
    /// Returns whether that row has `key`, or `None` at the end of the block.
    #[inline]
    pub fn seek(&mut self, packed: &[u8], key: &[u8]) -> Result<Option<bool>, MalformedError> {
        let mut search = KeySearch::new(key);
        while self.advance(packed)? {
            let ordering = search.compare_shared_length(self.row.shared_length).then_with(|| {
                let [literal, digit_pairs, ending] = self.slice_suffix(packed);
                let mut ordering = search.compare_part(literal);
                for &pair in digit_pairs {
                    if ordering.is_ne() {
                        break;
                    }
                    ordering = search.compare_part(&self.decode_pair(pair));
                }
                ordering.then_with(|| search.compare_last_part(ending))
            });
            if ordering.is_ge() {
                return Ok(Some(ordering.is_eq()));
            }
        }
        Ok(None)
    }

    /// Returns the literal bytes, the digit pairs and the ending.
    #[inline(always)]
    fn slice_suffix<'a>(&self, packed: &'a [u8]) -> [&'a [u8]; 3] {
        let PackedRow { literal_offset, pairs_offset, ref value_end, .. } = self.row;
        [
            &packed[literal_offset..pairs_offset],
            &packed[pairs_offset..value_end.start],
            &packed[self.ending.clone()],
        ]
    }

    #[inline(always)]
    fn decode_pair(&self, pair: u8) -> [u8; 2] {
        [self.digits[usize::from(pair & 15)], self.digits[usize::from(pair >> 4)]]
    }

    /// Returns the bytes that the key shares with the previous one.
    pub fn get_shared_length(&self) -> usize {
        self.row.shared_length
    }

    /// Appends the rest of the key.
    #[inline]
    pub fn append_suffix(&self, packed: &[u8], output: &mut Vec<u8>) {
        let [literal, digit_pairs, ending] = self.slice_suffix(packed);
        output.extend_from_slice(literal);
        let start = output.len();
        output.resize(start + 2 * digit_pairs.len(), 0);
        for (digits, &pair) in output[start..].as_chunks_mut().0.iter_mut().zip(digit_pairs) {
            *digits = self.decode_pair(pair);
        }
        output.extend_from_slice(ending);
    }

    /// Returns the two parts of the value, or `None` for a tombstone.
    #[inline]
    pub fn slice_value<'a>(&'a self, packed: &'a [u8]) -> Option<[&'a [u8]; 2]> {
        let PackedRow { repeated_length, ref value_end, is_tombstone, .. } = self.row;
        (!is_tombstone).then(|| [&self.value_start[..repeated_length], &packed[value_end.clone()]])
    }
}

/// Appends the key list and the values of the plain block to `list` and `values`.
pub fn unpack_block(packed: &[u8], list: &mut Vec<u8>, values: &mut Vec<u8>) -> Result<(), MalformedError> {
    let mut rows = PackedRows::new(packed)?;
    while rows.advance(packed)? {
        let ([literal, digit_pairs, ending], value) = (rows.slice_suffix(packed), rows.slice_value(packed));
        let suffix_length = literal.len() + 2 * digit_pairs.len() + ending.len();
        let value_length = value.map(|_| rows.row.get_value_length());
        encode_entry_header(list, rows.get_shared_length(), suffix_length, value_length);
        rows.append_suffix(packed, list);
        value.iter().flatten().for_each(|part| values.extend_from_slice(part));
    }
    Ok(())
}

/// Finds the row of `key`. Its value is `None` for a tombstone.
pub fn search_packed_block(packed: &[u8], key: &[u8]) -> Result<Option<Option<Bytes>>, MalformedError> {
    let mut rows = PackedRows::new(packed)?;
    let is_found = rows.seek(packed, key)? == Some(true);
    Ok(is_found.then(|| rows.slice_value(packed).map(|parts| parts.concat().into())))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::table::entries::encode_entry;

    /// Returns the packed size over the plain size, after checking that unpacking and searches restore the rows.
    fn check_round_trip(rows: &BTreeMap<Vec<u8>, Option<Vec<u8>>>) -> f64 {
        let (mut plain, mut previous_key) = ((Vec::new(), Vec::new()), &[][..]);
        for (key, value) in rows {
            encode_entry(&mut plain.0, previous_key, key, value.as_ref().map(Vec::len));
            plain.1.extend(value.iter().flatten());
            previous_key = key;
        }
        let (mut packed, mut unpacked) = (Vec::new(), (Vec::new(), Vec::new()));
        assert!(BlockPacker::default().try_pack(&plain.0, &plain.1, &mut packed));
        unpack_block(&packed, &mut unpacked.0, &mut unpacked.1).unwrap();
        assert_eq!(unpacked, plain);
        for key in
            rows.keys().flat_map(|key| [key.clone(), [key, &[0][..]].concat(), key[..key.len() / 2].into()])
        {
            let value = search_packed_block(&packed, &key).unwrap();
            assert_eq!(value.map(|value| value.map(Vec::from)).as_ref(), rows.get(&key));
        }
        packed.len() as f64 / (plain.0.len() + plain.1.len()) as f64
    }

    #[test]
    fn restore_random_blocks() {
        let random = &mut SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let (max_byte, max_length) = (u8::MAX >> random.random_range(0..8), random.random_range(0..150));
            let generate_bytes = |random: &mut SmallRng| -> Vec<u8> {
                (0..random.random_range(0..=max_length)).map(|_| random.random_range(0..=max_byte)).collect()
            };
            let (ending, value_start) = (generate_bytes(random), generate_bytes(random));
            let rows = (0..random.random_range(1..30)).map(|_| {
                let value = [&value_start[..], &generate_bytes(random)].concat();
                ([&generate_bytes(random)[..], &ending].concat(), random.random_bool(0.9).then_some(value))
            });
            check_round_trip(&rows.collect());
        }
    }

    #[test]
    fn halve_rows_with_hexadecimal_keys_and_a_common_value_prefix() {
        let random = &mut SmallRng::seed_from_u64(1);
        let rows = (0..80).map(|_| {
            let key = format!("user/{:032x}.jpg", random.random::<u128>()).into_bytes();
            (key, Some([[7; 8], random.random()].concat()))
        });
        let ratio = check_round_trip(&rows.collect());
        assert!(ratio < 0.5, "ratio is {ratio}");
    }
}
