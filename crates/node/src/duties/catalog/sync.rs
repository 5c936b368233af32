//! Keeps the node's copy of the catalog current, and answers linearizable queries from it.
//!
//! A query waits for the last page of a sync that was requested after its arrival. The nodes of a zone form groups, and
//! only the last of each, its *relay*, syncs with the controller. For the relay, the sync of another node is a query. So
//! every sync includes a controller read that began after it, and no node serves many others.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, validate_bucket_name, validate_range};
use zonemeta_protocol::{
    CatalogBounds, CatalogChanges, CatalogEntry, CatalogQuery, CatalogSync, ClusterMap, ControlRequest,
    ControlResponse, Error, Feature, MonotonicTime, NodeId, Operation, Rejection, Reply, RequestBody,
};
use zonemeta_replication::compute_backoff;

use super::CatalogCopy;
use crate::worker::WorkerHandle;
use crate::{ConnectionId, Exchange};

/// The interval of a node's syncs for each node that shares their destination. It limits the controller to 2,000 per second.
const SYNC_INTERVAL_PER_NODE: Duration = Duration::from_micros(500);
/// A node whose relay has failed returns to it after this long.
const RELAY_FAILOVER_TIME: Duration = Duration::from_secs(30);
/// After this many relays have failed, a node syncs with the controller itself.
const MAX_RELAY_COUNT: usize = 3;
/// A sync of more changes gets a longer timeout.
const MAX_SMALL_CHANGE_COUNT: u64 = 16;
/// The delay after a failure doubles between these. Queries wait meanwhile.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(25);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The client then asks another node, because this one may be cut off from the controller.
const MAX_HOLD_TIME: Duration = Duration::from_millis(750);
const MAX_HELD_QUERY_COUNT: usize = 16_384;
/// Bounds the memory of a held query. Every bucket name is shorter.
const MAX_CURSOR_BYTES: usize = 64;
const QUERY_REJECTION: Rejection = Rejection::Overloaded { retry_after_ms: 25 };

pub(crate) struct HeldQuery {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub received_at: MonotonicTime,
    pub timeout: Duration,
    pub query: CatalogQuery,
}

#[derive(Default)]
pub(super) struct SyncState {
    /// Each with the `last_number` at its arrival.
    queries: VecDeque<(u64, HeldQuery)>,
    /// The latest catalog version that the controller has named.
    announced_version: u64,
    last_number: u64,
    is_outstanding: bool,
    /// When the sync after `last_number` may start, once that is answered.
    next_sync_at: MonotonicTime,
    failure_count: u32,
    /// The relays that have failed, which are the last nodes of the group, and when the node returns to them.
    failed_relay_count: usize,
    failover_until: MonotonicTime,
    /// The latest sync that has returned a last page, and its result.
    completed_number: u64,
    bounds: CatalogBounds,
}

impl SyncState {
    fn has_answerable_query(&self) -> bool {
        self.queries.front().is_some_and(|(number, _)| *number < self.completed_number)
    }
}

/// Returns the relay of `node_id`, and the size of a group. A relay never has a lower ID, so different maps cause no cycle.
fn find_relay(map: &ClusterMap, node_id: NodeId, failed_count: usize) -> Option<(NodeId, usize)> {
    let zone = &map.find_node(node_id)?.zone;
    let zone_ids = Vec::from_iter(map.nodes.iter().filter(|node| node.zone == *zone).map(|node| node.id));
    let group_size = (zone_ids.len() + 1).isqrt();
    let group = zone_ids.chunks(group_size).find(|group| group.contains(&node_id))?;
    let relay_id = group.iter().rev().take(MAX_RELAY_COUNT).nth(failed_count)?;
    Some((node_id.max(*relay_id), group_size))
}

fn validate_query(query: &CatalogQuery, cluster_version: u32) -> Result<(), Error> {
    Feature::CatalogQueries.check_enabled(cluster_version, "a catalog query")?;
    match query {
        CatalogQuery::GetBucket { name } => validate_bucket_name(name),
        CatalogQuery::ListBuckets { start_after, .. } => {
            validate_range("the length of start_after", start_after.len(), 0, MAX_CURSOR_BYTES)
        }
        CatalogQuery::FindNames { bucket_ids } => {
            validate_range("bucket_ids count", bucket_ids.len(), 1, MAX_PAGE_ENTRIES as usize)
        }
        CatalogQuery::Sync(_) => Ok(()),
    }
}

