//! A worker's exchange with the controller, through the node's [duties](crate::duties): it reports its shards, and receives
//! changes to them. Nothing here is needed for reads, writes or failover.

use std::time::Duration;

use zonemeta_protocol::{
    ClusterMap, ControlRequest, Directives, Error, LoadReport, MonotonicTime, Output, Reply, Request,
    RequestBody, ShardRequest, Traffic,
};
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::duties::{DUTY_WORKER_INDEX, NodeDuties, REPORT_INTERVAL, ReportMessage};
use crate::exchange::Exchanges;
use crate::shard::Shard;
use crate::{ConnectionId, Exchange, Input};

/// The controller answers a report every second.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ControlLink {
    pub exchanges: Exchanges,
    /// When the latest answer arrived, plus the delay that it has granted.
    silent_since: MonotonicTime,
    is_report_delayed: bool,
    is_awaiting_directives: bool,
    /// The sum of the generations of the shards in the last report. It changes with them and with leadership.
    reported_generations: u64,
    /// The worker's totals at the previous tick.
    previous_traffic: Traffic,
    damage_report_at: MonotonicTime,
    is_overloaded: bool,
}

impl ControlLink {
    pub fn measure_silence(&self, now: MonotonicTime) -> Duration {
        now - self.silent_since
    }

    pub fn is_silent(&self, now: MonotonicTime) -> bool {
        self.measure_silence(now) >= CONTROLLER_TIMEOUT
    }
}

/// A recovered shard serves only after a whole copy, and former voters trust the controller's map meanwhile.
fn is_recovery_unmapped(shard: &Shard, map: &ClusterMap) -> bool {
    let local = shard.replica.get_descriptor();
    local.get_era() > 0 && local.get_era() > map.get_group_at(local.id, &local.range.start).get_era()
}

impl Worker {
    pub(super) fn is_controller_silent(&self) -> bool {
        self.control.is_silent(self.context.now.monotonic)
    }

    /// Reports at each interval, and in between when the planner is waiting for the news.
    pub(super) fn tick_control(&mut self) {
        self.run_duty(NodeDuties::send_reports);
        self.end_delay_after_request();
        self.control.is_overloaded |= self.get_admission_filter().is_some();
        let now = self.context.now.monotonic;
        if !self.control.exchanges.can_start(now, Exchange::LoadReport) {
            return;
        }
        let reporter = self.duties.as_ref().map(|duties| &duties.reporter);
        let is_measuring = reporter.is_some_and(|reporter| reporter.is_measurement_due(now));
        let has_news = self.sum_generations() != self.control.reported_generations
            || reporter.is_some_and(|reporter| reporter.is_map_page_due);
        if is_measuring || has_news && !self.control.is_awaiting_directives {
            self.submit_report_part(is_measuring);
        }
    }

    fn end_delay_after_request(&mut self) {
        let (control, traffic) = (&mut self.control, self.effect_buffer.traffic);
        let has_served = std::mem::replace(&mut control.previous_traffic, traffic) != traffic;
        if has_served && std::mem::take(&mut control.is_report_delayed) {
            match &mut self.duties {
                Some(duties) => duties.reporter.end_delay(),
                None => self.send_to_reporter(ReportMessage::EndDelay),
            }
        }
    }

    fn sum_generations(&self) -> u64 {
        let leaders = self
            .shards
            .values()
            .filter(|shard| shard.is_leader() || is_recovery_unmapped(shard, &self.context.map));
        leaders.map(|shard| shard.replica.get_descriptor().generation).fold(0, u64::wrapping_add)
    }

    fn submit_report_part(&mut self, is_measuring: bool) {
        (self.control.reported_generations, self.control.is_awaiting_directives) =
            (self.sum_generations(), true);
        let part = self.build_report_part(is_measuring);
        match self.borrow_duties() {
            Some((duties, mut worker)) => duties.start_report(&mut worker, part, is_measuring),
            None => self.send_to_reporter(ReportMessage::Part(Box::new(part))),
        }
    }

