//! Three production nodes, one per zone, on a virtual clock, network and disk.
//!
//! After each step the cluster asserts that no replica whose clock never stopped holds a lease on a shard that has
//! been served in a later term, that no term has two leaders, and that no request is answered twice.

mod disk;
mod exchanges;
mod machine;
mod network;
mod reconfiguration;
mod requests;
mod splits;
mod topology;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use zonemeta_node::{NodeSettings, WorkerStatistics};
use zonemeta_protocol::{
    BootstrapRequest, ClusterId, ClusterMap, MapDelta, NodeId, NodeInfo, Position, Rejection, ReplicaStatus,
    Reply, ShardId,
};

pub use self::disk::VirtualDisk;
pub use self::machine::Machine;
pub use self::network::{Header, Kind, Network, Packet, RuleId};
pub use self::splits::*;
pub use machine::START_WALL_MS;

/// The latency of the network, and by default of each disk operation.
pub const STEP: Duration = Duration::from_millis(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const NODE_IDS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// The object shard that a scenario observes.
pub const SHARD: ShardId = ShardId(1);
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Cluster {
    pub time: Duration,
    pub network: Network,
    /// Whether an operator waives every wait for a node that is down. It lets two replicas form a quorum where
    /// neither could rule out a rollback.
    pub is_waiving_nodes: bool,
    /// Whether nothing confirms to a rebuilding node that its map is current.
    pub is_controller_silent: bool,
    /// An operator repeats it for ever, with the first disk that each node has reported.
    pub bootstrap: BootstrapRequest,
    machines: Vec<Machine>,
    map: Option<Arc<ClusterMap>>,
    /// Every change to the initial map.
    map_delta: MapDelta,
    /// The latest term in which each shard was served, and its leader.
    served_terms: BTreeMap<ShardId, (u64, NodeId)>,
    request_count: u64,
    responses: BTreeMap<u64, Result<Reply, Rejection>>,
    /// The value of the latest acknowledged [`Cluster::put_value`] of each key.
    acknowledged_values: BTreeMap<Position, u64>,
}

impl Index<NodeId> for Cluster {
    type Output = Machine;

    fn index(&self, node_id: NodeId) -> &Machine {
        &self.machines[usize::from(node_id.0) - 1]
    }
}

impl IndexMut<NodeId> for Cluster {
    fn index_mut(&mut self, node_id: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node_id.0) - 1]
    }
}

/// Makes a follower that misses entries need a snapshot of several chunks.
pub fn force_snapshots(settings: &mut NodeSettings) {
    settings.retained_log_bytes = 0;
    settings.replication.snapshot_chunk_bytes = 256;
    settings.replication.snapshot_commit_bytes = 2 << 10;
}

impl Cluster {
    /// Returns nodes with empty disks that have not run yet.
    pub fn new(seed: u64, configure: impl Fn(&mut NodeSettings)) -> Cluster {
        let nodes =
            NODE_IDS.map(|id| NodeInfo { id, zone: format!("zone-{id}"), address: format!("node-{id}:1") });
        let machines = NODE_IDS.map(|id| {
            let mut settings = NodeSettings::new(id, nodes.to_vec(), "/data".into());
            settings.shards_per_node = 1;
            configure(&mut settings);
            Machine::new(settings, seed << 32 | u64::from(id.0) << 16)
        });
        Cluster {
            time: Duration::ZERO,
            network: Network::default(),
            is_waiving_nodes: false,
            is_controller_silent: false,
            bootstrap: BootstrapRequest::new(ClusterId(seed + 1), &nodes),
            machines: machines.into(),
            map: None,
            map_delta: MapDelta::default(),
            served_terms: BTreeMap::new(),
            request_count: 0,
            responses: BTreeMap::new(),
            acknowledged_values: BTreeMap::new(),
        }
    }

    /// Returns a healthy, idle cluster, and the nodes of [`SHARD`]: the leader, the successor and the third.
    pub fn start() -> (Cluster, [NodeId; 3]) {
        Cluster::start_with(0, |_| ())
    }

