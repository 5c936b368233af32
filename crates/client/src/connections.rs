//! The sockets of a client, and the times of their writes.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::task::Waker;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{MonotonicTime, Now, Request, Response};
use zonemeta_transport::{
    DatagramInbox, DatagramOutbox, SocketBuffers, find_receiver_token, prefetch_addresses,
};

use crate::client_core::ClientCore;
use crate::connection::{Connection, ConnectionSettings};
use crate::datagram_policy::compute_fallback_timeout;
use crate::datagram_socket::DatagramSocket;
use crate::effects::{ConnectionId, Disconnect};
use crate::ready_queue::ReadyQueue;

/// The responses of one read stay in the processor's cache.
const MAX_DECODED_BYTES: usize = 16 << 10;

thread_local! {
    /// Shared by the clients of a thread, so that it stays in the processor's cache.
    static BUFFERS: RefCell<SocketBuffers> = RefCell::default();
    static OUTBOX: RefCell<DatagramOutbox> = RefCell::default();
    static INBOX: RefCell<DatagramInbox> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Connections {
    /// See [`crate::Client::set_min_request_interval`].
    pub min_interval_ms: u8,
    connections: FxHashMap<ConnectionId, Box<Connection>>,
    /// The version of the latest map whose host names have been passed to the resolver.
    prefetched_version: Option<u64>,
    ready_queue: ReadyQueue,
    ready_ids: VecDeque<ConnectionId>,
    /// May include times that have been replaced by earlier ones.
    write_times: BinaryHeap<Reverse<(MonotonicTime, ConnectionId)>>,
    /// At most one start of a silence for each connection. It may be earlier than the connection's.
    silences: BinaryHeap<Reverse<(MonotonicTime, ConnectionId)>>,
    /// Whether a datagram has returned since the latest timeout. A new connection then needs no probe.
    do_datagrams_pass: bool,
    avoids_datagrams_until: MonotonicTime,
    /// Opened for the first node that offers datagrams, in its address family.
    datagram_socket: Option<DatagramSocket>,
}

impl Connections {
    pub fn open_connection(&mut self, id: ConnectionId, settings: ConnectionSettings) {
        self.connections.insert(id, Box::new(Connection::new(settings, self.ready_queue.create_waker(id))));
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    /// See [`crate::Effect::ChangeAddress`].
    pub fn change_address(&mut self, now: Now, core: &mut ClientCore, id: ConnectionId, is_dial_only: bool) {
        if let Some(connection) = self.connections.get(&id)
            && (!is_dial_only || connection.is_dialing())
            && connection.demote_address()
        {
            self.end_connection(now, core, id, Disconnect::Lost);
        }
    }

    /// See [`Connection::queue_request`] for `is_concurrent`.
    pub fn send_request(
        &mut self,
        now: Now,
        core: &mut ClientCore,
        id: ConnectionId,
        request: &Request,
        is_concurrent: bool,
    ) {
        self.prefetch_node_addresses(core);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.set_coalescing(core.should_coalesce_packets());
        match connection.queue_request(now.monotonic, request, is_concurrent, self.min_interval_ms) {
            Ok(write_time) => self.write_times.extend(write_time.map(|time| Reverse((time, id)))),
            Err(disconnect) => self.end_connection(now, core, id, disconnect),
        }
    }

    /// A failover dials new nodes, and the lost zone may have held the first name server.
    fn prefetch_node_addresses(&mut self, core: &ClientCore) {
        if let Some(map) = core.get_map()
            && self.prefetched_version.replace(map.version) != Some(map.version)
        {
            tokio::spawn(prefetch_addresses(map.nodes.iter().map(|node| node.address.clone()).collect()));
        }
    }

    /// Reads from the socket that has been ready longest into `responses`. Further events wake `task_waker`.
    pub fn poll_next_socket(
        &mut self,
        now: Now,
        task_waker: &Waker,
        responses: &mut Vec<Response>,
    ) -> Option<(ConnectionId, Result<(), Disconnect>)> {
        if self.ready_ids.is_empty() {
            self.ready_queue.take_ids(task_waker, &mut self.ready_ids);
        }
        let id = self.ready_ids.pop_front()?;
        let Some(connection) = self.connections.get_mut(&id) else { return Some((id, Ok(()))) };
        let result = BUFFERS.with_borrow_mut(|buffers| {
            connection.poll_socket(now.monotonic, buffers, &mut { MAX_DECODED_BYTES }, |response| {
                responses.push(response)
            })
        });
        Some((id, result))
    }

    pub fn get_write_time(&self) -> Option<MonotonicTime> {
        self.write_times.peek().map(|&Reverse((time, _))| time)
    }

    /// For requests that bypass the client's window, which is the only congestion control of datagrams.
    pub fn avoid_datagrams(&mut self, until: MonotonicTime) {
        self.avoids_datagrams_until = self.avoids_datagrams_until.max(until);
    }

    /// Reads one batch of datagrams. Returns false if none has arrived, and the next then wakes `task_waker`.
    pub fn receive_datagrams(
        &mut self,
        now: Now,
        task_waker: &Waker,
        responses: &mut Vec<(ConnectionId, Result<Response, Disconnect>)>,
    ) -> bool {
        let Some(socket) = &self.datagram_socket else { return false };
        let mut receive_datagram = |source: SocketAddr, datagram: &mut [u8], buffers: &mut SocketBuffers| {
            let id = ConnectionId(find_receiver_token(datagram)?);
            let handle_response = |response| responses.push((id, Ok(response)));
            let connection = self.connections.get_mut(&id)?;
            let result =
                connection.receive_datagram(now.monotonic, source, datagram, buffers, handle_response);
            self.do_datagrams_pass = self.do_datagrams_pass || connection.is_path_verified();
            result.err().map(|disconnect| responses.push((id, Err(disconnect))))
        };
        INBOX.with_borrow_mut(|inbox| {
            let has_batch = socket.receive_datagrams(task_waker, inbox);
            for (source, datagram) in inbox.iter_datagrams().take_while(|_| has_batch) {
                BUFFERS.with_borrow_mut(|buffers| receive_datagram(source, datagram, buffers));
            }
            has_batch
        })
    }

    /// `operation_count` estimates how many responses are due.
    pub fn write_due_requests(&mut self, now: Now, core: &mut ClientCore, operation_count: usize) {
        let mut outbox = OUTBOX.take();
        while self.get_write_time().is_some_and(|time| time <= now.monotonic) {
            let Reverse((_, id)) = self.write_times.pop().expect("a write is due");
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let has_socket = connection
                .find_datagram_ip()
                .filter(|_| now.monotonic >= self.avoids_datagrams_until)
                .is_some_and(|ip| {
                    let socket = &mut self.datagram_socket;
                    if socket.is_none() {
                        *socket = DatagramSocket::open(ip).ok();
                    }
                    socket.as_ref().is_some_and(|socket| socket.is_usable(ip, operation_count))
                });
            if self.do_datagrams_pass {
                connection.skip_probe();
            }
            let result = BUFFERS.with_borrow_mut(|buffers| {
                connection.write_due_requests(now.monotonic, buffers, has_socket.then_some(&mut outbox))
            });
            if let Some(time) = connection.get_silence_start()
                && !std::mem::replace(&mut connection.has_fallback_timer, true)
            {
                self.silences.push(Reverse((time, id)));
            }
            result.unwrap_or_else(|disconnect| self.end_connection(now, core, id, disconnect));
        }
        let refused_tokens = self.datagram_socket.as_ref().map(|socket| socket.send_datagrams(&mut outbox));
        OUTBOX.set(outbox);
        refused_tokens.into_iter().flatten().for_each(|token| self.fall_back(now, core, ConnectionId(token)));
    }

    pub fn get_fallback_time(&self, core: &ClientCore) -> Option<MonotonicTime> {
        self.silences
            .peek()
            .map(|&Reverse((start, _))| start + compute_fallback_timeout(core.get_mean_latency()))
    }

    /// Also removes the outdated timers before the next fallback, so that they cause no wakeup.
    pub fn run_fallback_timers(&mut self, now: Now, core: &mut ClientCore) {
        let timeout = compute_fallback_timeout(core.get_mean_latency());
        while let Some(&Reverse((timer_start, id))) = self.silences.peek() {
            let connection = self.connections.get_mut(&id);
            let start = connection.as_ref().and_then(|connection| connection.get_silence_start());
            if start == Some(timer_start) && now.monotonic < timer_start + timeout {
                return;
            }
            self.silences.pop();
            match start {
                Some(start) if now.monotonic < start + timeout => self.silences.push(Reverse((start, id))),
                _ => {
                    connection.into_iter().for_each(|connection| connection.has_fallback_timer = false);
                    if start.is_some() {
                        self.do_datagrams_pass = false;
                        self.fall_back(now, core, id);
                    }
                }
            }
        }
    }

    fn fall_back(&mut self, now: Now, core: &mut ClientCore, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let result = BUFFERS.with_borrow_mut(|buffers| connection.fall_back(now.monotonic, buffers));
        result.unwrap_or_else(|disconnect| self.end_connection(now, core, id, disconnect));
    }

    pub fn end_connection(
        &mut self,
        now: Now,
        core: &mut ClientCore,
        id: ConnectionId,
        disconnect: Disconnect,
    ) {
        self.close_connection(id);
        core.handle_disconnect(now, id, disconnect);
    }
}
