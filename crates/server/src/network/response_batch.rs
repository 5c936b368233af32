//! The encoded responses of one round, for the connections of one worker.

use zonemeta_node::ConnectionId;
use zonemeta_protocol::{ControlResponse, DelayClass, Reply, Response};
use zonemeta_transport::encode_frame;

/// A larger buffer is freed after its round.
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct ResponseHeader {
    pub connection: ConnectionId,
    /// The request's ID, if it is a read with a large reply. A rejection may replace such a reply, whereas any other
    /// may report a mutation.
    pub read_id: Option<u64>,
    pub delay_class: DelayClass,
    frame_range: std::ops::Range<usize>,
}

#[derive(Default)]
pub(crate) struct ResponseBatch {
    headers: Vec<ResponseHeader>,
    frames: Vec<u8>,
}

impl ResponseBatch {
    pub fn push_response(&mut self, connection: ConnectionId, response: &Response) {
        let start = self.frames.len();
        encode_frame(response, &mut self.frames);
        let read_id = is_large_read(response).then_some(response.id);
        self.headers.push(ResponseHeader {
            connection,
            read_id,
            delay_class: DelayClass::from_response(response),
            frame_range: start..self.frames.len(),
        });
    }

    pub fn get_size_bytes(&self) -> usize {
        self.frames.len()
    }

    pub fn iter_frames(&self) -> impl Iterator<Item = (&ResponseHeader, &[u8])> {
        self.headers.iter().map(|header| (header, &self.frames[header.frame_range.clone()]))
    }

    pub fn clear(&mut self) {
        self.headers.clear();
        self.frames.clear();
        self.frames.shrink_to(RETAINED_BUFFER_BYTES);
    }
}

pub(crate) fn is_large_read(response: &Response) -> bool {
    match &response.result {
        Ok(
            Reply::Record(_)
            | Reply::Scan(_)
            | Reply::Parts(_)
            | Reply::Locations(_)
            | Reply::Map(_)
            | Reply::CachedBucket(_)
            | Reply::CachedBuckets(_)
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
            .map(|(header, frame)| (header.read_id, codec::decode::<Response>(&frame[4..]).unwrap()))
            .unzip();
        assert_eq!(read_ids, [Some(9), Some(9), Some(9), None]);
        assert_eq!(decoded, responses);
    }
}
