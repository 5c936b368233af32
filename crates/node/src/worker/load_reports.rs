//! Schedules a node's reports to the controller.
//!
//! Only worker 0 sends them. It collects the parts of the other workers, and passes the answers on to them.

use std::time::Duration;

use zonemeta_protocol::{Directives, LoadReport, MonotonicTime, PlacementRequest, Traffic};
use zonemeta_storage::StorageResult;

use super::Worker;
use super::control::{REPORT_INTERVAL, is_recovery_unmapped};
use crate::{Effect, Input};

/// Between worker 0 and another worker.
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
pub(super) struct ReportSchedule {
    measure_at: MonotonicTime,
    /// See [`Directives::report_delay_ms`].
    delay: Duration,
    is_awaiting_directives: bool,
    /// The sum of the generations of the shards in the last report. It changes with them and with leadership.
    reported_generations: u64,
    /// Another page of map changes is due once the map has this version.
    pub next_page_after: Option<u64>,
    /// The worker's totals at the previous tick.
    previous_traffic: Traffic,
    /// The parts that worker 0 sends at its next tick.
    unsent: Option<LoadReport>,
}

impl ReportSchedule {
    pub fn record_answer(&mut self, delay: Duration) {
        (self.is_awaiting_directives, self.delay) = (false, delay);
    }

    fn add_part(&mut self, part: LoadReport) {
        self.unsent = Some(match self.unsent.take() {
            Some(earlier) => earlier.merge_report(part),
            None => part,
        });
    }
}

impl Worker {
    /// Reports at each interval, and in between when the planner is waiting for the news.
    pub(super) fn tick_control(&mut self) {
        let now = self.context.now.monotonic;
        self.send_load_report();
        self.report_arbiters();
        self.end_delay_after_request();
        self.control.is_overloaded |= self.get_admission_filter().is_some();
        let generations = self.sum_generations();
        let reports = &mut self.control.reports;
        let has_news = generations != reports.reported_generations
            || reports.next_page_after.is_some_and(|version| version <= self.context.map.version);
        if self.index == 0 && now >= reports.measure_at + reports.delay {
            (reports.measure_at, reports.delay) = (now + REPORT_INTERVAL, Duration::ZERO);
            self.add_own_part(true);
            self.broadcast_report_message(|| ReportMessage::Measure);
            // The other workers answer by the next tick.
            if self.node.settings.worker_count == 1 {
                self.send_load_report();
            }
            self.report_catalog_limit();
        } else if has_news && !reports.is_awaiting_directives {
            self.add_own_part(false);
            self.send_load_report();
        }
    }

    fn end_delay_after_request(&mut self) {
        let (reports, traffic) = (&mut self.control.reports, self.effect_buffer.traffic);
        let has_served = std::mem::replace(&mut reports.previous_traffic, traffic) != traffic;
        if has_served && !std::mem::take(&mut reports.delay).is_zero() && self.index != 0 {
            self.send_report_message(0, ReportMessage::EndDelay);
        }
    }

    fn sum_generations(&self) -> u64 {
        let leaders = self
            .shards
            .values()
            .filter(|shard| shard.is_leader() || is_recovery_unmapped(shard, &self.context.map));
        leaders.map(|shard| shard.replica.get_descriptor().generation).fold(0, u64::wrapping_add)
    }

    fn add_own_part(&mut self, is_measuring: bool) {
        let (generations, part) = (self.sum_generations(), self.build_load_report(is_measuring));
        let reports = &mut self.control.reports;
        (reports.reported_generations, reports.next_page_after) = (generations, None);
        reports.is_awaiting_directives = true;
        match self.index {
            0 => reports.add_part(part),
            _ => self.send_report_message(0, ReportMessage::Part(Box::new(part))),
        }
    }

    fn send_load_report(&mut self) {
        for report in self.control.reports.unsent.take().into_iter().flat_map(LoadReport::divide_report) {
            self.effect_buffer.effects.push(Effect::RunOperation(PlacementRequest::Report(report).into()));
        }
    }

    /// Worker 0 applies the changes to the map and the catalog, and routes each reconfiguration to its shard.
    pub(super) fn share_directives(&mut self, directives: &Directives) {
        self.broadcast_report_message(|| {
            ReportMessage::Directives(Box::new(Directives {
                map_delta: None,
                failure_domains: None,
                catalog_version: 0,
                reconfigurations: Vec::new(),
                drained_nodes: directives.drained_nodes.clone(),
                emptied_nodes: directives.emptied_nodes.clone(),
                ..*directives
            }))
        });
    }

    pub(super) fn handle_report_message(&mut self, message: ReportMessage) -> StorageResult<()> {
        match message {
            ReportMessage::Measure => self.add_own_part(true),
            ReportMessage::Part(part) => self.control.reports.add_part(*part),
            ReportMessage::EndDelay => self.control.reports.delay = Duration::ZERO,
            ReportMessage::Directives(directives) => self.handle_directives(*directives)?,
        }
        Ok(())
    }

    /// Does nothing on another worker than 0.
    fn broadcast_report_message(&mut self, build_message: impl Fn() -> ReportMessage) {
        if self.index == 0 {
            (1..self.node.settings.worker_count)
                .for_each(|index| self.send_report_message(index, build_message()));
        }
    }

    fn send_report_message(&mut self, worker_index: usize, message: ReportMessage) {
        self.effect_buffer
            .effects
            .push(Effect::Forward { worker_index, input: Input::Report(Box::new(message)) });
    }
}
