//! Reacts to damaged blocks of the engine: fails the work that read them, and has the replicas repair their rows.

use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, ShardId};
use zonemeta_storage::StorageResult;

use super::Worker;

/// How soon a worker notices damage that the scrubber, a merge or another worker has found.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct DamageState {
    check_at: MonotonicTime,
    /// Only those that this worker repairs. Another worker may never see them.
    pub span_count: usize,
    /// Those of them that no voter has.
    pub lost_span_count: usize,
    /// How often `span_count` has become positive.
    pub incident_count: u64,
}

impl Worker {
    pub(super) fn tick_damage(&mut self) -> StorageResult<()> {
        let is_due = self.damage.span_count > 0 || self.damage.check_at <= self.context.now.monotonic;
        if is_due { self.repair_damaged_spans() } else { Ok(()) }
    }

    fn repair_damaged_spans(&mut self) -> StorageResult<()> {
        self.damage.check_at = self.context.now.monotonic + CHECK_INTERVAL;
        let spans = self.context.engine.list_damaged_spans();
        if spans.is_empty() && self.damage.span_count == 0 {
            return Ok(());
        }
        let mut span_count = 0;
        for shard in self.shards.values_mut() {
            span_count += shard.replica.repair_rows(&mut self.context, &spans)?;
        }
        self.damage.lost_span_count =
            self.shards.values().map(|shard| shard.replica.count_lost_spans()).sum();
        if self.index == 0 {
            span_count += self.context.erase_unclaimed_spans(spans)?;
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
