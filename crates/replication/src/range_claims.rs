//! Which shard owns each position's rows in a node's engine.
//!
//! Row keys contain no shard ID, and the replicas of a node learn of a split at different times. A replica
//! therefore writes and erases rows only within its *claim*, and no two claims overlap. A claim is the range in the
//! replica's header, and the header is written while the claims are locked, so any prefix of the engine's writes
//! has disjoint ranges too.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use zonemeta_protocol::{Position, PositionRange, ShardId};
use zonemeta_storage::{Engine, StorageError, StorageResult};

use crate::replica_rows::load_replicas;

/// Shared by the workers of a node. No request takes the lock.
#[derive(Default)]
pub struct RangeClaims(Mutex<BTreeMap<ShardId, PositionRange>>);

impl RangeClaims {
    /// Blocks. Damage to the replicas' own rows is corruption here, because no peer has them.
    pub fn load(engine: &dyn Engine) -> StorageResult<RangeClaims> {
        let replicas = load_replicas(engine).map_err(|error| match error {
            StorageError::DamagedRows(block) => {
                StorageError::Corruption(format!("{block} holds replica headers"))
            }
            error => error,
        });
        let descriptors = replicas?.into_iter().map(|(header, _)| header.descriptor);
        Ok(RangeClaims(Mutex::new(descriptors.map(|descriptor| (descriptor.id, descriptor.range)).collect())))
    }

    pub(crate) fn lock_ranges(&self) -> MutexGuard<'_, BTreeMap<ShardId, PositionRange>> {
        self.0.lock().expect("a panic aborts the process")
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

    /// Call after the engine write that erases the shard's rows and its header.
    pub(crate) fn release_range(&self, shard_id: ShardId) {
        self.lock_ranges().remove(&shard_id);
    }
}
