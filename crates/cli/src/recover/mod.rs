//! `zonemeta admin recover`: gives a shard that has lost its quorum for good a new one.

mod announcement;
mod registration;
mod report;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, future, stream};
use zonemeta_client::Options;
use zonemeta_client::recovery::{
    RecoveryDecision, RecoveryInventory, RecoveryPlanner, ShardDecision, build_reconciliation_probe,
    fetch_whole_map,
};
use zonemeta_protocol::{
    ClusterMap, Error, ErrorCode, NodeId, NodeInfo, Operation, Output, Position, RecoveryEpoch,
    ReplicaInspection, Reply, RequestBody, ShardId,
};
use zonemeta_provisioning::{Inventory, LockedInventory};

use self::report::{Outcome, ShardReport};
use crate::output::print_notice;
use crate::session::Session;
use crate::status::format_node_ids;

/// A recovered shard serves once a second zone has its snapshot. The command waits this long for that.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait for the reconciliation with the catalog, once the command has recovered all its shards.
const RECONCILIATION_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that is taken for silent may have the most advanced log.
const MIN_CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A read error can pass, and the survivor reads its damaged blocks again every few seconds.
const MIN_DAMAGE_DURATION: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_SHARD_COUNT: usize = 8;

#[derive(Clone, clap::Args)]
#[command(group = clap::ArgGroup::new("mode").required(true))]
pub struct RecoverArguments {
    /// Recover only these shards. Restart each empty if no node has its rows, and erase the rows that an earlier command has reported as damaged; 0 is the controller [default: every shard without a leader]
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    shard: Vec<u64>,
    /// Print what would be done and what may be lost, and change nothing
    #[arg(long, group = "mode")]
    dry_run: bool,
    /// Recover, although acknowledged writes may be lost. Every node of two zones must answer or be destroyed
    #[arg(long, group = "mode")]
    accept_data_loss: bool,
    /// Also apply the object shards' log entries whose commit no survivor has seen. They may be acknowledged writes, or writes that were reported as not_committed
    #[arg(long, conflicts_with = "announce_node")]
    include_unconfirmed: bool,
    /// A node that will never run again with its disk or its memory. Its ID is retired for good. Repeatable
    #[arg(long, value_name = "NODE_ID", value_delimiter = ',', conflicts_with = "announce_node")]
    destroyed_node: Vec<u16>,
    /// The highest version_floor of any bucket so far, or 0. Required to recover the controller before `admin upgrade`
    #[arg(long, value_name = "VERSION", conflicts_with = "announce_node",
        value_parser = clap::value_parser!(u64).range(..=RecoveryEpoch::MAX_FOR_FLOORS.get_max_floor()))]
    max_version_floor: Option<u64>,
    /// Recover nothing, but make the running nodes admit a node that was added while they were down. Repeatable
    #[arg(long, value_name = "NODE_TOML", group = "mode", conflicts_with = "shard")]
    announce_node: Vec<PathBuf>,
}

struct ClusterPlan {
    decisions: Vec<ShardDecision>,
    /// The shards of earlier recoveries, unless the command names one.
    recovered_shards: Vec<(ShardId, Position)>,
    nodes: Vec<NodeInfo>,
}

