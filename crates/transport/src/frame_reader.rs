//! Reads messages from an asynchronous byte stream.

use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;
use zonemeta_memory::Reservation;
use zonemeta_protocol::codec;

use crate::frame_buffer::{BUFFER_CHECK_INTERVAL, FrameBuffer, PARTIAL_FRAME_TIMEOUT, RETAINED_BUFFER_BYTES};
use crate::{ReadHalf, TransportError};

const INITIAL_BUFFER_BYTES: usize = 1 << 10;

/// The buffer doubles only after received bytes have filled it, whatever length a header announces.
pub struct FrameReader<R = ReadHalf> {
    source: R,
    pub(crate) buffer: FrameBuffer,
    partial_frame_deadline: Option<Instant>,
    /// When [`FrameReader::wait_for_request`] next checks the buffer.
    check_at: Option<Instant>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R, max_frame_bytes: usize) -> FrameReader<R> {
        FrameReader::with_buffer(source, FrameBuffer::new(max_frame_bytes))
    }

    pub(crate) fn with_buffer(source: R, buffer: FrameBuffer) -> FrameReader<R> {
        FrameReader { source, buffer, partial_frame_deadline: None, check_at: None }
    }

    /// Returns the next message, without a system call if it is already buffered. Cancel-safe.
    pub async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T, TransportError> {
        Ok(codec::decode_message(self.read_frame().await?)?)
    }

    /// Returns the payload of the next frame. Cancel-safe.
    pub async fn read_frame(&mut self) -> Result<&[u8], TransportError> {
        self.wait_for_frame().await?;
        Ok(self.take_frame()?.expect("a complete frame is buffered"))
    }

    /// Returns the next message and its encoded size, or `None` if no complete frame is buffered.
    pub fn take_message<T: DeserializeOwned>(&mut self) -> Result<Option<(T, usize)>, TransportError> {
        let Some(payload) = self.take_frame()? else { return Ok(None) };
        Ok(Some((codec::decode_message(payload)?, payload.len())))
    }

    /// Reads until at least one complete frame is buffered. Cancel-safe.
    pub async fn wait_for_frame(&mut self) -> Result<(), TransportError> {
        while self.buffer.find_payload()?.is_none() {
            self.receive_bytes().await?;
        }
        Ok(())
    }

    /// Like [`FrameReader::wait_for_frame`], with `reservation` for an incomplete request. Without memory for one, or
    /// if its sender stalls while memory is short, it returns the request's ID, and discards the request as it arrives.
    pub async fn wait_for_request(
        &mut self,
        reservation: &mut Reservation,
    ) -> Result<Option<u64>, TransportError> {
        while self.buffer.find_payload()?.is_none() {
            if let Some(refused_id) = self.buffer.reserve_partial_request(reservation)? {
                return Ok(Some(refused_id));
            }
            if reservation.get_size_bytes() == 0 && self.buffer.count_spare_bytes() == 0 {
                self.receive_bytes().await?;
                continue;
            }
            let check_at = *self.check_at.get_or_insert_with(|| Instant::now() + BUFFER_CHECK_INTERVAL);
            if let Ok(result) = tokio::time::timeout_at(check_at, self.receive_bytes()).await {
                result?;
                continue;
            }
            self.check_at = None;
            self.buffer.release_spare_bytes();
            if let Some(refused_id) = self.buffer.refuse_stalled_request(reservation)? {
                return Ok(Some(refused_id));
            }
        }
        Ok(None)
    }

    async fn receive_bytes(&mut self) -> Result<(), TransportError> {
        self.prepare_buffer();
        let is_partial = !self.buffer.is_empty();
        let read = self.source.read_buf(&mut self.buffer.bytes);
        let read_bytes = if is_partial {
            let timeout = PARTIAL_FRAME_TIMEOUT;
            let deadline = *self.partial_frame_deadline.get_or_insert_with(|| Instant::now() + timeout);
            tokio::time::timeout_at(deadline, read)
                .await
                .map_err(|_| TransportError::Timeout { stage: "receiving a frame", timeout })??
        } else {
            read.await?
        };
        if self.buffer.skip_refused_bytes() {
            self.partial_frame_deadline = None;
        }
        if read_bytes == 0 { Err(TransportError::Closed) } else { Ok(()) }
    }

    /// Returns the payload of the next frame, or `None` if no complete frame is buffered.
    pub fn take_frame(&mut self) -> Result<Option<&[u8]>, TransportError> {
        Ok(self.buffer.take_frame()?.inspect(|_| self.partial_frame_deadline = None))
    }

    /// Discards consumed bytes and leaves spare capacity for a read.
    fn prepare_buffer(&mut self) {
        let capacity = self.buffer.bytes.capacity();
        let was_full = self.buffer.bytes.len() == capacity;
        self.buffer.discard_consumed_bytes();
        let bytes = &mut self.buffer.bytes;
        if bytes.len() == capacity || (was_full && capacity < RETAINED_BUFFER_BYTES) {
            bytes.reserve_exact(INITIAL_BUFFER_BYTES.max(2 * capacity) - bytes.len());
        }
    }
}
