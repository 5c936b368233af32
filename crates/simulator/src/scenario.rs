//! The parameters that each seed draws. Tunables are tiny, so that checkpoints, log truncation and snapshots
//! are frequent.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_engine::EngineOptions;
use zonemeta_node::NodeSettings;
use zonemeta_protocol::{BootstrapRequest, ClusterId, ClusterMap, ClusterSettings, NodeInfo};
use zonemeta_storage::memory::EngineFaults;

use crate::disk::DATA_DIRECTORY;
use crate::faults::{FAULTS, Fault};
use crate::random::Random;
use crate::time::{MICROSECOND, MILLISECOND, Nanos, SECOND};
use crate::workload::KEYS;
use crate::world::get_node_id;

pub const ZONE_COUNT: usize = 3;
const MAX_NODE_COUNT: usize = 9;

#[derive(Debug)]
pub struct Scenario {
    /// Includes the nodes that the operator may add.
    pub node_count: usize,
    pub initial_node_count: usize,
    pub client_count: usize,
    pub shards_per_node: usize,
    /// Whether nodes keep the default settings instead of tiny ones.
    pub has_default_tunables: bool,
    /// Set in the phase that fills the disks: what each has free at its start.
    pub small_disk_bytes: Option<u64>,
    pub initial_map: Option<Arc<ClusterMap>>,
    pub outcome_retention: Duration,
    pub standby_delay: Nanos,
    pub engine_faults: EngineFaults,
    pub network_latency: Nanos,
    pub sync_latency: Nanos,
    pub key_count: usize,
    pub operation_interval: Nanos,
    pub transient_bucket_probability: f64,
    pub faults_start_time: Nanos,
    pub faults_duration: Nanos,
    pub fault_interval: Nanos,
    /// Between two random changes to shards.
    pub reconfiguration_interval: Option<Nanos>,
    pub cluster_settings: ClusterSettings,
    /// If set, the cluster starts at the previous version, and the operator tries to raise it from this time on.
    pub upgrade_time: Option<Nanos>,
    /// A random subset, because one kind of fault can mask the bugs that another would expose.
    pub faults: Vec<&'static Fault>,
    /// Only this zone's wall clocks are arbitrarily wrong, so the median of a shard's voters is not.
    pub wrong_clock_zone: usize,
    /// The zone that loses power when the other faults end.
    pub final_outage_zone: Option<usize>,
}

pub fn get_zone(node: usize) -> usize {
    node % ZONE_COUNT
}

pub fn format_address(node: usize) -> String {
    format!("node-{node}:1")
}

pub fn describe_node(node: usize) -> NodeInfo {
    NodeInfo {
        id: get_node_id(node),
        zone: format!("zone-{}", get_zone(node)),
        address: format_address(node),
    }
}

pub fn parse_address(address: &str) -> usize {
    let node = address.strip_prefix("node-").and_then(|text| text.strip_suffix(":1")?.parse().ok());
    node.expect("clients use only the addresses of nodes")
}

impl Scenario {
    pub fn generate(random: &mut Random) -> Scenario {
        let node_count = random.choose_item(&[3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 6, 7, 9]);
        let initial_node_count = node_count;
        let node_count = (node_count + random.choose_item(&[0, 0, 1, 2, 3])).min(MAX_NODE_COUNT);
        let fault_probability = random.choose_item(&[0.2, 0.5, 1.0]);
        let mut faults: Vec<_> = FAULTS.iter().filter(|_| random.draw_bool(fault_probability)).collect();
        faults.push(&FAULTS[random.draw_index(FAULTS.len())]);
        Scenario {
            node_count,
            initial_node_count,
            client_count: 2 + random.draw_index(3),
            shards_per_node: if initial_node_count == 3 { 1 + random.draw_index(2) } else { 1 },
            has_default_tunables: false,
            small_disk_bytes: None,
            initial_map: None,
            outcome_retention: Duration::from_secs(random.choose_item(&[8, 3_600])),
            standby_delay: random.choose_item(&[
                600 * MILLISECOND,
                600 * MILLISECOND,
                2 * SECOND,
                15 * SECOND,
            ]),
            engine_faults: EngineFaults {
                would_block_probability: random.choose_item(&[0.0, 0.2, 0.9]),
                incomplete_probability: random.choose_item(&[0.0, 0.2]),
                ..EngineFaults::default()
            },
            network_latency: random.draw_log_uniform(100 * MICROSECOND..=10 * MILLISECOND),
            sync_latency: random.draw_log_uniform(200 * MICROSECOND..=20 * MILLISECOND),
            key_count: random.choose_item(&[1, 3, 6, KEYS.len()]),
            operation_interval: random.draw_log_uniform(10 * MILLISECOND..=80 * MILLISECOND),
            transient_bucket_probability: random.choose_item(&[0.0, 0.2, 0.6]),
            // Some runs have faults during bootstrap.
            faults_start_time: random.choose_item(&[0, 1, 1, 1]) * 1_500 * MILLISECOND,
            faults_duration: random.draw_uniform(8 * SECOND..=20 * SECOND),
            fault_interval: random.draw_log_uniform(250 * MILLISECOND..=2 * SECOND),
            reconfiguration_interval: random
                .draw_bool(0.7)
                .then(|| random.draw_log_uniform(50 * MILLISECOND..=2 * SECOND)),
            cluster_settings: ClusterSettings {
                node_repair_delay_s: Some(random.choose_item(&[1, 300])),
                zone_repair_delay_s: Some(random.choose_item(&[1, 900])),
                max_copies_per_node: Some(random.choose_item(&[2, 16])),
                ..ClusterSettings::default()
            },
            upgrade_time: crate::upgrade::draw_upgrade_time(random),
            faults,
            wrong_clock_zone: random.draw_index(ZONE_COUNT),
            // Only a larger cluster can survive a second failure.
            final_outage_zone: random
                .draw_bool(if initial_node_count > 5 { 0.8 } else { 0.3 })
                .then(|| random.draw_index(ZONE_COUNT)),
        }
    }

