//! Scans beside rows that the block cache cannot keep.

use std::sync::Arc;

use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::{Engine, OsFileSystem, RowReader, ScanStep, WriteBatchBuilder};

const ROW_BYTES: usize = 1 << 20;

fn count_read_bytes() -> usize {
    let statistics = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    statistics.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn read_large_rows_only_for_the_scans_that_return_them() {
    const ROW_COUNT: usize = 16;
    let directory = tempfile::tempdir().unwrap();
    let options = EngineOptions { cache_bytes: 8 << 20, ..Default::default() };
    let engine = TieredEngine::open(Arc::new(OsFileSystem), directory.path(), options).unwrap();
    let (mut large_value, mut builder) = (vec![0u8; ROW_BYTES], WriteBatchBuilder::default());
    rand::fill(&mut large_value[..]);
    let get_value = |stripe: u8| if stripe % 16 == 8 { &large_value[..] } else { &large_value[..10] };
    (0..=u8::MAX).for_each(|stripe| builder.put_row(&[1, stripe, 1], get_value(stripe)));
    engine.write(&[builder.take_batch()]).and_then(|()| engine.flush()).unwrap();
    let previous_bytes = count_read_bytes();
    // Consecutive scans are in different blocks.
    for stripe in (0..=u8::MAX).map(|index| index.rotate_left(4)) {
        let mut row_count = 0;
        let mut visit_row = |_: &[u8], value: &[u8]| {
            assert!(value == get_value(stripe), "stripe {stripe} has another value");
            row_count += 1;
            ScanStep::Continue
        };
        engine.scan_fully(&[1, stripe], &[1, stripe, 2], &mut visit_row).unwrap();
        assert_eq!(row_count, 1);
    }
    let read_bytes = count_read_bytes() - previous_bytes;
    assert!(read_bytes < 3 * ROW_COUNT * ROW_BYTES, "the scans read {read_bytes} bytes");
}
