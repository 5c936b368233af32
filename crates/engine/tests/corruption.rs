//! Damaged files give `StorageError::Corruption`, never wrong rows.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use zonemeta_engine::{EngineOptions, RocksEngine};
use zonemeta_storage::{Engine, RowReader, ScanStep, StorageError, StorageResult, WriteBatchBuilder};

const ROW_COUNT: u32 = 2_000;

fn open_engine(directory: &TempDir) -> StorageResult<RocksEngine> {
    RocksEngine::open(directory.path(), &EngineOptions::default())
}

fn flush_rows(engine: &RocksEngine) -> StorageResult<()> {
    let mut builder = WriteBatchBuilder::default();
    (0..ROW_COUNT).for_each(|index| builder.put_row(&index.to_be_bytes(), &index.to_le_bytes()));
    engine.write(&[builder.take_batch()])?;
    engine.flush()
}

fn create_database() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    flush_rows(&open_engine(&directory).unwrap()).unwrap();
    directory
}

fn find_file(directory: &TempDir, pattern: &str) -> PathBuf {
    let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.file_name().unwrap().to_str().unwrap().contains(pattern)).unwrap()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut contents = fs::read(path).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

#[track_caller]
fn assert_corruption<T>(result: StorageResult<T>) {
    let error = result.err();
    assert!(matches!(error, Some(StorageError::Corruption(_))), "{error:?}");
}

#[test]
fn report_damaged_block_to_reads() {
    let directory = create_database();
    flip_bit(&find_file(&directory, ".sst"), 20);
    let engine = open_engine(&directory).unwrap();
    assert_corruption(engine.get(&0_u32.to_be_bytes()));
    assert_corruption(engine.scan(&[], &[1], &mut |_, _| ScanStep::Continue));
}

#[test]
fn report_damage_found_by_compaction() {
    let directory = create_database();
    flip_bit(&find_file(&directory, ".sst"), 20);
    let engine = open_engine(&directory).unwrap();
    (0..3).for_each(|_| drop(flush_rows(&engine)));
    let deadline = Instant::now() + Duration::from_secs(120);
    while engine.get_write_pressure().is_ok() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_corruption(engine.get_write_pressure());
}

#[test]
fn report_missing_files() {
    for pattern in [".sst", "CURRENT", "MANIFEST"] {
        let directory = create_database();
        fs::remove_file(find_file(&directory, pattern)).unwrap();
        assert_corruption(open_engine(&directory));
    }
}

#[test]
fn report_damaged_manifest() {
    let directory = create_database();
    flip_bit(&find_file(&directory, "MANIFEST"), 20);
    assert_corruption(open_engine(&directory));
}

#[test]
fn refuse_other_format_version() {
    let directory = create_database();
    fs::rename(find_file(&directory, "format"), directory.path().join("zonemeta-format-2")).unwrap();
    assert!(matches!(open_engine(&directory), Err(StorageError::UnsupportedFormat(_))));
}
