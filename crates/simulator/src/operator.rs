//! The operator, who adds and decommissions nodes through the controller.

use std::collections::VecDeque;

use zonemeta_client::Options;
use zonemeta_node::{ConnectionId, Input};
use zonemeta_protocol::{
    ClusterChange, Error, ErrorCode, NodeId, NodeMode, Output, PlacementRequest, PlacementResponse, Request,
    RequestBody, WIRE_VERSION,
};

use crate::clients::Caller;
use crate::process::StopKind;
use crate::scenario::{Scenario, describe_node, get_zone};
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, World, get_node_id};

/// What the operator has requested for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    /// Runs, but is not registered.
    Spare,
    Active,
    Decommissioning,
    /// Has left the registry, and is switched off.
    Retired,
}

pub struct Operator {
    roles: Vec<Role>,
    /// Per node: the highest version of a map that has had it.
    registered_versions: Vec<Option<u64>>,
    /// Sent in order, each until it succeeds.
    changes: VecDeque<ClusterChange>,
    /// That of the next change. `None` while it must be read.
    change_count: Option<u64>,
    is_waiting: bool,
    /// When the next attempt to raise the cluster version is due.
    upgrade_at: Option<Nanos>,
    failure: Option<String>,
    pub split_count: u64,
}

impl Operator {
    pub fn new(scenario: &Scenario) -> Operator {
        let get_role = |node| if node < scenario.initial_node_count { Role::Active } else { Role::Spare };
        Operator {
            roles: (0..scenario.node_count).map(get_role).collect(),
            changes: VecDeque::from([ClusterChange::Configure(scenario.cluster_settings)]),
            registered_versions: vec![None; scenario.node_count],
            change_count: Some(0),
            is_waiting: false,
            upgrade_at: scenario.upgrade_time,
            failure: None,
            split_count: 0,
        }
    }

    pub fn is_active(&self, node: usize) -> bool {
        self.roles[node] == Role::Active
    }

    pub fn request_change(&mut self, change: ClusterChange) {
        self.changes.push_back(change);
    }

    pub fn is_finished(&self) -> bool {
        self.changes.iter().all(|change| matches!(change, ClusterChange::SetVersion(_)))
            && !self.roles.contains(&Role::Decommissioning)
    }

    pub fn describe_state(&self) -> String {
        format!("roles={:?}; unconfirmed changes={:?}", self.roles, self.changes)
    }

    pub fn handle_result(&mut self, result: Result<Output, Error>) {
        self.is_waiting = false;
        // An upgrade needs every node, so a failed one must not hold back the other changes.
        if matches!(self.changes.front(), Some(ClusterChange::SetVersion(_))) {
            match &result {
                Ok(Output::Reply(reply)) if reply.get_placement_status().is_some() => self.upgrade_at = None,
                Ok(_) => {}
                Err(_) => return drop(self.changes.pop_front()),
            }
        }
        match result {
            Ok(Output::Reply(reply)) => match reply.get_placement_response() {
                Some(PlacementResponse::Status(_)) => {
                    self.changes.pop_front();
                    self.change_count = self.change_count.map(|count| count + 1);
                }
                Some(&PlacementResponse::ChangeCount(count)) => self.change_count = Some(count),
                _ => self.change_count = None,
            },
            Ok(output) => unreachable!("a change returned {output:?}"),
            Err(error) if matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown) => {}
            Err(error) => self.failure = Some(format!("{:?} returned {error}", self.changes.front())),
        }
    }
}

impl World {
    pub fn add_node(&mut self) -> bool {
        let Some(node) = self.operator.roles.iter().position(|&role| role == Role::Spare) else {
            return false;
        };
        self.operator.roles[node] = Role::Active;
        self.operator.changes.push_back(ClusterChange::AddNodes(vec![describe_node(node)]));
        true
    }

    pub fn decommission_random_node(&mut self) -> bool {
        let node = self.random.draw_index(self.machines.len());
        self.invariants.is_bootstrapped && self.decommission_node(node)
    }

