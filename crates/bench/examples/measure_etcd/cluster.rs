//! Runs etcd on the testbed's nodes. Each three consecutive nodes, one per zone, form one etcd cluster.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;
use zonemeta_bench::workload::ZONE_COUNT;
use zonemeta_protocol::NodeInfo;
use zonemeta_testbed::NodeDescription;

use crate::client::Member;

const ELECTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
struct NodeConfig {
    id: usize,
    data_directory: PathBuf,
    nodes: Vec<NodeInfo>,
}

/// Replaces this process by the etcd member for the node configuration at `path`. Only the size quota differs
/// from etcd's defaults.
pub fn execute_member(path: &Path) -> Result<()> {
    let NodeConfig { id, data_directory, nodes } = toml::from_str(&std::fs::read_to_string(path)?)?;
    let format_peer_url = |node: &NodeInfo| -> Result<String> {
        let address: std::net::SocketAddr = node.address.parse()?;
        Ok(format!("http://{}:{}", address.ip(), address.port() + 1))
    };
    let members = nodes.chunks(ZONE_COUNT).nth((id - 1) / ZONE_COUNT).unwrap_or_default().iter();
    let members: Vec<String> =
        members.map(|node| Ok(format!("{}={}", node.id, format_peer_url(node)?))).collect::<Result<_>>()?;
    let (client_url, peer_url) =
        (format!("http://{}", nodes[id - 1].address), format_peer_url(&nodes[id - 1])?);
    let error = Command::new("etcd")
        .args(["--name", &id.to_string(), "--initial-cluster", &members.join(",")])
        .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
        .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
        .args(["--quota-backend-bytes", "8000000000", "--data-dir"])
        .arg(data_directory)
        .exec();
    Err(anyhow::Error::new(error).context("cannot run etcd from PATH"))
}

/// One client's connections, by etcd cluster. The leader is first.
pub struct Client(Vec<Vec<Member>>);

impl Client {
    pub async fn connect(nodes: &[NodeDescription]) -> Result<Client> {
        let (mut clusters, deadline) = (Vec::new(), Instant::now() + ELECTION_TIMEOUT);
        for nodes in nodes.chunks(ZONE_COUNT) {
            let mut members: Vec<Member> = nodes.iter().map(Member::connect).collect::<Result<_>>()?;
            while !members[0].clone().check_leadership().await {
                ensure!(Instant::now() < deadline, "etcd has no leader after {ELECTION_TIMEOUT:?}");
                members.rotate_left(1);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            clusters.push(members);
        }
        Ok(Client(clusters))
    }

    /// Returns the members of the cluster that holds `key`.
    pub fn find_members(&self, key: &[u8]) -> &[Member] {
        &self.0[xxh3_64(key) as usize % self.0.len()]
    }
}
