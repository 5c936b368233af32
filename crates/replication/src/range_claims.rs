//! Which shard owns each position's rows in a node's engine.
//!
//! Row keys contain no shard ID, and the replicas of a node learn of a split at different times. A replica
//! therefore writes and erases rows only within its *claim*, and no two claims overlap. A claim is the range in the
//! replica's header, and the header is written while the claims are locked, so any prefix of the engine's writes
//! has disjoint ranges too.

mod old_rows;

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use zonemeta_protocol::{Position, PositionRange, ShardId};
use zonemeta_storage::{Engine, KeySpan, StorageResult};

pub(crate) use self::old_rows::{OldRows, RowOrigin};
use crate::replica_rows::load_replicas;
use crate::rollback::ReplicaKey;

/// Shared by the workers of a node. No request takes the lock.
#[derive(Default)]
pub struct RangeClaims {
    ranges: Mutex<BTreeMap<ShardId, PositionRange>>,
    /// Locked after `ranges`.
    old_rows: Mutex<OldRows>,
    /// By standby, the rows of the archived entries that it retains. Locked after `ranges`, and before `old_rows`.
    archives: Mutex<BTreeMap<ReplicaKey, KeySpan>>,
}

impl RangeClaims {
    /// Blocks.
    pub fn load(engine: &dyn Engine) -> StorageResult<RangeClaims> {
        let (replicas, old_rows) = (load_replicas(engine)?, OldRows::load_row(engine)?);
        let descriptors = replicas.into_iter().map(|(header, _)| header.descriptor);
        let ranges = descriptors.map(|descriptor| (descriptor.id, descriptor.range)).collect();
        Ok(RangeClaims {
            ranges: Mutex::new(ranges),
            old_rows: Mutex::new(old_rows),
            archives: Mutex::default(),
        })
    }

    pub(crate) fn lock_ranges(&self) -> MutexGuard<'_, BTreeMap<ShardId, PositionRange>> {
        self.ranges.lock().expect("a panic aborts the process")
    }

    pub(crate) fn lock_old_rows(&self) -> MutexGuard<'_, OldRows> {
        self.old_rows.lock().expect("a panic aborts the process")
    }

    pub(crate) fn lock_archives(&self) -> MutexGuard<'_, BTreeMap<ReplicaKey, KeySpan>> {
        self.archives.lock().expect("a panic aborts the process")
    }

    pub fn has_old_rows(&self) -> bool {
        !self.lock_old_rows().is_empty()
    }

    pub fn list_starts(&self) -> Vec<(ShardId, Position)> {
        self.lock_ranges().iter().map(|(&shard_id, range)| (shard_id, range.start.clone())).collect()
    }

    /// True from the moment that a split creates the shard, before its worker has it.
    pub fn has_claim(&self, shard_id: ShardId) -> bool {
        self.lock_ranges().contains_key(&shard_id)
    }

    pub fn is_claimed(&self, position: &Position) -> bool {
        self.lock_ranges().values().any(|range| range.contains(position))
    }
}
