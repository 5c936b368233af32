//! Spreads the map's changes from node to node, because the controller sends only what its budget allows.
//!
//! A node keeps the latest pages that it has received. One that the controller has told of a later version asks its peers
//! in turn, and stays with the first that has the next page. No node has a fixed role, so none is needed for the others.
//!
//! A node that is too far behind for those pages copies the shards from its peers' maps, and needs only the registry's
//! changes from the controller.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::codec::measure_tagged_bytes;
use zonemeta_protocol::paging::take_page_of_size;
use zonemeta_protocol::{
    ClusterMap, Directives, FailureDomains, Feature, MAP_PAGE_BYTES, MapChanges, MapDelta, MapPage, MapSync,
    MonotonicTime, NodeId, NodeReport, Operation, Position, Rejection, RequestBody, ShardDescriptor,
};
use zonemeta_storage::StorageResult;

use super::map_updates::MapUpdater;
use super::targets::{TARGET_COUNT, TargetCycle};
use crate::Exchange;
use crate::join::verify_zone;
use crate::worker::WorkerHandle;

/// The encoded size of the retained pages: about 10,000 changes.
const MAX_RETAINED_BYTES: usize = 2 << 20;
/// A node takes no further change while this many wait for the background job.
const MAX_PENDING_UPDATE_COUNT: usize = 256;
/// Each reader has one request outstanding, so at most this many answers are queued on the sender's link.
const MAX_READER_COUNT: usize = 2;
/// A reader without a request for this long has left.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many answers of [`MapChanges::MissingPages`] without progress, a node copies the shards.
const MAX_MISSING_PAGE_COUNT: usize = TARGET_COUNT / 2;
/// After this many requests without progress, a node also asks nodes that are not its peers.
const MAX_PEER_MISS_COUNT: usize = 4 * TARGET_COUNT;

enum MapUpdate {
    Delta(MapDelta),
    Shards(Vec<ShardDescriptor>),
    FailureDomains(FailureDomains),
}

impl MapUpdate {
    fn apply_to(self, map: &mut ClusterMap) {
        match self {
            MapUpdate::Delta(delta) => map.apply_delta(delta),
            MapUpdate::Shards(descriptors) => map.merge_descriptors(descriptors),
            MapUpdate::FailureDomains(changes) => map.failure_domains.merge_changes(changes),
        }
    }
}

/// A copy of the shards that is in progress.
struct ShardCopy {
    next_start: Position,
    /// The lowest version of the maps that have supplied a part.
    version: u64,
}

#[derive(Default)]
pub(crate) struct MapFollower {
    /// The versions of the map once `pending_updates` are applied, unless it has later ones.
    received_version: u64,
    received_domain_version: u64,
    pending_updates: Vec<MapUpdate>,
    /// With their encoded sizes. Each starts at or before the end of the previous one.
    pages: VecDeque<(MapPage, usize)>,
    retained_bytes: usize,
    /// The controller's latest versions. `None` until it has answered this process.
    announced_version: Option<u64>,
    announced_domain_version: u64,
    /// The map may lack changes that others have replaced, until it has this version.
    required_version: u64,
    /// The map version and the shard version in the latest report.
    reported_versions: (u64, u64),
    /// See [`NodeReport::shard_version`].
    shard_version: u64,
    copy: Option<ShardCopy>,
    targets: TargetCycle,
    /// The receiver of the latest request, until its result.
    source: Option<NodeId>,
    /// The requests left until progress or the controller's next answer. So a silent controller ends the search.
    remaining_request_count: usize,
    /// Since the latest progress.
    miss_count: usize,
    missing_page_count: usize,
    /// The nodes that this one serves, with the times of their latest requests.
    readers: Vec<(NodeId, MonotonicTime)>,
}

impl MapFollower {
    fn get_version(&self, map: &ClusterMap) -> u64 {
        self.received_version.max(map.version)
    }

    fn get_domain_version(&self, map: &ClusterMap) -> u64 {
        self.received_domain_version.max(map.failure_domains.version)
    }

    /// Returns the version from which the map has every change up to `announced_version`, or a replacement of it.
    pub fn get_required_version(&self, announced_version: u64) -> u64 {
        self.required_version.max(announced_version)
    }

    /// Call just before the node's part of a report is sent.
    pub fn add_versions(&mut self, map: &ClusterMap, node: &mut NodeReport) {
        node.map_version = self.get_version(map);
        node.failure_domain_version = self.get_domain_version(map);
        node.shard_version = if self.shard_version > node.map_version { self.shard_version } else { 0 };
        self.reported_versions = (node.map_version, node.shard_version);
    }

