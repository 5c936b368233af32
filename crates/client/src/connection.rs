//! The connection to one node: its dial, its socket, and the requests that wait to be written.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::task::JoinHandle;
use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{
    ClusterId, Error, ErrorCode, Feature, Hello, MonotonicTime, NodeId, Rejection, Request, RequestBody,
    Response,
};
use zonemeta_transport::{
    DialOptions, FrameSocket, SocketBuffers, TlsContext, TransportError, dial_frame_socket, encode_frame,
    find_cached_addresses, resolve_address,
};

use crate::effects::Disconnect;
use crate::identification::identify_seed;
use crate::keys::PING_REQUEST_ID;
use crate::request_pacing::RequestPacer;
use crate::socket::Socket;

/// The core closes a silent dial earlier, after a time that follows the round trip.
const DIAL_TIMEOUT: Duration = Duration::from_secs(20);
/// Limits a connection to a node other than the expected one. Its dial may have used a stale result of the resolver, and
/// nothing else would end it: that node answers, and the map stays the same.
const MAX_MISMATCH_TIME: Duration = Duration::from_secs(2);
const ADDRESS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A larger buffer is freed after its write.
const RETAINED_BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct ConnectionSettings {
    pub address: String,
    /// The endpoint with a host name that `address` is, or has been resolved from.
    pub host_name: Option<String>,
    /// The node that is registered at `address`. `None` for a seed endpoint.
    pub node_id: Option<NodeId>,
    /// Shared by all connections of the client.
    pub cluster_id: Arc<OnceLock<ClusterId>>,
    /// The endpoints that decide `cluster_id`, or `None` if the client's owner sets it.
    pub seed_endpoints: Option<Arc<[String]>>,
    pub tls: Option<TlsContext>,
    /// Added to every request.
    pub delay: Duration,
    pub queue_capacity_bytes: usize,
}

/// A task of its own keeps the handshake's computation off the driver. Dropping it aborts the task.
struct Dial(JoinHandle<Result<FrameSocket, Disconnect>>);

impl Drop for Dial {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Consecutive requests that share one write.
struct Batch {
    write_time: MonotonicTime,
    size_bytes: usize,
}

/// Dropping it closes the connection.
pub(crate) struct Connection {
    /// Exactly one of these two is set.
    dial: Option<Dial>,
    socket: Option<Socket>,
    /// Requests a call of [`Connection::poll_socket`].
    waker: Waker,
    pacer: RequestPacer,
    /// The frames of `batches`.
    output: Vec<u8>,
    batches: VecDeque<Batch>,
    delay: Duration,
    capacity_bytes: usize,
    is_coalescing: bool,
    node_id: Option<NodeId>,
    /// Set if another node has answered the dial. The first request from then on ends the connection.
    expires_at: Option<MonotonicTime>,
    /// Whether a request that [`is_node_specific`] has been queued.
    requires_node_id: bool,
    /// The requests that the node is too old for, until the next [`Connection::poll_socket`].
    refused_request_ids: Vec<u64>,
}

/// Whether `body` inspects or changes the node that receives it. No reply names its sender.
fn is_node_specific(body: &RequestBody) -> bool {
    matches!(
        body,
        RequestBody::GetReplicas { .. }
            | RequestBody::InspectReplica { .. }
            | RequestBody::RecoverReplica(_)
            | RequestBody::RecoverReplicaWithDeletions(..)
            | RequestBody::RecoverOldRows(_)
            | RequestBody::GetClusterVersion
            | RequestBody::GetRecoveryState
            | RequestBody::StoreRecoveryFence(_)
            | RequestBody::AnnounceNodes(_)
            | RequestBody::GetOutageId { .. }
            | RequestBody::WaiveOutage { .. }
    )
}

impl Connection {
    pub fn new(settings: ConnectionSettings, waker: Waker) -> Connection {
        waker.wake_by_ref();
        Connection {
            socket: None,
            is_coalescing: false,
            node_id: settings.node_id,
            expires_at: None,
            requires_node_id: false,
            refused_request_ids: Vec::new(),
            waker,
            pacer: RequestPacer::default(),
            output: Vec::new(),
            batches: VecDeque::new(),
            delay: settings.delay,
            capacity_bytes: settings.queue_capacity_bytes.max(MAX_REQUEST_BYTES),
            dial: Some(Dial(tokio::spawn(dial_node(settings)))),
        }
    }

