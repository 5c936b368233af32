//! A crash at any file system operation leaves a prefix of the writes that includes all flushed ones.

use rand::RngExt;
use rand::rngs::SmallRng;
use zonemeta_engine::TieredEngine;
use zonemeta_storage::memory::{MemoryEngine, MemoryFileSystem};
use zonemeta_storage::{Engine, RowReader, StorageError, StorageResult, WriteBatch, WriteBatchBuilder};

use crate::support::{Traffic, list_rows, open_engine, run_seeds, write_rows};

/// Above every generated key, and so in no deleted range.
const COUNT_KEY: &[u8] = &[255; 99];

#[derive(Default)]
struct History {
    writes: Vec<[WriteBatch; 2]>,
    flushed_count: usize,
}

impl History {
    fn run_until_failure(
        &mut self,
        engine: &TieredEngine,
        traffic: Traffic,
        random: &mut SmallRng,
    ) -> StorageResult<()> {
        loop {
            let mut builder = WriteBatchBuilder::default();
            builder.put_row(COUNT_KEY, &(self.writes.len() + 1).to_le_bytes());
            let batches = [traffic.generate_batch(random), builder.take_batch()];
            engine.write(&batches)?;
            self.writes.push(batches);
            match random.random_range(0..30) {
                0 => {
                    engine.flush()?;
                    self.flushed_count = self.writes.len();
                }
                1 => _ = engine.run_flush(&mut |_| Ok(()))?,
                2..8 => _ = engine.run_merge(&mut |_| Ok(()))?,
                _ => {}
            }
        }
    }

    fn check_recovery(&mut self, engine: &TieredEngine) -> StorageResult<()> {
        let count =
            engine.get(COUNT_KEY)?.map_or(0, |value| usize::from_le_bytes(value[..].try_into().unwrap()));
        assert!((self.flushed_count..=self.writes.len()).contains(&count), "recovered {count} writes");
        // What a restart has shown must survive the next crash too.
        self.writes.truncate(count);
        self.flushed_count = count;
        let model = MemoryEngine::default();
        model.write(self.writes.as_flattened())?;
        assert_eq!(list_rows(engine)?, list_rows(&model)?);
        Ok(())
    }
}

#[test]
fn recover_a_prefix_with_all_flushed_writes() {
    run_seeds(100, |random| {
        let fs = MemoryFileSystem::new(random.random());
        let (traffic, mut history) = (Traffic::generate(random), History::default());
        for round in 0..20 {
            if round > 0 && random.random() {
                history.check_recovery(&open_engine(&fs).unwrap()).unwrap();
            }
            let max_operation_count = if random.random() { 20 } else { 1_000 };
            fs.fail_after(Some(random.random_range(0..max_operation_count)));
            let result = open_engine(&fs).and_then(|engine| {
                history.check_recovery(&engine)?;
                history.run_until_failure(&engine, traffic, random)
            });
            assert!(matches!(result, Err(StorageError::Io(_))), "{result:?}");
            fs.fail_after(None);
            if random.random() {
                fs.simulate_power_loss();
            }
        }
    });
}

#[test]
fn keep_reporting_a_failed_flush() {
    let fs = MemoryFileSystem::default();
    let engine = open_engine(&fs).unwrap();
    write_rows(&engine, |builder| builder.put_row(b"key", b"value"));
    fs.fail_after(Some(2));
    assert!(matches!(engine.flush(), Err(StorageError::Io(_))));
    fs.fail_after(None);
    assert!(matches!(engine.flush(), Err(StorageError::Io(_))));
    assert!(matches!(engine.get_write_pressure(), Err(StorageError::Io(_))));
}
