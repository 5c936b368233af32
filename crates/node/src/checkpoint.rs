//! A worker's progress in the shared log, and the checkpoints that let the log be released.
//!
//! A checkpoint restates every replica in the log and flushes the engine. Once both are durable, the worker
//! needs no earlier log record, however idle or busy each shard is.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, ShardId};
use zonemeta_storage::LogPosition;

/// A disk is slow after this many consecutive syncs above the threshold, so that one stall moves no leader.
const SLOW_SYNC_COUNT: u32 = 3;
/// Above the 100 ms for which a saturated throttle can hold a small batch.
const SLOW_SYNC_THRESHOLD: Duration = Duration::from_millis(150);
/// A large batch has this threshold instead, because overload makes it slow on a healthy disk too.
const SLOW_LARGE_SYNC_THRESHOLD: Duration = Duration::from_millis(500);
/// A disk stays slow for this long afterwards, so that an intermittent fault moves its leaders once.
const SLOW_DISK_PENALTY: Duration = Duration::from_secs(10);
/// The latency of a batch up to this size does not depend on the disk's bandwidth.
const SMALL_BATCH_BYTES: u64 = 64 << 10;
/// Less than this replays in a moment, however small `checkpoint_bytes` is.
const MIN_REPLAY_UNIT_BYTES: u64 = 8 << 20;

struct Checkpoint {
    /// The size of the log when the checkpoint began.
    total_bytes: u64,
    /// The replicas that are not restated yet.
    remaining_shard_ids: Vec<ShardId>,
    /// The log write of the latest part, or `None` before the first.
    write_number: Option<u64>,
    /// No later than the sequence at which the first part is synced.
    sequence: u64,
    is_flushed: bool,
}

pub(crate) struct LogProgress {
    position: LogPosition,
    /// The number and submission time of each write that is not synced yet.
    unsynced: VecDeque<(u64, MonotonicTime)>,
    synced_number: u64,
    submitted_at: MonotonicTime,
    sync_latency: Duration,
    base_latency: Duration,
    slow_sync_count: u32,
    slow_until: MonotonicTime,
    checkpoint_bytes: u64,
    /// All workers count the whole log's bytes, so their checkpoints share one engine flush.
    checkpoint_count: u64,
    checkpoint: Option<Checkpoint>,
    /// The size of the log when the latest durable checkpoint began.
    released_bytes: u64,
}

impl LogProgress {
    pub fn new(position: LogPosition, checkpoint_bytes: u64) -> LogProgress {
        LogProgress {
            position,
            unsynced: VecDeque::new(),
            synced_number: 0,
            submitted_at: MonotonicTime::default(),
            sync_latency: Duration::ZERO,
            base_latency: Duration::ZERO,
            slow_sync_count: 0,
            slow_until: MonotonicTime::default(),
            checkpoint_bytes,
            checkpoint_count: 0,
            checkpoint: None,
            released_bytes: 0,
        }
    }

    pub fn get_sequence(&self) -> u64 {
        self.position.sequence
    }

    pub fn get_submission_time(&self) -> MonotonicTime {
        self.submitted_at
    }

    pub fn find_oldest_unsynced_time(&self) -> Option<MonotonicTime> {
        self.unsynced.front().map(|&(_, submitted_at)| submitted_at)
    }

    /// Includes the age of a write in progress, so a disk that has just become slow shows at once.
    pub fn estimate_sync_latency(&self, now: MonotonicTime) -> Duration {
        self.find_oldest_unsynced_time().map_or(Duration::ZERO, |since| now - since).max(self.sync_latency)
    }

    /// Returns the part of the sync latency that is not due to the size of the batches. A saturated disk has large
    /// batches, whereas a disk whose syncs become slow shows it on a small one first.
    pub fn get_base_latency(&self) -> Duration {
        self.base_latency
    }

    pub fn is_disk_slow(&self, now: MonotonicTime) -> bool {
        now < self.slow_until
    }

    pub fn record_submission(&mut self, now: MonotonicTime, write_number: u64) {
        self.unsynced.push_back((write_number, now));
        self.submitted_at = now;
    }

    pub fn record_sync(
        &mut self,
        now: MonotonicTime,
        write_number: u64,
        position: LogPosition,
        latency: Duration,
    ) {
        if let Some(submitted_at) = self.find_oldest_unsynced_time() {
            // The estimate rises at once and decays by half per sync.
            self.sync_latency = (now - submitted_at).max(self.sync_latency / 2);
        }
        let is_small_batch = position.total_bytes - self.position.total_bytes <= SMALL_BATCH_BYTES;
        self.base_latency = if is_small_batch { latency } else { self.base_latency.min(latency) };
        // The time since the submission includes the worker's own backlog, which is no fault of the disk.
        let is_slow = self.base_latency > SLOW_SYNC_THRESHOLD || latency > SLOW_LARGE_SYNC_THRESHOLD;
        self.slow_sync_count = if is_slow { self.slow_sync_count + 1 } else { 0 };
        if self.slow_sync_count >= SLOW_SYNC_COUNT {
            self.slow_until = now + SLOW_DISK_PENALTY;
        }
        while self.unsynced.pop_front_if(|&mut (number, _)| number <= write_number).is_some() {}
        self.synced_number = write_number;
        self.position = position;
    }

    /// Returns whether a checkpoint was due.
    pub fn begin_checkpoint(&mut self, shard_ids: impl Iterator<Item = ShardId>) -> bool {
        let checkpoint_count = self.position.total_bytes / self.checkpoint_bytes;
        if self.checkpoint.is_some() || checkpoint_count == self.checkpoint_count {
            return false;
        }
        self.checkpoint_count = checkpoint_count;
        self.checkpoint = Some(Checkpoint {
            total_bytes: self.position.total_bytes,
            remaining_shard_ids: shard_ids.collect(),
            write_number: None,
            sequence: self.position.sequence + 1,
            is_flushed: false,
        });
        true
    }

    /// Returns the replicas that remain to be restated, if a part is due. It must go into write `write_number`.
    pub fn begin_checkpoint_part(&mut self, write_number: u64) -> Option<&mut Vec<ShardId>> {
        let checkpoint = self.checkpoint.as_mut()?;
        let is_due = checkpoint
            .write_number
            .is_none_or(|number| number <= self.synced_number && !checkpoint.remaining_shard_ids.is_empty());
        is_due.then(|| {
            checkpoint.write_number = Some(write_number);
            &mut checkpoint.remaining_shard_ids
        })
    }

    pub fn record_flush(&mut self) {
        self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.is_flushed = true);
    }

    /// Returns the lowest sequence that the worker needs, if a checkpoint has just become durable.
    pub fn finish_checkpoint(&mut self) -> Option<u64> {
        let is_durable = |checkpoint: &mut Checkpoint| {
            checkpoint.is_flushed && checkpoint.write_number <= Some(self.synced_number)
        };
        let checkpoint = self.checkpoint.take_if(is_durable)?;
        self.released_bytes = checkpoint.total_bytes;
        Some(checkpoint.sequence)
    }

    /// Returns a write pressure that bounds the replay at a restart when flushes are slow: 0 up to 1.5 times
    /// `checkpoint_bytes` of unreleased log, and 1 at 2.5 times.
    pub fn compute_replay_pressure(&self) -> f64 {
        let unit_bytes = self.checkpoint_bytes.max(MIN_REPLAY_UNIT_BYTES);
        ((self.position.total_bytes - self.released_bytes) as f64 / unit_bytes as f64 - 1.5).max(0.0)
    }
}
