//! Runs the same seeded operations on the engine and on `MemoryEngine`. Reads, writes, flushes and other merges
//! also run in the middle of flushes and merges.

use std::sync::Arc;

use rand::RngExt;
use rand::rngs::SmallRng;
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::memory::{MemoryEngine, MemoryFileSystem};
use zonemeta_storage::{
    BlockReads, Engine, ExportSpan, NonblockingReader, RowReader, RowTransfer, ScanStep, StorageResult,
};

use crate::support::{
    DIRECTORY, ENCODED_SLASH, Traffic, finish_background_work, list_rows, open_engine, run_seeds,
};

struct Comparison<'a> {
    engine: Arc<TieredEngine>,
    model: Arc<MemoryEngine>,
    snapshots: [Arc<dyn RowReader>; 2],
    traffic: Traffic,
    random: &'a mut SmallRng,
    is_flushing: bool,
    merge_depth: usize,
}

fn create_snapshots(engine: &Arc<TieredEngine>, model: &Arc<MemoryEngine>) -> [Arc<dyn RowReader>; 2] {
    [engine.clone().create_snapshot(), model.clone().create_snapshot()]
}

/// Repeats `read` as a worker does. Returns `None` if it needs the read pool.
fn resume_read<T>(engine: &dyn Engine, read: impl Fn(&dyn RowReader) -> StorageResult<T>) -> Option<T> {
    let block_reads = &BlockReads::default();
    loop {
        match read(&NonblockingReader { engine, block_reads }) {
            Ok(output) => return Some(output),
            Err(_) if block_reads.is_resumable() => block_reads.run_pending_reads(),
            Err(_) => return None,
        }
        assert!(block_reads.start_round(), "a block read has failed");
    }
}

impl Comparison<'_> {
    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.compare_reads();
            let batches = [(); 2].map(|()| self.traffic.generate_batch(self.random));
            self.engine.write(&batches).and_then(|()| self.model.write(&batches)).unwrap();
            self.run_background_work();
        }
    }

    fn interleave_steps(&mut self, step_count: usize) -> StorageResult<()> {
        self.run_steps(step_count);
        Ok(())
    }

    fn compare_reads(&mut self) {
        let key = self.traffic.generate_key(self.random);
        let value = resume_read(&*self.engine, |reader| reader.get(&key));
        assert!(value.is_none_or(|value| value == self.model.get(&key).unwrap()), "key {key:?}");
        let end = [&key[..key.len() / 2], &[ENCODED_SLASH + 1]].concat();
        let [actual, expected] = [&*self.engine as &dyn Engine, &*self.model].map(|engine| {
            resume_read(engine, |reader| {
                let mut rows = Vec::new();
                let scan_end = reader.scan(&key, &end, &mut |key, value| {
                    rows.push([key.to_vec(), value.to_vec()]);
                    ScanStep::Continue
                })?;
                Ok((rows, scan_end))
            })
        });
        assert!(actual.is_none() || actual == expected, "scan of {key:?}..{end:?}");
        self.traffic.compare_readers(&*self.engine, &*self.model, self.random);
        self.traffic.compare_readers(&*self.snapshots[0], &*self.snapshots[1], self.random);
    }

    fn run_background_work(&mut self) {
        let (engine, step_count) = (self.engine.clone(), self.random.random_range(0..8));
        match self.random.random_range(0..100) {
            0 => self.snapshots = create_snapshots(&self.engine, &self.model),
            1..4 if !self.is_flushing => engine.flush().unwrap(),
            4..14 if !self.is_flushing => {
                self.is_flushing = true;
                engine.run_flush(&mut |_| self.interleave_steps(step_count)).unwrap();
                self.is_flushing = false;
            }
            14..30 if self.merge_depth < 2 => {
                self.merge_depth += 1;
                engine.run_merge(&mut |_| self.interleave_steps(2 * step_count)).unwrap();
                self.merge_depth -= 1;
            }
            _ => {}
        }
    }
}

#[test]
fn match_memory_engine_across_background_work_snapshots_and_restarts() {
    run_seeds(60, |random| {
        let (fs, model) = (MemoryFileSystem::new(random.random()), Arc::new(MemoryEngine::default()));
        let traffic = Traffic::generate(random);
        for _ in 0..3 {
            let engine = Arc::new(open_engine(&fs).unwrap());
            let snapshots = create_snapshots(&engine, &model);
            let (engine, model) = (&engine, &model);
            Comparison {
                engine: engine.clone(),
                model: model.clone(),
                snapshots,
                traffic,
                random,
                is_flushing: false,
                merge_depth: 0,
            }
            .run_steps(400);
            engine.flush().and_then(|()| finish_background_work(engine)).unwrap();
            assert_eq!(list_rows(&**engine).unwrap(), list_rows(&**model).unwrap());
            assert_eq!(fs.list_files().len(), engine.collect_statistics().table_count + 2);
            fs.simulate_power_loss();
        }
    });
}