    /// Takes the map's part of the answer to a report, and returns whether that was a page before the last. Fails if the
    /// node is registered in another zone than its own.
    pub fn apply_directives(
        &mut self,
        worker: &mut WorkerHandle,
        directives: &mut Directives,
    ) -> StorageResult<bool> {
        self.announced_version = Some(directives.map_version);
        self.announced_domain_version = directives.failure_domain_version;
        self.remaining_request_count = TARGET_COUNT;
        self.receive_failure_domains(worker, directives.failure_domains.take());
        let Some(delta) = directives.map_delta.take() else { return Ok(false) };
        let (after_version, shard_version) = self.reported_versions;
        let page = MapPage { after_version, delta, controller_version: directives.map_version };
        Ok(self.receive_page(worker, page, shard_version == 0)?
            && self.received_version < directives.map_version)
    }

    fn require_version(&mut self, worker: &WorkerHandle, version: u64) {
        self.required_version = self.required_version.max(version);
        worker.node.rebuild.raise_confirmed_version(version);
    }

    /// Returns whether the page has advanced the map. One that omits shards is not passed on.
    fn receive_page(
        &mut self,
        worker: &WorkerHandle,
        page: MapPage,
        has_shards: bool,
    ) -> StorageResult<bool> {
        let version = self.get_version(&worker.context.map);
        if !(page.after_version..page.delta.version).contains(&version)
            || self.pending_updates.len() >= MAX_PENDING_UPDATE_COUNT
        {
            return Ok(false);
        }
        // The controller uses a node only after it has reported the version of its registration.
        verify_zone(&worker.node.settings, &page.delta.added_nodes)?;
        if page.delta.removed_nodes.contains(&worker.context.node_id) {
            tracing::info!("this node is decommissioned, and can be stopped");
        }
        self.require_version(worker, page.controller_version);
        self.received_version = page.delta.version;
        // The controller's budget yields a few pages per second, so a copy continues beside them until the last.
        if !has_shards || self.received_version >= self.required_version {
            (self.missing_page_count, self.copy) = (0, None);
        }
        self.pending_updates.push(MapUpdate::Delta(page.delta.clone()));
        if has_shards {
            self.retain_page(page);
        }
        Ok(true)
    }

    fn retain_page(&mut self, page: MapPage) {
        if self.pages.back().is_some_and(|(last, _)| last.delta.version < page.after_version) {
            (self.pages, self.retained_bytes) = Default::default();
        }
        let size_bytes = measure_tagged_bytes(&page);
        self.retained_bytes += size_bytes;
        self.pages.push_back((page, size_bytes));
        while self.retained_bytes > MAX_RETAINED_BYTES
            && let Some((_, size_bytes)) = self.pages.pop_front()
        {
            self.retained_bytes -= size_bytes;
        }
    }

    /// Returns whether `changes` has a later version.
    fn receive_failure_domains(&mut self, worker: &WorkerHandle, changes: Option<FailureDomains>) -> bool {
        let version = self.get_domain_version(&worker.context.map);
        let Some(changes) = changes.filter(|changes| changes.version > version) else { return false };
        self.received_domain_version = changes.version;
        self.pending_updates.push(MapUpdate::FailureDomains(changes));
        true
    }

    /// Returns whether the copy has advanced.
    fn receive_shards(&mut self, version: u64, descriptors: Vec<ShardDescriptor>) -> bool {
        let (Some(copy), Some(last)) = (&mut self.copy, descriptors.last()) else { return false };
        // The answer of an abandoned source may belong to an earlier copy.
        if !descriptors.iter().any(|shard| shard.range.contains(&copy.next_start)) {
            return false;
        }
        (copy.next_start, copy.version) = (last.range.end.clone(), copy.version.min(version));
        if last.next_id.is_none() {
            (self.shard_version, self.copy) = (self.shard_version.max(copy.version), None);
        }
        self.pending_updates.push(MapUpdate::Shards(descriptors));
        true
    }

    /// Takes the result of [`Exchange::MapSync`]. Fails like [`MapFollower::apply_directives`].
    pub fn finish_sync(
        &mut self,
        worker: &mut WorkerHandle,
        source: NodeId,
        changes: Option<MapChanges>,
    ) -> StorageResult<()> {
        let mut has_progress = false;
        match changes {
            Some(MapChanges::Pages { pages, failure_domains }) => {
                has_progress = self.receive_failure_domains(worker, failure_domains);
                for page in pages {
                    if self.receive_page(worker, page, true)? {
                        (has_progress, self.missing_page_count, self.copy) = (true, 0, None);
                    }
                }
            }
            Some(MapChanges::Shards { version, controller_version, descriptors }) => {
                self.require_version(worker, controller_version);
                has_progress = self.receive_shards(version, descriptors);
            }
            Some(MapChanges::MissingPages) => self.missing_page_count += 1,
            None => {}
        }
        if has_progress {
            (self.miss_count, self.remaining_request_count) = (0, TARGET_COUNT);
        }
        if self.source.take_if(|current| *current == source).is_some()
            && has_progress
            && self.needs_request(worker)
        {
            self.send_request(worker, source);
        }
        Ok(())
    }

    fn needs_request(&self, worker: &WorkerHandle) -> bool {
        let map = &worker.context.map;
        let is_behind = self.get_version(map)
            < self.get_required_version(self.announced_version.unwrap_or(0))
            || self.get_domain_version(map) < self.announced_domain_version;
        is_behind
            && self.remaining_request_count > 0
            && self.pending_updates.len() < MAX_PENDING_UPDATE_COUNT
            && Feature::PeerSync.is_enabled(worker.context.cluster_version)
    }

