//! What a worker tells its host, for readiness and metrics.

use zonemeta_protocol::{ShardId, Traffic};
use zonemeta_replication::LeaderHint;
use zonemeta_storage::DiskSpace;

use super::Worker;
use crate::shard::Shard;
use crate::{AdmissionLimit, SlowRequests};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkerStatistics {
    /// Whether the node has passed its startup checks, is registered, hears a peer and is neither hung nor being rebuilt, and the
    /// worker holds all of its voters, without damaged rows that another voter may have.
    pub is_ready: bool,
    /// Whether the node is draining, and the worker leads no shard that another node could take.
    pub is_drained: bool,
    /// Elections won since the start, including transfers.
    pub election_count: u64,
    /// Those of them that a leader ordered.
    pub transfer_count: u64,
    /// Times since the start that a replica began to commit entries before it had its rows.
    pub tail_count: u64,
    /// Shards that the worker has taken from other workers since the start.
    pub migration_count: u64,
    pub leader_count: u64,
    pub replica_count: u64,
    /// Voters that neither hold a lease nor hear from a leader.
    pub leaderless_count: u64,
    /// Shards that the worker leads, with a voter that is down or behind.
    pub under_replicated_count: u64,
    /// On the controller's leader: the shards without a leader that reports. They may have no running voter.
    pub unreported_count: u64,
    /// Only the controller's leader has any.
    pub hold_counts: zonemeta_protocol::HoldCounts,
    /// The longest time for which a lifecycle rule may have had something to expire in a shard that the worker leads.
    pub lifecycle_lag_ms: u64,
    /// The most by which the clock of the lifecycle rules is behind the median in such a shard.
    pub lifecycle_clock_lag_ms: u64,
    /// Of the whole node, since the start.
    pub lifecycle_expiry_count: u64,
    /// Whether the worker's recent reports to the controller are unanswered.
    pub is_controller_silent: bool,
    /// Since the start. The host counts rejections, because it makes some of them itself.
    pub traffic: Traffic,
    /// Since the start, indexed by [`AdmissionLimit`].
    pub rejection_counts: [u64; AdmissionLimit::LABELS.len()],
    /// Only from the worker with the node's duties.
    pub disk_space: Option<DiskSpace>,
    /// The key spans that wait for repair, and how often the worker has found damage.
    pub damaged_span_count: u64,
    pub damage_incident_count: u64,
    /// Replicas that are quarantined, or whose state machine has failed because of a row since the start.
    pub failed_replica_count: u64,
}

impl Worker {
    /// Returns the requests that have reached [`crate::NodeSettings::slow_request_threshold`] since the previous call.
    #[inline]
    pub fn take_slow_requests(&mut self) -> Option<SlowRequests> {
        self.effect_buffer.slow_requests.requests.take()
    }

    /// See [`WorkerStatistics::failed_replica_count`].
    pub fn has_failed_replica(&self) -> bool {
        self.shards.values().any(Shard::has_failed)
    }

    pub fn get_statistics(&self) -> WorkerStatistics {
        let count_shards = |is_counted: &dyn Fn(&Shard) -> bool| {
            self.shards.values().filter(|shard| is_counted(shard)).count() as u64
        };
        let controller =
            self.shards.get(&ShardId::CONTROLLER).filter(|shard| shard.is_serving(&self.context));
        WorkerStatistics {
            is_ready: self.context.view.is_started
                && !self.is_isolated()
                && !self.context.view.is_stalled
                && !self.context.view.is_draining
                && self.context.map.find_node(self.context.node_id).is_some()
                && self.readiness.has_all_voters
                && self.damage.span_count == self.damage.lost_span_count
                && !self.node.rebuild.is_running(),
            is_drained: self.is_drained(),
            election_count: self.context.election_count,
            tail_count: self.context.tail_count,
            transfer_count: self.context.transfer_count,
            migration_count: self.migrations.received_count,
            leader_count: count_shards(&|shard| shard.is_serving(&self.context)),
            replica_count: self.shards.len() as u64,
            leaderless_count: count_shards(&|shard| {
                !(shard.is_leader() && shard.replica.is_serving(&self.context, self.context.now.monotonic))
                    && shard.replica.is_voter()
                    && !matches!(shard.replica.get_leader_hint(&self.context), LeaderHint::Known(_))
            }),
            under_replicated_count: count_shards(&|shard| {
                shard.is_leader() && !shard.replica.are_voters_caught_up(&self.context)
            }),
            unreported_count: controller.map_or(0, Shard::get_unreported_count) as u64,
            hold_counts: controller.map(Shard::count_holds).unwrap_or_default(),
            lifecycle_lag_ms: self
                .shards
                .values()
                .map(|shard| shard.get_lifecycle_lag().due_ms)
                .max()
                .unwrap_or(0),
            lifecycle_clock_lag_ms: self
                .shards
                .values()
                .map(|shard| shard.get_lifecycle_lag().clock_ms)
                .max()
                .unwrap_or(0),
            lifecycle_expiry_count: self.node.lifecycle_pacer.get_expiry_count(),
            is_controller_silent: self.is_controller_silent(),
            traffic: self.effect_buffer.traffic,
            rejection_counts: self.effect_buffer.rejection_counts,
            damaged_span_count: self.damage.span_count as u64,
            damage_incident_count: self.damage.incident_count,
            failed_replica_count: count_shards(&Shard::has_failed),
            disk_space: self.duties.as_ref().and_then(|duties| duties.space.find_measurement()),
        }
    }
}
