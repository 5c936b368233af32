//! Keeps a disk that has returned to an earlier state from breaking the promises of its replicas.
//!
//! No node can tell whether its disk is the latest. After each start, a replica therefore takes no part in Raft
//! until a *rollback check* of the other voters has bounded what it may have forgotten. It then adopts the highest term,
//! votes only in later ones, and only for a log that is as up to date as every checked one. It is *current* once
//! its own log is.
//!
//! A replica that the [`BootMarker`] shows to be intact is current without the others. Otherwise, an unreachable voter
//! is not needed if the link between the two nodes was suspended at the start
//! ([`zonemeta_liveness::Suspensions`]):
//!
//! - By this node, and its log records that the replica was current during the suspension.
//! - By the voter's node, and the voter delegated its state to the third one.
//!
//! In both cases, the third voter must exclude that an older disk of the suspending node has run since.
//!
//! Workers use only [`RollbackProtection`]. docs/design/rollback.md has the argument.

mod check;
mod coverage;
mod marker;
mod messages;
mod protection;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use zonemeta_liveness::{Suspension, SuspensionKey, SuspensionView};
use zonemeta_protocol::{Feature, MonotonicTime, NodeId, PositionRange, ShardDescriptor, ShardId};

use self::check::RollbackCheck;
pub(crate) use self::check::{Bound, Configuration, DelegatedState, LogEnd, VoterState};
pub(crate) use self::coverage::CoveredReplica;
pub(crate) use self::coverage::CoveredReplicas;
use self::coverage::{CoverageOrigin, build_coverage_record};
pub use self::marker::BootMarker;
pub(crate) use self::messages::RollbackMessage;
pub use self::protection::{
    ProtectionRecords, ReplicaIterator, RollbackProtection, StartParameters, WorkerReplicas,
};
use crate::log_record::CompleteVoter;
use crate::membership::{Member, Membership};
use crate::{LogRecord, Replica, ReplicaContext, ReplicaId, Standbys};

pub(crate) type ReplicaKey = (ShardId, ReplicaId);

/// A leader may since have replaced the entry that set a bound. A new rollback check delays a vote, so this exceeds an election.
const BOUND_REFRESH_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);

/// A replica or a standby, as it answers the rollback checks of others.
pub(crate) trait LocalVoter {
    fn get_replica_id(&self) -> ReplicaId;
    fn build_voter_state(&self, context: &ReplicaContext) -> VoterState;
}

/// What completed rollback checks have shown about shards at the start of the process. The workers of a node share it.
#[derive(Default)]
struct ShardsUnderCheck {
    /// Ranges that no split had divided.
    unsplit_ranges: Mutex<BTreeMap<ShardId, PositionRange>>,
    /// From the rollback checks of standbys.
    memberships: Mutex<BTreeMap<ShardId, Membership>>,
    /// The local learners that had not been promoted, according to the rollback check of a standby.
    learners: Mutex<BTreeSet<ReplicaKey>>,
    /// From the log, for the replicas that have not completed a rollback check. A replica may have granted a tail since that.
    complete_voters: Mutex<BTreeMap<ReplicaKey, Vec<CompleteVoter>>>,
}

impl ShardsUnderCheck {
    fn new(complete_voters: BTreeSet<CompleteVoter>) -> ShardsUnderCheck {
        let shards = ShardsUnderCheck::default();
        for voter in complete_voters {
            shards.lock_complete_voters().entry(voter.observer).or_default().push(voter);
        }
        shards
    }

    fn lock_complete_voters(&self) -> MutexGuard<'_, BTreeMap<ReplicaKey, Vec<CompleteVoter>>> {
        self.complete_voters.lock().expect("a panic aborts the process")
    }

    fn lock_ranges(&self) -> MutexGuard<'_, BTreeMap<ShardId, PositionRange>> {
        self.unsplit_ranges.lock().expect("a panic aborts the process")
    }

    fn lock_learners(&self) -> MutexGuard<'_, BTreeSet<ReplicaKey>> {
        self.learners.lock().expect("a panic aborts the process")
    }

    fn lock_memberships(&self) -> MutexGuard<'_, BTreeMap<ShardId, Membership>> {
        self.memberships.lock().expect("a panic aborts the process")
    }
}

fn is_split_from(child: &PositionRange, parent: &PositionRange) -> bool {
    parent.start < child.start && child.start < parent.end
}