    pub fn start_with(seed: u64, configure: impl Fn(&mut NodeSettings)) -> (Cluster, [NodeId; 3]) {
        let mut cluster = Cluster::new(seed, configure);
        cluster.wait_for_health();
        cluster.wait_until("each shard has its preferred leader", |cluster| {
            cluster.get_map().iter_groups().all(|group| cluster.served_terms[&group.id].1 == group.nodes[0])
        });
        // Within a second, a new shard replicates its time in one entry.
        cluster.run_for(1300 * MILLISECOND);
        let nodes = cluster.get_preferred_nodes(SHARD);
        (cluster, nodes)
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.clone().expect("a node has joined")
    }

    pub fn get_preferred_nodes(&self, shard_id: ShardId) -> [NodeId; 3] {
        let map = self.get_map();
        map.iter_groups().find(|group| group.id == shard_id).unwrap().nodes[..].try_into().unwrap()
    }

    pub fn run_step(&mut self) {
        self.time += STEP;
        for packet in self.network.take_due_packets(self.time) {
            self[packet.header.to].inbox.push(packet);
        }
        for machine in &mut self.machines {
            machine.run_step(self.time, &mut self.network, &mut self.bootstrap);
            topology::update_map(machine, &self.map_delta, self.is_controller_silent);
            if !self.is_controller_silent {
                topology::reconcile_shards(machine, self.time);
            }
            for response in machine.responses.drain(..) {
                let previous = self.responses.insert(response.id, response.result);
                assert_eq!(previous, None, "request {} is answered twice", response.id);
            }
            if let Some(node) = machine.get_node() {
                self.map = Some(node.map.get_map());
            }
        }
        if self.is_waiving_nodes {
            self.waive_down_nodes();
        }
        self.check_leases();
    }

    fn check_leases(&mut self) {
        let mut leaders = Vec::new();
        for node_id in self.list_node_ids() {
            let replicas = self.list_replicas(node_id);
            replicas.iter().for_each(|replica| self.publish_split(&replica.descriptor));
            let replicas = replicas.into_iter().filter(|replica| replica.is_serving);
            let is_clock_true = self[node_id].stopped_time.is_zero();
            leaders.extend(replicas.map(|replica| {
                (replica.shard_id, (replica.term, node_id), replica.has_lease && is_clock_true)
            }));
        }
        for &(shard_id, lease, _) in &leaders {
            self.served_terms
                .entry(shard_id)
                .and_modify(|latest| *latest = lease.max(*latest))
                .or_insert(lease);
        }
        for (shard_id, lease, _) in leaders.into_iter().filter(|&(.., has_lease)| has_lease) {
            let latest = self.served_terms[&shard_id];
            assert_eq!(lease, latest, "shard {shard_id} has a stale (term, leader) at {:?}", self.time);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.assert_throughout(duration, "", |_| true);
    }

    #[track_caller]
    pub fn assert_throughout(
        &mut self,
        duration: Duration,
        description: &str,
        holds: impl Fn(&Cluster) -> bool,
    ) {
        let end = self.time + duration;
        while self.time < end {
            self.run_step();
            assert!(holds(self), "expected at {:?}: {description}", self.time);
        }
    }

    /// Returns the virtual time that passed.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, holds: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.time;
        while !holds(self) {
            let list_replicas = || Vec::from_iter(self.machines.iter().map(|m| m.list_replicas(self.time)));
            assert!(self.time - start < WAIT_TIMEOUT, "timed out until {description}: {:?}", list_replicas());
            self.run_step();
        }
        self.time - start
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, shard_id: ShardId) -> NodeId {
        self.wait_until("the shard has a leader", |cluster| cluster.find_leader(shard_id).is_some());
        self.find_leader(shard_id).unwrap()
    }

    /// Returns the virtual time that passed.
    #[track_caller]
    pub fn wait_for_failover(&mut self, shard_id: ShardId, previous_leader: NodeId) -> Duration {
        self.wait_until("another node leads", |cluster| {
            cluster.find_leader(shard_id).is_some_and(|leader| leader != previous_leader)
        })
    }

