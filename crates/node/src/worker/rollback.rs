//! Runs the node's link suspensions and the rollback checks of the worker's replicas. Worker 0 stores the suspensions and
//! exchanges the messages with arbiters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::MutexGuard;

use zonemeta_liveness::{
    ArbitrationMessage, KEEPALIVE_INTERVAL, StoredSuspensions, SuspensionKey, Suspensions,
};
use zonemeta_protocol::{
    Feature, MonotonicTime, NodeId, Rejection, ReplicaStatus, Reply, ShardDescriptor, ShardId,
};
use zonemeta_replication::{LogRecord, MarkerUpdate};

use super::{NodeContext, Worker};
use crate::{Effect, PeerFrame};

#[derive(Default)]
pub(super) struct SuspensionLog {
    /// `None` until this process has written it.
    state: Option<StoredSuspensions>,
    unsynced_write_number: Option<u64>,
    synced_write_number: u64,
    /// The suspensions that cover the worker's replicas once write `coverage_write_number` is synced.
    covering_keys: Vec<SuspensionKey>,
    coverage_write_number: u64,
    /// For the boot marker, once the write with this number is synced.
    marker_update: Option<(u64, MarkerUpdate)>,
}

impl NodeContext {
    pub fn lock_suspensions(&self) -> MutexGuard<'_, Suspensions> {
        self.suspensions.lock().expect("a panic aborts the process")
    }

    fn lock_contact_counts(&self) -> MutexGuard<'_, BTreeMap<NodeId, u64>> {
        self.contact_counts.lock().expect("a panic aborts the process")
    }

    fn record_contact(&self, suspensions: &mut Suspensions, now: MonotonicTime, node_id: NodeId, nonce: u64) {
        suspensions.record_contact(now, node_id, nonce);
        *self.lock_contact_counts().entry(node_id).or_default() += 1;
    }
}

impl Worker {
    /// Call before the report to liveness takes `senders`, directly after the shards have advanced.
    pub(super) fn tick_rollback_checks(&mut self) {
        let now = self.context.now.monotonic;
        let mut suspensions = self.node.lock_suspensions();
        for (id, sender) in
            self.senders.iter().filter(|(id, _)| !self.context.view.get_peer_health(now, *id).is_down())
        {
            self.node.record_contact(&mut suspensions, now, *id, sender.incarnation.nonce);
        }
        let log = &mut self.suspension_log;
        if log.coverage_write_number <= log.synced_write_number {
            log.covering_keys.drain(..).for_each(|key| suspensions.record_coverage(self.index, key));
        }
        if self.has_transferred_roles() {
            suspensions.record_drain(now, &self.context.view, self.index);
        }
        for suspension in self.context.rollback.iter_unconfirmed_suspensions() {
            if self.context.view.find_live_peer(suspension.key.node_id).is_none() {
                suspensions.request_confirmation(now, suspension);
            }
        }
        drop(suspensions);
        self.update_suspensions();
        self.write_coverage();
        self.prepare_marker_update();
        self.shards.values().for_each(|shard| shard.replica.discard_stale_bound(&mut self.context));
        if self.context.view.is_started {
            for shard_id in self.context.rollback.list_shards_under_check() {
                self.advance_rollback_check(shard_id);
            }
        }
    }

    fn write_coverage(&mut self) {
        let keys =
            self.context.record_coverage(self.shards.values().map(|shard| &shard.replica), &self.standbys);
        if self.suspension_log.covering_keys.is_empty() {
            self.suspension_log.covering_keys = keys;
            self.suspension_log.coverage_write_number = self.get_latest_write_number();
        }
    }

    fn get_latest_write_number(&self) -> u64 {
        self.context.log_write_number - u64::from(self.context.log_buffer.is_empty())
    }

    fn prepare_marker_update(&mut self) {
        if self.suspension_log.marker_update.is_none() {
            let update = self.context.build_marker_update(self.iter_replicas(), &self.standbys);
            self.suspension_log.marker_update = Some((self.get_latest_write_number(), update));
            self.apply_marker_update();
        }
    }

    fn apply_marker_update(&mut self) {
        let log = &mut self.suspension_log;
        if let Some((_, update)) = log.marker_update.take_if(|(number, _)| *number <= log.synced_write_number)
        {
            self.context.rollback.marker.record_replicas(update);
        }
    }

