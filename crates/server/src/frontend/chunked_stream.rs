//! Runs an HTTP connection and its requests in small steps, and lets all that one poll writes share a system call.
//!
//! By itself, the `h2` crate parses all received frames before it yields the first request. A backlog of parsed
//! requests exceeds the processor's cache, so each then costs several times as much, even if it is rejected. The crate
//! also flushes after every payload of 256 bytes or more, which is nearly every record.

use std::future::poll_fn;
use std::io::Result;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use zonemeta_transport::{ReadHalf, WriteHalf};

use super::connection_meter::ConnectionMeter;
use super::request_scanner::RequestScanner;

/// About 30 small requests.
const CHUNK_BYTES: usize = 4 << 10;
/// One poll reads enough for the backlog of a single connection to count as an overload.
const MAX_STEP_COUNT: usize = 256;
/// The connection encodes this many responses at a time, while they are in the cache.
const RESPONSES_PER_STEP: usize = 16;
const MAX_OUTPUT_BYTES: usize = 16 << 10;
/// hyper doubles the buffer of an HTTP/1 connection whenever a read fills it, and keeps it while the connection is idle.
const MAX_READ_BYTES: usize = (16 << 10) - 1;

type RequestFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Also the executor of the connection's HTTP/2 requests.
#[derive(Clone)]
pub(super) struct ChunkedStream(Arc<Mutex<StreamState>>);

struct StreamState {
    read_half: ReadHalf,
    write_half: WriteHalf,
    /// Of the current chunk.
    read_bytes: usize,
    scanner: RequestScanner,
    may_read: bool,
    /// Whether a read of the current step has found the socket empty, and whether a write has found it full.
    is_drained: bool,
    is_write_blocked: bool,
    /// Freed after each write, so that an idle connection has no buffer.
    output: Vec<u8>,
    needs_flush: bool,
    new_requests: Vec<RequestFuture>,
}

impl ChunkedStream {
    pub fn new(read_half: ReadHalf, write_half: WriteHalf) -> ChunkedStream {
        let state = StreamState {
            read_half,
            write_half,
            read_bytes: 0,
            scanner: RequestScanner::Preface(0),
            may_read: true,
            is_drained: false,
            is_write_blocked: false,
            output: Vec::new(),
            needs_flush: false,
            new_requests: Vec::new(),
        };
        ChunkedStream(Arc::new(Mutex::new(state)))
    }

    /// Runs `connection`, which does all I/O on a clone of this stream. Call [`ChunkedStream::flush_output`] afterwards.
    pub async fn run_connection<T>(
        &self,
        connection: impl Future<Output = T>,
        mut meter: ConnectionMeter,
    ) -> Result<T> {
        let (mut connection, mut requests) = (pin!(connection), FuturesUnordered::<RequestFuture>::new());
        let mut is_http2 = false;
        let run_steps = |context: &mut Context| {
            for step_number in 1.. {
                if is_http2 {
                    meter.start_step();
                }
                let has_more_responses = (0..RESPONSES_PER_STEP)
                    .all(|_| requests.poll_next_unpin(context) == Poll::Ready(Some(())));
                self.0.lock().unwrap().read_bytes = if has_more_responses { CHUNK_BYTES } else { 0 };
                let result = connection.as_mut().poll(context);
                let mut state = self.0.lock().unwrap();
                is_http2 = state.scanner.is_http2();
                let (could_read, is_write_blocked) =
                    (state.may_read, std::mem::take(&mut state.is_write_blocked));
                let is_drained = std::mem::take(&mut state.is_drained);
                let has_new_request = !state.new_requests.is_empty();
                // Each request holds a clone of this stream, so none may stay in its state.
                requests.extend(state.new_requests.drain(..));
                state.may_read = meter.finish_step(&mut state.scanner, is_write_blocked)?;
                let is_idle =
                    state.read_bytes < CHUNK_BYTES && !has_new_request && (could_read || !state.may_read);
                if result.is_ready() {
                    return result.map(Ok);
                } else if is_idle {
                    if is_drained {
                        meter.record_empty_socket();
                    }
                    break;
                }
                if step_number == MAX_STEP_COUNT {
                    context.waker().wake_by_ref();
                    break;
                }
            }
            ready!(self.0.lock().unwrap().poll_output(context))?;
            Poll::Pending
        };
        // `MAX_STEP_COUNT` replaces the runtime's limit, which would end a poll after 128 requests.
        tokio::task::unconstrained(poll_fn(run_steps)).await
    }

    /// See [`RequestScanner::set_request_active`].
    pub fn set_request_active(&self, is_active: bool) {
        self.0.lock().unwrap().scanner.set_request_active(is_active);
    }

    pub async fn flush_output(&self) -> Result<()> {
        poll_fn(|context| self.0.lock().unwrap().poll_output(context)).await
    }
}

impl StreamState {
    fn write_bytes(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        if self.output.len() + bytes.len() > MAX_OUTPUT_BYTES {
            ready!(self.poll_output(context))?;
        }
        self.needs_flush = true;
        if bytes.len() > MAX_OUTPUT_BYTES {
            return Pin::new(&mut self.write_half).poll_write(context, bytes);
        }
        self.output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_output(&mut self, context: &mut Context) -> Poll<Result<()>> {
        while !self.output.is_empty() {
            match ready!(Pin::new(&mut self.write_half).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(std::io::ErrorKind::WriteZero.into())),
                written_bytes => self.output = self.output.split_off(written_bytes),
            }
        }
        if self.needs_flush {
            ready!(Pin::new(&mut self.write_half).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for ChunkedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<Result<()>> {
        let mut state = self.0.lock().unwrap();
        state.scanner.start_read();
        if state.read_bytes >= CHUNK_BYTES || !state.may_read {
            // `run_connection` polls again, at once or when the socket accepts writes.
            return Poll::Pending;
        }
        let mut part = buffer.take(MAX_READ_BYTES);
        let result = Pin::new(&mut state.read_half).poll_read(context, &mut part);
        state.is_drained = result.is_pending();
        ready!(result)?;
        let size_bytes = part.filled().len();
        state.scanner.scan_bytes(part.filled());
        state.read_bytes += size_bytes;
        // SAFETY: `part` is the start of the unfilled bytes of `buffer`, and the read has filled this many.
        unsafe { buffer.assume_init(size_bytes) };
        buffer.advance(size_bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ChunkedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        let mut state = self.0.lock().unwrap();
        let result = state.write_bytes(context, bytes);
        state.is_write_blocked |= result.is_pending();
        result
    }

    /// `run_connection` flushes at the end of its poll.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<()>> {
        let mut state = self.0.lock().unwrap();
        ready!(state.poll_output(context))?;
        Pin::new(&mut state.write_half).poll_shutdown(context)
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for ChunkedStream {
    fn execute(&self, future: F) {
        self.0.lock().unwrap().new_requests.push(Box::pin(future));
    }
}
