//! Exports rows from one engine and installs them in another, with interruptions on both sides.

use rand::RngExt;
use rand::rngs::SmallRng;
use zonemeta_engine::TieredEngine;
use zonemeta_protocol::codec;
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{Engine, ExportSpan, FileSystem, KeySpan, RowTransfer, TableChunk, WriteBatch};

use crate::support::*;

const STAGING_ID: u64 = 1;

/// The end key of each range, and the first sequence that the receiver lacks in it.
type Bases = Vec<(Vec<u8>, Option<u64>)>;

fn get_all_keys() -> KeySpan {
    (Vec::new(), vec![255; 100])
}

fn export_chunks(engine: &TieredEngine, bases: &Bases) -> Vec<TableChunk> {
    let (mut export, mut start) = (engine.create_export(), Vec::new());
    let build_span = |(end, first_sequence): (Vec<u8>, _)| ExportSpan {
        start: std::mem::replace(&mut start, end.clone()),
        end,
        first_sequence,
    };
    export.select_spans(bases.iter().cloned().map(build_span).collect()).unwrap();
    let mut chunks = Vec::new();
    while export.estimate_remaining_bytes().is_some() {
        chunks.extend(export.read_chunks(500, 3).unwrap());
    }
    chunks
}

fn write_random_batches(engines: &[&TieredEngine], traffic: Traffic, random: &mut SmallRng) {
    for _ in 0..random.random_range(0..600) {
        let batches = [traffic.generate_batch(random)];
        for engine in engines {
            engine.write(&batches).unwrap();
            if random.random_bool(0.03) {
                engine
                    .flush()
                    .and_then(|()| list_rows(*engine))
                    .and_then(|_| finish_background_work(engine))
                    .unwrap();
            }
        }
    }
}

fn restart_engine(engine: TieredEngine, fs: &MemoryFileSystem) -> TieredEngine {
    drop(engine);
    fs.simulate_power_loss();
    open_engine(fs).unwrap()
}

#[test]
fn reach_the_rows_of_the_sender_through_interruptions() {
    run_seeds(150, |random| {
        let traffic = Traffic::generate(random);
        let file_systems = [(); 2].map(|()| MemoryFileSystem::new(random.random()));
        let [mut sender, mut receiver] = file_systems.each_ref().map(|fs| open_engine(fs).unwrap());
        write_random_batches(&[&sender, &receiver], traffic, random);
        let (old_rows, first_sequence) = (list_rows(&receiver).unwrap(), sender.get_change_sequence());
        // Otherwise the tombstones are dropped, and the export must fall back to all rows.
        if random.random_bool(0.8) {
            sender.retain_changes(first_sequence);
        }
        let initial_bases = vec![(get_all_keys().1, random.random_bool(0.8).then_some(first_sequence))];
        loop {
            write_random_batches(&[&sender], traffic, random);
            let progress = receiver.find_staging_progress(STAGING_ID);
            let mut bases: Bases =
                progress.map_or(initial_bases.clone(), |bytes| codec::decode(&bytes).unwrap());
            let (chunks, sequence) = (export_chunks(&sender, &bases), sender.get_change_sequence());
            let mut staging = receiver.open_staging(STAGING_ID, vec![get_all_keys()]);
            let sent_count = random.random_range(0..=chunks.len() * 4 / 3);
            for chunk in chunks.iter().take(sent_count) {
                assert!(staging.add_chunk(chunk).unwrap());
                bases.retain(|(end, _)| *end > chunk.end);
                bases.insert(0, (chunk.end.clone(), Some(sequence)));
                if random.random_bool(0.1) {
                    staging.commit_chunks(&receiver, codec::encode(&bases).into()).unwrap();
                }
            }
            assert!(list_rows(&receiver).unwrap() == old_rows, "staged rows are visible");
            if sent_count >= chunks.len() {
                break staging.install_rows(&receiver, WriteBatch::default()).unwrap();
            }
            sender.flush().and_then(|()| receiver.flush()).unwrap();
            (sender, receiver) =
                (restart_engine(sender, &file_systems[0]), restart_engine(receiver, &file_systems[1]));
        }
        let receiver = restart_engine(receiver, &file_systems[1]);
        (0..50).for_each(|_| traffic.compare_readers(&receiver, &sender, random));
        finish_background_work(&receiver).unwrap();
        assert!(list_rows(&receiver).unwrap() == list_rows(&sender).unwrap());
        assert_eq!(receiver.find_staging_progress(STAGING_ID), None);
    });
}

#[test]
fn export_only_the_changes_after_merges_and_a_restart() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    let put_rows = |indexes: std::ops::Range<u64>| {
        for key in indexes.map(|index| index.wrapping_mul(0x9E37_79B9_7F4A_7C15)) {
            write_rows(&engine, |builder| builder.put_row(&key.to_be_bytes(), &key.to_le_bytes()));
            finish_background_work(&engine).unwrap();
        }
    };
    put_rows(0..9000);
    let first_sequence = engine.get_change_sequence();
    engine.retain_changes(first_sequence);
    put_rows(9000..12_000);
    engine.flush().unwrap();
    let engine = restart_engine(engine, &fs);
    let [full_bytes, changed_bytes] = [None, Some(first_sequence)].map(|sequence| {
        let chunks = export_chunks(&engine, &vec![(get_all_keys().1, sequence)]);
        chunks.iter().map(|chunk| chunk.blocks.len()).sum::<usize>()
    });
    assert!(
        changed_bytes * 10 < full_bytes * 3,
        "{changed_bytes} of {full_bytes} bytes for a quarter of the rows"
    );
}

