//! The operator's runs of `admin recover`, with the command's own planner.

use std::cell::RefCell;

use futures_util::FutureExt;
use zonemeta_client::Options;
use zonemeta_client::recovery::{
    RecoveryDecision, RecoveryInventory, RecoveryPlanner, build_reconciliation_probe,
};
use zonemeta_protocol::{
    Error, NodeId, Operation, Output, Position, ReplicaStatus, Reply, RequestBody, ShardId,
};

use super::Absences;
use crate::clients::Caller;
use crate::scenario::describe_node;
use crate::time::{Nanos, SECOND};
use crate::world::{World, get_node_id, get_node_index};

const OPERATOR_DELAY: Nanos = 5 * SECOND;
const PROCEDURE_TIMEOUT: Nanos = 60 * SECOND;

impl World {
    /// Repeats the command until every shard has a leader and the controller has reconciled them. It does not wait for
    /// an object shard's own reconciliation, during which that shard must answer nothing.
    ///
    /// Returns false if only shards without a survivor remain: children of splits that the lagging zone has missed.
    pub(super) fn recover_quorums(&mut self, absences: &mut Absences) -> Result<bool, String> {
        self.run_until(self.get_time() + OPERATOR_DELAY, |_| false)?;
        let nodes = (0..self.machines.len()).filter(|&node| self.operator.is_active(node)).map(describe_node);
        // `admin decommission` retires a node in the inventory. A survivor's map can still have it.
        let retired_nodes =
            (0..self.machines.len()).filter(|&node| self.machines[node].conditions.is_switched_off);
        let mut inventory = RecoveryInventory {
            nodes: nodes.collect(),
            epoch: self.invariants.epochs.inventory_epoch,
            retired_ids: retired_nodes.map(get_node_id).collect(),
            ..RecoveryInventory::default()
        };
        let (deadline, client) = (self.get_time() + PROCEDURE_TIMEOUT, self.add_client(self.machines.len()));
        loop {
            // The operator switches every retired node off, and declares that.
            inventory.destroyed_ids.clone_from(&inventory.retired_ids);
            let decisions = self.plan_recoveries(client, absences, &mut inventory)?;
            if decisions.as_ref().is_err_and(|error| error.contains("--destroyed-node")) {
                self.activity.add_count("recoveries_refused_for_silence", 1);
                inventory
                    .retired_ids
                    .extend(self.account_for_one_zone(absences).into_iter().map(get_node_id));
            }
            let probe = build_reconciliation_probe(ShardId::CONTROLLER, Position::default());
            if decisions.as_ref().is_ok_and(Vec::is_empty) && self.call_cluster(client, probe)?.is_ok() {
                return Ok(true);
            } else if self.get_time() >= deadline {
                let decisions = decisions?;
                if !decisions.is_empty()
                    && decisions.iter().all(|decision| matches!(decision, RecoveryDecision::NoSurvivor))
                {
                    return Ok(false);
                }
                return Err(format!(
                    "admin recover did not restore service: {}",
                    self.describe_unhealthy_state()
                ));
            }
            for decision in decisions.unwrap_or_default() {
                self.execute_decision(client, decision)?;
            }
            self.run_until(self.get_time() + SECOND / 2, |_| false)?;
        }
    }

