//! `zonemeta admin recover --announce-node`. A node admits only those in its registry, and may have missed additions.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future;
use zonemeta_protocol::{NodeId, NodeInfo, Reply, RequestBody};
use zonemeta_server::NodeConfig;

use super::{POLL_INTERVAL, RECONCILIATION_TIMEOUT, call_node};
use crate::output::{print_json, print_line};
use crate::session::Session;
use crate::status::format_node_ids;

/// Adds the nodes of `config_paths` to the registry of every node that answers. The controller takes no part.
pub async fn announce_nodes(session: &Session, config_paths: &[PathBuf]) -> Result<()> {
    let load_node = |path: &PathBuf| {
        let config = NodeConfig::load(path)?;
        config.find_node(config.id).cloned().with_context(|| format!("{path:?} has no entry for its own id"))
    };
    let nodes = config_paths.iter().map(load_node).collect::<Result<Vec<_>>>()?;
    let status = session.client.get_status().await?;
    let receiver_ids = Vec::from_iter(status.nodes.iter().filter(|node| node.is_live).map(|node| node.id));
    let calls = receiver_ids.iter().map(async |&node_id| {
        send_announcement(session, node_id, &nodes).await.with_context(|| format!("node {node_id}"))
    });
    let results = future::join_all(calls).await;
    ensure!(!results.is_empty(), "no node answers");
    results.into_iter().collect::<Result<()>>()?;
    if session.is_json {
        return print_json(&serde_json::json!({ "nodes": nodes, "receivers": receiver_ids }));
    }
    print_line(format_args!(
        "Nodes {} now admit nodes {}. Continue with `zonemeta admin recover --dry-run`.",
        format_node_ids(&receiver_ids),
        format_node_ids(&Vec::from_iter(nodes.iter().map(|node| node.id)))
    ))
}

async fn send_announcement(session: &Session, receiver_id: NodeId, nodes: &[NodeInfo]) -> Result<()> {
    let deadline = Instant::now() + RECONCILIATION_TIMEOUT;
    while Instant::now() < deadline {
        match call_node(session, receiver_id, RequestBody::AnnounceNodes(nodes.to_vec())).await? {
            Reply::Map(map) if nodes.iter().all(|node| map.find_node(node.id).is_some()) => return Ok(()),
            Reply::Map(_) => tokio::time::sleep(POLL_INTERVAL).await,
            _ => bail!("the reply to AnnounceNodes is malformed"),
        }
    }
    bail!("its registry lacks the nodes after {RECONCILIATION_TIMEOUT:?}")
}