/// The file system misses half of all nonblocking reads, and the engine's caches hold a few blocks.
#[test]
fn finish_every_short_read_of_small_rows_without_blocking() {
    let options = EngineOptions { block_bytes: 4000, ..EngineOptions::create_for_tests(7) };
    let engine = TieredEngine::open(Arc::new(MemoryFileSystem::new(1)), DIRECTORY.as_ref(), options).unwrap();
    for run_index in 0..4_u32 {
        let mut builder = zonemeta_storage::WriteBatchBuilder::default();
        for key in (run_index..2000).step_by(4).map(u32::to_be_bytes) {
            builder.put_row(&key, &key.repeat(25));
        }
        engine.write(&[builder.take_batch()]).and_then(|()| engine.flush()).unwrap();
    }
    for index in 0..1980_u32 {
        let [start, end] = [index, index + 20].map(u32::to_be_bytes);
        assert_eq!(resume_read(&engine, |reader| reader.get(&start)), Some(Some(start.repeat(25).into())));
        let row_count = resume_read(&engine, |reader| {
            let mut row_count = 0;
            let scan_end = reader.scan(&start, &end, &mut |key, value| {
                row_count += usize::from(value == key.repeat(25));
                ScanStep::Continue
            });
            scan_end.map(|_| row_count)
        });
        assert_eq!(row_count, Some(20), "index={index}");
    }
}

/// The keys are packed, so a block's stored size differs from its plain size.
#[test]
fn store_most_blocks_of_a_flush_and_of_a_chunk_in_one_page() {
    let random = &mut <SmallRng as rand::SeedableRng>::seed_from_u64(1);
    let options = EngineOptions { buffer_bytes: 16 << 20, ..EngineOptions::default() };
    let [sender, receiver] = [1, 2].map(|seed| {
        TieredEngine::open(Arc::new(MemoryFileSystem::new(seed)), DIRECTORY.as_ref(), options.clone())
            .unwrap()
    });
    let (mut builder, mut rows) = (zonemeta_storage::WriteBatchBuilder::default(), Vec::new());
    for _ in 0..20_000 {
        let key = format!("user-{}/{:024x}.jpg", random.random_range(0..500), random.random::<u128>() >> 32);
        let value = Vec::from_iter((0..random.random_range(140..220)).map(|_| random.random::<u8>()));
        builder.put_row(key.as_bytes(), &value);
        rows.push((key, value));
    }
    sender.write(&[builder.take_batch()]).and_then(|()| sender.flush()).unwrap();
    let (mut export, span) = (sender.create_export(), (vec![1], vec![u8::MAX]));
    let mut staging = receiver.open_staging(1, vec![span.clone()]);
    export.select_spans(vec![ExportSpan { start: span.0, end: span.1, first_sequence: None }]).unwrap();
    for chunk in export.read_chunks(256 << 10, 100).unwrap() {
        assert!(staging.add_chunk(&chunk).unwrap());
    }
    staging.install_rows(&receiver, Default::default()).unwrap();
    let plain_bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    for engine in [&sender, &receiver] {
        let blocks = engine.list_blocks();
        let aligned_count =
            blocks.iter().filter(|block| block.extent.start / 4096 == (block.extent.end - 1) / 4096).count();
        assert!(aligned_count * 100 >= blocks.len() * 97, "{aligned_count} of {} are aligned", blocks.len());
        assert!(engine.collect_statistics().data_bytes < plain_bytes as u64 * 95 / 100);
        for (key, value) in &rows {
            assert_eq!(engine.get(key.as_bytes()).unwrap().as_deref(), Some(&value[..]));
        }
    }
}

/// Cursors and the block cache truncate blocks above 64 KiB.
#[test]
fn match_memory_engine_with_large_rows_among_small_ones() {
    run_seeds(12, |random| {
        let (fs, model) = (MemoryFileSystem::new(random.random()), Arc::new(MemoryEngine::default()));
        let mut traffic = Traffic::generate(random);
        traffic.large_value_probability = 0.1;
        let options = EngineOptions {
            cache_bytes: [256 << 10, 16 << 20][random.random_range(0..2)],
            // The largest exceeds the values that a truncated block keeps.
            block_bytes: [100, 4 << 10, 32 << 10][random.random_range(0..3)],
            buffer_bytes: 256 << 10,
            partition_bytes: 1 << 20,
            ..EngineOptions::create_for_tests(7)
        };
        let engine = Arc::new(TieredEngine::open(Arc::new(fs), DIRECTORY.as_ref(), options).unwrap());
        let snapshots = create_snapshots(&engine, &model);
        // Steps inside background work would write more than that work handles.
        let mut comparison =
            Comparison { engine, model, snapshots, traffic, random, is_flushing: true, merge_depth: 2 };
        for _ in 0..30 {
            comparison.run_steps(10);
            let Comparison { engine, model, .. } = &comparison;
            engine.flush().and_then(|()| engine.run_merge(&mut |_| Ok(()))).unwrap();
            assert!(list_rows(&**engine).unwrap() == list_rows(&**model).unwrap());
        }
    });
}
