//! Splits received bytes into frames.

use std::io;
use std::ops::Range;
use std::time::Duration;

use zonemeta_memory::Reservation;
use zonemeta_protocol::parse_request_id;

use crate::{FRAME_HEADER_BYTES, TransportError};

/// A buffer grows beyond this size only for one large frame.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 128 << 10;
/// Covers a whole frame, so that a sender cannot hold the buffer by sending one byte at a time.
pub(crate) const PARTIAL_FRAME_TIMEOUT: Duration = Duration::from_secs(20);
/// The start of a request needs no reservation, so stalled large requests cannot block ordinary ones.
const UNRESERVED_BYTES: usize = 16 << 10;

pub(crate) struct FrameBuffer {
    pub max_frame_bytes: usize,
    pub bytes: Vec<u8>,
    consumed_bytes: usize,
    /// The rest of a refused request, which has not arrived yet. `bytes` is empty until it has.
    skipped_bytes: usize,
}

impl FrameBuffer {
    pub fn new(max_frame_bytes: usize) -> FrameBuffer {
        FrameBuffer { max_frame_bytes, bytes: Vec::new(), consumed_bytes: 0, skipped_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.consumed_bytes == self.bytes.len() && self.skipped_bytes == 0
    }

    /// Returns the payload of the next frame, or `None` if no complete frame is buffered.
    #[inline]
    pub fn take_frame(&mut self) -> Result<Option<&[u8]>, TransportError> {
        let Some(range) = self.find_payload()? else { return Ok(None) };
        self.consumed_bytes = range.end;
        Ok(Some(&self.bytes[range]))
    }

    #[inline]
    pub fn find_payload(&self) -> Result<Option<Range<usize>>, TransportError> {
        let Some(header) = self.bytes[self.consumed_bytes..].first_chunk() else { return Ok(None) };
        let size_bytes = u32::from_le_bytes(*header) as usize;
        if size_bytes > self.max_frame_bytes {
            return Err(TransportError::FrameTooLarge { size_bytes, max_frame_bytes: self.max_frame_bytes });
        }
        let start = self.consumed_bytes + FRAME_HEADER_BYTES;
        Ok((start + size_bytes <= self.bytes.len()).then_some(start..start + size_bytes))
    }

    /// Sets `reservation` to cover the incomplete request in the buffer. Without memory for it, discards the request
    /// and returns its ID. Requires that every complete frame is taken.
    #[inline]
    pub fn reserve_partial_request(
        &mut self,
        reservation: &mut Reservation,
    ) -> Result<Option<u64>, TransportError> {
        // The reservation has the announced size, so that no request is refused after most of it has arrived.
        let size_bytes = match self.bytes[self.consumed_bytes..].split_first_chunk() {
            Some((header, prefix)) if prefix.len() > UNRESERVED_BYTES => u32::from_le_bytes(*header) as usize,
            _ => 0,
        };
        if size_bytes == reservation.get_size_bytes() {
            Ok(None)
        } else {
            self.resize_reservation(reservation, size_bytes)
        }
    }

    fn resize_reservation(
        &mut self,
        reservation: &mut Reservation,
        size_bytes: usize,
    ) -> Result<Option<u64>, TransportError> {
        if reservation.try_set_size(size_bytes) {
            self.discard_consumed_bytes();
            // The pages of an earlier, larger request would otherwise stay in use.
            self.bytes.shrink_to(RETAINED_BUFFER_BYTES.max(2 * size_bytes));
            return Ok(None);
        }
        reservation.set_size(0);
        let bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(UNRESERVED_BYTES));
        let prefix = &bytes[std::mem::take(&mut self.consumed_bytes) + FRAME_HEADER_BYTES..];
        self.skipped_bytes = size_bytes - prefix.len();
        let build_error =
            || io::Error::new(io::ErrorKind::InvalidData, "a request does not start with its ID");
        Ok(Some(parse_request_id(prefix).ok_or_else(build_error)?))
    }

    /// Call this after appending to `bytes`. Returns whether a refused request has ended.
    #[inline]
    pub fn skip_refused_bytes(&mut self) -> bool {
        if self.skipped_bytes == 0 {
            return false;
        }
        let size_bytes = self.skipped_bytes.min(self.bytes.len());
        self.skipped_bytes -= size_bytes;
        self.bytes.drain(..size_bytes);
        self.bytes.shrink_to(UNRESERVED_BYTES);
        self.skipped_bytes == 0
    }

    pub fn discard_consumed_bytes(&mut self) {
        self.bytes.drain(..std::mem::take(&mut self.consumed_bytes));
        if self.bytes.len() < RETAINED_BUFFER_BYTES / 2 {
            self.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }
}