pub async fn recover_shards(session: &Session, arguments: &RecoverArguments) -> Result<()> {
    if !arguments.announce_node.is_empty() {
        return announcement::announce_nodes(session, &arguments.announce_node).await;
    }
    // Its lock excludes a second command until this one ends.
    let mut inventory_file = session.lock_inventory().await?;
    let ClusterPlan { decisions, recovered_shards, nodes } =
        prepare_recovery(session, arguments, &mut inventory_file).await?;
    let has_earlier_recovery = !recovered_shards.is_empty();
    let mut reports = execute_decisions(session, decisions, arguments.dry_run).await;
    // The controller and the object shards wait for each other.
    let timeout = if arguments.dry_run { Duration::ZERO } else { RECONCILIATION_TIMEOUT };
    let finish_report = async |report: &mut ShardReport| {
        if let Outcome::Reconciling(plan) = &report.outcome
            && wait_for_reconciliation(session, report.shard_id, &plan.start, timeout).await
        {
            report.outcome = Outcome::Recovered(plan.clone());
        }
    };
    // A shard stays in `recovered_shards` for good, so a reconciled one is reported only if it is the controller.
    let check_earlier_recovery = async |(shard_id, start): (ShardId, Position)| match wait_for_reconciliation(
        session, shard_id, &start, timeout,
    )
    .await
    {
        false => Some(ShardReport::new(shard_id, Outcome::StillReconciling)),
        true if shard_id == ShardId::CONTROLLER => {
            Some(ShardReport::new(shard_id, Outcome::RecoveredEarlier))
        }
        true => None,
    };
    let (_, earlier_reports) = future::join(
        future::join_all(reports.iter_mut().map(finish_report)),
        future::join_all(recovered_shards.into_iter().map(check_earlier_recovery)),
    )
    .await;
    reports.extend(earlier_reports.into_iter().flatten());
    let reports = report::print_reports(session, reports)?;
    let is_executed = reports.iter().any(ShardReport::is_executed);
    if (is_executed || has_earlier_recovery)
        && let Err(error) = registration::register_lost_nodes(session, &nodes, arguments.dry_run).await
    {
        print_notice(format_args!(
            "The controller may lack nodes that have replicas ({error}). Repeat the command once it serves."
        ));
    }
    if (is_executed || has_earlier_recovery)
        && !arguments.dry_run
        && let Err(error) = record_controller_epoch(session, &mut inventory_file).await
    {
        print_notice(format_args!(
            "The inventory may lack the controller's epoch ({error}). Run `zonemeta admin update-inventory` once it serves."
        ));
    }
    if reports.iter().any(|report| report.shard_id == ShardId::CONTROLLER && report.is_executed()) {
        report::print_paused_rules(session).await;
    }
    if is_executed && !arguments.dry_run && !arguments.destroyed_node.is_empty() {
        print_notice("Remove the destroyed nodes from the registry with `zonemeta admin decommission`.");
    }
    let is_refused = |outcome: &Outcome| !arguments.shard.is_empty() && matches!(outcome, Outcome::HasQuorum);
    let failure_count =
        reports.iter().filter(|report| report.is_failure() || is_refused(&report.outcome)).count();
    ensure!(failure_count == 0, "{failure_count} of {} shards cannot be recovered", reports.len());
    Ok(())
}

/// At cluster version 6, the controller exceeds the fence's epoch if it has a floor that the nodes' catalogs lacked.
async fn record_controller_epoch(session: &Session, inventory: &mut LockedInventory) -> Result<()> {
    let epoch = crate::epochs::fetch_epoch(&session.client).await?.unwrap_or_default();
    inventory.update(|next| {
        next.epoch = next.epoch.max(epoch);
        Ok(())
    })
}

