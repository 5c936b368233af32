//! Background work bounds runs, space and the cost of scans.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{Engine, ExportSpan, RowReader, RowTransfer, ScanEnd, ScanStep};

use crate::support::{DIRECTORY, ENCODED_SLASH, finish_background_work, list_rows, open_engine, write_rows};

const ROW_COUNT: u32 = 20_000;
const FLUSH_ROW_COUNT: usize = 200;

/// Puts or deletes `keys`, with a flush and all merges after each few. Returns the bytes written.
fn change_rows(engine: &TieredEngine, keys: impl IntoIterator<Item = u32>, is_put: bool) -> usize {
    let (keys, mut merged_bytes): (Vec<u32>, _) = (keys.into_iter().collect(), 0);
    for keys in keys.chunks(FLUSH_ROW_COUNT) {
        write_rows(engine, |builder| {
            for key in keys {
                let value: [u8; 32] = SmallRng::seed_from_u64((*key).into()).random();
                if is_put {
                    builder.put_row(&key.to_be_bytes(), &value)
                } else {
                    builder.delete_row(&key.to_be_bytes())
                }
            }
        });
        engine.flush().unwrap();
        let mut count_bytes = |size_bytes| {
            merged_bytes += size_bytes;
            Ok(())
        };
        while engine.run_merge(&mut count_bytes).unwrap() {}
    }
    merged_bytes
}

fn shuffle_keys(keys: Range<u32>) -> impl Iterator<Item = u32> {
    keys.clone().map(move |key| keys.start + key * 7_919 % keys.len() as u32)
}

fn create_engine() -> TieredEngine {
    let engine = open_engine(&MemoryFileSystem::default()).unwrap();
    change_rows(&engine, shuffle_keys(0..ROW_COUNT), true);
    engine
}

/// Returns the number of calls that a scan needs to reach its first row.
fn count_scan_calls(engine: &TieredEngine, start: u32) -> usize {
    let (mut start, mut call_count) = (start.to_be_bytes().to_vec(), 1);
    while let ScanEnd::Incomplete(key) = engine.scan(&start, &[2], &mut |_, _| ScanStep::Stop).unwrap() {
        assert!(key > start, "resume key {key:?} is not above {start:?}");
        (start, call_count) = (key, call_count + 1);
    }
    call_count
}

#[test]
fn bound_runs_and_write_amplification_during_growth() {
    let engine = open_engine(&MemoryFileSystem::default()).unwrap();
    let merged_bytes = change_rows(&engine, shuffle_keys(0..ROW_COUNT), true);
    let statistics = engine.collect_statistics();
    assert!(statistics.max_run_count <= 20 && statistics.partition_count >= 4, "{statistics:?}");
    assert!(merged_bytes < 4 * statistics.data_bytes as usize, "{merged_bytes} {statistics:?}");
    assert_eq!(engine.get_write_pressure().unwrap(), 0.0);
}

#[test]
fn reclaim_the_space_of_overwritten_and_deleted_rows() {
    let engine = create_engine();
    let initial_bytes = engine.collect_statistics().data_bytes;
    for _ in 0..3 {
        change_rows(&engine, shuffle_keys(0..ROW_COUNT), true);
        assert!(engine.collect_statistics().data_bytes < initial_bytes * 3 / 2);
    }
    change_rows(&engine, shuffle_keys(0..ROW_COUNT), false);
    assert!(engine.collect_statistics().data_bytes < initial_bytes / 5);
}

#[test]
fn drop_a_deleted_range_once_no_snapshot_reads_it() {
    let fs = MemoryFileSystem::default();
    let engine = Arc::new(open_engine(&fs).unwrap());
    change_rows(&engine, shuffle_keys(0..2_000), true);
    let snapshot = engine.clone().create_snapshot();
    write_rows(&*engine, |builder| builder.delete_range(&[], &[1]));
    engine.flush().unwrap();
    assert!(snapshot.get(&7_u32.to_be_bytes()).unwrap().is_some());
    drop(snapshot);
    finish_background_work(&engine).unwrap();
    assert_eq!((fs.list_files().len(), engine.collect_statistics().partition_count), (2, 1));
}

