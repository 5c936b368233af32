//! Splits a byte stream into messages.

use std::ops::Range;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;
use zonemeta_protocol::codec;

use crate::{FRAME_HEADER_BYTES, ReadHalf, TransportError};

const INITIAL_BUFFER_BYTES: usize = 4 << 10;
/// The buffer grows to this size for a busy connection, and beyond it only for one large frame.
const RETAINED_BUFFER_BYTES: usize = 128 << 10;
/// Covers a whole frame, so that a sender cannot hold the buffer by sending one byte at a time.
const PARTIAL_FRAME_TIMEOUT: Duration = Duration::from_secs(20);

/// The buffer doubles only after received bytes have filled it, whatever length a header announces.
pub struct FrameReader<R = ReadHalf> {
    source: R,
    max_frame_bytes: usize,
    buffer: Vec<u8>,
    consumed_bytes: usize,
    partial_frame_deadline: Option<Instant>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R, max_frame_bytes: usize) -> FrameReader<R> {
        let buffer = Vec::with_capacity(INITIAL_BUFFER_BYTES);
        FrameReader { source, max_frame_bytes, buffer, consumed_bytes: 0, partial_frame_deadline: None }
    }

    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Returns the next message, without a system call if it is already buffered. Cancel-safe.
    pub async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T, TransportError> {
        Ok(codec::decode(self.read_frame().await?)?)
    }

    /// Returns the payload of the next frame. Cancel-safe.
    pub async fn read_frame(&mut self) -> Result<&[u8], TransportError> {
        self.wait_for_frame().await?;
        Ok(self.take_frame()?.expect("a complete frame is buffered"))
    }

    /// Returns the next message and its encoded size, or `None` if no complete frame is buffered.
    pub fn take_message<T: DeserializeOwned>(&mut self) -> Result<Option<(T, usize)>, TransportError> {
        let Some(payload) = self.take_frame()? else { return Ok(None) };
        Ok(Some((codec::decode(payload)?, payload.len())))
    }

    /// Reads until at least one complete frame is buffered. Cancel-safe.
    pub async fn wait_for_frame(&mut self) -> Result<(), TransportError> {
        while self.find_payload()?.is_none() {
            self.prepare_buffer();
            let is_partial = !self.buffer.is_empty();
            let read = self.source.read_buf(&mut self.buffer);
            let read_bytes = if is_partial {
                let timeout = PARTIAL_FRAME_TIMEOUT;
                let deadline = *self.partial_frame_deadline.get_or_insert_with(|| Instant::now() + timeout);
                tokio::time::timeout_at(deadline, read)
                    .await
                    .map_err(|_| TransportError::Timeout { stage: "receiving a frame", timeout })??
            } else {
                read.await?
            };
            if read_bytes == 0 {
                return Err(TransportError::Closed);
            }
        }
        Ok(())
    }

    /// Returns the payload of the next frame, or `None` if no complete frame is buffered.
    pub fn take_frame(&mut self) -> Result<Option<&[u8]>, TransportError> {
        let Some(range) = self.find_payload()? else { return Ok(None) };
        self.consumed_bytes = range.end;
        self.partial_frame_deadline = None;
        Ok(Some(&self.buffer[range]))
    }

    fn find_payload(&self) -> Result<Option<Range<usize>>, TransportError> {
        let Some(header) = self.buffer[self.consumed_bytes..].first_chunk() else { return Ok(None) };
        let size_bytes = u32::from_le_bytes(*header) as usize;
        if size_bytes > self.max_frame_bytes {
            return Err(TransportError::FrameTooLarge { size_bytes, max_frame_bytes: self.max_frame_bytes });
        }
        let start = self.consumed_bytes + FRAME_HEADER_BYTES;
        Ok((start + size_bytes <= self.buffer.len()).then_some(start..start + size_bytes))
    }

    /// Discards consumed bytes and leaves spare capacity for a read.
    fn prepare_buffer(&mut self) {
        let capacity = self.buffer.capacity();
        let was_full = self.buffer.len() == capacity;
        self.buffer.drain(..std::mem::take(&mut self.consumed_bytes));
        if self.buffer.len() == capacity || (was_full && capacity < RETAINED_BUFFER_BYTES) {
            self.buffer.reserve_exact(2 * capacity - self.buffer.len());
        } else if self.buffer.len() < RETAINED_BUFFER_BYTES / 2 {
            self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }
}
