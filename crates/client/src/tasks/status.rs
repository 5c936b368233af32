//! Operations that ask replicas about themselves: cluster status and shard verification.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zonemeta_protocol::{
    ClusterMap, ClusterStatus, NodeId, NodeStatus, Output, Position, ReplicaDigest, ReplicaStatus, Reply,
    RequestBody, ShardDescriptor, ShardId, ShardRequest, ShardStatus, ShardVerification,
};

use super::{Context, Event, Step, build_protocol_error};
use crate::Options;
use crate::routing::{CallRequest, CallResult, Failure};

/// Short, so that the status is available during a zone loss.
const SURVEY_OPTIONS: Options = Options::with_single_attempt(Duration::from_millis(300));
/// A new client needs a TLS handshake with every node.
const SURVEY_TIMEOUT_PER_NODE: Duration = Duration::from_millis(3);
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the requests that one node's reply can cause.
const MAX_WORKER_COUNT: u32 = 4096;
/// Above every node ID.
const REGISTRY_TAG: u32 = u32::MAX;

/// Collects the replicas of every worker of some nodes. A call's tag is its node ID.
#[derive(Default)]
struct Survey {
    unanswered_count: u32,
    live_nodes: BTreeSet<NodeId>,
    replicas: BTreeMap<ShardId, Vec<(NodeId, ReplicaStatus)>>,
}

impl Survey {
    fn query_worker(&mut self, context: &mut Context, node_id: NodeId, worker_index: u32) {
        self.unanswered_count += 1;
        let request = CallRequest::Node(node_id, RequestBody::GetReplicas { worker_index });
        let timeout =
            SURVEY_OPTIONS.timeout.max(SURVEY_TIMEOUT_PER_NODE * context.get_map().nodes.len() as u32);
        context.start_call_with_options(node_id.0.into(), request, Options::with_single_attempt(timeout));
    }

    fn handle_result(&mut self, context: &mut Context, tag: u32, result: CallResult) {
        self.unanswered_count -= 1;
        let node_id = NodeId(tag as u16);
        let Ok(Reply::Replicas { worker_count, replicas }) = result.reply else { return };
        if self.live_nodes.insert(node_id) {
            for worker_index in 1..worker_count.min(MAX_WORKER_COUNT) {
                self.query_worker(context, node_id, worker_index);
            }
        }
        for replica in replicas {
            self.replicas.entry(replica.shard_id).or_default().push((node_id, replica));
        }
    }

    fn get_replicas(&self, shard_id: ShardId) -> &[(NodeId, ReplicaStatus)] {
        self.replicas.get(&shard_id).map_or(&[], Vec::as_slice)
    }
}

#[derive(Default)]
pub(crate) struct StatusTask {
    survey: Survey,
    queried_nodes: BTreeSet<NodeId>,
}

