//! Rows like those that `zone-loss.toml` stores. Each is a function of its object index and version.

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

/// One node's third of the stripes of 64 buckets.
const STRIPE_COUNT: u64 = 340;
const USER_COUNT: u64 = 4_500;
const HEX_DIGITS: &[u8; 16] = b"123456789:bcdefg";
/// The family, stripe, user and slash.
pub const USER_PREFIX_BYTES: usize = 24;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum ValueShape {
    /// The benchmark's records: about 220 bytes of IDs, a checksum and base64, which hardly compress.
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
    key.push(2);
    key.extend((stripe as u16).wrapping_mul(40_503).to_be_bytes());
    key.extend([0, 0, group, (stripe / 5) as u8]);
    append_hex(key, (user + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15), 16);
    key.push(b'0');
    append_hex(key, random.next_u64(), 16);
    append_hex(key, random.next_u64(), 8);
    key.extend(b"/kqh");
}

/// The first eight bytes of a value, by which reads check it.
pub fn compute_tag(object_index: u64, version: u32) -> [u8; 8] {
    (object_index ^ u64::from(version) << 40).wrapping_mul(0x9E37_79B9_7F4A_7C15).to_le_bytes()
}

pub fn generate_value(shape: ValueShape, tag: [u8; 8], value: &mut Vec<u8>) {
    let random = &mut SmallRng::seed_from_u64(u64::from_le_bytes(tag));
    let metadata_length = random.random_range(32..=96);
    let mut append_field = |value: &mut Vec<u8>, random_length: usize, constant: &[u8]| {
        let start = value.len();
        value.resize(start + random_length, 0);
        random.fill_bytes(&mut value[start..]);
        value.extend_from_slice(constant);
    };
    value.clear();
    value.extend(tag);
    if let ValueShape::HalfRandom = shape {
        return append_field(value, 92, &[0; 100]);
    }
    // The rest of the request ID and digest, the version, revision and time, the size, and the checksum.
    append_field(value, 16 + 6 + 3, &[0xB1, 0x99, 0x34]);
    append_field(value, 6, &[32]);
    append_field(value, 32, &[3]);
    for _ in 0..3 {
        append_field(value, 5, &[16]);
        append_field(value, 16, &[0, 0]);
    }
    value.extend([1, 4, b'd', b'a', b't', b'a', metadata_length as u8]);
    let start = value.len();
    append_field(value, metadata_length, &[]);
    value[start..].iter_mut().for_each(|byte| *byte = b'0' + (*byte & 63));
}