/// The rollback checks of one worker. They also run for replicas that do not exist yet, which a rollback may have erased.
#[derive(Default)]
pub struct RollbackChecks {
    pub(crate) suspensions: SuspensionView,
    /// Those whose witness is in the log.
    durable_restarts: Arc<protection::Restarts>,
    marker: Arc<BootMarker>,
    shards_under_check: Arc<ShardsUnderCheck>,
    /// Of the incarnation.
    pub(crate) nonce: u64,
    pending_checks: BTreeMap<ReplicaKey, RollbackCheck>,
    completed_checks: BTreeMap<ReplicaKey, RollbackCheck>,
    bounds: BTreeMap<ReplicaKey, Bound>,
    replayed_coverage: Arc<CoveredReplicas>,
    logged_coverage: CoveredReplicas,
    logged_complete_voters: Vec<CompleteVoter>,
    /// By shard, suspended peer and delegating node.
    delegated_states: BTreeMap<(ShardId, NodeId, NodeId), Delegation>,
}

struct Delegation {
    delegated: DelegatedState,
    /// The only incarnation of the suspended peer that may receive it. `None` permits any.
    receiver_nonce: Option<u64>,
}

/// One shard's part of [`RollbackChecks`], while the shard moves to another worker.
pub struct ShardChecks {
    delegated_states: BTreeMap<(ShardId, NodeId, NodeId), Delegation>,
    pending_checks: BTreeMap<ReplicaKey, RollbackCheck>,
    completed_checks: BTreeMap<ReplicaKey, RollbackCheck>,
    bounds: BTreeMap<ReplicaKey, Bound>,
}

impl RollbackChecks {
    fn new(
        nonce: u64,
        suspensions: SuspensionView,
        marker: Arc<BootMarker>,
        shards_under_check: Arc<ShardsUnderCheck>,
        replayed_coverage: Arc<CoveredReplicas>,
    ) -> RollbackChecks {
        let logged_coverage = CoveredReplicas::clone(&replayed_coverage);
        let logged_complete_voters =
            shards_under_check.lock_complete_voters().values().flatten().copied().collect();
        RollbackChecks {
            logged_complete_voters,
            nonce,
            suspensions,
            marker,
            shards_under_check,
            replayed_coverage,
            logged_coverage,
            ..RollbackChecks::default()
        }
    }

    fn take_shard_checks(&mut self, shard_id: ShardId) -> ShardChecks {
        let is_moving = |key: &ReplicaKey| key.0 == shard_id && !key.1.is_standby();
        ShardChecks {
            delegated_states: self.delegated_states.extract_if(.., |key, _| key.0 == shard_id).collect(),
            pending_checks: self.pending_checks.extract_if(.., |key, _| is_moving(key)).collect(),
            completed_checks: self.completed_checks.extract_if(.., |key, _| is_moving(key)).collect(),
            bounds: self.bounds.extract_if(.., |key, _| is_moving(key)).collect(),
        }
    }

    fn add_shard_checks(&mut self, checks: ShardChecks) {
        self.delegated_states.extend(checks.delegated_states);
        self.pending_checks.extend(checks.pending_checks);
        self.completed_checks.extend(checks.completed_checks);
        self.bounds.extend(checks.bounds);
    }

    /// Returns `None` until the replica's rollback check is complete.
    pub(crate) fn find_bound(&self, key: ReplicaKey) -> Option<Bound> {
        self.bounds.get(&key).copied()
    }

    fn is_intact(&self, key: ReplicaKey) -> bool {
        self.find_bound(key).is_some_and(|bound| bound.is_intact)
    }

    pub(crate) fn register_replica(&mut self, descriptor: &ShardDescriptor, replica_id: ReplicaId) {
        let key = (descriptor.id, replica_id);
        self.skip_check_of_new_shard(key, &descriptor.range);
        if !self.bounds.contains_key(&key) {
            self.pending_checks.entry(key).or_default();
        }
    }

    /// A shard that a split created after the process started has no past to forget. `range` is that of the shard of `key`.
    pub(crate) fn skip_check_of_new_shard(&mut self, key: ReplicaKey, range: &PositionRange) {
        if self.shards_under_check.lock_ranges().values().any(|checked| is_split_from(range, checked)) {
            self.pending_checks.remove(&key);
            self.bounds.insert(key, Bound::default());
        }
    }

