//! Serves the native protocol: a caller sends whole operations, and needs neither the map nor the catalog.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use zonemeta_client::{
    Client, ForwardedRequest, Forwarder, OperationLabel, Options, PROXY_REFUSAL, ReplySink, find_proxy_error,
};
use zonemeta_http::{Caller, Execution, MAX_TIMEOUT_MS, SLOW_CALLS, get_caller_usage};
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::codec::Positional;
use zonemeta_protocol::{
    CallerRelease, EncodedOperation, Error, ErrorCode, Hello, Output, ProxyRouting, Rejection, Reply,
    Request, RequestBody, Response,
};
use zonemeta_transport::{
    Connection, FrameReader, FrameSender, Handshake, Role, SendError, TransportError, accept,
    create_counted_frame_queue,
};

use super::Proxy;
use crate::frontend::{Monitored, RequestWeight, load, read_tcp_info, wait_for_revocation_timeout};
use crate::network::client_connections::OVERLOADED;
use crate::network::handshakes::ClientPermit;
use crate::network::listener::AcceptedSocket;

/// Beyond it, the connection's requests stay unread, and the results of its reads are refused.
const MAX_UNSENT_BYTES: usize = 4 << 20;
/// An operation ends this long before its caller's timeout, so that the caller receives its error.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(50);
/// Per connection. The client's memory limit does not cover these operations while their buckets are checked.
const MAX_LIMITED_OPERATION_BYTES: usize = 16 << 20;
/// The task of such an operation, without its request.
const LIMITED_TASK_BYTES: usize = 4 << 10;

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct CallerConnection {
    proxy: Arc<Proxy>,
    client: Client,
    caller: Arc<Caller>,
    /// Each unanswered request holds a clone.
    responses: Arc<ResponseQueue>,
    /// Whether an operator command has been sent on to the caller's next proxy since this one was last ready.
    has_refused_command: AtomicBool,
    limited_permits: Arc<Semaphore>,
    release: CallerRelease,
}

struct ResponseQueue {
    sender: FrameSender,
    proxy: Arc<Proxy>,
    reads_tagged_messages: bool,
    /// For the log of slow calls.
    caller: Arc<Caller>,
}

impl ResponseQueue {
    #[inline]
    fn send_result(
        &self,
        id: u64,
        is_read: bool,
        label: &Option<OperationLabel>,
        service_time: Duration,
        reply: Reply,
    ) {
        SLOW_CALLS.record_call(&self.caller, label, [Duration::ZERO, service_time], find_proxy_error(&reply));
        let mut response = build_response(id, Ok(reply));
        response.service_time_ms = service_time.as_millis().try_into().unwrap_or(u16::MAX);
        if self.send_response(&response).is_err() {
            if is_read {
                response.result = Err(OVERLOADED);
            }
            self.force_response(&response);
        }
    }

    fn send_response(&self, response: &Response) -> Result<usize, SendError> {
        match self.reads_tagged_messages {
            true => self.sender.send_message(response),
            false => self.sender.send_message(&Positional(response)),
        }
    }

    fn force_response(&self, response: &Response) {
        _ = match self.reads_tagged_messages {
            true => self.sender.force_message(response),
            false => self.sender.force_message(&Positional(response)),
        };
    }
}

impl Proxy {
    pub(super) async fn serve_connection(self: Arc<Self>, socket: AcceptedSocket, client: Client) {
        let (frontend, remote_address) = (self.frontend.clone(), socket.remote_address);
        let descriptor = socket.as_raw_fd();
        // The caller must be able to verify the cluster of everything that this connection will carry.
        let Some(&cluster_id) = self.cluster_id.get() else { return };
        let hello = Hello::new(Some(cluster_id), None);
        let admission = frontend.admit_connection(
            &frontend.native_connection_limit,
            socket,
            |socket| accept(socket, &hello, frontend.get_tls()),
            |stream| stream.remote_identity,
        );
        let Some((stream, permit)) = admission.await else { return };
        self.serve_stream(stream, descriptor, remote_address, client, permit).await;
    }

