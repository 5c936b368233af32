//! The work that a node does once, whatever its number of workers.
//!
//! One worker holds the [`NodeDuties`], and lends them a [`WorkerHandle`] for each call. They can change no shard.

mod arbiter_reports;
mod catalog;
mod discovery;
mod drain_marker;
mod fence_log;
mod load_reports;
mod map_sync;
mod map_updates;
mod space;
mod targets;

use zonemeta_protocol::{
    ControlResponse, Decommissions, Directives, LoadReport, PlacementResponse, RecoveryEpoch, RecoveryFences,
    RecoveryState, Reply,
};
use zonemeta_storage::{KeySpan, StorageResult};

use self::arbiter_reports::ArbiterReporter;
use self::catalog::CatalogCopy;
pub(crate) use self::catalog::HeldQuery;
use self::discovery::Discovery;
use self::drain_marker::DrainMarker;
use self::fence_log::FenceLog;
use self::load_reports::Reporter;
pub(crate) use self::load_reports::{REPORT_INTERVAL, ReportMessage};
use self::map_sync::MapFollower;
use self::space::SpaceMonitor;
use crate::Exchange;
use crate::worker::{NodeContext, WorkerHandle};

/// The worker that holds the duties. It gets every request and frame that names no shard or worker.
pub const DUTY_WORKER_INDEX: usize = 0;

#[derive(Default)]
pub(crate) struct NodeDuties {
    pub catalog: CatalogCopy,
    pub discovery: Discovery,
    pub fence_log: FenceLog,
    pub map: MapFollower,
    pub reporter: Reporter,
    pub space: SpaceMonitor,
    arbiter_reporter: ArbiterReporter,
    drain_marker: DrainMarker,
}

impl NodeDuties {
    /// Blocks.
    pub fn load_stored(node: &NodeContext) -> NodeDuties {
        NodeDuties { catalog: CatalogCopy::load_stored(node), ..NodeDuties::default() }
    }

    /// Call about once a second.
    pub fn handle_slow_tick(&mut self, worker: &mut WorkerHandle) {
        if worker.context.view.is_started {
            self.catalog.store_changes(worker);
            self.discovery.handle_slow_tick(worker, &mut self.catalog);
        }
        self.space.measure_disk_space(worker);
    }

    /// Call at each tick once the node has started.
    pub fn send_reports(&mut self, worker: &mut WorkerHandle) {
        self.reporter.send_report(worker, &mut self.map);
        self.map.apply_pending_updates(worker, &mut self.discovery.map_updater);
        self.map.request_changes(worker);
        self.arbiter_reporter.send_due_report(worker);
    }

    /// `part` is that of the worker with the duties.
    pub fn start_report(&mut self, worker: &mut WorkerHandle, part: LoadReport, is_measuring: bool) {
        let limit_report = is_measuring.then(|| self.catalog.build_limit_report(worker)).flatten();
        self.reporter.start_report(worker, &self.space, part, is_measuring, limit_report);
        if !is_measuring || worker.node.settings.worker_count == 1 {
            self.reporter.send_report(worker, &mut self.map);
        }
    }

    /// `reply` is `None` after a failure. Returns its directives, which the other workers have been sent, for the caller's
    /// own shards. Fails if the node is registered in another zone than its configured one.
    pub fn handle_result(
        &mut self,
        worker: &mut WorkerHandle,
        exchange: Exchange,
        reply: Option<Reply>,
    ) -> StorageResult<Option<Directives>> {
        let mut directives = None;
        match (exchange, reply) {
            (Exchange::MapSync(source), reply) => {
                let changes =
                    if let Some(Reply::MapChanges(changes)) = reply { Some(*changes) } else { None };
                self.map.finish_sync(worker, source, changes)?
            }
            (Exchange::CatalogSync { relay_id, .. }, reply) => {
                self.catalog.handle_sync_result(worker, relay_id, reply)
            }
            (Exchange::Digests(node_id), Some(Reply::Digests { registry, catalog })) => {
                self.discovery.compare_digests(worker, &mut self.catalog, node_id, [registry, catalog])
            }
            (_, Some(Reply::CachedBuckets(entries))) => self.catalog.handle_page(entries),
            (_, Some(Reply::Map(registry))) => self.discovery.merge_registry(worker, registry),
            (_, Some(Reply::Control(response))) => match *response {
                ControlResponse::Placement(PlacementResponse::Directives(answer)) => {
                    self.apply_directives(worker, directives.insert(answer))?
                }
                ControlResponse::Placement(PlacementResponse::Decommissions(decommissions)) => {
                    self.arbiter_reporter.handle_answer(worker, decommissions)
                }
                _ => {}
            },
            _ => {}
        }
        self.map.apply_pending_updates(worker, &mut self.discovery.map_updater);
        Ok(directives)
    }

    fn apply_directives(
        &mut self,
        worker: &mut WorkerHandle,
        directives: &mut Directives,
    ) -> StorageResult<()> {
        self.drain_marker.store_value(worker, directives.is_drained);
        self.catalog.follow_version(directives.catalog_version);
        let map_version = directives.map_version;
        if directives.is_registry_settled {
            let decommissions = Decommissions { map_version, is_any_pending: false, leaving_ids: Vec::new() };
            self.arbiter_reporter.handle_answer(worker, decommissions);
        }
        self.reporter.is_map_page_due |= self.map.apply_directives(worker, directives)?;
        directives.map_version = self.map.get_required_version(map_version);
        self.reporter.handle_answer(worker, directives);
        Ok(())
    }

    pub fn build_digests(&self, worker: &WorkerHandle) -> Reply {
        let [registry, catalog] = discovery::compute_digests(worker, &self.catalog);
        Reply::Digests { registry, catalog }
    }

    /// Returns an epoch that every later recovery must exceed.
    pub fn get_highest_epoch(&self, worker: &WorkerHandle) -> RecoveryEpoch {
        let used_epoch =
            RecoveryEpoch::find_latest(&worker.context.map, self.catalog.get_cache().iter_entries(""));
        used_epoch.max(worker.context.recovery.fences.get_highest_epoch())
    }

    pub fn get_recovery_state(&self, worker: &WorkerHandle) -> RecoveryState {
        RecoveryState {
            highest_epoch: self.get_highest_epoch(worker),
            fences: RecoveryFences::clone(&worker.context.recovery.fences),
            catalog_version: self.catalog.get_cache().get_version(),
            cluster_version: worker.node.map.get_cluster_version(),
            wire_version: zonemeta_protocol::WIRE_VERSION,
        }
    }

    /// Erases the rows that a missed split has left, once the map shows that no replica of this node needs them.
    pub fn erase_old_rows(&mut self, worker: &mut WorkerHandle) -> StorageResult<()> {
        worker.context.erase_unneeded_old_rows()
    }

    /// Erases the parts of `damaged_spans` that no replica repairs, and returns their number.
    pub fn erase_damaged_rows(
        &self,
        worker: &WorkerHandle,
        damaged_spans: Vec<KeySpan>,
    ) -> StorageResult<usize> {
        worker.context.erase_unclaimed_spans(damaged_spans)
    }
}
