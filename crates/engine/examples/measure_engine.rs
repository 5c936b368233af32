//! Prints the latency of log syncs and engine writes on one disk: `measure_engine DIRECTORY`.
//!
//! The load is 16,000 rows/s of 260 bytes, logged every 4 ms, with a flush after every 64 MiB of log.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::SmallRng;
use zonemeta_engine::{EngineOptions, SharedScheduler, TieredEngine};
use zonemeta_storage::{Engine, LogOptions, OsFileSystem, SharedLog, WriteBatch, WriteBatchBuilder};

const INTERVAL: Duration = Duration::from_millis(4);

fn generate_batch(random: &mut SmallRng) -> WriteBatch {
    let mut builder = WriteBatchBuilder::default();
    for _ in 0..64 {
        let mut row = [0; 260];
        random.fill(&mut row[..160]);
        builder.put_row(&row[..60], &row[60..]);
    }
    builder.take_batch()
}

fn print_latencies(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: measure_engine DIRECTORY".into());
    };
    let directory = tempfile::tempdir_in(PathBuf::from(directory))?;
    let scheduler = Arc::new(SharedScheduler::default());
    let engine = TieredEngine::open(
        Arc::new(OsFileSystem),
        &directory.path().join("engine"),
        EngineOptions::default(),
    )?;
    let engine = Arc::new(engine.start_threads(&scheduler, 1)?);
    let mut log =
        SharedLog::open(Arc::new(OsFileSystem), directory.path(), LogOptions::default(), &mut |_| Ok(()))?;
    let mut random: SmallRng = rand::make_rng();
    let (mut sync_latencies, mut write_latencies, mut flushes) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..18_000 {
        let (batch, start) = (generate_batch(&mut random), Instant::now());
        let position = log.append(std::slice::from_ref(&batch.0))?;
        let sync_latency = start.elapsed();
        scheduler.update_scheduler(|scheduler, now| scheduler.record_log_sync(now, sync_latency, 0));
        engine.write(&[batch])?;
        write_latencies.push(start.elapsed() - sync_latency);
        sync_latencies.push(sync_latency);
        if position.total_bytes >> 26 > flushes.len() as u64 {
            let engine = engine.clone();
            flushes.push(thread::spawn(move || engine.flush()));
            log.release_before(position.sequence)?;
        }
        thread::sleep(INTERVAL.saturating_sub(start.elapsed()));
    }
    flushes.into_iter().try_for_each(|flush| flush.join().expect("a flush does not panic"))?;
    print_latencies("log sync", sync_latencies);
    print_latencies("engine write of 64 rows", write_latencies);
    Ok(())
}
