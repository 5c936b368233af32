//! The sockets of one kind in a worker's event loop, and the order in which they are read.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::{FrameSocket, Poller, Received, SocketBuffers, SocketEvent, TransportError};

use crate::host::ProcessState;

pub(crate) struct Entry<T> {
    pub socket: FrameSocket,
    pub state: T,
    /// Whether the kernel may have bytes or an error for this socket.
    is_readable: bool,
    is_closed: bool,
    /// Whether the token is in [`SocketSet::readable_tokens`].
    is_queued: bool,
    /// This socket's part of [`SocketSet::queued_bytes`].
    counted_bytes: usize,
    /// Its part of [`SocketSet::spare_bytes`].
    spare_bytes: usize,
}

/// Any error closes only its socket. Tokens are never reused.
pub(crate) struct SocketSet<T> {
    process: Arc<ProcessState>,
    /// A socket with this many unwritten bytes is not read.
    max_queued_bytes: usize,
    pub entries: FxHashMap<u64, Box<Entry<T>>>,
    /// The unwritten bytes of all sockets, as of the latest event or write of each.
    pub queued_bytes: usize,
    /// The capacity that the sockets' buffers keep for later frames. A socket that would exceed the limit keeps none.
    spare_bytes: usize,
    pub max_spare_bytes: usize,
    readable_tokens: VecDeque<u64>,
    buffers: SocketBuffers,
}

impl<T> SocketSet<T> {
    pub fn new(process: Arc<ProcessState>, max_queued_bytes: usize) -> SocketSet<T> {
        SocketSet {
            process,
            max_queued_bytes,
            entries: FxHashMap::default(),
            queued_bytes: 0,
            spare_bytes: 0,
            max_spare_bytes: usize::MAX,
            readable_tokens: VecDeque::new(),
            buffers: SocketBuffers::default(),
        }
    }

    /// The socket starts as readable, because frames may have arrived with its handshake.
    pub fn add_socket(&mut self, poller: &Poller, token: u64, socket: FrameSocket, state: T) {
        let result = poller.add_socket(&socket, token);
        let entry = Entry {
            socket,
            state,
            is_readable: true,
            is_closed: false,
            is_queued: false,
            counted_bytes: 0,
            spare_bytes: 0,
        };
        self.entries.insert(token, Box::new(entry));
        self.update_entry(token, |_, _| Ok(result?));
    }

    pub fn handle_event(&mut self, event: SocketEvent) {
        self.update_entry(event.token, |entry, buffers| {
            entry.is_readable |= event.is_readable;
            entry.is_closed |= event.is_closed;
            if event.is_writable && entry.socket.is_write_blocked() {
                entry.socket.write_frames(buffers)?;
            }
            Ok(())
        });
    }

    /// Starts loading the entry, so that the cache misses of several overlap.
    pub fn prefetch_entry(&self, token: u64) {
        self.entries.get(&token).into_iter().for_each(|entry| zonemeta_memory::prefetch_value(&**entry));
    }

    pub fn has_readable_socket(&self) -> bool {
        !self.readable_tokens.is_empty()
    }

    pub fn count_readable_sockets(&self) -> usize {
        self.readable_tokens.len()
    }

    /// Reads once from the socket that has waited longest, and passes its token and entry to `take_frames`.
    pub fn read_next_socket(
        &mut self,
        take_frames: impl FnOnce(u64, &mut Entry<T>) -> Result<(), TransportError>,
    ) {
        let Some(token) = self.readable_tokens.pop_front() else { return };
        self.readable_tokens.front().into_iter().for_each(|&next_token| self.prefetch_entry(next_token));
        self.update_entry(token, |entry, buffers| {
            entry.is_queued = false;
            let received = entry.socket.receive_bytes(buffers);
            take_frames(token, entry)?;
            entry.is_readable = match received? {
                Received::Nothing => false,
                Received::Part => true,
                Received::All => entry.is_closed,
            };
            Ok(())
        });
    }

    pub fn write_frames(&mut self, token: u64) {
        self.update_entry(token, |entry, buffers| match entry.socket.is_write_blocked() {
            true => Ok(()),
            false => entry.socket.write_frames(buffers),
        });
    }

    /// Closes the sockets that have stalled in a frame, or for which `check_entry` fails.
    pub fn sweep_sockets(
        &mut self,
        now: MonotonicTime,
        mut check_entry: impl FnMut(&mut Entry<T>) -> Result<(), TransportError>,
    ) {
        // Idle sockets would otherwise keep all of the limit.
        let releases_buffers = self.spare_bytes > self.max_spare_bytes / 2;
        for token in self.entries.keys().copied().collect::<Vec<_>>() {
            self.update_entry(token, |entry, _| {
                if releases_buffers {
                    entry.socket.release_spare_bytes();
                }
                entry.socket.check_partial_frame(now)?;
                check_entry(entry)
            });
        }
    }

    pub fn close_longest_queue(&mut self) {
        if let Some((&token, _)) = self.entries.iter().max_by_key(|(_, entry)| entry.counted_bytes) {
            self.update_entry(token, |_, _| {
                Err(std::io::Error::other("too many responses are unread").into())
            });
        }
    }

    fn update_entry(
        &mut self,
        token: u64,
        update: impl FnOnce(&mut Entry<T>, &mut SocketBuffers) -> Result<(), TransportError>,
    ) {
        let Some(entry) = self.entries.get_mut(&token) else { return };
        self.spare_bytes -= entry.spare_bytes;
        if let Err(error) = update(entry, &mut self.buffers) {
            self.process.log_limiter.log_connection_error(entry.socket.describe_remote_address(), &error);
            self.queued_bytes -= entry.counted_bytes;
            self.entries.remove(&token);
            return;
        }
        if self.spare_bytes + entry.socket.count_spare_bytes() > self.max_spare_bytes {
            entry.socket.release_spare_bytes();
        }
        entry.spare_bytes = entry.socket.count_spare_bytes();
        self.spare_bytes += entry.spare_bytes;
        let queued_bytes = entry.socket.count_queued_bytes();
        self.queued_bytes =
            self.queued_bytes + queued_bytes - std::mem::replace(&mut entry.counted_bytes, queued_bytes);
        if entry.is_readable && !entry.is_queued && queued_bytes < self.max_queued_bytes {
            entry.is_queued = true;
            self.readable_tokens.push_back(token);
        }
    }
}
