//! Compares two ways to bring a replica up to date: entries from the shared log on disk, and the changed rows.
//! Both use the real log and engine on one thread, without a network, and start with an empty page cache.
//!
//! `cargo run --release -p zonemeta-engine --example compare_catch_up -- DIRECTORY --outage-s 150`

#[allow(dead_code)]
#[path = "measure_engine/rows.rs"]
mod rows;

use std::hash::Hasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::{
    BLOCK_BYTES, Engine, ExportSpan, FileReader, FileSystem, LogOptions, OsFileSystem, RowReader,
    RowTransfer, ScanStep, SharedLog, WriteBatch, WriteBatchBuilder,
};

use self::rows::{ValueShape, compute_tag, draw_zipf, generate_key, generate_value};

const SHARD_COUNT: usize = 48;
/// Those of `recovery.toml` on three nodes.
const WRITES_PER_SECOND: u64 = 7500;
const WRITES_PER_SYNC: u64 = 15;
/// The receiver of missed entries syncs after this many bytes.
const CATCH_UP_SYNC_BYTES: usize = 512 << 10;
/// Of the log's format.
const BLOCK_HEADER_BYTES: usize = 36;
const BLOCK_PAYLOAD_BYTES: usize = BLOCK_BYTES - BLOCK_HEADER_BYTES;
const RECORD_HEADER_BYTES: usize = 4;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    #[arg(long, default_value_t = 150)]
    outage_s: u64,
    #[arg(long, default_value_t = 1_000_000)]
    object_count: u64,
}

/// Where an entry is in the payload of a log batch.
struct EntryLocation {
    segment_index: u32,
    batch_offset: u32,
    payload_offset: u32,
    size_bytes: u32,
}

/// A log that is never released, and an index of each shard's entries in it.
struct IndexedLog {
    log: SharedLog,
    directory: PathBuf,
    segment_index: u32,
    write_offset: u64,
    locations: Vec<Vec<EntryLocation>>,
}

fn open_log(directory: &Path) -> Result<SharedLog> {
    Ok(SharedLog::open(Arc::new(OsFileSystem), directory, LogOptions::default(), &mut |_| Ok(()))?)
}

impl IndexedLog {
    fn create(directory: PathBuf) -> Result<IndexedLog> {
        let locations = (0..SHARD_COUNT).map(|_| Vec::new()).collect();
        Ok(IndexedLog { log: open_log(&directory)?, directory, segment_index: 0, write_offset: 0, locations })
    }

    fn append_entries(&mut self, entries: &[(usize, WriteBatch)]) -> Result<()> {
        let records: Vec<Bytes> = entries.iter().map(|(_, batch)| batch.0.clone()).collect();
        let previous_bytes = self.log.get_position().total_bytes;
        let batch_bytes = self.log.append(&records)?.total_bytes - previous_bytes;
        if self.write_offset + batch_bytes > LogOptions::default().segment_bytes {
            (self.segment_index, self.write_offset) = (self.segment_index + 1, 0);
        }
        let mut end_offset = 0;
        for (shard_index, batch) in entries {
            end_offset += RECORD_HEADER_BYTES + batch.0.len();
            self.locations[*shard_index].push(EntryLocation {
                segment_index: self.segment_index,
                batch_offset: self.write_offset as u32,
                payload_offset: (end_offset - batch.0.len()) as u32,
                size_bytes: batch.0.len() as u32,
            });
        }
        self.write_offset += batch_bytes;
        Ok(())
    }

    fn open_segments(&self) -> Result<Vec<Box<dyn FileReader>>> {
        let names = OsFileSystem.list_directory(&self.directory)?;
        names.iter().map(|name| Ok(OsFileSystem.open_reader(&self.directory.join(name))?)).collect()
    }

    /// Each follower asks for its own entries, as Raft does. The log is taken to exceed the page cache.
    fn read_by_shard(&self, receiver: &mut EntryReceiver) -> Result<()> {
        let segments = self.open_segments()?;
        for locations in &self.locations {
            evict_files(&self.directory)?;
            for location in locations {
                let segment = &segments[location.segment_index as usize];
                receiver.add_entry(read_entry(location, |offset, part| {
                    Ok(segment.read_at(offset as u64, part)?)
                })?)?;
            }
        }
        receiver.finish_entries()
    }

    /// The best case: all shards advance together, so the log is read once and in order.
    fn read_in_order(&self, receiver: &mut EntryReceiver) -> Result<()> {
        let mut cursors: Vec<_> =
            self.locations.iter().map(|locations| locations.iter().peekable()).collect();
        for (segment, segment_index) in self.open_segments()?.iter().zip(0..) {
            let mut contents = vec![0; segment.get_length()? as usize];
            segment.read_at(0, &mut contents)?;
            for cursor in &mut cursors {
                while let Some(location) = cursor.next_if(|location| location.segment_index == segment_index)
                {
                    receiver.add_entry(read_entry(location, |offset, part| {
                        part.copy_from_slice(&contents[offset..offset + part.len()]);
                        Ok(())
                    })?)?;
                }
            }
        }
        receiver.finish_entries()
    }
}