    /// See [`crate::ClientCore::should_coalesce_packets`].
    pub fn set_coalescing(&mut self, is_coalescing: bool) {
        if let Some(socket) = self.socket.as_ref().filter(|_| is_coalescing != self.is_coalescing) {
            socket.frames.set_coalescing(is_coalescing);
            self.is_coalescing = is_coalescing;
        }
    }

    /// Returns the time for [`Connection::write_due_requests`], if that is a new one. See
    /// [`RequestPacer::compute_delay`] for `is_concurrent`.
    pub fn queue_request(
        &mut self,
        now: MonotonicTime,
        request: &Request,
        is_concurrent: bool,
        min_interval_ms: u8,
    ) -> Result<Option<MonotonicTime>, Disconnect> {
        self.requires_node_id |= is_node_specific(&request.body);
        if self.expires_at.is_some_and(|expires_at| self.requires_node_id || now >= expires_at) {
            return Err(Disconnect::Lost);
        }
        let blocked_bytes = self.socket.as_ref().map_or(0, |socket| socket.frames.count_queued_bytes());
        let start = self.output.len();
        if start + blocked_bytes >= self.capacity_bytes {
            // The node has stopped reading.
            return Err(Disconnect::Lost);
        }
        encode_frame(request, &mut self.output);
        let size_bytes = self.output.len() - start;
        // A ping decides whether the node is suspect, so it never waits.
        let pacing_delay = self.pacer.compute_delay(
            now,
            request,
            is_concurrent && request.id != PING_REQUEST_ID,
            min_interval_ms,
        );
        let write_time = now + pacing_delay + self.delay;
        let Some(batch) = self.batches.back_mut().filter(|batch| batch.write_time >= now + self.delay) else {
            self.batches.push_back(Batch { write_time, size_bytes });
            return Ok(Some(write_time));
        };
        batch.size_bytes += size_bytes;
        let is_earlier = write_time < batch.write_time;
        batch.write_time = batch.write_time.min(write_time);
        Ok(is_earlier.then_some(write_time))
    }

    pub fn poll_socket(
        &mut self,
        now: MonotonicTime,
        buffers: &mut SocketBuffers,
        remaining_bytes: &mut usize,
        mut handle_response: impl FnMut(Response),
    ) -> Result<(), Disconnect> {
        let context = &mut Context::from_waker(&self.waker);
        if let Some(Dial(task)) = &mut self.dial
            && let Poll::Ready(result) = Pin::new(task).poll(context)
        {
            let frames = result.map_err(|error| Disconnect::NeverConnected(error.to_string()))??;
            // Another node may have taken over the address. It can serve requests for shards, and may be the
            // client's only source of a newer map.
            if let Some((expected, remote)) = self.node_id.zip(frames.remote_hello.node_id)
                && remote != expected
            {
                if self.requires_node_id {
                    let message = format!("the remote node_id is {remote}; expected {expected}");
                    return Err(Disconnect::NeverConnected(message));
                }
                self.expires_at = Some(now + MAX_MISMATCH_TIME);
            }
            let socket =
                Socket::new(frames).map_err(|error| Disconnect::NeverConnected(error.to_string()))?;
            (self.dial, self.socket) = (None, Some(socket));
        }
        let Some(socket) = &mut self.socket else { return Ok(()) };
        for id in self.refused_request_ids.drain(..) {
            let message = format!(
                "the node's wire_version is {}; this request requires {}",
                socket.frames.remote_hello.wire_version,
                Feature::TaggedMessages.get_min_version()
            );
            let response = Response::new(id, Err(Rejection::InvalidArgument(message)));
            self.pacer.record_response(&response);
            handle_response(response);
        }
        let result = socket.read_responses(now, context, buffers, remaining_bytes, |response| {
            self.pacer.record_response(&response);
            handle_response(response);
        });
        result.map_err(|_| Disconnect::Lost)?;
        self.write_due_requests(now, buffers)
    }

