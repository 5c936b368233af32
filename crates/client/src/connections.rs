//! The sockets of a client, and the times of their writes.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::task::Waker;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{MonotonicTime, Now, Request};
use zonemeta_transport::SocketBuffers;

use crate::client_core::ClientCore;
use crate::connection::{Connection, ConnectionSettings};
use crate::effects::{ConnectionId, Disconnect};
use crate::ready_queue::ReadyQueue;

/// The effects of this many bytes of responses stay in the processor's cache.
pub(crate) const RESPONSE_BYTES_PER_PASS: usize = 8 << 10;

thread_local! {
    /// Shared by the clients of a thread, so that it stays in the processor's cache.
    static BUFFERS: RefCell<SocketBuffers> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Connections {
    /// See [`crate::Client::set_min_request_interval`].
    pub min_interval_ms: u8,
    connections: FxHashMap<ConnectionId, Box<Connection>>,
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
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match connection.queue_request(now.monotonic, request, is_concurrent, self.min_interval_ms) {
            Ok(write_time) => self.write_times.extend(write_time.map(|time| Reverse((time, id)))),
            Err(disconnect) => self.end_connection(now, core, id, disconnect),
        }
    }

    /// Passes responses and disconnects to `core`. Further ones wake `task_waker`. Returns whether the pass was full.
    pub fn poll_sockets(&mut self, now: Now, core: &mut ClientCore, task_waker: &Waker) -> bool {
        self.ready_queue.take_ids(task_waker, &mut self.ready_ids);
        let mut remaining_bytes = RESPONSE_BYTES_PER_PASS;
        while remaining_bytes > 0
            && let Some(id) = self.ready_ids.pop_front()
        {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let result = BUFFERS.with_borrow_mut(|buffers| {
                connection.poll_socket(now.monotonic, buffers, &mut remaining_bytes, |response| {
                    core.handle_response(now, id, response)
                })
            });
            result.unwrap_or_else(|disconnect| self.end_connection(now, core, id, disconnect));
        }
        if !self.ready_ids.is_empty() {
            task_waker.wake_by_ref();
        }
        remaining_bytes == 0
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

    fn end_connection(&mut self, now: Now, core: &mut ClientCore, id: ConnectionId, disconnect: Disconnect) {
        self.close_connection(id);
        core.handle_disconnect(now, id, disconnect);
    }
}
