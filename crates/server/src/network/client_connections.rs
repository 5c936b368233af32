//! One worker's connections from clients: requests to the inboxes, and responses back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use zonemeta_memory::{ChunkedReservation, MemoryClass, Reservation};
use zonemeta_node::{AdmissionFilter, ConnectionId, Input};
use zonemeta_protocol::{
    CallerRelease, MAX_CONGESTED_CLIENT_DELAY, MAX_DELAYED_BYTES, MonotonicTime, Rejection, Request,
    RequestBody, RequestHeader, Response, WIRE_VERSION, WritePacer, codec,
};
use zonemeta_transport::{FrameSocket, Poller, SocketEvent, TransportError, encode_frame};

use crate::host::Host;
use crate::monitoring::slow_log::CallerRegistration;
use crate::network::frame_batch::{RequestBatch, RequestOrigin, ResponseBatch, is_large_read};
use crate::network::handshakes::ClientPermit;
use crate::network::socket_set::{Entry, SocketSet};
use crate::threads::inbox::Inbox;

/// With this many unwritten bytes, a connection's requests are not read and its large replies are rejected.
const RESPONSE_QUEUE_BYTES: usize = 4 << 20;
/// With this many in all of a worker's connections, or half of what the pool allows, every blocked one has its large
/// replies rejected. With twice this constant, the longest queues are closed.
const WORKER_QUEUE_BYTES: usize = 32 << 20;
/// The workers' sockets together keep spare capacity up to the maximum of native responses divided by this.
const SPARE_BYTES_DIVISOR: usize = 4;
/// A commit takes several rounds on two nodes, so a round that follows the lower bound lasts about a millisecond. The
/// upper bound leaves the worker half of its time, however many connections overload it.
const READS_PER_ROUND: RangeInclusive<usize> = 32..=512;
/// Between those bounds a readable or due socket waits for this many rounds. A longer backlog forms in the worker.
const SOCKET_WAIT_ROUND_COUNT: usize = 8;
/// Many times what a round evaluates, so that the backlog of a few connections forms in the worker, which measures
/// its delay, and not in their sockets.
const MAX_REQUESTS_PER_ROUND: u64 = 8192;
/// About 50,000 small requests, once decoded. The worker queues or rejects them fairly.
const MAX_REQUEST_BYTES_PER_ROUND: usize = 16 << 20;
/// Delayed writes are due at multiples of this, so that they share wakeups.
const WRITE_GRID_NS: u64 = 1_000_000;
/// The time for which Linux lets an acknowledgement wait for data, less one kernel tick.
const DELAYED_ACK_TIMEOUT: Duration = Duration::from_millis(36);
pub(crate) const OVERLOADED: Rejection = Rejection::Overloaded { retry_after_ms: 50 };

struct ClientState {
    connection: ConnectionId,
    permit: ClientPermit,
    _registration: CallerRegistration,
    partial_request: Reservation,
    unanswered_count: usize,
    /// The first read since the last write.
    read_at: Option<MonotonicTime>,
    /// From the latest request.
    timeout_ms: u32,
    pacer: WritePacer,
    /// When the queued responses are due.
    write_at: Option<MonotonicTime>,
    /// Whether the socket uses Nagle's algorithm. It does from a relayed request until the network's congestion ends,
    /// because such a client shares few connections among requests that no window limits.
    is_coalescing: bool,
}

/// A connection's token is its [`ConnectionId`], whose remainder by the worker count is the index of its worker.
pub(crate) struct ClientConnections {
    sockets: SocketSet<ClientState>,
    /// Covers the unwritten bytes of `sockets`.
    response_memory: ChunkedReservation,
    next_token: u64,
    router: Router,
    /// Contains each `write_at` with its token, and superseded ones.
    write_deadlines: BinaryHeap<Reverse<(MonotonicTime, u64)>>,
}

/// Sorts one round's requests and responses by worker index.
struct Router {
    host: Arc<Host>,
    worker_index: usize,
    max_delay_ms: u8,
    admission_filters: Vec<Option<Arc<AdmissionFilter>>>,
    /// The decoded requests for this worker, and their memory.
    local_requests: Vec<Input>,
    local_request_bytes: usize,
    requests: Vec<RequestBatch>,
    responses: Vec<ResponseBatch>,
    request_count: u64,
    received_bytes: u64,
}

