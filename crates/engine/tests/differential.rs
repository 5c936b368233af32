//! Runs the same seeded operations on `RocksEngine` and `MemoryEngine`.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_engine::{EngineOptions, RocksEngine};
use zonemeta_storage::memory::{EngineFaults, MemoryEngine};
use zonemeta_storage::{CachedRead, Engine, RowReader, ScanStep, WriteBatch, WriteBatchBuilder};

fn generate_key(random: &mut SmallRng) -> Vec<u8> {
    (0..random.random_range(0..5)).map(|_| [0, 1, 7, 255][random.random_range(0..4)]).collect()
}

fn generate_batch(random: &mut SmallRng) -> WriteBatch {
    let mut builder = WriteBatchBuilder::default();
    for _ in 0..random.random_range(0..8) {
        let key = generate_key(random);
        match random.random_range(0..40) {
            0 => builder.delete_range(&key, &generate_key(random)),
            1..10 => builder.delete_row(&key),
            _ => builder.put_row(&key, &vec![random.random(); random.random_range(0..300)]),
        }
    }
    builder.take_batch()
}

/// Returns the rows of a seeded scan that seeks and stops, and whether it reached its end.
fn run_scan(reader: &dyn RowReader, seed: u64) -> (Vec<[Vec<u8>; 2]>, bool) {
    let mut random = SmallRng::seed_from_u64(seed);
    let (start, end) = (generate_key(&mut random), generate_key(&mut random));
    let mut rows = Vec::new();
    let result = reader.scan_fully(&start, &end, &mut |key, value| {
        rows.push([key.to_vec(), value.to_vec()]);
        match random.random_range(0..40) {
            0 => ScanStep::Stop,
            1..6 => ScanStep::Seek([key, &[255]].concat()),
            _ => ScanStep::Continue,
        }
    });
    (rows, result.unwrap())
}

fn compare_readers(actual: &dyn RowReader, expected: &dyn RowReader, random: &mut SmallRng) {
    let (key, scan_seed) = (generate_key(random), random.random());
    assert_eq!(actual.get(&key).unwrap(), expected.get(&key).unwrap(), "key {key:?}");
    assert_eq!(run_scan(actual, scan_seed), run_scan(expected, scan_seed), "scan seed {scan_seed}");
}

#[test]
fn match_memory_engine_across_flushes_snapshots_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(1);
    let mut model = Arc::new(MemoryEngine::new(1));
    model.set_faults(EngineFaults { incomplete_probability: 0.1, ..Default::default() });
    let mut would_block_count = 0;
    for _ in 0..8 {
        let engine = Arc::new(RocksEngine::open(directory.path(), &EngineOptions::default()).unwrap());
        let mut snapshots = (engine.clone().create_snapshot(), model.clone().create_snapshot());
        for _ in 0..1_000 {
            let key = generate_key(&mut random);
            match engine.get_cached(&key).unwrap() {
                CachedRead::Ready(value) => assert_eq!(value, model.get(&key).unwrap(), "key {key:?}"),
                CachedRead::WouldBlock => would_block_count += 1,
            }
            compare_readers(&*engine, &*model, &mut random);
            compare_readers(&*snapshots.0, &*snapshots.1, &mut random);
            let batches = [generate_batch(&mut random), generate_batch(&mut random)];
            engine.write(&batches).and_then(|()| model.write(&batches)).unwrap();
            match random.random_range(0..200) {
                0 => engine.flush().and_then(|()| model.flush()).unwrap(),
                1 => snapshots = (engine.clone().create_snapshot(), model.clone().create_snapshot()),
                _ => {}
            }
        }
        // Dropping `engine` loses its unflushed writes.
        model = Arc::new(model.copy_image());
    }
    assert!(would_block_count > 0);
}

#[test]
fn resume_scan_across_long_run_of_deleted_rows() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Arc::new(RocksEngine::open(directory.path(), &EngineOptions::default()).unwrap());
    // Keeps compaction from dropping the tombstones.
    let _snapshot = engine.clone().create_snapshot();
    let mut builder = WriteBatchBuilder::default();
    for index in 0..200_000_u32 {
        if index % 70_000 == 0 {
            builder.put_row(&index.to_be_bytes(), b"value");
        } else {
            builder.delete_row(&index.to_be_bytes());
        }
        if index % 100_000 == 99_999 {
            engine.write(&[builder.take_batch()]).and_then(|()| engine.flush()).unwrap();
        }
    }
    let (mut start, mut indexes, mut call_count) = (Vec::new(), Vec::new(), 1);
    let mut visitor = |key: &[u8], _: &[u8]| {
        indexes.push(u32::from_be_bytes(key.try_into().unwrap()));
        ScanStep::Continue
    };
    while let zonemeta_storage::ScanEnd::Incomplete(key) = engine.scan(&start, &[1], &mut visitor).unwrap() {
        assert!(key > start, "resume key {key:?} is not above {start:?}");
        (start, call_count) = (key, call_count + 1);
    }
    assert_eq!(indexes, [0, 70_000, 140_000]);
    assert!(call_count > 1);
}