    /// As the server chooses it for a small disk.
    fn find_small_checkpoint_bytes(&self) -> Option<u64> {
        self.small_disk_bytes.map(|disk_bytes| disk_bytes / 128)
    }

    pub fn build_engine_options(&self, hash_seed: u64) -> EngineOptions {
        if let Some(checkpoint_bytes) = self.find_small_checkpoint_bytes() {
            let buffer_bytes = checkpoint_bytes * 3 / 2;
            let (partition_bytes, buffer_bytes) = (2 * buffer_bytes, buffer_bytes as usize);
            return EngineOptions {
                cache_bytes: 1 << 20,
                buffer_bytes,
                partition_bytes,
                hash_seed,
                ..EngineOptions::default()
            };
        }
        if !self.has_default_tunables {
            return EngineOptions::create_for_tests(hash_seed);
        }
        // A thousand engines must fit in memory.
        EngineOptions { cache_bytes: 1 << 20, buffer_bytes: 2 << 20, hash_seed, ..EngineOptions::default() }
    }

    pub fn build_bootstrap_request(&self) -> BootstrapRequest {
        BootstrapRequest::new(ClusterId(1), &Vec::from_iter((0..self.initial_node_count).map(describe_node)))
    }

    /// Tunables differ between the starts of a node. After bootstrap, its configuration lists every machine.
    pub fn generate_settings(&self, node: usize, is_bootstrapped: bool, random: &mut Random) -> NodeSettings {
        let is_listed = |other: &usize| is_bootstrapped || *other < self.initial_node_count || *other == node;
        let nodes = (0..self.node_count).filter(is_listed).map(describe_node).collect();
        let mut settings = NodeSettings::new(get_node_id(node), nodes, DATA_DIRECTORY.into());
        if self.upgrade_time.is_some() {
            settings.initial_cluster_version = zonemeta_protocol::MIN_WIRE_VERSION;
        }
        settings.shards_per_node = self.shards_per_node;
        settings.initial_map = self.initial_map.clone();
        if self.has_default_tunables {
            // Segments are preallocated, which takes memory here.
            settings.log.segment_bytes = 256 << 10;
            return settings;
        }
        settings.worker_count = 1 + random.draw_index(2);
        settings.outcome_retention = self.outcome_retention;
        settings.checkpoint_bytes = random.draw_log_uniform(16 << 10..=1 << 20);
        settings.retained_log_bytes = random.choose_item(&[0, 2 << 10, 16 << 10, 1 << 20]);
        settings.busy_message_count = random.choose_item(&[0, 5, 150]);
        settings.min_free_bytes = Some(8 << 20);
        settings.log.segment_bytes = random.draw_log_uniform(8 << 10..=128 << 10);
        settings.replication.snapshot_chunk_bytes = random.choose_item(&[2 << 10, 8 << 10, 64 << 10]);
        settings.initial_send_window_bytes = settings.replication.snapshot_chunk_bytes;
        settings.replication.snapshot_commit_bytes = settings.replication.snapshot_chunk_bytes as u64 / 4;
        settings.replication.repair_bytes_per_second = random.choose_item(&[256 << 10, 8 << 20]);
        settings.replication.leader_return_delay =
            Duration::from_millis(random.choose_item(&[100, 1_000, 3_000]));
        settings.replication.standby_delay = Duration::from_nanos(self.standby_delay);
        settings.round_cost = random.choose_item(&[1, 8, 1024]);
        if let Some(checkpoint_bytes) = self.find_small_checkpoint_bytes() {
            settings.checkpoint_bytes = checkpoint_bytes;
            // A copy of one of these few shards would take a third of the disk.
            settings.retained_log_bytes = 16 << 20;
            settings.min_replay_bytes = 6 * settings.checkpoint_bytes;
            (settings.log.segment_bytes, settings.min_free_bytes) = (8 << 10, None);
        }
        settings
    }
}
