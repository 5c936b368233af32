//! Reads request bodies in bounded time and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{StatusCode, Version};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use zonemeta_memory::MemoryAccount;
use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{Error, ErrorCode};

use crate::call_memory::REQUEST_COPY_COUNT;
use crate::failure::Failure;
use crate::shared_budget::{CallerUsage, Reservation, SharedBudget};

/// The request's permit covers the start of each body, so stalled uploads cannot block ordinary requests.
const UNRESERVED_BYTES: usize = 16 << 10;
/// The memory of a request in progress whose body has up to [`MAX_SMALL_BODY_BYTES`].
const REQUEST_BYTES: usize = 8 << 10;
const MAX_SMALL_BODY_BYTES: usize = 1 << 10;
/// A rejected body is read and discarded up to this size, so that a sender that does not read until it has
/// written everything gets the error response instead of a connection reset.
const MAX_DISCARDED_BYTES: usize = 16 * MAX_REQUEST_BYTES;
/// The memory of a rejected HTTP/2 request that waits for its body.
const DISCARDING_STREAM_BYTES: usize = 6 << 10;
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct BufferedBody<'a> {
    pub bytes: Vec<u8>,
    /// The body's share of the memory budget.
    pub reservation: Reservation<'a>,
    /// Covers the request until its response is sent.
    pub permit: Reservation<'a>,
}

pub(crate) struct BodyReader {
    budget: SharedBudget,
    request_permits: SharedBudget,
    /// Also has each [`crate::StreamReservation`].
    pub streams: SharedBudget,
    timeout: Duration,
}

impl BodyReader {
    pub fn new(bodies: MemoryAccount, requests: MemoryAccount, streams: MemoryAccount) -> BodyReader {
        BodyReader {
            budget: SharedBudget::new(bodies, MAX_REQUEST_BYTES, |caller| &caller.body_bytes),
            request_permits: SharedBudget::new(requests, 0, |caller| &caller.request_bytes),
            streams: SharedBudget::new(streams, 0, |caller| &caller.stream_bytes),
            timeout: READ_TIMEOUT,
        }
    }

    /// Whether the permits take as much as one caller may. An unsent response keeps its request's permit.
    pub fn are_permits_short(&self) -> bool {
        let permits = &self.request_permits;
        permits.get_total() + compute_permit_bytes(UNRESERVED_BYTES)
            > permits.compute_caller_limit(permits.account.get_limit_bytes())
    }

    /// Bytes are reserved as they arrive, so declaring a large `Content-Length` reserves nothing.
    pub async fn read_body(
        &self,
        caller: &Arc<CallerUsage>,
        mut body: Body,
        version: Version,
    ) -> Result<BufferedBody<'_>, Failure> {
        let deadline = tokio::time::Instant::now() + self.timeout;
        let result = self.limit_read_time(self.buffer_body(caller, &mut body)).await?;
        if result.is_err() {
            // The first error stands whether or not the rest of the body arrives in time.
            let _ = tokio::time::timeout_at(deadline, self.discard_rejected_body(caller, &mut body, version))
                .await;
        }
        result
    }

    pub async fn limit_read_time<T>(&self, read: impl Future<Output = T>) -> Result<T, Error> {
        tokio::time::timeout(self.timeout, read).await.map_err(|_| {
            Error::invalid_argument(format!(
                "request body is incomplete after the timeout of {:?}",
                self.timeout
            ))
        })
    }

    pub fn create_empty_permit(&self, caller: &Arc<CallerUsage>) -> Reservation<'_> {
        self.request_permits.create_reservation(caller)
    }

    pub fn acquire_permit(
        &self,
        caller: &Arc<CallerUsage>,
        body_bytes: usize,
    ) -> Result<Reservation<'_>, Error> {
        let mut permit = self.create_empty_permit(caller);
        raise_permit(&mut permit, body_bytes).map(|()| permit)
    }

    pub fn create_reservation(&self, caller: &Arc<CallerUsage>) -> Reservation<'_> {
        self.budget.create_reservation(caller)
    }

    /// Raises `reservation` to cover a body of `size_bytes`.
    pub fn reserve_bytes(&self, reservation: &mut Reservation, size_bytes: usize) -> Result<(), Error> {
        reservation.raise_size(size_bytes.saturating_sub(UNRESERVED_BYTES)).map_err(|(scope, limit)| {
            let message =
                format!("request bodies in progress of this {scope} reached the limit of {limit} bytes");
            Error::new(ErrorCode::RetryLater, message)
        })
    }

    /// Reads the body of a request that is rejected whatever it holds.
    pub async fn skip_body(&self, caller: &Arc<CallerUsage>, mut body: Body, version: Version) {
        _ = tokio::time::timeout(self.timeout, self.discard_rejected_body(caller, &mut body, version)).await;
    }

    /// Without memory for the wait, an HTTP/2 request gets its response at once, and its stream is then reset.
    async fn discard_rejected_body(&self, caller: &Arc<CallerUsage>, body: &mut Body, version: Version) {
        if version != Version::HTTP_2 {
            discard_body(body).await;
        } else if discard_body(body).now_or_never().is_none() && self.streams.is_half_available(caller) {
            let mut reservation = self.streams.create_reservation(caller);
            reservation.set_size(DISCARDING_STREAM_BYTES);
            discard_body(body).await;
        }
    }

    async fn buffer_body(
        &self,
        caller: &Arc<CallerUsage>,
        body: &mut Body,
    ) -> Result<BufferedBody<'_>, Failure> {
        validate_size(body.size_hint().lower())?;
        let mut permit = self.acquire_permit(caller, 0)?;
        let (mut buffer, mut reservation) = (Vec::new(), self.create_reservation(caller));
        while let Some(chunk) = read_chunk(body).await? {
            let size_bytes = buffer.len() + chunk.len();
            validate_size(size_bytes as u64)?;
            raise_permit(&mut permit, size_bytes)?;
            self.reserve_bytes(&mut reservation, size_bytes)?;
            buffer.extend_from_slice(&chunk);
        }
        Ok(BufferedBody { bytes: buffer, reservation, permit })
    }
}

