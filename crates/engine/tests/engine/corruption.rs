//! Damaged files never give wrong rows, and a damaged table affects only the keys that it may hold.

use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::seq::IndexedRandom;
use zonemeta_engine::TieredEngine;
use zonemeta_storage::memory::{MemoryEngine, MemoryFileSystem};
use zonemeta_storage::{
    BLOCK_BYTES, CachedRead, Engine, ExportSpan, FileSystem, KeySpan, LOCAL_ROW_PREFIX, RowReader,
    RowTransfer, StorageError, StorageResult, subtract_spans,
};

use crate::support::{
    DIRECTORY, Traffic, finish_background_work, list_range, list_rows, open_engine, run_seeds, write_rows,
};

/// The keys start at 1, so that none is a local row.
const ROW_COUNT: u8 = 40;

fn flush_rows(engine: &TieredEngine, value: u8) -> StorageResult<()> {
    write_rows(engine, |builder| {
        (1..=ROW_COUNT).for_each(|key| builder.put_row(&[key], &vec![value; key.into()]))
    });
    engine.flush()
}

/// Returns a disk, and the paths of its table and its manifest.
fn create_disk(value: u8) -> (MemoryFileSystem, [PathBuf; 2]) {
    let fs = MemoryFileSystem::default();
    flush_rows(&open_engine(&fs).unwrap(), value).unwrap();
    let [table_path, manifest_path, _] = fs.list_files().try_into().unwrap();
    (fs, [table_path, manifest_path])
}

fn get_copy_path() -> PathBuf {
    Path::new(DIRECTORY).join(zonemeta_storage::MANIFEST_COPY_NAME)
}

#[track_caller]
fn assert_corruption<T>(result: StorageResult<T>) {
    let error = result.err();
    assert!(matches!(error, Some(StorageError::Corruption(_))), "{error:?}");
}

fn contains_key(spans: &[KeySpan], key: &[u8]) -> bool {
    spans.iter().any(|(start, end)| &start[..] <= key && key < &end[..])
}

fn finish_scrub(engine: &TieredEngine) {
    while engine.run_scrub(&mut |_| Ok(())).unwrap() {}
}

/// Replaces the damaged spans by the rows of `source`.
fn repair_spans(engine: &TieredEngine, source: &dyn RowReader) {
    for (start, end) in engine.list_damaged_spans() {
        write_rows(engine, |builder| {
            builder.delete_range(&start, &end);
            list_range(source, &start, &end)
                .unwrap()
                .iter()
                .for_each(|[key, value]| builder.put_row(key, value));
        });
    }
    assert_eq!(engine.list_damaged_spans(), []);
}

/// Every lookup must be right, or fail inside a listed span. Returns the number that failed.
fn count_damaged_rows(engine: &TieredEngine) -> usize {
    let is_damaged = |&key: &u8| {
        let result = engine.get_cached(&[key], &Default::default()).and_then(|read| match read {
            CachedRead::Ready(value) => Ok(value),
            CachedRead::WouldBlock => engine.get(&[key]),
        });
        match &result {
            Err(StorageError::DamagedRows(_)) => assert!(contains_key(&engine.list_damaged_spans(), &[key])),
            _ => assert_eq!(result.as_ref().unwrap().as_deref(), Some(&vec![1; key.into()][..])),
        }
        result.is_err()
    };
    let row_count = (1..=ROW_COUNT).filter(is_damaged).count();
    assert_eq!(matches!(list_rows(engine), Err(StorageError::DamagedRows(_))), row_count > 0);
    row_count
}

