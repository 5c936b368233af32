//! `zonemeta admin add-node`, `drain`, `resume` and `decommission`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use zonemeta_protocol::{
    BlockerCause, ClusterChange, Error, Feature, NodeId, NodeInfo, NodeMode, NodePlacement, PlacementStatus,
};
use zonemeta_provisioning::{HostSpec, INVENTORY_FILE_NAME, Inventory, InventoryNode, NodeGenerator};

use crate::init::parse_host;
use crate::inventory::{can_register_node, fetch_node_registries};
use crate::output::{format_table_with_header, print_json, print_line, print_notice};
use crate::placement::{Progress, format_blocker, format_mib, print_placement, wait_for_placement};
use crate::session::{ClientArguments, Session};

/// The controller uses a report for 4 s, so only the last of this many statuses shows a failure that preceded the first.
const DRAINED_STATUS_COUNT: usize = 6;

#[derive(clap::Args)]
pub struct AddArguments {
    /// The output directory of `zonemeta admin init`. Without --credentials, any directory
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// One per node, in an existing zone. PORT defaults to 7400, and HTTPS uses PORT + 1
    #[arg(value_name = "ZONE=HOST[:PORT]", value_parser = parse_host, required = true)]
    hosts: Vec<HostSpec>,
    /// Print the first changes that would follow, and change nothing
    #[arg(long)]
    dry_run: bool,
}

impl AddArguments {
    /// Makes the inventory of --output-dir the default.
    pub fn select_inventory(&self, client: &ClientArguments) -> ClientArguments {
        let (mut client, path) = (client.clone(), self.output_dir.join(INVENTORY_FILE_NAME));
        client.inventory = client.inventory.or(path.exists().then_some(path));
        client
    }
}

#[derive(clap::Args)]
pub struct ModeArguments {
    #[arg(value_name = "NODE_ID", required_unless_present = "zone", conflicts_with = "zone")]
    node_ids: Vec<u16>,
    /// Select every node of a zone
    #[arg(long)]
    zone: Option<String>,
    /// Print the first changes that would follow and what would block them, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Return once the controller has recorded the change
    #[arg(long)]
    no_wait: bool,
}

/// Updates the inventory, registers, and then writes the directories. It skips what exists, so an interrupted command can
/// be repeated.
pub async fn add_nodes(session: &Session, arguments: &AddArguments) -> Result<()> {
    let mut inventory = session.lock_inventory().await?;
    let status = session.client.get_placement(None).await?;
    let generator = NodeGenerator::open(&arguments.output_dir, session.tls.is_some())?
        .bind_cluster(inventory.cluster_id)?;
    let known_nodes = list_known_nodes(session, &status, &inventory, &generator).await?;
    let added = assign_node_ids(session, &status, &inventory, &known_nodes, &arguments.hosts).await?;
    let mut nodes: Vec<_> = status.nodes.iter().map(NodePlacement::to_info).collect();
    nodes.retain(|node| !added.contains(node));
    nodes.extend(added.iter().cloned());
    for (node, host) in added.iter().zip(&arguments.hosts) {
        if !known_nodes.contains_key(&node.id) && status.nodes.iter().all(|other| other.id != node.id) {
            validate_ports(host, &nodes)?;
        }
    }
    let mut configs =
        generator.build_configs(added.iter().map(|node| node.id).zip(&arguments.hosts), &nodes)?;
    if Feature::ConfiguredClusterId.is_enabled(status.cluster_version) {
        configs.iter_mut().for_each(|config| config.cluster_id = Some(inventory.cluster_id));
    }
    let change = ClusterChange::AddNodes(added.clone());
    if arguments.dry_run {
        return print_dry_run(session, change).await;
    }
    // The inventory never forgets a node, so the controller validates the change first.
    session.client.get_placement(Some(change.clone())).await?;
    inventory.update(|next| next.insert_nodes(&added))?;
    session.client.change_cluster(change).await.inspect_err(|_| {
        print_notice("The inventory lists the nodes, and the controller may lack them. Repeat the command.");
    })?;
    let paths = configs.iter().map(|config| generator.write_node(config)).collect::<Result<Vec<_>>>();
    let paths =
        paths.context("the nodes are registered, but have no configurations yet; repeat the command")?;
    if session.is_json {
        return print_json(&serde_json::json!({ "nodes": added, "node_configs": paths }));
    }
    let rows = added
        .into_iter()
        .zip(paths)
        .map(|(node, path)| [node.id.to_string(), node.zone, node.address, path.display().to_string()]);
    print_line(format_args!(
        "{}\n\nCopy the directory of each configuration to its host, and run there:\n\n  \
         zonemeta node --config node.toml\n\nThen follow the moves:\n\n  zonemeta admin plan --wait",
        format_table_with_header(["NODE", "ZONE", "ADDRESS", "CONFIGURATION"], rows)
    ))
}

