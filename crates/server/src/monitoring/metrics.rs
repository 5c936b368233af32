//! The node's Prometheus metrics and readiness. No label names a shard, a bucket or a client.

use std::sync::{Arc, Mutex, Weak};

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use zonemeta_engine::TieredEngine;
use zonemeta_liveness::STALL_TIMEOUT;
use zonemeta_memory::MemoryPool;
use zonemeta_node::{AdmissionLimit, WorkerStatistics};
use zonemeta_protocol::{HoldState, LatencyHistogram, MonotonicTime, Rejection, Traffic};
use zonemeta_transport::read_monotonic_clock;

use crate::frontend::register_http_rejections;
use crate::monitoring::memory::register_memory_pool;

const HANG_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

pub(crate) struct Metrics {
    pub requests: Counter,
    pub http_requests: Counter,
    pub client_connections: Gauge,
    pub client_received_bytes: Counter,
    pub client_sent_bytes: Counter,
    pub peer_received_bytes: Counter,
    pub peer_sent_bytes: Counter,
    pub dropped_peer_frames: Counter,
    pub failed_handshakes: Counter,
    pub refused_heartbeats: Counter,
    pub log_bytes: Counter,
    pub catch_up_bytes: Counter,
    pub background_budget: Gauge,
    pub network_delay: Gauge,
    pub clock_error: Gauge,
    pub log_sync_seconds: Histogram,
    rejections: Family<[(&'static str, &'static str); 1], Counter>,
    http_rejections: Counter,
    admission_rejections: Family<[(&'static str, &'static str); 1], Counter>,
    elections: Counter,
    transfers: Counter,
    worker_migrations: Counter,
    leaders: Gauge,
    replicas: Gauge,
    leaderless_replicas: Gauge,
    under_replicated_shards: Gauge,
    unreported_shards: Gauge,
    controller_silent: Gauge,
    garbage_holds: Family<[(&'static str, &'static str); 1], Gauge>,
    lifecycle_lag: Gauge,
    lifecycle_clock_lag: Gauge,
    lifecycle_expiries: Counter,
    disk_total_bytes: Gauge,
    disk_available_bytes: Gauge,
    failed_replicas: Gauge,
    damaged_ranges: Gauge,
    damage_incidents: Counter,
    max_partition_runs: Gauge,
    compaction_debt: Gauge,
    engine: Mutex<Weak<TieredEngine>>,
    ready: Gauge,
    /// Has a value only with TLS.
    certificate_expiry: Family<[(&'static str, &'static str); 0], Gauge>,
    traffic: Arc<Mutex<Traffic>>,
    /// Each worker's latest statistics and their time.
    workers: Mutex<Vec<Option<(MonotonicTime, WorkerStatistics)>>>,
    registry: Registry,
}

/// Exposes one of the histograms that the workers fill, which need no atomic operation per request.
#[derive(Debug)]
struct TrafficHistogram(Arc<Mutex<Traffic>>, fn(&Traffic) -> LatencyHistogram);

impl EncodeMetric for TrafficHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let histogram = (self.1)(&self.0.lock().unwrap());
        let get_bound = |index| LatencyHistogram::get_upper_bound_us(index) as f64 / 1e6;
        let bounds = (0..histogram.counts.len() - 1).map(get_bound).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(histogram.counts).collect();
        encoder.encode_histogram::<NoLabelSet>(
            histogram.sum_us as f64 / 1e6,
            histogram.get_count(),
            &buckets,
            None,
        )
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

pub(crate) fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::prometheus_text::encode(&mut text, registry)
        .expect("writing to a String cannot fail");
    text
}

fn register_metric<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

