//! Schedules the node's reports to the controller, collects the workers' parts, and passes the answers on to them.

use std::time::Duration;

use zonemeta_protocol::{
    ControlRequest, Directives, LoadReport, MonotonicTime, NodeId, NodeReport, PlacementRequest,
    RetentionPeriods, Traffic, WIRE_VERSION,
};

use super::DUTY_WORKER_INDEX;
use super::map_sync::MapFollower;
use super::space::SpaceMonitor;
use crate::core_speed::CoreSpeedEstimator;
use crate::worker::WorkerHandle;
use crate::{Effect, Exchange, Input};

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The map of a controller that was unavailable, or was recovered, is stale until the leaders have reported to it.
const REPORT_COLLECTION_TIME: Duration = Duration::from_millis(2500);

/// Between the [`Reporter`] and a worker.
#[derive(Debug)]
pub enum ReportMessage {
    /// Asks for a `Part` with loads.
    Measure,
    Part(Box<LoadReport>),
    /// The sender has served a request while the next measurement is delayed.
    EndDelay,
    Directives(Box<Directives>),
}

#[derive(Default)]
pub(crate) struct Reporter {
    measure_at: MonotonicTime,
    /// See [`Directives::report_delay_ms`].
    delay: Duration,
    /// Whether the controller has sent a page of map changes that was not the last.
    pub is_map_page_due: bool,
    /// The latest [`Directives::drained_nodes`] and [`Directives::emptied_nodes`].
    node_lists: (Vec<NodeId>, Vec<NodeId>),
    /// It accompanies `unsent`.
    limit_report: Option<ControlRequest>,
    /// The parts for the next tick at which no report is outstanding.
    unsent: Option<LoadReport>,
    /// The node's totals: the latest, and those of the previous measurement.
    traffic: Traffic,
    measured_traffic: (MonotonicTime, Traffic),
    core_speed: CoreSpeedEstimator,
    controller_available_since: MonotonicTime,
}

fn broadcast_message(worker: &mut WorkerHandle, build_message: impl Fn() -> ReportMessage) {
    for worker_index in (0..worker.node.settings.worker_count).filter(|&index| index != DUTY_WORKER_INDEX) {
        let input = Input::Report(Box::new(build_message()));
        worker.effect_buffer.effects.push(Effect::Forward { worker_index, input });
    }
}

impl Reporter {
    pub fn set_traffic(&mut self, traffic: Traffic) {
        self.traffic = traffic;
    }

    pub fn get_speed_estimator(&self) -> CoreSpeedEstimator {
        self.core_speed.clone()
    }

    pub fn is_measurement_due(&self, now: MonotonicTime) -> bool {
        now >= self.measure_at + self.delay
    }

    pub fn end_delay(&mut self) {
        self.delay = Duration::ZERO;
    }

    pub fn add_part(&mut self, part: LoadReport) {
        self.unsent = Some(match self.unsent.take() {
            Some(earlier) => earlier.merge_report(part),
            None => part,
        });
    }

    /// Adds the node's own data to `part`. A measurement waits for the other workers, which answer by the next tick.
    pub(super) fn start_report(
        &mut self,
        worker: &mut WorkerHandle,
        space: &SpaceMonitor,
        part: LoadReport,
        is_measuring: bool,
        limit_report: Option<ControlRequest>,
    ) {
        let (now, settings) = (worker.context.now.monotonic, &worker.node.settings);
        let node = NodeReport {
            max_version: WIRE_VERSION,
            worker_count: settings.worker_count as u16,
            core_speed: self.core_speed.get_speed(),
            disk_total_bytes: space.find_measurement().map_or(0, |space| space.total_bytes),
            disk_available_bytes: space.get_usable_bytes(),
            traffic: is_measuring.then(|| self.measure_traffic(now)),
            retention_periods: RetentionPeriods {
                garbage_grace_period_s: Some(settings.garbage_grace_period.as_secs()),
                outcome_retention_s: Some(settings.outcome_retention.as_secs()),
            },
            ..NodeReport::default()
        };
        let configured = settings.initial_nodes.iter().find(|node| node.id == settings.node_id);
        self.add_part(LoadReport {
            address: configured.map(|node| node.address.clone()),
            failure_domain: settings.failure_domain.clone(),
            node: Some(node),
            ..part
        });
        (self.is_map_page_due, self.limit_report) = (false, limit_report);
        if is_measuring {
            (self.measure_at, self.delay) = (now + REPORT_INTERVAL, Duration::ZERO);
            broadcast_message(worker, || ReportMessage::Measure);
        }
    }

    fn measure_traffic(&mut self, now: MonotonicTime) -> Traffic {
        let (measured_at, previous) = std::mem::replace(&mut self.measured_traffic, (now, self.traffic));
        self.traffic.combine_counts(previous, u64::saturating_sub).scale_to_second(now - measured_at)
    }

    /// Parts without the node's data wait for a measurement that is due, which they would otherwise delay.
    pub(super) fn send_report(&mut self, worker: &mut WorkerHandle, map: &mut MapFollower) {
        let is_measurement_due = self.is_measurement_due(worker.context.now.monotonic);
        let is_due = |report: &mut LoadReport| {
            (report.node.is_some() || !is_measurement_due) && worker.can_start_exchange(Exchange::LoadReport)
        };
        let Some(mut report) = self.unsent.take_if(is_due) else { return };
        report.node.iter_mut().for_each(|node| map.add_versions(&worker.context.map, node));
        report.node_list_digest =
            Some(Directives::compute_list_digest(&self.node_lists.0, &self.node_lists.1));
        for part in report.divide_report() {
            worker.run_exchange(Exchange::LoadReport, PlacementRequest::Report(part).into());
        }
        if let Some(request) = self.limit_report.take() {
            worker.run_exchange(Exchange::LoadReport, request.into());
        }
    }

    /// Call with each answer to a report, before it ends the controller's silence. Inserts the lists that it omits.
    pub(super) fn handle_answer(&mut self, worker: &mut WorkerHandle, directives: &mut Directives) {
        if directives.omits_lists {
            (directives.drained_nodes, directives.emptied_nodes) = self.node_lists.clone();
        } else {
            self.node_lists = (directives.drained_nodes.clone(), directives.emptied_nodes.clone());
        }
        broadcast_message(worker, || {
            ReportMessage::Directives(Box::new(Directives {
                map_delta: None,
                failure_domains: None,
                reconfigurations: Vec::new(),
                drained_nodes: directives.drained_nodes.clone(),
                emptied_nodes: directives.emptied_nodes.clone(),
                ..*directives
            }))
        });
        let now = worker.context.now.monotonic;
        if worker.measure_controller_silence() >= REPORT_COLLECTION_TIME {
            self.controller_available_since = now;
        }
        if now - self.controller_available_since >= REPORT_COLLECTION_TIME {
            worker.node.rebuild.confirm_map_version(directives.map_version);
        }
        self.delay = Duration::from_millis(directives.report_delay_ms.into());
    }
}