/// The copies of a larger request than [`UNRESERVED_BYTES`] have other reservations.
fn compute_permit_bytes(body_bytes: usize) -> usize {
    let copied_bytes = if body_bytes > MAX_SMALL_BODY_BYTES { REQUEST_COPY_COUNT * body_bytes } else { 0 };
    REQUEST_BYTES + copied_bytes.min(UNRESERVED_BYTES)
}

fn raise_permit(permit: &mut Reservation, body_bytes: usize) -> Result<(), Error> {
    permit.raise_size(compute_permit_bytes(body_bytes)).map_err(|(scope, limit)| {
        let message = format!("requests in progress of this {scope} reached the limit of {limit} bytes");
        Error::new(ErrorCode::RetryLater, message)
    })
}

pub(crate) fn validate_size(size_bytes: u64) -> Result<(), Failure> {
    if size_bytes > MAX_REQUEST_BYTES as u64 {
        let message =
            format!("request body is at least {size_bytes} bytes; the limit is {MAX_REQUEST_BYTES}");
        return Err(Failure::with_status(StatusCode::PAYLOAD_TOO_LARGE, Error::invalid_argument(message)));
    }
    Ok(())
}

/// Returns `None` at the end of the body. Trailers count as an empty chunk.
pub(crate) async fn read_chunk(body: &mut Body) -> Result<Option<Bytes>, Error> {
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
pub(crate) mod tests {
    use http_body_util::Channel;
    use zonemeta_memory::{MemoryClass, MemoryPool};

    use super::*;

    const MAX_RESERVED_BYTES: usize = 16 * MAX_REQUEST_BYTES;

    pub const MIN_BUDGET_BYTES: usize = 2 * MAX_REQUEST_BYTES;

    pub fn build_body_reader(share_bytes: usize) -> BodyReader {
        BodyReader::new(
            MemoryAccount::with_limit(share_bytes),
            MemoryAccount::with_limit(4 * share_bytes),
            MemoryAccount::with_limit(share_bytes),
        )
    }

    #[tokio::test]
    async fn read_one_largest_body_and_small_ones_in_an_exhausted_pool() {
        let pool = MemoryPool::new(0, 64 << 20);
        let [bodies, requests] =
            [MemoryClass::HttpBodies, MemoryClass::HttpRequests].map(|class| pool.get_account(class).clone());
        let (reader, caller) =
            (BodyReader::new(bodies, requests, MemoryAccount::with_limit(0)), Arc::default());
        let _largest =
            reader.read_body(&caller, build_body(MAX_REQUEST_BYTES), Version::HTTP_11).await.unwrap();
        let failure =
            reader.read_body(&Arc::default(), build_body(1 << 20), Version::HTTP_11).await.unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::RetryLater);
        reader.read_body(&caller, build_body(UNRESERVED_BYTES), Version::HTTP_11).await.unwrap();
    }

    #[tokio::test]
    async fn read_largest_body_beside_another_of_its_caller_in_an_exhausted_pool() {
        let pool = MemoryPool::new(0, 192 << 20);
        let [bodies, requests] =
            [MemoryClass::HttpBodies, MemoryClass::HttpRequests].map(|class| pool.get_account(class).clone());
        let (reader, caller) =
            (BodyReader::new(bodies, requests, MemoryAccount::with_limit(0)), Arc::default());
        let _first = reader.read_body(&caller, build_body(100 << 10), Version::HTTP_11).await.unwrap();
        let _largest =
            reader.read_body(&caller, build_body(MAX_REQUEST_BYTES), Version::HTTP_11).await.unwrap();
        let failure = reader.read_body(&caller, build_body(100 << 10), Version::HTTP_11).await.unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::RetryLater);
    }

    fn build_body(size_bytes: usize) -> Body {
        Body::from(vec![b' '; size_bytes])
    }

    #[tokio::test]
    async fn reject_only_large_bodies_while_budget_is_exhausted() {
        let reader = build_body_reader(MAX_RESERVED_BYTES);
        let mut bodies = Vec::new();
        for _ in 0..MAX_RESERVED_BYTES / MAX_REQUEST_BYTES {
            bodies.push(
                reader
                    .read_body(&Arc::default(), build_body(MAX_REQUEST_BYTES), Version::HTTP_11)
                    .await
                    .unwrap(),
            );
        }
        let failure = reader
            .read_body(&Arc::default(), build_body(MAX_REQUEST_BYTES), Version::HTTP_11)
            .await
            .unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::RetryLater);
        assert_eq!(
            reader
                .read_body(&Arc::default(), build_body(UNRESERVED_BYTES), Version::HTTP_11)
                .await
                .unwrap()
                .bytes
                .len(),
            UNRESERVED_BYTES
        );

        bodies.clear();
        assert_eq!(reader.budget.get_total(), 0);
    }

    #[tokio::test]
    async fn admit_other_callers_while_one_holds_all_the_bodies_that_it_can() {
        for (budget_bytes, size_bytes) in
            [(MIN_BUDGET_BYTES, 1 << 20), (MAX_RESERVED_BYTES, 1 << 20), (MAX_RESERVED_BYTES, 1)]
        {
            let (reader, caller, mut bodies) = (build_body_reader(budget_bytes), Arc::default(), Vec::new());
            while let Ok(body) = reader.read_body(&caller, build_body(size_bytes), Version::HTTP_11).await {
                bodies.push(body);
            }
            assert_eq!(reader.are_permits_short(), size_bytes == 1);
            reader.read_body(&Arc::default(), build_body(MAX_REQUEST_BYTES), Version::HTTP_11).await.unwrap();
        }
    }

    #[tokio::test]
    async fn limit_small_requests_by_the_memory_share() {
        for (share_bytes, expected_count) in [(4 << 20, 2048), (MAX_RESERVED_BYTES, 32_768)] {
            let (reader, mut bodies) = (build_body_reader(share_bytes), Vec::new());
            while let Ok(body) = reader.read_body(&Arc::default(), build_body(1), Version::HTTP_11).await {
                bodies.push(body);
            }
            assert_eq!(bodies.len(), expected_count, "share_bytes={share_bytes}");
        }
    }

    #[tokio::test]
    async fn reject_oversized_body_without_content_length() {
        let (mut sender, body) = Channel::<Bytes>::new(2);
        sender.send_data(vec![b' '; MAX_REQUEST_BYTES].into()).await.unwrap();
        sender.send_data(" ".into()).await.unwrap();
        drop(sender);
        let failure = build_body_reader(MAX_RESERVED_BYTES)
            .read_body(&Arc::default(), Body::new(body), Version::HTTP_11)
            .await
            .unwrap_err();
        assert_eq!(failure.status, 413);
    }

    #[tokio::test]
    async fn release_reservation_of_stalled_body_after_timeout() {
        let reader =
            BodyReader { timeout: Duration::from_millis(10), ..build_body_reader(MAX_RESERVED_BYTES) };
        let (mut sender, body) = Channel::<Bytes>::new(1);
        sender.send_data(vec![b' '; 1 << 20].into()).await.unwrap();
        let failure = reader.read_body(&Arc::default(), Body::new(body), Version::HTTP_11).await.unwrap_err();
        assert!(failure.error.message.contains("timeout"), "{failure:?}");
        assert_eq!(reader.budget.get_total(), 0);
    }
}
