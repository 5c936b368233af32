//! Changes to the nodes' maps. These machines have no client, so the scenario stands in for the controller.

use std::collections::BTreeSet;
use std::time::Duration;

use zonemeta_node::{ConnectionId, Exchange, Input, NodeSettings};
use zonemeta_protocol::{
    BucketId, BucketIdSet, CatalogSummary, ControlRequest, ControlResponse, Decommissions, Directives,
    MapDelta, NodeId, NodeInfo, Operation, Output, PlacementRequest, PlacementResponse, Reconciliation,
    Reply, Request, RequestBody, ShardDescriptor, ShardId, ShardRequest,
};

use super::machine::Machine;
use super::{Cluster, NODE_IDS};

impl Cluster {
    pub fn list_node_ids(&self) -> Vec<NodeId> {
        self.machines.iter().map(|machine| machine.settings.node_id).collect()
    }

    pub(super) fn waive_down_nodes(&mut self) {
        for machine in &mut self.machines {
            let Some(view) = machine.get_node().map(|node| node.liveness.get_view()) else { continue };
            for peer in view.peers.iter().filter(|peer| view.find_live_peer(peer.node_id).is_none()) {
                let body = build_waiver(machine, peer.node_id);
                send_local_request(machine, self.time, body);
            }
        }
    }

    /// Answers a report of the node's first worker.
    pub fn send_directives(&mut self, node_id: NodeId, directives: Directives) {
        self.send_placement_response(node_id, PlacementResponse::Directives(directives));
    }

    fn send_placement_response(&mut self, node_id: NodeId, response: PlacementResponse) {
        let response = ControlResponse::Placement(response);
        let output = Output::Reply(Box::new(Reply::Control(Box::new(response))));
        self[node_id].send_input(0, Input::ExchangeResult(Exchange::LoadReport, Ok(output)));
    }

    /// Announces that the nodes are leaving. As soon as the latest report of no other running node names one as an
    /// arbiter, removes them from every map and stops them. Returns false if that takes longer than `timeout`.
    pub fn decommission_empty_nodes(&mut self, leaving_ids: &[NodeId], timeout: Duration) -> bool {
        let deadline = self.time + timeout;
        let mut blocking_ids = BTreeSet::from_iter(self.list_node_ids());
        blocking_ids.retain(|id| !self[*id].is_stopped() && !leaving_ids.contains(id));
        self.machines.iter_mut().for_each(|machine| machine.operations.clear());
        self.map_delta.version = self.get_map().version + 1;
        let (map_version, is_any_pending) = (self.map_delta.version, true);
        let decommissions = Decommissions { map_version, is_any_pending, leaving_ids: leaving_ids.to_vec() };
        while !blocking_ids.is_empty() {
            if self.time >= deadline {
                return false;
            }
            self.run_step();
            let operations = self.machines.iter_mut().flat_map(|machine| machine.operations.drain(..));
            for (node_id, arbiter_ids) in Vec::from_iter(operations.filter_map(find_arbiter_report)) {
                blocking_ids.remove(&node_id);
                blocking_ids.extend(arbiter_ids.iter().any(|id| leaving_ids.contains(id)).then_some(node_id));
                self.send_placement_response(
                    node_id,
                    PlacementResponse::Decommissions(decommissions.clone()),
                );
            }
        }
        self.map_delta.removed_nodes.extend(leaving_ids);
        self.map_delta.version = self.get_map().version + 1;
        leaving_ids.iter().for_each(|&node_id| self[node_id].power_off());
        true
    }

    /// Registers and starts an empty node in the zone of `zone_member`, and waits until it is ready. Unless a node is
    /// stopped, which may make it a standby, this also waits until it has dropped the peers that readiness needed.
    #[track_caller]
    pub fn add_node(&mut self, zone_member: NodeId) -> NodeId {
        let id = NodeId(self.machines.len() as u16 + 1);
        let zone = self.get_map().find_node(zone_member).unwrap().zone.clone();
        self.map_delta.added_nodes.push(NodeInfo { id, zone, address: format!("node-{id}:1") });
        self.map_delta.version = self.get_map().version + 1;
        let settings = NodeSettings { node_id: id, ..self[NODE_IDS[0]].settings.clone() };
        self.machines.push(Machine::new(settings, u64::from(id.0) << 16));
        self.wait_until("the added node is ready", |cluster| cluster.is_ready(id));
        if self.machines.iter().any(Machine::is_stopped) {
            return id;
        }
        self.wait_until("the added node is no peer", |cluster| {
            assert!(cluster.is_ready(id), "node {id} is no longer ready");
            let running = cluster.machines.iter().filter(|machine| !machine.conditions.is_paused);
            running
                .filter_map(|machine| {
                    Some((machine.settings.node_id, machine.get_node()?.liveness.get_view()))
                })
                .all(
                    |(node_id, view)| {
                        if node_id == id { view.peers.is_empty() } else { view.find_peer(id).is_none() }
                    },
                )
        });
        id
    }

