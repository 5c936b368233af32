//! A queue of encoded frames, bounded in bytes, and the task that writes it to a socket.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use zonemeta_memory::{MemoryAccount, Reservation};
use zonemeta_protocol::codec;

use crate::frame_buffer::{BUFFER_CHECK_INTERVAL, IDLE_BUFFER_BYTES, RETAINED_BUFFER_BYTES};
use crate::{FRAME_HEADER_BYTES, StallHistory, TransportError};

/// The part of each queue that its account does not count, so that short queues write to no shared cache line.
const UNCOUNTED_BYTES: usize = 16 << 10;

/// The message was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the send queue is full")]
    Full,
    #[error("the connection is closed")]
    Closed,
}

struct QueueState {
    buffer: Vec<u8>,
    /// Bytes that the writer has taken from `buffer` and not yet written.
    taken_bytes: usize,
    reservation: Reservation,
    is_closed: bool,
}

struct Queue {
    capacity_bytes: usize,
    state: Mutex<QueueState>,
    frames_queued: Notify,
    space_freed: Notify,
}

/// Creates a queue that accepts a message while it holds less than `capacity_bytes`.
pub fn create_frame_queue(capacity_bytes: usize) -> (FrameSender, FrameWriter) {
    create_counted_frame_queue(capacity_bytes, &MemoryAccount::with_limit(usize::MAX))
}

/// Like [`create_frame_queue`], for one of several queues whose unwritten bytes share `account`.
///
/// From half of the account's limit on, the capacity of each is 16 KiB, so that a queue whose consumer keeps up still
/// takes a message of any size. At the limit, no queue takes a message above 16 KiB. From three eighths of the limit on,
/// the writer of a stalled queue fails, so that those restrictions do not last.
pub fn create_counted_frame_queue(
    capacity_bytes: usize,
    account: &MemoryAccount,
) -> (FrameSender, FrameWriter) {
    let state = QueueState {
        buffer: Vec::new(),
        taken_bytes: 0,
        reservation: account.reserve_bytes(0),
        is_closed: false,
    };
    let queue = Arc::new(Queue {
        capacity_bytes,
        state: Mutex::new(state),
        frames_queued: Notify::new(),
        space_freed: Notify::new(),
    });
    (FrameSender(queue.clone()), FrameWriter(queue))
}

/// Appends the header and the encoding of `message` to `buffer`.
pub fn encode_frame<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) {
    let header_start = buffer.len();
    let payload_start = header_start + FRAME_HEADER_BYTES;
    buffer.resize(payload_start, 0);
    codec::encode_message_into(message, buffer);
    let size_bytes = u32::try_from(buffer.len() - payload_start).expect("a message is smaller than 4 GiB");
    buffer[header_start..payload_start].copy_from_slice(&size_bytes.to_le_bytes());
}

/// Usable from any thread. Cloning is cheap.
#[derive(Clone)]
pub struct FrameSender(Arc<Queue>);

impl FrameSender {
    pub fn is_closed(&self) -> bool {
        self.0.state.lock().unwrap().is_closed
    }

    /// Queues `message` and returns the size of its frame. Never blocks.
    pub fn send_message<T: Serialize + ?Sized>(&self, message: &T) -> Result<usize, SendError> {
        self.append_frame(message, false)
    }

    /// Like [`FrameSender::send_message`], but ignores the capacity. The caller bounds these messages.
    pub fn force_message<T: Serialize + ?Sized>(&self, message: &T) -> Result<usize, SendError> {
        self.append_frame(message, true)
    }

    /// Waits until the queue is below its capacity.
    pub async fn wait_for_capacity(&self) -> Result<(), SendError> {
        loop {
            let space_freed = self.0.space_freed.notified();
            let result = self.0.check_capacity(&self.0.state.lock().unwrap(), false);
            match result {
                Err(SendError::Full) => space_freed.await,
                result => return result,
            }
        }
    }

    fn append_frame<T: Serialize + ?Sized>(&self, message: &T, is_forced: bool) -> Result<usize, SendError> {
        let mut state = self.0.state.lock().unwrap();
        self.0.check_capacity(&state, is_forced)?;
        let start = state.buffer.len();
        encode_frame(message, &mut state.buffer);
        let frame_bytes = state.buffer.len() - start;
        if !is_forced && frame_bytes > UNCOUNTED_BYTES && state.is_account_filled(8) {
            state.buffer.truncate(start);
            state.buffer.shrink_to(UNCOUNTED_BYTES);
            return Err(SendError::Full);
        }
        state.update_reservation();
        drop(state);
        if start == 0 {
            self.0.frames_queued.notify_one();
        }
        Ok(frame_bytes)
    }
}

impl QueueState {
    fn update_reservation(&mut self) {
        self.reservation.set_size((self.buffer.len() + self.taken_bytes).saturating_sub(UNCOUNTED_BYTES));
    }

