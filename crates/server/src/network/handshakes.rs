//! Accepts and dials the connections of the native protocol, and hands them to the workers.
//!
//! A TLS handshake costs as much processor time as dozens of requests. All of them run on one thread of background
//! priority, which gets a quarter of a core that it shares with a saturated worker, and all of an idle one.

use std::net::{IpAddr, TcpListener};
use std::sync::{Arc, Mutex};

use prometheus_client::metrics::gauge::Gauge;
use rustc_hash::FxHashMap;
use tokio::runtime::Runtime;
use zonemeta_protocol::{NodeId, NodeInfo, WIRE_VERSION};
use zonemeta_transport::{
    DialOptions, FrameSocket, Identity, Role, TransportError, accept_handshake, dial_frame_socket,
};

use crate::host::Host;
use crate::network::connection_audit::ConnectionAudit;
use crate::network::connection_limit::{Caller, ConnectionLimit, ConnectionPermit};
use crate::network::listener::{AcceptedSocket, accept_sockets};

/// The result of a handshake.
pub(crate) enum NewConnection {
    Client(FrameSocket, ClientPermit),
    AcceptedPeer(NodeId, FrameSocket),
    DialedPeer(NodeId, FrameSocket),
    FailedDial(NodeId),
}

/// Counts one client connection until it is dropped.
pub(crate) struct ClientPermit {
    connection_count: Gauge,
    share: Option<ConnectionPermit>,
    /// `None` for a node, whose frontend has logged the request with its own caller.
    pub audit: Option<Box<ConnectionAudit>>,
    /// From [`Host::register_outdated_proxy`].
    proxy_registration: Option<Arc<IpAddr>>,
}

impl ClientPermit {
    /// Whether the connection has a node's certificate. Without TLS, every connection has a node's role.
    pub fn is_node(&self) -> bool {
        self.share.is_none()
    }

    pub fn is_outdated_proxy(&self) -> bool {
        self.proxy_registration.is_some()
    }

    /// Nodes take no share of `limit`: each of their threads has a client.
    fn acquire_permit(
        connection_count: &Gauge,
        limit: &Arc<ConnectionLimit>,
        caller: Caller,
    ) -> Result<ClientPermit, String> {
        let share = (caller.1 != Role::Node).then(|| limit.acquire_permit(caller)).transpose()?;
        connection_count.inc();
        Ok(ClientPermit {
            connection_count: connection_count.clone(),
            share,
            audit: None,
            proxy_registration: None,
        })
    }
}

impl Drop for ClientPermit {
    fn drop(&mut self) {
        self.connection_count.dec();
    }
}

pub(crate) fn start_handshake_thread() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("handshake")
        .on_thread_start(zonemeta_engine::lower_thread_priority)
        .enable_all()
        .build()
}

/// Returns only if `listener` cannot be registered.
pub(crate) async fn accept_connections(host: Arc<Host>, listener: TcpListener) -> anyhow::Result<()> {
    let client_limit = ConnectionLimit::new(host.process.max_client_count);
    let acceptor = Arc::new(Acceptor { host, client_limit, connection_counts: Mutex::default() });
    accept_sockets(&listener, 1, |socket| {
        let (acceptor, remote_address) = (acceptor.clone(), socket.remote_address);
        tokio::spawn(async move {
            if let Err(error) = acceptor.accept_connection(socket).await {
                acceptor.host.process.log_limiter.log_connection_error(remote_address, &error);
            }
        });
    })
    .await
}

struct Acceptor {
    host: Arc<Host>,
    client_limit: Arc<ConnectionLimit>,
    /// The connections accepted from each peer, and from all clients. Each origin gets the workers in turn.
    connection_counts: Mutex<FxHashMap<Option<NodeId>, usize>>,
}

