//! `zonemeta admin recover`: gives a shard that has lost its quorum for good a new one.

mod plan;
mod report;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, future, stream};
use zonemeta_client::Options;
use zonemeta_protocol::{
    ClusterMap, ClusterStatus, Error, ErrorCode, MIN_RECOVERY_SILENCE, MissedSplit, NodeId, NodeInspection,
    Operation, Output, RecoveryOrder, Reply, RequestBody, ShardDescriptor, ShardId,
};

use self::plan::{Survey, list_missed_children};
use self::report::{Outcome, ShardReport};
use crate::session::Session;
use crate::status::iter_groups;

/// A recovered shard serves once a second zone has its snapshot. The command waits this long for that.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_SHARD_COUNT: usize = 8;
const MAX_MISSED_SPLIT_COUNT: u32 = 256;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("mode").required(true))]
pub struct RecoverArguments {
    /// Recover only this shard; 0 is the controller [default: every shard without a leader]
    #[arg(long, value_name = "ID")]
    shard: Option<u64>,
    /// Print what would be done and what may be lost, and change nothing
    #[arg(long, group = "mode")]
    dry_run: bool,
    /// Recover, although acknowledged writes may be lost. The lost nodes must be stopped or wiped
    #[arg(long, group = "mode")]
    accept_data_loss: bool,
}

struct Recovery<'a> {
    session: &'a Session,
    /// The nodes that answer.
    node_ids: Vec<NodeId>,
    /// The one with the newest map.
    newest_id: NodeId,
}

pub async fn recover_shards(session: &Session, arguments: &RecoverArguments) -> Result<()> {
    let (survey, status) = survey_cluster(session).await?;
    let (&newest_id, _) =
        survey.0.iter().max_by_key(|(_, node)| node.map_version).context("no node answers")?;
    let shard_ids: Vec<ShardId> = match arguments.shard {
        Some(shard_id) => vec![ShardId(shard_id)],
        None => iter_groups(&status).filter(|shard| shard.leader.is_none()).map(|shard| shard.id).collect(),
    };
    let recovery = Recovery { session, node_ids: survey.0.into_keys().collect(), newest_id };
    let recover_shard = async |shard_id| {
        let outcome = recovery.recover_shard(shard_id, arguments.dry_run).await;
        ShardReport::new(
            shard_id,
            outcome.unwrap_or_else(|error| Outcome::Failed { error: format!("{error:#}") }),
        )
    };
    let reports: Vec<_> =
        stream::iter(shard_ids).map(recover_shard).buffered(MAX_CONCURRENT_SHARD_COUNT).collect().await;
    let reports = report::print_reports(session, reports)?;
    let is_refused = |outcome: &Outcome| arguments.shard.is_some() && matches!(outcome, Outcome::HasQuorum);
    let failure_count =
        reports.iter().filter(|report| report.is_failure() || is_refused(&report.outcome)).count();
    ensure!(failure_count == 0, "{failure_count} of {} shards cannot be recovered", reports.len());
    Ok(())
}

async fn call_node(session: &Session, node_id: NodeId, body: RequestBody) -> Result<Reply, Error> {
    let options = Options::with_timeout(session.timeout.unwrap_or_default().max(MIN_RECOVERY_SILENCE));
    match session.client.execute(Operation::CallNode { node_id, body: Box::new(body) }, options).await? {
        Output::Reply(reply) => Ok(*reply),
        output => unreachable!("CallNode returned {output:?}"),
    }
}

