//! Accounts for an HTTP connection between the steps of its [`ChunkedStream`](super::chunked_stream::ChunkedStream): the
//! memory that no request's permit covers, and the time for which its requests have waited in the socket.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use zonemeta_http::{Connection, StreamReservation};
use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::read_monotonic_clock;

use super::pauses::find_pause_start;
use super::request_scanner::RequestScanner;

/// A buffer doubles as it grows.
const BUFFER_BYTES_PER_HEADER_BYTE: usize = 2;
/// A stream whose refusal or reset waits in the queue of the `h2` crate.
const QUEUED_STREAM_BYTES: usize = 1 << 10;
const MAX_QUEUED_STREAM_COUNT: usize = 8192;
/// The backlog of a pause is read within this time, even if the socket never becomes empty.
const MAX_BACKLOG_TIME: Duration = Duration::from_secs(1);

pub(super) struct ConnectionMeter {
    connection: Arc<Connection>,
    reservation: StreamReservation,
    /// The streams that have received frames since the socket stopped accepting writes.
    queued_stream_count: usize,
    stepped_at: MonotonicTime,
    /// When the socket was last empty.
    drained_at: MonotonicTime,
    /// When the connection began to read the backlog of a pause.
    resumed_at: Option<MonotonicTime>,
}

impl ConnectionMeter {
    pub fn new(connection: Arc<Connection>, opened_at: MonotonicTime) -> ConnectionMeter {
        ConnectionMeter {
            reservation: StreamReservation::new(connection.clone()),
            connection,
            queued_stream_count: 0,
            stepped_at: opened_at,
            drained_at: opened_at,
            resumed_at: None,
        }
    }

    /// For HTTP/2. Call before polling its requests.
    pub fn start_step(&mut self) {
        let now = read_monotonic_clock();
        self.stepped_at = now;
        if self.resumed_at.is_none_or(|time| now - time >= MAX_BACKLOG_TIME) {
            let backlog_start = find_pause_start(now).map(|time| time.max(self.drained_at));
            self.resumed_at = backlog_start.map(|_| now);
            self.connection.set_backlog_start(backlog_start);
        }
    }

    /// Call once the socket is empty, and all its requests have started.
    pub fn record_empty_socket(&mut self) {
        (self.drained_at, self.resumed_at) = (self.stepped_at, None);
    }

    /// Returns whether the connection may read. After an error it must be closed.
    pub fn finish_step(&mut self, scanner: &mut RequestScanner, is_write_blocked: bool) -> io::Result<bool> {
        let stream_count = self.queued_stream_count + scanner.take_stream_count();
        self.queued_stream_count = if is_write_blocked { stream_count } else { 0 };
        let header_bytes = BUFFER_BYTES_PER_HEADER_BYTE * scanner.count_header_bytes();
        let has_spare_memory = self
            .reservation
            .update_size(header_bytes, self.queued_stream_count * QUEUED_STREAM_BYTES)
            .map_err(|error| io::Error::other(error.message))?;
        Ok(!is_write_blocked || (has_spare_memory && stream_count < MAX_QUEUED_STREAM_COUNT))
    }
}
