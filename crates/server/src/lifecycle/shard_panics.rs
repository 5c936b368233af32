//! Ends a crash loop that replicas cause, so that the node's other shards keep running.
//!
//! A panic in a replica appends its shard and the time to a file in the runtime directory. After repeated panics, the next
//! process quarantines those replicas.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use zonemeta_node::find_running_shard;
use zonemeta_protocol::{MonotonicTime, ShardId};
use zonemeta_transport::read_monotonic_clock;

/// A restart can cure a single panic.
const MIN_PANIC_COUNT: usize = 2;
const PANIC_RETENTION: Duration = Duration::from_secs(600);

/// Records later panics at `path`, and returns the shards to quarantine. Call after `install_handlers`, whose hook aborts.
pub(super) fn track_shard_panics(path: PathBuf) -> BTreeSet<ShardId> {
    let shard_ids = list_crashing_shards(&path, read_monotonic_clock());
    let abort_process = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if let Some(shard_id) = find_running_shard() {
            // The process aborts either way.
            let _ = record_panic(&path, shard_id, read_monotonic_clock());
        }
        abort_process(panic);
    }));
    shard_ids
}

fn record_panic(path: &Path, shard_id: ShardId, now: MonotonicTime) -> io::Result<()> {
    let line = format!("{} {}\n", shard_id.0, now.0);
    File::options().create(true).append(true).open(path)?.write_all(line.as_bytes())
}

fn list_crashing_shards(path: &Path, now: MonotonicTime) -> BTreeSet<ShardId> {
    let parse_recent_panic = |line: &str| {
        let (shard_id, time) = line.split_once(' ')?;
        (now - MonotonicTime(time.parse().ok()?) < PANIC_RETENTION).then_some(ShardId(shard_id.parse().ok()?))
    };
    let text = fs::read_to_string(path).unwrap_or_default();
    let shard_ids = Vec::from_iter(text.lines().filter_map(parse_recent_panic));
    if shard_ids.len() >= MIN_PANIC_COUNT { shard_ids.into_iter().collect() } else { BTreeSet::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quarantine_shards_only_after_repeated_recent_panics() {
        let directory = tempfile::tempdir().unwrap();
        let (path, start) = (directory.path().join("panics"), MonotonicTime(1));
        assert_eq!(list_crashing_shards(&path, start), [].into());
        record_panic(&path, ShardId(7), start).unwrap();
        assert_eq!(list_crashing_shards(&path, start), [].into());
        record_panic(&path, ShardId(7), start).unwrap();
        record_panic(&path, ShardId(9), start).unwrap();
        assert_eq!(list_crashing_shards(&path, start), [ShardId(7), ShardId(9)].into());
        assert_eq!(list_crashing_shards(&path, start + PANIC_RETENTION), [].into());
    }
}
