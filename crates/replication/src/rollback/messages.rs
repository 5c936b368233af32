//! The questions of a rollback check, and their answers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zonemeta_liveness::ReportedStart;
use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{DiskId, Feature, NodeHealth, NodeId};

use super::{DelegatedState, Delegation, LocalVoter, ReplicaKey, VoterState};
use crate::message::Body;
use crate::{ReplicaContext, ReplicaId, ShardMessage};

const QUERY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RollbackMessage {
    Query(Query),
    Answer {
        nonce: u64,
        state: VoterState,
        delegated_states: Vec<DelegatedState>,
    },
    Delegation(DelegatedState),
    /// Replaces `Answer` for a standby, which uses no delegated state.
    AnswerToStandby {
        nonce: u64,
        state: VoterState,
        change_horizon: Option<u64>,
    },
    /// Precedes an answer. Requires [`Feature::BootMarker`].
    ObservedStarts {
        nonce: u64,
        starts: Tagged<Vec<ReportedStart>>,
    },
    /// Between a replica and the standby in its zone, before either check is complete. Each needs the other's answer if
    /// another zone is down. Requires [`Feature::ProvisionalAnswers`].
    ///
    /// From the replica, it holds until a copy of that replica passes a check. From the standby, it states that the
    /// standby is then intact too, and has no `starts`. That lets the replica exclude the first such copy by its boot marker.
    ProvisionalAnswer {
        nonce: u64,
        state: VoterState,
        starts: Tagged<Vec<ReportedStart>>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Query {
    nonce: u64,
    /// The receiver's disk in the latest membership that the sender knows, if that has the receiver.
    disk_id: Option<DiskId>,
    /// The shard's generation in that membership.
    generation: u64,
}

impl ReplicaContext {
    /// Call with each message before its dispatch. `local` is the worker's replica of the shard, with any ID,
    /// or its standby if the message is for one.
    /// Returns the message unless it belongs to a rollback check.
    pub(crate) fn handle_rollback_check_message(
        &mut self,
        local: Option<&impl LocalVoter>,
        message: ShardMessage,
    ) -> Option<ShardMessage> {
        let (key, from) = ((message.shard_id, message.to), message.from);
        let is_missing = local.map(LocalVoter::get_replica_id) < Some(message.to)
            && message.to != ReplicaId::address_any(self.node_id)
            && !message.to.is_standby()
            && !self.tombstones.is_removed(key.0, key.1);
        if is_missing && self.rollback.find_bound(key).is_none() {
            self.rollback.pending_checks.entry(key).or_default();
        }
        if let Some(check) = self.rollback.pending_checks.get_mut(&key) {
            check.senders.insert(from);
        }
        let remaining = match message.body {
            Body::Rollback(body) => {
                self.handle_rollback_message(local, key, from, *body);
                None
            }
            _ => Some(message),
        };
        if is_missing {
            self.advance_rollback_check(key, None);
        }
        remaining
    }

    fn handle_rollback_message(
        &mut self,
        local: Option<&impl LocalVoter>,
        key: ReplicaKey,
        from: ReplicaId,
        message: RollbackMessage,
    ) {
        if let Some(timer) =
            self.rollback.pending_checks.get_mut(&key).and_then(|check| check.query_timers.get_mut(&from))
        {
            timer.reset_backoff();
        }
        match message {
            RollbackMessage::Query(query) => self.answer_query(local, key, from, query),
            RollbackMessage::Answer { nonce, state, delegated_states } => {
                if let Some(check) =
                    self.rollback.pending_checks.get_mut(&key).filter(|_| nonce == self.rollback.nonce)
                {
                    check.states.insert(from, state);
                    check.responders.insert(from);
                    let delegated = delegated_states.into_iter().map(|state| (state.replica_id, state));
                    // The delegating voter may since have followed another leader, whose entries a standby took too.
                    check.delegated_states.extend(delegated.filter(|_| !key.1.is_standby()));
                    check.delegated_states.retain(|id, _| !check.states.contains_key(id));
                }
            }
            RollbackMessage::AnswerToStandby { nonce, state, change_horizon } => {
                let (state, delegated_states) = (VoterState { change_horizon, ..state }, Vec::new());
                let answer = RollbackMessage::Answer { nonce, state, delegated_states };
                self.handle_rollback_message(local, key, from, answer);
            }
            RollbackMessage::ObservedStarts { nonce, starts } => {
                if let Some(check) =
                    self.rollback.pending_checks.get_mut(&key).filter(|_| nonce == self.rollback.nonce)
                {
                    check.observed_starts.insert(from, starts.0);
                }
            }
            RollbackMessage::ProvisionalAnswer { nonce, state, starts } => {
                if let Some(check) =
                    self.rollback.pending_checks.get_mut(&key).filter(|_| nonce == self.rollback.nonce)
                {
                    check.provisional_answers.insert(from, (state, starts.0));
                }
            }
            RollbackMessage::Delegation(delegated) => self.store_delegated_state(key, from, delegated),
        }
    }

    fn store_delegated_state(&mut self, key: ReplicaKey, from: ReplicaId, mut delegated: DelegatedState) {
        // See `restrict_delegated_states`. The sender repeats the message.
        if self.rollback.suspensions.find_link(from.get_node_id()).is_some() {
            return;
        }
        let subject = (key.0, delegated.suspension.key.peer_id, from.get_node_id());
        // The earliest state of a suspension has the lowest bound.
        if let Some(Delegation { delegated: known, .. }) = self.rollback.delegated_states.remove(&subject)
            && (&known.suspension, known.replica_id, known.state.nonce)
                == (&delegated.suspension, from, delegated.state.nonce)
        {
            delegated = known;
        }
        self.rollback.delegated_states.insert(subject, Delegation { delegated, receiver_nonce: None });
    }

    fn answer_query(
        &mut self,
        local: Option<&impl LocalVoter>,
        key: ReplicaKey,
        from: ReplicaId,
        query: Query,
    ) {
        let (shard_id, asking_node) = (key.0, from.get_node_id());
        let delegated_states = &mut self.rollback.delegated_states;
        // The asking node may have forgotten its suspensions.
        delegated_states
            .retain(|&(id, _, delegating_node), _| (id, delegating_node) != (shard_id, asking_node));
        if !self.has_fenced_predecessors(asking_node) {
            return;
        }
        let delegated_states = &self.rollback.delegated_states;
        let subjects = (shard_id, asking_node, NodeId(0))..=(shard_id, asking_node, NodeId(u16::MAX));
        let is_valid = |Delegation { delegated, receiver_nonce }: &&Delegation| {
            // A delegation can arrive after the query of a later incarnation.
            let sender =
                self.view.find_peer(delegated.replica_id.get_node_id()).and_then(|peer| peer.incarnation);
            receiver_nonce.is_none_or(|nonce| nonce == query.nonce)
                && sender.is_none_or(|sender| sender.nonce == delegated.state.nonce)
        };
        let delegations = delegated_states.range(subjects).map(|(_, delegation)| delegation);
        let delegated_states = delegations.filter(is_valid).map(|valid| valid.delegated.clone()).collect();
        let local = local.filter(|replica| replica.get_replica_id() >= key.1);
        let mut state = match local {
            Some(replica) if replica.get_replica_id() == key.1 => replica.build_voter_state(self),
            Some(replacement) => VoterState { log_end: (0, 0), ..replacement.build_voter_state(self) },
            None if self.may_have_left_shard(key, query) => return,
            None => VoterState::default(),
        };
        // The disks of a zone can be restored together, so the state that this one holds is no evidence there.
        if self.may_share_zone(asking_node) {
            let local_key = (shard_id, local.map_or(key.1, LocalVoter::get_replica_id));
            let Some(bound) = self.rollback.find_bound(local_key) else {
                if local.is_some() && local_key == key {
                    self.answer_provisionally(key, from, query.nonce, state);
                }
                return;
            };
            if let Some(check) = self.rollback.completed_checks.get(&local_key) {
                check.raise_state(&mut state, bound);
            }
        }
        self.send_observed_starts(key, from, query.nonce);
        let (nonce, change_horizon) = (query.nonce, state.change_horizon);
        let answer = if from.is_standby() {
            RollbackMessage::AnswerToStandby { nonce, state, change_horizon }
        } else {
            RollbackMessage::Answer { nonce, state, delegated_states }
        };
        self.send_rollback_message(key, from, answer);
    }

    /// `nonce` is that of the query from `to`.
    fn answer_provisionally(&mut self, key: ReplicaKey, to: ReplicaId, nonce: u64, state: VoterState) {
        if !Feature::ProvisionalAnswers.is_enabled(self.cluster_version)
            || key.1.is_standby() == to.is_standby()
            || to.get_node_id() == self.node_id
        {
            return;
        }
        let marker = &self.rollback.marker;
        let starts = if key.1.is_standby() {
            let check =
                self.rollback.pending_checks.get(&key).and_then(|check| check.include_provisional_answer(to));
            if !check.is_some_and(|check| {
                check.states[&to].nonce == nonce && marker.is_replica_intact(key, &check)
            }) {
                return;
            }
            Vec::new()
        } else {
            marker.update_starts(|starts| starts.record_view(self.now.monotonic, &self.view));
            marker.list_starts(key, true, to.get_node_id())
        };
        self.send_rollback_message(
            key,
            to,
            RollbackMessage::ProvisionalAnswer { nonce, state, starts: Tagged(starts) },
        );
    }

    /// The map of a restored disk can lack either node.
    pub(super) fn may_share_zone(&self, node_id: NodeId) -> bool {
        let nodes = self.map.find_node(self.node_id).zip(self.map.find_node(node_id));
        nodes.is_none_or(|(local, other)| local.zone == other.zone)
    }

    /// Records the asking incarnation first, which is in the view.
    fn send_observed_starts(&mut self, key: ReplicaKey, to: ReplicaId, nonce: u64) {
        self.rollback.marker.update_starts(|starts| starts.record_view(self.now.monotonic, &self.view));
        if Feature::BootMarker.is_enabled(self.cluster_version) {
            let may_be_intact = self.rollback.find_bound(key).is_none_or(|bound| bound.is_intact);
            let starts = Tagged(self.rollback.marker.list_starts(key, may_be_intact, to.get_node_id()));
            self.send_rollback_message(key, to, RollbackMessage::ObservedStarts { nonce, starts });
        }
    }

    /// A replica that has left knows nothing of the later voters, so its answer would hide them. A standby is removed
    /// only after a majority of the voters knows of its retirement, and no descriptor names it.
    fn may_have_left_shard(&self, (shard_id, replica_id): ReplicaKey, query: Query) -> bool {
        if replica_id.is_standby() {
            return false;
        }
        if query.disk_id.is_none_or(|disk_id| disk_id == self.disk_id) {
            return self.tombstones.is_removed(shard_id, replica_id);
        }
        self.find_mapped_shard(shard_id)
            .is_some_and(|shard| shard.generation > query.generation && !shard.nodes.contains(&self.node_id))
    }

    /// Completes the replica's rollback check, or asks for what it lacks. Returns whether this call has completed it.
    pub(crate) fn advance_rollback_check(
        &mut self,
        key: ReplicaKey,
        local_state: Option<VoterState>,
    ) -> bool {
        let Some(check) = self.rollback.pending_checks.get_mut(&key) else { return false };
        check.states.extend(local_state.map(|state| (key.1, state)));
        check.restore_discarded_answers(|node_id| {
            node_id != self.node_id
                && self.view.find_live_peer(node_id).is_none()
                && !self.rollback.suspensions.waived_nodes.contains(&node_id)
        });
        check.accept_delegated_states(&self.rollback.suspensions.confirmed_keys);
        let is_complete = self.rollback.complete_check(self.now.monotonic, key);
        self.send_queries(key);
        is_complete
    }

    /// Voters that have answered are asked again, because they may have learned of a later membership since.
    fn send_queries(&mut self, key: ReplicaKey) {
        let Some(check) = self.rollback.pending_checks.get_mut(&key) else { return };
        let (now, nonce) = (self.now.monotonic, self.rollback.nonce);
        let configuration = check.find_latest_configuration();
        let generation = configuration.map_or(0, |configuration| configuration.generation);
        let membership =
            configuration.map(|configuration| configuration.membership.clone()).unwrap_or_default();
        let mut queries = Vec::new();
        let members = || membership.members.iter().chain(&membership.standbys);
        for id in members().map(|member| member.id).chain(check.senders.iter().copied()) {
            let timer = check.query_timers.entry(id).or_default();
            // A query over such a link is dropped, not late, and the link's return must not wait for a backoff.
            let node_id = id.get_node_id();
            if self.view.find_live_peer(node_id).is_none()
                || self.rollback.suspensions.find_link(node_id).is_some()
            {
                timer.reset_backoff();
            }
            // An answer needs no sync, so a peer whose disk hangs gives one. A peer that is starting drops the query.
            let peer = self.view.find_peer(id.get_node_id()).filter(|peer| peer.incarnation.is_some());
            if peer.is_some_and(|peer| peer.get_health(now) != NodeHealth::Unknown)
                && timer.start_due_attempt(now, QUERY_INTERVAL)
            {
                let disk_id = members().find(|member| member.id == id).map(|member| member.disk_id);
                queries.push((id, Query { nonce, disk_id, generation }));
            }
        }
        for (to, query) in queries {
            self.send_rollback_message(key, to, RollbackMessage::Query(query));
        }
    }

    pub(crate) fn send_rollback_message(&mut self, key: ReplicaKey, to: ReplicaId, message: RollbackMessage) {
        let (shard_id, from) = key;
        self.send_message(ShardMessage { shard_id, from, to, body: Body::Rollback(Box::new(message)) });
    }
}
