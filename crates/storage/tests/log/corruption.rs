//! Damage either affects only the last batch or is reported.

use std::path::PathBuf;

use zonemeta_storage::{BLOCK_BYTES, StorageError};

use super::*;

/// Returns a log of ten one-block batches in segments of four.
fn create_small_log() -> (MemoryFileSystem, Vec<PathBuf>) {
    let fs = MemoryFileSystem::default();
    let (mut log, _) = open_log(&fs).unwrap();
    for index in 0..10 {
        log.append(&[vec![index; 20].into()]).unwrap();
    }
    let paths = fs.list_files();
    (fs, paths)
}

fn is_corrupt(fs: &MemoryFileSystem) -> bool {
    matches!(open_log(fs), Err(StorageError::Corruption(_)))
}

#[test]
fn report_every_flipped_bit_before_last_batch() {
    let (fs, paths) = create_small_log();
    for (batch_index, bit_index) in (0..10).flat_map(|index| (0..60 * 8).map(move |bit| (index, bit))) {
        let fs = fs.copy_image();
        fs.flip_bit(&paths[batch_index / 4], batch_index % 4 * BLOCK_BYTES * 8 + bit_index).unwrap();
        if batch_index < 9 {
            assert!(is_corrupt(&fs), "batch {batch_index}, bit {bit_index}");
        } else {
            assert_eq!(open_log(&fs).unwrap().0.get_position().sequence, 9);
        }
    }
}

#[test]
fn report_missing_or_truncated_segment() {
    let (fs, paths) = create_small_log();
    for path in &paths[..2] {
        let (removed, truncated) = (fs.copy_image(), fs.copy_image());
        removed.remove_file(path).unwrap();
        truncated.damage_file(path, |contents| contents.truncate(3 * BLOCK_BYTES)).unwrap();
        assert!(is_corrupt(&removed) && is_corrupt(&truncated), "{path:?}");
    }
}

#[test]
fn refuse_other_format_version() {
    let (fs, paths) = create_small_log();
    let set_version = |contents: &mut Vec<u8>| {
        contents[4] = 2;
        let crc = crc32fast::hash(&contents[4..60]);
        contents[..4].copy_from_slice(&crc.to_le_bytes());
    };
    fs.damage_file(&paths[0], set_version).unwrap();
    assert!(matches!(open_log(&fs), Err(StorageError::UnsupportedFormat(_))));
}

#[test]
fn ignore_record_that_imitates_later_batches() {
    let (source, paths) = create_small_log();
    let imitation = &source.read_file(&paths[0]).unwrap()[BLOCK_BYTES..];
    for shift_bytes in 0..BLOCK_BYTES {
        let fs = MemoryFileSystem::default();
        let record = [&vec![0; shift_bytes], imitation].concat();
        open_log(&fs).unwrap().0.append(&[record.into()]).unwrap();
        fs.flip_bit(&paths[0], 0).unwrap();
        assert_eq!(open_log(&fs).unwrap().0.get_position().sequence, 0, "shift {shift_bytes}");
    }
}

fn mutate_contents(contents: &mut Vec<u8>, random: &mut SmallRng) {
    let offset = random.random_range(0..contents.len());
    let end = contents.len().min(offset + random.random_range(1..2 * BLOCK_BYTES));
    let block_count = contents.len() / BLOCK_BYTES;
    let [source, target] = [(); 2].map(|()| random.random_range(0..block_count) * BLOCK_BYTES);
    match random.random_range(0..6) {
        0 => contents[source + offset % 64] ^= 1 << random.random_range(0..8),
        1 => contents[offset..end].fill(0),
        2 => random.fill_bytes(&mut contents[offset..end]),
        3 => contents.truncate(offset),
        4 => contents.copy_within(source..source + BLOCK_BYTES, target),
        _ => contents.extend_from_within(offset..end),
    }
}

#[test]
fn never_return_wrong_records_from_mutated_segments() {
    let fs = MemoryFileSystem::default();
    let batches = append_batches(&mut open_log(&fs).unwrap().0, 60, 12);
    let paths = fs.list_files();
    let mut corruption_count = 0;
    for seed in 0..5_000 {
        let (fs, mut random) = (fs.copy_image(), SmallRng::seed_from_u64(seed));
        let path_index = random.random_range(0..paths.len());
        fs.damage_file(&paths[path_index], |contents| mutate_contents(contents, &mut random)).unwrap();
        match open_log(&fs) {
            Ok((log, records)) => {
                // A log cannot detect the loss of its whole tail; peers that witnessed its position do.
                let sequence = log.get_position().sequence;
                assert!(sequence == 60 || path_index == paths.len() - 1, "seed {seed}");
                assert_suffix(&records, &batches[..sequence as usize], sequence - 11);
            }
            Err(StorageError::Corruption(_)) => corruption_count += 1,
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
    assert!(corruption_count > 1_000, "{corruption_count}");
}
