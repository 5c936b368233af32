//! Splits the body of a streaming call into messages, each in bounded time and memory.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use futures_util::{Stream, stream};
use prost::encoding::{WireType, decode_key, decode_varint};
use zonemeta_protocol::Error;

use super::size_limit::{FRAME_HEADER_BYTES, parse_frame_header};
use crate::body::{BodyReader, read_chunk, validate_size};
use crate::budgets::get_budgets;
use crate::shared_budget::{CallerUsage, Reservation};

/// What is kept of each end of a refused message. Its ID precedes or follows its request.
const REFUSED_PREFIX_BYTES: usize = 16;

pub(super) struct ReceivedMessage {
    /// Can lack the request if `reservation` is an error.
    pub bytes: Bytes,
    pub reservation: Result<Reservation<'static>, Error>,
}

pub(super) struct MessageReader {
    body: Body,
    caller: Arc<CallerUsage>,
    /// Received and not yet returned.
    chunk: Bytes,
}

impl MessageReader {
    pub fn new(body: Body, caller: Arc<CallerUsage>) -> MessageReader {
        MessageReader { body, caller, chunk: Bytes::new() }
    }

    /// No message can be read after an error.
    pub fn into_stream(self) -> impl Stream<Item = Result<ReceivedMessage, Error>> {
        stream::unfold(self, |mut reader| async move {
            Some((reader.read_message(&get_budgets().body_reader).await.transpose()?, reader))
        })
    }

    async fn read_message(&mut self, budget: &'static BodyReader) -> Result<Option<ReceivedMessage>, Error> {
        if !self.fill_chunk().await? {
            return Ok(None);
        }
        if let Some(&header) = self.chunk.first_chunk()
            && let end = FRAME_HEADER_BYTES + parse_frame_header(header)?
            && end <= self.chunk.len()
        {
            let mut reservation = budget.create_reservation(&self.caller);
            let result = budget.reserve_bytes(&mut reservation, end);
            let bytes = self.chunk.split_to(end).slice(FRAME_HEADER_BYTES..);
            return Ok(Some(ReceivedMessage { bytes, reservation: result.map(|()| reservation) }));
        }
        Box::pin(budget.limit_read_time(self.read_split_message(budget))).await?.map(Some)
    }

    /// Returns false at the end of the body.
    async fn fill_chunk(&mut self) -> Result<bool, Error> {
        while self.chunk.is_empty() {
            let Some(chunk) = read_chunk(&mut self.body).await? else { return Ok(false) };
            self.chunk = chunk;
        }
        Ok(true)
    }

    async fn read_bytes(&mut self, max_bytes: usize) -> Result<Bytes, Error> {
        match self.fill_chunk().await? {
            true => Ok(self.chunk.split_to(max_bytes.min(self.chunk.len()))),
            false => Err(Error::invalid_argument("the stream ends within a message")),
        }
    }

    async fn read_split_message(&mut self, budget: &'static BodyReader) -> Result<ReceivedMessage, Error> {
        let mut header = [0; FRAME_HEADER_BYTES];
        for byte in &mut header {
            *byte = self.read_bytes(1).await?[0];
        }
        let size_bytes = parse_frame_header(header)?;
        let (mut remaining_bytes, mut bytes) = (size_bytes, Vec::new());
        let size_check = validate_size(remaining_bytes as u64).map_err(|failure| failure.error);
        let mut reservation = size_check.map(|()| budget.create_reservation(&self.caller));
        while remaining_bytes > 0 {
            let part = self.read_bytes(remaining_bytes).await?;
            remaining_bytes -= part.len();
            reservation = reservation.and_then(|mut reservation| {
                budget.reserve_bytes(&mut reservation, bytes.len() + part.len()).map(|()| reservation)
            });
            bytes.extend_from_slice(&part);
            if reservation.is_err() && bytes.len() > 2 * REFUSED_PREFIX_BYTES {
                bytes =
                    [&bytes[..REFUSED_PREFIX_BYTES], &bytes[bytes.len() - REFUSED_PREFIX_BYTES..]].concat();
            }
        }
        if reservation.is_err() {
            bytes = remove_request(&bytes, size_bytes).to_vec();
        }
        Ok(ReceivedMessage { bytes: bytes.into(), reservation })
    }
}

