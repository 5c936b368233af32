//! Background work on a disk that is nearly or entirely full.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{Engine, FileSystem};

use crate::support::{
    DIRECTORY, finish_background_work, list_range, list_rows, open_engine, run_seeds, write_rows,
};

fn measure_used_bytes(fs: &MemoryFileSystem) -> u64 {
    let space = fs.get_space(Path::new(DIRECTORY)).unwrap();
    space.total_bytes - space.available_bytes
}

/// Consecutive indexes are spread over the key space.
fn encode_key(index: u32) -> [u8; 4] {
    index.wrapping_mul(0x9E37_79B9).to_be_bytes()
}

fn put_rows(engine: &TieredEngine, indexes: std::ops::Range<u32>, value_bytes: usize) {
    let (mut random, mut value) = (SmallRng::seed_from_u64(0), vec![0; value_bytes]);
    for index in indexes {
        random.fill_bytes(&mut value);
        write_rows(engine, |builder| builder.put_row(&encode_key(index), &value));
        finish_background_work(engine).unwrap();
    }
}

#[test]
fn postpone_a_flush_until_there_is_space() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    fs.set_capacity(measure_used_bytes(&fs) + 8000);
    put_rows(&engine, 0..400, 200);
    assert!(engine.get_write_pressure().unwrap() >= 1.0);
    assert_eq!((fs.list_files().len(), list_rows(&engine).unwrap().len()), (2, 400));
    fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
    engine.flush().unwrap();
    assert_eq!(list_rows(&open_engine(&fs).unwrap()).unwrap().len(), 400);
}

#[test]
fn reclaim_a_tenth_of_the_rows_within_the_merge_reserve() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    put_rows(&engine, 0..5000, 200);
    engine.flush().unwrap();
    let used_bytes = measure_used_bytes(&fs);
    fs.set_capacity(used_bytes + engine.estimate_merge_reserve_bytes());
    engine.set_free_space_target(u64::MAX);
    (0..500).for_each(|index| write_rows(&engine, |builder| builder.delete_row(&encode_key(index * 10))));
    engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
    let remaining_bytes = measure_used_bytes(&fs);
    assert!(remaining_bytes < used_bytes * 93 / 100, "{remaining_bytes} of {used_bytes} bytes remain");
    assert_eq!(list_rows(&engine).unwrap().len(), 4500);
}

#[test]
fn reclaim_one_large_row_among_many_small_ones() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    put_rows(&engine, 0..200, 1);
    put_rows(&engine, 200..201, 4000);
    engine.flush().unwrap();
    let used_bytes = measure_used_bytes(&fs);
    engine.set_free_space_target(u64::MAX);
    write_rows(&engine, |builder| builder.delete_row(&encode_key(200)));
    engine.request_early_flush().and_then(|()| finish_background_work(&engine)).unwrap();
    assert!(measure_used_bytes(&fs) < used_bytes - 3900);
}

/// A lost table damages every partition that it spans, and those partitions share the other tables.
#[test]
fn reclaim_replaced_rows_before_their_repair_has_ended() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    put_rows(&engine, 0..5000, 200);
    engine.set_free_space_target(u64::MAX);
    engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
    let earlier_paths = fs.list_files();
    put_rows(&engine, 5000..5020, 200);
    engine.flush().unwrap();
    let (source, used_bytes) = (open_engine(&fs.copy_image()).unwrap(), measure_used_bytes(&fs));
    drop(engine);
    for path in fs.list_files().iter().filter(|path| !earlier_paths.contains(path)) {
        fs.remove_file(path).unwrap();
    }
    let engine = open_engine(&fs).unwrap();
    engine.set_free_space_target(u64::MAX);
    // The shards are repaired concurrently, so the replaced rows are spread over all tables.
    for offset in 0..4 {
        assert!(!engine.list_damaged_spans().is_empty());
        for first_byte in (offset..=u8::MAX).step_by(4) {
            let start = Vec::from_iter((first_byte > 0).then_some(first_byte));
            let end = first_byte.checked_add(1).map_or(vec![u8::MAX; 100], |next| vec![next]);
            write_rows(&engine, |builder| {
                builder.delete_range(&start, &end);
                for [key, value] in list_range(&source, &start, &end).unwrap() {
                    builder.put_row(&key, &value);
                }
            });
        }
        engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
        let current_bytes = measure_used_bytes(&fs);
        assert!(current_bytes < used_bytes * 115 / 100, "{used_bytes} bytes grew to {current_bytes}");
    }
    assert_eq!(list_rows(&engine).unwrap(), list_rows(&source).unwrap());
}

