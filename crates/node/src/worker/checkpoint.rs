//! Restates a worker's replicas for a checkpoint, and then flushes the engine.
//!
//! A restatement repeats the replica's unapplied entries. On a saturated disk that doubles the backlog, so it is
//! divided into parts, each of which waits for the sync of the previous one.

use super::Worker;
use crate::effect::JobResult;
use crate::{Effect, Job};

/// A part ends at this fraction of `checkpoint_bytes`, which is 512 KiB by default.
const PART_SIZE_DIVISOR: u64 = 96;
/// Bounds the delay of a checkpoint when syncs are slow.
const MAX_PART_COUNT: usize = 16;

impl Worker {
    /// Call only directly after the shards have advanced.
    pub(super) fn drive_checkpoint(&mut self) {
        if !self.has_unrestated_shard()
            && let Some(sequence) = self.log.finish_checkpoint()
        {
            self.effect_buffer.effects.push(Effect::ReleaseLog { sequence });
        }
        if self.log.needs_position(self.context.log_write_number) && self.context.log_buffer.is_empty() {
            self.protection.write_witnesses(&mut self.context);
        }
        // A replica that is created later states itself.
        let is_first_part = self.log.begin_checkpoint(
            self.shards
                .keys()
                .copied()
                .chain(self.standbys.iter_shard_ids().filter(|id| !self.shards.contains_key(id))),
        );
        let Some(shard_ids) = self.log.begin_checkpoint_part(self.context.log_write_number) else {
            return;
        };
        let part_bytes = (self.node.settings.checkpoint_bytes / PART_SIZE_DIVISOR) as usize;
        let start_offset = self.context.log_buffer.len();
        let end_offset = start_offset + part_bytes;
        let max_remaining_count = shard_ids.len().saturating_sub(
            (self.shards.len() + self.standbys.iter_shard_ids().count()).div_ceil(MAX_PART_COUNT),
        );
        while (shard_ids.len() > max_remaining_count || self.context.log_buffer.len() <= end_offset)
            && let Some(shard_id) = shard_ids.pop()
        {
            self.shards.get(&shard_id).inspect(|shard| shard.replica.write_checkpoint(&mut self.context));
            self.standbys.write_checkpoint(&mut self.context, shard_id);
        }
        if shard_ids.is_empty() {
            let job = Job::new(false, |engine| engine.flush().map(|()| JobResult::CheckpointFlushed));
            self.effect_buffer.effects.push(Effect::Run(job));
        } else if is_first_part {
            // Otherwise the log would grow at the disk's full rate until the last part, and reach the replay limit.
            let job = Job::new(false, |engine| engine.flush().map(|()| JobResult::Done));
            self.effect_buffer.effects.push(Effect::Run(job));
        }
        self.log.record_restatement(self.context.log_buffer.len() - start_offset);
        if is_first_part {
            self.protection.write_checkpoint(&mut self.context);
            self.run_duty(|duties, worker| duties.fence_log.write_fences(worker));
        }
        self.protection.write_witnesses(&mut self.context);
    }
}
