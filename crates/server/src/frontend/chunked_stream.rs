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

/// About 30 small requests.
const CHUNK_BYTES: usize = 4 << 10;
/// One poll reads enough for the backlog of a single connection to count as an overload.
const MAX_STEP_COUNT: usize = 256;
/// The connection encodes this many responses at a time, while they are in the cache.
const RESPONSES_PER_STEP: usize = 16;
const MAX_OUTPUT_BYTES: usize = 16 << 10;

type RequestFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Also the executor of the connection's HTTP/2 requests.
#[derive(Clone)]
pub(super) struct ChunkedStream(Arc<Mutex<StreamState>>);

struct StreamState {
    read_half: ReadHalf,
    write_half: WriteHalf,
    /// Of the current chunk.
    read_bytes: usize,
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
            output: Vec::new(),
            needs_flush: false,
            new_requests: Vec::new(),
        };
        ChunkedStream(Arc::new(Mutex::new(state)))
    }

    /// Runs `connection`, which does all I/O on a clone of this stream. Call [`ChunkedStream::flush_output`] afterwards.
    pub async fn run_connection<T>(&self, connection: impl Future<Output = T>) -> Result<T> {
        let (mut connection, mut requests) = (pin!(connection), FuturesUnordered::<RequestFuture>::new());
        let run_steps = |context: &mut Context| {
            for step_number in 1.. {
                let has_more_responses = (0..RESPONSES_PER_STEP)
                    .all(|_| requests.poll_next_unpin(context) == Poll::Ready(Some(())));
                self.0.lock().unwrap().read_bytes = if has_more_responses { CHUNK_BYTES } else { 0 };
                let result = connection.as_mut().poll(context);
                let mut state = self.0.lock().unwrap();
                let is_idle = state.read_bytes < CHUNK_BYTES && state.new_requests.is_empty();
                // Each request holds a clone of this stream, so none may stay in its state.
                requests.extend(state.new_requests.drain(..));
                if result.is_ready() {
                    return result.map(Ok);
                } else if is_idle {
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

    pub async fn flush_output(&self) -> Result<()> {
        poll_fn(|context| self.0.lock().unwrap().poll_output(context)).await
    }
}

impl StreamState {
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
        let (mut state, start) = (self.0.lock().unwrap(), buffer.filled().len());
        if state.read_bytes >= CHUNK_BYTES {
            // `run_connection` polls again.
            return Poll::Pending;
        }
        ready!(Pin::new(&mut state.read_half).poll_read(context, buffer))?;
        state.read_bytes += buffer.filled().len() - start;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ChunkedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        let mut state = self.0.lock().unwrap();
        if state.output.len() + bytes.len() > MAX_OUTPUT_BYTES {
            ready!(state.poll_output(context))?;
        }
        state.needs_flush = true;
        if bytes.len() > MAX_OUTPUT_BYTES {
            return Pin::new(&mut state.write_half).poll_write(context, bytes);
        }
        state.output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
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
