//! Compares the digests of a shard's replicas.

use std::time::Duration;

use zonemeta_protocol::{
    ErrorCode, NodeId, Output, ReplicaDigest, ReplicaStatus, Reply, ShardId, ShardRequest, ShardVerification,
};

use super::context::Context;
use super::event::{Event, Step};
use super::replica_status_query::ReplicaStatusQuery;
use crate::errors::build_protocol_error;
use crate::routing::call::{CallRequest, Failure};

const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// One for each voter and the extra copy. Each restart makes every replica read all of its rows.
const MAX_RESTART_COUNT: u32 = 4;

pub(crate) struct VerificationTask {
    shard_id: ShardId,
    /// Known once the verification has started.
    log_index: Option<u64>,
    digests: Vec<(NodeId, Option<ReplicaDigest>)>,
    query: ReplicaStatusQuery,
    restart_count: u32,
}

impl VerificationTask {
    pub fn new(shard_id: ShardId) -> VerificationTask {
        VerificationTask {
            shard_id,
            log_index: None,
            digests: Vec::new(),
            query: ReplicaStatusQuery::default(),
            restart_count: 0,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::Start => {
                context.start_call(0, CallRequest::Shard(self.shard_id, ShardRequest::StartVerification))
            }
            Event::CallFinished { result, .. } if self.log_index.is_none() => {
                let reply = match result.reply.map_err(Failure::into_error) {
                    // The digests from before the restart may already differ.
                    Err(error) if self.restart_count > 0 && error.code == ErrorCode::RetryLater => {
                        return Ok(Some(self.take_output()));
                    }
                    reply => reply?,
                };
                let Reply::VerificationStarted { log_index, nodes } = reply else {
                    return Err(build_protocol_error("VerificationStarted"));
                };
                self.log_index = Some(log_index);
                self.digests = nodes.into_iter().map(|node_id| (node_id, None)).collect();
                self.start_query(context);
            }
            Event::CallFinished { tag, result } => {
                self.query.handle_result(context, tag, result);
                if self.query.unanswered_count == 0 {
                    return self.finish_query(context);
                }
            }
            Event::Catalog { .. } | Event::DelayElapsed => self.start_query(context),
        }
        Ok(None)
    }

    fn start_query(&mut self, context: &mut Context) {
        self.query = ReplicaStatusQuery::default();
        for (node_id, _) in self.digests.iter().filter(|(_, digest)| digest.is_none()) {
            if context.get_map().find_node(*node_id).is_none() {
                context.router.request_refresh();
            }
            self.query.query_node(context, *node_id, 1);
        }
    }

    /// Whether a missing digest will never arrive: its node has no replica, as after a move, or the replica has passed
    /// the entry by a snapshot or a restart. Damage is reported in any case.
    fn is_restart_needed(&self) -> bool {
        let replicas = self.query.get_replicas(self.shard_id);
        let is_removed =
            |node_id| self.query.has_all_answers(node_id) && replicas.iter().all(|(id, _)| *id != node_id);
        let has_skipped_entry = |(_, replica): &(NodeId, ReplicaStatus)| {
            replica.verification == Some(ReplicaDigest::NOT_STARTED)
                && Some(replica.applied_index) >= self.log_index
        };
        (self.digests.iter().any(|&(node_id, _)| is_removed(node_id))
            || replicas.iter().any(has_skipped_entry))
            && self
                .digests
                .iter()
                .flat_map(|(_, digest)| digest)
                .all(|digest| digest.damaged_range_count == 0)
    }

    fn finish_query(&mut self, context: &mut Context) -> Step {
        // A replica keeps only its latest digest, and that of a later verification serves as well.
        let digests =
            self.query.get_replicas(self.shard_id).iter().filter_map(|(_, replica)| replica.verification);
        let latest_index = digests.map(|digest| digest.log_index).max();
        if latest_index > self.log_index {
            self.log_index = latest_index;
            self.digests.iter_mut().for_each(|(_, digest)| *digest = None);
        }
        for (node_id, replica) in self.query.get_replicas(self.shard_id) {
            if let Some((_, digest)) = self.digests.iter_mut().find(|(other_id, _)| other_id == node_id) {
                *digest = replica.verification.filter(|digest| Some(digest.log_index) == self.log_index);
            }
        }
        if self.digests.iter().any(|(_, digest)| digest.is_none()) && !context.get_remaining_time().is_zero()
        {
            if self.restart_count < MAX_RESTART_COUNT && self.is_restart_needed() {
                (self.restart_count, self.log_index) = (self.restart_count + 1, None);
                return self.handle_event(context, Event::Start);
            }
            context.start_delay(VERIFICATION_POLL_INTERVAL);
            return Ok(None);
        }
        Ok(Some(self.take_output()))
    }

    fn take_output(&mut self) -> Output {
        let replicas = std::mem::take(&mut self.digests);
        Output::Verification(ShardVerification { shard_id: self.shard_id, replicas })
    }
}
