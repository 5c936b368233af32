//! Drives an engine as a node does, and reads the process's resource usage.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use zonemeta_engine::{EngineOptions, SharedScheduler, TieredEngine};
use zonemeta_storage::{CachedRead, Engine, OsFileSystem, ScanStep, StorageResult, WriteBatchBuilder};

use crate::Arguments;
use crate::rows::{FIRST_FAMILY, ValueShape, compute_tag, generate_key, generate_value};

/// The row bytes within a node's checkpoint interval.
const FLUSH_BYTES: u64 = 40 << 20;
/// A node applies about this many rows per call, and then the applied index of their shard.
const ROWS_PER_WRITE: usize = 4;
const SHARD_COUNT: u64 = 48;
const CONTROL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Harness {
    pub engine: Arc<dyn Engine>,
    pub builder: WriteBatchBuilder,
    /// The key of the last call that took an object index.
    pub key: Vec<u8>,
    /// The bytes of all keys and values written.
    pub logical_bytes: u64,
    /// Whether lookups skip the attempt that does not wait for the disk.
    pub is_blocking: bool,
    scheduler: Arc<SharedScheduler>,
    shape: ValueShape,
    value: Vec<u8>,
    row_count: u64,
    flushed_bytes: u64,
    flush: Option<JoinHandle<StorageResult<()>>>,
    controlled_at: Instant,
}

impl Harness {
    pub fn open(arguments: &Arguments) -> anyhow::Result<Harness> {
        let (scheduler, cache_bytes) = (Arc::<SharedScheduler>::default(), arguments.cache_mib << 20);
        let options = EngineOptions { cache_bytes, ..EngineOptions::default() };
        let engine = TieredEngine::open(Arc::new(OsFileSystem), &arguments.directory, options)?;
        Ok(Harness {
            engine: Arc::new(engine.start_threads(&scheduler, 2)?),
            builder: WriteBatchBuilder::default(),
            key: Vec::new(),
            logical_bytes: 0,
            is_blocking: false,
            scheduler,
            shape: arguments.values,
            value: Vec::new(),
            row_count: 0,
            flushed_bytes: 0,
            flush: None,
            controlled_at: Instant::now(),
        })
    }

    pub fn put_object(&mut self, group: u8, object_index: u64, version: u32) -> anyhow::Result<()> {
        generate_key(group, object_index, &mut self.key);
        generate_value(self.shape, compute_tag(object_index, version), &mut self.value);
        self.builder.put_row(&self.key, &self.value);
        self.count_row()
    }

    /// Adds the garbage row of the last key, as an overwrite or a delete does.
    pub fn put_garbage_row(&mut self) {
        generate_value(ValueShape::Record, compute_tag(self.row_count, 0), &mut self.value);
        let key = [&[FIRST_FAMILY + 4], &self.key[1..], &[0], &self.value[16..32]].concat();
        self.builder.put_row(&key, &self.value[48..148]);
    }

    pub fn count_row(&mut self) -> anyhow::Result<()> {
        self.row_count += 1;
        if self.row_count.is_multiple_of(ROWS_PER_WRITE as u64) { self.write_rows() } else { Ok(()) }
    }

    pub fn write_rows(&mut self) -> anyhow::Result<()> {
        self.logical_bytes += self.builder.get_size_bytes() as u64;
        self.builder.put_row(&[FIRST_FAMILY, 0, 0, (self.row_count / 4 % SHARD_COUNT) as u8, 1], &[7; 32]);
        self.engine.write(&[self.builder.take_batch()])?;
        if self.logical_bytes >= self.flushed_bytes + FLUSH_BYTES {
            self.start_flush()?;
        }
        while self.row_count.is_multiple_of(1024) && self.update_scheduler()? > 0.25 {
            std::thread::sleep(CONTROL_INTERVAL);
        }
        Ok(())
    }

    pub fn start_flush(&mut self) -> anyhow::Result<()> {
        self.wait_for_flush()?;
        let engine = self.engine.clone();
        self.flush = Some(std::thread::spawn(move || engine.flush()));
        self.flushed_bytes = self.logical_bytes;
        Ok(())
    }

    fn wait_for_flush(&mut self) -> anyhow::Result<()> {
        while self.flush.as_ref().is_some_and(|flush| !flush.is_finished()) {
            self.sleep_for(CONTROL_INTERVAL)?;
        }
        Ok(self.flush.take().map_or(Ok(()), |flush| flush.join().expect("a flush does not panic"))?)
    }

    /// Reports fast log syncs and a backlog, so that the budget grows to the disk's speed. Returns the pressure.
    fn update_scheduler(&mut self) -> anyhow::Result<f64> {
        if self.controlled_at.elapsed() >= CONTROL_INTERVAL {
            self.controlled_at = Instant::now();
            self.scheduler.update_scheduler(|scheduler, now| {
                scheduler.start_log_sync(now, 0, 1);
                scheduler.finish_log_sync(now);
                scheduler.record_demand(now, Default::default(), zonemeta_storage::Urgency::Behind);
            });
        }
        Ok(self.engine.get_write_pressure()?)
    }

    pub fn sleep_for(&mut self, duration: Duration) -> anyhow::Result<()> {
        let start = Instant::now();
        while start.elapsed() < duration {
            std::thread::sleep(CONTROL_INTERVAL);
            self.update_scheduler()?;
        }
        Ok(())
    }

    /// Flushes, and waits until background work has stopped writing.
    pub fn finish_background_work(&mut self) -> anyhow::Result<()> {
        self.write_rows()?;
        self.start_flush()?;
        self.wait_for_flush()?;
        loop {
            let written_bytes = read_io_counter("wchar")?;
            self.sleep_for(Duration::from_secs(1))?;
            if read_io_counter("wchar")? == written_bytes {
                return Ok(());
            }
        }
    }

    fn get_value(&self) -> StorageResult<Option<Bytes>> {
        match if self.is_blocking {
            CachedRead::WouldBlock
        } else {
            self.engine.get_cached(&self.key, &Default::default())?
        } {
            CachedRead::Ready(value) => Ok(value),
            CachedRead::WouldBlock => self.engine.get(&self.key),
        }
    }

    /// `version` is `None` for an absent object.
    pub fn check_object(&mut self, group: u8, object_index: u64, version: Option<u32>) -> anyhow::Result<()> {
        generate_key(group, object_index, &mut self.key);
        let tag = self.get_value()?.and_then(|value| value.last_chunk().copied());
        anyhow::ensure!(
            tag == version.map(|version| compute_tag(object_index, version)),
            "object {object_index} is wrong"
        );
        Ok(())
    }

    /// Returns the number of rows in the first page of `prefix`.
    pub fn scan_page(&self, prefix: &[u8], page_size: usize) -> StorageResult<usize> {
        let mut row_count = 0;
        self.engine.scan_fully(prefix, &[prefix, &[0xFF]].concat(), &mut |_, value| {
            std::hint::black_box(value.get(64).copied());
            row_count += 1;
            if row_count < page_size { ScanStep::Continue } else { ScanStep::Stop }
        })?;
        Ok(row_count)
    }
}

/// Returns a counter of `/proc/self/io`.
pub fn read_io_counter(name: &str) -> anyhow::Result<u64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let value = counters.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(value.with_context(|| format!("/proc/self/io lacks {name}"))?.parse()?)
}

/// Returns the CPU time of all threads, in microseconds.
pub fn read_cpu_us() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