    /// Serves a connection that a node's listener has accepted, and drops `permit` at its end.
    pub fn adopt_connection(
        self: Arc<Self>,
        mut handshake: Handshake,
        remote_address: SocketAddr,
        permit: ClientPermit,
    ) {
        let threads = &self.frontend.threads;
        let thread = &threads[self.adopted_count.fetch_add(1, Ordering::Relaxed) % threads.len()];
        let (proxy, client) = (self.clone(), thread.client.clone());
        thread.runtime.spawn(async move {
            if let Ok(descriptor) = handshake.register_socket() {
                proxy
                    .serve_stream(handshake.into_connection(), descriptor, remote_address, client, permit)
                    .await;
            }
        });
    }

    async fn serve_stream(
        self: Arc<Self>,
        stream: Connection,
        descriptor: RawFd,
        remote_address: SocketAddr,
        client: Client,
        permit: impl Sized,
    ) {
        let identification =
            self.frontend.identify_caller(stream.remote_identity, remote_address.ip(), permit);
        let Some((caller, _permit)) = identification.await else { return };
        let caller = Arc::new(caller);
        let usage = get_caller_usage(remote_address.ip(), Role::from_identity(stream.remote_identity));
        let account = self.frontend.settings.memory.get_account(MemoryClass::NativeResponses);
        let (responses, writer) = create_counted_frame_queue(MAX_UNSENT_BYTES, account);
        let connection = CallerConnection {
            proxy: self.clone(),
            client,
            caller: caller.clone(),
            responses: Arc::new(ResponseQueue {
                caller,
                sender: responses,
                proxy: self,
                reads_tagged_messages: stream.remote_hello.reads_tagged_messages(),
            }),
            release: CallerRelease { wire_version: stream.remote_hello.wire_version, is_proxy: false },
            has_refused_command: false.into(),
            limited_permits: Semaphore::new(MAX_LIMITED_OPERATION_BYTES).into(),
        };
        let write = writer.write_paced_frames(
            stream.write_half,
            || connection.get_write_interval(),
            || read_tcp_info(descriptor).tcpi_bytes_acked,
            &usage.stalls,
        );
        // The set polls its future only after a wakeup.
        let mut revocation = FuturesUnordered::from_iter([connection.wait_until_revoked_and_idle()]);
        let Err(error) = tokio::select! {
                   biased;
                   result = write => result,
                   result = connection.read_requests(stream.reader) => result,
        _ = revocation.next() => Err(TransportError::Closed),
               };
        tracing::debug!("the connection with {remote_address} ended: {error}");
    }
}

impl CallerConnection {
    async fn read_requests(&self, mut reader: FrameReader) -> Result<Infallible, TransportError> {
        let mut reservation =
            self.proxy.frontend.settings.memory.get_account(MemoryClass::PartialFrames).reserve_bytes(0);
        loop {
            self.responses.sender.wait_for_capacity().await.map_err(|_| TransportError::Closed)?;
            if let Some(refused_id) = reader.wait_for_request(&mut reservation).await? {
                self.responses.force_response(&build_response(refused_id, Err(OVERLOADED)));
                continue;
            }
            let result = self.client.forward_operations(|forwarder| {
                let mut request_count = 0;
                while let Some((request, _)) = reader.take_message()? {
                    self.handle_request(forwarder, request);
                    request_count += 1;
                }
                Ok(request_count)
            });
            self.proxy.native_requests.inc_by(result.unwrap_or(Err(TransportError::Closed))?);
        }
    }

    /// Requests that arrive meanwhile are denied at once, so they do not prolong the wait.
    async fn wait_until_revoked_and_idle(&self) {
        wait_for_revocation_timeout(&self.caller).await;
        loop {
            let is_idle = Arc::strong_count(&self.responses) == 1;
            // This also lets the last response be written.
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
            if is_idle {
                return;
            }
        }
    }

    /// A caller without another request in progress never waits.
    fn get_write_interval(&self) -> Option<Duration> {
        // The runtime's timers round up by a millisecond.
        let interval_ms = load::get_max_delay_ms().checked_sub(1)?;
        (Arc::strong_count(&self.responses) > 1).then_some(Duration::from_millis(interval_ms.into()))
    }

