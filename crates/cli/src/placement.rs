//! `zonemeta admin plan` and `split`, and the output that the commands that change the cluster share.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use zonemeta_protocol::{Blocker, ErrorCode, NodeMode, Output, PlacementStatus};

use crate::objects::ObjectName;
use crate::output::{escape_value, format_table_with_header, print_json, print_line, print_notice};
use crate::session::Session;
use crate::status::{format_node_ids, format_shard_id};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The planner runs about once a second, so one status without work does not show that it has finished.
const IDLE_STATUS_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct PlanArguments {
    /// Print progress until no change is planned or in progress
    #[arg(long)]
    wait: bool,
}

pub async fn print_plan(session: &Session, arguments: &PlanArguments) -> Result<()> {
    let status = match arguments.wait {
        true => wait_until_idle(session).await?,
        false => session.client.get_placement(None).await?,
    };
    print_placement(session, &status)?;
    describe_arbiter_needs(session, &status).await?.iter().for_each(print_notice);
    Ok(())
}

/// Returns a line for each node whose decommission waits because it is an arbiter.
async fn describe_arbiter_needs(session: &Session, status: &PlacementStatus) -> Result<Vec<String>> {
    let has_empty_node =
        status.nodes.iter().any(|node| node.mode == NodeMode::Decommissioning && node.replica_count == 0);
    if !has_empty_node {
        return Ok(Vec::new());
    }
    let needs = match session.client.list_arbiter_needs().await {
        Err(error) if error.code == ErrorCode::RetryLater => Vec::new(),
        result => result?,
    };
    let mut node_ids = BTreeMap::<_, Vec<_>>::new();
    needs.into_iter().for_each(|need| node_ids.entry(need.arbiter_id).or_default().push(need.node_id));
    let format_line = |(arbiter_id, node_ids): (_, Vec<_>)| {
        format!(
            "Node {arbiter_id} is an arbiter of suspended links of node {}, and remains until it is replaced; \
             if this lasts, restart or reconnect the nodes that are down",
            format_node_ids(&node_ids)
        )
    };
    Ok(node_ids.into_iter().map(format_line).collect())
}

pub async fn split_shard(session: &Session, name: ObjectName) -> Result<()> {
    let shard_id = session.client.split_shard(&name.bucket, &name.key).await?;
    session.print_result(Output::Shard(shard_id), &format!("Shard {shard_id} starts at the key"))
}

async fn wait_until_idle(session: &Session) -> Result<PlacementStatus> {
    wait_for_placement(session, IDLE_STATUS_COUNT, |status| {
        let is_complete =
            !status.is_awaiting_reports && status.move_count == 0 && status.planned_changes.is_empty();
        Ok(Progress { is_complete, description: format_summary(status) })
    })
    .await
}

pub struct Progress {
    pub is_complete: bool,
    pub description: String,
}

/// Polls until `required_count` consecutive statuses are complete, and prints each new description to standard error.
pub async fn wait_for_placement(
    session: &Session,
    required_count: usize,
    describe_progress: impl Fn(&PlacementStatus) -> Result<Progress>,
) -> Result<PlacementStatus> {
    let (mut printed, mut complete_count) = (String::new(), 0);
    loop {
        let previous_count = std::mem::take(&mut complete_count);
        let progress = match session.client.get_placement(None).await {
            Ok(status) => {
                let Progress { is_complete, description } = describe_progress(&status)?;
                complete_count = if is_complete { previous_count + 1 } else { 0 };
                if complete_count == required_count {
                    return Ok(status);
                }
                [vec![description], describe_arbiter_needs(session, &status).await?].concat().join("\n")
            }
            Err(error) if error.code == ErrorCode::RetryLater => "waiting for the controller".to_owned(),
            Err(error) => return Err(error.into()),
        };
        if progress != printed {
            print_notice(&progress);
            printed = progress;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn print_placement(session: &Session, status: &PlacementStatus) -> Result<()> {
    if session.is_json {
        return print_json(status);
    }
    let mut text = format!("{}\n\n{}", format_nodes(status), format_summary(status));
    let mut counts = BTreeMap::new();
    for change in &status.planned_changes {
        *counts.entry(change.reason).or_insert(0) += 1;
    }
    for (reason, count) in counts {
        write!(text, "\n  {count} for {}", format_name(&reason).replace('_', " "))?;
    }
    if status.settings.is_repair_paused == Some(true) {
        text += "\nRepair is paused; resume it with `zonemeta admin configure --resume-repair`";
    }
    for blocker in &status.blockers {
        write!(text, "\n{}", format_blocker(blocker))?;
    }
    print_line(text)
}

pub fn format_blocker(&Blocker { node_id, cause, shard_count, shard_id }: &Blocker) -> String {
    format!(
        "Node {node_id} is blocked on {shard_count} shards, such as {}: {cause}",
        format_shard_id(shard_id)
    )
}

/// Returns the name that a unit variant has in JSON.
fn format_name(variant: &impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

pub fn format_mib(size_bytes: u64) -> String {
    format!("{:.1}", size_bytes as f64 / f64::from(1 << 20))
}

fn format_nodes(status: &PlacementStatus) -> String {
    let rows = status.nodes.iter().map(|node| {
        let health = match (node.is_live, node.down_for_s) {
            (true, _) => "live".to_owned(),
            (false, 0) => "unknown".to_owned(),
            (false, seconds) => format!("down for {seconds} s"),
        };
        [
            node.id.to_string(),
            escape_value(&node.zone).into_owned(),
            if node.mode == NodeMode::Active {
                health
            } else {
                format!("{health}, {}", format_name(&node.mode))
            },
            node.leader_count.to_string(),
            node.replica_count.to_string(),
            format_mib(node.size_bytes),
            node.read_rate.to_string(),
            node.write_rate.to_string(),
        ]
    });
    format_table_with_header(
        ["NODE", "ZONE", "STATE", "LEADERS", "REPLICAS", "MIB", "READS/S", "WRITES/S"],
        rows,
    )
}

fn format_summary(status: &PlacementStatus) -> String {
    if status.is_awaiting_reports {
        return format!("{} shards: the controller is collecting reports", status.shard_count);
    }
    let PlacementStatus {
        shard_count,
        unreported_count,
        under_replicated_count,
        move_count,
        extra_copy_count,
        ..
    } = status;
    format!(
        "{shard_count} shards: {unreported_count} without a reporting leader, {under_replicated_count} \
         under-replicated, {extra_copy_count} with an extra copy, {move_count} moving; {} changes planned",
        status.planned_changes.len()
    )
}
