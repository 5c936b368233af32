//! Asks every worker of every node for its hot keys, and adds up the answers. The controller takes no part.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zonemeta_protocol::{
    BucketId, CatalogQuery, Error, ErrorCode, HOT_KEY_WINDOW_S, HotBucket, HotKey, HotKeys,
    MAX_HOT_ENTRY_COUNT, NodeId, Output, Position, Reply, RequestBody,
};

use super::bucket_names::BucketNames;
use super::context::Context;
use super::event::{Event, Step};
use super::replica_status_query::{MAX_WORKER_COUNT, QUERY_OPTIONS};
use crate::options::Options;
use crate::routing::call::{CallRequest, Failure};

/// Above the nodes of one zone of a large cluster, so that a lost zone costs one timeout.
const MAX_CONCURRENT_QUERY_COUNT: u32 = 256;
/// The node with the hot key may be overloaded, and handshakes have a low priority there.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the memory of the merge. A key has two entries only after a change of its leader.
const MAX_MERGED_KEY_COUNT: usize = 8 * MAX_HOT_ENTRY_COUNT;
/// Any other tag is a node ID.
const REGISTRY_TAG: u32 = u32::MAX;
const NAMES_TAG: u32 = u32::MAX - 1;

#[derive(Default)]
pub(crate) struct HotKeysTask {
    unanswered_count: u32,
    /// Node IDs and worker indexes.
    queued_workers: VecDeque<(NodeId, u32)>,
    /// Has every node that was ever queued.
    missing_worker_counts: BTreeMap<NodeId, u32>,
    answered_nodes: BTreeSet<NodeId>,
    buckets: BTreeMap<BucketId, HotBucket>,
    result: HotKeys,
    /// The end of the timeout, which is kept for the names of the buckets.
    reserved_time: Duration,
    error: Option<Error>,
}

