//! Writes the fences of `admin recover` to the shared log.

use zonemeta_protocol::RecoveryFences;
use zonemeta_protocol::codec::Tagged;
use zonemeta_replication::LogRecord;
use zonemeta_storage::StorageResult;

use crate::worker::WorkerHandle;

#[derive(Default)]
pub(crate) struct FenceLog {
    logged_count: usize,
    unsynced_write_number: Option<u64>,
}

impl FenceLog {
    /// Call after the worker has applied the node's fences.
    pub fn write_new_fences(&mut self, worker: &mut WorkerHandle) {
        let fence_count = worker.context.recovery.fences.count_fences();
        if std::mem::replace(&mut self.logged_count, fence_count) < fence_count {
            self.write_fences(worker);
            self.unsynced_write_number = Some(worker.context.log_write_number);
            worker.protection.retire_destroyed_arbiters(worker.context);
        }
    }

    /// Call once per checkpoint. That can precede the first tick.
    pub fn write_fences(&self, worker: &mut WorkerHandle) {
        if worker.context.recovery.fences.count_fences() != 0 {
            let fences = RecoveryFences::clone(&worker.context.recovery.fences);
            worker.context.append_log_record(&LogRecord::RecoveryFences(Tagged(fences)));
        }
    }

    /// The log writes up to `synced_number` are durable. Fails if a fence has retired this node's ID.
    pub fn handle_log_synced(&mut self, worker: &WorkerHandle, synced_number: u64) -> StorageResult<()> {
        if self.unsynced_write_number.take_if(|number| *number <= synced_number).is_none() {
            return Ok(());
        }
        worker.node.record_synced_fences(self.logged_count);
        let node_id = worker.context.node_id;
        if !worker.context.recovery.fences.is_retired(node_id) {
            return Ok(());
        }
        let message = format!(
            "id is {node_id}, which `zonemeta admin recover --destroyed-node` has retired. `zonemeta admin salvage` \
             reads its data directory. To use this host again, add it as a new node with an empty one"
        );
        Err(std::io::Error::new(std::io::ErrorKind::InvalidInput, message).into())
    }
}
