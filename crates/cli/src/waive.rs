//! `zonemeta admin waive`: ends the wait for nodes that could reveal a rolled-back disk.

use anyhow::{Result, ensure};
use futures_util::future;
use zonemeta_client::recovery::send_waiver;
use zonemeta_protocol::{NodeId, Output};

use crate::output::print_notice;
use crate::recover::call_node;
use crate::session::Session;
use crate::status::{format_node_ids, iter_groups};

#[derive(clap::Args)]
pub struct WaiveArguments {
    /// The nodes that `zonemeta status` lists under WAITS FOR
    #[arg(value_name = "NODE_ID", required = true)]
    node_ids: Vec<u16>,
    /// Serve without them. Acknowledged writes are lost if a running node's disk was restored or lost synced data
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

pub async fn waive_nodes(session: &Session, arguments: &WaiveArguments) -> Result<()> {
    let status = session.client.get_status().await?;
    let waived_ids: Vec<NodeId> = arguments.node_ids.iter().copied().map(NodeId).collect();
    for node_id in &waived_ids {
        let is_down = status.nodes.iter().any(|node| node.id == *node_id && !node.is_live)
            || iter_groups(&status).any(|shard| shard.awaited_nodes.contains(node_id));
        ensure!(is_down, "NODE_ID is {node_id}; expected a node of the cluster that is down");
    }
    let call_node = async |node_id, body| call_node(session, node_id, body).await;
    for &node_id in &waived_ids {
        let live_nodes = status.nodes.iter().filter(|node| node.is_live);
        future::try_join_all(live_nodes.map(|node| send_waiver(&call_node, node.id, node_id))).await?;
    }
    print_notice(
        "If a live node has run on another host, remove its runtime_dir there before it ever starts there again.",
    );
    session.print_result(
        Output::Done,
        &format!("no live node waits for node {} to rule out a lost write", format_node_ids(&waived_ids)),
    )
}