pub(crate) fn get_rejection_label(rejection: &Rejection) -> &'static str {
    match rejection {
        Rejection::NotLeader { .. } => "not_leader",
        Rejection::Indeterminate => "indeterminate",
        Rejection::Overloaded { .. } => "overloaded",
        Rejection::WrongShard(_) => "wrong_shard",
        Rejection::BucketFenced => "bucket_fenced",
        Rejection::BucketDeleted => "bucket_deleted",
        Rejection::InsufficientStorage => "insufficient_storage",
        Rejection::QuotaExceeded(_) => "quota_exceeded",
        Rejection::InvalidArgument(_) => "invalid_argument",
        Rejection::PermissionDenied(_) => "permission_denied",
    }
}

impl Metrics {
    pub fn new(memory: &MemoryPool) -> Metrics {
        let mut registry = Registry::with_prefix("zonemeta");
        let log_sync_seconds = Histogram::new(exponential_buckets(0.000_125, 2.0, 16));
        registry.register("log_sync_seconds", "Duration of one log write and sync", log_sync_seconds.clone());
        let rejections = register_metric(&mut registry, "rejections", "Native requests that were not served");
        register_memory_pool(&mut registry, memory);
        let http_rejections = register_http_rejections(&mut registry);
        let admission_rejections = register_metric(
            &mut registry,
            "admission_rejections",
            "Requests that a worker rejected at a limit",
        );
        let traffic = Arc::<Mutex<Traffic>>::default();
        let reads = TrafficHistogram(traffic.clone(), |traffic| traffic.reads);
        registry.register("read_seconds", "Time from the arrival of a lookup or scan to its answer", reads);
        let writes = TrafficHistogram(traffic.clone(), |traffic| traffic.writes);
        registry.register("write_seconds", "Time from the arrival of a write to its answer", writes);
        let certificate_expiry = register_metric(
            &mut registry,
            "certificate_expiry_timestamp_seconds",
            "When the first certificate of the node's chain expires",
        );
        let [leaderless_replicas, under_replicated_shards, disk_total_bytes, disk_available_bytes] = [
            ("leaderless_replicas", "Voters that neither hold a lease nor hear from a leader"),
            ("under_replicated_shards", "Shards that this node leads, with a voter that is down or behind"),
            ("disk_total_bytes", "Size of the data directory's file system"),
            ("disk_available_bytes", "Free space of the data directory's file system"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help));
        let [unreported_shards, controller_silent] = [
            ("unreported_shards", "On the controller's leader, the shards without a leader that reports"),
            ("controller_silent", "1 while the controller does not answer this node's reports"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help));
        let [max_partition_runs, compaction_debt] = [
            ("max_partition_runs", "The most sorted runs in one partition of the engine"),
            ("compaction_debt_bytes", "The input of the merges that are due or running"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help));
        let garbage_holds = register_metric(
            &mut registry,
            "garbage_holds",
            "On the controller's leader, the holds in each state",
        );
        let failed_replicas = register_metric(
            &mut registry,
            "failed_replicas",
            "Replicas that are quarantined, or whose requests have failed because of a row",
        );
        let damaged_ranges = register_metric(
            &mut registry,
            "damaged_ranges",
            "Key ranges of damaged blocks that wait for repair",
        );
        let damage_incidents =
            register_metric(&mut registry, "damage_incidents", "Times that damaged blocks were found");
        let [background_budget, network_delay, clock_error, client_connections, leaders, replicas, ready] = [
            ("background_budget_bytes_per_second", "The learned limit on flush, compaction and repair"),
            ("network_queueing_milliseconds", "The queueing delay that the round trips to all peers share"),
            ("clock_error_milliseconds", "How far the wall clock is ahead of the median of the peers"),
            ("client_connections", "Open native connections from clients"),
            ("leaders", "Shards that this node leads"),
            ("replicas", "Shards of which this node has a replica"),
            ("ready", "1 if /health answers 200"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help));
        let lifecycle_lag = register_metric(
            &mut registry,
            "lifecycle_lag_seconds",
            "For how long something may have been due in a shard that this node leads",
        );
        let lifecycle_clock_lag = register_metric(
            &mut registry,
            "lifecycle_clock_lag_seconds",
            "How far the clock of the lifecycle rules is behind the wall clocks in a shard that this node leads",
        );
        let mut register_counter = |name, help| register_metric::<Counter>(&mut registry, name, help);
        Metrics {
            requests: register_counter("requests", "Native requests received"),
            http_requests: register_counter("http_requests", "HTTP requests received"),
            client_received_bytes: register_counter("client_received_bytes", "Size of native requests"),
            client_sent_bytes: register_counter("client_sent_bytes", "Size of native responses"),
            peer_received_bytes: register_counter("peer_received_bytes", "Size of peer frames received"),
            peer_sent_bytes: register_counter("peer_sent_bytes", "Size of peer frames queued for sending"),
            dropped_peer_frames: register_counter("dropped_peer_frames", "Peer frames that were not queued"),
            failed_handshakes: register_counter("failed_handshakes", "Connections that failed TLS or Hello"),
            refused_heartbeats: register_counter("refused_heartbeats", "Forged or malformed heartbeats"),
            log_bytes: register_counter("log_bytes", "Size of the records appended to the log"),
            elections: register_counter("elections", "Elections that this node won, including transfers"),
            transfers: register_counter("transfers", "Leadership transfers to this node"),
            worker_migrations: register_counter(
                "worker_migrations",
                "Shards moved between this node's workers",
            ),
            catch_up_bytes: register_counter(
                "catch_up_bytes",
                "Size of the entries received as paced catch-up",
            ),
            lifecycle_expiries: register_counter(
                "lifecycle_expiries",
                "Versions and uploads that lifecycle rules expired",
            ),
            lifecycle_lag,
            lifecycle_clock_lag,
            background_budget,
            network_delay,
            clock_error,
            log_sync_seconds,
            rejections,
            http_rejections,
            admission_rejections,
            client_connections,
            leaders,
            replicas,
            leaderless_replicas,
            under_replicated_shards,
            unreported_shards,
            controller_silent,
            garbage_holds,
            disk_total_bytes,
            disk_available_bytes,
            failed_replicas,
            damaged_ranges,
            damage_incidents,
            max_partition_runs,
            compaction_debt,
            engine: Mutex::default(),
            certificate_expiry,
            traffic,
            ready,
            workers: Mutex::default(),
            registry,
        }
    }

