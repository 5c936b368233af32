//! Restores the protection from the log and the boot marker, and begins an incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use zonemeta_liveness::{Confirmations, DiskHistory, Incarnation, StoredSuspensions, Suspensions};
use zonemeta_protocol::NodeId;
use zonemeta_storage::StorageResult;

use super::{NodeState, Recorder, RollbackProtection};
use crate::log_record::CompleteVoter;
use crate::rollback::{BootMarker, CoveredReplicas, ReplicaKey, RollbackChecks, ShardsUnderCheck};

/// What the log holds for the protection, from [`crate::LogReplay`].
#[derive(Default)]
pub struct ProtectionRecords {
    pub(crate) suspensions: StoredSuspensions,
    pub(crate) confirmations: Confirmations,
    pub(crate) coverage: CoveredReplicas,
    pub(crate) complete_voters: BTreeSet<CompleteVoter>,
}

pub struct StartParameters<'a> {
    pub node_id: NodeId,
    pub worker_count: usize,
    /// The worker that logs for the whole node. It must get every message of an arbiter.
    pub recorder_index: usize,
    pub records: ProtectionRecords,
    pub marker: Arc<BootMarker>,
    /// The disk's earlier starts.
    pub history: DiskHistory,
    /// The end of the replayed log.
    pub log_sequence: u64,
    /// Of the new incarnation.
    pub nonce: u64,
    /// Selects the replicas and standbys on the disk.
    pub has_replica: &'a dyn Fn(ReplicaKey) -> bool,
}

impl RollbackProtection {
    /// Blocks. `record_start` must make the new incarnation durable, and return the history that ends with it. Returns each
    /// worker's protection, with the value for its [`crate::ReplicaContext::rollback`].
    pub fn start(
        parameters: StartParameters,
        record_start: impl FnOnce() -> StorageResult<DiskHistory>,
    ) -> StorageResult<Vec<(RollbackProtection, RollbackChecks)>> {
        let StartParameters { node_id, worker_count, records, marker, nonce, .. } = parameters;
        marker.prepare_start(&parameters.history, parameters.log_sequence, nonce, parameters.has_replica);
        let history = record_start()?;
        let incarnation =
            history.get_latest_start().expect("the history has the new incarnation").incarnation;
        assert_eq!(
            incarnation.nonce, nonce,
            "the disk has recorded another incarnation than the boot marker"
        );
        marker.complete_start(&history);

        let mut suspensions = Suspensions::new(node_id, nonce, worker_count, records.suspensions);
        suspensions.restore_incarnations(history, records.confirmations);
        let (view, coverage) = (suspensions.build_view(), Arc::new(records.coverage));
        let shards = Arc::new(ShardsUnderCheck::new(records.complete_voters));
        let node = Arc::new(Mutex::new(NodeState {
            suspensions,
            contact_counts: BTreeMap::new(),
            durable_restarts: Arc::default(),
        }));
        let create_worker = |worker_index| {
            let protection = RollbackProtection {
                worker_index,
                incarnation,
                node: node.clone(),
                recorder: (worker_index == parameters.recorder_index).then(Recorder::default),
                senders: Vec::new(),
                synced_write_number: 0,
                covering_keys: Vec::new(),
                coverage_write_number: 0,
                marker_update: None,
                messages: Vec::new(),
                announcer: Default::default(),
            };
            (
                protection,
                RollbackChecks::new(nonce, view.clone(), marker.clone(), shards.clone(), coverage.clone()),
            )
        };
        Ok((0..worker_count).map(create_worker).collect())
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }
}
