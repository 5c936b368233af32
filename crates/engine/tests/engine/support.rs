//! Random operations, and engines on an in-memory disk.

use std::path::Path;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{Engine, RowReader, ScanStep, StorageResult, WriteBatch, WriteBatchBuilder};

pub const DIRECTORY: &str = "/engine";
pub const ENCODED_SLASH: u8 = b'/' + 1;
const MAX_BACKGROUND_STEP_COUNT: usize = 20_000;

pub type Rows = Vec<[Vec<u8>; 2]>;

pub fn open_engine(fs: &MemoryFileSystem) -> StorageResult<TieredEngine> {
    TieredEngine::open(Arc::new(fs.clone()), Path::new(DIRECTORY), EngineOptions::create_for_tests(7))
}

pub fn finish_background_work(engine: &TieredEngine) -> StorageResult<()> {
    for _ in 0..MAX_BACKGROUND_STEP_COUNT {
        if !engine.run_flush(&mut |_| Ok(()))? && !engine.run_merge(&mut |_| Ok(()))? {
            return Ok(());
        }
    }
    panic!("background work is unfinished after {MAX_BACKGROUND_STEP_COUNT} flushes and merges");
}

pub fn write_rows(engine: &dyn Engine, build: impl FnOnce(&mut WriteBatchBuilder)) {
    let mut builder = WriteBatchBuilder::default();
    build(&mut builder);
    engine.write(&[builder.take_batch()]).unwrap();
}

pub fn list_rows(reader: &dyn RowReader) -> StorageResult<Rows> {
    list_range(reader, &[], &[255; 100])
}

pub fn list_range(reader: &dyn RowReader, start: &[u8], end: &[u8]) -> StorageResult<Rows> {
    let mut rows = Vec::new();
    reader.scan_fully(start, end, &mut |key, value| {
        rows.push([key.to_vec(), value.to_vec()]);
        ScanStep::Continue
    })?;
    Ok(rows)
}

/// The shape of a seed's traffic.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    max_symbol_count: usize,
    /// Symbols are repeated, so that keys differ before, within and after the heads that searches compare.
    symbol_length: usize,
    delete_probability: f64,
    range_probability: f64,
    max_value_bytes: usize,
    /// That of a value of up to 100,000 bytes.
    pub large_value_probability: f64,
}

impl Traffic {
    pub fn generate(random: &mut SmallRng) -> Traffic {
        Traffic {
            max_symbol_count: random.random_range(3..8),
            symbol_length: [1, 1, 3, 9][random.random_range(0..4)],
            delete_probability: [0.05, 0.3, 0.7][random.random_range(0..3)],
            range_probability: [0.0, 0.002, 0.03][random.random_range(0..3)],
            max_value_bytes: [1, 40, 300][random.random_range(0..3)],
            large_value_probability: 0.0005,
        }
    }

    pub fn generate_key(&self, random: &mut SmallRng) -> Vec<u8> {
        let symbol_count = random.random_range(0..4 * self.max_symbol_count).min(self.max_symbol_count);
        let mut key = Vec::new();
        for _ in 0..symbol_count {
            key.extend(std::iter::repeat_n(
                [0, 1, ENCODED_SLASH, 255][random.random_range(0..4)],
                self.symbol_length,
            ));
        }
        key
    }

    /// Most ranges are narrow. Some are empty or reversed.
    pub fn generate_range(&self, random: &mut SmallRng) -> [Vec<u8>; 2] {
        let start = self.generate_key(random);
        let end = [&start[..random.random_range(0..=start.len())], &self.generate_key(random)].concat();
        [start, end]
    }

    pub fn generate_batch(&self, random: &mut SmallRng) -> WriteBatch {
        let mut builder = WriteBatchBuilder::default();
        for _ in 0..random.random_range(0..8) {
            if random.random_bool(self.range_probability) {
                let [start, end] = self.generate_range(random);
                builder.delete_range(&start, &end);
            } else if random.random_bool(self.delete_probability) {
                builder.delete_row(&self.generate_key(random));
            } else {
                let is_large = random.random_bool(self.large_value_probability);
                let max_bytes = if is_large { 100_000 } else { self.max_value_bytes };
                let mut value = vec![random.random(); random.random_range(0..=max_bytes)];
                if random.random() {
                    random.fill_bytes(&mut value);
                }
                builder.put_row(&self.generate_key(random), &value);
            }
        }
        builder.take_batch()
    }

    /// Returns the rows of a seeded scan that seeks and stops, and whether it reached its end.
    fn run_scan(&self, reader: &dyn RowReader, seed: u64) -> (Rows, bool) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let [start, end] = self.generate_range(random);
        let mut rows = Vec::new();
        let result = reader.scan_fully(&start, &end, &mut |key, value| {
            rows.push([key.to_vec(), value.to_vec()]);
            match random.random_range(0..40) {
                0 => ScanStep::Stop,
                1..4 => ScanStep::Seek([key, &[255]].concat()),
                4 => ScanStep::Seek(self.generate_key(random).max([key, &[0]].concat())),
                _ => ScanStep::Continue,
            }
        });
        (rows, result.unwrap())
    }

    pub fn compare_readers(&self, actual: &dyn RowReader, expected: &dyn RowReader, random: &mut SmallRng) {
        let (key, scan_seed) = (self.generate_key(random), random.random());
        assert_eq!(actual.get(&key).unwrap(), expected.get(&key).unwrap(), "key {key:?}");
        assert_eq!(self.run_scan(actual, scan_seed), self.run_scan(expected, scan_seed), "scan {scan_seed}");
    }
}

/// Runs `test` on each seed below `seed_count`, or below `ZONEMETA_SEED_COUNT`, and prints a failing one.
pub fn run_seeds(seed_count: u64, test: impl Fn(&mut SmallRng) + std::panic::RefUnwindSafe) {
    let seed_count = std::env::var("ZONEMETA_SEED_COUNT").map_or(seed_count, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let result = std::panic::catch_unwind(|| test(&mut SmallRng::seed_from_u64(seed)));
        assert!(result.is_ok(), "seed {seed} failed");
    }
}