#[test]
fn lose_at_most_one_block_to_any_flipped_bit_of_a_table() {
    let (fs, [path, _]) = create_disk(1);
    let blocks = open_engine(&fs).unwrap().list_blocks();
    for bit_index in 0..fs.read_file(&path).unwrap().len() * 8 {
        let fs = fs.copy_image();
        fs.flip_bit(&path, bit_index).unwrap();
        let damaged = blocks.iter().filter(|block| block.extent.contains(&(bit_index / 8)));
        let expected_spans: Vec<_> = damaged.map(|block| block.span.clone()).collect();
        let expected_count = (1..=ROW_COUNT).filter(|&key| contains_key(&expected_spans, &[key])).count();
        assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), expected_count, "bit {bit_index}");
        let engine = open_engine(&fs).unwrap();
        finish_scrub(&engine);
        assert_eq!(engine.list_damaged_spans(), expected_spans);
    }
}

/// Returns the number of rows in the blocks that overlap `extent`.
fn count_stored_rows(engine: &TieredEngine, extent: Range<usize>) -> usize {
    let blocks = engine.list_blocks().into_iter();
    let overlapping =
        blocks.filter(|block| block.extent.start < extent.end && extent.start < block.extent.end);
    let spans: Vec<_> = overlapping.map(|block| block.span).collect();
    (1..=ROW_COUNT).filter(|&key| contains_key(&spans, &[key])).count()
}

#[test]
fn lose_only_the_damaged_blocks_of_a_table_without_an_index() {
    // The older table shows a read that wrongly passes over a damaged block.
    let (fs, _) = create_disk(2);
    let source = open_engine(&fs).unwrap();
    flush_rows(&source, 1).unwrap();
    let (path, single_table) = (&fs.list_files()[1], open_engine(&create_disk(1).0).unwrap());
    let file_bytes = fs.read_file(path).unwrap().len();
    for (start, length) in (0..file_bytes - 1).flat_map(|start| [(start, 1), (start, 200)]) {
        let (fs, extent) = (fs.copy_image(), start..(file_bytes - 1).min(start + length));
        let offsets = extent.clone().chain([file_bytes - 1]);
        fs.damage_file(path, |contents| offsets.clone().for_each(|offset| contents[offset] ^= 1)).unwrap();
        let engine = open_engine(&fs).unwrap();
        assert_eq!(
            count_damaged_rows(&engine),
            count_stored_rows(&single_table, extent.clone()),
            "{extent:?}"
        );
        assert!(list_range(&engine, &[ROW_COUNT + 1], &[u8::MAX]).unwrap().is_empty());
        finish_scrub(&engine);
        repair_spans(&engine, &source);
        engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
        assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
    }
}

#[test]
fn flush_repaired_rows_without_further_writes() {
    let (fs, [path, _]) = create_disk(1);
    let source = open_engine(&create_disk(1).0).unwrap();
    fs.flip_bit(&path, source.list_blocks()[0].extent.start * 8).unwrap();
    let engine = open_engine(&fs).unwrap();
    let run_early_flush =
        || engine.request_early_flush().and_then(|()| engine.run_flush(&mut |_| Ok(()))).unwrap();
    assert!(count_damaged_rows(&engine) > 0);
    write_rows(&engine, |builder| builder.delete_range(&[ROW_COUNT + 1], &[ROW_COUNT + 2]));
    assert!(!run_early_flush(), "a deletion outside the damaged span needs no flush");
    repair_spans(&engine, &source);
    run_early_flush();
    drop(engine);
    assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
}

/// Returns an engine whose only repair is in its write buffer.
fn create_buffered_repair() -> (MemoryFileSystem, TieredEngine) {
    let (fs, [path, _]) = create_disk(1);
    let source = open_engine(&create_disk(1).0).unwrap();
    fs.flip_bit(&path, source.list_blocks()[0].extent.start * 8).unwrap();
    let engine = open_engine(&fs).unwrap();
    assert!(count_damaged_rows(&engine) > 0);
    assert!(!engine.has_unflushed_repair());
    repair_spans(&engine, &source);
    (fs, engine)
}