    /// The outer error is a failed check, and the inner one that of the command.
    fn plan_recoveries(
        &mut self,
        client: usize,
        absences: &Absences,
        inventory: &mut RecoveryInventory,
    ) -> Result<Result<Vec<RecoveryDecision>, String>, String> {
        // Omitting the stopped nodes saves their timeouts.
        let is_running = |&node: &usize| {
            self.machines[node].get_member().is_some()
                && absences.get(&node).is_none_or(|&end| end <= self.get_time())
        };
        let node_ids = (0..self.machines.len()).filter(is_running).map(get_node_id).collect();
        let command_id = self.random.draw_seed().max(1);
        let (world, failure) = (RefCell::new(self), RefCell::new(None));
        let call_node = async |node_id, body| {
            world.borrow_mut().call_node(client, node_id, body).unwrap_or_else(|error| {
                Err(Error::invalid_argument(failure.borrow_mut().get_or_insert(error).clone()))
            })
        };
        let plan_shards = async {
            let planner = RecoveryPlanner::inspect_cluster(call_node, node_ids).await?;
            let mut decisions = planner.plan_shards(&[]).await;
            if let Some(fence) = planner.build_fence(inventory, &decisions, command_id)? {
                tracing::info!("storing {fence:?}");
                inventory.epoch = fence.epoch;
                decisions = planner.store_fence(&fence, decisions, &[]).await?;
                if world.borrow_mut().random.draw_bool(0.2) {
                    return Err("the command was killed after it had stored its fence".to_owned());
                }
            }
            for (shard_id, decision) in &decisions {
                if matches!(decision, Ok(RecoveryDecision::HasQuorum)) {
                    world.borrow_mut().waive_awaited_nodes(*shard_id);
                }
            }
            decisions.into_iter().map(|(_, decision)| decision).collect()
        };
        let decisions =
            plan_shards.now_or_never().expect("each call runs the simulation until it has a result");
        failure.into_inner().map_or(Ok(decisions), Err)
    }

    /// Runs `admin waive` for a shard that has kept its quorum. A recovered shard must not need that.
    /// The child of a split that a voter has missed waits with its parent, which has the child's range on that node.
    fn waive_awaited_nodes(&mut self, shard_id: ShardId) {
        let mut shards = self.invariants.map.iter().flat_map(|map| &map.shards);
        let child = shards.find(|shard| shard.id == shard_id).cloned();
        let replicas = self.list_replicas().into_values().flatten().filter(
            |(node_id, ReplicaStatus { descriptor, .. })| {
                let has_range = child.as_ref().is_some_and(|child| {
                    child.has_replica_on(*node_id) && descriptor.range.contains(&child.range.start)
                });
                (descriptor.id == shard_id || has_range) && descriptor.get_era() == 0
            },
        );
        replicas
            .flat_map(|(_, replica)| replica.awaited_nodes)
            .for_each(|id| self.waive_node(get_node_index(id)));
    }

    /// The next run of the command repeats a refused order.
    fn execute_decision(&mut self, client: usize, decision: RecoveryDecision) -> Result<(), String> {
        let RecoveryDecision::Recover(plan) = decision else { return Ok(()) };
        tracing::info!("ordering {:?}", plan.order);
        for body in plan.build_requests() {
            if self.call_node(client, plan.survivor, body)?.is_err() {
                return Ok(());
            }
        }
        self.activity.add_count("recoveries_from_old_rows", (plan.order.replica_id == 0).into());
        let is_controller = plan.order.shard_id == ShardId::CONTROLLER;
        self.activity.add_count(if is_controller { "controller_recoveries" } else { "shard_recoveries" }, 1);
        Ok(())
    }

    fn call_node(
        &mut self,
        client: usize,
        node_id: NodeId,
        body: RequestBody,
    ) -> Result<Result<Reply, Error>, String> {
        self.call_cluster(client, Operation::CallNode { node_id, body: Box::new(body) })
    }

    fn call_cluster(&mut self, client: usize, operation: Operation) -> Result<Result<Reply, Error>, String> {
        self.submit_operation(client, operation, Options::default(), Caller::Probe);
        self.run_until(self.get_time() + PROCEDURE_TIMEOUT, |world| !world.clients.probe_results.is_empty())?;
        let (_, result) =
            self.clients.probe_results.pop().ok_or("an operator's call outlasted its timeout")?;
        Ok(result.map(|output| match output {
            Output::Reply(reply) => *reply,
            output => unreachable!("a call returned {output:?}"),
        }))
    }
}