    fn has_transferred_roles(&self) -> bool {
        self.context.view.is_draining
            && !self.shards.values().any(|shard| shard.replica.has_transfer_target(&self.context))
            && !self.iter_replicas().any(|replica| replica.is_awaiting_standbys(&self.context))
            && !self.standbys.is_awaiting_replacement(&self.context)
    }

    pub(super) fn is_drained(&self) -> bool {
        self.context.rollback.suspensions.has_departed && self.has_transferred_roles()
    }

    pub(super) fn advance_rollback_check(&mut self, shard_id: ShardId) {
        self.update_shard(shard_id, |shard, context, _| shard.replica.advance_rollback_check(context));
    }

    /// Repeats the delegations, which may be lost, and forgets the rollback checks of replicas that have left.
    pub(super) fn refresh_rollback_checks(&mut self) {
        self.delegate_states();
        let mut checks = std::mem::take(&mut self.context.rollback);
        checks.retain_replicas(|shard_id, replica_id| match self.shards.get(&shard_id) {
            _ if self.standbys.has_standby(shard_id, replica_id) => true,
            Some(shard) => shard.replica.get_replica_id() <= replica_id,
            None => {
                let mapped = self.context.find_mapped_shard(shard_id);
                mapped.is_none_or(|shard| shard.has_replica_on(self.context.node_id))
            }
        });
        self.context.rollback = checks;
    }

    pub(super) fn handle_arbitration_message(&mut self, from: NodeId, message: ArbitrationMessage) {
        // A hung arbiter falls silent at its next write, so its links must replace it before they need it.
        if message.is_query() && self.context.view.is_stalled
            || message.is_confirmation() && !self.require_fence_answer(from)
        {
            return;
        }
        let (now, mut suspensions) = (self.context.now.monotonic, self.node.lock_suspensions());
        // A node that is no peer sends no replication frame that would end its waiver. Only a peer's nonce is compared.
        if self.context.view.find_peer(from).is_none() {
            self.node.record_contact(&mut suspensions, now, from, 0);
        }
        self.context.rollback.marker.update_starts(|starts| starts.handle_message(now, from, &message));
        suspensions.handle_message(now, from, message);
        drop(suspensions);
        self.update_suspensions();
    }

    /// Changes with each event that ends a waiver of `node_id`: a contact, or this node's restart.
    pub fn get_outage_id(&self, node_id: NodeId) -> u64 {
        let contact_count = self.node.lock_contact_counts().get(&node_id).copied().unwrap_or_default();
        self.node.incarnation.nonce.wrapping_add(contact_count)
    }

    pub(super) fn waive_node(&mut self, node_id: NodeId, outage_id: u64) -> Result<Reply, Rejection> {
        let mut suspensions = self.node.lock_suspensions();
        if outage_id != self.get_outage_id(node_id) {
            return Err(Rejection::InvalidArgument(format!(
                "node_id is {node_id}, which is live or was live during the command, or node {} has restarted; \
                 expected a node that is down",
                self.context.node_id
            )));
        }
        if node_id == self.context.node_id || !suspensions.waive_node(self.context.now.monotonic, node_id) {
            // A new peer has not had the time to answer.
            if self.context.view.find_peer(node_id).is_some_and(|peer| peer.incarnation.is_none()) {
                return Err(Rejection::Overloaded {
                    retry_after_ms: 2 * KEEPALIVE_INTERVAL.as_millis() as u32,
                });
            }
            let message = format!("node_id is {node_id}, which is live; expected a node that is down");
            return Err(Rejection::InvalidArgument(message));
        }
        tracing::warn!(node_id = node_id.0, "an operator has waived the wait for a node");
        Ok(Reply::Done)
    }

    /// Iterates over the arbiters whose revocation a link of this node waits for.
    pub fn iter_awaited_arbiters(&self) -> impl Iterator<Item = NodeId> {
        self.context.rollback.suspensions.links.iter().flat_map(|link| &link.awaited_arbiters).copied()
    }

