//! `zonemeta status`.

use anyhow::Result;
use zonemeta_protocol::{ClusterStatus, NodeId, Output, ShardId, ShardStatus};

use crate::output::{escape_value, format_table_with_header};
use crate::session::Session;

/// One per zone.
const VOTER_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Print every shard. By default only shards that lack a leader or a voter are printed
    #[arg(long)]
    shards: bool,
}

pub async fn print_status(session: &Session, arguments: &StatusArguments) -> Result<()> {
    let status = session.client.get_status().await?;
    let mut sections = vec![format_nodes(&status)];
    let shards: Vec<&ShardStatus> = iter_groups(&status)
        .filter(|shard| {
            arguments.shards
                || shard.leader.is_none()
                || shard.voters.iter().filter(|id| !shard.learners.contains(id)).count() < VOTER_COUNT
                || !shard.awaited_nodes.is_empty()
        })
        .collect();
    if !shards.is_empty() {
        sections.push(format_shards(&shards));
    }
    sections.extend(format_repair(iter_groups(&status)));
    sections.extend(format_repair_waits(&status));
    sections.push(format_summary(&status));
    session.print_result(Output::Status(status), &sections.join("\n\n"))
}

/// Iterates over the controller, then the object shards.
pub fn iter_groups(status: &ClusterStatus) -> impl Iterator<Item = &ShardStatus> {
    std::iter::once(&status.controller).chain(&status.shards)
}

pub fn format_shard_id(shard_id: ShardId) -> String {
    if shard_id == ShardId::CONTROLLER { format!("{shard_id} (controller)") } else { shard_id.to_string() }
}

fn format_nodes(status: &ClusterStatus) -> String {
    let rows = status.nodes.iter().map(|node| {
        let leader_count = status.shards.iter().filter(|shard| shard.leader == Some(node.id)).count();
        let voter_count = status.shards.iter().filter(|shard| shard.voters.contains(&node.id)).count();
        [
            node.id.to_string(),
            escape_value(&node.zone).into_owned(),
            escape_value(&node.address).into_owned(),
            if node.is_live { "live" } else { "down" }.to_owned(),
            leader_count.to_string(),
            voter_count.to_string(),
        ]
    });
    format_table_with_header(["NODE", "ZONE", "ADDRESS", "STATE", "LEADERS", "VOTERS"], rows)
}

fn format_shards(shards: &[&ShardStatus]) -> String {
    let rows = shards.iter().map(|shard| {
        [
            format_shard_id(shard.id),
            format_node_ids(shard.leader.as_slice()),
            format_node_ids(shard.successor.as_slice()),
            format_node_ids(&shard.voters),
            format_node_ids(&shard.learners),
            format_node_ids(&shard.awaited_nodes),
            format_node_ids(&shard.standbys),
        ]
    });
    format_table_with_header(
        ["SHARD", "LEADER", "SUCCESSOR", "VOTERS", "LEARNERS", "WAITS FOR", "STANDBYS"],
        rows,
    )
}

fn format_repair<'a>(shards: impl Iterator<Item = &'a ShardStatus>) -> Option<String> {
    let shards: Vec<_> = shards.filter(|shard| shard.repair_bytes > 0).collect();
    let size_mib = shards.iter().map(|shard| shard.repair_bytes).sum::<u64>().div_ceil(1 << 20);
    let time_s = shards.iter().map(|shard| shard.repair_time_s).max()?;
    let time = time_s.map_or(String::new(), |time_s| format!(", about {time_s} s"));
    Some(format!("{} shards are being repaired: up to {size_mib} MiB left{time}", shards.len()))
}

/// `awaited_nodes` does not say whether a rollback check or a commit waits.
pub fn format_repair_waits(status: &ClusterStatus) -> Option<String> {
    let is_waiting = |shard: &&ShardStatus| shard.repair_bytes > 0 && !shard.awaited_nodes.is_empty();
    let shards: Vec<_> = iter_groups(status).filter(is_waiting).collect();
    Some(format!(
        "{} shards, such as {}, wait for a node during their repair. Writes that need the incomplete replica resume \
         when the repair ends or that node starts; `admin waive` does not end that wait",
        shards.len(),
        format_shard_id(shards.first()?.id)
    ))
}

fn format_summary(status: &ClusterStatus) -> String {
    let live_count = status.nodes.iter().filter(|node| node.is_live).count();
    let serving_count = status.shards.iter().filter(|shard| shard.leader.is_some()).count();
    let controller = match status.controller.leader {
        Some(leader) => format!("node {leader} leads the controller"),
        None => "the controller has no leader".to_owned(),
    };
    format!(
        "{live_count} of {} nodes are live, {serving_count} of {} shards have a leader, {controller}",
        status.nodes.len(),
        status.shards.len()
    )
}

pub fn format_node_ids(node_ids: &[NodeId]) -> String {
    if node_ids.is_empty() {
        return "-".to_owned();
    }
    node_ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(",")
}
