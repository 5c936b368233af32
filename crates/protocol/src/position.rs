//! The ordered key space that shards partition.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::BucketId;

pub const SLOT_COUNT: u32 = 1 << 16;
/// The slot and the bucket ID.
pub const STRIPE_PREFIX_BYTES: usize = 6;

/// A point in the order of `(slot, bucket_id, key)`, encoded so that bytewise comparison gives that order.
///
/// The layout is the slot (2 bytes, big-endian), the bucket ID (4 bytes, big-endian) and the *encoded key*:
/// each byte of the key plus one. UTF-8 has no byte above `0xF4`, so an encoded key contains neither `0x00`
/// nor `0xFF`. A row key can therefore append `0x00` and a suffix without leaving its key's shard, and
/// appending `0xFF` gives a bound above every key with that prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub bytes::Bytes);

/// Encodes a key or key prefix as it appears in a [`Position`].
pub fn encode_key(key: &str) -> Vec<u8> {
    key.bytes().map(encode_byte).collect()
}

/// Whether the key that encodes to `encoded_key` starts with `prefix`.
pub(crate) fn has_prefix(encoded_key: &[u8], prefix: &str) -> bool {
    prefix.bytes().map(encode_byte).eq(encoded_key.iter().copied().take(prefix.len()))
}

/// No byte of UTF-8 wraps, and an overflow check would prevent vectorization.
fn encode_byte(byte: u8) -> u8 {
    byte.wrapping_add(1)
}

fn concatenate_fields(slot: u16, bucket_id: BucketId, key: &[u8]) -> Vec<u8> {
    [&slot.to_be_bytes()[..], &bucket_id.0.to_be_bytes(), key].concat()
}

/// Inverts [`encode_key`]. Returns `None` for bytes that no key encodes to.
pub fn decode_key(encoded_key: &[u8]) -> Option<String> {
    String::from_utf8(encoded_key.iter().map(|byte| byte.wrapping_sub(1)).collect()).ok()
}

impl Position {
    /// The length of the longest boundary between shards.
    pub const MAX_BOUNDARY_BYTES: usize = STRIPE_PREFIX_BYTES + crate::limits::MAX_KEY_BYTES;

    pub fn new(slot: u16, bucket_id: BucketId, encoded_key: &[u8]) -> Position {
        Position(concatenate_fields(slot, bucket_id, encoded_key).into())
    }

    /// Returns the lowest position of `slot`, or a bound above all positions for [`SLOT_COUNT`].
    pub fn from_slot(slot: u32) -> Position {
        match u16::try_from(slot) {
            Ok(slot) => Position::new(slot, BucketId(0), &[]),
            Err(_) => Position::new(u16::MAX, BucketId(u32::MAX), &[0xFF, 0xFF]),
        }
    }

    /// Returns the slot, bucket ID and encoded key, or `None` if the position is truncated.
    pub fn split(&self) -> Option<(u16, BucketId, &[u8])> {
        let (&[s0, s1, b0, b1, b2, b3], encoded_key) = self.0.split_first_chunk::<STRIPE_PREFIX_BYTES>()?;
        Some((u16::from_be_bytes([s0, s1]), BucketId(u32::from_be_bytes([b0, b1, b2, b3])), encoded_key))
    }

    /// Whether a shard may start here. A `0x00` in the key could separate the rows of one key.
    pub fn is_valid_boundary(&self) -> bool {
        self.0.len() <= Position::MAX_BOUNDARY_BYTES
            && self.split().is_some_and(|(_, _, encoded_key)| !encoded_key.contains(&0))
    }

    pub fn is_stripe_start(&self) -> bool {
        self.0.len() == STRIPE_PREFIX_BYTES
    }

    /// Returns the shortest prefix of `upper` that is above this position and includes a bucket ID.
    pub fn find_separator(&self, upper: &Position) -> Position {
        let common_length = self.0.iter().zip(&upper.0).take_while(|(left, right)| left == right).count();
        Position(upper.0.slice(..(common_length + 1).max(STRIPE_PREFIX_BYTES).min(upper.0.len())))
    }
}

/// The positions from `start`, inclusive, to `end`, exclusive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionRange {
    pub start: Position,
    pub end: Position,
}

impl PositionRange {
    pub fn contains(&self, position: &Position) -> bool {
        self.start <= *position && *position < self.end
    }

