//! Key comparison and key ranges.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::STRIPE_PREFIX_BYTES;

/// A row key starts with its family and its stripe. The object key follows, with each byte increased by one.
const OBJECT_KEY_OFFSET: usize = 1 + STRIPE_PREFIX_BYTES;
const ENCODED_SLASH: u8 = b'/' + 1;

/// Returns the key's *directory*: its prefix through the first slash of the object key. Filters hold directories
/// too, so a listing skips the runs that have nothing in its own. This is part of the file format.
#[inline]
pub fn find_directory(key: &[u8]) -> Option<&[u8]> {
    let length = key.get(OBJECT_KEY_OFFSET..)?.iter().position(|&byte| byte == ENCODED_SLASH)?;
    Some(&key[..=OBJECT_KEY_OFFSET + length])
}

/// Returns the first 16 bytes of `key`, padded with zeros. A lower head implies a lower key.
#[inline]
pub fn get_head(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut head = [0; 16];
        head[..key.len()].copy_from_slice(key);
        head
    }))
}

#[inline]
pub fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (left_word, right_word) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        let difference = u64::from_le_bytes(*left_word) ^ u64::from_le_bytes(*right_word);
        if difference != 0 {
            return count + difference.trailing_zeros() as usize / 8;
        }
        count += 8;
    }
    count + left[count..].iter().zip(&right[count..]).take_while(|(left, right)| left == right).count()
}

/// Returns how many of the ascending `heads` are at most `head`. Each step compares three, whose cache misses overlap.
#[inline]
pub fn count_heads_up_to(heads: &[u128], head: u128) -> usize {
    let (mut start, mut length) = (0, heads.len());
    while length > 4 {
        let step = length / 4;
        let lower_count = (1..4).filter(|index| heads[start + index * step] <= head).count();
        start += lower_count * step;
        length = if lower_count == 3 { length - 3 * step } else { step };
    }
    start + heads[start..start + length].iter().filter(|other| **other <= head).count()
}

/// Returns the index of the last of some ascending keys that is at most `key`, or 0 if there is none.
/// `get_key` is called only for keys that share their head with `key`.
#[inline]
pub fn find_floor<'a>(heads: &[u128], key: &[u8], get_key: impl Fn(usize) -> &'a [u8]) -> usize {
    find_floor_below(heads, count_heads_up_to(heads, get_head(key)), key, get_key)
}

/// Like [`find_floor`], if `high` of the heads are at most that of `key`.
#[inline]
pub fn find_floor_below<'a>(
    heads: &[u128],
    mut high: usize,
    key: &[u8],
    get_key: impl Fn(usize) -> &'a [u8],
) -> usize {
    let head = get_head(key);
    if high > 0 && heads[high - 1] == head {
        let mut width = 1;
        while width < high && heads[high - 1 - width] == head {
            width *= 2;
        }
        let mut low = high.saturating_sub(width);
        while low < high {
            let middle = low.midpoint(high);
            match get_key(middle).cmp(key) {
                Ordering::Greater => high = middle,
                _ => low = middle + 1,
            }
        }
    }
    high.saturating_sub(1)
}

/// The keys from `start`, inclusive, to `end`, exclusive. Without an `end`, it has no upper bound.
#[derive(Clone, Copy, Debug)]
pub struct Bounds<'a> {
    pub start: &'a [u8],
    pub end: Option<&'a [u8]>,
}

impl<'a> Bounds<'a> {
    pub fn new(start: &'a [u8], end: &'a [u8]) -> Bounds<'a> {
        Bounds { start, end: Some(end) }
    }

    #[inline]
    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.is_none_or(|end| key < end)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.start <= key && self.ends_after(key)
    }

    /// Returns the directory of all keys in the bounds, if they have the same one.
    pub fn find_common_directory(&self) -> Option<&'a [u8]> {
        find_directory(self.start).filter(|directory| self.end.is_some_and(|end| end.starts_with(directory)))
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(self.start)
    }

    /// Returns the first part that lies entirely inside one of `ranges` or outside all, and whether it is inside.
    pub fn find_first_part(self, ranges: &'a [KeyRange]) -> (Bounds<'a>, bool) {
        let (mut part, mut is_inside) = (self, false);
        for range in ranges.iter().map(KeyRange::get_bounds) {
            if range.contains(self.start) {
                (part, is_inside) = (part.intersect(range), true);
            } else if range.start > self.start {
                part = part.intersect(Bounds::new(self.start, range.start));
            }
        }
        (part, is_inside)
    }

    pub fn intersect(&self, other: Bounds<'a>) -> Bounds<'a> {
        Bounds { start: self.start.max(other.start), end: self.end.into_iter().chain(other.end).min() }
    }

    pub fn overlaps(&self, other: Bounds<'a>) -> bool {
        !self.intersect(other).is_empty()
    }

    pub fn to_range(self) -> KeyRange {
        KeyRange { start: self.start.to_vec(), end: self.end.map(<[u8]>::to_vec) }
    }
}

/// Owned [`Bounds`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    pub fn get_bounds(&self) -> Bounds<'_> {
        Bounds { start: &self.start, end: self.end.as_deref() }
    }
}
