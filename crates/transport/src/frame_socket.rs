//! A framed connection that never blocks, for an event loop.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use zonemeta_memory::{Reservation, prefetch_range};
use zonemeta_protocol::{Hello, MonotonicTime};

use crate::frame_buffer::{
    FrameBuffer, PARTIAL_FRAME_TIMEOUT, RETAINED_BUFFER_BYTES, compute_required_capacity,
};
use crate::tls_records::RecordLayer;
use crate::{Role, TransportError};

/// The most that one system call transfers.
const CHUNK_BYTES: usize = 64 << 10;
/// Covers a typical request or response.
const PREFETCHED_FRAME_BYTES: usize = 256;

/// Temporary storage that all sockets of a thread share, so that it stays in the processor's cache.
pub struct SocketBuffers {
    received: Box<[u8]>,
    encrypted: Vec<u8>,
}

impl Default for SocketBuffers {
    fn default() -> SocketBuffers {
        SocketBuffers { received: vec![0; CHUNK_BYTES].into(), encrypted: Vec::new() }
    }
}

/// A socket on which both sides have sent compatible [`Hello`]s. It is unusable after any error.
pub struct FrameSocket {
    /// With TLS, its `node_id`, if set, matches the remote certificate.
    pub remote_hello: Hello,
    pub remote_role: Role,
    socket: TcpStream,
    tls: Option<Box<RecordLayer>>,
    input: FrameBuffer,
    partial_frame_since: Option<MonotonicTime>,
    /// Queued frames, of which the first `written_bytes` are in the kernel or in `blocked_records`.
    output: Vec<u8>,
    written_bytes: usize,
    /// The ascending offsets in `output` at which a TLS record ends, if the next write reaches them.
    record_ends: Vec<usize>,
    /// TLS records that the kernel has not accepted.
    blocked_records: Vec<u8>,
    is_write_blocked: bool,
}

impl AsFd for FrameSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl FrameSocket {
    /// `socket` is non-blocking. `input` may hold bytes that followed the `Hello`.
    pub(crate) fn new(
        socket: TcpStream,
        tls: Option<Box<RecordLayer>>,
        input: FrameBuffer,
        remote_hello: Hello,
        remote_role: Role,
    ) -> FrameSocket {
        FrameSocket {
            remote_hello,
            remote_role,
            socket,
            tls,
            input,
            partial_frame_since: None,
            output: Vec::new(),
            written_bytes: 0,
            record_ends: Vec::new(),
            blocked_records: Vec::new(),
            is_write_blocked: false,
        }
    }