    /// Call at each tick.
    pub fn request_changes(&mut self, worker: &mut WorkerHandle) {
        let (view, map) = (&worker.context.view, &worker.context.map);
        let is_down = |node_id| view.find_peer(node_id).is_some_and(|peer| !peer.is_live);
        self.source.take_if(|source| is_down(*source));
        if self.source.is_some() || !self.needs_request(worker) {
            return;
        }
        let mut node_ids =
            Vec::from_iter(view.peers.iter().filter(|peer| peer.is_live).map(|peer| peer.node_id));
        if node_ids.is_empty() || self.miss_count >= MAX_PEER_MISS_COUNT {
            node_ids = map.nodes.iter().map(|node| node.id).collect();
            node_ids.retain(|&node_id| node_id != worker.context.node_id && !is_down(node_id));
        }
        if let Some(source) = self.targets.select_next_target(worker.context.node_id, &node_ids)
            && worker.can_start_exchange(Exchange::MapSync(source))
        {
            self.send_request(worker, source);
        }
    }

    fn send_request(&mut self, worker: &mut WorkerHandle, source: NodeId) {
        let after_version = self.get_version(&worker.context.map);
        if self.missing_page_count >= MAX_MISSING_PAGE_COUNT && self.shard_version <= after_version {
            self.copy.get_or_insert(ShardCopy { next_start: Position::from_slot(0), version: u64::MAX });
        }
        let request = MapSync {
            node_id: worker.context.node_id,
            after_version,
            failure_domain_version: self.get_domain_version(&worker.context.map),
            copy_start: self.copy.as_ref().map(|copy| copy.next_start.clone()),
        };
        self.source = Some(source);
        self.remaining_request_count -= 1;
        self.miss_count += 1;
        let body = Box::new(RequestBody::SyncMap(Box::new(request)));
        worker.run_exchange(Exchange::MapSync(source), Operation::CallNode { node_id: source, body });
    }

    /// Starts a job with the received changes, unless one is running.
    pub fn apply_pending_updates(&mut self, worker: &mut WorkerHandle, updater: &mut MapUpdater) {
        if !self.pending_updates.is_empty() && !updater.is_updating() {
            let updates = std::mem::take(&mut self.pending_updates);
            updater.update_map(worker, |map| updates.into_iter().for_each(|update| update.apply_to(map)));
        }
    }

    pub fn answer_sync(&mut self, worker: &WorkerHandle, request: &MapSync) -> Result<MapChanges, Rejection> {
        let (now, map) = (worker.context.now.monotonic, &worker.context.map);
        self.readers.retain(|&(id, time)| id != request.node_id && now - time < READER_TIMEOUT);
        if self.readers.len() >= MAX_READER_COUNT {
            return Err(Rejection::Overloaded { retry_after_ms: 0 });
        }
        let (changes, has_more) = match &request.copy_start {
            Some(start) => self.read_shards(map, request.after_version, start),
            None => self.read_pages(map, request),
        };
        self.readers.extend(has_more.then_some((request.node_id, now)));
        Ok(changes)
    }

    /// Also returns whether the reader will ask again.
    fn read_pages(&self, map: &ClusterMap, request: &MapSync) -> (MapChanges, bool) {
        let index = self.pages.partition_point(|(page, _)| page.delta.version <= request.after_version);
        let has_page =
            self.pages.get(index).is_some_and(|(page, _)| page.after_version <= request.after_version);
        let failure_domains = map.failure_domains.find_changes(request.failure_domain_version);
        if !has_page && failure_domains.is_none() && map.version > request.after_version {
            return (MapChanges::MissingPages, false);
        }
        let pages = self.pages.range(index..).take_while(|_| has_page).map(|(page, _)| page.clone());
        let pages = take_page_of_size(pages, usize::MAX, MAP_PAGE_BYTES);
        let has_more = has_page && index + pages.len() < self.pages.len();
        (MapChanges::Pages { pages, failure_domains }, has_more)
    }

    /// Only the controller's answer bounds the versions of the pages that an earlier process has stored.
    fn read_shards(&self, map: &ClusterMap, after_version: u64, start: &Position) -> (MapChanges, bool) {
        let Some(announced_version) = self.announced_version.filter(|_| map.version > after_version) else {
            return (MapChanges::Pages { pages: Vec::new(), failure_domains: None }, false);
        };
        let shards = map.shards[map.find_shard_index(start)..].iter().cloned();
        let mut descriptors = take_page_of_size(shards, usize::MAX, MAP_PAGE_BYTES);
        let has_more = descriptors.last().is_some_and(|last| last.next_id.is_some());
        descriptors.insert(0, map.controller.clone());
        let controller_version = self.get_required_version(announced_version);
        (MapChanges::Shards { version: map.version, controller_version, descriptors }, has_more)
    }
}
