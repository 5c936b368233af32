//! Reads request bodies in bounded time and memory.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use http_body_util::BodyExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{Error, ErrorCode};

use crate::failure::Failure;

/// The smallest budget. One body of the maximum size does not exclude another.
const MIN_BUDGET_BYTES: usize = 2 * MAX_REQUEST_BYTES;
/// The start of each body needs no reservation, so stalled uploads cannot block ordinary requests.
/// [`MAX_REQUEST_COUNT`] bounds the total.
const UNRESERVED_BYTES: usize = 16 << 10;
/// Twice the limit on connections, so only HTTP/2, with many requests per connection, can reach it.
const MAX_REQUEST_COUNT: usize = 32 << 10;
/// A rejected body is read and discarded up to this size, so that a sender that does not read until it has
/// written everything gets the error response instead of a connection reset.
const MAX_DISCARDED_BYTES: usize = 16 * MAX_REQUEST_BYTES;
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct BufferedBody<'a> {
    pub bytes: Vec<u8>,
    /// The body's share of the memory budget.
    pub reservation: Option<SemaphorePermit<'a>>,
    /// One of [`MAX_REQUEST_COUNT`].
    pub permit: SemaphorePermit<'a>,
}

pub struct BodyReader {
    /// One permit per byte.
    budget: Semaphore,
    budget_bytes: usize,
    request_permits: Semaphore,
    timeout: Duration,
}

impl BodyReader {
    pub fn new(budget_bytes: usize) -> BodyReader {
        let budget_bytes = budget_bytes.max(MIN_BUDGET_BYTES);
        BodyReader {
            budget: Semaphore::new(budget_bytes),
            budget_bytes,
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
            timeout: READ_TIMEOUT,
        }
    }

    /// Whether less than an eighth of [`MAX_REQUEST_COUNT`] remains. An unsent response keeps its request's permit.
    pub fn are_permits_short(&self) -> bool {
        self.request_permits.available_permits() < MAX_REQUEST_COUNT / 8
    }

    /// Bytes are reserved as they arrive, so declaring a large `Content-Length` reserves nothing.
    pub async fn read_body(&self, mut body: Body) -> Result<BufferedBody<'_>, Failure> {
        let deadline = tokio::time::Instant::now() + self.timeout;
        let result = tokio::time::timeout_at(deadline, self.buffer_body(&mut body)).await.map_err(|_| {
            Error::invalid_argument(format!(
                "request body is incomplete after the timeout of {:?}",
                self.timeout
            ))
        })?;
        if result.is_err() {
            // The first error stands whether or not the rest of the body arrives in time.
            let _ = tokio::time::timeout_at(deadline, discard_body(&mut body)).await;
        }
        result
    }

    /// Reads the body of a request that is rejected whatever it holds.
    pub async fn skip_body(&self, mut body: Body) {
        _ = tokio::time::timeout(self.timeout, discard_body(&mut body)).await;
    }

    async fn buffer_body(&self, body: &mut Body) -> Result<BufferedBody<'_>, Failure> {
        validate_size(body.size_hint().lower())?;
        let permit = self.request_permits.try_acquire().map_err(|_| {
            Error::new(
                ErrorCode::RetryLater,
                format!("requests in progress reached the limit of {MAX_REQUEST_COUNT}"),
            )
        })?;
        let mut buffer = Vec::new();
        let mut reservation: Option<SemaphorePermit> = None;
        while let Some(chunk) = read_chunk(body).await? {
            let size_bytes = buffer.len() + chunk.len();
            validate_size(size_bytes as u64)?;
            let reserved_bytes = reservation.as_ref().map_or(0, SemaphorePermit::num_permits);
            if let missing_bytes @ 1.. = size_bytes.saturating_sub(UNRESERVED_BYTES + reserved_bytes) {
                let mut permits = self.reserve_bytes(missing_bytes)?;
                reservation.into_iter().for_each(|earlier| permits.merge(earlier));
                reservation = Some(permits);
            }
            buffer.extend_from_slice(&chunk);
        }
        Ok(BufferedBody { bytes: buffer, reservation, permit })
    }

    fn reserve_bytes(&self, byte_count: usize) -> Result<SemaphorePermit<'_>, Error> {
        self.budget.try_acquire_many(byte_count as u32).map_err(|_| {
            let message =
                format!("request bodies in progress reached the limit of {} bytes", self.budget_bytes);
            Error::new(ErrorCode::RetryLater, message)
        })
    }
}

fn validate_size(size_bytes: u64) -> Result<(), Failure> {
    if size_bytes > MAX_REQUEST_BYTES as u64 {
        let message =
            format!("request body is at least {size_bytes} bytes; the limit is {MAX_REQUEST_BYTES}");
        return Err(Failure::with_status(StatusCode::PAYLOAD_TOO_LARGE, Error::invalid_argument(message)));
    }
    Ok(())
}

/// Returns `None` at the end of the body. Trailers count as an empty chunk.
async fn read_chunk(body: &mut Body) -> Result<Option<Bytes>, Error> {
    let frame = body.frame().await.transpose();
    let frame =
        frame.map_err(|error| Error::invalid_argument(format!("request body is unreadable: {error}")))?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

async fn discard_body(body: &mut Body) {
    let mut discarded_bytes = 0;
    while discarded_bytes + body.size_hint().lower() as u128 <= MAX_DISCARDED_BYTES as u128
        && let Ok(Some(chunk)) = read_chunk(body).await
    {
        discarded_bytes += chunk.len() as u128;
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::Channel;

    use super::*;

    const MAX_RESERVED_BYTES: usize = 16 * MAX_REQUEST_BYTES;

    fn build_body(size_bytes: usize) -> Body {
        Body::from(vec![b' '; size_bytes])
    }

    #[tokio::test]
    async fn reject_only_large_bodies_while_budget_is_exhausted() {
        let reader = BodyReader::new(MAX_RESERVED_BYTES);
        let mut bodies = Vec::new();
        for _ in 0..MAX_RESERVED_BYTES / MAX_REQUEST_BYTES {
            bodies.push(reader.read_body(build_body(MAX_REQUEST_BYTES)).await.unwrap());
        }
        let failure = reader.read_body(build_body(MAX_REQUEST_BYTES)).await.unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::RetryLater);
        assert_eq!(
            reader.read_body(build_body(UNRESERVED_BYTES)).await.unwrap().bytes.len(),
            UNRESERVED_BYTES
        );

        bodies.clear();
        assert_eq!(reader.budget.available_permits(), MAX_RESERVED_BYTES);
    }

    #[tokio::test]
    async fn reject_oversized_body_without_content_length() {
        let (mut sender, body) = Channel::<Bytes>::new(2);
        sender.send_data(vec![b' '; MAX_REQUEST_BYTES].into()).await.unwrap();
        sender.send_data(" ".into()).await.unwrap();
        drop(sender);
        let failure = BodyReader::new(MAX_RESERVED_BYTES).read_body(Body::new(body)).await.unwrap_err();
        assert_eq!(failure.status, 413);
    }

    #[tokio::test]
    async fn release_reservation_of_stalled_body_after_timeout() {
        let reader = BodyReader { timeout: Duration::from_millis(10), ..BodyReader::new(MAX_RESERVED_BYTES) };
        let (mut sender, body) = Channel::<Bytes>::new(1);
        sender.send_data(vec![b' '; 1 << 20].into()).await.unwrap();
        let failure = reader.read_body(Body::new(body)).await.unwrap_err();
        assert!(failure.error.message.contains("timeout"), "{failure:?}");
        assert_eq!(reader.budget.available_permits(), MAX_RESERVED_BYTES);
    }
}