/// Returns whether the shard's reconciliation has ended. Probes at least once, whatever `timeout` is.
async fn wait_for_reconciliation(
    session: &Session,
    shard_id: ShardId,
    start: &Position,
    timeout: Duration,
) -> bool {
    let deadline = Instant::now() + timeout;
    loop {
        let probe = build_reconciliation_probe(shard_id, start.clone());
        let is_reconciled = session.client.execute(probe, Options::default()).await.is_ok();
        if is_reconciled || Instant::now() >= deadline {
            return is_reconciled;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn call_node(session: &Session, node_id: NodeId, body: RequestBody) -> Result<Reply, Error> {
    let options = Options::with_timeout(session.timeout.unwrap_or_default().max(MIN_CALL_TIMEOUT));
    match session.client.execute(Operation::CallNode { node_id, body: Box::new(body) }, options).await? {
        Output::Reply(reply) => Ok(*reply),
        output => unreachable!("CallNode returned {output:?}"),
    }
}

/// Returns the map of the first live node that answers.
pub async fn fetch_map(session: &Session) -> Result<ClusterMap, Error> {
    let call_node = async |node_id, body| call_node(session, node_id, body).await;
    let nodes = session.client.get_status().await?.nodes;
    let mut result = Err("no node answers".to_owned());
    for node in nodes.iter().filter(|node| node.is_live) {
        result = fetch_whole_map(&call_node, node.id).await;
        if result.is_ok() {
            break;
        }
    }
    result.map_err(|message| Error::new(ErrorCode::RetryLater, message))
}

/// Plans the shards. Unless this is a dry run, it also takes an epoch and stops them.
async fn prepare_recovery(
    session: &Session,
    arguments: &RecoverArguments,
    inventory_file: &mut LockedInventory,
) -> Result<ClusterPlan> {
    let destroyed_ids = Vec::from_iter(arguments.destroyed_node.iter().copied().map(NodeId));
    let mut updated = Inventory::clone(inventory_file);
    updated.declare_destroyed_nodes(&destroyed_ids).context("invalid --destroyed-node")?;
    let inventory = summarize_inventory(&updated);
    let node_ids = connect_nodes(session, inventory_file.list_active_nodes()).await?;
    let call_node = async |node_id, body| call_node(session, node_id, body).await;
    let mut planner =
        RecoveryPlanner::inspect_cluster(&call_node, node_ids).await.map_err(anyhow::Error::msg)?;
    inventory_file.verify_nodes(&planner.get_map().nodes)?;
    planner.exceed_floor(arguments.max_version_floor.unwrap_or(0));
    let shard_ids = Vec::from_iter(arguments.shard.iter().copied().map(ShardId));
    let mut decisions = planner.plan_shards(&shard_ids).await;
    let fence = planner.build_fence(&inventory, &decisions, rand::random_range(1..=u64::MAX));
    if let Some(fence) = fence.map_err(anyhow::Error::msg).context("nothing was changed")? {
        let silent_ids = Vec::from_iter(planner.list_silent_nodes(&inventory).into_iter().map(|(_, id)| id));
        if !silent_ids.is_empty() {
            print_notice(format_args!(
                "Nodes {} do not answer. The recovery loses the writes that only they have.",
                format_node_ids(&silent_ids)
            ));
        }
        if arguments.max_version_floor.is_none() && planner.needs_floor_bound(&inventory) {
            let message = "--max-version-floor is required, because the controller may have lost a bucket from before \
                 `admin upgrade`; expected the highest version_floor of any created or imported bucket, or 0 if none had one";
            ensure!(arguments.dry_run, "nothing was changed: {message}");
            print_notice(message);
        }
        if !arguments.dry_run {
            inventory_file.update(|next| {
                next.epoch = fence.epoch;
                next.declare_destroyed_nodes(&destroyed_ids)
            })?;
            let result = planner.store_fence(&fence, decisions, &shard_ids).await.map_err(anyhow::Error::msg);
            decisions = result.context("the inventory has the new epoch and any destroyed node, and shards may stay stopped until this command is repeated")?;
        }
    }
    for (_, decision) in decisions.iter_mut().filter(|_| arguments.include_unconfirmed) {
        // An unconfirmed entry of the controller can delete a bucket that has since been reopened and filled.
        if let Ok(RecoveryDecision::Recover(plan)) = decision
            && plan.order.shard_id != ShardId::CONTROLLER
        {
            plan.order.last_index = plan.max_last_index;
        }
    }
    for (_, decision) in &mut decisions {
        if let Ok(RecoveryDecision::Recover(plan)) = decision {
            plan.restore_credentials(&inventory_file.credentials);
        }
    }
    let recovered_shards = if shard_ids.is_empty() { planner.list_recovered_shards() } else { Vec::new() };
    Ok(ClusterPlan { decisions, recovered_shards, nodes: planner.get_map().nodes.clone() })
}

fn summarize_inventory(inventory: &Inventory) -> RecoveryInventory {
    let nodes = inventory.nodes.iter();
    RecoveryInventory {
        epoch: inventory.epoch,
        nodes: nodes.clone().map(|node| node.to_info()).collect(),
        retired_ids: nodes.clone().filter(|node| node.is_retired).map(|node| node.id).collect(),
        destroyed_ids: nodes.filter(|node| node.is_destroyed).map(|node| node.id).collect(),
    }
}

/// Returns those of `inventory_nodes` that the client can call. Through a proxy, those are the nodes that the proxy knows.
async fn connect_nodes(session: &Session, inventory_nodes: Vec<NodeInfo>) -> Result<Vec<NodeId>> {
    let mut node_ids = Vec::from_iter(inventory_nodes.iter().map(|node| node.id));
    if let Some(known) = session.client.get_map() {
        // No page of a node's map replaces a registry of this version.
        let mut map = ClusterMap { version: u64::MAX, nodes: inventory_nodes, ..ClusterMap::clone(&known) };
        map.insert_nodes(known.nodes.clone());
        session.client.merge_map(map);
    }
    // The status also opens the connections, a few at a time.
    let callable_ids =
        BTreeSet::from_iter(session.client.get_status().await?.nodes.iter().map(|node| node.id));
    node_ids.retain(|id| callable_ids.contains(id));
    Ok(node_ids)
}

async fn execute_decisions(
    session: &Session,
    decisions: Vec<ShardDecision>,
    is_dry_run: bool,
) -> Vec<ShardReport> {
    let finish_shard = async |(shard_id, decision): ShardDecision| {
        let outcome = match decision {
            Ok(decision) => {
                execute_decision(session, decision, is_dry_run).await.map_err(|error| error.to_string())
            }
            Err(error) => Err(error),
        };
        ShardReport::new(shard_id, outcome.unwrap_or_else(|error| Outcome::Failed { error }))
    };
    stream::iter(decisions).map(finish_shard).buffered(MAX_CONCURRENT_SHARD_COUNT).collect().await
}

async fn execute_decision(
    session: &Session,
    decision: RecoveryDecision,
    is_dry_run: bool,
) -> Result<Outcome, Error> {
    let plan = match decision {
        RecoveryDecision::HasQuorum => return Ok(Outcome::HasQuorum),
        RecoveryDecision::NoSurvivor => return Ok(Outcome::NoSurvivor),
        RecoveryDecision::Recover(plan) => plan,
    };
    let summary = report::Plan::new(&plan);
    if is_dry_run {
        return Ok(Outcome::Planned(summary));
    }
    for body in plan.build_requests() {
        call_node(session, plan.survivor, body).await?;
    }
    Ok(match wait_for_service(session, plan.survivor, plan.order.shard_id).await {
        Some(replica) if replica.is_serving => Outcome::Reconciling(summary),
        Some(_) => Outcome::Damaged(summary),
        None => Outcome::Copying(summary),
    })
}

/// Returns the survivor's replica once it serves, or has been blocked by damage for [`MIN_DAMAGE_DURATION`].
async fn wait_for_service(
    session: &Session,
    survivor: NodeId,
    shard_id: ShardId,
) -> Option<ReplicaInspection> {
    let deadline = Instant::now() + SERVICE_TIMEOUT;
    let mut blocked_since: Option<Instant> = None;
    while Instant::now() < deadline + blocked_since.map_or(Duration::ZERO, |_| MIN_DAMAGE_DURATION) {
        let reply = call_node(session, survivor, RequestBody::InspectReplica { shard_id }).await;
        if let Ok(Reply::Inspection(node)) = reply
            && let Some(replica) = node.replica
        {
            blocked_since = replica.is_blocked_by_damage.then(|| blocked_since.unwrap_or_else(Instant::now));
            if replica.is_serving || blocked_since.is_some_and(|since| since.elapsed() >= MIN_DAMAGE_DURATION)
            {
                return Some(replica);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_only_the_declared_nodes_of_an_earlier_command_as_destroyed() {
        let nodes = [1, 2, 3].map(|id| NodeInfo {
            id: NodeId(id),
            zone: "a".into(),
            address: format!("db{id}.test:7400"),
        });
        let mut inventory = Inventory::generate(&nodes).unwrap();
        inventory.retire_nodes(&[NodeId(2)]).unwrap();
        inventory.declare_destroyed_nodes(&[NodeId(3)]).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("inventory.toml");
        inventory.create_file(&path).unwrap();
        let summary = summarize_inventory(&Inventory::load(&path).unwrap());
        assert_eq!(
            (summary.retired_ids, summary.destroyed_ids),
            ([2, 3].map(NodeId).into(), [NodeId(3)].into())
        );
    }
}
