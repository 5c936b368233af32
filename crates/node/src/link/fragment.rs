//! Divides a frame that would occupy its link for longer than the window allows, so that others pass between its parts.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{MonotonicTime, NodeId, ShardId, codec};

use crate::peer_frame::FrameBody;
use crate::{MAX_PEER_FRAME_BYTES, PeerFrame};

/// An incomplete frame is dropped after this long without a fragment.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Per worker. Beyond it, further frames are dropped, like those of a lost connection.
const MAX_INCOMPLETE_BYTES: usize = 4 * MAX_PEER_FRAME_BYTES;

/// A part of an encoded [`PeerFrame`] with one message. Requires [`zonemeta_protocol::Feature::FrameFragments`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fragment {
    /// These select the worker that would get the message.
    pub shard_id: ShardId,
    pub is_to_standby: bool,
    /// Unique among the workers and the incarnations of the sender.
    frame_id: FrameId,
    offset: u32,
    frame_bytes: u32,
    bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FrameId {
    pub nonce: u64,
    pub worker_index: u16,
    pub number: u64,
}

/// Its `bytes` are all those that have not been sent.
pub(crate) struct FrameRemainder(Fragment);

impl FrameRemainder {
    pub fn new(
        shard_id: ShardId,
        is_to_standby: bool,
        frame_id: FrameId,
        frame: &PeerFrame,
    ) -> FrameRemainder {
        let bytes = Bytes::from(codec::encode_message(&frame.prepare_encoding()));
        let frame_bytes = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
        FrameRemainder(Fragment { shard_id, is_to_standby, frame_id, offset: 0, frame_bytes, bytes })
    }

    pub fn is_empty(&self) -> bool {
        self.0.bytes.is_empty()
    }

    /// Returns the next fragment with its size.
    pub fn take_fragment(&mut self, max_bytes: usize) -> (PeerFrame, usize) {
        let size_bytes = max_bytes.min(self.0.bytes.len());
        let fragment = Fragment { bytes: self.0.bytes.split_to(size_bytes), ..self.0 };
        self.0.offset += size_bytes as u32;
        (PeerFrame(FrameBody::Fragment(fragment)), size_bytes)
    }
}

#[derive(Default)]
pub(crate) struct FrameAssembler {
    /// Each with the arrival time of its latest fragment.
    frames: BTreeMap<(NodeId, FrameId), (Vec<u8>, MonotonicTime)>,
    size_bytes: usize,
}

impl FrameAssembler {
    /// Returns the frame that `fragment` completes. A fragment out of order is dropped.
    pub fn add_fragment(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        fragment: Fragment,
    ) -> Option<PeerFrame> {
        let (key, frame_bytes) = ((from, fragment.frame_id), fragment.frame_bytes as usize);
        if fragment.offset == 0
            && frame_bytes <= MAX_PEER_FRAME_BYTES
            && self.size_bytes < MAX_INCOMPLETE_BYTES
        {
            self.frames.entry(key).or_insert((Vec::new(), now));
        }
        let (bytes, received_at) = self.frames.get_mut(&key)?;
        if bytes.len() != fragment.offset as usize
            || bytes.len() + fragment.bytes.len() > MAX_PEER_FRAME_BYTES
        {
            return None;
        }
        bytes.extend_from_slice(&fragment.bytes);
        (*received_at, self.size_bytes) = (now, self.size_bytes + fragment.bytes.len());
        if bytes.len() < frame_bytes {
            return None;
        }
        let (bytes, _) = self.frames.remove(&key)?;
        self.size_bytes -= bytes.len();
        let frame = codec::decode_message::<PeerFrame>(&bytes)
            .inspect_err(|error| tracing::warn!(%error, "dropped a fragmented frame of node {from}"));
        frame.ok().filter(|frame| !matches!(frame.0, FrameBody::Fragment(_)))
    }

    pub fn expire_frames(&mut self, now: MonotonicTime) {
        let is_expired =
            |_: &_, (_, received_at): &mut (_, MonotonicTime)| now - *received_at >= REASSEMBLY_TIMEOUT;
        for (_, (bytes, _)) in self.frames.extract_if(.., is_expired) {
            self.size_bytes -= Vec::len(&bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide_frame(number: u64, frame: &PeerFrame) -> Vec<Fragment> {
        let frame_id = FrameId { nonce: 1, worker_index: 0, number };
        let mut remainder = FrameRemainder::new(ShardId(1), false, frame_id, frame);
        let take_fragment = || match (!remainder.is_empty()).then(|| remainder.take_fragment(2))?.0.0 {
            FrameBody::Fragment(fragment) => Some(fragment),
            body => panic!("{body:?} is no fragment"),
        };
        std::iter::from_fn(take_fragment).collect()
    }

    #[test]
    fn assemble_interleaved_and_duplicated_fragments_but_no_frame_with_a_gap() {
        let frames =
            [u32::MAX, u32::MAX - 1, 1 << 30].map(|size| PeerFrame(FrameBody::SpaceGrant(Some(size))));
        let [first, second, lossy] = [0, 1, 2].map(|index| divide_frame(index as u64, &frames[index]));
        let (mut assembler, mut assembled) = (FrameAssembler::default(), Vec::new());
        for index in 0..first.len() {
            let lossy = Some(&lossy[index]).filter(|_| index != 1);
            for fragment in [&first[index], &second[index], &first[index]].into_iter().chain(lossy) {
                assembled.extend(assembler.add_fragment(MonotonicTime(0), NodeId(1), fragment.clone()));
            }
        }
        assert_eq!(assembled, frames[..2]);
        assembler.expire_frames(MonotonicTime(0) + REASSEMBLY_TIMEOUT);
        assert_eq!((assembler.frames.len(), assembler.size_bytes), (0, 0));
    }
}