    #[track_caller]
    pub fn wait_for_message(&mut self, shard_id: ShardId, kind: Kind) {
        let start = self.time + STEP;
        self.wait_until(&format!("{kind:?} is sent"), |cluster| {
            let mut latest = cluster.network.trace.iter().rev().take_while(|h| h.sent_at == cluster.time);
            cluster.time >= start && latest.any(|header| header.is_message(shard_id, kind))
        });
    }

    /// Waits until every shard has a leader and three voters that agree on the membership.
    #[track_caller]
    pub fn wait_for_health(&mut self) {
        self.wait_until("the cluster is healthy", |cluster| {
            let replicas = || NODE_IDS.into_iter().flat_map(|node_id| cluster.list_replicas(node_id));
            NODE_IDS.iter().all(|&node_id| cluster.is_ready(node_id))
                && replicas().all(|replica| replica.voters == NODE_IDS && replica.learners.is_empty())
                && replicas().filter(|replica| replica.is_serving).count()
                    == cluster.get_map().shards.len() + 1
        });
    }

    pub fn is_ready(&self, node_id: NodeId) -> bool {
        self[node_id].get_node().is_some_and(|node| node.workers.iter().all(|w| w.get_statistics().is_ready))
    }

    pub fn list_replicas(&self, node_id: NodeId) -> Vec<ReplicaStatus> {
        self[node_id].list_replicas(self.time)
    }

    pub fn find_replica(&self, node_id: NodeId, shard_id: ShardId) -> Option<ReplicaStatus> {
        self.list_replicas(node_id).into_iter().find(|replica| replica.shard_id == shard_id)
    }

    pub fn get_term(&self, node_id: NodeId) -> u64 {
        self.find_replica(node_id, SHARD).unwrap().term
    }

    /// Returns the latest term in which each shard was served.
    pub fn list_served_terms(&self) -> Vec<u64> {
        self.served_terms.values().map(|&(term, _)| term).collect()
    }

    pub fn get_applied_index(&self, node_id: NodeId) -> u64 {
        self.find_replica(node_id, SHARD).map_or(0, |replica| replica.applied_index)
    }

    /// Returns the node that serves the latest term.
    pub fn find_leader(&self, shard_id: ShardId) -> Option<NodeId> {
        let &(_, node_id) = self.served_terms.get(&shard_id)?;
        self.find_replica(node_id, shard_id)?.is_serving.then_some(node_id)
    }

    /// Counts the elections that the running processes have won.
    pub fn count_elections(&self) -> u64 {
        self.sum_statistic(&NODE_IDS, |statistics| statistics.election_count)
    }

    pub fn count_leaders(&self, node_id: NodeId) -> usize {
        self.list_replicas(node_id).iter().filter(|replica| replica.is_serving).count()
    }

    pub fn count_preferred_leaders(&self, node_id: NodeId) -> usize {
        self.get_map().iter_groups().filter(|group| group.nodes[0] == node_id).count()
    }

    pub fn sum_statistic(&self, node_ids: &[NodeId], select: impl Fn(WorkerStatistics) -> u64) -> u64 {
        let nodes = node_ids.iter().filter_map(|&node_id| self[node_id].get_node());
        nodes.flat_map(|node| &node.workers).map(|worker| select(worker.get_statistics())).sum()
    }

    /// Returns the selected packets that were sent after `start`.
    pub fn list_packets(&self, start: Duration, is_selected: impl Fn(&Header) -> bool) -> Vec<Header> {
        self.network
            .trace
            .iter()
            .filter(|header| header.sent_at > start && is_selected(header))
            .copied()
            .collect()
    }

    #[track_caller]
    pub fn assert_disk_counts(&self, replaced_node: Option<NodeId>) {
        for node_id in NODE_IDS {
            let expected = 1 + usize::from(Some(node_id) == replaced_node);
            assert_eq!(self[node_id].disk_ids.len(), expected, "the number of disks of node {node_id}");
        }
    }
}