#[test]
fn leave_space_for_flushes_while_a_snapshot_keeps_the_inputs_of_merges() {
    let fs = MemoryFileSystem::default();
    let engine = Arc::new(open_engine(&fs).unwrap());
    put_rows(&engine, 0..5000, 200);
    (0..500).for_each(|index| write_rows(&*engine, |builder| builder.delete_row(&encode_key(index * 10))));
    engine.flush().unwrap();
    let (_snapshot, free_bytes) = (engine.clone().create_snapshot(), 256 << 10);
    fs.set_capacity(measure_used_bytes(&fs) + free_bytes);
    engine.set_free_space_target(u64::MAX);
    finish_background_work(&engine).unwrap();
    put_rows(&engine, 5000..5200, 200);
    engine.flush().unwrap();
}

/// A block that starts with small rows of one partition can end with a large row of another.
#[test]
fn reclaim_large_rows_in_blocks_that_span_partitions() {
    const ROW_COUNT: usize = 128;
    const VALUE_BYTES: usize = 27_000;
    run_seeds(8, |random| {
        let fs = MemoryFileSystem::default();
        let options = EngineOptions {
            buffer_bytes: 384 << 10,
            partition_bytes: 76 << 10,
            combined_merge_bytes: 100 << 10,
            ..Default::default()
        };
        let engine = TieredEngine::open(Arc::new(fs.clone()), Path::new(DIRECTORY), options).unwrap();
        engine.set_free_space_target(u64::MAX);
        let ids: Vec<u64> = (0..ROW_COUNT).map(|_| random.next_u64()).collect();
        let mut value = vec![0; VALUE_BYTES];
        random.fill_bytes(&mut value);
        let write_and_merge = |ids: &[u64], value: Option<&[u8]>| {
            for id in ids {
                write_rows(&engine, |builder| {
                    builder.put_row(&id.reverse_bits().to_be_bytes(), b"small");
                    match value {
                        Some(value) => builder.put_row(&id.to_be_bytes(), value),
                        None => builder.delete_row(&id.to_be_bytes()),
                    }
                });
            }
            engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
        };
        let assert_size = |row_count: usize| {
            let excess_bytes = measure_used_bytes(&fs) as usize - row_count * VALUE_BYTES;
            assert!(excess_bytes < 10 * VALUE_BYTES, "{excess_bytes} bytes remain beside {row_count} rows");
        };
        ids.chunks(2).for_each(|ids| write_and_merge(ids, Some(&value)));
        assert_size(ROW_COUNT);
        for (index, half) in ids.chunks(ROW_COUNT / 2).enumerate() {
            half.chunks(8).for_each(|ids| write_and_merge(ids, None));
            assert_size(ROW_COUNT / 2 * (1 - index));
        }
    });
}

#[test]
fn merge_part_of_a_backlog_that_exceeds_the_free_space() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    let (mut random, mut value) = (SmallRng::seed_from_u64(0), vec![0; 2000]);
    for index in 0..100 {
        random.fill_bytes(&mut value);
        write_rows(&engine, |builder| builder.put_row(&encode_key(index), &value));
        engine.flush().unwrap();
    }
    assert!(engine.get_write_pressure().unwrap() >= 1.0);
    fs.set_capacity(measure_used_bytes(&fs) * 7 / 4);
    finish_background_work(&engine).unwrap();
    assert_eq!(engine.get_write_pressure().unwrap(), 0.0);
    assert_eq!(list_rows(&engine).unwrap().len(), 100);
}