    /// Puts the leader's descriptor into every node's map.
    #[track_caller]
    pub fn publish_descriptor(&mut self, shard_id: ShardId) {
        let descriptor = self.read_descriptor(shard_id);
        self.map_delta.descriptors.push(descriptor);
        self.map_delta.version = self.get_map().version + 1;
        self.run_step();
    }

    /// A node whose map lacks the changes so far no longer receives them.
    pub fn discard_map_changes(&mut self) {
        self.map_delta = MapDelta::default();
    }

    pub(super) fn publish_split(&mut self, descriptor: &ShardDescriptor) {
        let map = self.get_map();
        let known = &map.shards[map.find_shard_index(&descriptor.range.start)];
        let is_new = descriptor.range.end < known.range.end || known.generation == 0;
        if is_new && descriptor.id != ShardId::CONTROLLER && !self.map_delta.descriptors.contains(descriptor)
        {
            self.map_delta.descriptors.push(descriptor.clone());
            self.map_delta.version = self.map_delta.version.max(map.version) + 1;
        }
    }
}

fn find_arbiter_report(operation: Operation) -> Option<(NodeId, Vec<NodeId>)> {
    let Operation::CallShard { request, .. } = operation else { return None };
    let ShardRequest::Control(ControlRequest::Placement(request)) = *request else { return None };
    let PlacementRequest::ReportArbiters { node_id, arbiter_ids } = *request else { return None };
    Some((node_id, arbiter_ids))
}

pub(super) fn update_map(machine: &Machine, delta: &MapDelta, is_controller_silent: bool) {
    let Some(node) = machine.get_node() else { return };
    if node.map.get_map().version < delta.version {
        node.map.update_map(|map| map.apply_delta(delta.clone()));
    }
    if !is_controller_silent {
        node.workers[0].confirm_map_version(delta.version);
    }
}

/// Names the current outage of `node_id`.
pub(super) fn build_waiver(machine: &Machine, node_id: NodeId) -> RequestBody {
    let outage_id = machine.get_node().expect("the receiver runs").workers[0].get_outage_id(node_id);
    RequestBody::WaiveOutage { node_id, outage_id }
}

/// The request gets no response.
fn send_local_request(machine: &mut Machine, time: Duration, body: RequestBody) {
    let worker_index = machine.get_node().map_or(0, |node| node.assignment.find_request_worker(&body));
    let (connection, request) = (ConnectionId::LOCAL, Request { id: 0, timeout_ms: 1000, body });
    let received_at = machine.read_clocks(time).monotonic;
    machine.send_input(worker_index, Input::Request { connection, request, size_bytes: 16, received_at });
}

/// Answers the reports of recovered shards with a catalog of the one bucket that the scenarios write to.
pub(super) fn reconcile_shards(machine: &mut Machine, time: Duration) {
    let mut bodies = Vec::new();
    machine.operations.retain(|operation| {
        let Operation::CallShard { request, .. } = operation else { return true };
        let ShardRequest::Control(ControlRequest::ReportReconciliation {
            descriptor, catalog_era: None, ..
        }) = &**request
        else {
            return true;
        };
        let (position, shard_era) = (descriptor.range.start.clone(), descriptor.get_era());
        let (last_bucket_id, current_ids) = (BucketId(1), BucketIdSet::from_iter([BucketId(1)]));
        let catalog = CatalogSummary { last_bucket_id, current_ids, ..CatalogSummary::default() };
        let request = Reconciliation { position, shard_era, catalog, ..Default::default() };
        bodies.push(RequestBody::Shard(descriptor.id, ShardRequest::Reconcile(Box::new(request))));
        false
    });
    bodies.into_iter().for_each(|body| send_local_request(machine, time, body));
}