    /// Returns the voters that the replica had logged as complete, and to which it has sent nothing since, each with its
    /// term. Later calls return none.
    pub(crate) fn take_complete_voters(&self, key: ReplicaKey) -> Vec<(ReplicaId, u64)> {
        let voters = self.shards_under_check.lock_complete_voters().remove(&key).into_iter().flatten();
        let confirmed = voters.filter(|voter| self.suspensions.confirmed_keys.contains(&voter.suspension));
        confirmed.map(|voter| (voter.voter_id, voter.term)).collect()
    }

    /// `sender` may know a later membership.
    pub(crate) fn start_rollback_check(&mut self, key: ReplicaKey, sender: ReplicaId) {
        self.pending_checks.entry(key).or_default().senders.insert(sender);
    }

    pub(crate) fn has_rollback_check(&self, key: ReplicaKey) -> bool {
        self.pending_checks.contains_key(&key)
    }

    fn list_shards_under_check(&self) -> Vec<ShardId> {
        self.pending_checks.keys().map(|&(shard_id, _)| shard_id).collect()
    }

    /// Iterates over the suspensions of other nodes that a rollback check needs confirmed.
    fn iter_unconfirmed_suspensions(&self) -> impl Iterator<Item = &Suspension> {
        self.pending_checks
            .values()
            .flat_map(|check| check.delegated_states.values())
            .map(|state| &state.suspension)
    }

    fn list_awaited_voters(&self, key: ReplicaKey) -> Option<Vec<Member>> {
        let check = self.pending_checks.get(&key)?;
        let range = check.find_unsplit_range()?;
        // A replica that was no voter before the start has never voted. It cannot ask the standby on its own node.
        if self
            .shards_under_check
            .lock_memberships()
            .get(&key.0)
            .is_some_and(|known| !known.has_allocated(key.1))
            || self.shards_under_check.lock_learners().contains(&key)
        {
            return Some(Vec::new());
        }
        check.list_awaited_voters(key.1, &self.suspensions, |node_id| {
            self.is_covered(key, check, range, node_id)
        })
    }

    /// Whether the replica has sent `node_id` nothing that its disk lacks.
    fn is_covered(
        &self,
        key: ReplicaKey,
        check: &RollbackCheck,
        range: &PositionRange,
        node_id: NodeId,
    ) -> bool {
        let excludes_copies = |origin: &CoverageOrigin| {
            let is_eligible = |node_id| !origin.suspended_peers.contains(&node_id);
            check.states.get(&key.1).and_then(|state| state.configuration.as_ref()).is_some_and(|local| {
                self.marker.excludes_copies(
                    key,
                    check,
                    &local.membership,
                    origin.incarnation_number,
                    is_eligible,
                )
            })
        };
        let suspensions = self.suspensions.confirmed_keys.iter().filter(|key| key.peer_id == node_id);
        self.is_intact(key)
            || suspensions
                .flat_map(|&suspension| self.replayed_coverage.iter_covering_entries(suspension, key, range))
                .any(|entry| entry.origin.as_ref().is_some_and(excludes_copies))
    }

    /// Returns the range in which every child of the current `replica` is from a later split. A learner that has skipped its
    /// rollback check is current although its log may lack an earlier one.
    fn compute_covered_range(&self, replica: &Replica) -> PositionRange {
        let mut range = replica.build_configuration().unsplit_range;
        if let Some(checked) = self.shards_under_check.lock_ranges().get(&replica.get_key().0) {
            range.end = range.end.min(checked.end.clone());
        }
        range
    }

    pub(crate) fn iter_awaited_nodes(&self, key: ReplicaKey) -> impl Iterator<Item = NodeId> + use<> {
        self.list_awaited_voters(key).into_iter().flatten().map(|voter| voter.id.get_node_id())
    }