/// Verifies no checksum, which favors this design.
fn read_entry(location: &EntryLocation, read_part: impl Fn(usize, &mut [u8]) -> Result<()>) -> Result<Bytes> {
    let mut entry = vec![0; location.size_bytes as usize];
    let (mut remainder, mut payload_offset) = (&mut entry[..], location.payload_offset as usize);
    while !remainder.is_empty() {
        let (block_index, offset) =
            (payload_offset / BLOCK_PAYLOAD_BYTES, payload_offset % BLOCK_PAYLOAD_BYTES);
        let part;
        (part, remainder) = remainder.split_at_mut(remainder.len().min(BLOCK_PAYLOAD_BYTES - offset));
        read_part(
            location.batch_offset as usize + block_index * BLOCK_BYTES + BLOCK_HEADER_BYTES + offset,
            part,
        )?;
        payload_offset += part.len();
    }
    Ok(entry.into())
}

/// Logs and applies entries, as a follower does.
struct EntryReceiver {
    engine: TieredEngine,
    log: SharedLog,
    entries: Vec<Bytes>,
    received_bytes: usize,
    synced_bytes: usize,
}

impl EntryReceiver {
    fn add_entry(&mut self, entry: Bytes) -> Result<()> {
        self.received_bytes += entry.len();
        self.entries.push(entry);
        if self.received_bytes - self.synced_bytes >= CATCH_UP_SYNC_BYTES {
            self.apply_entries()
        } else {
            Ok(())
        }
    }

    fn apply_entries(&mut self) -> Result<()> {
        let position = self.log.append(&self.entries)?;
        self.log.release_before(position.sequence)?;
        self.synced_bytes = self.received_bytes;
        write_batches(&self.engine, &self.entries.drain(..).map(WriteBatch).collect::<Vec<_>>())
    }

    fn finish_entries(&mut self) -> Result<()> {
        self.apply_entries()?;
        finish_merges(&self.engine)
    }
}

fn write_batches(engine: &TieredEngine, batches: &[WriteBatch]) -> Result<()> {
    engine.write(batches)?;
    if engine.run_flush(&mut |_| Ok(()))? {
        while engine.run_merge(&mut |_| Ok(()))? {}
    }
    Ok(())
}

fn finish_merges(engine: &TieredEngine) -> Result<()> {
    engine.flush()?;
    while engine.run_merge(&mut |_| Ok(()))? {}
    Ok(())
}

fn get_shard_span(shard_index: usize) -> (Vec<u8>, Vec<u8>) {
    (vec![2, shard_index as u8], vec![2, shard_index as u8 + 1])
}

/// Returns the shard's index and the entry. `version` is `None` for a delete. Only version 0 releases no garbage.
fn build_entry(object_index: u64, version: Option<u32>) -> (usize, WriteBatch) {
    let (mut key, mut value, mut builder) = (Vec::new(), Vec::new(), WriteBatchBuilder::default());
    generate_key(0, object_index, &mut key);
    generate_value(ValueShape::Record, compute_tag(object_index, version.unwrap_or(0)), &mut value);
    let shard_index = object_index as usize % SHARD_COUNT;
    key.splice(..1, [2, shard_index as u8, 0]);
    match version {
        Some(_) => builder.put_row(&key, &value),
        None => builder.delete_row(&key),
    }
    if version != Some(0) {
        key[2] = 1;
        builder.put_row(&[&key, &value[16..32]].concat(), &value[48..148]);
    }
    (shard_index, builder.take_batch())
}

fn create_engine(directory: &Path, object_count: u64) -> Result<TieredEngine> {
    let engine = TieredEngine::open(Arc::new(OsFileSystem), directory, EngineOptions::default())?;
    (0..object_count).try_for_each(|index| write_batches(&engine, &[build_entry(index, Some(0)).1]))?;
    finish_merges(&engine)?;
    evict_files(directory).map(|()| engine)
}

fn write_outage(arguments: &Arguments, engine: &TieredEngine, log: &mut IndexedLog) -> Result<()> {
    let (mut random, mut objects) = (SmallRng::seed_from_u64(1), 0..arguments.object_count);
    for sync_number in 1..=arguments.outage_s * WRITES_PER_SECOND / WRITES_PER_SYNC {
        let draw_entry = |_| match random.random_range(0..100) {
            0..10 => build_entry(objects.next().expect("creates outnumber deletes"), None),
            10..26 => {
                let rank = draw_zipf(&mut random, objects.end - objects.start, 0.7);
                build_entry(objects.end - 1 - rank, Some(sync_number as u32))
            }
            _ => {
                objects.end += 1;
                build_entry(objects.end - 1, Some(0))
            }
        };
        let entries: Vec<_> = (0..WRITES_PER_SYNC).map(draw_entry).collect();
        log.append_entries(&entries)?;
        write_batches(engine, &entries.into_iter().map(|(_, batch)| batch).collect::<Vec<_>>())?;
    }
    finish_merges(engine)
}