impl HotKeysTask {
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::CallFinished { tag: NAMES_TAG, result } => {
                return Ok(Some(
                    self.build_output(&BucketNames::from_reply(result.reply).unwrap_or_default()),
                ));
            }
            Event::CallFinished { tag: REGISTRY_TAG, result } => {
                self.unanswered_count -= 1;
                _ = context.router.merge_map_reply(result);
                self.queue_new_nodes(context);
            }
            Event::CallFinished { tag, result } => {
                self.unanswered_count -= 1;
                self.merge_reply(NodeId(tag as u16), result.reply);
            }
            _ => {
                self.reserved_time = context.get_remaining_time() / 4;
                self.queue_new_nodes(context);
                self.unanswered_count += 1;
                let body = RequestBody::GetMap { start: Position::default(), max_shard_count: 0 };
                context.start_call_with_options(REGISTRY_TAG, CallRequest::AnyNode(body), QUERY_OPTIONS);
            }
        }
        self.query_queued_workers(context);
        if self.unanswered_count > 0 {
            return Ok(None);
        }
        if self.answered_nodes.is_empty() {
            return Err(self
                .error
                .take()
                .unwrap_or_else(|| Error::new(ErrorCode::RetryLater, "no node has answered")));
        }
        self.finish_merge();
        let (keys, buckets) = (self.result.keys.iter(), self.result.buckets.iter());
        let bucket_ids: BTreeSet<_> =
            keys.map(|key| key.bucket_id).chain(buckets.map(|bucket| bucket.bucket_id)).collect();
        if bucket_ids.is_empty() {
            return Ok(Some(self.build_output(&BucketNames::default())));
        }
        let query = CatalogQuery::FindNames { bucket_ids: Vec::from_iter(bucket_ids) };
        let options = Options { timeout: MAX_QUERY_TIMEOUT, ..context.progress.options };
        context.start_call_with_options(NAMES_TAG, query.into(), options);
        Ok(None)
    }

    fn queue_new_nodes(&mut self, context: &Context) {
        for node in &context.get_map().nodes {
            self.missing_worker_counts.entry(node.id).or_insert_with(|| {
                self.queued_workers.push_back((node.id, 0));
                1
            });
        }
    }

    fn query_queued_workers(&mut self, context: &mut Context) {
        // Each query leaves time for another, because a node's first answer tells the number of its workers.
        let timeout =
            (context.get_remaining_time().saturating_sub(self.reserved_time) * 2 / 3).min(MAX_QUERY_TIMEOUT);
        while self.unanswered_count < MAX_CONCURRENT_QUERY_COUNT
            && !timeout.is_zero()
            && let Some((node_id, worker_index)) = self.queued_workers.pop_front()
        {
            self.unanswered_count += 1;
            let request = CallRequest::Node(node_id, RequestBody::GetHotKeys { worker_index });
            context.start_call_with_options(node_id.0.into(), request, Options::with_single_attempt(timeout));
        }
    }

    fn merge_reply(&mut self, node_id: NodeId, reply: Result<Reply, Failure>) {
        let (worker_count, hot_keys) = match reply {
            Ok(Reply::HotKeys { worker_count, hot_keys }) => {
                (worker_count.clamp(1, MAX_WORKER_COUNT), hot_keys)
            }
            Ok(_) => return,
            Err(failure) => {
                // A refusal says more than the timeout of a node that is down.
                self.error.take_if(|error| error.code == ErrorCode::RetryLater);
                self.error.get_or_insert(failure.into_error());
                return;
            }
        };
        let missing_count = self.missing_worker_counts.entry(node_id).or_default();
        if self.answered_nodes.insert(node_id) {
            *missing_count = worker_count;
            (1..worker_count)
                .for_each(|worker_index| self.queued_workers.push_front((node_id, worker_index)));
        }
        *missing_count -= 1;
        self.result.keys.extend(hot_keys.keys);
        self.result.retain_hottest(MAX_MERGED_KEY_COUNT, 0);
        for bucket in hot_keys.buckets {
            let sum = self.buckets.entry(bucket.bucket_id).or_default();
            *sum = HotBucket {
                read_count: sum.read_count.saturating_add(bucket.read_count),
                write_count: sum.write_count.saturating_add(bucket.write_count),
                scan_count: sum.scan_count.saturating_add(bucket.scan_count),
                rejection_count: sum.rejection_count.saturating_add(bucket.rejection_count),
                ..bucket
            };
        }
    }

    fn finish_merge(&mut self) {
        let mut keys = BTreeMap::<_, HotKey>::new();
        // The keys are sorted, so the first entry of each has its busiest leader.
        for key in std::mem::take(&mut self.result.keys) {
            let (read_count, write_count) = (key.read_count, key.write_count);
            let add_counts = |sum: &mut HotKey| {
                sum.read_count = sum.read_count.saturating_add(read_count);
                sum.write_count = sum.write_count.saturating_add(write_count);
            };
            keys.entry((key.bucket_id, key.key.clone())).and_modify(add_counts).or_insert(key);
        }
        let missing_nodes = self.missing_worker_counts.iter().filter(|(_, count)| **count > 0);
        self.result = HotKeys {
            window_s: HOT_KEY_WINDOW_S,
            keys: keys.into_values().collect(),
            buckets: std::mem::take(&mut self.buckets).into_values().collect(),
            missing_nodes: missing_nodes.map(|(node_id, _)| *node_id).collect(),
        };
        self.result.retain_hottest(MAX_HOT_ENTRY_COUNT, MAX_HOT_ENTRY_COUNT);
    }

    fn build_output(&mut self, names: &BucketNames) -> Output {
        let mut result = std::mem::take(&mut self.result);
        let find_name = |bucket_id| names.find_name(bucket_id).map(str::to_owned);
        result.keys.iter_mut().for_each(|key| key.bucket = find_name(key.bucket_id));
        result.buckets.iter_mut().for_each(|bucket| bucket.bucket = find_name(bucket.bucket_id));
        Output::HotKeys(Box::new(result))
    }
}