/// Returns `None` if the node does not answer.
async fn inspect_node(
    session: &Session,
    node_id: NodeId,
    shard_id: ShardId,
) -> Result<Option<NodeInspection>> {
    match call_node(session, node_id, RequestBody::InspectReplica { shard_id }).await {
        Ok(Reply::Inspection(inspection)) => Ok(Some(*inspection)),
        Ok(_) => bail!("node {node_id} sent a malformed reply; expected an inspection"),
        Err(error) if matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

async fn survey_nodes(session: &Session, node_ids: &[NodeId], shard_id: ShardId) -> Result<Survey> {
    let answers =
        future::try_join_all(node_ids.iter().map(|&id| inspect_node(session, id, shard_id))).await?;
    Ok(Survey(node_ids.iter().zip(answers).filter_map(|(&id, answer)| Some((id, answer?))).collect()))
}

/// Fails unless every node that this command cannot reach is down for its peers too.
async fn survey_cluster(session: &Session) -> Result<(Survey, ClusterStatus)> {
    // The status also opens the connections, a few at a time.
    let node_ids: Vec<NodeId> = session.client.get_status().await?.nodes.iter().map(|node| node.id).collect();
    let survey = survey_nodes(session, &node_ids, ShardId::CONTROLLER).await?;
    let status = session.client.get_status().await?;
    survey.require_answers(status.nodes.iter().filter(|node| node.is_live).map(|node| node.id))?;
    Ok((survey, status))
}

impl Recovery<'_> {
    /// Every node is asked, because the map may not know where the shard's replicas are.
    async fn survey_shard(&self, shard_id: ShardId) -> Result<Survey> {
        let survey = survey_nodes(self.session, &self.node_ids, shard_id).await?;
        survey.require_answers(self.node_ids.iter().copied())?;
        Ok(survey)
    }

    /// Returns the part of the map from the shard on.
    async fn fetch_map_page(&self, descriptor: &ShardDescriptor) -> Result<Arc<ClusterMap>> {
        let start = descriptor.range.start.clone();
        let body = RequestBody::GetMap { start, max_shard_count: MAX_MISSED_SPLIT_COUNT + 1 };
        match call_node(self.session, self.newest_id, body).await? {
            Reply::Map(map) if !map.shards.is_empty() => Ok(map),
            _ => bail!("node {} sent a malformed reply; expected a map", self.newest_id),
        }
    }

    async fn recover_shard(&self, shard_id: ShardId, is_dry_run: bool) -> Result<Outcome> {
        let survey = self.survey_shard(shard_id).await?;
        if survey.has_quorum() {
            return Ok(Outcome::HasQuorum);
        }
        let Some((survivor, replica)) = survey.find_survivor() else { return Ok(Outcome::NoSurvivor) };
        let map = self.fetch_map_page(&replica.descriptor).await?;
        let mapped = map.find_current_descriptor(&replica.descriptor);
        let newest = mapped.filter(|mapped| mapped.generation > replica.descriptor.generation);
        let descriptor = newest.unwrap_or(&replica.descriptor);
        let mut order = RecoveryOrder {
            shard_id,
            replica_id: replica.replica_id,
            last_entry: replica.last_entry,
            inspected_nodes: survey.0.keys().copied().collect(),
            other_voters: survey.choose_other_voters(&map, survivor, descriptor)?,
            generation: descriptor.generation,
            missed_splits: Vec::new(),
        };
        for child in list_missed_children(&map, &replica.descriptor) {
            let is_recovered = self.survey_shard(child.id).await?.find_survivor().is_none();
            let start = child.range.start.clone();
            order.missed_splits.push(MissedSplit { child_id: child.id, start, is_recovered });
            order.generation = order.generation.max(child.generation);
        }
        let plan = report::Plan::new(survivor, &order);
        if is_dry_run {
            return Ok(Outcome::Planned(plan));
        }
        call_node(self.session, survivor, RequestBody::RecoverReplica(Box::new(order))).await?;
        let is_serving = self.wait_for_service(survivor, shard_id).await?;
        Ok(if is_serving { Outcome::Recovered(plan) } else { Outcome::Copying(plan) })
    }

    async fn wait_for_service(&self, survivor: NodeId, shard_id: ShardId) -> Result<bool> {
        let deadline = Instant::now() + SERVICE_TIMEOUT;
        while Instant::now() < deadline {
            let replica = inspect_node(self.session, survivor, shard_id).await?.and_then(|node| node.replica);
            if replica.is_some_and(|replica| replica.is_serving) {
                return Ok(true);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }
}
