//! Keeps a disk that has returned to an earlier state from breaking the promises of its replicas.
//!
//! No node can tell whether its disk is the latest. After each start, a replica therefore takes no part in Raft
//! until a *survey* of the other voters has bounded what it may have forgotten. It then adopts the highest term,
//! votes only in later ones, and only for a log that is as up to date as every surveyed one. It is *current* once
//! its own log is.
//!
//! An unreachable voter is not needed if the link between the two nodes was suspended at the start
//! ([`zonemeta_liveness::Suspensions`]):
//!
//! - By this node, and its log records that the replica was current during the suspension.
//! - By the voter's node, and the voter delegated its state to the third one.
//!
//! docs/rollback.md has the argument.

mod messages;
mod survey;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use zonemeta_liveness::{Suspension, SuspensionKey, SuspensionView};
use zonemeta_protocol::{MonotonicTime, NodeId, PositionRange, ShardDescriptor, ShardId};

pub(crate) use self::messages::RollbackMessage;
use self::survey::Survey;
pub(crate) use self::survey::{Bound, Configuration, DelegatedState, LogEnd, VoterState};
use crate::membership::Member;
use crate::{LogRecord, Replica, ReplicaContext, ReplicaId};

pub(crate) type ReplicaKey = (ShardId, ReplicaId);

/// The replicas that were current during each suspension by this node, with their ranges. The children of their
/// later splits are covered too.
pub type CoveredReplicas = BTreeMap<SuspensionKey, BTreeMap<ReplicaKey, PositionRange>>;

/// Ranges that no split had divided when the process started. The workers of a node share them.
#[derive(Default)]
pub struct UnsplitRanges(Mutex<BTreeMap<ShardId, PositionRange>>);

impl UnsplitRanges {
    fn lock_ranges(&self) -> MutexGuard<'_, BTreeMap<ShardId, PositionRange>> {
        self.0.lock().expect("a panic aborts the process")
    }
}

fn is_split_from(child: &PositionRange, parent: &PositionRange) -> bool {
    parent.start < child.start && child.start < parent.end
}

/// The surveys of one worker. They also run for replicas that do not exist yet, which a rollback may have erased.
#[derive(Default)]
pub struct RollbackChecks {
    pub suspensions: SuspensionView,
    unsplit_ranges: Arc<UnsplitRanges>,
    /// Of the incarnation.
    pub(crate) nonce: u64,
    surveys: BTreeMap<ReplicaKey, Survey>,
    completed_surveys: BTreeMap<ReplicaKey, Survey>,
    bounds: BTreeMap<ReplicaKey, Bound>,
    recovered_coverage: Arc<CoveredReplicas>,
    logged_coverage: CoveredReplicas,
    /// By shard, suspended peer and delegating node.
    delegated_states: BTreeMap<(ShardId, NodeId, NodeId), DelegatedState>,
}

impl RollbackChecks {
    pub fn new(
        nonce: u64,
        suspensions: SuspensionView,
        unsplit_ranges: Arc<UnsplitRanges>,
        recovered_coverage: Arc<CoveredReplicas>,
    ) -> RollbackChecks {
        let logged_coverage = CoveredReplicas::clone(&recovered_coverage);
        RollbackChecks {
            nonce,
            suspensions,
            unsplit_ranges,
            recovered_coverage,
            logged_coverage,
            ..RollbackChecks::default()
        }
    }

    /// Returns `None` until the replica's survey is complete.
    pub(crate) fn find_bound(&self, key: ReplicaKey) -> Option<Bound> {
        self.bounds.get(&key).copied()
    }

    /// A shard that a split created after the process started has no past to forget.
    pub(crate) fn register_replica(&mut self, descriptor: &ShardDescriptor, replica_id: ReplicaId) {
        let key = (descriptor.id, replica_id);
        let ranges = self.unsplit_ranges.lock_ranges();
        if ranges.values().any(|range| is_split_from(&descriptor.range, range)) {
            self.surveys.remove(&key);
            self.bounds.insert(key, Bound::default());
        } else if !self.bounds.contains_key(&key) {
            self.surveys.entry(key).or_default();
        }
    }

    pub fn list_surveyed_shards(&self) -> Vec<ShardId> {
        self.surveys.keys().map(|&(shard_id, _)| shard_id).collect()
    }