impl StatusTask {
    /// The map may be stale, so the task refreshes the registry, and takes the shards from the replicas' answers.
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::CallFinished { tag: REGISTRY_TAG, result } => {
                self.survey.unanswered_count -= 1;
                _ = context.router.merge_map_reply(result);
                self.query_new_nodes(context);
            }
            Event::CallFinished { tag, result } => self.survey.handle_result(context, tag, result),
            _ => {
                self.query_new_nodes(context);
                self.survey.unanswered_count += 1;
                let body = RequestBody::GetMap { start: Position::default(), max_shard_count: 0 };
                context.start_call_with_options(REGISTRY_TAG, CallRequest::AnyNode(body), SURVEY_OPTIONS);
            }
        }
        if self.survey.unanswered_count > 0 {
            return Ok(None);
        }
        let latest = self.survey.replicas.values().filter_map(|replicas| {
            replicas
                .iter()
                .map(|(_, replica)| &replica.descriptor)
                .max_by_key(|descriptor| descriptor.generation)
        });
        context.router.merge_descriptors(latest.cloned().collect());
        Ok(Some(Output::Status(self.build_status(&context.get_map()))))
    }

    fn query_new_nodes(&mut self, context: &mut Context) {
        for node in context.get_map().nodes.iter().filter(|node| self.queried_nodes.insert(node.id)) {
            self.survey.query_worker(context, node.id, 0);
        }
    }

    fn build_status(&self, map: &ClusterMap) -> ClusterStatus {
        let nodes = map.nodes.iter().map(|node| NodeStatus {
            id: node.id,
            zone: node.zone.clone(),
            address: node.address.clone(),
            is_live: self.survey.live_nodes.contains(&node.id),
        });
        ClusterStatus {
            nodes: nodes.collect(),
            controller: self.build_shard_status(&map.controller),
            shards: map.shards.iter().map(|shard| self.build_shard_status(shard)).collect(),
        }
    }

    fn build_shard_status(&self, shard: &ShardDescriptor) -> ShardStatus {
        let replicas = self.survey.get_replicas(shard.id).iter();
        let leader = replicas
            .clone()
            .filter(|(_, replica)| replica.is_serving)
            .max_by_key(|(_, replica)| replica.term);
        let source = leader.or(replicas.max_by_key(|(_, replica)| (replica.applied_index, replica.term)));
        let (voters, learners) = match source {
            Some((_, replica)) => (replica.voters.clone(), replica.learners.clone()),
            None => (shard.nodes.clone(), Vec::new()),
        };
        let leader = leader.map(|(node_id, _)| *node_id);
        ShardStatus { id: shard.id, leader, successor: shard.get_successor(leader), voters, learners }
    }
}

pub(crate) struct VerificationTask {
    shard_id: ShardId,
    /// Known once the verification has started.
    log_index: Option<u64>,
    digests: Vec<(NodeId, Option<ReplicaDigest>)>,
    survey: Survey,
}

impl VerificationTask {
    pub fn new(shard_id: ShardId) -> VerificationTask {
        VerificationTask { shard_id, log_index: None, digests: Vec::new(), survey: Survey::default() }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::Start => {
                context.start_call(0, CallRequest::Shard(self.shard_id, ShardRequest::StartVerification))
            }
            Event::CallFinished { result, .. } if self.log_index.is_none() => {
                let Reply::VerificationStarted { log_index, nodes } =
                    result.reply.map_err(Failure::into_error)?
                else {
                    return Err(build_protocol_error("VerificationStarted"));
                };
                self.log_index = Some(log_index);
                self.digests = nodes.into_iter().map(|node_id| (node_id, None)).collect();
                self.start_survey(context);
            }
            Event::CallFinished { tag, result } => {
                self.survey.handle_result(context, tag, result);
                if self.survey.unanswered_count == 0 {
                    return Ok(self.finish_survey(context));
                }
            }
            Event::Catalog { .. } | Event::DelayElapsed => self.start_survey(context),
        }
        Ok(None)
    }

    fn start_survey(&mut self, context: &mut Context) {
        self.survey = Survey::default();
        for (node_id, _) in self.digests.iter().filter(|(_, digest)| digest.is_none()) {
            if context.get_map().find_node(*node_id).is_none() {
                context.router.request_refresh();
            }
            self.survey.query_worker(context, *node_id, 0);
        }
    }

    fn finish_survey(&mut self, context: &mut Context) -> Option<Output> {
        for (node_id, replica) in self.survey.get_replicas(self.shard_id) {
            if let Some((_, digest)) = self.digests.iter_mut().find(|(other_id, _)| other_id == node_id) {
                *digest = replica.verification.filter(|digest| Some(digest.log_index) == self.log_index);
            }
        }
        if self.digests.iter().any(|(_, digest)| digest.is_none()) && !context.get_remaining_time().is_zero()
        {
            context.start_delay(VERIFICATION_POLL_INTERVAL);
            return None;
        }
        let replicas = std::mem::take(&mut self.digests);
        Some(Output::Verification(ShardVerification { shard_id: self.shard_id, replicas }))
    }
}
