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
/// What a buffer keeps of its spare capacity once that is released.
pub(crate) const IDLE_BUFFER_BYTES: usize = 2 << 10;
pub(crate) const BUFFER_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const UNRESERVED_BYTES: usize = IDLE_BUFFER_BYTES / 2;
/// Up to this size, the start of a request may take [`SMALL_FRAME_HEADROOM_BYTES`] beyond what large requests can, so
/// that those cannot block ordinary ones.
const SMALL_FRAME_BYTES: usize = 16 << 10;
const SMALL_FRAME_HEADROOM_BYTES: usize = 1 << 20;
/// While memory is short, a request must receive this much between two checks.
const MIN_PROGRESS_BYTES: usize = 64 << 10;

/// A buffer doubles as it grows.
#[inline]
pub(crate) fn compute_required_capacity(size_bytes: usize) -> usize {
    IDLE_BUFFER_BYTES.max(2 * size_bytes)
}

pub(crate) struct FrameBuffer {
    pub max_frame_bytes: usize,
    pub bytes: Vec<u8>,
    consumed_bytes: usize,
    /// The rest of a refused request, which has not arrived yet. `bytes` is empty until it has.
    skipped_bytes: usize,
    /// What had arrived of the incomplete request at the latest check.
    checked_bytes: Option<usize>,
}

impl FrameBuffer {
    pub fn new(max_frame_bytes: usize) -> FrameBuffer {
        FrameBuffer {
            max_frame_bytes,
            bytes: Vec::new(),
            consumed_bytes: 0,
            skipped_bytes: 0,
            checked_bytes: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.consumed_bytes == self.bytes.len() && self.skipped_bytes == 0
    }

    /// Returns the payload of the next frame, or `None` if no complete frame is buffered.
    #[inline]
    pub fn take_frame(&mut self) -> Result<Option<&[u8]>, TransportError> {
        let Some(range) = self.find_payload()? else { return Ok(None) };
        (self.consumed_bytes, self.checked_bytes) = (range.end, None);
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
            Some((header, prefix)) if prefix.len() > SMALL_FRAME_BYTES => {
                u32::from_le_bytes(*header) as usize
            }
            Some((_, prefix)) if prefix.len() > UNRESERVED_BYTES => SMALL_FRAME_BYTES,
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
        let account = reservation.get_account();
        let max_bytes =
            account.get_limit_bytes().saturating_add(self.max_frame_bytes + SMALL_FRAME_HEADROOM_BYTES);
        if size_bytes == SMALL_FRAME_BYTES && account.get_used_bytes() < max_bytes {
            reservation.set_size(size_bytes);
        }
        if reservation.try_set_size(size_bytes) {
            self.discard_consumed_bytes();
            // The pages of an earlier, larger request would otherwise stay in use.
            self.bytes.shrink_to(RETAINED_BUFFER_BYTES.max(2 * size_bytes));
            return Ok(None);
        }
        self.refuse_request(reservation)
    }

    /// Call this periodically. While no largest request fits beside `reservation`, it discards one whose sender has
    /// stalled, and returns its ID.
    pub fn refuse_stalled_request(
        &mut self,
        reservation: &mut Reservation,
    ) -> Result<Option<u64>, TransportError> {
        let received_bytes = self.bytes.len() - self.consumed_bytes;
        let is_stalled = reservation.get_size_bytes() > 0
            && self
                .checked_bytes
                .replace(received_bytes)
                .is_some_and(|size| received_bytes < size + MIN_PROGRESS_BYTES)
            && reservation.get_account().get_available_bytes() < self.max_frame_bytes;
        if is_stalled { self.refuse_request(reservation) } else { Ok(None) }
    }

    /// Requires the header of an incomplete frame.
    fn refuse_request(&mut self, reservation: &mut Reservation) -> Result<Option<u64>, TransportError> {
        reservation.set_size(0);
        let bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(SMALL_FRAME_BYTES));
        let (header, prefix) = bytes[std::mem::take(&mut self.consumed_bytes)..]
            .split_first_chunk()
            .expect("a header has arrived");
        (self.skipped_bytes, self.checked_bytes) =
            (u32::from_le_bytes(*header) as usize - prefix.len(), None);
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
        self.bytes.shrink_to(SMALL_FRAME_BYTES);
        self.skipped_bytes == 0
    }

    /// Returns what [`FrameBuffer::release_spare_bytes`] frees.
    #[inline]
    pub fn count_spare_bytes(&self) -> usize {
        self.bytes
            .capacity()
            .saturating_sub(compute_required_capacity(self.bytes.len() - self.consumed_bytes))
    }

    pub fn release_spare_bytes(&mut self) {
        self.discard_consumed_bytes();
        self.bytes.shrink_to(compute_required_capacity(self.bytes.len()));
    }

    pub fn discard_consumed_bytes(&mut self) {
        self.bytes.drain(..std::mem::take(&mut self.consumed_bytes));
        if self.bytes.len() < RETAINED_BUFFER_BYTES / 2 {
            self.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }
}