/// The registry has no HTTP addresses, so each of `nodes` is assumed to use PORT + 1, as generated ones do.
fn validate_ports(host: &HostSpec, nodes: &[NodeInfo]) -> Result<(), Error> {
    for port in [host.port - 1, host.http_port] {
        let address = HostSpec { port, ..host.clone() }.format_address();
        if let Some(node) = nodes.iter().find(|node| node.address == address) {
            return Err(Error::invalid_argument(format!(
                "{:?} is adjacent to {address:?} of node {}, and HTTP uses PORT + 1; expected distinct ports",
                host.format_address(),
                node.id
            )));
        }
    }
    Ok(())
}

/// Returns the nodes of the inventory and the output directory. Fails if the inventory lacks one that the controller or
/// any node that answers has.
async fn list_known_nodes(
    session: &Session,
    status: &PlacementStatus,
    inventory: &Inventory,
    generator: &NodeGenerator,
) -> Result<BTreeMap<NodeId, NodeInfo>> {
    inventory.verify_nodes(&Vec::from_iter(status.nodes.iter().map(NodePlacement::to_info)))?;
    let live_ids = status.nodes.iter().filter(|node| node.down_for_s == 0).map(|node| node.id);
    let registries = fetch_node_registries(&session.client, live_ids).await;
    inventory.verify_nodes(registries.iter().flat_map(|registry| &registry.nodes))?;
    let nodes = generator.list_nodes()?.into_iter().chain(inventory.nodes.iter().map(InventoryNode::to_info));
    Ok(nodes.map(|node| (node.id, node)).collect())
}

/// A registered address keeps its ID. So does one in `known_nodes`, unless it was decommissioned: a recovery of the
/// controller can lose the registration of a node that still runs.
async fn assign_node_ids(
    session: &Session,
    status: &PlacementStatus,
    inventory: &Inventory,
    known_nodes: &BTreeMap<NodeId, NodeInfo>,
    hosts: &[HostSpec],
) -> Result<Vec<NodeInfo>> {
    let last_id = known_nodes.keys().copied().fold(status.last_node_id, NodeId::max);
    let (mut new_ids, mut nodes) = ((last_id.0..=u16::MAX).skip(1).map(NodeId), Vec::new());
    let is_retired = |id| inventory.find_node(id).is_some_and(|node| node.is_retired);
    for host in hosts {
        let (zone, address) = (host.zone.clone(), host.format_address());
        let id = match status.nodes.iter().find(|node| node.address == address) {
            Some(NodePlacement { id, mode: NodeMode::Decommissioning, .. }) => {
                return Err(Error::invalid_argument(format!(
                    "{address:?} belongs to node {id}, which is being decommissioned; expected its removal to have \
                     finished, or `zonemeta admin resume {id}`"
                ))
                .into());
            }
            Some(NodePlacement { id, .. }) if is_retired(*id) => {
                bail!(
                    "{address:?} belongs to the retired node {id}; run `zonemeta admin decommission {id}` first"
                )
            }
            Some(registered) => registered.id,
            None => match known_nodes.values().rfind(|node| node.address == address) {
                Some(known) if !is_retired(known.id) && can_register_node(&session.client, known).await? => {
                    known.id
                }
                _ => new_ids.next().with_context(|| format!("node ID {} is used", u16::MAX))?,
            },
        };
        let node = NodeInfo { id, zone, address };
        if let Some(known) = known_nodes.get(&id) {
            ensure!(
                *known == node,
                "the inventory or --output-dir has node {id} as {}={}; expected {}={}. No node was added",
                known.zone,
                known.address,
                node.zone,
                node.address
            );
        }
        nodes.push(node);
    }
    Ok(nodes)
}

pub async fn print_dry_run(session: &Session, change: ClusterChange) -> Result<()> {
    print_placement(session, &session.client.get_placement(Some(change)).await?)?;
    print_notice("Dry run: nothing was changed.");
    Ok(())
}

