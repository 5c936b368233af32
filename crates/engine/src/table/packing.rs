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

    /// `bytes` starts with the fields of all rows.
    #[inline]
    fn read_fields(&self, bytes: &[u8], bit_offset: usize) -> [usize; 5] {
        let bytes = &bytes[bit_offset / 8..];
        let word = bytes
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| *bytes.get(index).unwrap_or(&0)));
        let mut bits = u64::from_le_bytes(word) >> (bit_offset % 8);
        std::array::from_fn(|index| {
            let field = bits & ((1 << self.bit_counts[index]) - 1);
            bits >>= self.bit_counts[index];
            self.minimums[index] as usize + field as usize
        })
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

/// Appends `stem` with its trailing digits in pairs, and returns the number of pairs.
fn append_stem(stem: &[u8], digit_values: &[u8; 256], output: &mut Vec<u8>) -> usize {
    let get_value = |byte: u8| digit_values[usize::from(byte)];
    let pair_count = stem.iter().rev().take_while(|&&byte| get_value(byte) != NOT_A_DIGIT).count() / 2;
    let (literal, digits) = stem.split_at(stem.len() - 2 * pair_count);
    output.extend_from_slice(literal);
    output.extend(digits.as_chunks().0.iter().map(|&[low, high]| get_value(low) | get_value(high) << 4));
    pair_count
}

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct BlockPacker {
    entries: Vec<Entry>,
    fields: Vec<Fields>,
    rows: Vec<u8>,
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
        self.rows.clear();
        let mut previous_start = &values[..0];
        for entry in &self.entries {
            let pair_count = append_stem(get_stem(entry), &digit_values, &mut self.rows);
            let value = &values[entry.payload.clone()];
            let repeated_length = count_common_bytes(previous_start, value);
            self.rows.extend_from_slice(&value[repeated_length..]);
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
            output.extend_from_slice(&self.rows);
        }
        header.is_within_limits()
    }
}

struct PackedRow<'a> {
    header: &'a Header<'a>,
    shared_length: usize,
    literal: &'a [u8],
    digit_pairs: &'a [u8],
    /// `None` for a tombstone.
    value_length: Option<usize>,
    /// The bytes shared with the previous value. The caller verifies that it has so many.
    repeated_length: usize,
    value_end: &'a [u8],
}

impl PackedRow<'_> {
    fn get_suffix_length(&self) -> usize {
        self.literal.len() + 2 * self.digit_pairs.len() + self.header.ending.len()
    }

    #[inline]
    fn append_suffix(&self, output: &mut Vec<u8>) {
        let digits = &self.header.digits;
        let decode_pair = |pair: &u8| [digits[usize::from(pair & 15)], digits[usize::from(pair >> 4)]];
        output.extend_from_slice(self.literal);
        output.extend(self.digit_pairs.iter().flat_map(decode_pair));
        output.extend_from_slice(self.header.ending);
    }
}

/// Calls `visit` with each row until it returns a result.
#[inline(always)]
fn visit_rows<T>(
    packed: &[u8],
    mut visit: impl FnMut(PackedRow<'_>) -> Result<Option<T>, MalformedError>,
) -> Result<Option<T>, MalformedError> {
    let (header, fields) = codec::decode_prefix::<Header<'_>>(packed).map_err(|_| MalformedError)?;
    let rows = header.is_within_limits().then(|| fields.get(header.count_field_bytes()..));
    let mut rows = rows.flatten().ok_or(MalformedError)?;
    let mut take_bytes =
        |length: Option<usize>| length.and_then(|length| rows.split_off(..length)).ok_or(MalformedError);
    let row_bits = header.count_row_bits();
    for row_index in 0..header.row_count {
        let [shared_length, key_length, pair_count, tag, repeated_length] =
            header.read_fields(fields, row_index * row_bits);
        let row = PackedRow {
            header: &header,
            shared_length,
            literal: take_bytes(
                key_length.checked_sub(shared_length + 2 * pair_count + header.ending.len()),
            )?,
            digit_pairs: take_bytes(Some(pair_count))?,
            value_length: tag.checked_sub(1),
            repeated_length,
            value_end: take_bytes(tag.saturating_sub(1).checked_sub(repeated_length))?,
        };
        if let Some(result) = visit(row)? {
            return Ok(Some(result));
        }
    }
    Ok(None)
}

/// Appends the key list and the values of the plain block to `list` and `values`.
pub fn unpack_block(packed: &[u8], list: &mut Vec<u8>, values: &mut Vec<u8>) -> Result<(), MalformedError> {
    let mut previous_start = values.len();
    visit_rows::<()>(packed, |row| {
        encode_entry_header(list, row.shared_length, row.get_suffix_length(), row.value_length);
        row.append_suffix(list);
        let start = values.len();
        if row.repeated_length > MAX_REPEATED_BYTES.min(start - previous_start) {
            return Err(MalformedError);
        }
        values.extend_from_within(previous_start..previous_start + row.repeated_length);
        values.extend_from_slice(row.value_end);
        previous_start = start;
        Ok(None)
    })
    .map(drop)
}

/// Finds the row of `key`, and decodes only the keys that it must compare. Its value is `None` for a tombstone.
pub fn search_packed_block(
    packed: &[u8],
    key: &[u8],
    suffix: &mut Vec<u8>,
) -> Result<Option<Option<Bytes>>, MalformedError> {
    let (mut search, mut value_start, mut start_length) = (KeySearch::new(key), [0; MAX_REPEATED_BYTES], 0);
    let result = visit_rows(packed, |row| {
        let repeated = value_start[..start_length].get(..row.repeated_length).ok_or(MalformedError)?;
        let ordering = search.compare_entry(row.shared_length, || {
            suffix.clear();
            row.append_suffix(suffix);
            &suffix[..]
        });
        if ordering.is_ge() {
            let build_value = |_| Bytes::from([repeated, row.value_end].concat());
            return Ok(Some(ordering.is_eq().then(|| row.value_length.map(build_value))));
        }
        start_length = MAX_REPEATED_BYTES.min(row.repeated_length + row.value_end.len());
        value_start[row.repeated_length..start_length]
            .copy_from_slice(&row.value_end[..start_length - row.repeated_length]);
        Ok(None)
    });
    result.map(Option::flatten)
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
            let value = search_packed_block(&packed, &key, &mut Vec::new()).unwrap();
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