impl CatalogCopy {
    /// Call with the controller's catalog version.
    pub fn follow_version(&mut self, version: u64) {
        self.sync.announced_version = version;
    }

    pub fn hold_query(&mut self, worker: &mut WorkerHandle, held: HeldQuery) -> Result<(), Rejection> {
        validate_query(&held.query, worker.context.cluster_version)
            .map_err(|error| Rejection::InvalidArgument(error.message))?;
        let sync = &mut self.sync;
        if let CatalogQuery::FindNames { bucket_ids } = &held.query {
            worker.effect_buffer.admit_worker_read()?;
            let names = self.cache.find_names(bucket_ids, sync.bounds);
            if names.len() == bucket_ids.len() {
                let (size_bytes, reply) =
                    (names.len() * MAX_CURSOR_BYTES, Reply::Control(Box::new(ControlResponse::Names(names))));
                worker.effect_buffer.send_held_response(
                    held.connection,
                    held.request_id,
                    held.received_at,
                    size_bytes,
                    Ok(reply),
                );
                return Ok(());
            } else if sync.queries.len() * size_of_val(&bucket_ids[..])
                >= MAX_HELD_QUERY_COUNT * MAX_CURSOR_BYTES
            {
                return Err(QUERY_REJECTION);
            }
        }
        if sync.queries.len() >= MAX_HELD_QUERY_COUNT {
            return Err(QUERY_REJECTION);
        }
        sync.queries.push_back((sync.last_number, held));
        Ok(())
    }

    /// Call at each tick.
    pub fn reject_expired_queries(&mut self, worker: &mut WorkerHandle) {
        let (now, is_silent) = (worker.context.now.monotonic, worker.is_controller_silent());
        let bounds = CatalogBounds { version: self.cache.get_version(), ..self.sync.bounds };
        self.sync.queries.retain(|(_, held)| {
            let is_expired = now - held.received_at >= held.timeout.min(MAX_HOLD_TIME);
            if is_expired {
                let result = match held.query {
                    // A relay that is only slow passes on what it has, so that its group does not leave it.
                    CatalogQuery::Sync(_)
                        if !is_silent && worker.effect_buffer.has_worker_reply_capacity() =>
                    {
                        let mut response = self.cache.answer_query(&held.query, bounds);
                        if let ControlResponse::Changes(changes) = &mut response {
                            changes.is_last_page = false;
                        }
                        Ok(Reply::Control(Box::new(response)))
                    }
                    _ => Err(QUERY_REJECTION),
                };
                let size_bytes = result.as_ref().map_or(0, Reply::estimate_read_bytes);
                worker.effect_buffer.send_held_response(
                    held.connection,
                    held.request_id,
                    held.received_at,
                    size_bytes,
                    result,
                );
            }
            !is_expired
        });
    }

