//! A node's exchange with the controller: it reports its shards, and receives changes to them and to the
//! map. Nothing here is needed for reads, writes or failover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zonemeta_protocol::{
    ClusterMap, ControlRequest, ControlResponse, Directives, Error, LoadReport, MonotonicTime, NodeId,
    NodeReport, Output, PlacementResponse, Reply, Request, RequestBody, RetentionPeriods, ShardRequest,
    Traffic, WIRE_VERSION,
};
use zonemeta_storage::StorageResult;

use super::Worker;
use super::load_reports::ReportSchedule;
use super::rebuild::is_recovered_since;
use super::rollback::ArbiterReporting;
use crate::core_speed::CoreSpeedEstimator;
use crate::disk::DRAIN_MARKER_NAME;
use crate::effect::JobResult;
use crate::join::verify_zone;
use crate::shard::Shard;
use crate::{ConnectionId, Effect, Job};

pub(super) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Changes to shards are stored at most this often, because the whole map is written. A restart fetches the rest.
const MAP_WRITE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ControlLink {
    /// The node's totals: the latest, and those of the previous measurement.
    traffic: Traffic,
    measured_traffic: (MonotonicTime, Traffic),
    core_speed: CoreSpeedEstimator,
    pub reports: ReportSchedule,
    damage_report_at: MonotonicTime,
    pub is_overloaded: bool,
    map_write_at: MonotonicTime,
    is_updating_map: Arc<AtomicBool>,
    is_storing_drain: Arc<AtomicBool>,
    /// The value that the latest job has stored.
    stored_drain: Option<bool>,
    pub arbiters: ArbiterReporting,
}

/// A recovered shard serves only after a whole copy, and former voters trust the controller's map meanwhile.
pub(super) fn is_recovery_unmapped(shard: &Shard, map: &ClusterMap) -> bool {
    let local = shard.replica.get_descriptor();
    local.get_era() > 0 && local.get_era() > map.get_group_at(local.id, &local.range.start).get_era()
}

/// A restarted node must reach its peers and the controller, and notice which of its voters are missing. One that
/// abandons its disk must know which recoveries preceded that.
fn is_restart_affected(previous: &ClusterMap, map: &ClusterMap, node_id: NodeId) -> bool {
    let [previous_ids, shard_ids] = [previous, map]
        .map(|map| map.iter_groups().filter(|group| group.nodes.contains(&node_id)).map(|group| group.id));
    map.nodes != previous.nodes
        || map.controller != previous.controller
        || shard_ids.ne(previous_ids)
        || map.shards.iter().any(|shard| is_recovered_since(previous, shard))
}

impl Worker {
    /// Gives worker 0 the totals of all workers, for its reports.
    pub fn set_node_traffic(&mut self, traffic: Traffic) {
        self.control.traffic = traffic;
    }

    /// The host gives its samples to the estimator of worker 0, which reports the result.
    pub fn get_speed_estimator(&self) -> CoreSpeedEstimator {
        self.control.core_speed.clone()
    }

    fn measure_traffic(&mut self) -> Traffic {
        let (now, total) = (self.context.now.monotonic, self.control.traffic);
        let (measured_at, previous) = std::mem::replace(&mut self.control.measured_traffic, (now, total));
        total.combine_counts(previous, u64::saturating_sub).scale_to_second(now - measured_at)
    }

    /// Names the voters that need a peer's rows, so that no drain of that peer completes. Call while there is damage.
    pub(super) fn report_damage(&mut self) {
        let now = self.context.now.monotonic;
        if now < self.control.damage_report_at {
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
            self.effect_buffer.effects.push(Effect::RunOperation(request.into()));
        }
    }

    pub(super) fn build_load_report(&mut self, is_measuring: bool) -> LoadReport {
        let traffic = is_measuring.then(|| self.measure_traffic());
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
        let node = NodeReport {
            map_version: self.context.map.version,
            failure_domain_version: self.context.map.failure_domains.version,
            max_version: WIRE_VERSION,
            worker_count: self.node.settings.worker_count as u16,
            core_speed: self.control.core_speed.get_speed(),
            disk_total_bytes: self.space.measured.map_or(0, |space| space.total_bytes),
            disk_available_bytes: self.space.usable_bytes,
            traffic,
            retention_periods: RetentionPeriods {
                garbage_grace_period_s: Some(self.node.settings.garbage_grace_period.as_secs()),
                outcome_retention_s: Some(self.node.settings.outcome_retention.as_secs()),
            },
        };
        let node_id = self.context.node_id;
        let configured =
            self.node.settings.initial_nodes.iter().find(|node| node.id == node_id && self.index == 0);
        LoadReport {
            node_id,
            address: configured.map(|node| node.address.clone()),
            failure_domain: self.node.settings.failure_domain.clone().filter(|_| self.index == 0),
            is_unreachable,
            node: (self.index == 0).then_some(node),
            is_overloaded: std::mem::take(&mut self.control.is_overloaded),
            shards: shards.collect(),
        }
    }

