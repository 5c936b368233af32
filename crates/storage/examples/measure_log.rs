//! Prints the latency and disk traffic of log appends: `measure_log DIRECTORY`.
//!
//! `DIRECTORY` should be the only active one on its block device, whose counters include journal commits.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use zonemeta_storage::{FileSystem, LogOptions, OsFileSystem, SharedLog};

const APPEND_COUNT: usize = 2_000;

/// Returns the device's completed writes and written bytes.
fn read_device_counters(directory: &Path) -> Result<(f64, f64), Box<dyn Error>> {
    let device = rustix::fs::stat(directory)?.st_dev;
    let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    let text = std::fs::read_to_string(path)?;
    let fields: Vec<f64> = text.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    Ok((fields[4], fields[6] * 512.0))
}

fn measure_appends(
    log: &mut SharedLog,
    directory: &Path,
    size_bytes: usize,
) -> Result<String, Box<dyn Error>> {
    let records = [vec![1; size_bytes].into()];
    let before = read_device_counters(directory)?;
    let mut latencies = Vec::new();
    for _ in 0..APPEND_COUNT {
        let start = Instant::now();
        log.append(&records)?;
        latencies.push(start.elapsed());
    }
    let after = read_device_counters(directory)?;
    latencies.sort();
    Ok(format!(
        "{:.2} writes and {:.1} KiB per sync, p50 {:.0?}, p99 {:.0?}",
        (after.0 - before.0) / APPEND_COUNT as f64,
        (after.1 - before.1) / APPEND_COUNT as f64 / 1024.0,
        latencies[APPEND_COUNT / 2],
        latencies[APPEND_COUNT * 99 / 100],
    ))
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(std::env::args().nth(1).ok_or("usage: measure_log DIRECTORY")?);
    let path = directory.join(format!("measure-log-{}", std::process::id()));
    for size_bytes in [1_000, 8_000, 30_000] {
        let mut log = SharedLog::open(Arc::new(OsFileSystem), &path, LogOptions::default(), &mut |_| Ok(()))?;
        println!("{size_bytes} B, new segments: {}", measure_appends(&mut log, &directory, size_bytes)?);
        while log.get_position().total_bytes < 96 << 20 {
            log.append(&[vec![1; 28_000].into()])?;
        }
        // Recovery reads the segments into the page cache.
        let mut log = SharedLog::open(Arc::new(OsFileSystem), &path, LogOptions::default(), &mut |_| Ok(()))?;
        log.release_before(u64::MAX)?;
        while log.append(&[vec![1; 28_000].into()])?.total_bytes < 112 << 20 {}
        println!("{size_bytes} B, recycled segments: {}", measure_appends(&mut log, &directory, size_bytes)?);
        OsFileSystem.remove_directory(&path)?;
    }
    Ok(())
}
