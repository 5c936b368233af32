//! The cluster status.
//!
//! A missing answer shows only that this client did not reach a node in time. The node's peers and followers then
//! say whether it is live and which shards it leads.

use std::collections::BTreeSet;
use std::collections::{BTreeMap, VecDeque};

use zonemeta_protocol::{
    ClusterMap, ClusterStatus, Error, ErrorCode, NodeId, NodeStatus, Output, Position, ReplicaStatus,
    RequestBody, ShardDescriptor, ShardStatus,
};

use super::context::Context;
use super::event::{Event, Step};
use super::replica_status_query::{QUERY_OPTIONS, ReplicaStatusQuery};
use crate::routing::call::CallRequest;

/// Each query may need a TLS handshake. More at once would spend their timeout in the client's own queue.
const MAX_CONCURRENT_QUERY_COUNT: u32 = 48;
/// For a node that its peers do not report as down.
const MAX_ATTEMPT_COUNT: u32 = 3;
/// Above every node ID.
const REGISTRY_TAG: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct StatusTask {
    query: Box<ReplicaStatusQuery>,
    /// Has every node that was ever queued.
    attempt_counts: BTreeMap<NodeId, u32>,
    queued_nodes: VecDeque<NodeId>,
}

impl StatusTask {
    /// The map may be stale, so the task refreshes the registry, and takes the shards from the replicas' answers.
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::CallFinished { tag: REGISTRY_TAG, result } => {
                self.query.unanswered_count -= 1;
                _ = context.router.merge_map_reply(result);
                self.queue_new_nodes(context);
            }
            Event::CallFinished { tag, result } => {
                self.query.handle_result(context, tag, result);
                self.queued_nodes.push_back(NodeId(tag as u16));
            }
            _ => {
                self.queue_new_nodes(context);
                self.query_queued_nodes(context);
                self.query.unanswered_count += 1;
                let body = RequestBody::GetMap { start: Position::default(), max_shard_count: 0 };
                context.start_call_with_options(REGISTRY_TAG, CallRequest::AnyNode(body), QUERY_OPTIONS);
            }
        }
        self.query_queued_nodes(context);
        if self.query.unanswered_count > 0 {
            return Ok(None);
        }
        self.check_completeness()?;
        let latest = self.query.replicas.values().filter_map(|replicas| {
            replicas
                .iter()
                .map(|(_, replica)| &replica.descriptor)
                .max_by_key(|descriptor| descriptor.generation)
        });
        context.router.merge_descriptors(latest.cloned().collect());
        let status = self.build_status(&context.get_map());
        for shard in status.shards.iter().filter(|shard| shard.leader.is_none()) {
            shard.voters.iter().for_each(|&node_id| self.query.repeat_query(context, node_id, shard.id));
        }
        Ok((self.query.unanswered_count == 0).then_some(Output::Status(status)))
    }

    fn queue_new_nodes(&mut self, context: &Context) {
        for node in &context.get_map().nodes {
            self.attempt_counts.entry(node.id).or_insert_with(|| {
                self.queued_nodes.push_back(node.id);
                0
            });
        }
    }

    fn query_queued_nodes(&mut self, context: &mut Context) {
        while self.query.unanswered_count < MAX_CONCURRENT_QUERY_COUNT
            && !context.get_remaining_time().is_zero()
            && let Some(node_id) = self.queued_nodes.pop_front()
        {
            let is_down = self.query.peer_verdicts.get(&node_id) == Some(&false);
            let attempt_count = self.attempt_counts.entry(node_id).or_default();
            if !is_down && !self.query.has_answer(node_id) && *attempt_count < MAX_ATTEMPT_COUNT {
                self.query.query_node(context, node_id, *attempt_count);
                *attempt_count += 1;
            }
        }
    }

    /// Fails if the timeout has left nothing known about a node.
    fn check_completeness(&self) -> Result<(), Error> {
        let is_unknown = |(node_id, attempt_count): &(&NodeId, &u32)| {
            **attempt_count < MAX_ATTEMPT_COUNT
                && !self.query.has_answer(**node_id)
                && !self.query.peer_verdicts.contains_key(node_id)
        };
        let (unknown_count, node_count) =
            (self.attempt_counts.iter().filter(is_unknown).count(), self.attempt_counts.len());
        if unknown_count == 0 {
            return Ok(());
        }
        let message = format!("{unknown_count} of {node_count} nodes were not queried within the timeout");
        Err(Error::new(ErrorCode::RetryLater, message))
    }

    fn build_status(&self, map: &ClusterMap) -> ClusterStatus {
        let nodes = map.nodes.iter().map(|node| NodeStatus {
            id: node.id,
            zone: node.zone.clone(),
            address: node.address.clone(),
            is_live: self.query.is_live(node.id),
        });
        let replicas = self.query.replicas.values().flatten();
        let waiting = Vec::from_iter(replicas.filter(|(_, replica)| !replica.awaited_nodes.is_empty()));
        ClusterStatus {
            nodes: nodes.collect(),
            controller: self.build_shard_status(&map.controller, &[]),
            shards: map.shards.iter().map(|shard| self.build_shard_status(shard, &waiting)).collect(),
        }
    }

    /// `waiting` has the replicas of all shards that await a node. One that has missed a split blocks the child on
    /// its node too.
    fn build_shard_status(
        &self,
        shard: &ShardDescriptor,
        waiting: &[&(NodeId, ReplicaStatus)],
    ) -> ShardStatus {
        let replicas = self.query.get_replicas(shard.id).iter();
        let serving_replica = replicas
            .clone()
            .filter(|(_, replica)| replica.is_serving)
            .max_by_key(|(_, replica)| replica.term);
        let source =
            serving_replica.or(replicas.max_by_key(|(_, replica)| (replica.applied_index, replica.term)));
        let (voters, learners) = match source {
            Some((_, replica)) => (replica.voters.clone(), replica.learners.clone()),
            None => (shard.nodes.clone(), Vec::new()),
        };
        let leader = serving_replica.map(|(node_id, _)| *node_id).or_else(|| {
            shard.nodes.iter().copied().find(|&id| {
                !self.query.has_all_answers(id) && self.query.followed_leaders.contains(&(shard.id, id))
            })
        });
        let parents =
            waiting.iter().copied().take_while(|_| leader.is_none()).filter(|(node_id, replica)| {
                shard.has_replica_on(*node_id) && replica.descriptor.range.contains(&shard.range.start)
            });
        let replicas = self.query.get_replicas(shard.id).iter().chain(parents);
        // An elected leader does not serve while its first commit waits for a repair. It repairs nothing while another
        // voter awaits a node, and a waiver ends that wait. No commit needs an extra copy or the target of a move.
        let is_repairing = |(sender_id, sender): &&(NodeId, ReplicaStatus)| {
            // A wiped voter is in `learners` until it has its rows.
            let is_voter = |id| {
                sender.voters.contains(id)
                    || sender.learners.contains(id) && sender.descriptor.nodes.contains(id)
            };
            let mut others = replicas.clone().filter(|(id, _)| id != sender_id && is_voter(id));
            sender.repair_bytes > 0 && others.all(|(_, other)| other.awaited_nodes.is_empty())
        };
        let senders = self.query.get_replicas(shard.id).iter().filter(is_repairing);
        let (repair_bytes, repair_time_s) = serving_replica
            .or(senders.max_by_key(|(_, replica)| replica.term))
            .filter(|(_, replica)| replica.repair_bytes > 0)
            .map_or((0, None), |(_, replica)| (replica.repair_bytes, replica.repair_time_s));
        // A replica that is cut off from its leader takes live nodes for down.
        let awaited: BTreeSet<NodeId> = replicas
            .flat_map(|(_, replica)| replica.awaited_nodes.clone())
            .filter(|&id| leader.is_none() || !self.query.is_live(id))
            .collect();
        let (successor, awaited_nodes) = (shard.get_successor(leader), Vec::from_iter(awaited));
        ShardStatus {
            id: shard.id,
            leader,
            successor,
            voters,
            learners,
            standbys: source.map_or(Vec::new(), |(_, replica)| replica.standbys.clone()),
            awaited_nodes,
            repair_bytes,
            repair_time_s,
        }
    }
}