/// `ends` has the start and the end of a message of `size_bytes`. Returns the bytes that follow its request if that is its
/// first field, and otherwise the start.
fn remove_request(ends: &[u8], size_bytes: usize) -> &[u8] {
    let (prefix, suffix) = ends.split_at(ends.len().min(REFUSED_PREFIX_BYTES));
    let mut content = prefix;
    let (Ok((_, WireType::LengthDelimited)), Ok(content_bytes)) =
        (decode_key(&mut content), decode_varint(&mut content))
    else {
        return prefix;
    };
    let following_bytes = (size_bytes + content.len() - prefix.len()).saturating_sub(content_bytes as usize);
    suffix.len().checked_sub(following_bytes).map_or(prefix, |start| &suffix[start..])
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::StreamExt;
    use zonemeta_protocol::ErrorCode;
    use zonemeta_protocol::limits::MAX_REQUEST_BYTES;

    use super::*;
    use crate::body::tests::{MIN_BUDGET_BYTES, build_body_reader};

    fn encode_frame(message: &[u8]) -> Vec<u8> {
        [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
    }

    /// The body stalls after `bytes`.
    fn build_reader(bytes: &[u8], chunk_bytes: usize) -> (MessageReader, &'static BodyReader) {
        let chunks =
            Vec::from_iter(bytes.chunks(chunk_bytes).map(|chunk| Ok::<_, Infallible>(chunk.to_vec())));
        let body = Body::from_stream(stream::iter(chunks).chain(stream::pending()));
        (MessageReader::new(body, Arc::default()), Box::leak(Box::new(build_body_reader(MIN_BUDGET_BYTES))))
    }

    #[tokio::test]
    async fn read_messages_across_any_chunk_boundary() {
        let messages = [&b"first"[..], b"", b"third message"];
        for chunk_bytes in 1..40 {
            let (mut reader, budget) = build_reader(&messages.map(encode_frame).concat(), chunk_bytes);
            for expected in messages {
                assert_eq!(reader.read_message(budget).await.unwrap().unwrap().bytes, expected);
            }
        }
    }

    #[tokio::test]
    async fn keep_an_id_that_follows_the_request_of_a_refused_message() {
        for id_field in [&[][..], &[8, 5]] {
            let mut message = Vec::new();
            prost::encoding::bytes::encode(4, &vec![8; MAX_REQUEST_BYTES], &mut message);
            let (mut reader, budget) = build_reader(&encode_frame(&[&message, id_field].concat()), 1000);
            let message = reader.read_message(budget).await.unwrap().unwrap();
            assert!(message.reservation.is_err() && message.bytes == id_field, "{:?}", message.bytes);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn skip_messages_beyond_the_limits_and_time_out_in_an_incomplete_one() {
        let sizes = [MAX_REQUEST_BYTES + 1, MAX_REQUEST_BYTES, MAX_REQUEST_BYTES, 100];
        let bytes = [sizes.map(|size_bytes| encode_frame(&vec![7; size_bytes])).concat(), vec![0]].concat();
        let ((mut reader, budget), mut messages) = (build_reader(&bytes, 16 << 10), Vec::new());
        for _ in sizes {
            messages.push(reader.read_message(budget).await.unwrap().unwrap());
        }
        let summarize = |message: &ReceivedMessage| {
            (message.bytes.len(), message.reservation.as_ref().err().map(|error| error.code))
        };
        let expected = [
            (REFUSED_PREFIX_BYTES, Some(ErrorCode::InvalidArgument)),
            (MAX_REQUEST_BYTES, None),
            (REFUSED_PREFIX_BYTES, Some(ErrorCode::RetryLater)),
            (100, None),
        ];
        assert_eq!(Vec::from_iter(messages.iter().map(summarize)), expected);
        assert!(reader.read_message(budget).await.is_err_and(|error| error.message.contains("timeout")));
    }
}