/// Verifications and scrub requests take a successful scrub for proof that a replica is intact.
#[test]
fn make_a_repair_durable_before_a_scrub_succeeds() {
    let (fs, engine) = create_buffered_repair();
    engine.scrub_span(&[1], &[u8::MAX]).unwrap();
    drop(engine);
    assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0, "a crash restored the damage");
}

#[test]
fn report_a_repair_as_unflushed_and_damaged_while_its_flush_lacks_space() {
    let (fs, engine) = create_buffered_repair();
    fs.set_capacity(0);
    assert!(matches!(engine.scrub_span(&[1], &[u8::MAX]), Err(StorageError::DamagedRows(_))));
    engine.scrub_span(&[ROW_COUNT], &[u8::MAX]).unwrap();
    assert!(engine.has_unflushed_repair());
    fs.set_capacity(1 << 30);
    engine.scrub_span(&[1], &[u8::MAX]).unwrap();
    assert!(!engine.has_unflushed_repair());
}

#[test]
fn repair_any_flipped_bit_or_lost_sector_of_the_manifest_at_a_start() {
    let (fs, [_, path]) = create_disk(1);
    let expected = fs.read_file(&path).unwrap();
    let assert_repaired = || {
        fs.remove_file(&get_copy_path()).unwrap();
        assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
        assert_eq!(fs.read_file(&path).unwrap(), expected);
    };
    for offset in 0..expected.len() {
        fs.flip_bit(&path, offset * 8 + offset % 8).unwrap();
        assert_repaired();
    }
    for offset in (0..expected.len()).step_by(BLOCK_BYTES) {
        fs.damage_file(&path, |contents| contents[offset..][..BLOCK_BYTES].fill(0)).unwrap();
        assert_repaired();
    }
}

#[test]
fn restore_local_rows_from_the_manifest_when_every_table_is_lost() {
    run_seeds(100, |random| {
        let (fs, traffic) = (MemoryFileSystem::default(), Traffic::generate(random));
        let list_local_rows =
            |engine: &TieredEngine| list_range(engine, &[LOCAL_ROW_PREFIX], &[LOCAL_ROW_PREFIX + 1]).unwrap();
        let engine = open_engine(&fs).unwrap();
        for index in 0..100 {
            engine.write(&[traffic.generate_batch(random)]).unwrap();
            write_rows(&engine, |builder| {
                builder.delete_row(&[LOCAL_ROW_PREFIX, index % 7]);
                builder.put_row(&[LOCAL_ROW_PREFIX, index % 11], &[index]);
            });
            if index % 10 == 9 {
                engine.flush().and_then(|()| finish_background_work(&engine)).unwrap();
            }
        }
        let expected = list_local_rows(&engine);
        let tables = fs.list_files().into_iter().filter(|path| path.extension().is_some());
        tables.for_each(|path| fs.remove_file(&path).unwrap());
        assert_eq!(list_local_rows(&open_engine(&fs).unwrap()), expected);
    });
}

#[test]
fn restore_either_manifest_file_from_the_other() {
    let (fs, [_, manifest_path]) = create_disk(1);
    let outdated_copy = fs.read_file(&get_copy_path()).unwrap();
    flush_rows(&open_engine(&fs).unwrap(), 1).unwrap();
    let paths = [manifest_path, get_copy_path()];
    let read_files = || paths.each_ref().map(|path| fs.read_file(path).unwrap());
    let expected = read_files();
    let assert_restored = || {
        assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
        fs.set_unreadable_file(None);
        assert_eq!(read_files(), expected);
    };
    for path in &paths {
        fs.remove_file(path).unwrap();
        assert_restored();
        fs.damage_file(path, |contents| contents.truncate(100)).unwrap();
        assert_restored();
        fs.set_unreadable_file(Some(path));
        assert_restored();
    }
    fs.replace_file(&get_copy_path(), &outdated_copy).unwrap();
    assert_restored();
}

