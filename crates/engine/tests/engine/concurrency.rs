//! Writers, readers and the engine's own threads on real files.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::{Engine, OsFileSystem, RowReader, ScanEnd, ScanStep};

use crate::support::write_rows;

const WRITER_COUNT: u8 = 3;
const WRITE_COUNT: u32 = 3_000;
const KEY_COUNT: u8 = 20;

fn decode_number(value: &[u8]) -> u32 {
    u32::from_le_bytes(value.try_into().unwrap())
}

/// Each write sets all keys of its writer to its number, so a scan must see one number, and no old one.
fn check_writer(engine: &TieredEngine, writer: u8, finished_number: u32) {
    let mut numbers = Vec::new();
    let scan_end = engine.scan(&[writer], &[writer + 1], &mut |_, value| {
        numbers.push(decode_number(value));
        ScanStep::Continue
    });
    assert_eq!(scan_end.unwrap(), ScanEnd::Exhausted);
    assert_eq!(numbers, [numbers[0]; KEY_COUNT as usize]);
    assert!(numbers[0] >= finished_number);
    assert!(decode_number(&engine.get(&[writer, 0]).unwrap().unwrap()) >= numbers[0]);
}

fn write_number(engine: &TieredEngine, writer: u8, number: u32) {
    write_rows(engine, |builder| {
        if number.is_multiple_of(50) {
            builder.delete_range(&[writer], &[writer + 1]);
        }
        (0..KEY_COUNT).for_each(|key| builder.put_row(&[writer, key], &number.to_le_bytes()));
    });
}

#[test]
fn show_whole_writes_to_concurrent_readers() {
    let directory = tempfile::tempdir().unwrap();
    let options = EngineOptions { buffer_bytes: 64 << 10, ..EngineOptions::create_for_tests(1) };
    let open_engine =
        || TieredEngine::open(Arc::new(OsFileSystem), directory.path(), options.clone()).unwrap();
    let engine = open_engine().start_threads(&Arc::default(), 2).unwrap();
    std::thread::scope(|scope| {
        for writer in 0..WRITER_COUNT {
            write_number(&engine, writer, 0);
            let (engine, finished_number) = (&engine, Arc::new(AtomicU32::new(0)));
            let published_number = finished_number.clone();
            let writer_thread = scope.spawn(move || {
                for number in 1..=WRITE_COUNT {
                    write_number(engine, writer, number);
                    published_number.store(number, Ordering::Release);
                    if number.is_multiple_of(300) {
                        engine.flush().unwrap();
                    }
                }
            });
            scope.spawn(move || {
                while !writer_thread.is_finished() {
                    check_writer(engine, writer, finished_number.load(Ordering::Acquire));
                }
                writer_thread.join().unwrap();
            });
        }
    });
    drop(engine);
    let engine = open_engine();
    (0..WRITER_COUNT).for_each(|writer| check_writer(&engine, writer, WRITE_COUNT));
}