    /// Returns those `awaited_nodes` of this worker's replica of `shard_id` whose waiver ends a wait.
    pub fn list_waivable_nodes(&self, shard_id: ShardId) -> Vec<NodeId> {
        self.shards
            .get(&shard_id)
            .map_or(Vec::new(), |shard| shard.replica.list_waivable_nodes(&self.context))
    }

    /// Returns a status for each replica that the map gives this worker and that does not exist yet, while a link that it
    /// may need waits for arbiters that are down. No other status names those.
    pub(super) fn list_waiting_replicas(&self) -> Vec<ReplicaStatus> {
        // Without the controller, the map may lack the shard's leader.
        let (context, is_map_stale) = (&self.context, self.is_controller_silent());
        let build_status = |group: &ShardDescriptor| {
            let mut awaited_nodes = BTreeSet::new();
            for link in &context.rollback.suspensions.links {
                let is_needed = is_map_stale || group.has_replica_on(link.suspension.key.peer_id);
                awaited_nodes.extend(link.awaited_arbiters.iter().filter(|&&id| {
                    context.view.find_live_peer(id).is_none()
                        && (is_needed || context.map.find_node(id).is_none())
                }));
            }
            (!awaited_nodes.is_empty()).then(|| ReplicaStatus {
                shard_id: group.id,
                descriptor: group.clone(),
                voters: group.nodes.clone(),
                awaited_nodes: awaited_nodes.into_iter().collect(),
                ..ReplicaStatus::default()
            })
        };
        self.iter_mapped_groups()
            .filter(|group| !self.shards.contains_key(&group.id))
            .filter_map(build_status)
            .collect()
    }

    pub(super) fn update_suspensions(&mut self) {
        if self.index == 0 {
            let context = &self.context;
            let mut suspensions = self.node.lock_suspensions();
            let (now, cluster_version) = (context.now.monotonic, self.node.map.get_cluster_version());
            suspensions.update_links(now, &context.view, &context.map, cluster_version);
            context.rollback.marker.update_starts(|starts| {
                starts.update_audits(now, &mut suspensions, Feature::BootMarker.is_enabled(cluster_version))
                    | starts.record_view(now, &context.view)
            });
            let has_changed = self.suspension_log.state != Some(suspensions.build_stored_state());
            drop(suspensions);
            if has_changed {
                self.write_suspensions();
            }
            self.send_arbitration_messages();
        }
        let view = self.node.lock_suspensions().build_view();
        let previous = std::mem::replace(&mut self.context.rollback.suspensions, view);
        if self
            .context
            .rollback
            .suspensions
            .iter_preferred_suspensions()
            .any(|suspension| !previous.iter_preferred_suspensions().any(|known| known == suspension))
        {
            self.delegate_states();
        }
    }

    fn write_suspensions(&mut self) {
        let state = self.node.lock_suspensions().build_stored_state();
        // A suspension ends with its peer, so the peers must be stored no later.
        self.write_witnesses();
        self.context.append_log_record(&LogRecord::Suspensions(state.clone()));
        self.suspension_log.state = Some(state);
        self.suspension_log.unsynced_write_number = Some(self.context.log_write_number);
    }

    /// Call once per checkpoint.
    pub(super) fn restate_suspensions(&mut self) {
        self.context.restate_coverage();
        if self.index == 0 {
            self.write_suspensions();
        }
    }

    pub(super) fn release_arbitration_messages(&mut self, synced_number: u64) {
        self.suspension_log.synced_write_number = synced_number;
        self.apply_marker_update();
        if self.suspension_log.unsynced_write_number.take_if(|number| *number <= synced_number).is_some() {
            self.send_arbitration_messages();
        }
    }

    fn send_arbitration_messages(&mut self) {
        if self.suspension_log.unsynced_write_number.is_none() {
            let fence_digest = self.context.recovery.fences.compute_digest();
            for (to, message) in self.node.lock_suspensions().take_messages() {
                self.effect_buffer
                    .effects
                    .push(Effect::Send { to, frame: PeerFrame::build_arbitration(fence_digest, message) });
            }
        }
    }

    fn delegate_states(&mut self) {
        for suspension in self.context.rollback.suspensions.clone().iter_preferred_suspensions() {
            for shard in self.shards.values() {
                shard.replica.delegate_state(&mut self.context, suspension);
            }
        }
    }
}