#[test]
fn bound_the_partitions_that_range_deletions_add() {
    let engine = create_engine();
    for key in (0..ROW_COUNT).step_by(100) {
        write_rows(&engine, |builder| builder.delete_range(&key.to_be_bytes(), &(key + 10).to_be_bytes()));
    }
    engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
    assert!(engine.collect_statistics().partition_count < 40, "{:?}", engine.collect_statistics());
}

#[test]
fn merge_dense_tombstones_without_a_scan() {
    let engine = create_engine();
    let keys = shuffle_keys(5_000..6_000).flat_map(|key| [key, key + 1_300]);
    change_rows(&engine, keys, false);
    // All 1,000 tombstones would take 250 calls. Those outside the last flush's spans remain.
    assert!(count_scan_calls(&engine, 5_000) < 10);
    assert!(count_scan_calls(&engine, 6_300) < 10);
}

#[test]
fn merge_the_tombstones_that_a_scan_meets() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    // A start scans the local rows, so these keys are above them.
    let (base, start) = (1 << 24, (1 << 24) + 500);
    change_rows(&engine, base..base + 2_000, true);
    write_rows(&engine, |builder| {
        (start..start + 100).for_each(|key: u32| builder.delete_row(&key.to_be_bytes()))
    });
    engine.flush().unwrap();
    // A restart forgets the merges that the flush requested.
    let engine = open_engine(&fs).unwrap();
    finish_background_work(&engine).unwrap();
    assert!(count_scan_calls(&engine, start) > 10);
    finish_background_work(&engine).unwrap();
    assert_eq!(count_scan_calls(&engine, start), 1);
}

#[test]
fn estimate_the_size_of_buffered_and_stored_rows() {
    let fs = Arc::new(MemoryFileSystem::default());
    let engine = TieredEngine::open(fs, "/engine".as_ref(), EngineOptions::default()).unwrap();
    let random = &mut SmallRng::seed_from_u64(1);
    write_rows(&engine, |builder| {
        (0..ROW_COUNT).for_each(|key| builder.put_row(&key.to_be_bytes(), &random.random::<[u8; 196]>()))
    });
    for _ in 0..2 {
        let size_bytes = engine.estimate_size_bytes(&5_000_u32.to_be_bytes(), &10_000_u32.to_be_bytes());
        assert!((900_000..1_150_000).contains(&size_bytes), "{size_bytes}");
        assert_eq!(engine.estimate_size_bytes(&[1], &[2]) + engine.estimate_size_bytes(&[1], &[0]), 0);
        engine.flush().unwrap();
    }
}

/// The pressure stops further writes, so none would freeze the buffer.
#[test]
fn flush_write_that_exceeds_a_buffer_without_a_further_write() {
    let engine = open_engine(&MemoryFileSystem::default()).unwrap();
    let value = vec![1; 6 * EngineOptions::create_for_tests(0).buffer_bytes];
    write_rows(&engine, |builder| builder.put_row(&[1], &value));
    assert!(engine.get_write_pressure().unwrap() > 1.0);
    finish_background_work(&engine).unwrap();
    assert_eq!(engine.get_write_pressure().unwrap(), 0.0);
    assert_eq!(engine.get(&[1]).unwrap().unwrap(), value);
}

#[test]
fn raise_write_pressure_while_background_work_is_behind() {
    let engine = open_engine(&MemoryFileSystem::default()).unwrap();
    (0..100).for_each(|key| write_rows(&engine, |builder| builder.put_row(&[0], &[key; 1_000])));
    assert!(engine.get_write_pressure().unwrap() > 1.0);
    for key in 0..70 {
        write_rows(&engine, |builder| builder.put_row(&[0], &[key]));
        engine.flush().unwrap();
    }
    assert!(engine.get_write_pressure().unwrap() > 1.0);
    finish_background_work(&engine).unwrap();
    assert_eq!(engine.get_write_pressure().unwrap(), 0.0);
}