#[test]
fn report_damage_to_all_copies_and_the_loss_of_the_manifest() {
    let (fs, [_, path]) = create_disk(1);
    fs.flip_bit(&get_copy_path(), 0).unwrap();
    let copy_bytes = fs.read_file(&path).unwrap().len() / 2;
    for bit_index in 0..(copy_bytes - 4) * 8 {
        let [flipped, truncated] = [(); 2].map(|()| fs.copy_image());
        flipped.flip_bit(&path, bit_index).unwrap();
        flipped.flip_bit(&path, copy_bytes * 8 + bit_index).unwrap();
        truncated.damage_file(&path, |contents| contents.truncate(bit_index / 8)).unwrap();
        [flipped, truncated].iter().for_each(|fs| assert_corruption(open_engine(fs)));
    }
    fs.remove_file(&path).unwrap();
    assert_corruption(open_engine(&fs));
}

#[test]
fn rewrite_damaged_metadata_and_manifest_from_memory() {
    let (fs, paths) = create_disk(1);
    let (engine, read_files) =
        (open_engine(&fs).unwrap(), || paths.clone().map(|path| fs.read_file(&path).unwrap()));
    let expected = read_files();
    paths
        .iter()
        .zip(&expected)
        .for_each(|(path, contents)| fs.flip_bit(path, contents.len() * 8 - 20).unwrap());
    finish_scrub(&engine);
    assert_eq!(read_files(), expected);
}

#[test]
fn read_every_row_again_after_read_errors_have_passed() {
    let (fs, [path, _]) = create_disk(1);
    fs.flip_bit(&path, 0).unwrap();
    let engine = open_engine(&fs).unwrap();
    fs.set_unreadable_file(Some(&path));
    assert_eq!(count_damaged_rows(&engine), ROW_COUNT as usize);
    fs.set_unreadable_file(None);
    engine.recheck_damage().unwrap();
    assert_eq!(engine.list_damaged_spans(), [engine.list_blocks()[0].span.clone()]);
    assert_eq!(count_damaged_rows(&engine), count_stored_rows(&engine, 0..1));
}

#[test]
fn finish_scrub_that_cannot_rewrite_unreadable_metadata() {
    let (fs, [path, _]) = create_disk(1);
    let engine = open_engine(&fs).unwrap();
    fs.set_unreadable_file(Some(&path));
    finish_scrub(&engine);
    assert_eq!(engine.list_damaged_spans().len(), 1);
}

#[test]
fn report_unreadable_manifest_as_read_error_and_not_as_corruption() {
    let (fs, [_, path]) = create_disk(1);
    for (unreadable_path, corrupt_path) in [(&path, &get_copy_path()), (&get_copy_path(), &path)] {
        fs.damage_file(corrupt_path, Vec::clear).unwrap();
        fs.set_unreadable_file(Some(unreadable_path));
        assert!(open_engine(&fs).is_err_and(|error| error.is_unreadable()));
        fs.set_unreadable_file(None);
        assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
    }
}

#[test]
fn read_rows_of_table_that_was_unreadable_at_the_start() {
    let (fs, [path, _]) = create_disk(1);
    fs.set_unreadable_file(Some(&path));
    let engine = open_engine(&fs).unwrap();
    fs.set_unreadable_file(None);
    engine.recheck_damage().unwrap();
    assert_eq!(count_damaged_rows(&engine), 0);
    finish_background_work(&engine).unwrap();
    assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
}

#[test]
fn find_damage_of_a_cached_block_by_scrubbing_its_span() {
    let (fs, [path, _]) = create_disk(1);
    let engine = open_engine(&fs).unwrap();
    list_range(&engine, &[1], &[2]).and_then(|_| engine.scrub_span(&[1], &[2])).unwrap();
    fs.flip_bit(&path, 0).unwrap();
    engine.scrub_span(&[ROW_COUNT], &[u8::MAX]).unwrap();
    assert!(matches!(engine.scrub_span(&[1], &[2]), Err(StorageError::DamagedRows(_))));
    assert!(contains_key(&engine.list_damaged_spans(), &[1]));
}