impl ClientConnections {
    pub fn new(host: Arc<Host>, worker_index: usize) -> ClientConnections {
        let account = host.process.settings.memory.get_account(MemoryClass::NativeResponses);
        let mut sockets = SocketSet::new(host.process.clone(), RESPONSE_QUEUE_BYTES);
        sockets.max_spare_bytes = account.get_max_bytes() / SPARE_BYTES_DIVISOR / host.inboxes.len();
        ClientConnections {
            sockets,
            response_memory: ChunkedReservation::new(account),
            next_token: worker_index as u64,
            router: Router {
                worker_index,
                max_delay_ms: 0,
                admission_filters: Vec::new(),
                local_requests: Vec::new(),
                local_request_bytes: 0,
                requests: host.inboxes.iter().map(|_| RequestBatch::default()).collect(),
                responses: host.inboxes.iter().map(|_| ResponseBatch::default()).collect(),
                request_count: 0,
                received_bytes: 0,
                host,
            },
            write_deadlines: BinaryHeap::new(),
        }
    }

    pub fn add_socket(&mut self, poller: &Poller, socket: FrameSocket, permit: ClientPermit) {
        let (pacer, memory) = (WritePacer::default(), &self.router.host.process.settings.memory);
        let state = ClientState {
            connection: ConnectionId(self.next_token),
            _registration: self.router.host.slow_log.register_caller(
                ConnectionId(self.next_token),
                &socket,
                &permit,
            ),
            permit,
            partial_request: memory.get_account(MemoryClass::PartialFrames).reserve_bytes(0),
            unanswered_count: 0,
            read_at: None,
            timeout_ms: 0,
            pacer,
            write_at: None,
            is_coalescing: false,
        };
        self.sockets.add_socket(poller, self.next_token, socket, state);
        self.next_token += self.router.host.inboxes.len() as u64;
    }

    pub fn handle_event(&mut self, event: SocketEvent) {
        self.sockets.handle_event(event);
    }

    pub fn has_readable_socket(&self) -> bool {
        self.sockets.has_readable_socket()
    }

    pub fn sweep_sockets(&mut self, now: MonotonicTime) {
        self.sockets.sweep_sockets(now, |Entry { socket, state, .. }| {
            if let Some(refused_id) = socket.refuse_stalled_request(&mut state.partial_request)? {
                state.unanswered_count += 1;
                self.router.reject_request(state.connection, refused_id, OVERLOADED);
            }
            Ok(())
        });
        self.response_memory.refresh_limit();
    }

    /// See [`Response::request_interval_ms`].
    pub fn set_max_delay(&mut self, max_delay_ms: u8) {
        self.router.max_delay_ms = max_delay_ms;
    }

    pub fn read_requests(&mut self, now: MonotonicTime) {
        if !self.sockets.has_readable_socket() {
            return;
        }
        let router = &mut self.router;
        router.admission_filters.extend(router.host.inboxes.iter().map(Inbox::get_admission_filter));
        let read_count = self.sockets.count_readable_sockets() / SOCKET_WAIT_ROUND_COUNT;
        for _ in 0..read_count.clamp(*READS_PER_ROUND.start(), *READS_PER_ROUND.end()) {
            self.sockets
                .read_next_socket(|token, client| router.route_requests(now, ConnectionId(token), client));
            if !self.sockets.has_readable_socket() || router.request_count >= MAX_REQUESTS_PER_ROUND {
                break;
            }
        }
        router.admission_filters.clear();
        router.submit_requests();
    }

    /// Decodes the requests that other workers have read.
    pub fn decode_batch(&mut self, batch: &RequestBatch) {
        for (&(origin, id), payload) in batch.iter_frames() {
            match codec::decode_message(payload) {
                Ok(request) => self.router.accept_request(origin, request, payload.len()),
                Err(error) => self.router.reject_request(
                    origin.connection,
                    id,
                    Rejection::InvalidArgument(error.to_string()),
                ),
            }
        }
    }

    /// Appends this round's requests to `inputs`.
    pub fn take_requests(&mut self, inputs: &mut Vec<Input>) {
        inputs.append(&mut self.router.local_requests);
        self.router.local_request_bytes = 0;
    }

    /// `connection` may belong to any worker.
    pub fn send_response(&mut self, connection: ConnectionId, response: &Response) {
        self.router.push_response(connection, response);
    }