#[test]
fn leave_large_runs_alone_while_merging_a_backlog() {
    let engine = create_engine();
    for offset in 0..40 {
        let keys = (offset..ROW_COUNT).step_by(1_000);
        write_rows(&engine, |builder| keys.for_each(|key| builder.put_row(&key.to_be_bytes(), &[1])));
        engine.flush().unwrap();
    }
    let merged_bytes = change_rows(&engine, [0], true);
    let statistics = engine.collect_statistics();
    assert!(statistics.max_run_count <= 20, "{statistics:?}");
    assert!(merged_bytes < statistics.data_bytes as usize / 4, "{merged_bytes} {statistics:?}");
}

#[test]
fn keep_rows_deleted_by_a_range_during_a_merge() {
    let engine = open_engine(&MemoryFileSystem::default()).unwrap();
    // The first run has rows only in the deleted range, and the others only below it.
    change_rows(&engine, 100..102, true);
    for key in 0..8_u32 {
        write_rows(&engine, |builder| {
            builder.put_row(&key.to_be_bytes(), &SmallRng::seed_from_u64(1).random::<[u8; 70]>())
        });
        engine.flush().unwrap();
    }
    let mut delete_range = |_| {
        write_rows(&engine, |builder| builder.delete_range(&50_u32.to_be_bytes(), &[1]));
        engine.flush()
    };
    assert!(engine.run_merge(&mut delete_range).unwrap());
    assert_eq!(list_rows(&engine).unwrap().len(), 8);
}

#[test]
fn list_a_directory_without_reading_the_runs_that_lack_it() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    let build_key = |directory: u8, name: u8| [0, 0, 0, 0, 0, 0, 0, directory, ENCODED_SLASH, name];
    write_rows(&engine, |builder| {
        [1, 3].iter().for_each(|&directory| builder.put_row(&build_key(directory, 1), &[]))
    });
    engine.flush().unwrap();
    fs.fail_after(Some(0));
    let scan_range =
        |start: [u8; 10], end: [u8; 10]| engine.scan(&start, &end, &mut |_, _| ScanStep::Continue);
    assert_eq!(scan_range(build_key(2, 0), build_key(2, 255)).unwrap(), ScanEnd::Exhausted);
    assert!(scan_range(build_key(2, 0), build_key(3, 255)).is_err());
    assert!(scan_range(build_key(3, 0), build_key(3, 255)).is_err());
}

#[test]
fn remove_the_tables_outside_the_spans_of_an_export() {
    let fs = MemoryFileSystem::default();
    let engine = Arc::new(open_engine(&fs).unwrap());
    change_rows(&engine, 0..ROW_COUNT, true);
    let (mut export, file_count) = (engine.create_export(), fs.list_files().len());
    write_rows(&*engine, |builder| builder.delete_range(&[], &[255]));
    engine.flush().unwrap();
    let (start, end) = (0_u32.to_be_bytes(), 100_u32.to_be_bytes());
    export
        .select_spans(vec![ExportSpan { start: start.into(), end: end.into(), first_sequence: None }])
        .unwrap();
    finish_background_work(&engine).unwrap();
    assert!(fs.list_files().len() < file_count / 2, "{:?} remain of {file_count} files", fs.list_files());
    let receiver = open_engine(&MemoryFileSystem::default()).unwrap();
    let mut staging = receiver.open_staging(1, vec![(start.into(), end.into())]);
    assert!(export.read_chunks(1000, 1000).unwrap().iter().all(|chunk| staging.add_chunk(chunk).unwrap()));
    staging.install_rows(&receiver, Default::default()).unwrap();
    assert_eq!(list_rows(&receiver).unwrap().len(), 100);
}