    fn handle_request(&self, forwarder: &mut Forwarder, Request { id, timeout_ms, body }: Request) {
        let result = match body {
            RequestBody::Ping if !self.proxy.is_cluster_reachable.load(Ordering::Relaxed) => {
                Err(PROXY_REFUSAL)
            }
            RequestBody::Ping => Ok(Reply::Pong),
            RequestBody::GetMap { .. } => Ok(Reply::Proxy),
            RequestBody::Execute(encoded) if self.refuse_operation(&encoded) => Err(PROXY_REFUSAL),
            RequestBody::Execute(_) if !load::admit_request(RequestWeight::Native) => Err(OVERLOADED),
            RequestBody::Execute(encoded) => {
                match self.start_operation(forwarder, &encoded, id, timeout_ms) {
                    Ok(()) => return,
                    Err(rejection) => Err(rejection),
                }
            }
            _ => Err(Rejection::InvalidArgument("the request is for a node; this is a proxy".into())),
        };
        self.responses.force_response(&build_response(id, result));
    }

    /// Returns whether the caller must try its next proxy. Operator commands diagnose and end outages, so a proxy that
    /// no shard answers refuses only the first: the caller returns if its other proxies fail too.
    fn refuse_operation(&self, encoded: &EncodedOperation) -> bool {
        if self.proxy.is_ready() {
            self.has_refused_command.store(false, Ordering::Relaxed);
            return false;
        }
        let is_command = encoded
            .decode_operation()
            .is_ok_and(|operation| operation.get_proxy_routing() == ProxyRouting::Command);
        !is_command
            || self.proxy.is_draining.load(Ordering::Relaxed)
            || !self.has_refused_command.swap(true, Ordering::Relaxed)
    }

    fn start_operation(
        &self,
        forwarder: &mut Forwarder,
        encoded: &EncodedOperation,
        id: u64,
        timeout_ms: u32,
    ) -> Result<(), Rejection> {
        let mut operation =
            encoded.decode_operation().map_err(|error| Rejection::InvalidArgument(error.to_string()))?;
        let execution = self.caller.authorize_operation(&mut operation).map_err(convert_refusal)?;
        self.release
            .check_operation(operation.get_unbound(), || forwarder.find_epoch())
            .map_err(convert_refusal)?;
        let timeout = Duration::from_millis(MAX_TIMEOUT_MS.min(timeout_ms.into()));
        let options = Options::with_timeout(timeout - MAX_RESPONSE_MARGIN.min(timeout / 20));
        if execution == Execution::Direct {
            forwarder.start_operation(operation, options, id, self.responses.clone());
            return Ok(());
        }
        let size_bytes = LIMITED_TASK_BYTES + operation.estimate_memory().request_bytes;
        let permit =
            self.limited_permits.clone().try_acquire_many_owned(size_bytes as u32).map_err(|_| OVERLOADED)?;
        let (caller, client, responses) = (self.caller.clone(), self.client.clone(), self.responses.clone());
        tokio::spawn(async move {
            let (is_read, started_at) = (operation.is_read(), Instant::now());
            let label = OperationLabel::from_operation(&operation);
            let result = caller.execute_limited_operation(&client, operation, options).await;
            responses.send_result(
                id,
                is_read,
                &label,
                started_at.elapsed(),
                Reply::Executed(Box::new(result)),
            );
            drop(permit);
        });
        Ok(())
    }
}

fn convert_refusal(error: Error) -> Rejection {
    match error.code {
        ErrorCode::RetryLater => PROXY_REFUSAL,
        ErrorCode::InvalidArgument => Rejection::InvalidArgument(error.message),
        _ => Rejection::PermissionDenied(error.message),
    }
}

impl ReplySink for ResponseQueue {
    fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    fn send_reply(&self, service_time: Duration, request: ForwardedRequest, reply: Reply) {
        // The load keeps the threads from writing to one cache line.
        if !self.proxy.has_served_request.load(Ordering::Relaxed) && is_from_shard(&reply) {
            self.proxy.has_served_request.store(true, Ordering::Relaxed);
        }
        self.send_result(request.id, request.is_read, &request.label, service_time, reply);
    }
}

fn is_from_shard(reply: &Reply) -> bool {
    match reply {
        Reply::Executed(result) => matches!(**result, Ok(Output::Written(_) | Output::Page(_))),
        reply => matches!(reply, Reply::Record(_)),
    }
}

fn build_response(id: u64, result: Result<Reply, Rejection>) -> Response {
    Response { request_interval_ms: load::get_max_delay_ms(), ..Response::new(id, result) }
}
