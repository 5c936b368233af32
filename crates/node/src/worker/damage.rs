//! Reacts to damaged blocks of the engine: fails the work that read them, and has the replicas repair their rows.

use std::time::Duration;

use zonemeta_liveness::HEARTBEAT_INTERVAL;
use zonemeta_protocol::{MonotonicTime, ShardId};
use zonemeta_storage::StorageResult;

use super::Worker;

/// How soon a worker notices damage that the scrubber, a merge or another worker has found.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Per worker. Fetched rows pass through the write buffers, and the engine never stalls a write.
const MAX_FETCH_BYTES_PER_SECOND: u64 = 32 << 20;
/// The rate falls as the write pressure approaches this. It is zero where clients' writes stop too.
const MAX_FETCH_PRESSURE: f64 = 0.3;
const MIN_FETCH_SHARE: f64 = 1.0 / 16.0;

#[derive(Default)]
pub(super) struct DamageState {
    check_at: MonotonicTime,
    /// What the replicas may request until the next tick. Negative after a request beyond that.
    credit_bytes: i64,
    first_shard_index: usize,
    /// Whether a replica has migrated here since the latest pass. It may have the state of a repair that has ended.
    pub has_migrated_replica: bool,
    /// Only those that this worker repairs. Another worker may never see them. Repaired spans count as one until
    /// they are durable, because the end of a repair tells operators and peers that this node has those rows.
    pub span_count: usize,
    /// Those of them that no voter has.
    pub lost_span_count: usize,
    /// How often `span_count` has become positive.
    pub incident_count: u64,
}

impl Worker {
    pub(super) fn tick_damage(&mut self) -> StorageResult<()> {
        let share = match self.context.write_pressure {
            1.0.. => 0.0,
            pressure => (1.0 - pressure / MAX_FETCH_PRESSURE).clamp(MIN_FETCH_SHARE, 1.0),
        };
        let bytes_per_second = MAX_FETCH_BYTES_PER_SECOND.min(self.context.repair.max_bytes_per_second);
        let bytes_per_second =
            (bytes_per_second as f64 * share).min(self.context.space_limits.get_row_repair_rate() as f64);
        let tick_bytes = (bytes_per_second * HEARTBEAT_INTERVAL.as_secs_f64()) as i64;
        self.damage.credit_bytes = self.damage.credit_bytes.min(0) + tick_bytes;
        let is_due = self.damage.span_count > 0 || self.damage.check_at <= self.context.now.monotonic;
        if is_due { self.repair_damaged_spans() } else { Ok(()) }
    }

    fn repair_damaged_spans(&mut self) -> StorageResult<()> {
        self.damage.check_at = self.context.now.monotonic + CHECK_INTERVAL;
        let spans = self.context.engine.list_damaged_spans();
        let has_migrated_replica = std::mem::take(&mut self.damage.has_migrated_replica);
        if spans.is_empty() && self.damage.span_count == 0 && !has_migrated_replica {
            return Ok(());
        }
        let mut span_count = 0;
        let mut shards = Vec::from_iter(&mut self.shards);
        // The credit may not suffice for all, so they take turns at being first.
        self.damage.first_shard_index = (self.damage.first_shard_index + 1) % shards.len().max(1);
        shards.rotate_left(self.damage.first_shard_index);
        for (&shard_id, shard) in shards {
            let part_count =
                shard.replica.repair_rows(&mut self.context, &spans, &mut self.damage.credit_bytes)?;
            // An idle leader needs its tick to transfer the shard.
            self.active_shards.extend((part_count > 0 && shard.is_leader()).then_some(shard_id));
            span_count += part_count;
        }
        self.damage.lost_span_count =
            self.shards.values().map(|shard| shard.replica.count_lost_spans()).sum();
        self.report_damage();
        span_count +=
            self.run_duty(|duties, worker| duties.erase_damaged_rows(worker, spans)).unwrap_or(Ok(0))?;
        if span_count < self.damage.span_count
            && span_count == self.damage.lost_span_count
            && self.context.engine.has_unflushed_repair()
        {
            span_count += 1;
        }
        match (std::mem::replace(&mut self.damage.span_count, span_count), span_count) {
            (0, 1..) => {
                self.damage.incident_count += 1;
                tracing::error!(span_count, "the disk has damaged blocks; repairing their rows");
            }
            (1.., 0) => tracing::info!("the damaged rows are repaired"),
            _ => {}
        }
        Ok(())
    }

    /// A job of the shard has read a damaged block: one of service `service_id`, or else one of the replica.
    pub(super) fn handle_damaged_read(
        &mut self,
        shard_id: ShardId,
        service_id: Option<u64>,
    ) -> StorageResult<()> {
        self.update_shard(shard_id, |shard, context, effect_buffer| match service_id {
            Some(service_id) => shard.restart_service(effect_buffer, service_id),
            None => shard.replica.abort_snapshots(context),
        });
        self.repair_damaged_spans()
    }
}
