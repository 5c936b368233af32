//! Asks nodes for their replicas, and for what they see of other nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use zonemeta_protocol::{NodeId, ReplicaStatus, Reply, RequestBody, ShardId};

use super::context::Context;
use crate::options::Options;
use crate::routing::call::{CallRequest, CallResult};

/// Short, so that the status is available during a zone loss. It covers a dial with a TLS handshake.
pub(super) const QUERY_OPTIONS: Options = Options::with_single_attempt(Duration::from_millis(300));
/// Bounds the requests that one node's reply can cause.
pub(super) const MAX_WORKER_COUNT: u32 = 4096;

/// A call's tag is its node ID.
#[derive(Default)]
pub(super) struct ReplicaStatusQuery {
    pub unanswered_count: u32,
    pub replicas: BTreeMap<ShardId, Vec<(NodeId, ReplicaStatus)>>,
    /// By each node that has answered, the number of its workers that have not.
    missing_worker_counts: BTreeMap<NodeId, u32>,
    /// By each node of several workers that has answered, their number, until [`ReplicaStatusQuery::repeat_query`].
    worker_counts: BTreeMap<NodeId, u32>,
    /// By each node that an answer names as a peer, whether any names it as live.
    pub peer_verdicts: BTreeMap<NodeId, bool>,
    /// The nodes whose own answer says that they cannot take part in commits.
    down_nodes: BTreeSet<NodeId>,
    /// The leaders that followers hear from.
    pub followed_leaders: BTreeSet<(ShardId, NodeId)>,
}

impl ReplicaStatusQuery {
    /// Each attempt after number 0 gets twice the time of the previous one.
    pub fn query_node(&mut self, context: &mut Context, node_id: NodeId, attempt_number: u32) {
        self.query_worker(context, node_id, 0, QUERY_OPTIONS.timeout * (1 << attempt_number));
    }

    /// Asks all workers of the node again if none has listed the shard, which may have migrated from one that had yet
    /// to answer to one that had answered. Does so once per node.
    pub fn repeat_query(&mut self, context: &mut Context, node_id: NodeId, shard_id: ShardId) {
        if self.has_all_answers(node_id)
            && self.get_replicas(shard_id).iter().all(|(id, _)| *id != node_id)
            && let Some(worker_count) = self.worker_counts.remove(&node_id)
        {
            self.query_workers(context, node_id, 0..worker_count);
        }
    }

    fn query_workers(&mut self, context: &mut Context, node_id: NodeId, worker_indexes: Range<u32>) {
        for worker_index in worker_indexes {
            self.query_worker(context, node_id, worker_index, 4 * QUERY_OPTIONS.timeout);
        }
    }

    fn query_worker(&mut self, context: &mut Context, node_id: NodeId, worker_index: u32, timeout: Duration) {
        self.unanswered_count += 1;
        let request = CallRequest::Node(node_id, RequestBody::GetReplicas { worker_index });
        context.start_call_with_options(node_id.0.into(), request, Options::with_single_attempt(timeout));
    }

    pub fn handle_result(&mut self, context: &mut Context, tag: u32, result: CallResult) {
        self.unanswered_count -= 1;
        let node_id = NodeId(tag as u16);
        let Ok(Reply::Replicas { worker_count, replicas, peers }) = result.reply else { return };
        if !self.has_answer(node_id) && worker_count > 1 {
            self.worker_counts.insert(node_id, worker_count.min(MAX_WORKER_COUNT));
            self.query_workers(context, node_id, 1..worker_count.min(MAX_WORKER_COUNT));
        }
        let missing_count = self.missing_worker_counts.entry(node_id).or_insert(worker_count);
        *missing_count = missing_count.saturating_sub(1);
        for replica in replicas {
            self.replicas.entry(replica.shard_id).or_default().push((node_id, replica));
        }
        for (peer_id, is_live) in peers.liveness {
            if peer_id == node_id && !is_live {
                self.down_nodes.insert(node_id);
            } else {
                *self.peer_verdicts.entry(peer_id).or_default() |= is_live;
            }
        }
        self.followed_leaders.extend(peers.followed_leaders);
    }

    /// A node that answers is down only if its peers agree, because it also reports that when they are all lost.
    pub fn is_live(&self, node_id: NodeId) -> bool {
        match self.peer_verdicts.get(&node_id) {
            Some(true) => true,
            Some(false) if self.down_nodes.contains(&node_id) => false,
            _ => self.has_answer(node_id),
        }
    }

    pub fn has_answer(&self, node_id: NodeId) -> bool {
        self.missing_worker_counts.contains_key(&node_id)
    }

    pub fn has_all_answers(&self, node_id: NodeId) -> bool {
        self.missing_worker_counts.get(&node_id) == Some(&0)
    }

    pub fn get_replicas(&self, shard_id: ShardId) -> &[(NodeId, ReplicaStatus)] {
        self.replicas.get(&shard_id).map_or(&[], Vec::as_slice)
    }
}
