//! Indexes and snapshots keep a bounded amount of memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::memory::{MemoryEngine, MemoryFileSystem};
use zonemeta_storage::{Engine, RowReader};

use crate::support::{
    DIRECTORY, Traffic, finish_background_work, list_range, list_rows, open_engine, run_seeds, write_rows,
};

/// Writes 8 MB in groups of `group_row_count` rows that share `prefix_bytes`, and returns the memory of indexes and filters as a
/// percentage of the data.
fn measure_metadata_percent(prefix_bytes: usize, group_row_count: usize, value_bytes: usize) -> f64 {
    let options = EngineOptions { buffer_bytes: 4 << 20, ..EngineOptions::default() };
    let engine = TieredEngine::open(Arc::new(MemoryFileSystem::new(1)), DIRECTORY.as_ref(), options).unwrap();
    let random = &mut SmallRng::seed_from_u64(1);
    let mut generate_bytes = |size_bytes| {
        let mut bytes = vec![0; size_bytes];
        random.fill_bytes(&mut bytes);
        bytes
    };
    let mut rows = BTreeMap::new();
    for _ in 0..8_000_000 / (prefix_bytes + group_row_count * value_bytes) {
        let prefix = [vec![1], generate_bytes(prefix_bytes)].concat();
        write_rows(&engine, |builder| {
            for index in 0..group_row_count as u64 {
                let (key, value) =
                    ([&prefix[..], &index.to_be_bytes()].concat(), generate_bytes(value_bytes));
                builder.put_row(&key, &value);
                rows.insert(key, value);
            }
        });
        finish_background_work(&engine).unwrap();
    }
    engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
    assert!(list_rows(&engine).unwrap() == Vec::from_iter(rows.clone().into_iter().map(<[_; 2]>::from)));
    for (key, value) in rows.iter().step_by(7) {
        assert_eq!(engine.get(key).unwrap().as_deref(), Some(&value[..]));
    }
    let statistics = engine.collect_statistics();
    100.0 * statistics.metadata_bytes as f64 / statistics.data_bytes as f64
}

#[test]
fn keep_indexes_small_whatever_the_length_of_keys_and_their_number_of_rows() {
    for (prefix_bytes, group_row_count, value_bytes, max_percent) in [
        (1000, 3, 700, 0.7),
        (1000, 20, 700, 0.7),
        (1000, 2, 6000, 0.7),
        (200, 10, 700, 0.9),
        (1000, 100, 700, 3.0),
        (1000, 2000, 700, 2.5),
    ] {
        let percent = measure_metadata_percent(prefix_bytes, group_row_count, value_bytes);
        println!(
            "{percent:.2}% for {group_row_count} rows of {value_bytes} bytes per prefix of {prefix_bytes}"
        );
        assert!(
            percent < max_percent,
            "indexes and filters take {percent:.2}%; expected under {max_percent}%"
        );
    }
}

#[test]
fn report_a_snapshot_as_stale_after_two_flushes_unless_it_is_detached() {
    let engine = Arc::new(open_engine(&MemoryFileSystem::new(1)).unwrap());
    write_rows(&*engine, |builder| builder.put_row(b"key", b"first"));
    let snapshot = engine.clone().create_snapshot();
    let detached = snapshot.detach_spans(&[(b"a".to_vec(), b"z".to_vec())]).unwrap().unwrap();
    for is_stale in [false, true] {
        write_rows(&*engine, |builder| builder.put_row(b"key", b"later"));
        engine.flush().unwrap();
        assert_eq!([snapshot.is_stale(), detached.is_stale()], [is_stale, false]);
    }
    assert_eq!(detached.get(b"key").unwrap().as_deref(), Some(&b"first"[..]));
}

#[test]
fn keep_the_rows_of_a_detached_snapshot_across_later_writes_and_merges() {
    run_seeds(100, |random| {
        let engine = Arc::new(open_engine(&MemoryFileSystem::new(random.random())).unwrap());
        let (model, traffic) = (Arc::new(MemoryEngine::default()), Traffic::generate(random));
        let write_batches = |random: &mut SmallRng| {
            for _ in 0..random.random_range(0..200) {
                let batches = [traffic.generate_batch(random)];
                engine.write(&batches).and_then(|()| model.write(&batches)).unwrap();
                if random.random_bool(0.01) {
                    finish_background_work(&engine).unwrap();
                }
            }
        };
        write_batches(random);
        let (snapshot, expected) = (engine.clone().create_snapshot(), model.clone().create_snapshot());
        write_batches(random);
        let mut bounds = [(); 4].map(|()| traffic.generate_key(random));
        bounds.sort();
        let spans = Vec::from_iter(bounds.chunks(2).map(|pair| (pair[0].clone(), pair[1].clone())));
        let detached = snapshot.detach_spans(&spans).unwrap().unwrap();
        drop(snapshot);
        write_batches(random);
        for (start, end) in &spans {
            assert_eq!(
                list_range(&*detached, start, end).unwrap(),
                list_range(&*expected, start, end).unwrap()
            );
        }
    });
}