    /// Returns the positions in both ranges, or `None` if there are none.
    pub fn intersect(&self, other: &PositionRange) -> Option<PositionRange> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| PositionRange { start: start.clone(), end: end.clone() })
    }
}

/// How one bucket's keys are spread over the slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedLayout", into = "EncodedLayout")]
pub struct BucketLayout {
    pub bucket_id: BucketId,
    /// From 1 to [`crate::limits::MAX_STRIPE_COUNT`].
    pub stripe_count: u16,
    /// Keys that agree through this many slashes are in one stripe. With 0, or fewer slashes, the whole key
    /// selects the stripe.
    pub stripe_depth: u8,
}

/// The low 16 bits of the integer are `stripe_count`, so a layout of depth 0 has the encoding of disk format 4.
type EncodedLayout = (BucketId, u32);

impl From<EncodedLayout> for BucketLayout {
    fn from((bucket_id, stripes): EncodedLayout) -> BucketLayout {
        BucketLayout { bucket_id, stripe_count: stripes as u16, stripe_depth: (stripes >> u16::BITS) as u8 }
    }
}

impl From<BucketLayout> for EncodedLayout {
    fn from(layout: BucketLayout) -> EncodedLayout {
        (layout.bucket_id, u32::from(layout.stripe_depth) << u16::BITS | u32::from(layout.stripe_count))
    }
}

impl BucketLayout {
    /// Returns a layout that hashes whole keys.
    pub const fn new(bucket_id: BucketId, stripe_count: u16) -> BucketLayout {
        BucketLayout { bucket_id, stripe_count, stripe_depth: 0 }
    }

    /// Returns the index of the stripe that holds all keys with `prefix`, if `stripe_depth` implies one.
    pub fn find_directory_stripe(&self, prefix: &str) -> Option<u16> {
        let slash_index = usize::from(self.stripe_depth.checked_sub(1)?);
        let (offset, _) = prefix.match_indices('/').nth(slash_index)?;
        Some(self.select_stripe(&prefix[..=offset]))
    }

    fn select_stripe(&self, text: &str) -> u16 {
        (xxh3_64(text.as_bytes()) % u64::from(self.stripe_count)) as u16
    }

    /// Stripes are spaced evenly over the slots, from an offset hashed from the bucket ID.
    pub fn get_slot(&self, stripe_index: u16) -> u16 {
        let offset = xxh3_64(&self.bucket_id.0.to_be_bytes()) as u16;
        offset.wrapping_add(self.get_slot_offset(stripe_index))
    }

    pub(crate) fn get_slot_offset(&self, stripe_index: u16) -> u16 {
        (u32::from(stripe_index) * SLOT_COUNT / u32::from(self.stripe_count)) as u16
    }

    pub(crate) fn find_key_stripe(&self, key: &str) -> u16 {
        self.find_directory_stripe(key).unwrap_or_else(|| self.select_stripe(key))
    }

    pub fn locate_key(&self, key: &str) -> Position {
        let stripe_index = self.find_key_stripe(key);
        let mut bytes = concatenate_fields(self.get_slot(stripe_index), self.bucket_id, key.as_bytes());
        bytes[STRIPE_PREFIX_BYTES..].iter_mut().for_each(|byte| *byte = encode_byte(*byte));
        Position(bytes.into())
    }

    /// Returns the slot of each stripe that intersects `range`, without allocating.
    pub fn iter_slots_in(self, range: &PositionRange) -> impl Iterator<Item = u16> {
        (0..self.stripe_count).map(move |stripe_index| self.get_slot(stripe_index)).filter(move |slot| {
            let ([s0, s1], [b0, b1, b2, b3]) = (slot.to_be_bytes(), self.bucket_id.0.to_be_bytes());
            let stripe_end = [s0, s1, b0, b1, b2, b3, 0xFF];
            range.start.0[..] < stripe_end[..] && stripe_end[..STRIPE_PREFIX_BYTES] < range.end.0[..]
        })
    }

    /// Returns the range of each stripe, in stripe order.
    pub fn iter_stripe_ranges(self) -> impl Iterator<Item = PositionRange> {
        (0..self.stripe_count).map(move |stripe_index| {
            let slot = self.get_slot(stripe_index);
            PositionRange {
                start: Position::new(slot, self.bucket_id, &[]),
                end: Position::new(slot, self.bucket_id, &[0xFF]),
            }
        })
    }
}
