//! Voters without rows, which keep a shard writable when a second of its three voters fails.
//!
//! While a voter is absent, the leader adds two standbys in its zone, or else one in the zone of each other voter, and
//! [shares the absent voter's vote](crate::quorum) with them. The two remaining voters are still a quorum, so the
//! standbys receive no entry until one of those fails too. They then hold the log from that point, until two voters
//! have it again. A standby never leads, and hands its entries to a voter that can.
//!
//! Its state is in the shared log, apart from [archived](crate::archive) entries. docs/design/standbys.md has the argument.

mod messages;
mod search;
mod stop;
mod voter;

use std::collections::{BTreeMap, VecDeque};

use zonemeta_liveness::Incarnation;
use zonemeta_protocol::{Feature, MonotonicTime, NodeId, Position, ShardId, StandbyInspection};
use zonemeta_storage::StorageResult;

pub(crate) use self::messages::{StandbyAppend, StandbyResponse};
pub(crate) use self::search::ZoneSearch;
pub use self::voter::{Standby, StandbyHeader};
use crate::membership::Membership;
use crate::message::{Body, Kind};
use crate::retry::MAX_RETRY_INTERVAL;
use crate::rollback::{Configuration, LocalVoter, ReplicaKey};
use crate::{ReplicaContext, ReplicaId, ShardMessage};

/// The append that has created a standby. It waits for the standby's rollback check.
struct FirstAppend {
    message: ShardMessage,
    /// Like a frame, the append is valid only while this is the sender's process.
    sender: Option<Incarnation>,
    expires_at: MonotonicTime,
}

fn find_incarnation(context: &ReplicaContext, replica_id: ReplicaId) -> Option<Incarnation> {
    context.view.find_peer(replica_id.get_node_id())?.incarnation
}

/// The standbys of one worker. A removed one stays as a tombstone, until a later one of its shard replaces it.
#[derive(Default)]
pub struct Standbys {
    by_shard: BTreeMap<ShardId, Standby>,
    /// Until the next tick. One that has missed its removal may still have an archive.
    replaced: Vec<Standby>,
    first_appends: BTreeMap<ReplicaKey, FirstAppend>,
    /// Votes and acknowledgements, each with the log write that must be synced first.
    unsynced_replies: VecDeque<(u64, ShardMessage)>,
    /// The latest log write with a record of a standby, unless it is synced.
    unsynced_write_number: Option<u64>,
}

impl Standbys {
    pub fn insert_replayed(&mut self, standby: Standby) {
        self.by_shard.insert(standby.get_shard_id(), standby);
        // A crash may have left its last record unsynced.
        self.unsynced_write_number = Some(1);
    }

    /// Call before any worker runs, so that none erases the replayed entries as unclaimed rows.
    pub fn claim_archives(&self, context: &ReplicaContext) {
        context.claims.lock_archives().extend(self.by_shard.values().filter_map(Standby::find_archive_claim));
    }

    /// `message.to` must be the ID of a standby.
    pub fn handle_message(&mut self, context: &mut ReplicaContext, message: ShardMessage) {
        let (shard_id, from, to) = (message.shard_id, message.from, message.to);
        let log_bytes = context.log_buffer.len();
        let reply = self.dispatch_message(context, message);
        if context.log_buffer.len() > log_bytes {
            self.unsynced_write_number = Some(context.log_write_number);
        }
        let Some(body) = reply else { return self.handle_first_append(context, (shard_id, to)) };
        let reply = ShardMessage { shard_id, from: to, to: from, body };
        match self.unsynced_write_number.filter(|_| self.needs_sync(&reply)) {
            Some(write_number) => self.unsynced_replies.push_back((write_number, reply)),
            None => context.send_message(reply),
        }
    }

    /// A pre-vote promises nothing. It waits only behind a vote of its shard, whose candidate would leave its term.
    fn needs_sync(&self, reply: &ShardMessage) -> bool {
        let has_kind =
            |reply: &ShardMessage, kind| matches!(&reply.body, Body::Raft(message) if message.kind == kind);
        !has_kind(reply, Kind::PreVoteResponse)
            || self.unsynced_replies.iter().any(|(_, earlier)| {
                earlier.shard_id == reply.shard_id && has_kind(earlier, Kind::VoteResponse)
            })
    }

    fn handle_first_append(&mut self, context: &mut ReplicaContext, key: ReplicaKey) {
        if context.rollback.find_bound(key).is_some()
            && let Some(FirstAppend { message, sender, expires_at }) = self.first_appends.remove(&key)
            && context.now.monotonic < expires_at
            && sender == find_incarnation(context, message.from)
        {
            self.handle_message(context, message);
        }
    }

    /// Returns `None` unless `configuration` has the standby on this disk.
    fn create_standby(
        &mut self,
        context: &mut ReplicaContext,
        key @ (shard_id, id): ReplicaKey,
        configuration: &Configuration,
    ) -> Option<()> {
        self.replaced
            .extend(self.by_shard.insert(shard_id, Standby::create(context, shard_id, id, configuration)?));
        context.rollback.skip_check_of_new_shard(key, &configuration.unsplit_range);
        Some(())
    }