impl Acceptor {
    async fn accept_connection(&self, socket: AcceptedSocket) -> Result<(), TransportError> {
        let (host, remote_address) = (&self.host, socket.remote_address);
        let handshake = socket
            .run_handshake(|socket| async {
                accept_handshake(socket, &host.build_hello(), host.process.tls.as_ref()).await
            })
            .await
            .inspect_err(|_| _ = host.get_metrics().failed_handshakes.inc())?;
        // Requests to shards name no bucket, so only the frontend can enforce the limits of a named credential.
        if let Some(Identity::Named(_)) = handshake.get_identity() {
            let proxy = host.process.proxy.get().filter(|_| host.process.map.get().is_some());
            let permit = self.acquire_permit((remote_address.ip(), Role::Named))?;
            proxy.ok_or(TransportError::Closed)?.clone().adopt_connection(handshake, remote_address, permit);
            return Ok(());
        }
        let (identity, socket) = (handshake.get_identity(), handshake.into_frame_socket()?);
        let origin = socket.remote_hello.node_id;
        let connection = match origin {
            // Worker 0 answers a joining node.
            Some(peer_id) if socket.remote_hello.cluster_id.is_none() => {
                host.inboxes[0].push_connection(self.admit_peer(peer_id, socket)?);
                return Ok(());
            }
            Some(peer_id) => self.admit_peer(peer_id, socket)?,
            None => self.admit_client(socket, identity, remote_address.ip())?,
        };
        let mut counts = self.connection_counts.lock().unwrap();
        let count = counts.entry(origin).and_modify(|count| *count += 1).or_default();
        host.inboxes[*count % host.inboxes.len()].push_connection(connection);
        Ok(())
    }

    fn admit_peer(&self, peer_id: NodeId, socket: FrameSocket) -> Result<NewConnection, TransportError> {
        if self.host.process.find_node(peer_id).is_none() {
            return Err(TransportError::Unauthenticated(format!(
                "the remote node_id is {peer_id}; expected an initial node, or one that `zonemeta admin add-node` registered"
            )));
        }
        Ok(NewConnection::AcceptedPeer(peer_id, socket))
    }

    fn acquire_permit(&self, caller: Caller) -> Result<ClientPermit, TransportError> {
        let process = &self.host.process;
        ClientPermit::acquire_permit(&process.metrics.client_connections, &self.client_limit, caller)
            .inspect_err(|reason| process.log_limiter.log_warning(reason))
            .map_err(|_| TransportError::Closed)
    }

    fn admit_client(
        &self,
        mut socket: FrameSocket,
        identity: Option<Identity>,
        address: IpAddr,
    ) -> Result<NewConnection, TransportError> {
        let mut permit = self.acquire_permit((address, socket.remote_role))?;
        permit.audit = identity
            .filter(|_| socket.remote_role != Role::Node)
            .map(|identity| Box::new(ConnectionAudit::new(identity, address)));
        if matches!(identity, Some(Identity::Proxy(_))) && socket.remote_hello.wire_version < WIRE_VERSION {
            permit.proxy_registration = Some(self.host.register_outdated_proxy(address));
        }
        // Without TLS a node's own client, which reports to the controller, looks like any other local process.
        if self.host.process.tls.is_none() {
            socket.remote_role = Role::Node;
        }
        Ok(NewConnection::Client(socket, permit))
    }
}

/// Delivers the result to the inbox of `worker_index`.
pub(crate) async fn dial_peer(host: Arc<Host>, worker_index: usize, peer: NodeInfo, options: DialOptions) {
    let result =
        dial_frame_socket(&peer.address, &host.build_hello(), &options).await.and_then(|socket| match socket
            .remote_hello
            .node_id
        {
            Some(node_id) if node_id == peer.id => Ok(NewConnection::DialedPeer(peer.id, socket)),
            node_id => Err(TransportError::Unauthenticated(format!(
                "the remote node_id is {node_id:?}; expected {}",
                peer.id
            ))),
        });
    host.inboxes[worker_index].push_connection(result.unwrap_or_else(|error| {
        let remote = format_args!("node {} at {}", peer.id, peer.address);
        host.process.log_limiter.log_connection_error(remote, &error);
        NewConnection::FailedDial(peer.id)
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_the_whole_limit_to_clients_however_many_nodes_are_connected() {
        let (connection_count, limit) = (Gauge::default(), ConnectionLimit::new(2));
        let connect =
            |role| ClientPermit::acquire_permit(&connection_count, &limit, ([10, 0, 0, 1].into(), role)).ok();
        let node_permits = [Role::Node; 3].map(connect);
        let client_permits = [Role::Administrator; 3].map(connect);
        assert!(node_permits.iter().all(Option::is_some));
        assert_eq!(connection_count.get(), 5);
        assert_eq!(client_permits.map(|permit| permit.is_some()), [true, true, false]);
        assert!(connect(Role::Administrator).is_some());
    }
}
