//! A [`FrameSocket`] that is registered with the runtime.

use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::task::{Context, Poll};

use tokio::io::unix::AsyncFd;
use zonemeta_protocol::{MonotonicTime, Response, codec};
use zonemeta_transport::{FrameSocket, Received, SocketBuffers, TransportError};

pub(crate) struct Socket {
    /// Dropped before `frames`, which owns the descriptor.
    registration: AsyncFd<RawFd>,
    pub frames: FrameSocket,
}

impl Socket {
    pub fn new(frames: FrameSocket) -> Result<Socket, TransportError> {
        // SAFETY: `frames` keeps the descriptor open and unchanged, and is dropped after the registration.
        let registration =
            unsafe { AsyncFd::register(frames.as_fd().as_raw_fd()) }.map_err(std::io::Error::from)?;
        Ok(Socket { registration, frames })
    }

    /// Reads what has arrived, until `remaining_bytes` is zero. Further bytes wake `context`.
    pub fn read_responses(
        &mut self,
        now: MonotonicTime,
        context: &mut Context,
        buffers: &mut SocketBuffers,
        remaining_bytes: &mut usize,
        mut handle_response: impl FnMut(Response),
    ) -> Result<(), TransportError> {
        while *remaining_bytes > 0 {
            if let Some(payload) = self.frames.take_frame()? {
                *remaining_bytes = remaining_bytes.saturating_sub(payload.len());
                handle_response(codec::decode_message(payload)?);
                continue;
            }
            let Poll::Ready(mut guard) = self.registration.poll_read_ready(context)? else {
                return self.frames.check_partial_frame(now);
            };
            // Readiness is edge-triggered, so a short read needs no second one.
            if self.frames.receive_bytes(buffers)? != Received::Part {
                guard.clear_ready();
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Writes what the kernel accepts. If frames remain, free space wakes `context`.
    pub fn write_frames(
        &mut self,
        context: &mut Context,
        buffers: &mut SocketBuffers,
    ) -> Result<(), TransportError> {
        if !self.frames.is_write_blocked() && self.frames.count_queued_bytes() > 0 {
            self.frames.write_frames(buffers)?;
        }
        while self.frames.is_write_blocked()
            && let Poll::Ready(mut guard) = self.registration.poll_write_ready(context)?
        {
            guard.clear_ready();
            self.frames.write_frames(buffers)?;
        }
        Ok(())
    }
}
