//! Damaged files give `StorageError::Corruption`, never wrong rows.

use std::path::{Path, PathBuf};

use zonemeta_engine::TieredEngine;
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{CachedRead, Engine, FileSystem, RowReader, StorageError, StorageResult};

use crate::support::{DIRECTORY, finish_background_work, list_rows, open_engine, write_rows};

const ROW_COUNT: u8 = 40;

fn flush_rows(engine: &TieredEngine, value: u8) -> StorageResult<()> {
    write_rows(engine, |builder| {
        (0..ROW_COUNT).for_each(|key| builder.put_row(&[key], &vec![value; key.into()]))
    });
    engine.flush()
}

/// Returns a disk, and the paths of its table and its manifest.
fn create_disk(value: u8) -> (MemoryFileSystem, [PathBuf; 2]) {
    let fs = MemoryFileSystem::default();
    flush_rows(&open_engine(&fs).unwrap(), value).unwrap();
    let paths = fs.list_files().try_into().unwrap();
    (fs, paths)
}

#[track_caller]
fn assert_corruption<T>(result: StorageResult<T>) {
    let error = result.err();
    assert!(matches!(error, Some(StorageError::Corruption(_))), "{error:?}");
}

/// Lookups must be right until one fails, and a full scan must fail.
fn assert_damage_is_reported(fs: &MemoryFileSystem) {
    assert_corruption(open_engine(fs).and_then(|engine| list_rows(&engine)));
    assert_corruption(open_engine(fs).and_then(|engine| {
        (0..ROW_COUNT).try_for_each(|key| {
            let value = match engine.get_cached(&[key])? {
                CachedRead::Ready(value) => value,
                CachedRead::WouldBlock => engine.get(&[key])?,
            };
            assert_eq!(value.unwrap(), vec![1; key.into()]);
            Ok(())
        })
    }));
}

#[test]
fn report_every_flipped_bit_and_truncation() {
    let (fs, paths) = create_disk(1);
    for path in &paths {
        for bit_index in 0..fs.read_file(path).unwrap().len() * 8 {
            let [flipped, truncated] = [(); 2].map(|()| fs.copy_image());
            flipped.flip_bit(path, bit_index).unwrap();
            assert_damage_is_reported(&flipped);
            if bit_index % 8 == 0 {
                truncated.damage_file(path, |contents| contents.truncate(bit_index / 8)).unwrap();
                assert_damage_is_reported(&truncated);
            }
        }
    }
}

#[test]
fn report_missing_files() {
    let (fs, paths) = create_disk(1);
    for path in paths {
        let fs = fs.copy_image();
        fs.remove_file(&path).unwrap();
        assert_corruption(open_engine(&fs));
    }
}

#[test]
fn report_a_block_from_another_table() {
    let (fs, [older_path, _]) = create_disk(2);
    flush_rows(&open_engine(&fs).unwrap(), 1).unwrap();
    let older_contents = fs.read_file(&older_path).unwrap();
    fs.damage_file(&fs.list_files()[1], |contents| contents[..150].copy_from_slice(&older_contents[..150]))
        .unwrap();
    assert_damage_is_reported(&fs);
}

#[test]
fn report_damage_found_by_a_merge() {
    let (fs, [table_path, _]) = create_disk(1);
    fs.flip_bit(&table_path, 100).unwrap();
    let engine = open_engine(&fs).unwrap();
    (0..8).for_each(|_| flush_rows(&engine, 1).unwrap());
    assert_corruption(finish_background_work(&engine));
    assert_corruption(engine.get_write_pressure());
    assert_corruption(engine.flush());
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
    fs.rename_file(&manifest_path, &Path::new(DIRECTORY).join("zonemeta-format-1")).unwrap();
    assert!(matches!(open_engine(&fs), Err(StorageError::UnsupportedFormat(_))));
    assert_eq!(fs.list_files().len(), 2);
}

/// A manifest that passes its checksum can still be nonsense. It must not cause a panic.
#[test]
fn survive_arbitrary_manifest_contents() {
    let (fs, [_, manifest_path]) = create_disk(1);
    let mut error_count = 0;
    for index in 12..fs.read_file(&manifest_path).unwrap().len() - 4 {
        for byte in 0..=u8::MAX {
            let fs = fs.copy_image();
            let set_byte = |contents: &mut Vec<u8>| {
                contents[index] = byte;
                contents.truncate(contents.len() - 4);
                contents.extend(crc32fast::hash(contents).to_le_bytes());
            };
            fs.damage_file(&manifest_path, set_byte).unwrap();
            let result = open_engine(&fs).and_then(|engine| flush_rows(&engine, 2).and(list_rows(&engine)));
            assert!(matches!(result, Ok(_) | Err(StorageError::Corruption(_))), "{result:?}");
            error_count += usize::from(result.is_err());
        }
    }
    assert!(error_count > 0);
}
