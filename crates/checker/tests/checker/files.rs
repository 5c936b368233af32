//! History files.

use std::fs;
use std::path::Path;

use zonemeta_checker::*;

use crate::history::*;
use crate::random_histories::{Workload, generate_history};

fn write_history(directory: &Path, file_stem: &str, events: &[Event]) {
    let mut writer = HistoryWriter::create(directory, file_stem).unwrap();
    events.iter().for_each(|event| writer.append_event(event).unwrap());
    writer.finish().unwrap();
}

#[test]
fn report_the_same_from_files_as_from_memory() {
    let mut events = generate_history(1, Workload::StableBucket, 30_000);
    for index in 0..2000 {
        events.push(build_event(
            index + 5..index + 6,
            &get_object(&format!("z{index}")),
            &return_record(1, 1),
        ));
    }
    let directory = tempfile::tempdir().unwrap();
    for (index, chunk) in events.chunks(15_000).enumerate() {
        write_history(directory.path(), &format!("thread-{index}"), chunk);
    }
    fs::write(directory.path().join("report.json"), "{}").unwrap();
    let report = check_directory(directory.path(), &CheckOptions::default(), 4).unwrap();
    assert_eq!((report.event_count, report.violation_count), (events.len() as u64, 2000));
    assert_eq!(report, check_events(&events, &CheckOptions::default()));
}

#[test]
fn reject_truncated_or_corrupt_file() {
    let directory = tempfile::tempdir().unwrap();
    write_history(directory.path(), "events", &generate_history(1, Workload::StableBucket, 3));
    let path = directory.path().join("events.history");
    let bytes = fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[index] ^= 0x40;
        for damaged_bytes in [&bytes[..index], &corrupt_bytes] {
            fs::write(&path, damaged_bytes).unwrap();
            let result = check_directory(directory.path(), &CheckOptions::default(), 1);
            assert!(matches!(result, Err(HistoryError::InvalidFile { .. })), "byte {index}: {result:?}");
        }
    }
}

#[test]
fn reject_directory_without_history() {
    let directory = tempfile::tempdir().unwrap();
    let result = check_directory(directory.path(), &CheckOptions::default(), 1);
    assert!(matches!(result, Err(HistoryError::NoFiles { .. })));
}
