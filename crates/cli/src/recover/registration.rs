//! The planner neither repairs nor moves a shard that has a voter on a node whose registration a recovery has lost.

use std::collections::BTreeSet;

use zonemeta_protocol::{ClusterChange, Error, ErrorCode, NodeId, NodeInfo};

use crate::output::print_notice;
use crate::session::Session;

/// Registers each node that has a replica, but that the controller lacks. `known_nodes` has those of the nodes' maps.
pub async fn register_lost_nodes(
    session: &Session,
    known_nodes: &[NodeInfo],
    is_dry_run: bool,
) -> Result<(), Error> {
    let registered_nodes = session.client.get_placement(None).await?.nodes;
    let status = session.client.get_status().await?;
    let groups = status.shards.iter().chain([&status.controller]);
    let mut node_ids =
        BTreeSet::from_iter(groups.flat_map(|group| group.voters.iter().chain(&group.learners)));
    node_ids.retain(|&&id| registered_nodes.iter().all(|node| node.id != id));
    for &id in node_ids {
        let Some(node) = known_nodes.iter().find(|node| node.id == id) else {
            print_missing_registration(id, "no running node knows its address");
            continue;
        };
        if is_dry_run {
            print_missing_registration(id, "--accept-data-loss registers it");
            continue;
        }
        match session.client.change_cluster(ClusterChange::AddNodes(vec![node.clone()])).await {
            Ok(_) => print_notice(format_args!(
                "Node {id} is registered again. Decommission it if it is lost for good."
            )),
            Err(error) if error.code == ErrorCode::InvalidArgument => {
                print_missing_registration(id, &error.message)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn print_missing_registration(node_id: NodeId, reason: &str) {
    print_notice(format_args!(
        "Node {node_id} has replicas, but is not registered ({reason}). Its shards are not repaired until then. Repeat \
         its `zonemeta admin add-node`, also if it is down."
    ));
}