#[test]
fn warm_the_page_cache_with_uncached_chunks_up_to_half_of_the_memory() {
    let fs = MemoryFileSystem::new(1);
    change_rows(&open_engine(&fs).unwrap(), 0..ROW_COUNT, true);
    for memory_bytes in [0, 400 << 10, 1 << 30] {
        let options = EngineOptions { memory_bytes, ..EngineOptions::create_for_tests(7) };
        let engine = TieredEngine::open(Arc::new(fs.clone()), DIRECTORY.as_ref(), options).unwrap();
        let mut read_bytes = 0;
        let mut count_bytes = |size_bytes| {
            read_bytes += size_bytes as u64;
            Ok(())
        };
        engine.warm_page_cache(&mut count_bytes).unwrap();
        // This file system caches each chunk with a probability of one half.
        let covered_bytes = engine.collect_statistics().data_bytes.min(memory_bytes / 2);
        assert!(
            (covered_bytes / 4..=covered_bytes * 3 / 4).contains(&read_bytes),
            "read_bytes={read_bytes} covered_bytes={covered_bytes}"
        );
    }
}

/// Installs a snapshot of each of `shard_count` shards, whose rows are in eight key ranges. A flush with a row in
/// every installed range precedes each installation, and at most eight merges follow it. Returns the highest write
/// pressure and partition count.
fn install_small_shards(shard_count: u16, options: EngineOptions) -> (f64, usize) {
    let open_engine = || {
        let options = EngineOptions { buffer_bytes: 1 << 20, ..options.clone() };
        TieredEngine::open(Arc::new(MemoryFileSystem::default()), DIRECTORY.as_ref(), options).unwrap()
    };
    let build_key =
        |family: u8, shard: u16, row: u16| [&[family][..], &shard.to_be_bytes(), &row.to_be_bytes()].concat();
    let put_rows = |engine: &TieredEngine, shards: &[u16], row: u16| {
        write_rows(engine, |builder| {
            for (family, &shard) in (1..=8).flat_map(|family| shards.iter().map(move |shard| (family, shard)))
            {
                builder.put_row(&build_key(family, shard, row), &row.to_be_bytes());
            }
        })
    };
    let (sender, receiver) = (open_engine(), open_engine());
    let shards: Vec<u16> = shuffle_keys(0..shard_count.into()).map(|shard| shard as u16).collect();
    put_rows(&sender, &shards, 0);
    let (mut max_pressure, mut max_partition_count) = (0.0_f64, 0);
    for (index, &shard) in shards.iter().enumerate() {
        put_rows(&receiver, &shards[..index], index as u16);
        receiver.flush().unwrap();
        let spans: Vec<_> =
            (1..=8).map(|family| (build_key(family, shard, 0), build_key(family, shard + 1, 0))).collect();
        let build_span = |(start, end)| ExportSpan { start, end, first_sequence: None };
        let mut export = sender.create_export();
        export.select_spans(spans.iter().cloned().map(build_span).collect()).unwrap();
        let mut staging = receiver.open_staging(shard.into(), spans);
        while export.estimate_remaining_bytes().is_some() {
            assert!(
                export.read_chunks(1000, 8).unwrap().iter().all(|chunk| staging.add_chunk(chunk).unwrap())
            );
        }
        staging.install_rows(&receiver, Default::default()).unwrap();
        (0..8).for_each(|_| _ = receiver.run_merge(&mut |_| Ok(())).unwrap());
        max_pressure = max_pressure.max(receiver.get_write_pressure().unwrap());
        max_partition_count = max_partition_count.max(receiver.collect_statistics().partition_count);
    }
    let row_count = 8 * shards.len() * (shards.len() + 1) / 2;
    assert_eq!(list_rows(&receiver).unwrap().len(), row_count);
    (max_pressure, max_partition_count)
}

#[test]
fn merge_the_runs_of_many_small_partitions_with_few_merges() {
    let options = EngineOptions { partition_count: 10_000, ..EngineOptions::default() };
    let (max_pressure, max_partition_count) = install_small_shards(100, options);
    assert!(max_partition_count > 400, "max_partition_count={max_partition_count}");
    assert_eq!(max_pressure, 0.0);
}

#[test]
fn bound_the_partitions_that_snapshots_add_while_tier_merges_are_due() {
    let (max_pressure, max_partition_count) = install_small_shards(200, EngineOptions::default());
    assert!(max_partition_count <= 512, "max_partition_count={max_partition_count}");
    assert_eq!(max_pressure, 0.0);
}
