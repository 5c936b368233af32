//! The only source of randomness in a run.

use std::ops::RangeInclusive;

use rand::distr::Distribution;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

#[derive(Clone)]
pub struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn draw_sample(&mut self, distribution: impl Distribution<f64>) -> f64 {
        self.0.sample(distribution)
    }

    pub fn draw_index(&mut self, count: usize) -> usize {
        self.0.random_range(0..count)
    }

    pub fn draw_uniform(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Each power of two in `range` is about equally likely. The range starts above 0.
    pub fn draw_log_uniform(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let start = low << self.draw_uniform(0..=u64::from(((high - 1).max(low) / low).ilog2()));
        self.draw_uniform(start..=high.min(2 * start))
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())].clone()
    }

    pub fn shuffle_items<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }
}
