//! Damaged rows in the survivor of a recovery. No other voter has them, and they keep every snapshot from completing.
//!
//! The replica reads all its rows, and reports the damage. A second recovery then erases those rows, in an era in which no
//! voter has a part of an earlier snapshot.

use zonemeta_protocol::{ERA_SHIFT, RecoveryOrder, ReplicaInspection, ShardId};
use zonemeta_storage::{KeySpan, StorageResult, WriteBatchBuilder, intersect_spans};

use super::Replica;
use crate::{ReplicaContext, row_keys};

/// With the longest keys, they take about half a megabyte of a message.
const MAX_REPORTED_SPAN_COUNT: usize = 256;
/// The worker reads the intact rows of the erased spans, and rewrites them in one batch.
const MAX_REWRITTEN_BYTES: usize = 32 << 20;

impl Replica {
    /// Whether this replica is a survivor whose recovered shard has committed nothing yet.
    fn is_only_copy(&self) -> bool {
        let era = self.header.descriptor.get_era();
        era > 0
            && self.data.is_complete()
            && self.applied.entry.term == era << ERA_SHIFT
            && self.header.membership.members[0].id == self.header.replica_id
    }

    fn list_damaged_spans(&self, context: &ReplicaContext) -> Vec<KeySpan> {
        let (damaged_spans, own_spans) =
            (context.engine.list_damaged_spans(), row_keys::list_spans(&self.header.descriptor));
        own_spans
            .iter()
            .flat_map(|own| damaged_spans.iter().filter_map(move |span| intersect_spans(span, own)))
            .collect()
    }

    /// Call while the replica has damaged rows. A snapshot finds only the first damaged block, and a scan finds all.
    pub(super) fn scan_only_copy(&mut self, context: &mut ReplicaContext) {
        if self.is_only_copy()
            && self.verification.take_if(|digest| digest.damaged_range_count == 0).is_some()
        {
            self.start_scan(context, None);
        }
    }

    /// Like [`Replica::inspect_replica`], with the fields about damage.
    pub(super) fn inspect_with_damage(&self, context: &ReplicaContext) -> ReplicaInspection {
        let mut damaged_spans = self.list_damaged_spans(context);
        damaged_spans.truncate(MAX_REPORTED_SPAN_COUNT);
        let is_scanned = self.verification.is_some_and(|digest| digest.damaged_range_count > 0);
        let is_blocked_by_damage = self.is_only_copy() && is_scanned && !damaged_spans.is_empty();
        let last_applicable_entry = self.find_last_applicable_entry();
        ReplicaInspection {
            damaged_spans,
            is_blocked_by_damage,
            last_applicable_entry,
            ..self.inspect_replica(context)
        }
    }

    /// Keeps the rows of the erased spans that a lookup can still read. `order` is untrusted input.
    pub fn erase_damaged_rows(
        &self,
        context: &ReplicaContext,
        order: &RecoveryOrder,
        builder: &mut WriteBatchBuilder,
    ) -> StorageResult<()> {
        for damaged in
            self.list_damaged_spans(context).iter().filter(|_| order.shard_id != ShardId::CONTROLLER)
        {
            for span in order.erased_spans.iter().filter_map(|erased| intersect_spans(erased, damaged)) {
                let max_bytes = MAX_REWRITTEN_BYTES.saturating_sub(builder.get_size_bytes());
                let intact_rows = context.engine.list_intact_rows(&span, max_bytes)?;
                tracing::warn!(
                    shard_id = order.shard_id.0,
                    ?span,
                    intact_row_count = intact_rows.len(),
                    "erasing damaged rows that no replica has"
                );
                builder.delete_range(&span.0, &span.1);
                intact_rows.iter().for_each(|(key, value)| builder.put_row(key, value));
            }
        }
        Ok(())
    }
}
