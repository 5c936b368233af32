//! `zonemeta admin waive`: ends the wait for nodes that could reveal a rolled-back disk.

use anyhow::{Result, ensure};
use futures_util::future;
use zonemeta_client::Options;
use zonemeta_protocol::{NodeId, Operation, Output, RequestBody};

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
    for &node_id in &waived_ids {
        let calls = status.nodes.iter().filter(|node| node.is_live).map(|node| {
            let body = Box::new(RequestBody::WaiveNode { node_id });
            session.client.execute(Operation::CallNode { node_id: node.id, body }, Options::default())
        });
        future::try_join_all(calls).await?;
    }
    session
        .print_result(Output::Done, &format!("no live node waits for node {}", format_node_ids(&waived_ids)))
}
