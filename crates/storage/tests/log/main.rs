//! Tests of the shared log. A batch's records are a function of its sequence and a variant, which tells
//! apart two attempts at one sequence.

mod corruption;
mod crash;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{FileSystem, LogOptions, LogPosition, OsFileSystem, SharedLog, StorageResult};

const OPTIONS: LogOptions = LogOptions { segment_bytes: 16 << 10 };
const DIRECTORY: &str = "/data/log";

/// Returns 1 to 3 records that sometimes exceed a segment.
fn generate_batch(sequence: u64, variant: u64) -> Vec<Bytes> {
    let mut random = SmallRng::seed_from_u64(sequence);
    let max_size_bytes = [40, 40, 4_000, 14_000][random.random_range(0..4)];
    let sizes: Vec<usize> = (0..=sequence % 3).map(|_| random.random_range(0..max_size_bytes)).collect();
    let mut random = SmallRng::seed_from_u64(sequence ^ variant << 32);
    let generate_record = |size_bytes| {
        let mut record = vec![0; size_bytes];
        random.fill_bytes(&mut record);
        record.into()
    };
    sizes.into_iter().map(generate_record).collect()
}

fn open_log_at(fs: Arc<dyn FileSystem>, directory: &Path) -> StorageResult<(SharedLog, Vec<Bytes>)> {
    let mut records = Vec::new();
    let log = SharedLog::open(fs, directory, OPTIONS, &mut |record| {
        records.push(Bytes::copy_from_slice(record));
        Ok(())
    })?;
    Ok((log, records))
}

fn open_log(fs: &MemoryFileSystem) -> StorageResult<(SharedLog, Vec<Bytes>)> {
    open_log_at(Arc::new(fs.clone()), Path::new(DIRECTORY))
}

/// Asserts that `records` are a suffix of `batches` that includes batch `retained_sequence`.
#[track_caller]
fn assert_suffix(records: &[Bytes], batches: &[Vec<Bytes>], retained_sequence: u64) {
    let start_count = retained_sequence.max(1) as usize;
    let is_suffix =
        (0..start_count.min(batches.len() + 1)).any(|start| batches[start..].iter().flatten().eq(records));
    assert!(is_suffix, "{} records are no suffix of {} batches", records.len(), batches.len());
}

/// Appends `batch_count` batches and releases all but the last `retained_count`.
fn append_batches(log: &mut SharedLog, batch_count: u64, retained_count: u64) -> Vec<Vec<Bytes>> {
    let append_batch = |_| {
        let sequence = log.get_position().sequence + 1;
        let batch = generate_batch(sequence, 0);
        log.release_before((sequence + 1).saturating_sub(retained_count)).unwrap();
        assert_eq!(log.append(&batch).unwrap().sequence, sequence);
        batch
    };
    (0..batch_count).map(append_batch).collect()
}

#[test]
fn recover_records_from_operating_system_files() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("data/log");
    let (mut log, records) = open_log_at(Arc::new(OsFileSystem), &path).unwrap();
    assert_eq!((log.get_position(), records.len()), (LogPosition::default(), 0));
    let batches = append_batches(&mut log, 200, 20);
    let (log, records) = open_log_at(Arc::new(OsFileSystem), &path).unwrap();
    assert_eq!(log.get_position().sequence, 200);
    assert_suffix(&records, &batches, 181);
    assert_suffix(&records, &batches[170..], 11);
}

#[test]
fn preserve_position_of_empty_batches_and_records() {
    let fs = MemoryFileSystem::default();
    let (mut log, _) = open_log(&fs).unwrap();
    log.append(&[]).unwrap();
    let position = log.append(&[Bytes::new()]).unwrap();
    let (log, records) = open_log(&fs).unwrap();
    assert_eq!((log.get_position(), records), (position, vec![Bytes::new()]));
}

#[test]
fn continue_sequence_and_free_space_after_releasing_everything() {
    let fs = MemoryFileSystem::default();
    let (mut log, _) = open_log(&fs).unwrap();
    append_batches(&mut log, 100, u64::MAX);
    assert!(fs.list_files().len() > 30);
    for _ in 0..100 {
        log.release_before(u64::MAX).unwrap();
        log.append(&[]).unwrap();
    }
    assert!(fs.list_files().len() <= 10, "{:?}", fs.list_files());
    assert_eq!(open_log(&fs).unwrap().0.get_position().sequence, 200);
}

#[test]
fn append_to_recycled_segments_on_full_disk() {
    let fs = MemoryFileSystem::default();
    let (mut log, _) = open_log(&fs).unwrap();
    fs.set_capacity(4 * OPTIONS.segment_bytes);
    for sequence in 1..=100_u64 {
        log.release_before(sequence.saturating_sub(4)).unwrap();
        log.append(&[]).unwrap();
    }
    assert!((0..20).any(|_| log.append(&[]).is_err()));
    fs.set_capacity(u64::MAX);
    assert!(log.append(&[]).is_err(), "a failed log stays failed");
}

#[test]
fn free_space_of_released_segments_that_exceed_segment_size() {
    for is_reopened in [false, true] {
        let fs = MemoryFileSystem::default();
        let (mut log, _) = open_log(&fs).unwrap();
        for _ in 0..8 {
            log.append(&[vec![1; 20 * OPTIONS.segment_bytes as usize].into()]).unwrap();
        }
        if is_reopened {
            log = open_log(&fs).unwrap().0;
        }
        for _ in 0..12 {
            log.release_before(log.get_position().sequence).unwrap();
            log.append(&[]).unwrap();
        }
        let space = fs.get_space(Path::new(DIRECTORY)).unwrap();
        let used_bytes = space.total_bytes - space.available_bytes;
        assert!(used_bytes <= 10 * OPTIONS.segment_bytes, "the log takes {used_bytes} bytes");
    }
}
