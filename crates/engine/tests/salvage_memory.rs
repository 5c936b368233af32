//! Measures the peak memory of the process, so it shares that with no other test.

mod peak_memory;

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use peak_memory::read_peak_memory_mib;
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::{Engine, OsFileSystem, WriteBatchBuilder};

#[test]
fn find_blocks_after_megabytes_of_damage_in_bounded_memory() {
    let directory = tempfile::tempdir().unwrap();
    let open_engine = || {
        let options = EngineOptions { buffer_bytes: 8 << 20, cache_bytes: 1 << 20, ..Default::default() };
        TieredEngine::open(Arc::new(OsFileSystem), directory.path(), options).unwrap()
    };
    let (engine, mut builder) = (open_engine(), WriteBatchBuilder::default());
    for key in 1..=200 {
        builder.put_row(&[key], &Vec::from_iter((0..20_000).map(|_| rand::random::<u8>())));
    }
    engine.write(&[builder.take_batch()]).and_then(|()| engine.flush()).unwrap();
    let blocks = engine.list_blocks();
    drop(engine);
    let file = fs::OpenOptions::new().write(true).open(&blocks[0].path).unwrap();
    file.write_all_at(&vec![0; blocks[150].extent.start], 0).unwrap();
    file.set_len(blocks[199].extent.end as u64).unwrap();

    let previous_mib = read_peak_memory_mib();
    assert_eq!(open_engine().list_damaged_spans().last().unwrap().1, [151]);
    let added_mib = read_peak_memory_mib().saturating_sub(previous_mib);
    assert!(added_mib < 32, "the start added {added_mib} MiB to the peak; expected less than 32");
}