#[test]
fn bound_retained_tombstones_through_restarts_and_then_export_all_rows() {
    const ROW_COUNT: u64 = 4000;
    let build_key = |index: u64| index.wrapping_mul(0x9E37_79B9_7F4A_7C15).to_be_bytes();
    // A tombstone supersedes a row of a table, or one of its own write buffer.
    for row_lifetime in [ROW_COUNT, 0] {
        let fs = MemoryFileSystem::default();
        let mut engine = open_engine(&fs).unwrap();
        let put_row = |engine: &TieredEngine, index| {
            let value = Vec::from_iter((1..12).flat_map(|factor| build_key(index * factor + factor)));
            write_rows(engine, |builder| builder.put_row(&build_key(index), &value));
            finish_background_work(engine).unwrap();
        };
        (0..ROW_COUNT).for_each(|index| put_row(&engine, index));
        let measure_bytes = |engine: &TieredEngine| engine.estimate_size_bytes(&[], &get_all_keys().1);
        let (initial_bytes, first_sequence) = (measure_bytes(&engine), engine.get_change_sequence());
        for index in ROW_COUNT..12 * ROW_COUNT {
            engine.retain_changes(first_sequence);
            put_row(&engine, index);
            // These rows keep the tombstones from being dense, which a merge would drop them for.
            put_row(&engine, index % 50);
            write_rows(&engine, |builder| builder.delete_row(&build_key(index - row_lifetime)));
            if index % 1000 == 0 {
                engine.flush().unwrap();
                engine = restart_engine(engine, &fs);
                let size_bytes = measure_bytes(&engine);
                assert!(size_bytes < initial_bytes * 7 / 4, "{initial_bytes} bytes grew to {size_bytes}");
            }
        }
        let chunks = export_chunks(&engine, &vec![(get_all_keys().1, Some(first_sequence))]);
        assert_eq!(chunks, export_chunks(&engine, &vec![(get_all_keys().1, None)]));
    }
}

#[test]
fn reject_malformed_chunks_and_ignore_a_discarded_staging() {
    let fs = MemoryFileSystem::default();
    let [sender, receiver] = [&MemoryFileSystem::default(), &fs].map(|fs| open_engine(fs).unwrap());
    write_rows(&sender, |builder| builder.put_row(b"key", b"value"));
    let chunk = export_chunks(&sender, &vec![(get_all_keys().1, None)]).remove(0);
    let open_staging = || receiver.open_staging(STAGING_ID, vec![get_all_keys()]);
    for index in 0..chunk.blocks.len() {
        let mut blocks = chunk.blocks.to_vec();
        blocks[index] ^= 1;
        assert!(!open_staging().add_chunk(&TableChunk { blocks: blocks.into(), ..chunk.clone() }).unwrap());
    }
    assert!(!open_staging().add_chunk(&TableChunk { end: b"key".into(), ..chunk.clone() }).unwrap());
    assert!(!open_staging().add_chunk(&TableChunk { end: vec![255; 101], ..chunk.clone() }).unwrap());

    let (mut staging, files) = (open_staging(), fs.list_files());
    assert!(staging.add_chunk(&chunk).unwrap());
    staging.commit_chunks(&receiver, Default::default()).unwrap();
    receiver.discard_staging(STAGING_ID);
    staging.install_rows(&receiver, WriteBatch::default()).unwrap();
    finish_background_work(&receiver).unwrap();
    assert_eq!((list_rows(&receiver).unwrap(), fs.list_files()), (Rows::new(), files));
}

#[test]
fn report_a_nearly_full_disk_and_free_a_discarded_staging_without_a_flush() {
    let file_systems = [(); 2].map(|()| MemoryFileSystem::default());
    let [sender, receiver] = file_systems.each_ref().map(|fs| open_engine(fs).unwrap());
    for index in 0..2000u64 {
        let value = index.wrapping_mul(0x9E37_79B9_7F4A_7C15).to_be_bytes();
        write_rows(&sender, |builder| builder.put_row(&value, &value));
    }
    let measure_free_bytes = || file_systems[1].get_space(DIRECTORY.as_ref()).unwrap().available_bytes;
    let free_bytes = measure_free_bytes();
    receiver.set_free_space_target((free_bytes - 8000) / 4 * 5);
    let mut staging = receiver.open_staging(STAGING_ID, vec![get_all_keys()]);
    for (index, chunk) in export_chunks(&sender, &vec![(get_all_keys().1, None)]).iter().enumerate() {
        assert!(staging.add_chunk(chunk).unwrap());
        assert!(index > 0 || staging.find_last_spare_bytes().is_none());
        staging.commit_chunks(&receiver, Default::default()).unwrap();
    }
    assert!(staging.find_last_spare_bytes().is_some());
    drop(staging);
    receiver.discard_staging(STAGING_ID);
    finish_background_work(&receiver).unwrap();
    assert_eq!(file_systems[1].list_files().len(), 2, "only the manifest and its copy remain");
}
