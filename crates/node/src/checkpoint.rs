//! A worker's progress in the shared log, and the checkpoints that let the log be released.
//!
//! A checkpoint restates every replica in the log and flushes the engine. Once both are durable, the worker
//! needs no earlier log record, however idle or busy each shard is.
//!
//! Restated entries count toward neither the next checkpoint nor write pressure. Otherwise a large unapplied backlog
//! would cause checkpoints without end, and followers would keep dropping the appends that commit it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use zonemeta_protocol::ShardId;
use zonemeta_storage::LogPosition;

use crate::NodeSettings;

/// Shared by the workers of a node.
#[derive(Default)]
pub(crate) struct CheckpointCounters {
    /// What checkpoints have added to the log.
    restated_bytes: AtomicU64,
    /// The highest `new_bytes` of any worker.
    new_bytes: AtomicU64,
    /// The size of all workers' log writes in progress.
    unsynced_bytes: AtomicU64,
    /// The highest `checkpoint_count` of any worker.
    checkpoint_count: AtomicU64,
    /// Whether the entries that standbys keep out of checkpoints take as much of the disk as they may.
    pub are_archives_full: AtomicBool,
}

struct Checkpoint {
    /// [`LogProgress::new_bytes`] when the checkpoint began.
    new_bytes: u64,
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
    /// The size of the log, without what checkpoints have restated since the start.
    new_bytes: u64,
    shared: Arc<CheckpointCounters>,
    max_replay_bytes: u64,
    synced_number: u64,
    /// The number and the size of each write in progress.
    unsynced_writes: VecDeque<(u64, u64)>,
    checkpoint_bytes: u64,
    /// All workers count the whole log's bytes, so their checkpoints share one engine flush.
    checkpoint_count: u64,
    checkpoint: Option<Checkpoint>,
    /// `new_bytes` when the latest durable checkpoint began.
    released_bytes: u64,
}

impl LogProgress {
    pub fn new(
        position: LogPosition,
        settings: &NodeSettings,
        shared: Arc<CheckpointCounters>,
    ) -> LogProgress {
        LogProgress {
            position,
            new_bytes: position.total_bytes,
            shared,
            max_replay_bytes: settings.compute_max_replay_bytes(),
            synced_number: 0,
            unsynced_writes: VecDeque::new(),
            checkpoint_bytes: settings.checkpoint_bytes,
            checkpoint_count: 0,
            checkpoint: None,
            released_bytes: 0,
        }
    }

    pub fn get_sequence(&self) -> u64 {
        self.position.sequence
    }

    /// Another worker has seen that the log is durable up to `sequence`.
    pub fn raise_sequence(&mut self, sequence: u64) {
        self.position.sequence = self.position.sequence.max(sequence);
    }

    pub fn record_submission(&mut self, write_number: u64, size_bytes: u64) {
        self.unsynced_writes.push_back((write_number, size_bytes));
        self.shared.unsynced_bytes.fetch_add(size_bytes, Ordering::Relaxed);
    }

    pub fn record_sync(&mut self, write_number: u64, position: LogPosition) {
        self.synced_number = write_number;
        self.position = LogPosition { sequence: position.sequence.max(self.position.sequence), ..position };
        // A restatement is counted before it is synced.
        let new_bytes =
            position.total_bytes.saturating_sub(self.shared.restated_bytes.load(Ordering::Relaxed));
        self.new_bytes = self.new_bytes.max(new_bytes);
        self.shared.new_bytes.fetch_max(new_bytes, Ordering::Relaxed);
        while let Some((_, size_bytes)) =
            self.unsynced_writes.pop_front_if(|(number, _)| *number <= write_number)
        {
            self.shared.unsynced_bytes.fetch_sub(size_bytes, Ordering::Release);
        }
    }

    pub fn record_restatement(&self, size_bytes: usize) {
        self.shared.restated_bytes.fetch_add(size_bytes as u64, Ordering::Relaxed);
    }

    /// Returns `new_bytes` as it will be once the writes that any worker has submitted are synced.
    pub fn sum_submitted_bytes(&self) -> u64 {
        let unsynced_bytes = self.shared.unsynced_bytes.load(Ordering::Acquire);
        unsynced_bytes + self.new_bytes.max(self.shared.new_bytes.load(Ordering::Relaxed))
    }

    /// Returns the part of [`LogProgress::sum_submitted_bytes`] that the engine has flushed.
    pub fn get_flushed_bytes(&self) -> u64 {
        self.released_bytes
    }

    /// Whether another worker has begun a checkpoint, of which this one learns only from a log write of its own.
    /// `write_number` is that of its next write.
    pub fn needs_position(&self, write_number: u64) -> bool {
        write_number == self.synced_number + 1
            && self.new_bytes / self.checkpoint_bytes < self.shared.checkpoint_count.load(Ordering::Relaxed)
    }

    /// Returns whether a checkpoint was due.
    pub fn begin_checkpoint(&mut self, shard_ids: impl Iterator<Item = ShardId>) -> bool {
        let checkpoint_count = self.new_bytes / self.checkpoint_bytes;
        if self.checkpoint.is_some() || checkpoint_count == self.checkpoint_count {
            return false;
        }
        self.checkpoint_count = checkpoint_count;
        self.shared.checkpoint_count.fetch_max(checkpoint_count, Ordering::Relaxed);
        self.checkpoint = Some(Checkpoint {
            new_bytes: self.new_bytes,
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
        self.released_bytes = checkpoint.new_bytes;
        Some(checkpoint.sequence)
    }

    /// Returns a write pressure that bounds the replay at a restart when flushes are slow: 0 up to 2 times
    /// `checkpoint_bytes` of unreleased log, and 1 at 3 times. A flush at the rate of the log ends below 2 times.
    pub fn compute_replay_pressure(&self) -> f64 {
        (3.0 * (self.new_bytes - self.released_bytes) as f64 / self.max_replay_bytes as f64 - 2.0).max(0.0)
    }
}
