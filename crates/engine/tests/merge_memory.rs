//! Measures the peak memory of the process, so it shares that with no other test.

mod peak_memory;

use std::sync::Arc;

use peak_memory::read_peak_memory_mib;
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::{Engine, OsFileSystem, WriteBatchBuilder};

#[test]
fn hold_no_large_row_for_the_waiting_runs_of_a_merge() {
    const RUN_COUNT: u8 = 40;
    let directory = tempfile::tempdir().unwrap();
    let options = EngineOptions { buffer_bytes: 4 << 20, cache_bytes: 1 << 20, ..Default::default() };
    let engine = TieredEngine::open(Arc::new(OsFileSystem), directory.path(), options).unwrap();
    let mut value = vec![0u8; 1 << 20];
    rand::fill(&mut value[..]);
    for key in 1..=RUN_COUNT {
        let mut builder = WriteBatchBuilder::default();
        builder.put_row(&[key], &value);
        engine.write(&[builder.take_batch()]).and_then(|()| engine.flush()).unwrap();
    }
    let previous_mib = read_peak_memory_mib();
    assert!(engine.run_merge(&mut |_| Ok(())).unwrap());
    let (added_mib, max_mib) = (read_peak_memory_mib() - previous_mib, u64::from(RUN_COUNT) / 2);
    assert!(added_mib < max_mib, "the merge added {added_mib} MiB to the peak; expected less than {max_mib}");
}
