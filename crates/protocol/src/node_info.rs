//! A node's entry in the registry, and its validation.

use serde::{Deserialize, Serialize};

use crate::limits::validate_range;
use crate::{Error, Feature, NodeId};

/// Lets a cluster of 1,000 nodes register a whole zone before it removes a lost one.
pub const MAX_NODE_COUNT: usize = 2000;
/// A node of release 0.3.0 refuses a larger registry.
const MAX_NODE_COUNT_AT_VERSION_6: usize = 1000;
const MAX_NAME_BYTES: usize = 63;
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
    /// Returns `address` without its port.
    pub fn get_host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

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
        validate_name("nodes.zone", zone)
    }
}

pub fn get_max_node_count(cluster_version: u32) -> usize {
    if Feature::LargeRegistry.is_enabled(cluster_version) {
        MAX_NODE_COUNT
    } else {
        MAX_NODE_COUNT_AT_VERSION_6
    }
}

pub(crate) fn validate_name(parameter: &str, name: &str) -> Result<(), Error> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.chars().all(is_name_character) {
        return Err(Error::invalid_argument(format!(
            "{parameter} is {name:?}; expected 1 to {MAX_NAME_BYTES} letters, digits, '.', '-' or '_'"
        )));
    }
    Ok(())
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
