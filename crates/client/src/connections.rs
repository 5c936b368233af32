//! The sockets of a client, and the times of their writes.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::task::Waker;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{MonotonicTime, Now, Request, Response};
use zonemeta_transport::{SocketBuffers, prefetch_addresses};

use crate::client_core::ClientCore;
use crate::connection::{Connection, ConnectionSettings};
use crate::effects::{ConnectionId, Disconnect};
use crate::ready_queue::ReadyQueue;

/// The responses of one read stay in the processor's cache.
const MAX_DECODED_BYTES: usize = 16 << 10;

thread_local! {
    /// Shared by the clients of a thread, so that it stays in the processor's cache.
    static BUFFERS: RefCell<SocketBuffers> = RefCell::default();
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
}

impl Connections {
    pub fn open_connection(&mut self, id: ConnectionId, settings: ConnectionSettings) {
        self.connections.insert(id, Box::new(Connection::new(settings, self.ready_queue.create_waker(id))));
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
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

    pub fn write_due_requests(&mut self, now: Now, core: &mut ClientCore) {
        while self.get_write_time().is_some_and(|time| time <= now.monotonic) {
            let Reverse((_, id)) = self.write_times.pop().expect("a write is due");
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let result =
                BUFFERS.with_borrow_mut(|buffers| connection.write_due_requests(now.monotonic, buffers));
            result.unwrap_or_else(|disconnect| self.end_connection(now, core, id, disconnect));
        }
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