    fn build_report_part(&mut self, is_measuring: bool) -> LoadReport {
        let is_unreachable = self.is_unreachable();
        let leaders = self.shards.values_mut().filter(|shard| {
            shard.is_serving(&self.context) || is_recovery_unmapped(shard, &self.context.map)
        });
        let shards = leaders.map(|shard| {
            let load = (is_measuring && shard.is_serving(&self.context))
                .then(|| shard.take_load(&self.context))
                .flatten();
            (shard.replica.get_descriptor().clone(), load)
        });
        LoadReport {
            node_id: self.context.node_id,
            is_unreachable,
            is_overloaded: std::mem::take(&mut self.control.is_overloaded),
            shards: shards.collect(),
            ..LoadReport::default()
        }
    }

    fn send_to_reporter(&mut self, message: ReportMessage) {
        self.forward_input(DUTY_WORKER_INDEX, Input::Report(Box::new(message)));
    }

    pub(super) fn handle_report_message(&mut self, message: ReportMessage) {
        match message {
            ReportMessage::Measure => self.submit_report_part(true),
            ReportMessage::Part(part) => self.run_routed_duty(|duties, _| duties.reporter.add_part(*part)),
            ReportMessage::EndDelay => self.run_routed_duty(|duties, _| duties.reporter.end_delay()),
            ReportMessage::Directives(mut directives) => self.apply_directives(&mut directives),
        }
    }

    /// Names the voters that need a peer's rows, so that no drain of that peer completes. Call while there is damage.
    pub(super) fn report_damage(&mut self) {
        let now = self.context.now.monotonic;
        if now < self.control.damage_report_at
            || !self.control.exchanges.can_start(now, Exchange::DamageReport)
        {
            return;
        }
        let damaged_shards = self
            .shards
            .iter()
            .filter(|(_, shard)| shard.replica.has_lasting_damage(now) && shard.replica.is_voter());
        let shard_ids = Vec::from_iter(damaged_shards.map(|(&shard_id, _)| shard_id));
        if !shard_ids.is_empty() {
            self.control.damage_report_at = now + REPORT_INTERVAL;
            let request = ControlRequest::ReportDamage { node_id: self.context.node_id, shard_ids };
            let effect = self.control.exchanges.start_operation(now, Exchange::DamageReport, request.into());
            self.effect_buffer.effects.push(effect);
        }
    }

    pub(super) fn handle_exchange_result(
        &mut self,
        exchange: Exchange,
        result: Result<Output, Error>,
    ) -> StorageResult<()> {
        self.control.exchanges.finish_operation(exchange, result.is_err());
        let result =
            result.map(|output| if let Output::Reply(reply) = output { *reply } else { Reply::Done });
        let directives = self.run_duty(|duties, worker| duties.handle_result(worker, exchange, result.ok()));
        let Some(mut directives) = directives.transpose()?.flatten() else { return Ok(()) };
        self.apply_directives(&mut directives);
        for (shard_id, reconfiguration) in directives.reconfigurations {
            let body = RequestBody::Shard(shard_id, ShardRequest::Reconfigure(reconfiguration));
            let request = Request { id: 0, timeout_ms: REPORT_INTERVAL.as_millis() as u32, body };
            self.handle_request(ConnectionId::LOCAL, request, 0, self.context.now.monotonic)?;
        }
        Ok(())
    }

    /// Takes the part of `directives` that applies to every worker.
    fn apply_directives(&mut self, directives: &mut Directives) {
        let report_delay = Duration::from_millis(directives.report_delay_ms.into());
        self.control.is_awaiting_directives = false;
        self.control.is_report_delayed = !report_delay.is_zero();
        self.control.silent_since = self.context.now.monotonic + report_delay;
        self.adopt_cluster_version(directives.cluster_version);
        self.context.is_drained = directives.is_drained;
        self.context.drained_nodes = std::mem::take(&mut directives.drained_nodes);
        self.context.emptied_nodes = std::mem::take(&mut directives.emptied_nodes);
        self.limit_repair_rate(directives.max_repair_bytes_per_second);
        if directives.map_version <= self.context.map.version {
            self.end_recovery_check();
        }
    }
}