    /// Returns the reply, if it depends on the log.
    fn dispatch_message(&mut self, context: &mut ReplicaContext, message: ShardMessage) -> Option<Body> {
        let (shard_id, from, to) = (message.shard_id, message.from, message.to);
        if self.by_shard.get(&shard_id).is_none_or(|standby| standby.get_replica_id() < to) {
            match &message.body {
                Body::StandbyAppend(append) => {
                    let Some(configuration) = &append.configuration else {
                        let response = StandbyResponse { term: append.term, ..Default::default() };
                        return Some(Body::StandbyResponse(response));
                    };
                    self.create_standby(context, (shard_id, to), configuration)?;
                    let expires_at = context.now.monotonic + MAX_RETRY_INTERVAL;
                    let (message, sender) = (message.clone(), find_incarnation(context, from));
                    self.first_appends.insert((shard_id, to), FirstAppend { message, sender, expires_at });
                }
                Body::CreateStandby(configuration) => {
                    self.create_standby(context, (shard_id, to), configuration)?
                }
                // The first election of a child may need the standbys that it has inherited.
                _ if message.is_vote_request()
                    && Feature::PreparedSplits.is_enabled(context.cluster_version) =>
                {
                    return Some(Body::MissingVoter);
                }
                _ => {}
            }
        }
        let standby = self.by_shard.get_mut(&shard_id);
        let remaining = context.handle_rollback_check_message(standby.as_deref(), message);
        let standby = standby.filter(|standby| standby.get_replica_id() == to)?;
        match remaining {
            Some(message) => standby.handle_message(context, message),
            None => {
                standby.handle_rollback_check_message(context, from);
                None
            }
        }
    }

    /// The worker's log writes up to `write_number` are durable.
    pub fn handle_log_synced(&mut self, context: &mut ReplicaContext, write_number: u64) {
        self.unsynced_write_number.take_if(|number| *number <= write_number);
        while let Some((_, reply)) = self.unsynced_replies.pop_front_if(|(number, _)| *number <= write_number)
        {
            context.send_message(reply);
        }
    }

    pub fn handle_tick(&mut self, context: &mut ReplicaContext) -> StorageResult<()> {
        self.first_appends.retain(|_, append| context.now.monotonic < append.expires_at);
        self.replaced.drain(..).try_for_each(|standby| standby.delete_archive(context))?;
        self.by_shard.values_mut().try_for_each(|standby| {
            standby.handle_tick(context);
            standby.update_archive(context)
        })
    }

    /// `find_era` returns the era of the latest recovery of the shard that starts at a position, or 0. Returns that era for
    /// each standby of an earlier one.
    pub fn list_superseded(&self, find_era: impl Fn(ShardId, &Position) -> u64) -> Vec<(ShardId, u64)> {
        self.by_shard
            .iter()
            .filter_map(|(&id, standby)| Some((id, standby.find_later_era(&find_era)?)))
            .collect()
    }

    pub fn remove_standby(&mut self, context: &mut ReplicaContext, shard_id: ShardId) {
        self.by_shard.get_mut(&shard_id).expect("the shard has a standby").remove(context);
    }

    pub fn is_stopped(&self, context: &ReplicaContext, shard_id: ShardId) -> bool {
        self.by_shard.get(&shard_id).is_some_and(|standby| standby.is_stopped(context))
    }

    pub fn find_id_with_entries(&self, shard_id: ShardId) -> Option<ReplicaId> {
        self.by_shard.get(&shard_id).filter(|standby| standby.has_entries()).map(Standby::get_replica_id)
    }

    /// Requires [`Standbys::is_stopped`].
    pub fn capture_data(&self, context: &ReplicaContext, shard_id: ShardId) -> crate::SupersededData {
        self.by_shard[&shard_id].capture_data(context)
    }

    pub fn has_standby(&self, shard_id: ShardId, replica_id: ReplicaId) -> bool {
        self.by_shard
            .get(&shard_id)
            .is_some_and(|standby| standby.get_replica_id() == replica_id && !standby.is_removed())
    }

    pub(crate) fn iter_current_memberships<'a>(
        &'a self,
        context: &'a ReplicaContext,
    ) -> impl Iterator<Item = (ReplicaKey, &'a Membership)> {
        let standbys = self.by_shard.values().filter(|standby| standby.is_current(context));
        standbys.map(|standby| (standby.get_key(), standby.get_membership()))
    }

    pub fn iter_shard_ids(&self) -> impl Iterator<Item = ShardId> {
        self.by_shard.keys().copied()
    }

    /// Restates the shard's standby in the log, if it has one.
    pub fn write_checkpoint(&self, context: &mut ReplicaContext, shard_id: ShardId) {
        self.by_shard.get(&shard_id).inspect(|standby| standby.write_checkpoint(context));
    }

    /// Whether any standby votes, and the live members on other nodes that accept writes are no quorum of its shard.
    pub fn is_needed_for_quorum(&self, context: &ReplicaContext) -> bool {
        self.by_shard.values().any(|standby| standby.is_needed_for_quorum(context))
    }

    /// Returns the memory that retained entries use.
    pub fn get_size_bytes(&self) -> usize {
        self.by_shard.values().map(Standby::get_size_bytes).sum()
    }

    /// Iterates over the nodes that standbys send to unasked. It may repeat nodes.
    pub fn iter_peer_nodes<'a>(&'a self, context: &'a ReplicaContext) -> impl Iterator<Item = NodeId> {
        self.by_shard.values().flat_map(|standby| {
            standby
                .list_peer_nodes(context)
                .into_iter()
                .chain(standby.search_substitutes(context).contacted_nodes)
        })
    }

    /// Whether this node is stopping, and a leader is about to replace one of its standbys.
    pub fn is_awaiting_replacement(&self, context: &ReplicaContext) -> bool {
        self.by_shard.values().any(|standby| standby.search_substitutes(context).may_succeed)
    }

    /// Returns the term and the index of the last entry of the shard's standby.
    pub fn find_last_entry(&self, shard_id: ShardId) -> Option<(u64, u64)> {
        self.by_shard.get(&shard_id).map(|standby| standby.inspect_log().last_entry)
    }

    pub fn inspect_standbys(&self) -> impl Iterator<Item = StandbyInspection> {
        self.by_shard.values().filter(|standby| !standby.is_removed()).map(Standby::inspect_log)
    }
}
