//! Serves the native protocol: a caller sends whole operations, and needs neither the map nor the catalog.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use zonemeta_client::{Client, Completion, Options};
use zonemeta_http::MAX_TIMEOUT_MS;
use zonemeta_protocol::{Hello, Operation, Rejection, Reply, Request, RequestBody, Response};
use zonemeta_transport::{FrameReader, FrameSender, Role, TransportError, accept, create_frame_queue};

use super::Proxy;
use crate::frontend::Monitored;
use crate::network::listener::AcceptedSocket;

/// Beyond it, the connection's requests stay unread, and the results of its reads are refused.
const MAX_UNSENT_BYTES: usize = 4 << 20;
/// An operation ends this long before its caller's timeout, so that the caller receives its error.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(50);
/// Sends the caller to its next proxy.
const REFUSAL: Rejection = Rejection::Overloaded { retry_after_ms: 1 };

struct PendingRequest {
    id: u64,
    received_at: Instant,
    is_read: bool,
}

struct CallerConnection {
    proxy: Arc<Proxy>,
    client: Client,
    role: Role,
    responses: FrameSender,
    /// The client's `max_outstanding_bytes` bounds these, and with them `completions`. Only one task takes the lock.
    pending: Mutex<SlotMap<DefaultKey, PendingRequest>>,
    completions: UnboundedSender<Completion>,
}

impl Proxy {
    pub(super) async fn serve_connection(self: Arc<Self>, socket: AcceptedSocket, client: Client) {
        let (frontend, remote_address) = (self.frontend.clone(), socket.remote_address);
        let hello = Hello::new(None, None);
        let admission =
            frontend.admit_connection(socket, |socket| accept(socket, &hello, frontend.get_tls()));
        let Some((stream, _permit)) = admission.await else { return };
        let (responses, writer) = create_frame_queue(MAX_UNSENT_BYTES);
        let (completions, receiver) = unbounded_channel();
        let (role, pending) = (stream.remote_role, Mutex::default());
        let connection = CallerConnection { proxy: self, client, role, responses, pending, completions };
        let Err(error) = tokio::select! {
            biased;
            result = connection.send_results(receiver) => result,
            result = writer.write_frames(stream.write_half) => result,
            result = connection.read_requests(stream.reader) => result,
        };
        tracing::debug!("the connection with {remote_address} ended: {error}");
    }
}

impl CallerConnection {
    async fn read_requests(&self, mut reader: FrameReader) -> Result<Infallible, TransportError> {
        loop {
            self.responses.wait_for_capacity().await.map_err(|_| TransportError::Closed)?;
            reader.wait_for_frame().await?;
            let (received_at, mut request_count) = (Instant::now(), 0);
            while let Some((request, _)) = reader.take_message()? {
                self.handle_request(request, received_at);
                request_count += 1;
            }
            self.proxy.native_requests.inc_by(request_count);
        }
    }

    fn handle_request(&self, Request { id, timeout_ms, body }: Request, received_at: Instant) {
        let result = match body {
            RequestBody::Ping => Ok(Reply::Pong),
            RequestBody::GetMap { .. } => Ok(Reply::Proxy),
            RequestBody::Execute(_) if !self.proxy.is_ready() => Err(REFUSAL),
            RequestBody::Execute(encoded) => match encoded.decode_operation() {
                Ok(operation) => match self.role.authorize_operation(&operation) {
                    Ok(()) => return self.submit_operation(operation, id, timeout_ms, received_at),
                    Err(error) => Err(Rejection::PermissionDenied(error.message)),
                },
                Err(error) => Err(Rejection::InvalidArgument(error.to_string())),
            },
            _ => Err(Rejection::InvalidArgument("the request is for a node; this is a proxy".into())),
        };
        _ = self.responses.force_message(&Response::new(id, result));
    }

    fn submit_operation(&self, operation: Operation, id: u64, timeout_ms: u32, received_at: Instant) {
        let timeout = Duration::from_millis(MAX_TIMEOUT_MS.min(timeout_ms.into()));
        let options = Options::with_timeout(timeout - MAX_RESPONSE_MARGIN.min(timeout / 20));
        let pending = PendingRequest { id, received_at, is_read: operation.is_read() };
        let tag = self.pending.lock().unwrap().insert(pending).data().as_ffi();
        self.client.submit(operation, options, tag, &self.completions);
    }

    async fn send_results(
        &self,
        mut receiver: UnboundedReceiver<Completion>,
    ) -> Result<Infallible, TransportError> {
        let mut batch = Vec::new();
        loop {
            receiver.recv_many(&mut batch, usize::MAX).await;
            batch.drain(..).for_each(|completion| self.send_result(completion));
        }
    }

    fn send_result(&self, completion: Completion) {
        let pending = self.pending.lock().unwrap().remove(KeyData::from_ffi(completion.tag).into());
        let PendingRequest { id, received_at, is_read } = pending.expect("an operation completes once");
        let mut response = Response::new(id, Ok(Reply::Executed(Box::new(completion.result))));
        response.service_time_ms =
            (completion.completed_at - received_at).as_millis().try_into().unwrap_or(u16::MAX);
        if self.responses.send_message(&response).is_err() {
            if is_read {
                response.result = Err(REFUSAL);
            }
            _ = self.responses.force_message(&response);
        }
    }
}