    /// Passes this round's responses to their workers, and writes to the sockets that have been due longest.
    ///
    /// The writes are bounded like the reads. Otherwise a large confirmation keeps the worker from its peers, which then
    /// idle until their confirmations arrive together, and each node's burst causes the next.
    pub fn write_responses(&mut self, now: MonotonicTime) {
        for worker_index in 0..self.router.responses.len() {
            let mut batch = std::mem::take(&mut self.router.responses[worker_index]);
            if worker_index == self.router.worker_index {
                self.queue_batch(now, &batch);
                batch.clear();
            } else if !batch.is_empty() {
                self.router.host.inboxes[worker_index].push_responses(&mut batch);
            }
            self.router.responses[worker_index] = batch;
        }
        for _ in 0..*READS_PER_ROUND.start() + self.write_deadlines.len() / SOCKET_WAIT_ROUND_COUNT {
            if self.find_deadline().is_none_or(|deadline| deadline > now) {
                break;
            }
            let Reverse((_, token)) = self.write_deadlines.pop().expect("the heap has a deadline");
            if let Some(Reverse((_, next_token))) = self.write_deadlines.peek()
                && let Some(next_client) = self.sockets.entries.get(next_token)
            {
                next_client.socket.prefetch_write();
            }
            let client = self.sockets.entries.get_mut(&token).expect("a current deadline has a socket");
            client.state.write_at = None;
            if client.state.read_at.take().is_some_and(|read_at| now - read_at >= DELAYED_ACK_TIMEOUT) {
                client.socket.resume_delayed_acks();
            }
            self.sockets.write_frames(token);
        }
        while self.sockets.queued_bytes > 2 * WORKER_QUEUE_BYTES {
            self.sockets.close_longest_queue();
        }
        self.response_memory.set_usage(self.sockets.queued_bytes);
    }

    /// Returns when the next write is due.
    pub fn find_deadline(&mut self) -> Option<MonotonicTime> {
        loop {
            let &Reverse((deadline, token)) = self.write_deadlines.peek()?;
            if self.sockets.entries.get(&token).is_some_and(|client| client.state.write_at == Some(deadline))
            {
                return Some(deadline);
            }
            self.write_deadlines.pop();
        }
    }

    /// Responses for closed connections are dropped. Requests that were read before a queue filled still need
    /// answers, so small ones may exceed its capacity.
    pub fn queue_batch(&mut self, now: MonotonicTime, batch: &ResponseBatch) {
        let (metrics, max_delay_ms, mut sent_bytes) =
            (self.router.host.get_metrics(), self.router.max_delay_ms, 0);
        let max_queued_bytes = WORKER_QUEUE_BYTES.min(self.response_memory.get_limit_bytes() / 2);
        let iter_tokens = || batch.iter_frames().map(|(header, _)| header.connection.0);
        iter_tokens().for_each(|token| self.sockets.prefetch_entry(token));
        iter_tokens()
            .filter_map(|token| self.sockets.entries.get(&token))
            .for_each(|client| client.socket.prefetch_output());
        for (header, mut frame) in batch.iter_frames() {
            let Some(client) = self.sockets.entries.get_mut(&header.connection.0) else { continue };
            let Entry { socket, state, .. } = &mut **client;
            let mut rejection = Vec::new();
            let is_full = socket.count_queued_bytes() >= RESPONSE_QUEUE_BYTES
                || (socket.is_write_blocked() && self.sockets.queued_bytes >= max_queued_bytes);
            if let Some(id) = header.read_id.filter(|_| is_full) {
                metrics.count_rejections(&OVERLOADED, 1);
                encode_frame(&self.router.build_rejection(id, OVERLOADED), &mut rejection);
                frame = &rejection;
            }
            socket.queue_messages::<Response>(frame, |_| true);
            sent_bytes += frame.len() as u64;
            state.unanswered_count -= 1;
            let is_more_expected =
                state.unanswered_count > 0 && socket.count_queued_bytes() < MAX_DELAYED_BYTES;
            let deadline = now
                + state.pacer.compute_delay(
                    now,
                    header.delay_class,
                    max_delay_ms,
                    state.timeout_ms,
                    is_more_expected,
                );
            let deadline = MonotonicTime(deadline.0 - deadline.0 % WRITE_GRID_NS);
            if state.write_at.is_none_or(|write_at| deadline < write_at) {
                state.write_at = Some(deadline);
                self.write_deadlines.push(Reverse((deadline, header.connection.0)));
            }
        }
        if sent_bytes > 0 {
            metrics.client_sent_bytes.inc_by(sent_bytes);
        }
    }
}

