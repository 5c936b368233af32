//! The groups of nodes within a zone that one host or rack failure stops together. Standbys, arbiters and extra copies
//! avoid the failure domain of the node whose failure they cover. No safety rule depends on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::node_info::validate_name;
use crate::{ClusterMap, Error, NodeId, NodeInfo};

pub fn validate_failure_domain(name: &str) -> Result<(), Error> {
    validate_name("failure_domain", name)
}

/// The `failure_domain` settings that nodes have reported, or the changes to them after some map version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureDomains {
    /// The map version of the latest change.
    pub version: u64,
    /// Each with the map version of its change. `None` if the setting was removed.
    names: BTreeMap<NodeId, (u64, Option<String>)>,
}

impl FailureDomains {
    pub fn find_name(&self, node_id: NodeId) -> Option<&str> {
        self.names.get(&node_id)?.1.as_deref()
    }

    /// The order of calls does not matter.
    pub fn insert_change(&mut self, version: u64, node_id: NodeId, name: Option<String>) {
        self.version = self.version.max(version);
        if self.names.get(&node_id).is_none_or(|&(known_version, _)| known_version < version) {
            self.names.insert(node_id, (version, name));
        }
    }

    pub fn merge_changes(&mut self, changes: FailureDomains) {
        changes
            .names
            .into_iter()
            .for_each(|(node_id, (version, name))| self.insert_change(version, node_id, name));
    }

    pub fn find_changes(&self, after_version: u64) -> Option<FailureDomains> {
        let names = self.names.iter().filter(|(_, (version, _))| *version > after_version);
        (self.version > after_version).then(|| FailureDomains {
            version: self.version,
            names: names.map(|(&node_id, change)| (node_id, change.clone())).collect(),
        })
    }
}

impl ClusterMap {
    /// Returns the zone, and the node's setting or else the host of its address.
    pub fn get_failure_domain<'a>(&'a self, node: &'a NodeInfo) -> (&'a str, &'a str) {
        (&node.zone, self.failure_domains.find_name(node.id).unwrap_or_else(|| node.get_host()))
    }

    /// False if the map lacks either node.
    pub fn are_in_same_zone(&self, first: NodeId, second: NodeId) -> bool {
        let nodes = self.find_node(first).zip(self.find_node(second));
        nodes.is_some_and(|(first, second)| first.zone == second.zone)
    }

    /// False if the map lacks either node.
    pub fn are_in_same_failure_domain(&self, first: NodeId, second: NodeId) -> bool {
        let nodes = self.find_node(first).zip(self.find_node(second));
        nodes.is_some_and(|(first, second)| self.get_failure_domain(first) == self.get_failure_domain(second))
    }

    /// Iterates over the other nodes of `node`'s zone in the cyclic order of IDs, those of its own failure domain last.
    /// The n-th of a domain's consecutive nodes first takes the n-th of each further group of that size. The nodes of one
    /// domain then prefer different ones, and those are their neighbors in the ring of the initial map.
    pub fn iter_zone_neighbors<'a>(&'a self, node: &'a NodeInfo) -> impl Iterator<Item = &'a NodeInfo> {
        let (lower, higher) = self.nodes.split_at(self.nodes.partition_point(|other| other.id < node.id));
        let others =
            higher.iter().chain(lower).filter(|other| other.zone == node.zone && other.id != node.id);
        let domain = self.get_failure_domain(node);
        let is_colocated = move |other: &&NodeInfo| self.get_failure_domain(other) == domain;
        let offset = others.clone().rev().take_while(is_colocated).count();
        let stride = offset + 1 + others.clone().take_while(is_colocated).count();
        let independent = others.clone().filter(move |other| !is_colocated(other));
        // An empty column would cost a pass over the zone.
        let column_count = independent.clone().take(stride).count();
        let columns = (offset..column_count).chain(0..offset.min(column_count));
        let iter_column = move |column| independent.clone().skip(column).step_by(stride);
        columns.flat_map(iter_column).chain(others.filter(is_colocated))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_nodes_of_the_same_host_or_named_domain_last() {
        let describe_node =
            |(id, host)| NodeInfo { id: NodeId(id), zone: "a".to_owned(), address: format!("{host}:{id}") };
        let nodes = (1..).zip(["[::1]", "[::1]", "[::2]", "[::2]", "name"]).map(describe_node).collect();
        let mut map = ClusterMap { nodes, ..ClusterMap::default() };
        let list_neighbors = |map: &ClusterMap, index: usize| {
            Vec::from_iter(map.iter_zone_neighbors(&map.nodes[index]).map(|node| node.id.0))
        };
        assert_eq!([0, 1].map(|index| list_neighbors(&map, index)), [[3, 5, 4, 2], [4, 3, 5, 1]]);
        for (version, id) in [(2, 1), (3, 3)] {
            map.failure_domains.insert_change(version, NodeId(id), Some("rack".to_owned()));
        }
        assert_eq!(list_neighbors(&map, 0), [2, 4, 5, 3]);
    }
}
