//! Splits received bytes into frames.

use std::ops::Range;
use std::time::Duration;

use crate::{FRAME_HEADER_BYTES, TransportError};

/// A buffer grows beyond this size only for one large frame.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 128 << 10;
/// Covers a whole frame, so that a sender cannot hold the buffer by sending one byte at a time.
pub(crate) const PARTIAL_FRAME_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct FrameBuffer {
    pub max_frame_bytes: usize,
    pub bytes: Vec<u8>,
    consumed_bytes: usize,
}

impl FrameBuffer {
    pub fn new(max_frame_bytes: usize) -> FrameBuffer {
        FrameBuffer { max_frame_bytes, bytes: Vec::new(), consumed_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.consumed_bytes == self.bytes.len()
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

    pub fn discard_consumed_bytes(&mut self) {
        self.bytes.drain(..std::mem::take(&mut self.consumed_bytes));
        if self.bytes.len() < RETAINED_BUFFER_BYTES / 2 {
            self.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }
}