    /// Returns when [`CatalogCopy::advance_queries`] is due.
    pub fn find_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let has_answer = self.sync.has_answerable_query();
        has_answer.then_some(now).or(self.find_sync_deadline())
    }

    /// Call after each group of inputs.
    pub fn advance_queries(&mut self, worker: &mut WorkerHandle) {
        self.answer_queries(worker);
        if self.find_sync_deadline().is_some_and(|deadline| deadline <= worker.context.now.monotonic) {
            self.start_sync(worker);
        }
    }

    /// Returns when the next sync is due, if one is needed.
    fn find_sync_deadline(&self) -> Option<MonotonicTime> {
        let sync = &self.sync;
        let is_needed = sync.queries.back().is_some_and(|(number, _)| *number >= sync.completed_number)
            || sync.announced_version > self.cache.get_version();
        (is_needed && !sync.is_outstanding).then_some(sync.next_sync_at)
    }

    fn start_sync(&mut self, worker: &mut WorkerHandle) {
        let (now, node_id) = (worker.context.now.monotonic, worker.context.node_id);
        let sync = &mut self.sync;
        if now >= sync.failover_until {
            sync.failed_relay_count = 0;
        }
        let relay = find_relay(&worker.context.map, node_id, sync.failed_relay_count);
        let (relay_id, group_size) = relay.unwrap_or((node_id, 1));
        (sync.last_number, sync.is_outstanding) = (sync.last_number + 1, true);
        sync.next_sync_at =
            now + SYNC_INTERVAL_PER_NODE * (worker.context.map.nodes.len() / group_size) as u32;
        let request = CatalogSync { number: sync.last_number, after_version: self.cache.get_version() };
        let (relay_id, operation) = if !Feature::CatalogQueries.is_enabled(worker.context.cluster_version) {
            (None, ControlRequest::ListChanges { after_version: request.after_version }.into())
        } else if relay_id == node_id {
            (None, ControlRequest::SyncCatalog(request).into())
        } else {
            let body = Box::new(RequestBody::QueryCatalog(CatalogQuery::Sync(request)));
            (Some(relay_id), Operation::CallNode { node_id: relay_id, body })
        };
        let is_large = sync.announced_version > request.after_version.saturating_add(MAX_SMALL_CHANGE_COUNT);
        worker.run_exchange(Exchange::CatalogSync { relay_id, is_large }, operation);
    }

    /// Takes the result of [`Exchange::CatalogSync`]. `reply` is `None` after a failure.
    pub fn handle_sync_result(
        &mut self,
        worker: &WorkerHandle,
        relay_id: Option<NodeId>,
        reply: Option<Reply>,
    ) {
        let is_answered = match reply {
            Some(Reply::Control(response)) => match *response {
                ControlResponse::Entries(changes) => {
                    self.handle_changes(changes);
                    true
                }
                ControlResponse::Changes(changes) => self.finish_sync(changes),
                _ => false,
            },
            _ => false,
        };
        let (now, sync) = (worker.context.now.monotonic, &mut self.sync);
        sync.is_outstanding = false;
        if is_answered {
            sync.failure_count = 0;
            return;
        }
        sync.failure_count = sync.failure_count.saturating_add(1);
        let delay = compute_backoff(MIN_RETRY_INTERVAL, sync.failure_count).min(MAX_RETRY_INTERVAL);
        sync.next_sync_at = sync.next_sync_at.max(now + delay);
        if worker.is_controller_silent() {
            // No other relay would do better. Until a report is answered, only queries repeat the sync.
            sync.announced_version = 0;
        } else if relay_id.is_some() {
            (sync.failed_relay_count, sync.failover_until) =
                (sync.failed_relay_count + 1, now + RELAY_FAILOVER_TIME);
        }
    }

    /// Takes the answer to `ListChanges`.
    fn handle_changes(&mut self, changes: Vec<CatalogEntry>) {
        // The controller's version can be above that of its last entry.
        self.sync.announced_version = if changes.is_empty() { 0 } else { u64::MAX };
        self.has_unstored_changes |= !changes.is_empty();
        self.cache.apply_changes(changes);
    }

    /// Returns false for the answer of a superseded controller.
    fn finish_sync(&mut self, changes: CatalogChanges) -> bool {
        let CatalogChanges { request, bounds, is_last_page, .. } = changes;
        // Only a controller that a recovery has superseded can be behind a copy, or a relay that is catching up.
        if bounds.version < request.after_version {
            return !is_last_page;
        }
        self.sync.announced_version = self.sync.announced_version.max(bounds.version);
        self.has_unstored_changes |= self.cache.apply_sync(changes);
        if is_last_page && request.number > self.sync.completed_number {
            (self.sync.completed_number, self.sync.bounds) = (request.number, bounds);
        }
        true
    }

    /// Leaves the queries beyond the reply budget of this round to the next.
    fn answer_queries(&mut self, worker: &mut WorkerHandle) {
        let (cache, sync) = (&self.cache, &mut self.sync);
        while sync.has_answerable_query() && worker.effect_buffer.has_worker_reply_capacity() {
            let (_, held) = sync.queries.pop_front().expect("a query is answerable");
            let response = cache.answer_query(&held.query, sync.bounds);
            let entry_bytes = if let ControlResponse::Entry(entry) = &response {
                entry.estimate_history_bytes()
            } else {
                0
            };
            let reply = Reply::Control(Box::new(response));
            let size_bytes = entry_bytes + reply.estimate_read_bytes();
            worker.effect_buffer.send_held_response(
                held.connection,
                held.request_id,
                held.received_at,
                size_bytes,
                Ok(reply),
            );
        }
    }
}