    /// Returns whether this call has completed the rollback check.
    fn complete_check(&mut self, now: MonotonicTime, key: ReplicaKey) -> bool {
        let check = &self.pending_checks[&key];
        let is_intact = |check: &RollbackCheck| self.marker.is_replica_intact(key, check);
        let standby_ids = check.provisional_answers.keys().filter(|id| id.is_standby());
        let mut extended_checks = standby_ids.filter_map(|&id| check.include_provisional_answer(id));
        if !self.is_intact(key) && (is_intact(check) || extended_checks.any(|check| is_intact(&check))) {
            let term = check.states.get(&key.1).map_or(0, |state| state.term);
            let reported_log_end = check.states.values().map(|state| state.log_end).max().unwrap_or_default();
            self.bounds.insert(key, Bound { term, is_intact: true, reported_log_end, ..Bound::default() });
        }
        // An intact standby votes already. Its check continues, because a replica on its node may need the result.
        let needs_voters = !self.is_intact(key) || key.1.is_standby();
        if needs_voters && self.list_awaited_voters(key).is_none_or(|voters| !voters.is_empty()) {
            return false;
        }
        let check = self.pending_checks.remove(&key).expect("only a check has awaited voters");
        if let Some(range) = check.find_unsplit_range() {
            self.shards_under_check.lock_ranges().entry(key.0).or_insert_with(|| range.clone());
        }
        if let Some(latest) = check.find_latest_configuration().filter(|_| key.1.is_standby()) {
            self.shards_under_check
                .lock_memberships()
                .entry(key.0)
                .or_insert_with(|| latest.membership.clone());
            let is_covered = |node_id| self.is_covered(key, &check, &latest.unsplit_range, node_id);
            if check.has_accounted_for_leaders(key.1, is_covered) {
                let member_ids = latest.membership.members.iter().map(|member| member.id);
                let local_ids = member_ids.filter(|id| id.get_node_id() == key.1.get_node_id());
                self.shards_under_check.lock_learners().extend(local_ids.map(|id| (key.0, id)));
            }
        }
        self.bounds.entry(key).or_insert_with(|| check.compute_bound(now));
        self.completed_checks.insert(key, check);
        true
    }

    /// Reopens the replica's rollback check, without the answer of `node_id`.
    pub(crate) fn discard_answer(&mut self, key: ReplicaKey, node_id: NodeId) {
        if let Some(mut check) = self.completed_checks.remove(&key) {
            check.discard_answer(node_id);
            self.bounds.remove(&key);
            self.pending_checks.insert(key, check);
        }
    }

    /// Forgets the replicas that the worker neither has nor expects. A message for one starts a new rollback check.
    fn retain_replicas(&mut self, is_retained: impl Fn(ShardId, ReplicaId) -> bool) {
        self.pending_checks.retain(|&(shard_id, replica_id), _| is_retained(shard_id, replica_id));
        self.bounds.retain(|&(shard_id, replica_id), _| is_retained(shard_id, replica_id));
        self.completed_checks.retain(|key, _| self.bounds.contains_key(key));
        self.delegated_states.retain(|&(shard_id, ..), _| is_retained(shard_id, ReplicaId(u64::MAX)));
    }
}

impl ReplicaContext {
    /// Call before a replica sends its state under a suspension of the link to `peer_id`. With that state, an older disk of
    /// the peer can pass its rollback check unnoticed, and use a link that the peer had suspended. What the peer has
    /// delegated therefore holds only for the processes that have started already.
    pub(crate) fn restrict_delegated_states(&mut self, shard_id: ShardId, peer_id: NodeId) {
        self.rollback.delegated_states.retain(|&(id, receiver_id, delegating_id), delegation| {
            if (id, delegating_id) != (shard_id, peer_id) || delegation.receiver_nonce.is_some() {
                return true;
            }
            let incarnation = self.view.find_peer(receiver_id).and_then(|peer| peer.incarnation);
            delegation.receiver_nonce = incarnation.map(|incarnation| incarnation.nonce);
            incarnation.is_some()
        });
    }

    /// Discards a bound that no log may satisfy any more: its source has restarted or is waived, or the bound is old.
    pub(crate) fn discard_stale_bound(&mut self, key: ReplicaKey, bound: Bound) {
        let incarnation = self.view.find_live_peer(bound.source).and_then(|peer| peer.incarnation);
        let is_old = self.now.monotonic - bound.computed_at >= BOUND_REFRESH_INTERVAL;
        if incarnation.is_some_and(|incarnation| is_old || incarnation.nonce != bound.source_nonce)
            || bound.source == self.node_id
            || self.rollback.suspensions.waived_nodes.contains(&bound.source)
        {
            self.rollback.discard_answer(key, bound.source);
            // A source in this zone repeats its own bound, which may stem from this one. The others are asked first.
            if self.may_share_zone(bound.source)
                && let Some(check) = self.rollback.pending_checks.get_mut(&key)
            {
                let timers = check.query_timers.iter_mut().filter(|(id, _)| id.get_node_id() == bound.source);
                timers.for_each(|(_, timer)| timer.postpone_attempt(self.now.monotonic));
            }
        }
    }