    /// Iterates over the suspensions of other nodes that a survey needs confirmed.
    pub fn iter_unconfirmed_suspensions(&self) -> impl Iterator<Item = &Suspension> {
        self.surveys
            .values()
            .flat_map(|survey| survey.delegated_states.values())
            .map(|state| &state.suspension)
    }

    fn list_awaited_voters(&self, key: ReplicaKey) -> Option<Vec<Member>> {
        let survey = self.surveys.get(&key)?;
        let range = survey.find_unsplit_range()?;
        let is_covered = |node_id| {
            self.recovered_coverage.iter().any(|(suspension, replicas)| {
                suspension.peer_id == node_id
                    && self.suspensions.confirmed_keys.contains(suspension)
                    && (replicas.contains_key(&key)
                        || replicas.values().any(|parent| is_split_from(range, parent)))
            })
        };
        survey.list_awaited_voters(key.1, &self.suspensions, is_covered)
    }

    pub(crate) fn iter_awaited_nodes(&self, key: ReplicaKey) -> impl Iterator<Item = NodeId> + use<> {
        self.list_awaited_voters(key).into_iter().flatten().map(|voter| voter.id.get_node_id())
    }

    /// Returns whether this call has completed the survey.
    fn complete_survey(&mut self, now: MonotonicTime, key: ReplicaKey) -> bool {
        if self.list_awaited_voters(key).is_none_or(|voters| !voters.is_empty()) {
            return false;
        }
        let survey = self.surveys.remove(&key).expect("only a survey has awaited voters");
        if let Some(range) = survey.find_unsplit_range() {
            self.unsplit_ranges.lock_ranges().entry(key.0).or_insert_with(|| range.clone());
        }
        self.bounds.insert(key, survey.compute_bound(now));
        self.completed_surveys.insert(key, survey);
        true
    }

    /// Reopens the replica's survey, without the answer of `node_id`.
    pub(crate) fn discard_answer(&mut self, key: ReplicaKey, node_id: NodeId) {
        if let Some(mut survey) = self.completed_surveys.remove(&key) {
            survey.states.retain(|id, _| id.get_node_id() != node_id);
            self.bounds.remove(&key);
            self.surveys.insert(key, survey);
        }
    }

    /// Forgets the replicas that the worker neither has nor expects. A message for one starts a new survey.
    pub fn retain_replicas(&mut self, is_retained: impl Fn(ShardId, ReplicaId) -> bool) {
        self.surveys.retain(|&(shard_id, replica_id), _| is_retained(shard_id, replica_id));
        self.bounds.retain(|&(shard_id, replica_id), _| is_retained(shard_id, replica_id));
        self.completed_surveys.retain(|key, _| self.bounds.contains_key(key));
        self.delegated_states.retain(|&(shard_id, ..), _| is_retained(shard_id, ReplicaId(u64::MAX)));
    }
}

impl ReplicaContext {
    /// Logs which of `replicas` are current during each suspension. The worker must have stopped sending to the
    /// suspended peers.
    pub fn record_coverage<'a>(&mut self, replicas: impl Iterator<Item = &'a Replica> + Clone) {
        let keys: Vec<_> = self.rollback.suspensions.links.iter().map(|link| link.suspension.key).collect();
        for key in keys {
            let covered = self.rollback.logged_coverage.get(&key);
            let added: Vec<_> = replicas
                .clone()
                .filter(|replica| covered.is_none_or(|covered| !covered.contains_key(&replica.get_key())))
                .filter(|replica| replica.is_current(self))
                .map(|replica| (replica.get_key(), replica.build_configuration().unsplit_range))
                .collect();
            self.rollback.logged_coverage.entry(key).or_default().extend(added.clone());
            if !added.is_empty() {
                self.append_log_record(&LogRecord::Coverage(key, added));
            }
        }
    }

    /// Restates the records of [`ReplicaContext::record_coverage`], for a checkpoint.
    pub fn restate_coverage(&mut self) {
        let RollbackChecks { logged_coverage, suspensions, .. } = &mut self.rollback;
        logged_coverage.retain(|key, _| suspensions.links.iter().any(|link| link.suspension.key == *key));
        for (key, replicas) in logged_coverage.clone() {
            self.append_log_record(&LogRecord::Coverage(key, replicas.into_iter().collect()));
        }
    }
}