pub async fn set_node_mode(session: &Session, arguments: &ModeArguments, mode: NodeMode) -> Result<()> {
    let node_ids = select_nodes(&session.client.get_placement(None).await?, arguments)?;
    let change = ClusterChange::SetNodeMode { node_ids: node_ids.clone(), mode };
    if arguments.dry_run {
        return print_dry_run(session, change).await;
    }
    let mut status = session.client.change_cluster(change).await?;
    if mode != NodeMode::Active && !arguments.no_wait {
        let required_count = if mode == NodeMode::Drained { DRAINED_STATUS_COUNT } else { 1 };
        status =
            wait_for_placement(session, required_count, |status| describe_progress(status, &node_ids, mode))
                .await?;
        print_notice("Done. The nodes can be stopped.");
        if mode == NodeMode::Decommissioning
            && let Err(error) = retire_nodes(session, &node_ids).await
        {
            print_notice(format_args!(
                "The inventory still lists the nodes ({error:#}). Run `zonemeta admin update-inventory`."
            ));
        }
    }
    print_placement(session, &status)
}

async fn retire_nodes(session: &Session, node_ids: &[NodeId]) -> Result<()> {
    session.lock_inventory().await?.update(|next| next.retire_nodes(node_ids))
}

fn select_nodes(status: &PlacementStatus, arguments: &ModeArguments) -> Result<Vec<NodeId>, Error> {
    let Some(zone) = &arguments.zone else {
        return Ok(arguments.node_ids.iter().copied().map(NodeId).collect());
    };
    let node_ids: Vec<_> =
        status.nodes.iter().filter(|node| node.zone == *zone).map(|node| node.id).collect();
    if node_ids.is_empty() {
        return Err(Error::invalid_argument(format!("zone is {zone:?}; expected a zone that status lists")));
    }
    Ok(node_ids)
}

/// Complete once the nodes are removed, or are drained and no quorum needs them. Fails if only the operator can unblock them.
fn describe_progress(status: &PlacementStatus, node_ids: &[NodeId], mode: NodeMode) -> Result<Progress> {
    let nodes: Vec<_> = status.nodes.iter().filter(|node| node_ids.contains(&node.id)).collect();
    if let Some(node) = nodes.iter().find(|node| node.mode != mode) {
        bail!("another command has changed the mode of node {}", node.id);
    }
    let blockers: Vec<_> =
        status.blockers.iter().filter(|blocker| node_ids.contains(&blocker.node_id)).collect();
    if let Some(blocker) = blockers.iter().find(|blocker| blocker.cause == BlockerCause::LastNodeOfZone) {
        bail!("{}\nAdd a node to the zone, or cancel with `zonemeta admin resume`", format_blocker(blocker));
    }
    let leader_count: usize = nodes.iter().map(|node| node.leader_count).sum();
    let is_complete = match mode {
        // A shard without a report may still be led by one of the nodes.
        NodeMode::Drained => {
            leader_count + status.unreported_count == 0 && blockers.is_empty() && !status.is_awaiting_reports
        }
        _ => nodes.is_empty(),
    };
    let progress = match mode {
        NodeMode::Drained if leader_count > 0 => format!("{leader_count} leaders remain"),
        _ if status.unreported_count > 0
            && (mode == NodeMode::Drained || nodes.iter().all(|node| node.replica_count == 0)) =>
        {
            format!("waiting for the leaders of {} shards to report", status.unreported_count)
        }
        NodeMode::Drained => "0 leaders remain".to_owned(),
        _ => {
            let replica_count: usize = nodes.iter().map(|node| node.replica_count).sum();
            let size = format_mib(nodes.iter().map(|node| node.size_bytes).sum());
            format!("{replica_count} replicas ({size} MiB) remain, {} moving", status.move_count)
        }
    };
    let description =
        blockers.into_iter().map(format_blocker).fold(progress, |text, line| text + "\n" + &line);
    Ok(Progress { is_complete, description })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn describe_unreported_shards_apart_from_the_leaders_of_a_drained_node() {
        let (id, mode) = (NodeId(1), NodeMode::Drained);
        let nodes = vec![NodePlacement { id, mode, replica_count: 49, ..NodePlacement::default() }];
        let status = PlacementStatus { nodes, unreported_count: 49, ..PlacementStatus::default() };
        let progress = describe_progress(&status, &[id], mode).unwrap();
        assert!(!progress.is_complete);
        assert_eq!(progress.description, "waiting for the leaders of 49 shards to report");
    }
}