    pub fn describe_remote_address(&self) -> String {
        self.socket.peer_addr().map_or_else(|_| "a closed socket".into(), |address| address.to_string())
    }

    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.input.max_frame_bytes = max_frame_bytes;
    }

    /// See [`crate::DialOptions::user_timeout`].
    pub fn set_user_timeout(&self, user_timeout: Duration) -> io::Result<()> {
        crate::connection::set_user_timeout(&self.socket, user_timeout)
    }

    pub fn get_remote_address(&self) -> std::io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }

    /// Turns Nagle's algorithm on or off. It fails only for a broken socket, which the next write reports.
    pub fn set_coalescing(&self, is_coalescing: bool) {
        _ = self.socket.set_nodelay(!is_coalescing);
    }

    /// Once a delayed acknowledgement has timed out, Linux acknowledges the next request at once, in a packet of its own.
    /// This lets that acknowledgement wait for the response again. A failure only costs the packet.
    pub fn resume_delayed_acks(&self) {
        _ = rustix::net::sockopt::set_tcp_quickack(&self.socket, false);
    }

    /// Starts loading what queueing a frame uses. Thousands of connections exceed the processor's cache.
    #[inline]
    pub fn prefetch_output(&self) {
        prefetch_range(self.output.as_ptr_range().end.addr(), PREFETCHED_FRAME_BYTES);
    }

    /// Starts loading what [`FrameSocket::write_frames`] uses.
    #[inline]
    pub fn prefetch_write(&self) {
        prefetch_range(self.output.as_ptr().addr(), self.output.len().min(PREFETCHED_FRAME_BYTES));
        self.tls.as_deref().into_iter().for_each(RecordLayer::prefetch_sending_key);
    }

    /// Makes one system call. Returns how much of the kernel's buffer it took.
    pub fn receive_bytes(&mut self, buffers: &mut SocketBuffers) -> Result<Received, TransportError> {
        // The cache misses overlap the system call.
        prefetch_range(self.input.bytes.as_ptr().addr(), PREFETCHED_FRAME_BYTES);
        self.tls.as_deref().into_iter().for_each(RecordLayer::prefetch_receiving_key);
        let received = match self.socket.read(&mut buffers.received) {
            Ok(0) => return Err(TransportError::Closed),
            Ok(size_bytes) => &mut buffers.received[..size_bytes],
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Received::Nothing),
            Err(error) => return Err(error.into()),
        };
        let result = if received.len() == CHUNK_BYTES { Received::Part } else { Received::All };
        self.input.discard_consumed_bytes();
        match &mut self.tls {
            None => self.input.bytes.extend_from_slice(received),
            Some(tls) if tls.is_closed() => return Err(TransportError::Closed),
            Some(tls) => tls.decrypt_bytes(received, &mut self.input.bytes)?,
        }
        if self.input.skip_refused_bytes() {
            self.partial_frame_since = None;
        }
        Ok(result)
    }

    /// Call this once [`FrameSocket::take_frame`] has returned `None`. It sets `reservation` to cover an incomplete
    /// request. Without memory for that, it discards the request as it arrives, and returns its ID once.
    #[inline]
    pub fn reserve_partial_request(
        &mut self,
        reservation: &mut Reservation,
    ) -> Result<Option<u64>, TransportError> {
        self.input.reserve_partial_request(reservation)
    }

    /// Call this periodically, with the argument of [`FrameSocket::reserve_partial_request`]. While memory is short, it
    /// discards a request whose sender has stalled, and returns its ID.
    pub fn refuse_stalled_request(
        &mut self,
        reservation: &mut Reservation,
    ) -> Result<Option<u64>, TransportError> {
        self.input.refuse_stalled_request(reservation)
    }

    /// Returns what [`FrameSocket::release_spare_bytes`] frees.
    #[inline]
    pub fn count_spare_bytes(&self) -> usize {
        self.input.count_spare_bytes()
            + self.output.capacity().saturating_sub(compute_required_capacity(self.output.len()))
    }

    /// Frees the capacity that the buffers have kept from earlier frames.
    pub fn release_spare_bytes(&mut self) {
        self.input.release_spare_bytes();
        self.output.shrink_to(compute_required_capacity(self.output.len()));
    }

    /// Returns the payload of the next frame, or `None` if no complete frame is buffered.
    #[inline]
    pub fn take_frame(&mut self) -> Result<Option<&[u8]>, TransportError> {
        Ok(self.input.take_frame()?.inspect(|_| self.partial_frame_since = None))
    }

    /// Call this periodically. It frees the buffer of a large frame, and fails if a frame stays incomplete.
    pub fn check_partial_frame(&mut self, now: MonotonicTime) -> Result<(), TransportError> {
        self.input.discard_consumed_bytes();
        let timeout = PARTIAL_FRAME_TIMEOUT;
        if !self.input.is_empty() && now - *self.partial_frame_since.get_or_insert(now) >= timeout {
            return Err(TransportError::Timeout { stage: "receiving a frame", timeout });
        }
        Ok(())
    }

    /// `frames` is the output of [`crate::encode_frame`]. The caller bounds the queue.
    pub fn queue_frames(&mut self, frames: &[u8]) {
        self.output.extend_from_slice(frames);
    }

    /// Lets the remote end read the queued frames before later ones have arrived. It decrypts only whole TLS records.
    pub fn end_record(&mut self) {
        self.record_ends.push(self.output.len());
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.output.len() - self.written_bytes + self.blocked_records.len()
    }

    /// Whether the kernel's buffer filled during the last write. It then reports when the socket is writable.
    pub fn is_write_blocked(&self) -> bool {
        self.is_write_blocked
    }

    /// Writes until the queue is empty or the kernel's buffer is full.
    pub fn write_frames(&mut self, buffers: &mut SocketBuffers) -> Result<(), TransportError> {
        let accepted_bytes = write_available(&self.socket, &self.blocked_records)?;
        self.blocked_records.drain(..accepted_bytes);
        if let Some(tls) = &mut self.tls {
            let mut chunks = self.output[self.written_bytes..].chunks(CHUNK_BYTES);
            while let Some(chunk) = chunks.next().filter(|_| self.blocked_records.is_empty()) {
                buffers.encrypted.clear();
                let (mut start, chunk_end) = (self.written_bytes, self.written_bytes + chunk.len());
                for &end in self.record_ends.iter().chain([&chunk_end]) {
                    if start < end && end <= chunk_end {
                        tls.encrypt_bytes(&self.output[start..end], &mut buffers.encrypted)?;
                        start = end;
                    }
                }
                let accepted_bytes = write_available(&self.socket, &buffers.encrypted)?;
                self.blocked_records = buffers.encrypted[accepted_bytes..].to_vec();
                self.written_bytes += chunk.len();
            }
        } else {
            self.written_bytes += write_available(&self.socket, &self.output[self.written_bytes..])?;
        }
        self.record_ends.clear();
        self.is_write_blocked = self.count_queued_bytes() > 0;
        // Each byte is moved at most once on average, however slowly the remote end reads.
        if 2 * self.written_bytes >= self.output.len() {
            self.output.drain(..std::mem::take(&mut self.written_bytes));
            self.output.shrink_to(RETAINED_BUFFER_BYTES);
        }
        Ok(())
    }
}

/// How much of the kernel's receive buffer one read took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    Nothing,
    /// More may remain.
    Part,
    /// Only the end of the stream may remain.
    All,
}

/// Returns how many of `bytes` the kernel accepted.
fn write_available(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut accepted_bytes = 0;
    while accepted_bytes < bytes.len() {
        match socket.write(&bytes[accepted_bytes..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            result => accepted_bytes += result?,
        }
    }
    Ok(accepted_bytes)
}
