//! Feeds the table parsers mutated files whose checksums are valid. They may fail, but must not panic or hang.

use std::path::Path;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_storage::StorageError;
use zonemeta_storage::memory::MemoryFileSystem;

use super::*;
use crate::EngineOptions;
use crate::cursor::Cursor;
use crate::store::Store;

const ROW_COUNT: u16 = 300;

fn write_table(store: &Store, random: &mut SmallRng) -> Table {
    let mut writer = TableWriter::new(store);
    for key in (0..ROW_COUNT).map(u16::to_be_bytes) {
        // Each third of the keys suits another encoding.
        let (repeated_count, random_count) = [(random.random_range(0..30), 0), (0, 30), (8, 8)]
            [usize::from(u16::from_be_bytes(key) * 3 / ROW_COUNT)];
        let value: Vec<u8> = std::iter::repeat_n(0, repeated_count)
            .chain((0..random_count).map(|_| random.random()))
            .collect();
        let value = random.random_bool(0.8).then_some(&value[..]);
        writer.add_row(&key, store.hash_key(&key), value, None, &mut |_| Ok(())).unwrap();
    }
    writer.finish_table(&mut |_| Ok(())).unwrap().unwrap()
}

fn mutate_file(table: &Table, contents: &mut [u8], random: &mut SmallRng) -> TableDescriptor {
    let mut descriptor = table.descriptor;
    let data_bytes = descriptor.data_bytes as usize;
    let region = if random.random() {
        0..data_bytes
    } else {
        data_bytes..data_bytes + descriptor.index_bytes as usize
    };
    for _ in 0..random.random_range(1..20) {
        contents[random.random_range(region.clone())] =
            [0, 1, 0x80, 0xFF, random.random()][random.random_range(0..5)];
    }
    for extent in (0..table.index.get_block_count()).map(|index| table.index.get_extent(index)) {
        let (covered, checksum) = contents[extent.clone()].split_last_chunk_mut().unwrap();
        *checksum = compute_checksum(descriptor.id, extent.start as u64, covered).to_le_bytes();
    }
    descriptor.metadata_checksum =
        compute_checksum(descriptor.id, descriptor.data_bytes, &contents[data_bytes..]);
    descriptor
}

fn read_table(table: &Arc<Table>, random: &mut SmallRng) -> StorageResult<()> {
    let caches = Caches::new(1 << 16);
    let [start, end] = [(); 2].map(|()| random.random_range(0..ROW_COUNT).to_be_bytes());
    table.estimate_size_bytes(Bounds::new(&start, &end));
    table.find_middle_key(Bounds::new(&start, &end));
    table.find_value(&start, 0, &caches, None)?;
    let missed_bytes = &std::cell::Cell::new(0);
    let access = if random.random() {
        Access::Scan { caches: &caches, block_reads: None }
    } else {
        Access::Merge { missed_bytes }
    };
    let mut cursor = TableCursor::new(table, Some(&end), access);
    let mut is_on_row = cursor.seek(&start)?;
    while is_on_row {
        cursor.load_value()?;
        cursor.get_value();
        is_on_row = cursor.advance()?;
    }
    Ok(())
}

#[test]
fn survive_mutated_tables_with_valid_checksums() {
    let (fs, directory) = (MemoryFileSystem::default(), Path::new("/engine"));
    let store = Store::open(Arc::new(fs.clone()), directory, EngineOptions::create_for_tests(0)).unwrap();
    let random = &mut SmallRng::seed_from_u64(1);
    let table = write_table(&store, random);
    let mut error_count = 0;
    for _ in 0..200_000 {
        let (fs, mut descriptor) = (fs.copy_image(), table.descriptor);
        let mutate = |contents: &mut Vec<u8>| descriptor = mutate_file(&table, contents, random);
        fs.damage_file(&get_table_path(directory, table.get_id()), mutate).unwrap();
        let result = Table::open(&fs, directory, descriptor, None, 0)
            .and_then(|table| read_table(&Arc::new(table), random));
        assert!(matches!(result, Ok(()) | Err(StorageError::DamagedRows(_))), "{result:?}");
        error_count += usize::from(result.is_err());
    }
    assert!((1_000..199_000).contains(&error_count), "{error_count} of the mutations were detected");
}