/// Deletes all rows of a node with a full disk of 64 MiB, at a tenth of its sizes. Each delete moves a large value to a
/// garbage row, whose acknowledgement follows. Returns the number of steps of 100 ms without space for deletes.
fn count_refused_steps_of_mass_delete(random: &mut SmallRng) -> usize {
    const ROW_COUNT: usize = 130;
    const DISK_BYTES: u64 = 6000 << 10;
    const EXHAUSTED_BYTES: u64 = 1200 << 10;
    /// The I/O scheduler's initial budget, and its cost of a small write.
    const BUDGET_BYTES_PER_STEP: i64 = 120 << 10;
    const MIN_COST_BYTES: usize = 6400;
    let fs = MemoryFileSystem::default();
    let options = EngineOptions {
        buffer_bytes: 77 << 10,
        partition_bytes: 154 << 10,
        combined_merge_bytes: 100 << 10,
        block_bytes: 400,
        ..Default::default()
    };
    let engine = TieredEngine::open(Arc::new(fs.clone()), Path::new(DIRECTORY), options).unwrap();
    fs.set_capacity(DISK_BYTES);
    engine.set_free_space_target(3400 << 10);
    let ids: Vec<u64> = (0..ROW_COUNT).map(|_| random.next_u64()).collect();
    let mut value = vec![0; 27_000];
    random.fill_bytes(&mut value);
    let build_key = |family: u8, id: u64| [&[family][..], &id.to_be_bytes()].concat();
    let move_value = |id: u64, from: Option<u8>, to: Option<u8>| {
        write_rows(&engine, |builder| {
            builder.put_row(&build_key(1, id % 48), b"applied");
            builder.put_row(&build_key(4 + from.unwrap_or(0), id), b"outcome");
            from.into_iter().for_each(|family| builder.delete_row(&build_key(family, id)));
            to.into_iter().for_each(|family| builder.put_row(&build_key(family, id), &value));
        })
    };
    for &id in &ids {
        move_value(id, None, Some(2));
        finish_background_work(&engine).unwrap();
    }
    let (mut deleted_count, mut acknowledged_count, mut refused_count) = (0, 0, 0);
    let credit_bytes = Cell::new(0);
    let pace = &mut |size_bytes: usize| {
        credit_bytes.set(credit_bytes.get() - size_bytes.max(MIN_COST_BYTES) as i64);
        Ok(())
    };
    for step in 1..1000 {
        let end = deleted_count.min(acknowledged_count + 2);
        ids[acknowledged_count..end].iter().for_each(|&id| move_value(id, Some(3), None));
        acknowledged_count = end;
        if measure_used_bytes(&fs) + EXHAUSTED_BYTES < DISK_BYTES {
            let end = ROW_COUNT.min(deleted_count + if step < 5 { 8 } else { 2 });
            ids[deleted_count..end].iter().for_each(|&id| move_value(id, Some(2), Some(3)));
            deleted_count = end;
        } else if deleted_count < ROW_COUNT {
            refused_count += 1;
        }
        if step % 20 == 0 {
            engine.request_early_flush().unwrap();
        }
        credit_bytes.set(credit_bytes.get().min(0) + BUDGET_BYTES_PER_STEP);
        while engine.run_flush(pace).unwrap() || credit_bytes.get() > 0 && engine.run_merge(pace).unwrap() {}
        if acknowledged_count == ROW_COUNT && measure_used_bytes(&fs) < DISK_BYTES / 4 {
            return refused_count;
        }
    }
    panic!("{} bytes remain after {deleted_count} deletes", measure_used_bytes(&fs));
}

/// The blocks of each flush span most partitions, and have no row in them.
#[test]
fn reclaim_space_during_a_mass_delete_of_large_rows() {
    run_seeds(8, |random| {
        let step_count = count_refused_steps_of_mass_delete(random);
        assert!(step_count < 50, "deletes had no space for {step_count} steps");
    });
}

/// journal/bugs/large-blocks-delay-merges.md has the cause.
#[test]
#[should_panic(expected = "deletes had no space")]
fn known_issue_refuse_deletes_that_outrun_merges() {
    let step_count = count_refused_steps_of_mass_delete(&mut SmallRng::seed_from_u64(0));
    assert!(step_count == 0, "deletes had no space for {step_count} steps");
}