/// Returns the size sent.
fn copy_changed_rows(sender: &TieredEngine, first_sequence: u64, receiver: &TieredEngine) -> Result<usize> {
    let mut sent_bytes = 0;
    for shard_index in 0..SHARD_COUNT {
        let (mut export, (start, end)) = (sender.create_export(), get_shard_span(shard_index));
        let mut staging = receiver.open_staging(shard_index as u64, vec![get_shard_span(shard_index)]);
        export.select_spans(vec![ExportSpan { start, end, first_sequence: Some(first_sequence) }])?;
        while export.estimate_remaining_bytes().is_some() {
            for chunk in export.read_chunks(256 << 10, 4)? {
                sent_bytes += chunk.blocks.len();
                ensure!(staging.add_chunk(&chunk)?, "shard {shard_index} rejected a chunk");
            }
        }
        staging.install_rows(receiver, WriteBatchBuilder::default().take_batch())?;
    }
    finish_merges(receiver).map(|()| sent_bytes)
}

fn evict_files(directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn compute_digest(engine: &TieredEngine) -> Result<u64> {
    let mut hasher = std::hash::DefaultHasher::new();
    engine.scan_fully(&[2], &[3], &mut |key, value| {
        [key, value].into_iter().for_each(|bytes| hasher.write(bytes));
        ScanStep::Continue
    })?;
    Ok(hasher.finish())
}

/// Returns the read calls, the bytes read from and written to the device, and the CPU time in nanoseconds.
fn read_usage() -> Result<[u64; 4]> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let parse_counter = |name: &str| {
        let value = counters.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        value.with_context(|| format!("/proc/self/io lacks {name}"))
    };
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let cpu_ns = time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64;
    Ok([parse_counter("syscr: ")?, parse_counter("read_bytes: ")?, parse_counter("write_bytes: ")?, cpu_ns])
}

/// `copy` returns the size sent.
fn measure_copy(name: &str, copy: impl FnOnce() -> Result<usize>) -> Result<()> {
    let (start_usage, started_at) = (read_usage()?, Instant::now());
    let (sent_mb, end_usage) = (copy()? as f64 / 1e6, read_usage()?);
    let [million_reads, read_mb, written_mb, cpu_ms] =
        [0, 1, 2, 3].map(|index| (end_usage[index] - start_usage[index]) as f64 / 1e6);
    println!(
        "{name}: sent {sent_mb:.0} MB, read {read_mb:.0} MB in {:.0} calls, wrote {written_mb:.0} MB, \
         {cpu_ms:.0} ms of CPU, {:.1?}",
        million_reads * 1e6,
        started_at.elapsed()
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let sender = create_engine(&root.path().join("sender"), arguments.object_count)?;
    let (mut log, first_sequence) =
        (IndexedLog::create(root.path().join("log"))?, sender.get_change_sequence());
    sender.retain_changes(first_sequence);
    write_outage(&arguments, &sender, &mut log)?;
    let index_bytes = log.locations.iter().map(Vec::len).sum::<usize>() * size_of::<EntryLocation>();
    println!(
        "the log retains {} MB, and its index {} MB",
        log.log.get_position().total_bytes / 1_000_000,
        index_bytes / 1_000_000
    );
    let expected_digest = compute_digest(&sender)?;
    for (name, is_in_order) in [("log by shard", false), ("log in order", true)] {
        let directory = tempfile::tempdir_in(&root)?;
        let mut receiver = EntryReceiver {
            engine: create_engine(&directory.path().join("engine"), arguments.object_count)?,
            log: open_log(&directory.path().join("log"))?,
            entries: Vec::new(),
            received_bytes: 0,
            synced_bytes: 0,
        };
        evict_files(&log.directory)?;
        measure_copy(name, || {
            if is_in_order { log.read_in_order(&mut receiver) } else { log.read_by_shard(&mut receiver) }?;
            Ok(receiver.received_bytes)
        })?;
        ensure!(compute_digest(&receiver.engine)? == expected_digest, "the rows differ after {name}");
    }
    let receiver = create_engine(&root.path().join("receiver"), arguments.object_count)?;
    evict_files(&root.path().join("sender"))?;
    measure_copy("changed rows", || copy_changed_rows(&sender, first_sequence, &receiver))?;
    ensure!(compute_digest(&receiver)? == expected_digest, "the rows differ after changed rows");
    Ok(())
}