    pub fn write_due_requests(
        &mut self,
        now: MonotonicTime,
        buffers: &mut SocketBuffers,
    ) -> Result<(), Disconnect> {
        let Some(socket) = &mut self.socket else { return Ok(()) };
        let due_batches = std::iter::from_fn(|| self.batches.pop_front_if(|batch| batch.write_time <= now));
        let size_bytes = due_batches.map(|batch| batch.size_bytes).sum();
        socket.frames.queue_messages(&self.output[..size_bytes], |request: &Request| {
            let is_convertible = request.body.is_convertible_to_version_6();
            if !is_convertible {
                self.refused_request_ids.push(request.id);
                self.waker.wake_by_ref();
            }
            is_convertible
        });
        self.output.drain(..size_bytes);
        if self.output.is_empty() {
            self.output.shrink_to(RETAINED_BUFFER_BYTES);
        }
        socket.write_frames(&mut Context::from_waker(&self.waker), buffers).map_err(|_| Disconnect::Lost)
    }
}

async fn dial_node(settings: ConnectionSettings) -> Result<FrameSocket, Disconnect> {
    let options = DialOptions {
        tls: settings.tls,
        connect_timeout: DIAL_TIMEOUT,
        handshake_timeout: DIAL_TIMEOUT,
        ..DialOptions::default()
    };
    let (endpoint, address) = match settings.host_name {
        Some(endpoint) => (endpoint.clone(), select_address(&endpoint, &settings.address).await?.to_string()),
        None => (settings.address.clone(), settings.address),
    };
    match settings.seed_endpoints {
        _ if settings.cluster_id.get().is_some() => {}
        None => {
            return Err(Disconnect::NeverConnected("this process does not know its cluster_id yet".into()));
        }
        Some(endpoints) if endpoints.len() > 1 => {
            let (endpoint, address, cluster_id, options) =
                (endpoint.clone(), address.clone(), settings.cluster_id.clone(), options.clone());
            // It can outlast this dial, which the core closes when it is silent.
            let confirmation = tokio::spawn(async move {
                identify_seed(&endpoint, &address, &endpoints, &options)
                    .await
                    .map(|id| _ = cluster_id.set(id))
            });
            confirmation.await.map_err(|error| Disconnect::NeverConnected(error.to_string()))??;
        }
        Some(_) => {}
    }
    let hello = Hello::new(settings.cluster_id.get().copied(), None);
    let result = tokio::select! {
        biased;
        disconnect = wait_for_address_change(&endpoint, &address) => return Err(disconnect),
        result = dial_frame_socket(&address, &hello, &options) => result,
    };
    let result = result.and_then(|socket| {
        // A joining node has no cluster, and rejects every request on this connection.
        let Some(remote) = socket.remote_hello.cluster_id else { return Ok(socket) };
        // A concurrent handshake may have set the ID since `hello` was built.
        match *settings.cluster_id.get_or_init(|| remote) {
            local if local == remote => Ok(socket),
            local => Err(TransportError::ForeignCluster { local, remote }),
        }
    });
    result.map_err(|error| classify_dial_error(&endpoint, &error))
}

/// Returns once `endpoint` resolves to none of the addresses that a dial of `address` has begun with. The resolver's cache
/// can be stale, and the core replaces a silent dial only after up to 15 s.
async fn wait_for_address_change(endpoint: &str, address: &str) -> Disconnect {
    let mut dialed_addresses = find_cached_addresses(address).ok();
    loop {
        tokio::time::sleep(ADDRESS_POLL_INTERVAL).await;
        let Ok(addresses) = find_cached_addresses(endpoint) else { continue };
        let dialed_addresses = dialed_addresses.get_or_insert_with(|| addresses.clone());
        if !dialed_addresses.iter().any(|dialed| addresses.contains(dialed)) {
            return Disconnect::NeverConnected(format!("the name now resolves to {addresses:?}"));
        }
    }
}

/// Returns `address` if `endpoint` still resolves to it, because another cluster may have taken over a former address.
/// If `address` is `endpoint`, returns its first address.
async fn select_address(endpoint: &str, address: &str) -> Result<SocketAddr, Disconnect> {
    let addresses =
        resolve_address(endpoint).await.map_err(|error| Disconnect::NeverConnected(error.to_string()))?;
    let is_selected = |candidate: &SocketAddr| address == endpoint || address.parse() == Ok(*candidate);
    let selected_address = addresses.iter().copied().find(is_selected);
    selected_address
        .ok_or_else(|| Disconnect::NeverConnected(format!("the name now resolves to {addresses:?}")))
}

pub(crate) fn classify_dial_error(address: &str, error: &TransportError) -> Disconnect {
    let code = match error {
        TransportError::Unauthenticated(_) => ErrorCode::Unauthenticated,
        TransportError::WireVersion(_) | TransportError::ForeignCluster { .. } => ErrorCode::InvalidArgument,
        TransportError::FrameTooLarge { .. } | TransportError::Malformed(_) => {
            let message = format!("endpoint {address} does not use the native protocol: {error}");
            return Disconnect::Refused(Error::invalid_argument(message));
        }
        _ => return Disconnect::NeverConnected(error.to_string()),
    };
    Disconnect::Refused(Error::new(code, format!("endpoint {address}: {error}")))
}