#[test]
fn repair_a_truncated_or_missing_table() {
    let (fs, [path, _]) = create_disk(1);
    let source = open_engine(&fs).unwrap();
    for length in (0..fs.read_file(&path).unwrap().len()).map(Some).chain([None]) {
        let fs = fs.copy_image();
        match length {
            Some(length) => fs.damage_file(&path, |contents| contents.truncate(length)).unwrap(),
            None => fs.remove_file(&path).unwrap(),
        }
        let engine = open_engine(&fs).unwrap();
        assert_eq!(count_damaged_rows(&engine), count_stored_rows(&source, length.unwrap_or(0)..usize::MAX));
        finish_scrub(&engine);
        repair_spans(&engine, &source);
        let mut export = engine.create_export();
        export
            .select_spans(vec![ExportSpan { start: vec![1], end: vec![u8::MAX], first_sequence: None }])
            .unwrap();
        export.read_chunks(1 << 20, usize::MAX).expect("an export reads no repaired block");
        engine.flush().unwrap();
        assert_eq!(count_damaged_rows(&open_engine(&fs).unwrap()), 0);
    }
}

#[test]
fn report_a_block_from_another_table() {
    let (fs, [older_path, _]) = create_disk(2);
    flush_rows(&open_engine(&fs).unwrap(), 1).unwrap();
    let older_contents = fs.read_file(&older_path).unwrap();
    fs.damage_file(&fs.list_files()[1], |contents| contents[..150].copy_from_slice(&older_contents[..150]))
        .unwrap();
    assert!(count_damaged_rows(&open_engine(&fs).unwrap()) > 0);
}

#[test]
fn keep_merging_and_admitting_writes_above_a_damaged_run() {
    let (fs, [table_path, _]) = create_disk(1);
    fs.flip_bit(&table_path, 100).unwrap();
    let engine = open_engine(&fs).unwrap();
    for _ in 0..100 {
        flush_rows(&engine, 1).and_then(|()| finish_background_work(&engine)).unwrap();
    }
    let statistics = engine.collect_statistics();
    assert_eq!(engine.list_damaged_spans().len(), 1);
    assert_eq!(engine.get_write_pressure().unwrap(), 0.0);
    assert!(statistics.max_run_count < 20, "{statistics:?}");
    assert_eq!(fs.list_files().len(), statistics.table_count + 2);
}

#[test]
fn serve_all_other_rows_until_repair_and_all_rows_after_it() {
    run_seeds(300, |random| {
        let (fs, traffic, model) =
            (MemoryFileSystem::default(), Traffic::generate(random), MemoryEngine::default());
        let engine = open_engine(&fs).unwrap();
        for _ in 0..12 {
            for _ in 0..random.random_range(1..60) {
                let batches = [traffic.generate_batch(random)];
                engine.write(&batches).and_then(|()| model.write(&batches)).unwrap();
            }
            engine.flush().unwrap();
            if let Some(block) = engine.list_blocks().choose(random) {
                let offset = random.random_range(block.extent.clone());
                fs.damage_file(&block.path, |contents| contents[offset] = contents[offset].wrapping_add(1))
                    .unwrap();
            }
            finish_background_work(&engine).unwrap();
            finish_scrub(&engine);
            if random.random() {
                repair_spans(&engine, &model);
            }
            let damaged_spans = engine.list_damaged_spans();
            for key in
                (0..50).map(|_| traffic.generate_key(random)).filter(|key| !contains_key(&damaged_spans, key))
            {
                assert_eq!(engine.get(&key).unwrap(), model.get(&key).unwrap());
            }
            for (start, end) in subtract_spans(vec![(Vec::new(), vec![255; 100])], damaged_spans) {
                assert_eq!(
                    list_range(&engine, &start, &end).unwrap(),
                    list_range(&model, &start, &end).unwrap()
                );
            }
        }
    });
}