    pub fn count_rejections(&self, rejection: &Rejection, request_count: usize) {
        let reason = get_rejection_label(rejection);
        self.rejections.get_or_create(&[("reason", reason)]).inc_by(request_count as u64);
    }

    pub fn set_engine(&self, engine: &Arc<TieredEngine>) {
        *self.engine.lock().unwrap() = Arc::downgrade(engine);
    }

    pub fn set_worker_count(&self, worker_count: usize) {
        self.workers.lock().unwrap().resize_with(worker_count, || None);
    }

    pub fn record_worker(&self, worker_index: usize, statistics: WorkerStatistics) {
        let mut workers = self.workers.lock().unwrap();
        let (_, previous) = workers[worker_index].unwrap_or_default();
        self.elections.inc_by(statistics.election_count - previous.election_count);
        self.transfers.inc_by(statistics.transfer_count - previous.transfer_count);
        self.worker_migrations.inc_by(statistics.migration_count - previous.migration_count);
        self.leaders.inc_by(statistics.leader_count as i64 - previous.leader_count as i64);
        self.replicas.inc_by(statistics.replica_count as i64 - previous.replica_count as i64);
        self.leaderless_replicas
            .inc_by(statistics.leaderless_count as i64 - previous.leaderless_count as i64);
        self.under_replicated_shards
            .inc_by(statistics.under_replicated_count as i64 - previous.under_replicated_count as i64);
        self.unreported_shards.inc_by(statistics.unreported_count as i64 - previous.unreported_count as i64);
        if worker_index == zonemeta_node::DUTY_WORKER_INDEX {
            self.controller_silent.set(statistics.is_controller_silent.into());
            self.lifecycle_expiries
                .inc_by(statistics.lifecycle_expiry_count - previous.lifecycle_expiry_count);
        }
        for (index, label) in AdmissionLimit::LABELS.into_iter().enumerate() {
            let increase = statistics.rejection_counts[index] - previous.rejection_counts[index];
            self.admission_rejections.get_or_create(&[("limit", label)]).inc_by(increase);
        }
        for (index, state) in HoldState::ALL.into_iter().enumerate() {
            let increase = statistics.hold_counts[index] as i64 - previous.hold_counts[index] as i64;
            self.garbage_holds.get_or_create(&[("state", state.get_name())]).inc_by(increase);
        }
        self.failed_replicas
            .inc_by(statistics.failed_replica_count as i64 - previous.failed_replica_count as i64);
        self.damaged_ranges.inc_by(statistics.damaged_span_count as i64 - previous.damaged_span_count as i64);
        self.damage_incidents.inc_by(statistics.damage_incident_count - previous.damage_incident_count);
        if let Some(space) = statistics.disk_space {
            self.disk_total_bytes.set(space.total_bytes as i64);
            self.disk_available_bytes.set(space.available_bytes as i64);
        }
        let increase = statistics.traffic.combine_counts(previous.traffic, u64::saturating_sub);
        let mut traffic = self.traffic.lock().unwrap();
        *traffic = traffic.combine_counts(increase, u64::saturating_add);
        workers[worker_index] = Some((read_monotonic_clock(), statistics));
        let lag_ms = workers.iter().flatten().map(|(_, statistics)| statistics.lifecycle_lag_ms).max();
        self.lifecycle_lag.set((lag_ms.unwrap_or(0) / 1000) as i64);
        let lag_ms = workers.iter().flatten().map(|(_, statistics)| statistics.lifecycle_clock_lag_ms).max();
        self.lifecycle_clock_lag.set((lag_ms.unwrap_or(0) / 1000) as i64);
    }

