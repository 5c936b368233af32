//! Key templates: parsing and expansion.

use std::fmt::Write;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use rand::{Rng, RngExt};
use rand_distr::Zipf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::scale_quantity;
use super::validation::{MAX_EXPONENT, validate_bounds};
use super::words::{MAX_WORD_BYTES, draw_word};

const FIRST_DATE: Date = jiff::civil::date(2020, 1, 1);
const MIN_RANDOM_DIGITS: usize = 16;

#[derive(Clone, Debug)]
enum Segment {
    Literal(String),
    Hex { digit_count: usize },
    User(Zipf<f64>),
    Date { assets_per_day: u64 },
    Sequence,
    Part,
    Words { max_word_count: usize },
}

#[derive(Clone, Debug)]
pub struct KeyTemplate {
    segments: Vec<Segment>,
    /// Seeds the hash from a user's rank to its name.
    seed: u64,
}

impl KeyTemplate {
    pub fn parse(template: &str, node_count: usize, seed: u64) -> Result<KeyTemplate> {
        let mut segments = Vec::new();
        let mut remainder = template;
        while let Some((literal, tail)) = remainder.split_once('{') {
            let (placeholder, tail) = tail.split_once('}').context("a '{' has no matching '}'")?;
            segments.push(Segment::Literal(literal.to_owned()));
            segments.push(
                parse_placeholder(placeholder, node_count)
                    .with_context(|| format!("placeholder {placeholder:?} is invalid"))?,
            );
            remainder = tail;
        }
        segments.push(Segment::Literal(remainder.to_owned()));
        Ok(KeyTemplate { segments, seed })
    }

    /// Returns the length of the longest expanded key.
    pub fn get_key_length(&self) -> usize {
        let get_length = |segment: &Segment| match segment {
            Segment::Literal(text) => text.len(),
            Segment::Hex { digit_count } => *digit_count,
            Segment::User(_) => 16,
            Segment::Date { .. } => 10,
            Segment::Sequence => 12,
            Segment::Part => 5,
            Segment::Words { max_word_count } => max_word_count * (MAX_WORD_BYTES + 1),
        };
        self.segments.iter().map(get_length).sum()
    }

    /// Fails unless every object gets its own key.
    pub fn validate_uniqueness(&self, part_count: u32) -> Result<()> {
        let count_digits = |segment: &Segment| match segment {
            Segment::Hex { digit_count } => *digit_count,
            _ => 0,
        };
        let digit_count: usize = self.segments.iter().map(count_digits).sum();
        ensure!(
            digit_count >= MIN_RANDOM_DIGITS
                || self.segments.iter().any(|segment| matches!(segment, Segment::Sequence)),
            "it has {digit_count} random digits; expected {{seq}} or at least {MIN_RANDOM_DIGITS}"
        );
        ensure!(
            part_count == 1 || self.segments.iter().any(|segment| matches!(segment, Segment::Part)),
            "part_count is {part_count}; expected a {{part}} placeholder"
        );
        Ok(())
    }

    /// Returns one key. `random` must be in the same state for every part of an asset.
    pub fn expand_key(&self, asset_index: u64, part_index: u64, random: &mut impl Rng) -> String {
        let mut key = String::with_capacity(self.get_key_length());
        for segment in &self.segments {
            match segment {
                Segment::Literal(text) => key.push_str(text),
                Segment::Hex { digit_count } => {
                    for start in (0..*digit_count).step_by(16) {
                        append_hex(&mut key, random.next_u64(), (digit_count - start).min(16));
                    }
                }
                Segment::User(ranks) => {
                    let rank = random.sample(ranks) as u64;
                    append_hex(&mut key, xxh3_64_with_seed(&rank.to_le_bytes(), self.seed), 16);
                }
                Segment::Date { assets_per_day } => append_date(&mut key, asset_index / assets_per_day),
                Segment::Words { max_word_count } => {
                    let words = (0..random.random_range(1..=*max_word_count)).map(|_| draw_word(random));
                    key.push_str(&words.collect::<Vec<_>>().join(" "));
                }
                Segment::Sequence => _ = write!(key, "{asset_index:012}"),
                Segment::Part => _ = write!(key, "{part_index:05}"),
            }
        }
        key
    }
}

fn parse_placeholder(placeholder: &str, node_count: usize) -> Result<Segment> {
    let parse_count = |name: &str, text: &str| -> Result<u64> {
        let per_node = text.parse().with_context(|| format!("{name} is {text:?}; expected a number"))?;
        validate_bounds(name, per_node, 0.001, 1e12)?;
        Ok(scale_quantity(per_node, node_count))
    };
    Ok(match placeholder.split(':').collect::<Vec<_>>()[..] {
        ["hex", digits] => {
            let digit_count =
                digits.parse().with_context(|| format!("D is {digits:?}; expected an integer"))?;
            validate_bounds("D", digit_count, 1, 1024)?;
            Segment::Hex { digit_count }
        }
        ["user", users, skew] => {
            let exponent = skew.parse().with_context(|| format!("S is {skew:?}; expected a number"))?;
            validate_bounds("S", exponent, 0.0, MAX_EXPONENT)?;
            Segment::User(Zipf::new(parse_count("U", users)? as f64, exponent)?)
        }
        ["date", assets] => Segment::Date { assets_per_day: parse_count("K", assets)? },
        ["words", count] => {
            let max_word_count =
                count.parse().with_context(|| format!("W is {count:?}; expected an integer"))?;
            validate_bounds("W", max_word_count, 1, 64)?;
            Segment::Words { max_word_count }
        }
        ["seq"] => Segment::Sequence,
        ["part"] => Segment::Part,
        _ => bail!("expected hex:D, user:U:S, date:K, words:W, seq or part"),
    })
}

fn append_hex(key: &mut String, bits: u64, digit_count: usize) {
    let get_digit = |index: usize| char::from(b"0123456789abcdef"[(bits >> (4 * index)) as usize & 15]);
    key.extend((0..digit_count).map(get_digit));
}

/// Saturates at 9999/12/31, so that the length is constant.
fn append_date(key: &mut String, day_count: u64) {
    let date =
        FIRST_DATE.saturating_add(jiff::SignedDuration::from_hours(24 * day_count.min(1 << 30) as i64));
    _ = write!(key, "{:04}/{:02}/{:02}", date.year(), date.month(), date.day());
}
