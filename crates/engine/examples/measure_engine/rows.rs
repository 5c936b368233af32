//! Rows like those that `zone-loss.toml` stores. Each is a function of its object index and version.

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

/// One node's third of the stripes of 64 buckets.
const STRIPE_COUNT: u64 = 340;
const USER_COUNT: u64 = 4_500;
/// Keys start above those of a node, which can therefore open an engine that has these rows too.
pub const FIRST_FAMILY: u8 = 128;
const HEX_DIGITS: &[u8; 16] = b"123456789:bcdefg";
/// The family, stripe, user and slash.
pub const USER_PREFIX_BYTES: usize = 24;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum ValueShape {
    /// The benchmark's records: about 180 bytes in the packed form, most of them random.
    Record,
    /// 200 bytes, of which the second half is zeros.
    HalfRandom,
}

/// Draws a rank below `count` with a probability that is about proportional to `rank^-exponent`.
pub fn draw_zipf(random: &mut SmallRng, count: u64, exponent: f64) -> u64 {
    (count as f64 * random.random::<f64>().powf(1.0 / (1.0 - exponent))) as u64
}

fn append_hex(key: &mut Vec<u8>, number: u64, digit_count: usize) {
    key.extend((0..digit_count).map(|index| HEX_DIGITS[(number >> (4 * index)) as usize & 15]));
}

/// `group` separates the buckets of different traffic.
pub fn generate_key(group: u8, object_index: u64, key: &mut Vec<u8>) {
    let random = &mut SmallRng::seed_from_u64(object_index << 8 | u64::from(group));
    let stripe = draw_zipf(random, STRIPE_COUNT, 0.5);
    let user = draw_zipf(random, USER_COUNT, 0.6);
    key.clear();
    key.push(FIRST_FAMILY + 2);
    key.extend((stripe as u16).wrapping_mul(40_503).to_be_bytes());
    key.extend([0, 0, group, (stripe / 5) as u8]);
    append_hex(key, (user + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15), 16);
    key.push(b'0');
    append_hex(key, random.next_u64(), 16);
    append_hex(key, random.next_u64(), 8);
    key.extend(b"/kqh");
}

/// The last eight bytes of a value, by which reads check it.
pub fn compute_tag(object_index: u64, version: u32) -> [u8; 8] {
    (object_index ^ u64::from(version) << 40).wrapping_mul(0x9E37_79B9_7F4A_7C15).to_le_bytes()
}

pub fn generate_value(shape: ValueShape, tag: [u8; 8], value: &mut Vec<u8>) {
    let random = &mut SmallRng::seed_from_u64(u64::from_le_bytes(tag));
    let metadata_length: usize = random.random_range(32..=96);
    value.clear();
    let mut append_field = |constant: &[u8], random_length: usize| {
        value.extend_from_slice(constant);
        let start = value.len();
        value.resize(start + random_length, 0);
        random.fill_bytes(&mut value[start..]);
    };
    match shape {
        ValueShape::HalfRandom => append_field(&[0; 100], 92),
        ValueShape::Record => {
            // The flags and shape, a time within 35 years, the version, size, checksum and locations.
            append_field(b"\x19\x20\x01\x03\x04\x10\x05\x09data\x01", 5 + 4 + 6 + 32 + 3 * (4 + 16));
            // The metadata, and the trailer up to the tag.
            append_field(&[metadata_length as u8], metadata_length - (metadata_length - 1) / 4 + 4);
        }
    }
    value.extend(tag);
}
