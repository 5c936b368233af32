//! Creates a cluster on nodes with empty disks. They have no map yet, so each request has a connection of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};
use zonemeta_protocol::{
    BootstrapRequest, ClusterId, DiskId, Error, ErrorCode, Hello, NodeId, NodeInfo, Rejection, Reply,
    RequestBody,
};
use zonemeta_transport::{DialOptions, TlsContext, dial};

use crate::connection::classify_dial_error;
use crate::effects::Disconnect;
use crate::identification::call_connection;

const CONCURRENT_DIAL_COUNT: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct Bootstrap {
    cluster_id: ClusterId,
    nodes: Vec<NodeInfo>,
    options: DialOptions,
    deadline: Instant,
}

impl Bootstrap {
    /// Each step waits for nodes that are starting, until `timeout` from now.
    pub fn new(
        cluster_id: ClusterId,
        nodes: Vec<NodeInfo>,
        tls: Option<TlsContext>,
        timeout: Duration,
    ) -> Bootstrap {
        let options = DialOptions { tls, ..DialOptions::default() };
        Bootstrap { cluster_id, nodes, options, deadline: Instant::now() + timeout }
    }

    /// Returns the disk of every node, or `None` if one is a member of the cluster. It changes nothing.
    pub async fn fetch_empty_disks(&self) -> Result<Option<BTreeMap<NodeId, DiskId>>, Error> {
        self.call_nodes(Some(&BootstrapRequest::new(self.cluster_id, &self.nodes))).await
    }

    pub async fn has_member(&self) -> Result<bool, Error> {
        Ok(self.call_nodes(None).await?.is_none())
    }

    async fn call_nodes(
        &self,
        request: Option<&BootstrapRequest>,
    ) -> Result<Option<BTreeMap<NodeId, DiskId>>, Error> {
        let calls = stream::iter(&self.nodes)
            .map(|node| async move { self.call_node(node, request).await.map(|disk_id| (node.id, disk_id)) });
        let (mut answers, mut disk_ids) = (calls.buffer_unordered(CONCURRENT_DIAL_COUNT), BTreeMap::new());
        while let Some((node_id, disk_id)) = answers.try_next().await? {
            let Some(disk_id) = disk_id else { return Ok(None) };
            disk_ids.insert(node_id, disk_id);
        }
        Ok(Some(disk_ids))
    }

    /// Returns once a node serves as a member. The others join it. The caller must never pass other `disk_ids` for the
    /// same cluster ID, because two clusters would then accept each other's messages and clients.
    pub async fn create_cluster(&self, disk_ids: BTreeMap<NodeId, DiskId>) -> Result<(), Error> {
        let request = BootstrapRequest { disk_ids, ..BootstrapRequest::new(self.cluster_id, &self.nodes) };
        let creator_id = request.find_creator();
        let creator = self.nodes.iter().find(|node| Some(node.id) == creator_id).ok_or_else(|| {
            Error::invalid_argument(format!("disk_ids is {:?}; expected one disk per node", request.disk_ids))
        })?;
        while self.call_node(creator, Some(&request)).await?.is_some() {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns `None` for a member, and otherwise the disk, which is 0 without a `request`. Retries until the node accepts or
    /// refuses.
    async fn call_node(
        &self,
        node: &NodeInfo,
        request: Option<&BootstrapRequest>,
    ) -> Result<Option<DiskId>, Error> {
        let mut reason = "no answer".to_owned();
        while let Ok(result) = timeout_at(self.deadline, self.send_request(node, request)).await {
            match result {
                Ok(disk_id) => return Ok(disk_id),
                Err(Disconnect::Refused(error)) => return Err(error),
                Err(Disconnect::NeverConnected(cause)) => reason = cause,
                Err(_) => {}
            }
            if timeout_at(self.deadline, sleep(RETRY_INTERVAL)).await.is_err() {
                break;
            }
        }
        let message = format!(
            "node {} at {} is not ready ({reason}); expected every node to run",
            node.id, node.address
        );
        Err(Error::new(ErrorCode::RetryLater, message))
    }

    async fn send_request(
        &self,
        node: &NodeInfo,
        request: Option<&BootstrapRequest>,
    ) -> Result<Option<DiskId>, Disconnect> {
        let NodeInfo { id, address, .. } = node;
        let classify_error = |error| classify_dial_error(address, &error);
        let build_refusal = |reason: String| {
            Disconnect::Refused(Error::invalid_argument(format!("node {id} at {address}: {reason}")))
        };
        let hello = Hello::new(Some(self.cluster_id), None);
        let connection = dial(address, &hello, &self.options).await.map_err(classify_error)?;
        let remote @ Hello { node_id, wire_version, .. } = &connection.remote_hello;
        if *node_id != Some(*id) {
            return Err(build_refusal(format!("the remote node_id is {node_id:?}; expected {id}")));
        } else if remote.cluster_id.is_some() {
            return Ok(None);
        } else if !remote.reads_tagged_messages() {
            return Err(build_refusal(format!(
                "wire_version is {wire_version}; expected release 0.4.0 or later"
            )));
        }
        let Some(request) = request else { return Ok(Some(DiskId::default())) };
        let body = RequestBody::Bootstrap(Box::new(request.clone()));
        match call_connection(connection, body).await.map_err(classify_error)? {
            Ok(Reply::EmptyDisk(disk_id)) => Ok(Some(disk_id)),
            Err(Rejection::InvalidArgument(reason)) => Err(build_refusal(reason)),
            Err(Rejection::PermissionDenied(reason)) => {
                Err(Disconnect::Refused(Error::new(ErrorCode::PermissionDenied, reason)))
            }
            _ => Err(Disconnect::NeverConnected("it is starting".into())),
        }
    }
}