    /// Whether the account's usage has reached `eighth_count` eighths of its limit.
    fn is_account_filled(&self, eighth_count: usize) -> bool {
        let account = self.reservation.get_account();
        account.get_used_bytes() >= account.get_limit_bytes().div_ceil(8) * eighth_count
    }
}

impl Queue {
    fn check_capacity(&self, state: &QueueState, is_forced: bool) -> Result<(), SendError> {
        let size_bytes = state.buffer.len() + state.taken_bytes;
        let is_full =
            size_bytes >= self.capacity_bytes || size_bytes >= UNCOUNTED_BYTES && state.is_account_filled(4);
        if state.is_closed {
            Err(SendError::Closed)
        } else if is_full && !is_forced {
            Err(SendError::Full)
        } else {
            Ok(())
        }
    }
}

/// The consumer of a queue. Dropping it closes the queue and discards its frames.
pub struct FrameWriter(Arc<Queue>);

impl FrameWriter {
    /// Writes until `sink` fails. Each write carries everything that was queued since the previous one.
    pub async fn write_frames(self, sink: impl AsyncWrite + Unpin) -> Result<Infallible, TransportError> {
        self.write_paced_frames(sink, || None, || 0, &StallHistory::default()).await
    }

    /// Like [`FrameWriter::write_frames`], and after each write waits for the result of `get_interval`.
    /// `count_delivered_bytes` returns the total that the remote host has acknowledged. A full socket accepts writes too
    /// rarely to show progress. All connections of one caller share `stalls`.
    pub async fn write_paced_frames(
        self,
        mut sink: impl AsyncWrite + Unpin,
        get_interval: impl Fn() -> Option<Duration>,
        count_delivered_bytes: impl Fn() -> u64,
        stalls: &StallHistory,
    ) -> Result<Infallible, TransportError> {
        let mut buffer = Vec::new();
        loop {
            self.take_frames(&mut buffer).await;
            self.write_buffer(&mut sink, &buffer, &count_delivered_bytes, stalls).await?;
            buffer.clear();
            buffer.shrink_to(RETAINED_BUFFER_BYTES);
            if let Some(interval) = get_interval() {
                tokio::time::sleep(interval).await;
            }
        }
    }

    /// Waits for frames, and swaps them into `buffer`, which is empty. An idle queue frees both buffers.
    async fn take_frames(&self, buffer: &mut Vec<u8>) {
        while buffer.is_empty() {
            let queued = self.0.frames_queued.notified();
            if buffer.capacity().max(self.0.state.lock().unwrap().buffer.capacity()) <= IDLE_BUFFER_BYTES {
                queued.await;
            } else if tokio::time::timeout(BUFFER_CHECK_INTERVAL, queued).await.is_err() {
                buffer.shrink_to_fit();
                self.0.state.lock().unwrap().buffer.shrink_to_fit();
                continue;
            }
            let mut state = self.0.state.lock().unwrap();
            std::mem::swap(&mut state.buffer, buffer);
            state.taken_bytes += buffer.len();
        }
    }

    async fn write_buffer(
        &self,
        sink: &mut (impl AsyncWrite + Unpin),
        buffer: &[u8],
        count_delivered_bytes: impl Fn() -> u64,
        stalls: &StallHistory,
    ) -> io::Result<()> {
        let mut write = pin!(async {
            sink.write_all(buffer).await?;
            sink.flush().await
        });
        if let Poll::Ready(result) = poll_fn(|context| Poll::Ready(write.as_mut().poll(context))).await {
            return result.map(|()| self.release_bytes(buffer.len()));
        }
        let mut delivered_bytes = count_delivered_bytes();
        loop {
            let stall_limit = stalls.get_limit();
            if let Ok(result) = tokio::time::timeout(stall_limit.timeout, &mut write).await {
                break result?;
            }
            let previous_bytes = std::mem::replace(&mut delivered_bytes, count_delivered_bytes());
            if delivered_bytes < previous_bytes + stall_limit.min_progress_bytes
                && let state = self.0.state.lock().unwrap()
                && state.reservation.get_size_bytes() > 0
                && state.is_account_filled(3)
            {
                stalls.record_stall();
                return Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    "the remote process has stopped reading",
                ));
            }
        }
        self.release_bytes(buffer.len());
        Ok(())
    }

    fn release_bytes(&self, size_bytes: usize) {
        let mut state = self.0.state.lock().unwrap();
        state.taken_bytes -= size_bytes;
        state.update_reservation();
        drop(state);
        self.0.space_freed.notify_waiters();
    }
}

impl Drop for FrameWriter {
    fn drop(&mut self) {
        let mut state = self.0.state.lock().unwrap();
        (state.buffer, state.taken_bytes, state.is_closed) = (Vec::new(), 0, true);
        state.update_reservation();
        drop(state);
        self.0.space_freed.notify_waiters();
    }
}
