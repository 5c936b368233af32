//! The leader's part in a split.
//!
//! From the proposal until it is applied, the machine proposes nothing and receives only lookups below the child's
//! start (safety rule 4). The service is then dropped with its unanswered requests and read jobs, as at the end of a
//! term, so nothing that began with the old range continues once the child can serve.

use zonemeta_protocol::{Position, Rejection, ShardId, ShardRequest, SplitPoint};
use zonemeta_replication::row_sizes::find_size_median;
use zonemeta_replication::{Replica, ReplicaContext, ReplyId};

use super::{Service, build_descriptor_reply};
use crate::admission::EffectBuffer;
use crate::effect::JobResult;
use crate::{Effect, Job};

pub(super) struct SplitRequest {
    reply_id: ReplyId,
    generation: u64,
    child_id: ShardId,
    /// `None` if no position divides the shard.
    start: Option<Position>,
}

pub(super) struct ProposedSplit {
    log_index: u64,
    start: Position,
}

impl Service {
    pub(super) fn request_split(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
        (reply_id, generation): (ReplyId, u64),
        child_id: ShardId,
        point: SplitPoint,
    ) {
        let build_request = move |start| SplitRequest { reply_id, generation, child_id, start };
        let start = match point {
            SplitPoint::At(start) => Some(start),
            SplitPoint::MedianLoad => self.load.find_median(),
            SplitPoint::MedianSize
                if replica.check_split(context, generation, child_id, None) != Ok(true) =>
            {
                None
            }
            SplitPoint::MedianSize => {
                let (descriptor, service_id) = (replica.get_descriptor().clone(), self.id);
                return effect_buffer.effects.push(Effect::Run(Job::new(false, move |engine| {
                    let output = Box::new(build_request(find_size_median(engine, &descriptor.range)));
                    Ok(JobResult::Read {
                        reply_id: None,
                        shard_id: descriptor.id,
                        service_id,
                        output: Some(output),
                        permit: None,
                    })
                })));
            }
        };
        self.split_requests.push_back(build_request(start));
    }

    /// Proposes the first requested split that is possible, once the machine is ready, and answers the others.
    pub(super) fn propose_splits(
        &mut self,
        context: &ReplicaContext,
        replica: &mut Replica,
        effect_buffer: &mut EffectBuffer,
    ) {
        while let Some(request) =
            self.split_requests.pop_front_if(|_| !replica.are_standbys_leaving_for_split(context))
        {
            let SplitRequest { reply_id, generation, child_id, .. } = request;
            match (replica.check_split(context, generation, child_id, request.start.as_ref()), &request.start)
            {
                (Err(reason), _) => {
                    replica.resume_standbys();
                    self.machine_effects.responses.push((reply_id, Err(Rejection::InvalidArgument(reason))));
                    continue;
                }
                (Ok(true), Some(start)) => {
                    if !replica.remove_standbys_for_split(context)
                        || !self.call_machine(context, replica, effect_buffer, |machine, machine_context| {
                            machine.prepare_split(machine_context, start)
                        })
                    {
                        return self.split_requests.push_front(request);
                    }
                    self.propose_changes(context, replica, effect_buffer);
                    if self.row_error.is_some() {
                        return replica.resume_standbys();
                    }
                    if let Some(reason) = self.proposal_error.clone() {
                        replica.resume_standbys();
                        if let Some(pending) = self.callers.remove_request(reply_id) {
                            effect_buffer
                                .answer_caller(pending.caller, Err(Rejection::InvalidArgument(reason)));
                        }
                        return;
                    }
                    let log_index = replica.propose_split(context, child_id, start.clone());
                    self.proposed_split = Some(ProposedSplit { log_index, start: start.clone() });
                }
                (Ok(_), _) => replica.resume_standbys(),
            }
            let log_index = self.proposed_split.as_ref().map_or(0, |split| split.log_index);
            self.replica_requests.push((log_index, reply_id, build_descriptor_reply));
        }
    }

    /// Whether the request must wait for a proposed split.
    #[inline]
    pub fn is_blocked_by_split(&self, request: &ShardRequest) -> bool {
        self.proposed_split.as_ref().is_some_and(
            |split| !matches!(request, ShardRequest::Get { position } if *position < split.start),
        )
    }

    pub fn is_split_applied(&self, replica: &Replica) -> bool {
        self.proposed_split.as_ref().is_some_and(|split| split.log_index <= replica.get_applied_index())
    }
}