    pub fn get_traffic(&self) -> Traffic {
        let count_rejections = |reason| self.rejections.get_or_create(&[("reason", reason)]).get();
        let rejection_count = count_rejections("overloaded")
            + count_rejections("insufficient_storage")
            + self.http_rejections.get();
        Traffic { rejection_count, ..*self.traffic.lock().unwrap() }
    }

    pub fn set_certificate_expiry(&self, unix_time_s: i64) {
        self.certificate_expiry.get_or_create(&[]).set(unix_time_s);
    }

    /// Whether every worker has recently reported that it is ready.
    pub fn is_ready(&self) -> bool {
        let now = read_monotonic_clock();
        let workers = self.workers.lock().unwrap();
        let is_worker_ready = |(reported_at, statistics): &(MonotonicTime, WorkerStatistics)| {
            statistics.is_ready && now - *reported_at < STALL_TIMEOUT
        };
        !workers.is_empty() && workers.iter().all(|worker| worker.as_ref().is_some_and(is_worker_ready))
    }

    /// Whether no worker is hung. A restart helps only then: not during recovery, a rebuild or a partition.
    pub fn is_live(&self) -> bool {
        let now = read_monotonic_clock();
        self.workers
            .lock()
            .unwrap()
            .iter()
            .flatten()
            .all(|(reported_at, _)| now - *reported_at < HANG_TIMEOUT)
    }

    /// Whether no running worker has a leader to transfer away.
    pub fn is_drained(&self) -> bool {
        self.workers.lock().unwrap().iter().flatten().all(|(_, statistics)| statistics.is_drained)
    }

    pub fn encode_text(&self) -> String {
        self.ready.set(self.is_ready().into());
        if let Some(engine) = self.engine.lock().unwrap().upgrade() {
            let statistics = engine.collect_statistics();
            self.max_partition_runs.set(statistics.max_run_count as i64);
            self.compaction_debt.set(statistics.merge_debt_bytes as i64);
        }
        encode_registry(&self.registry)
    }
}
