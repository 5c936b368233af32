//! Validation of the node list, and its division into zones.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{Error, NodeInfo};

use crate::ZONE_COUNT;

/// Checks that `nodes` spans exactly three zones, and that IDs and addresses are unique.
pub fn validate_nodes(nodes: &[NodeInfo]) -> Result<(), Error> {
    let mut ids = BTreeSet::new();
    let mut addresses = BTreeSet::new();
    for NodeInfo { id, zone, address } in nodes {
        validate_range("node id", id.0, 1, u16::MAX)?;
        let message = if zone.is_empty() {
            format!("zone of node {id} is empty; expected a name")
        } else if address.is_empty() {
            format!("address of node {id} is empty; expected host:port")
        } else if !ids.insert(id) {
            format!("node id {id} appears twice; expected unique IDs")
        } else if !addresses.insert(address) {
            format!("node address {address:?} appears twice; expected unique addresses")
        } else {
            continue;
        };
        return Err(Error::invalid_argument(message));
    }
    let zones: BTreeSet<&str> = nodes.iter().map(|node| node.zone.as_str()).collect();
    if zones.len() != ZONE_COUNT {
        return Err(Error::invalid_argument(format!(
            "nodes span {} zones {zones:?}; expected exactly {ZONE_COUNT}",
            zones.len()
        )));
    }
    Ok(())
}

/// Reorders `zone` so that its hosts take turns. A node shares its shards with neighbors in that order. On one host, those
/// would all be slow or down together, and the node could not tell that host's queue from its own.
pub(crate) fn interleave_hosts(nodes: &[NodeInfo], zone: &mut [usize]) {
    let mut counts_by_host: BTreeMap<&str, usize> = BTreeMap::new();
    let mut ranked_nodes = Vec::new();
    for &node_index in &*zone {
        let count = counts_by_host.entry(nodes[node_index].get_host()).or_default();
        ranked_nodes.push((*count, node_index));
        *count += 1;
    }
    ranked_nodes.sort_unstable();
    zone.iter_mut().zip(ranked_nodes).for_each(|(entry, (_, node_index))| *entry = node_index);
}

/// Returns the node indexes of each zone, in the order of zone names.
pub(crate) fn group_by_zone(nodes: &[NodeInfo]) -> Vec<Vec<usize>> {
    let mut zones: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
    for (node_index, node) in nodes.iter().enumerate() {
        zones.entry(&node.zone).or_default().push(node_index);
    }
    zones.into_values().collect()
}