    /// Logs which of `replicas` and `standbys` are current during each suspension. The worker must have stopped sending to the
    /// suspended peers. Returns the preferred suspensions that cover every replica that another of their link covers.
    fn record_coverage<'a>(
        &mut self,
        replicas: impl Iterator<Item = &'a Replica> + Clone,
        standbys: &Standbys,
    ) -> Vec<SuspensionKey> {
        let keys: Vec<_> = self.rollback.suspensions.links.iter().map(|link| link.suspension.key).collect();
        let suspended_peers = BTreeSet::from_iter(keys.iter().map(|key| key.peer_id));
        let origin = Feature::BootMarker.is_enabled(self.cluster_version).then(|| CoverageOrigin {
            incarnation_number: self.rollback.marker.get_local_number(),
            suspended_peers,
        });
        for &key in &keys {
            let covered = self.rollback.logged_coverage.0.get(&key);
            let find_entry = |key: ReplicaKey| covered.and_then(|covered| covered.get(&key));
            let is_outdated = |&key: &ReplicaKey| {
                find_entry(key)
                    .is_none_or(|entry| origin.as_ref().is_some_and(|origin| entry.is_improved_by(origin)))
            };
            let standby_keys =
                standbys.iter_current_memberships(self).map(|(key, _)| key).filter(is_outdated);
            let mut outdated = Vec::from_iter(
                replicas
                    .clone()
                    .filter(|replica| is_outdated(&replica.get_key()) && replica.is_current(self)),
            );
            let added: Vec<_> = outdated
                .iter()
                .map(|replica| (replica.get_key(), self.rollback.compute_covered_range(replica)))
                .chain(standby_keys.map(|key| (key, PositionRange::default())))
                .map(|(key, range)| (key, CoveredReplica { range, origin: origin.clone() }))
                .collect();
            outdated.retain(|replica| find_entry(replica.get_key()).is_none());
            if !added.is_empty() {
                self.rollback.logged_coverage.add_replicas(key, added.clone());
                self.append_log_record(&build_coverage_record(key, added));
                self.record_complete_voters(key, &outdated);
            }
        }
        let is_covered = |key, replica: &Replica| {
            let range = &replica.get_descriptor().range;
            self.rollback
                .logged_coverage
                .iter_covering_entries(key, replica.get_key(), range)
                .next()
                .is_some()
        };
        let is_complete = |&key: &SuspensionKey| {
            let mut others = keys.iter().filter(|&&other| other != key && other.peer_id == key.peer_id);
            others.all(|&other| {
                replicas.clone().all(|replica| is_covered(key, replica) || !is_covered(other, replica))
            })
        };
        let preferred = self.rollback.suspensions.iter_preferred_suspensions();
        preferred.map(|suspension| suspension.key).filter(is_complete).collect()
    }

    fn record_complete_voters(&mut self, suspension: SuspensionKey, replicas: &[&Replica]) {
        let voters = Vec::from_iter(replicas.iter().filter_map(|replica| {
            let (voter_id, term) = replica.find_complete_voter(suspension.peer_id)?;
            Some(CompleteVoter { observer: replica.get_key(), suspension, voter_id, term })
        }));
        if !voters.is_empty() {
            self.rollback.logged_complete_voters.extend(&voters);
            self.append_log_record(&LogRecord::CompleteVoters(voters));
        }
    }

    /// Restates the records of [`ReplicaContext::record_coverage`], for a checkpoint.
    fn restate_coverage(&mut self) {
        let RollbackChecks { logged_coverage, logged_complete_voters, suspensions, .. } = &mut self.rollback;
        logged_coverage.0.retain(|key, _| suspensions.links.iter().any(|link| link.suspension.key == *key));
        logged_complete_voters.retain(|voter| logged_coverage.0.contains_key(&voter.suspension));
        let voters = logged_complete_voters.clone();
        for (key, replicas) in logged_coverage.0.clone() {
            self.append_log_record(&build_coverage_record(key, replicas.into_iter().collect()));
        }
        if !voters.is_empty() {
            self.append_log_record(&LogRecord::CompleteVoters(voters));
        }
    }
}
