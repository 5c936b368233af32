//! The operator's runs of `admin recover`, with the command's own planner.

use std::cell::RefCell;

use futures_util::FutureExt;
use zonemeta_client::Options;
use zonemeta_client::recovery::{RecoveryDecision, RecoveryPlanner, build_reconciliation_probe};
use zonemeta_protocol::{
    Error, MIN_RECOVERY_SILENCE, NodeId, Operation, Output, Position, Reply, RequestBody, ShardId,
};

use crate::clients::Caller;
use crate::time::{Nanos, SECOND};
use crate::world::{World, get_node_id, get_node_index};

const PROCEDURE_TIMEOUT: Nanos = 60 * SECOND;

impl World {
    /// Repeats the command until every shard has a leader and the controller has reconciled them. It does not wait for
    /// an object shard's own reconciliation, during which that shard must answer nothing.
    ///
    /// Returns false if only shards without a survivor remain: children of splits that the lagging zone has missed.
    pub(super) fn recover_quorums(&mut self) -> Result<bool, String> {
        self.run_until(self.get_time() + MIN_RECOVERY_SILENCE.as_nanos() as Nanos, |_| false)?;
        let (deadline, client) = (self.get_time() + PROCEDURE_TIMEOUT, self.add_client(self.machines.len()));
        loop {
            let decisions = self.plan_recoveries(client)?;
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
    fn plan_recoveries(&mut self, client: usize) -> Result<Result<Vec<RecoveryDecision>, String>, String> {
        // Omitting the stopped nodes saves their timeouts.
        let is_running = |&node: &usize| self.machines[node].get_member().is_some();
        let node_ids = (0..self.machines.len()).filter(is_running).map(get_node_id).collect();
        let (world, failure) = (RefCell::new(self), RefCell::new(None));
        let call_node = async |node_id, body| {
            world.borrow_mut().call_node(client, node_id, body).unwrap_or_else(|error| {
                Err(Error::invalid_argument(failure.borrow_mut().get_or_insert(error).clone()))
            })
        };
        let plan_shards = async {
            let planner = RecoveryPlanner::connect_nodes(call_node, node_ids).await;
            let mut planner = planner.map_err(|error| error.to_string())?;
            planner.merge_maps().await?;
            let mut decisions = Vec::new();
            for shard_id in planner.list_leaderless_shards() {
                let decision = planner.plan_shard(shard_id).await?;
                if matches!(decision, RecoveryDecision::HasQuorum) {
                    world.borrow_mut().waive_awaited_nodes(shard_id);
                }
                decisions.push(decision);
            }
            Ok(decisions)
        };
        let decisions =
            plan_shards.now_or_never().expect("each call runs the simulation until it has a result");
        failure.into_inner().map_or(Ok(decisions), Err)
    }

    /// Runs `admin waive` for a shard that has kept its quorum. A recovered shard must not need that.
    fn waive_awaited_nodes(&mut self, shard_id: ShardId) {
        let replicas = self.list_replicas().remove(&shard_id).unwrap_or_default();
        let replicas = replicas.into_iter().filter(|(_, replica)| replica.descriptor.get_era() == 0);
        replicas
            .flat_map(|(_, replica)| replica.awaited_nodes)
            .for_each(|id| self.waive_node(get_node_index(id)));
    }

    /// The next run of the command repeats a refused order.
    fn execute_decision(&mut self, client: usize, decision: RecoveryDecision) -> Result<(), String> {
        let RecoveryDecision::Recover(plan) = decision else { return Ok(()) };
        tracing::info!("ordering {:?}", plan.order);
        for (voter_id, node_id) in plan.list_waivers() {
            let Some(body) = self.build_waiver(get_node_index(voter_id), node_id) else { return Ok(()) };
            if self.call_node(client, voter_id, body)?.is_err() {
                return Ok(());
            }
        }
        if self.call_node(client, plan.survivor, plan.build_order_request())?.is_err() {
            return Ok(());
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
