//! A node's entry in the registry, its validation and its failure domain.

use serde::{Deserialize, Serialize};

use crate::limits::validate_range;
use crate::{ClusterMap, Error, NodeId};

pub const MAX_NODE_COUNT: usize = 1000;
const MAX_ZONE_NAME_BYTES: usize = 63;
const MAX_HOST_BYTES: usize = 253;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub id: NodeId,
    pub zone: String,
    /// `host:port` of the native protocol (TCP) and of heartbeats (UDP).
    pub address: String,
}

impl NodeInfo {
    pub fn validate(&self) -> Result<(), Error> {
        let NodeInfo { id, zone, address } = self;
        validate_range("nodes.id", id.0, 1, u16::MAX)?;
        let (host, _) = split_address("nodes.address", address)?;
        if host.parse::<std::net::IpAddr>().is_ok_and(|ip| ip.is_unspecified()) {
            return Err(Error::invalid_argument(format!(
                "nodes.address is {address:?}; expected the address at which other nodes reach the node. \
                 Set listen_address to listen on every interface"
            )));
        }
        if !(1..=MAX_ZONE_NAME_BYTES).contains(&zone.len()) || !zone.chars().all(is_name_character) {
            return Err(Error::invalid_argument(format!(
                "nodes.zone is {zone:?}; expected 1 to {MAX_ZONE_NAME_BYTES} letters, digits, '.', '-' or '_'"
            )));
        }
        Ok(())
    }

    /// Returns the name that this node shares with the nodes of its zone that one host or rack failure stops too.
    pub fn get_failure_domain(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    pub fn shares_failure_domain(&self, other: &NodeInfo) -> bool {
        self.zone == other.zone && self.get_failure_domain() == other.get_failure_domain()
    }
}

impl ClusterMap {
    /// False if the map lacks either node.
    pub fn are_in_same_zone(&self, first: NodeId, second: NodeId) -> bool {
        self.find_node(first)
            .zip(self.find_node(second))
            .is_some_and(|(first, second)| first.zone == second.zone)
    }

    /// False if the map lacks either node.
    pub fn are_in_same_failure_domain(&self, first: NodeId, second: NodeId) -> bool {
        self.find_node(first)
            .zip(self.find_node(second))
            .is_some_and(|(first, second)| first.shares_failure_domain(second))
    }

    /// Iterates over the other nodes of `node`'s zone in the cyclic order of IDs, those of its own failure domain last.
    /// The n-th of a domain's consecutive nodes starts n nodes later, so that they do not all prefer the same ones.
    pub fn iter_zone_neighbors<'a>(&'a self, node: &'a NodeInfo) -> impl Iterator<Item = &'a NodeInfo> {
        let (lower, higher) = self.nodes.split_at(self.nodes.partition_point(|other| other.id < node.id));
        let others =
            higher.iter().chain(lower).filter(|other| other.zone == node.zone && other.id != node.id);
        let offset = others.clone().rev().take_while(|other| other.shares_failure_domain(node)).count();
        let independent = others.clone().filter(|other| !other.shares_failure_domain(node));
        let colocated = others.filter(|other| other.shares_failure_domain(node));
        independent.clone().skip(offset).chain(independent.take(offset)).chain(colocated)
    }
}

fn is_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '.' | '-' | '_')
}

/// Returns the host, without the brackets of an IPv6 address, and the port.
pub fn split_address<'a>(parameter: &str, address: &'a str) -> Result<(&'a str, u16), Error> {
    if let Some((host, port)) = address.rsplit_once(':')
        && let Ok(port @ 1..) = port.parse::<u16>()
    {
        let is_name = (1..=MAX_HOST_BYTES).contains(&host.len()) && host.chars().all(is_name_character);
        if is_name || address.parse::<std::net::SocketAddr>().is_ok() {
            return Ok((host.trim_matches(['[', ']']), port));
        }
    }
    Err(Error::invalid_argument(format!(
        "{parameter} is {address:?}; expected host:port or [IPv6]:port, with a port from 1 to 65535"
    )))
}
