//! Converts encoded frames for a connection to a program of wire version 6, which reads no tagged message. Frames are
//! encoded before their connection's version is known.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zonemeta_protocol::codec::{self, Positional};

use crate::{FRAME_HEADER_BYTES, FrameSocket, encode_frame};

impl FrameSocket {
    /// Like [`FrameSocket::queue_frames`], for messages of type `T`. If the remote end reads no tagged messages, each of
    /// those is converted if `is_convertible` returns true for it, and dropped otherwise.
    #[inline]
    pub fn queue_messages<T: Serialize + DeserializeOwned>(
        &mut self,
        frames: &[u8],
        is_convertible: impl FnMut(&T) -> bool,
    ) {
        match self.remote_hello.reads_tagged_messages() {
            true => self.queue_frames(frames),
            false => self.queue_frames(&convert_frames(frames, is_convertible)),
        }
    }
}

fn convert_frames<T: Serialize + DeserializeOwned>(
    mut frames: &[u8],
    mut is_convertible: impl FnMut(&T) -> bool,
) -> Vec<u8> {
    let mut converted = Vec::with_capacity(frames.len());
    while let Some(&header) = frames.first_chunk() {
        let frame_bytes = FRAME_HEADER_BYTES + u32::from_le_bytes(header) as usize;
        let frame = frames.split_off(..frame_bytes).expect("`frames` has only whole frames");
        let payload = &frame[FRAME_HEADER_BYTES..];
        if !codec::is_tagged(payload) {
            converted.extend_from_slice(frame);
        } else if let Ok(message) = codec::decode_message(payload)
            && is_convertible(&message)
        {
            encode_frame(&Positional(message), &mut converted);
        }
    }
    converted
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{Request, RequestBody};

    use super::*;

    #[test]
    fn convert_or_drop_only_tagged_messages() {
        let bodies = [RequestBody::GetClusterVersion, RequestBody::Ping, RequestBody::GetClusterVersion];
        let (mut frames, mut expected) = (Vec::new(), Vec::new());
        for (id, body) in (0..).zip(bodies) {
            let request = Request { id, timeout_ms: 1, body };
            encode_frame(&request, &mut frames);
            if id > 0 {
                let payload = codec::encode(&request);
                expected.extend([&(payload.len() as u32).to_le_bytes()[..], &payload].concat());
            }
        }
        assert_eq!(convert_frames(&frames, |request: &Request| request.id == 2), expected);
    }
}
