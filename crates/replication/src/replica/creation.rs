//! Creates a replica without rows.
//!
//! A new member is created by its first snapshot offer or tail grant. So is the child of a split that the node's
//! parent replica has skipped through a snapshot. A voter may be needed to elect the leader that sends those, so a
//! candidate can create it too.

use zonemeta_protocol::PositionRange;
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use super::{JobOutput, JobResult, Replica, TailMessage};
use crate::change_history::ChangeHistory;
use crate::log_record::VoteState;
use crate::log_store::LogStore;
use crate::message::{Body, Kind, RaftMessage};
use crate::range_claims::RowOrigin;
use crate::replica_rows::{AppliedState, ReplicaHeader};
use crate::{ReplayedReplica, ReplicaContext, ReplicaId, ShardMessage, row_keys};

/// Replay ignores the log of a replica that the engine lacks, so a replica must not vote before its header is
/// flushed.
pub(super) enum HeaderState {
    Durable,
    Unflushed,
    /// Holds the latest vote request.
    Flushing(ReplicaId, Box<RaftMessage>),
}

impl Replica {
    /// Handles a message for a replica that this node does not have. Returns the replica if the message
    /// creates it; it then replaces `previous`, the node's replica of the shard with a lower ID.
    pub fn handle_message_for_missing_replica(
        context: &mut ReplicaContext,
        previous: Option<&mut Replica>,
        message: ShardMessage,
    ) -> StorageResult<Option<Replica>> {
        let ShardMessage { shard_id, from, to, body } = message;
        let reply = match body {
            Body::SnapshotOffer(offer) => match Self::create_empty(context, previous, to, &offer.header)? {
                Some(mut replica) => {
                    replica.handle_snapshot_offer(context, from, *offer)?;
                    return Ok(Some(replica));
                }
                None => {
                    Body::SnapshotRefusal { snapshot_id: offer.snapshot_id, committed_entries: Vec::new() }
                }
            },
            Body::Tail(ref tail_message) => {
                let TailMessage::Grant(offer) = &**tail_message else { return Ok(None) };
                let Some(mut replica) = Self::create_empty(context, previous, to, &offer.header)? else {
                    return Ok(None);
                };
                replica.handle_message(context, ShardMessage { shard_id, from, to, body })?;
                return Ok(Some(replica));
            }
            Body::CreateVoter(header) => return Self::create_empty(context, previous, to, &header),
            Body::Raft(RaftMessage { kind: Kind::Append | Kind::Heartbeat, .. }) => Body::RequestSnapshot,
            Body::Raft(RaftMessage { kind: Kind::PreVote | Kind::Vote, .. }) => Body::MissingVoter,
            Body::SnapshotChunk(chunk) => Body::SnapshotEnd { snapshot_id: chunk.snapshot_id },
            _ => return Ok(None),
        };
        context.send_message(ShardMessage { shard_id, from: to, to: from, body: reply });
        Ok(None)
    }

    /// `source` is the header of another replica of the shard.
    fn create_empty(
        context: &mut ReplicaContext,
        previous: Option<&mut Replica>,
        replica_id: ReplicaId,
        source: &ReplicaHeader,
    ) -> StorageResult<Option<Replica>> {
        let is_new_shard = previous.is_none();
        let previous_origin = previous.as_deref().and_then(Replica::find_row_origin);
        let member = source.membership.find_member(replica_id);
        if member.is_none_or(|member| member.disk_id != context.disk_id)
            || previous.is_some_and(|previous| previous.commit_known_splits(&source.split_entries))
        {
            return Ok(None);
        }
        let header = ReplicaHeader { replica_id, is_incomplete: true, ..source.clone() };
        let applied = AppliedState::default();
        if !claim_empty_range(context, &header, &applied, is_new_shard, previous_origin)? {
            return Ok(None);
        }
        let replayed = ReplayedReplica::new(header, applied, VoteState::default(), LogStore::default());
        Ok(Some(Replica { header_state: HeaderState::Unflushed, ..Replica::new(context, replayed) }))
    }

    pub(super) fn handle_missing_voter(&self, context: &mut ReplicaContext, from: ReplicaId) {
        if !self.raft.has_leader() {
            let body = match from.is_standby() {
                true => Body::CreateStandby(Box::new(self.build_configuration())),
                false => Body::CreateVoter(Box::new(self.header.clone())),
            };
            self.send_body(context, from, body);
        }
    }

    /// Returns the request if this replica may answer it now. Otherwise it is handled after a flush.
    pub(super) fn admit_vote_request(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: RaftMessage,
    ) -> Option<RaftMessage> {
        match self.header_state {
            HeaderState::Durable => return Some(message),
            HeaderState::Flushing(..) => {}
            HeaderState::Unflushed => {
                let job = context.flush.create_job(JobOutput(JobResult::HeaderFlushed));
                context.jobs.push((self.get_shard_id(), self.header.replica_id, job));
            }
        }
        self.header_state = HeaderState::Flushing(from, Box::new(message));
        None
    }

    pub(super) fn handle_header_flushed(&mut self, context: &mut ReplicaContext) {
        if let HeaderState::Flushing(from, message) =
            std::mem::replace(&mut self.header_state, HeaderState::Durable)
        {
            self.handle_vote_request(context, from, *message);
        }
    }
}

/// Replaces the shard's claim by the range of `header`, erases that range, and writes the replica's own rows. The rest
/// of the claim belongs to the children of missed splits, and becomes old rows if `previous_origin` is set.
/// Returns false and changes nothing if another shard claims a part of the range, or if `is_new_shard` and a split
/// has just created the shard.
pub(super) fn claim_empty_range(
    context: &ReplicaContext,
    header: &ReplicaHeader,
    applied: &AppliedState,
    is_new_shard: bool,
    previous_origin: Option<RowOrigin>,
) -> StorageResult<bool> {
    let (shard_id, range) = (header.descriptor.id, &header.descriptor.range);
    let mut ranges = context.claims.lock_ranges();
    if ranges
        .iter()
        .any(|(&id, claim)| if id == shard_id { is_new_shard } else { claim.intersect(range).is_some() })
    {
        return Ok(false);
    }
    let mut builder = WriteBatchBuilder::default();
    if let Some(previous) = ranges.insert(shard_id, range.clone()).filter(|claim| claim.end > range.end) {
        let remainder = PositionRange { start: range.end.clone(), end: previous.end };
        context.release_rows(remainder, previous_origin, &mut builder);
    }
    context.engine.discard_staging(shard_id.0);
    header.put_row(&mut builder);
    applied.put_row(shard_id, &mut builder);
    ChangeHistory::new(header.replica_id, None).put_row(shard_id, &mut builder);
    context.claims.lock_old_rows().remove_range(range, &mut builder);
    for (start, end) in row_keys::list_spans(&header.descriptor) {
        builder.delete_range(&start, &end);
    }
    context.engine.write(&[builder.take_batch()])?;
    Ok(true)
}
