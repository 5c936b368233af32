//! A list of ascending, prefix-compressed keys, each with a size. Blocks and indexes share it.
//!
//! An entry is three varints and a suffix: the bytes shared with the previous key, the suffix's length, and a
//! tag, which is 0 for a tombstone and otherwise the size plus one. The sizes add up to offsets.

use std::cmp::Ordering;
use std::ops::Range;

use crate::keys::count_common_bytes;

#[derive(Debug)]
pub struct MalformedError;

/// `previous_key` is empty for the first entry of a list.
#[inline]
pub fn encode_entry(output: &mut Vec<u8>, previous_key: &[u8], key: &[u8], size: Option<usize>) {
    let shared_length = count_common_bytes(previous_key, key);
    encode_entry_header(output, shared_length, key.len() - shared_length, size);
    output.extend_from_slice(&key[shared_length..]);
}

/// The caller appends the suffix.
#[inline]
pub fn encode_entry_header(
    output: &mut Vec<u8>,
    shared_length: usize,
    suffix_length: usize,
    size: Option<usize>,
) {
    for mut number in [shared_length, suffix_length, size.map_or(0, |size| size + 1)] {
        while number >= 0x80 {
            output.push(number as u8 | 0x80);
            number >>= 7;
        }
        output.push(number as u8);
    }
}

#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub shared_length: usize,
    /// The position of the suffix in the list. The next entry starts at its end.
    pub suffix: Range<usize>,
    /// Starts at the sum of the earlier sizes.
    pub payload: Range<usize>,
    pub is_tombstone: bool,
}

#[inline(always)]
fn decode_varint(list: &[u8], position: &mut usize) -> Result<usize, MalformedError> {
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *list.get(*position).ok_or(MalformedError)?;
        *position += 1;
        number |= usize::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(MalformedError)
}

impl Entry {
    /// Decodes the following entry. The default value precedes the first one.
    #[inline(always)]
    pub fn decode_next(&self, list: &[u8]) -> Result<Option<Entry>, MalformedError> {
        let mut position = self.suffix.end;
        if position == list.len() {
            return Ok(None);
        }
        let shared_length = decode_varint(list, &mut position)?;
        let suffix_length = decode_varint(list, &mut position)?;
        let tag = decode_varint(list, &mut position)?;
        let suffix = position..position + suffix_length;
        if suffix.end > list.len() {
            return Err(MalformedError);
        }
        let payload = self.payload.end..self.payload.end.saturating_add(tag.saturating_sub(1));
        Ok(Some(Entry { shared_length, suffix, payload, is_tombstone: tag == 0 }))
    }
}

/// Calls `visit` with the key and the entry of each element of `list`.
#[inline]
pub fn visit_entries(
    list: &[u8],
    mut visit: impl FnMut(&[u8], &Entry) -> Result<(), MalformedError>,
) -> Result<(), MalformedError> {
    let (mut key, mut previous) = (Vec::new(), Entry::default());
    while let Some(entry) = previous.decode_next(list)? {
        key.get(..entry.shared_length).ok_or(MalformedError)?;
        key.truncate(entry.shared_length);
        key.extend_from_slice(&list[entry.suffix.clone()]);
        visit(&key, &entry)?;
        previous = entry;
    }
    Ok(())
}

pub struct SearchResult {
    /// The number of entries below the key.
    pub lower_count: usize,
    /// The first entry at or after the key. Its shared bytes are also the key's.
    pub entry: Option<Entry>,
    pub is_equal: bool,
}

/// Compares consecutive entries with a key, without reconstructing theirs.
pub struct KeySearch<'a> {
    key: &'a [u8],
    /// The previous entry is below `key`, and shares exactly this many bytes with it.
    matched_length: usize,
}

impl KeySearch<'_> {
    pub fn new(key: &[u8]) -> KeySearch<'_> {
        KeySearch { key, matched_length: 0 }
    }

    /// Returns `Equal` if the entry's suffix decides. The search ends at the first entry that is not below the key.
    #[inline(always)]
    pub fn compare_shared_length(&self, shared_length: usize) -> Ordering {
        self.matched_length.cmp(&shared_length)
    }

    /// Compares the next bytes of the entry's suffix. Returns `Equal` if later ones decide.
    #[inline(always)]
    pub fn compare_part(&mut self, part: &[u8]) -> Ordering {
        let remainder = &self.key[self.matched_length..];
        let common_length = count_common_bytes(part, remainder);
        self.matched_length += common_length;
        part.get(common_length).map_or(Ordering::Equal, |byte| Some(byte).cmp(&remainder.get(common_length)))
    }

    #[inline(always)]
    pub fn compare_last_part(&mut self, part: &[u8]) -> Ordering {
        self.compare_part(part).then(self.matched_length.cmp(&self.key.len()))
    }
}

#[inline]
pub fn search_entries(list: &[u8], key: &[u8]) -> Result<SearchResult, MalformedError> {
    let (mut previous, mut search, mut lower_count) = (Entry::default(), KeySearch::new(key), 0);
    while let Some(entry) = previous.decode_next(list)? {
        let ordering = search
            .compare_shared_length(entry.shared_length)
            .then_with(|| search.compare_last_part(&list[entry.suffix.clone()]));
        if ordering.is_ge() {
            return Ok(SearchResult { lower_count, entry: Some(entry), is_equal: ordering.is_eq() });
        }
        previous = entry;
        lower_count += 1;
    }
    Ok(SearchResult { lower_count, entry: None, is_equal: false })
}
