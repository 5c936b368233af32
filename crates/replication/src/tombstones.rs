//! The replicas that a node has erased. One that returned empty could vote twice in a term, or for a stale log.

use std::collections::BTreeMap;
use std::sync::Mutex;

use zonemeta_protocol::ShardId;
use zonemeta_storage::{Engine, StorageResult};

use crate::{ReplicaId, replica_rows};

/// The highest erased ID of each shard. The workers of a node share it.
#[derive(Default)]
pub struct ReplicaTombstones(Mutex<BTreeMap<ShardId, ReplicaId>>);

impl ReplicaTombstones {
    /// Blocks.
    pub fn load(engine: &dyn Engine) -> StorageResult<ReplicaTombstones> {
        Ok(ReplicaTombstones(Mutex::new(replica_rows::load_tombstones(engine)?.into_iter().collect())))
    }

    pub fn find_removed_id(&self, shard_id: ShardId) -> Option<ReplicaId> {
        self.0.lock().expect("a panic aborts the process").get(&shard_id).copied()
    }

    pub(crate) fn list_removed_ids(&self) -> BTreeMap<ShardId, ReplicaId> {
        self.0.lock().expect("a panic aborts the process").clone()
    }

    pub fn is_removed(&self, shard_id: ShardId, replica_id: ReplicaId) -> bool {
        self.find_removed_id(shard_id) >= Some(replica_id)
    }

    pub(crate) fn record_removal(&self, shard_id: ShardId, replica_id: ReplicaId) {
        self.0.lock().expect("a panic aborts the process").insert(shard_id, replica_id);
    }
}
