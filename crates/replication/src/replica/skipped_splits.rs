//! Gives a replica the smaller range of a snapshot that follows splits which it has missed.
//!
//! The rows that it gives up go to the children that the offer names, so that each needs only the rows that have
//! changed. Like any replica that a message creates, such a child has no entry, and votes once it is flushed. The
//! other rows become [old rows](crate::range_claims::OldRows).

use zonemeta_protocol::PositionRange;
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use super::{ChildReplica, Replica};
use crate::replica_rows::{AppliedState, ReplicaHeader};
use crate::snapshot::SnapshotOffer;
use crate::{LogRecord, ReplicaContext};

impl Replica {
    pub(super) fn skip_splits(
        &mut self,
        context: &mut ReplicaContext,
        offer: &SnapshotOffer,
    ) -> StorageResult<()> {
        let (shard_id, replica_id) = (self.get_shard_id(), self.header.replica_id);
        let mut unassigned = PositionRange {
            start: offer.header.descriptor.range.end.clone(),
            end: self.header.descriptor.range.end.clone(),
        };
        self.suspend_rows();
        let origin = self.find_row_origin();
        self.header.descriptor = offer.header.descriptor.clone();
        self.header.split_entries = offer.header.split_entries.clone();
        let mut builder = WriteBatchBuilder::default();
        self.history.put_row(shard_id, &mut builder);

        let claims = context.claims.clone();
        let mut ranges = claims.lock_ranges();
        ranges.insert(shard_id, self.header.descriptor.range.clone());
        // Each child is below the previous one.
        for child in &offer.children {
            let (child_id, range) = (child.descriptor.id, &child.descriptor.range);
            if unassigned.intersect(range).as_ref() != Some(range)
                || self.history.suspended_state.is_none()
                || ranges.contains_key(&child_id)
                || child.membership.find_member(replica_id).is_none()
                || context.tombstones.is_removed(child_id, replica_id)
            {
                continue;
            }
            let end = std::mem::replace(&mut unassigned.end, range.start.clone());
            context.release_rows(
                PositionRange { start: range.end.clone(), end },
                origin.clone(),
                &mut builder,
            );
            let header = ReplicaHeader { replica_id, is_incomplete: true, ..child.clone() };
            let applied =
                AppliedState { machine_state: self.applied.machine_state.clone(), ..Default::default() };
            header.put_row(&mut builder);
            applied.put_row(child_id, &mut builder);
            self.history.put_row(child_id, &mut builder);
            ranges.insert(child_id, range.clone());
            context
                .children
                .push_back(ChildReplica::new(header, applied, shard_id).with_history(self.history.clone()));
        }
        context.release_rows(unassigned, origin, &mut builder);
        // The worker starts children after a log sync.
        context.append_log_record(&LogRecord::Probe);
        let header_batch = self.publish_header(context);
        context.engine.write(&[header_batch, builder.take_batch()])
    }
}
