//! Keeps the rows that a replica gives up when it learns of splits that it has missed.
//!
//! The node is still a voter of those children, and has their last copy if their other voters are lost. The rows stay
//! until a replica claims their range, or until the map shows that none will. Only a recovery from a lost quorum reads
//! them. They overlap no [claim](crate::RangeClaims), and change only while the claims are locked.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::PositionRange;
use zonemeta_storage::{Engine, KeySpan, StorageResult, WriteBatchBuilder};

use crate::{RangeClaims, ReplicaContext, row_keys};

/// The state of the replica that had a range of old rows.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RowOrigin {
    /// That of its last descriptor with the range. Every later shard in the range has a higher one.
    pub generation: u64,
    pub machine_state: Bytes,
}

/// Disjoint ranges.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OldRows(Vec<(PositionRange, RowOrigin)>);

impl OldRows {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `None` unless the node has all rows of `range`.
    pub fn find_machine_state(&self, range: &PositionRange) -> Option<Bytes> {
        let (_, origin) = self.0.iter().find(|(kept, _)| kept.intersect(range).as_ref() == Some(range))?;
        Some(origin.machine_state.clone())
    }

    pub fn overlaps_range(&self, range: &PositionRange) -> bool {
        self.0.iter().any(|(kept, _)| kept.intersect(range).is_some())
    }

    /// The caller erases or claims the rows of `range` with the same `builder`.
    pub fn remove_range(&mut self, range: &PositionRange, builder: &mut WriteBatchBuilder) {
        let overlapping = Vec::from_iter(self.0.extract_if(.., |(kept, _)| kept.intersect(range).is_some()));
        if overlapping.is_empty() {
            return;
        }
        for (PositionRange { start, end }, origin) in overlapping {
            let parts = [
                PositionRange { start, end: range.start.clone() },
                PositionRange { start: range.end.clone(), end },
            ];
            let parts = parts.into_iter().filter(|part| part.start < part.end);
            self.0.extend(parts.map(|part| (part, origin.clone())));
        }
        self.put_row(builder);
    }

    pub fn iter_spans(&self) -> impl Iterator<Item = KeySpan> {
        self.0.iter().flat_map(|(range, _)| row_keys::iter_position_spans(range))
    }
}

impl RangeClaims {
    /// Durably erases all old rows. Call at the first start after one of 0.2.0, which claims and erases ranges without
    /// removing them from the list. Blocks.
    pub fn discard_old_rows(&self, engine: &dyn Engine) -> StorageResult<()> {
        let (claims, mut old_rows) = (self.lock_ranges(), self.lock_old_rows());
        if old_rows.is_empty() {
            return Ok(());
        }
        tracing::warn!(
            range_count = old_rows.0.len(),
            "erasing the rows of missed splits because release 0.2.0 may have run on this disk; \
             on a full disk, the start blocks until space is freed"
        );
        let mut builder = WriteBatchBuilder::default();
        claims.values().for_each(|claim| old_rows.remove_range(claim, &mut builder));
        old_rows.0.drain(..).for_each(|(range, _)| row_keys::erase_position_rows(&range, &mut builder));
        old_rows.put_row(&mut builder);
        engine.write(&[builder.take_batch()])?;
        engine.flush()
    }
}

impl ReplicaContext {
    /// Keeps the rows of `range` if `origin` says that there are any, and erases them otherwise. The caller
    /// holds the lock of the claims until it has written `builder`, and ends its claim of `range` meanwhile.
    pub(crate) fn release_rows(
        &self,
        range: PositionRange,
        origin: Option<RowOrigin>,
        builder: &mut WriteBatchBuilder,
    ) {
        match origin.filter(|_| range.start < range.end) {
            Some(origin) => {
                let mut old_rows = self.claims.lock_old_rows();
                old_rows.0.push((range, origin));
                old_rows.put_row(builder);
            }
            None => row_keys::erase_position_rows(&range, builder),
        }
    }

    /// Erases the old rows of the shards that have no replica on this node. The others stay even on a full disk: their
    /// shard claims the range as soon as it reaches this node, and until then they may be its last copy. Call periodically.
    pub fn erase_unneeded_old_rows(&self) -> StorageResult<()> {
        let (_claims, mut old_rows) = (self.claims.lock_ranges(), self.claims.lock_old_rows());
        let mut unneeded_ranges = Vec::new();
        for (range, origin) in &old_rows.0 {
            for shard in &self.map.shards[self.map.find_shard_index(&range.start)..] {
                let Some(part) = shard.range.intersect(range) else { break };
                // Up to `origin.generation`, a descriptor precedes the split that left these rows, and possibly this node's addition.
                let is_needed = shard.generation <= origin.generation || shard.has_replica_on(self.node_id);
                unneeded_ranges.extend((!is_needed).then_some(part));
            }
        }
        if unneeded_ranges.is_empty() {
            return Ok(());
        }
        let mut builder = WriteBatchBuilder::default();
        for range in &unneeded_ranges {
            row_keys::erase_position_rows(range, &mut builder);
            old_rows.remove_range(range, &mut builder);
        }
        self.engine.write(&[builder.take_batch()])
    }
}
