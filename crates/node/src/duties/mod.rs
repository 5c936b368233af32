//! The work that a node does once, whatever its number of workers.
//!
//! One worker holds the [`NodeDuties`], and lends them a [`WorkerHandle`] for each call. They can change no shard.

mod arbiter_reports;
mod catalog;
mod discovery;
mod drain_marker;
mod fence_log;
mod load_reports;
mod map_updates;
mod space;

use zonemeta_protocol::{
    ControlResponse, Directives, LoadReport, PlacementResponse, RecoveryEpoch, RecoveryFences, RecoveryState,
    Reply,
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
use self::space::SpaceMonitor;
use crate::join::verify_zone;
use crate::worker::{NodeContext, WorkerHandle};

/// The worker that holds the duties. It gets every request and frame that names no shard or worker.
pub const DUTY_WORKER_INDEX: usize = 0;

#[derive(Default)]
pub(crate) struct NodeDuties {
    pub catalog: CatalogCopy,
    pub discovery: Discovery,
    pub fence_log: FenceLog,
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
        self.reporter.send_report(worker);
        self.arbiter_reporter.send_due_report(worker);
    }

    /// `part` is that of the worker with the duties.
    pub fn start_report(&mut self, worker: &mut WorkerHandle, part: LoadReport, is_measuring: bool) {
        self.reporter.start_report(worker, &self.space, part, is_measuring);
        if is_measuring {
            self.catalog.report_limit(worker);
        }
    }

    /// Returns the directives in `reply`, which the other workers have been sent. The caller applies its own part, and
    /// passes the rest to [`NodeDuties::apply_directives`].
    pub fn handle_reply(&mut self, worker: &mut WorkerHandle, reply: Reply) -> Option<Directives> {
        match reply {
            Reply::CachedBuckets(entries) => self.catalog.handle_page(entries),
            Reply::Map(registry) => self.discovery.merge_registry(worker, registry),
            Reply::Control(response) => match *response {
                ControlResponse::Placement(PlacementResponse::Directives(directives)) => {
                    self.reporter.handle_answer(worker, &directives);
                    return Some(directives);
                }
                ControlResponse::Placement(PlacementResponse::Decommissions(decommissions)) => {
                    self.arbiter_reporter.handle_answer(worker, decommissions)
                }
                ControlResponse::Entries(changes) => self.catalog.handle_changes(changes),
                ControlResponse::Changes(changes) => self.catalog.finish_sync(changes),
                _ => {}
            },
            _ => {}
        }
        None
    }

    /// Fails if the node is registered in another zone than its configured one.
    pub fn apply_directives(
        &mut self,
        worker: &mut WorkerHandle,
        directives: Directives,
    ) -> StorageResult<()> {
        self.drain_marker.store_value(worker, directives.is_drained);
        self.catalog.follow_version(directives.catalog_version);
        if let Some(delta) = &directives.map_delta {
            // The controller uses a node only after it has reported the version of its registration.
            verify_zone(&worker.node.settings, &delta.added_nodes)?;
            if delta.removed_nodes.contains(&worker.context.node_id) {
                tracing::info!("this node is decommissioned, and can be stopped");
            }
        }
        self.discovery.apply_changes(worker, directives.map_delta, directives.failure_domains);
        Ok(())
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