    /// Each zone keeps an active node.
    pub fn decommission_node(&mut self, node: usize) -> bool {
        let is_active = |other: &usize| self.operator.is_active(*other) && get_zone(*other) == get_zone(node);
        let is_allowed = is_active(&node) && (0..self.machines.len()).filter(is_active).count() > 1;
        if is_allowed {
            self.operator.roles[node] = Role::Decommissioning;
            let (node_ids, mode) = (vec![get_node_id(node)], NodeMode::Decommissioning);
            self.operator.changes.push_back(ClusterChange::SetNodeMode { node_ids, mode });
        }
        is_allowed
    }

    pub fn switch_off_node(&mut self, node: usize) {
        self.damage.record_switch_off(node);
        self.kill_process(node, StopKind::PowerLoss, self.get_time());
        self.machines[node].conditions.is_switched_off = true;
    }

    /// Only the map of a node that has applied the registration can show the removal.
    fn is_unregistered(&mut self, node: usize) -> bool {
        let members = self.machines.iter().filter_map(|machine| machine.get_member());
        let newest_map = members.map(|member| member.map.get_map()).max_by_key(|map| map.version);
        let Some(map) = newest_map else { return false };
        let registered_version = &mut self.operator.registered_versions[node];
        if map.find_node(get_node_id(node)).is_some() {
            *registered_version = Some(map.version).max(*registered_version);
        }
        registered_version.is_some_and(|version| version < map.version)
    }

    /// Names the outage of `node_id` as `receiver` sees it now. Returns `None` unless `receiver` runs.
    pub fn build_waiver(&self, receiver: usize, node_id: NodeId) -> Option<RequestBody> {
        let outage_id = self.iter_workers(receiver).next()?.get_outage_id(node_id);
        Some(RequestBody::WaiveOutage { node_id, outage_id })
    }

    /// Tells every running node not to wait for `waived`.
    pub fn waive_node(&mut self, waived: usize) {
        for node in 0..self.machines.len() {
            if let Some(body) = self.build_waiver(node, get_node_id(waived)) {
                let (connection, request) = (ConnectionId::LOCAL, Request { id: 0, timeout_ms: 1000, body });
                let received_at = self.read_node_time(node).monotonic;
                self.send_to_worker(
                    node,
                    0,
                    Input::Request { connection, request, size_bytes: 16, received_at },
                );
            }
        }
    }

    /// Sends the next change, and switches off a decommissioned node as soon as any map reports it as removed.
    pub fn run_operator(&mut self) -> CheckResult {
        let time = self.get_time();
        if self.operator.changes.is_empty() && self.operator.upgrade_at.is_some_and(|due_at| due_at <= time) {
            self.activity.add_count("upgrade_attempts", 1);
            self.operator.upgrade_at = Some(time + SECOND);
            self.operator.changes.push_back(ClusterChange::SetVersion(WIRE_VERSION));
        }
        if let Some(change) = self.operator.changes.front().filter(|_| !self.operator.is_waiting) {
            tracing::info!("requesting {change:?}");
            let build_request = |change_count| PlacementRequest::ChangeClusterOnce {
                change_count,
                token: change_count << 1 | u64::from(matches!(change, ClusterChange::SetVersion(_))),
                change: change.clone(),
            };
            let operation =
                self.operator.change_count.map_or(PlacementRequest::GetChangeCount, build_request).into();
            self.operator.is_waiting = true;
            let client = self.random.choose_item(&self.workload.clients);
            self.submit_operation(client, operation, Options::default(), Caller::Operator);
        }
        for node in 0..self.machines.len() {
            // A lost node is the one damaged disk, so no other has been rolled back.
            if self.damage.is_damaged(node)
                && self.machines[node].conditions.is_switched_off
                && !self.is_injecting_faults()
            {
                self.waive_node(node);
            }
            if self.operator.roles[node] == Role::Decommissioning && self.is_unregistered(node) {
                tracing::info!("node {} is decommissioned", get_node_id(node));
                self.activity.add_count("nodes_decommissioned", 1);
                self.operator.roles[node] = Role::Retired;
                self.switch_off_node(node);
            }
        }
        self.operator.failure.take().map_or(Ok(()), Err)
    }
}