    pub(super) fn handle_operation_result(&mut self, result: Result<Output, Error>) -> StorageResult<()> {
        let Ok(Output::Reply(reply)) = result else { return Ok(()) };
        let response = match *reply {
            Reply::Control(response) => response,
            Reply::CachedBuckets(entries) => {
                self.handle_catalog_page(entries);
                return Ok(());
            }
            Reply::Map(registry) => {
                self.merge_registry(registry);
                return Ok(());
            }
            _ => return Ok(()),
        };
        match *response {
            ControlResponse::Placement(PlacementResponse::Directives(directives)) => {
                self.handle_directives(directives)?
            }
            ControlResponse::Placement(PlacementResponse::Decommissions(decommissions)) => {
                self.handle_decommissions(decommissions)
            }
            ControlResponse::Entries(changes) => self.handle_catalog_changes(changes),
            ControlResponse::Changes(changes) => self.finish_sync(changes),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn handle_directives(&mut self, directives: Directives) -> StorageResult<()> {
        let now = self.context.now.monotonic;
        self.share_directives(&directives);
        self.record_controller_map(directives.map_version);
        let report_delay = Duration::from_millis(directives.report_delay_ms.into());
        self.control.reports.record_answer(report_delay);
        self.discovery.controller_silent_since = now + report_delay;
        self.adopt_cluster_version(directives.cluster_version);
        self.context.is_drained = directives.is_drained;
        self.context.drained_nodes = directives.drained_nodes;
        self.context.emptied_nodes = directives.emptied_nodes;
        self.store_drain();
        self.limit_repair_rate(directives.max_repair_bytes_per_second);
        self.follow_catalog(directives.catalog_version);
        if directives.map_version <= self.context.map.version {
            self.end_recovery_check();
        }
        if let Some(delta) = &directives.map_delta {
            // The controller uses a node only after it has reported the version of its registration.
            verify_zone(&self.node.settings, &delta.added_nodes)?;
            self.control.reports.next_page_after =
                (delta.version < directives.map_version).then_some(delta.version);
            if delta.removed_nodes.contains(&self.context.node_id) {
                tracing::info!("this node is decommissioned, and can be stopped");
            }
        }
        if directives.map_delta.is_some() || directives.failure_domains.is_some() {
            self.update_map(move |map| {
                map.apply_delta(directives.map_delta.unwrap_or_default());
                map.failure_domains.merge_changes(directives.failure_domains.unwrap_or_default());
            });
        }
        for (shard_id, reconfiguration) in directives.reconfigurations {
            let body = RequestBody::Shard(shard_id, ShardRequest::Reconfigure(reconfiguration));
            let request = Request { id: 0, timeout_ms: REPORT_INTERVAL.as_millis() as u32, body };
            self.handle_request(ConnectionId::LOCAL, request, 0, now)?;
        }
        Ok(())
    }

    /// A node that restarts without the controller must still refuse standbys. While an earlier job runs, the next
    /// directives repeat this.
    fn store_drain(&mut self) {
        let (is_drained, is_storing) = (self.context.is_drained, self.control.is_storing_drain.clone());
        if self.index != 0
            || self.control.stored_drain == Some(is_drained)
            || is_storing.swap(true, Ordering::AcqRel)
        {
            return;
        }
        self.control.stored_drain = Some(is_drained);
        let node = self.node.clone();
        let job = Job::new(false, move |_| {
            node.disk.store_marker(DRAIN_MARKER_NAME, is_drained)?;
            is_storing.store(false, Ordering::Release);
            Ok(JobResult::Done)
        });
        self.effect_buffer.effects.push(Effect::Run(job));
    }

    /// Drops `update` while another is being applied. The next report or exchange repeats it.
    pub(super) fn update_map(&mut self, update: impl FnOnce(&mut ClusterMap) + Send + 'static) {
        let is_updating = self.control.is_updating_map.clone();
        if is_updating.swap(true, Ordering::AcqRel) {
            return;
        }
        let (now, node) = (self.context.now.monotonic, self.node.clone());
        let is_write_due = now >= self.control.map_write_at;
        if is_write_due {
            self.control.map_write_at = now + MAP_WRITE_INTERVAL;
        }
        let job = Job::new(false, move |_| {
            let previous = node.map.get_map();
            let map = node.map.update_map(update);
            if (is_write_due || is_restart_affected(&previous, &map, node.settings.node_id))
                && !node.may_have_later_map_file(&map)
            {
                node.disk.write_map(&map)?;
            }
            is_updating.store(false, Ordering::Release);
            Ok(JobResult::Done)
        });
        self.effect_buffer.effects.push(Effect::Run(job));
    }
}