impl Router {
    fn route_requests(
        &mut self,
        received_at: MonotonicTime,
        connection: ConnectionId,
        Entry { socket, state, .. }: &mut Entry<ClientState>,
    ) -> Result<(), TransportError> {
        let release = CallerRelease {
            wire_version: socket.remote_hello.wire_version,
            is_proxy: state.permit.is_outdated_proxy(),
        };
        let (origin, mut refused_count) =
            (RequestOrigin { connection, role: socket.remote_role, release, received_at }, 0);
        let needs_header = !matches!(self.admission_filters[..], [None]);
        let mut has_relay = false;
        while let Some(payload) = socket.take_frame()? {
            state.read_at.get_or_insert(received_at);
            self.request_count += 1;
            self.received_bytes += payload.len() as u64;
            state.unanswered_count += 1;
            if needs_header && let Some(header) = RequestHeader::parse(payload) {
                let worker_index = self.host.assignment.find_shard_worker(header.flow.shard_id);
                if self.admission_filters[worker_index]
                    .as_ref()
                    .is_some_and(|filter| !filter.take_credit(&header))
                {
                    let rejection = self.build_rejection(header.id, AdmissionFilter::REJECTION);
                    self.responses[self.worker_index].push_response(connection, &rejection);
                    refused_count += 1;
                    continue;
                } else if worker_index != self.worker_index {
                    state.timeout_ms = header.timeout_ms;
                    self.requests[worker_index].push_frame((origin, header.id), payload);
                    continue;
                }
            }
            let request: Request = codec::decode_message(payload)?;
            state.timeout_ms = request.timeout_ms;
            if let Some(audit) = &mut state.permit.audit {
                audit.record_request(received_at, &request.body);
            }
            has_relay |= matches!(request.body, RequestBody::Relay(..));
            match self.host.assignment.find_request_worker(&request.body) {
                index if index == self.worker_index => self.accept_request(origin, request, payload.len()),
                index => self.requests[index].push_frame((origin, request.id), payload),
            }
        }
        // The requests of other nodes direct repair and placement, so stalled clients must not displace them.
        if !state.permit.is_node()
            && let Some(refused_id) = socket.reserve_partial_request(&mut state.partial_request)?
        {
            state.unanswered_count += 1;
            self.reject_request(connection, refused_id, OVERLOADED);
        }
        let is_coalescing = (has_relay || state.is_coalescing)
            && Duration::from_millis(self.max_delay_ms.into()) >= MAX_CONGESTED_CLIENT_DELAY;
        if std::mem::replace(&mut state.is_coalescing, is_coalescing) != is_coalescing {
            socket.set_coalescing(is_coalescing);
        }
        if refused_count > 0 {
            self.host.get_metrics().count_rejections(&AdmissionFilter::REJECTION, refused_count);
        }
        Ok(())
    }

    #[inline]
    fn accept_request(&mut self, origin: RequestOrigin, request: Request, encoded_bytes: usize) {
        let RequestOrigin { connection, role, release, received_at } = origin;
        if let Err(error) = role.authorize_request(&request.body) {
            self.reject_request(connection, request.id, Rejection::PermissionDenied(error.message));
        } else if release.wire_version < WIRE_VERSION
            && let Err(error) = release
                .check_request(self.host.get_cluster_version(), &request.body, || self.host.find_epoch())
        {
            self.reject_request(connection, request.id, Rejection::InvalidArgument(error.message));
        } else if self.local_request_bytes >= MAX_REQUEST_BYTES_PER_ROUND {
            self.reject_request(connection, request.id, OVERLOADED);
        } else {
            let size_bytes = request.body.estimate_size_bytes(encoded_bytes);
            self.local_request_bytes += size_bytes + size_of::<Input>();
            self.local_requests.push(Input::Request { connection, request, size_bytes, received_at });
        }
    }

    fn submit_requests(&mut self) {
        let metrics = self.host.get_metrics();
        metrics.requests.inc_by(std::mem::take(&mut self.request_count));
        metrics.client_received_bytes.inc_by(std::mem::take(&mut self.received_bytes));
        for worker_index in 0..self.requests.len() {
            let mut batch = std::mem::take(&mut self.requests[worker_index]);
            if !batch.is_empty() {
                self.host.inboxes[worker_index].push_requests(&mut batch);
                for (&(origin, id), _) in batch.iter_frames() {
                    self.reject_request(origin.connection, id, OVERLOADED);
                }
                batch.clear();
            }
            self.requests[worker_index] = batch;
        }
    }

    fn build_rejection(&self, id: u64, rejection: Rejection) -> Response {
        Response { request_interval_ms: self.max_delay_ms, ..Response::new(id, Err(rejection)) }
    }

    fn reject_request(&mut self, connection: ConnectionId, id: u64, rejection: Rejection) {
        self.push_response(connection, &self.build_rejection(id, rejection));
    }

    fn push_response(&mut self, connection: ConnectionId, response: &Response) {
        let worker_index = (connection.0 % self.responses.len() as u64) as usize;
        if let Err(rejection) = &response.result {
            self.host.get_metrics().count_rejections(rejection, 1);
        } else if !self.host.inboxes[worker_index].has_response_capacity() && is_large_read(response) {
            return self.reject_request(connection, response.id, OVERLOADED);
        }
        self.responses[worker_index].push_response(connection, response);
    }
}
