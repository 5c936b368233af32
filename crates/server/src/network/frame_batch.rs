//! Encoded requests or responses for one worker.
//!
//! They cross threads as consecutive bytes, which the processor prefetches. A decoded request would cost a cache miss
//! for each of its allocations, and another when a different thread frees it.

use zonemeta_node::ConnectionId;
use zonemeta_protocol::{ControlResponse, DelayClass, MonotonicTime, Reply, Response};
use zonemeta_transport::{Role, encode_frame};

/// A larger buffer is freed after its round.
const RETAINED_BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct ResponseHeader {
    pub connection: ConnectionId,
    /// The request's ID, if it is a read with a large reply. A rejection may replace such a reply, whereas any other
    /// may report a mutation.
    pub read_id: Option<u64>,
    pub delay_class: DelayClass,
}

#[derive(Clone, Copy)]
pub(crate) struct RequestOrigin {
    pub connection: ConnectionId,
    pub role: Role,
    pub release: zonemeta_protocol::CallerRelease,
    pub received_at: MonotonicTime,
}

/// Each with its request's ID.
pub(crate) type RequestBatch = FrameBatch<(RequestOrigin, u64)>;
pub(crate) type ResponseBatch = FrameBatch<ResponseHeader>;

pub(crate) struct FrameBatch<H> {
    /// Each with the size of its frame.
    headers: Vec<(H, usize)>,
    frames: Vec<u8>,
}

impl<H> Default for FrameBatch<H> {
    fn default() -> Self {
        FrameBatch { headers: Vec::new(), frames: Vec::new() }
    }
}

impl<H> FrameBatch<H> {
    pub fn push_frame(&mut self, header: H, frame: &[u8]) {
        self.headers.push((header, frame.len()));
        self.frames.extend_from_slice(frame);
    }

    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.frames.len() + size_of_val(&self.headers[..])
    }

    pub fn iter_frames(&self) -> impl Iterator<Item = (&H, &[u8])> {
        let mut frames = &self.frames[..];
        self.headers.iter().map(move |(header, size_bytes)| {
            (header, frames.split_off(..*size_bytes).expect("each header has a frame"))
        })
    }

    /// Leaves `other` empty.
    pub fn append_batch(&mut self, other: &mut Self) {
        if self.is_empty() {
            return std::mem::swap(self, other);
        }
        self.headers.append(&mut other.headers);
        self.frames.append(&mut other.frames);
        other.clear();
    }

    pub fn clear(&mut self) {
        self.headers.clear();
        self.headers.shrink_to(RETAINED_BUFFER_BYTES / size_of::<(H, usize)>());
        self.frames.clear();
        self.frames.shrink_to(RETAINED_BUFFER_BYTES);
    }
}

impl ResponseBatch {
    pub fn push_response(&mut self, connection: ConnectionId, response: &Response) {
        let start = self.frames.len();
        encode_frame(response, &mut self.frames);
        let read_id = is_large_read(response).then_some(response.id);
        let header = ResponseHeader { connection, read_id, delay_class: DelayClass::from_response(response) };
        self.headers.push((header, self.frames.len() - start));
    }
}

pub(crate) fn is_large_read(response: &Response) -> bool {
    match &response.result {
        Ok(
            Reply::Record(_)
            | Reply::Scan(_)
            | Reply::BulkPage(_)
            | Reply::Parts(_)
            | Reply::Locations(_)
            | Reply::Map(_)
            | Reply::CachedBucket(_)
            | Reply::CachedBuckets(_)
            | Reply::HotKeys { .. }
            | Reply::Replicas { .. },
        ) => true,
        Ok(Reply::Control(response)) => matches!(**response, ControlResponse::Entries(_)),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{WriteOutcome, codec};

    use super::*;

    #[test]
    fn let_a_rejection_replace_reads_but_not_the_outcome_of_a_write() {
        let outcome = Reply::Outcome(WriteOutcome::Committed { version: 1, revision: 1 });
        let replies = [
            Reply::Record(Some(vec![7; 100].into())),
            Reply::Parts(None),
            Reply::Locations(Vec::new()),
            outcome,
        ];
        let responses = replies.map(|reply| Response::new(9, Ok(reply)));
        let mut batch = ResponseBatch::default();
        responses.iter().for_each(|response| batch.push_response(ConnectionId(1), response));
        let (read_ids, decoded): (Vec<_>, Vec<Response>) = batch
            .iter_frames()
            .map(|(header, frame)| (header.read_id, codec::decode_message::<Response>(&frame[4..]).unwrap()))
            .unzip();
        assert_eq!(read_ids, [Some(9), Some(9), Some(9), None]);
        assert_eq!(decoded, responses);
    }
}