#[test]
fn refuse_other_format_versions() {
    let (fs, [_, manifest_path]) = create_disk(1);
    let set_version = |contents: &mut Vec<u8>| {
        contents[8] += 1;
        contents.truncate(contents.len() - 4);
        contents.extend(crc32fast::hash(contents).to_le_bytes());
    };
    fs.damage_file(&manifest_path, set_version).unwrap();
    assert!(matches!(open_engine(&fs), Err(StorageError::UnsupportedFormat(_))));
    fs.remove_file(&get_copy_path()).unwrap();
    fs.rename_file(&manifest_path, &Path::new(DIRECTORY).join("zonemeta-format-1")).unwrap();
    assert!(matches!(open_engine(&fs), Err(StorageError::UnsupportedFormat(_))));
    assert_eq!(fs.list_files().len(), 2);
}

/// A manifest that passes its checksum can still be nonsense. It must not cause a panic.
#[test]
fn survive_arbitrary_manifest_contents() {
    let (fs, [_, manifest_path]) = create_disk(1);
    let mut error_count = 0;
    let padded = fs.read_file(&manifest_path).unwrap()[..BLOCK_BYTES - 8].to_vec();
    for index in 12..padded.iter().rposition(|&byte| byte != 0).unwrap() + 4 {
        for byte in 0..=u8::MAX {
            let fs = fs.copy_image();
            let set_byte = |contents: &mut Vec<u8>| {
                contents[index] = byte;
                contents.truncate(contents.len() - 4);
                contents.extend(crc32fast::hash(contents).to_le_bytes());
            };
            fs.damage_file(&manifest_path, set_byte).unwrap();
            let result = open_engine(&fs).and_then(|engine| flush_rows(&engine, 2).and(list_rows(&engine)));
            assert!(
                matches!(
                    result,
                    Ok(_)
                        | Err(StorageError::Corruption(_)
                            | StorageError::DamagedRows(_)
                            | StorageError::Undecodable(_))
                ),
                "{result:?}"
            );
            error_count += usize::from(result.is_err());
        }
    }
    assert!(error_count > 0);
}

#[test]
fn list_only_current_rows_in_span_of_damaged_block() {
    let (fs, _) = create_disk(1);
    let engine = open_engine(&fs).unwrap();
    let old_blocks = engine.list_blocks();
    write_rows(&engine, |builder| {
        builder.put_row(&[2], &[2]);
        builder.delete_row(&[ROW_COUNT - 1]);
    });
    engine.flush().unwrap();
    let block = engine.list_blocks().into_iter().find(|block| block.path != old_blocks[0].path).unwrap();
    write_rows(&engine, |builder| {
        builder.put_row(&[3], &[3]);
        builder.delete_row(&[4]);
    });
    engine.flush().unwrap();
    drop(engine);
    fs.flip_bit(&block.path, block.extent.start * 8).unwrap();
    let engine = open_engine(&fs).unwrap();
    finish_scrub(&engine);
    write_rows(&engine, |builder| {
        builder.put_row(&[5, 0], &[5]);
        builder.delete_range(&[6], &[8]);
    });
    let span = (vec![2], vec![ROW_COUNT]);
    // Keys 2 and `ROW_COUNT - 1` have outdated rows below the damaged block.
    let mut expected_rows =
        vec![(vec![3], vec![3].into()), (vec![5], vec![1; 5].into()), (vec![5, 0], vec![5].into())];
    expected_rows.extend((8..ROW_COUNT - 1).map(|key| (vec![key], vec![1; key.into()].into())));
    assert_eq!(engine.list_intact_rows(&span, usize::MAX).unwrap(), expected_rows);
    assert_eq!(engine.list_intact_rows(&span, 1).unwrap().len(), 1);
}
