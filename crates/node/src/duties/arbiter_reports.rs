//! Tells the controller which arbiters the node needs, because it removes no live node that a report names.

use std::time::Duration;

use zonemeta_protocol::{Decommissions, MonotonicTime, PlacementRequest};

use crate::Exchange;
use crate::worker::WorkerHandle;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ArbiterReporter {
    report_at: MonotonicTime,
    /// The map's version at the latest answer, if no decommission was pending then.
    idle_map_version: Option<u64>,
}

impl ArbiterReporter {
    pub fn send_due_report(&mut self, worker: &mut WorkerHandle) {
        let now = worker.context.now.monotonic;
        if now < self.report_at || !worker.can_start_exchange(Exchange::ArbiterReport) {
            return;
        }
        let arbiter_ids = worker.protection.list_needed_arbiters();
        if arbiter_ids.is_some() || self.idle_map_version < Some(worker.context.map.version) {
            self.report_at = now + REPORT_INTERVAL;
            let (node_id, arbiter_ids) =
                (worker.context.node_id, arbiter_ids.into_iter().flatten().collect());
            worker.run_exchange(
                Exchange::ArbiterReport,
                PlacementRequest::ReportArbiters { node_id, arbiter_ids }.into(),
            );
        }
    }

    pub fn handle_answer(&mut self, worker: &WorkerHandle, decommissions: Decommissions) {
        let Decommissions { map_version, is_any_pending, leaving_ids } = decommissions;
        self.idle_map_version = (!is_any_pending).then_some(map_version);
        worker.protection.set_leaving_nodes(leaving_ids);
    }
}
