//! The vocabulary of natural file names and text metadata.

use std::sync::LazyLock;

use rand::{Rng, RngExt};

pub const MAX_WORD_BYTES: usize = 12;

static WORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    let words = include_str!("words.txt").split_whitespace();
    words.inspect(|word| assert!(word.len() <= MAX_WORD_BYTES, "{word:?} is too long")).collect()
});

/// The probability of a word is proportional to the inverse square root of its rank.
pub fn draw_word(random: &mut impl Rng) -> &'static str {
    WORDS[(random.random::<f64>().powi(2) * WORDS.len() as f64) as usize]
}

/// Returns words with spaces, cut at the last character that fits in `size_bytes`.
pub fn generate_text(size_bytes: usize, random: &mut impl Rng) -> String {
    let mut text = String::with_capacity(size_bytes + MAX_WORD_BYTES);
    while text.len() < size_bytes {
        text.push_str(draw_word(random));
        text.push(' ');
    }
    text.truncate(text.floor_char_boundary(size_bytes));
    text
}
