//! The cluster under test, and the client that observes it. That client's calls are not in the history.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use tokio::runtime::Runtime;
use zonemeta_client::{Bootstrap, Client, ClientConfig, ClientTls, Options};
use zonemeta_protocol::{
    ClusterId, ClusterMap, ClusterStatus, ControlRequest, ControlResponse, Error, ErrorCode, NodeId,
    NodeInfo, Operation, Output, Position, Reply, RequestBody, ShardStatus,
};
use zonemeta_testbed::{Action, Fault, NodeDescription, Testbed};

use super::proxies::Proxy;
use crate::generator::CallerConfig;

const SERVICE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same in every run, so that stored disk images match new credentials. Each testbed has its own network.
pub const CLUSTER_ID: ClusterId = ClusterId(1);
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

pub struct Cluster<'a> {
    /// `None` for an existing cluster.
    pub testbed: Option<&'a Testbed>,
    pub client: Client,
    pub runtime: Runtime,
    pub proxies: Vec<Proxy>,
    /// `None` for an existing cluster.
    pub command_line: Option<super::backup::CommandLine>,
    config: ClientConfig,
}

/// Iterates over the controller and the object shards.
pub fn iter_groups(status: &ClusterStatus) -> impl Iterator<Item = &ShardStatus> {
    std::iter::once(&status.controller).chain(&status.shards)
}

/// Returns the faults that are applied and not reverted. A restart has no duration.
pub fn list_active_faults<'a>(testbed: &Testbed, faults: &'a [Fault]) -> Vec<&'a Fault> {
    let mut indexes = BTreeSet::new();
    for event in testbed.get_fault_events() {
        if event.is_revert {
            indexes.remove(&event.fault_index);
        } else {
            indexes.insert(event.fault_index);
        }
    }
    indexes.into_iter().map(|index| &faults[index]).filter(|fault| fault.action != Action::Restart).collect()
}

impl<'a> Cluster<'a> {
    pub fn new(config: ClientConfig, testbed: Option<&'a Testbed>) -> Result<Cluster<'a>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = runtime.block_on(async { Client::new(config.clone()) })?;
        Ok(Cluster { testbed, client, runtime, proxies: Vec::new(), command_line: None, config })
    }

    /// Creates the cluster, unless one of `nodes` is a member.
    pub fn bootstrap_nodes(&self, nodes: &[NodeDescription]) -> Result<(), Error> {
        let describe_node = |node: &NodeDescription| NodeInfo {
            id: NodeId(node.id as u16),
            zone: node.zone_name.clone(),
            address: node.address.to_string(),
        };
        let (nodes, tls) = (nodes.iter().map(describe_node).collect(), self.config.tls.clone());
        let cluster_id = tls.as_ref().and_then(|tls| tls.get_cluster_id()).unwrap_or(CLUSTER_ID);
        let bootstrap = Bootstrap::new(cluster_id, nodes, tls, SERVICE_TIMEOUT);
        self.runtime.block_on(async {
            let Some(disk_ids) = bootstrap.fetch_empty_disks().await? else { return Ok(()) };
            bootstrap.create_cluster(disk_ids).await
        })
    }

    pub fn get_tls(&self) -> Option<ClientTls> {
        self.config.tls.clone()
    }

    /// Returns the configurations of `client_count` clients, spread evenly over the zones.
    pub fn build_configs(&self, client_count: usize) -> Vec<CallerConfig> {
        let nodes = self.testbed.map(Testbed::get_nodes);
        let build_config = |index: usize| {
            let zone = nodes.map(|nodes| nodes[index % nodes.len()].zone_name.clone());
            let mut client = ClientConfig { zone, ..self.config.clone() };
            let proxy = self.proxies.iter().cycle().nth(index);
            client.core.endpoints = proxy.map_or(client.core.endpoints, |proxy| vec![proxy.address.clone()]);
            CallerConfig { client, grpc: proxy.and_then(|proxy| proxy.grpc.clone()) }
        };
        (0..client_count).map(build_config).collect()
    }

    pub fn read_proxy_cpu_time(&self) -> Result<Duration> {
        self.proxies.iter().map(Proxy::read_cpu_time).sum()
    }

    pub async fn fetch_status(&self) -> Result<ClusterStatus, Error> {
        match self.client.execute(Operation::GetStatus, Options::with_timeout(STATUS_TIMEOUT)).await? {
            Output::Status(status) => Ok(status),
            output => unreachable!("GetStatus returned {output:?}"),
        }
    }

    pub async fn call_controller(
        &self,
        request: ControlRequest,
        options: Options,
    ) -> Result<ControlResponse> {
        if let Output::Reply(reply) = self.client.execute(request.into(), options).await?
            && let Reply::Control(response) = *reply
        {
            return Ok(*response);
        }
        bail!("the controller sent a malformed reply; expected Control")
    }

    /// Returns the node's copy of the map.
    pub async fn fetch_map(&self, node_id: NodeId, options: Options) -> Result<ClusterMap> {
        let mut map = self.fetch_map_page(node_id, Position::default(), options).await?;
        while let Some(last) = map.shards.last().filter(|shard| shard.next_id.is_some()) {
            let page = self.fetch_map_page(node_id, last.range.end.clone(), options).await?;
            map.shards.extend(page.shards);
        }
        Ok(map)
    }

    async fn fetch_map_page(&self, node_id: NodeId, start: Position, options: Options) -> Result<ClusterMap> {
        let body = Box::new(RequestBody::GetMap { start, max_shard_count: u32::MAX });
        if let Output::Reply(reply) =
            self.client.execute(Operation::CallNode { node_id, body }, options).await?
            && let Reply::Map(page) = *reply
        {
            return Ok(Arc::unwrap_or_clone(page));
        }
        bail!("node {node_id} sent a malformed reply; expected Map")
    }

    /// Waits until the controller and every shard have a leader that serves requests.
    pub fn wait_for_service(&self) -> Result<ClusterStatus> {
        let deadline = Instant::now() + SERVICE_TIMEOUT;
        loop {
            let reason = match self.runtime.block_on(self.fetch_status()) {
                Ok(status) => {
                    let leaderless_group = iter_groups(&status).find(|shard| shard.leader.is_none());
                    let Some(shard_id) = leaderless_group.map(|shard| shard.id) else { return Ok(status) };
                    anyhow!("shard {shard_id} has no leader")
                }
                Err(error) if error.code == ErrorCode::RetryLater => error.into(),
                Err(error) => return Err(error.into()),
            };
            if self.testbed.is_some_and(|testbed| testbed.get_unexpected_exits().len() > 1) {
                bail!("{reason}, and several nodes have exited");
            }
            if Instant::now() > deadline {
                bail!("{reason} after {SERVICE_TIMEOUT:?}");
            }
            std::thread::sleep(STATUS_INTERVAL);
        }
    }
}
