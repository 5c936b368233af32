//! What the requests of one connection share: the caller, their queueing delay and their unsent responses.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{Extensions, HeaderMap};
use hyper::body::{Frame, SizeHint};
use tokio::sync::SetOnce;
use tokio::time::Instant;
use zonemeta_client::Client;
use zonemeta_memory::MemoryAccount;
use zonemeta_protocol::{Error, ErrorCode, MonotonicTime};
use zonemeta_transport::read_monotonic_clock;

use crate::Caller;
use crate::call_memory::RetryFilter;
use crate::shared_budget::{CallerUsage, Reservation, SharedBudget, get_caller_usage};

/// One connection may fill the budget of unsent responses divided by this.
const CONNECTION_BUDGET_DIVISOR: usize = 4;
/// A response up to this size is never refused. Its request permit bounds the total.
const MAX_SMALL_RESPONSE_BYTES: usize = 16 << 10;
/// A response up to this size skips the counter that all threads share. Request permits limit these to 16 MiB.
const MAX_UNCOUNTED_BYTES: usize = 512;
/// An HTTP/2 client can answer pings and still never open its window, so TCP's timeouts do not detect it.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// A connection with an unsent response checks its progress this often within each stall timeout.
const STALL_CHECK_COUNT: u32 = 3;
/// After a queueing delay of zero, the next requests skip its system call for this long.
const QUEUE_DELAY_INTERVAL: Duration = Duration::from_millis(5);
/// A first request that follows the handshake within this time has waited for it.
const MAX_HANDSHAKE_GAP: Duration = Duration::from_secs(1);

/// The host inserts an `Arc` of it into each request, as an extension.
pub struct Connection {
    pub(crate) client: Client,
    pub(crate) caller: Caller,
    pub(crate) usage: Arc<CallerUsage>,
    read_queue_delay: Box<dyn Fn() -> Duration + Send + Sync>,
    /// When `read_queue_delay` is next due, in nanoseconds of the monotonic clock.
    queue_delay_due_ns: AtomicU64,
    /// From the arrival of the connection's first bytes to the end of its handshake.
    handshake: Range<MonotonicTime>,
    has_request: AtomicBool,
    /// The latest argument of [`Connection::set_backlog_start`] in nanoseconds, or `u64::MAX`.
    backlog_start_ns: AtomicU64,
    /// The total of each [`crate::StreamCharge`].
    pub(crate) stream_bytes: AtomicUsize,
    pub(crate) is_admitted: fn() -> bool,
    pub(crate) retry_filter: RetryFilter,
    unsent: Mutex<UnsentResponses>,
    pub(crate) closing: SetOnce<()>,
}

#[derive(Default)]
struct UnsentResponses {
    size_bytes: usize,
    next_number: u64,
    /// By response number, and so oldest first.
    deadlines: BTreeMap<u64, Instant>,
    /// When the client last made progress or had no unsent response. `None` while it has none.
    progressed_at: Option<Instant>,
}

/// The body of a successful response.
pub(crate) struct EncodedBody {
    pub data: Vec<u8>,
    /// Whether the request changed nothing, so that `retry_later` may replace the response.
    pub is_read: bool,
}

impl Connection {
    /// `opened_at` is when the connection's first bytes arrived.
    /// `read_queue_delay` returns at most the time since the connection last received data. `is_admitted` is called
    /// once for each request, and returns whether the thread has the processor time for it.
    pub fn new(
        client: Client,
        remote_address: IpAddr,
        caller: Caller,
        opened_at: MonotonicTime,
        read_queue_delay: impl Fn() -> Duration + Send + Sync + 'static,
        is_admitted: fn() -> bool,
    ) -> Connection {
        Connection {
            client,
            usage: get_caller_usage(remote_address, caller.get_certificate_role()),
            caller,
            read_queue_delay: Box::new(read_queue_delay),
            queue_delay_due_ns: AtomicU64::new(0),
            handshake: opened_at..read_monotonic_clock(),
            has_request: AtomicBool::new(false),
            backlog_start_ns: AtomicU64::new(u64::MAX),
            stream_bytes: AtomicUsize::new(0),
            is_admitted,
            retry_filter: RetryFilter::default(),
            unsent: Mutex::default(),
            closing: SetOnce::new(),
        }
    }

    /// Makes each stream of calls end once it has answered those in progress.
    pub fn close_streams(&self) {
        _ = self.closing.set(());
    }

    /// `time` is the earliest at which the next requests can have arrived, if the socket's latest packet may be later.
    pub fn set_backlog_start(&self, time: Option<MonotonicTime>) {
        self.backlog_start_ns.store(time.map_or(u64::MAX, |time| time.0), Ordering::Relaxed);
    }

    pub(crate) fn from_extensions(extensions: &Extensions) -> Result<Arc<Connection>, Error> {
        extensions.get().cloned().ok_or_else(|| {
            Error::new(ErrorCode::Unauthenticated, "the request has no valid client certificate")
        })
    }

    /// Returns the time from which the timeout of a new request counts. Call it before reading the body: that lets
    /// the rest of a large one arrive, and so hides how long the request has waited.
    pub(crate) fn find_arrival_time(&self) -> MonotonicTime {
        let now = read_monotonic_clock();
        let mut delay = Duration::ZERO;
        if now.0 >= self.queue_delay_due_ns.load(Ordering::Relaxed) {
            delay = (self.read_queue_delay)();
            if delay.is_zero() {
                self.queue_delay_due_ns.store((now + QUEUE_DELAY_INTERVAL).0, Ordering::Relaxed);
            }
        }
        let arrived_at = MonotonicTime(
            now.0.saturating_sub(delay.as_nanos() as u64).min(self.backlog_start_ns.load(Ordering::Relaxed)),
        );
        let gap = arrived_at - self.handshake.end;
        if gap < MAX_HANDSHAKE_GAP && !self.has_request.swap(true, Ordering::Relaxed) {
            return arrived_at.min(self.handshake.start + gap);
        }
        arrived_at
    }

    /// Returns once a response has been unsent for too long, or sooner if the client reads nothing while
    /// `are_budgets_short`. The host must then close the connection.
    ///
    /// `read_delivered_bytes` returns the total that the client's host has acknowledged. Writes to the socket do not show
    /// a slow reader's progress, because the kernel accepts them megabytes apart.
    pub async fn wait_for_send_timeout(
        &self,
        are_budgets_short: impl Fn() -> bool,
        read_delivered_bytes: impl Fn() -> u64,
    ) {
        let mut counted_bytes = 0;
        loop {
            let (now, stall_limit) = (Instant::now(), self.usage.stalls.get_limit());
            let times = {
                let mut unsent = self.unsent.lock().unwrap();
                if !unsent.deadlines.is_empty()
                    && let delivered_bytes = read_delivered_bytes()
                    && delivered_bytes >= counted_bytes + stall_limit.min_progress_bytes
                {
                    counted_bytes = delivered_bytes;
                    unsent.record_progress();
                }
                unsent.deadlines.values().next().copied().zip(unsent.progressed_at)
            };
            let check_at = match times {
                None => now + stall_limit.timeout,
                Some((deadline, _)) if deadline <= now => return,
                Some((_, progressed_at))
                    if progressed_at + stall_limit.timeout <= now && are_budgets_short() =>
                {
                    return self.usage.stalls.record_stall();
                }
                Some((deadline, _)) => deadline.min(now + stall_limit.timeout / STALL_CHECK_COUNT),
            };
            tokio::time::sleep_until(check_at).await;
        }
    }
}

/// A node that was paused or short of CPU answers its backlog at once, and does not execute it for callers that have left.
pub(crate) fn compute_remaining_time(
    arrived_at: MonotonicTime,
    timeout: Duration,
) -> Result<Duration, Error> {
    let delay = Duration::from_millis((read_monotonic_clock() - arrived_at).as_millis() as u64);
    timeout.checked_sub(delay).filter(|remaining| !remaining.is_zero()).ok_or_else(|| {
        let message =
            format!("the request waited {delay:?} at this node; timeout_ms is {}", timeout.as_millis());
        Error::new(ErrorCode::RetryLater, message)
    })
}

impl UnsentResponses {
    fn record_progress(&mut self) {
        self.progressed_at = (!self.deadlines.is_empty()).then(Instant::now);
    }
}

/// Counts the bytes of all responses of a node that are not written to their sockets yet. Below its limits, it
/// admits a response of any size.
pub(crate) struct ResponseBudget {
    unsent_bytes: SharedBudget,
}

impl ResponseBudget {
    pub fn new(account: MemoryAccount) -> ResponseBudget {
        ResponseBudget { unsent_bytes: SharedBudget::new(account, 0, |caller| &caller.unsent_bytes) }
    }

    fn reserve_bytes(&self, connection: &Connection, size_bytes: usize) -> Option<Reservation<'_>> {
        (size_bytes > MAX_UNCOUNTED_BYTES).then(|| {
            let mut reservation = self.unsent_bytes.create_reservation(&connection.usage);
            reservation.set_size(size_bytes);
            reservation
        })
    }

    /// Whether less than the share of one connection remains.
    pub fn is_short(&self) -> bool {
        let limit_bytes = self.unsent_bytes.account.get_limit_bytes();
        self.unsent_bytes.get_total() > limit_bytes - limit_bytes / CONNECTION_BUDGET_DIVISOR
    }

    pub fn check_capacity(&self, connection: &Connection) -> Result<(), Error> {
        let connection_limit_bytes = self.unsent_bytes.account.get_limit_bytes() / CONNECTION_BUDGET_DIVISOR;
        let (scope, limit) = if connection.unsent.lock().unwrap().size_bytes >= connection_limit_bytes {
            ("connection", connection_limit_bytes)
        } else if let Err(reached_limit) = self.unsent_bytes.check_capacity(&connection.usage, 1) {
            reached_limit
        } else {
            return Ok(());
        };
        let message = format!("unread responses of this {scope} reached the limit of {limit} bytes");
        Err(Error::new(ErrorCode::RetryLater, message))
    }

    /// Returns a body that counts toward the limits, and holds `permit`, until it is sent.
    pub fn admit_response(
        &'static self,
        connection: Arc<Connection>,
        permit: Reservation<'static>,
        body: EncodedBody,
        build_trailers: Option<fn() -> HeaderMap>,
    ) -> Result<Body, Error> {
        self.check_response(&connection, &body)?;
        let data = Some(self.track_response(connection, permit, body.data));
        Ok(Body::new(ResponseFrames { data, build_trailers }))
    }

    /// Refuses a large read at the limits.
    pub fn check_response(&self, connection: &Connection, body: &EncodedBody) -> Result<(), Error> {
        if body.data.len() > MAX_SMALL_RESPONSE_BYTES && body.is_read {
            self.check_capacity(connection)
        } else {
            Ok(())
        }
    }

    /// Fails at the limits, unless `connection` has next to nothing unsent.
    pub fn check_backlog(&self, connection: &Connection) -> Result<(), Error> {
        let has_backlog = connection.unsent.lock().unwrap().size_bytes > MAX_SMALL_RESPONSE_BYTES;
        if has_backlog { self.check_capacity(connection) } else { Ok(()) }
    }

    /// Like [`ResponseBudget::admit_response`], without a check.
    pub fn track_response(
        &'static self,
        connection: Arc<Connection>,
        permit: Reservation<'static>,
        data: Vec<u8>,
    ) -> Bytes {
        Bytes::from_owner(UnsentBody::new(data, connection, self, permit))
    }
}

struct ResponseFrames {
    data: Option<Bytes>,
    build_trailers: Option<fn() -> HeaderMap>,
}

impl HttpBody for ResponseFrames {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let frame = self.data.take().map(Frame::data);
        Poll::Ready(frame.or_else(|| Some(Frame::trailers(self.build_trailers.take()?()))).map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_none() && self.build_trailers.is_none()
    }

    /// An exact size becomes the `content-length` header, which gRPC does not need.
    fn size_hint(&self) -> SizeHint {
        match self.build_trailers {
            Some(_) => SizeHint::default(),
            None => SizeHint::with_exact(self.data.as_ref().map_or(0, |data| data.len() as u64)),
        }
    }
}

/// hyper drops it after it has written the last byte, or with the connection.
struct UnsentBody {
    data: Vec<u8>,
    number: u64,
    connection: Arc<Connection>,
    _reservation: Option<Reservation<'static>>,
    _permit: Reservation<'static>,
}

impl UnsentBody {
    fn new(
        data: Vec<u8>,
        connection: Arc<Connection>,
        budget: &'static ResponseBudget,
        permit: Reservation<'static>,
    ) -> UnsentBody {
        let reservation = budget.reserve_bytes(&connection, data.len());
        let mut unsent = connection.unsent.lock().unwrap();
        let number = unsent.next_number;
        unsent.next_number += 1;
        unsent.size_bytes += data.len();
        let now = Instant::now();
        unsent.deadlines.insert(number, now + SEND_TIMEOUT);
        unsent.progressed_at.get_or_insert(now);
        drop(unsent);
        UnsentBody { data, number, connection, _reservation: reservation, _permit: permit }
    }
}

impl AsRef<[u8]> for UnsentBody {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for UnsentBody {
    fn drop(&mut self) {
        let mut unsent = self.connection.unsent.lock().unwrap();
        unsent.size_bytes -= self.data.len();
        unsent.deadlines.remove(&self.number);
        unsent.record_progress();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;
    use std::sync::atomic::AtomicU32;

    use zonemeta_transport::StallLimit;

    use super::*;

    const STALL_TIMEOUT: Duration = StallLimit::FIRST.timeout;
    const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
    const MIN_PROGRESS_BYTES: u64 = StallLimit::FIRST.min_progress_bytes;
    const MAX_CONNECTION_UNSENT_BYTES: usize = 32 << 20;
    const MAX_NODE_UNSENT_BYTES: usize = 4 * MAX_CONNECTION_UNSENT_BYTES;

    fn allocate_address() -> IpAddr {
        static ADDRESS_COUNT: AtomicU32 = AtomicU32::new(0);
        IpAddr::from(ADDRESS_COUNT.fetch_add(1, Ordering::Relaxed).to_be_bytes())
    }

    fn build_connection() -> Arc<Connection> {
        build_connection_from(allocate_address())
    }

    fn build_connection_from(address: IpAddr) -> Arc<Connection> {
        // No test executes an operation, so the client never dials.
        let client =
            Client::new(zonemeta_client::ClientConfig::new(vec!["unused.invalid:1".into()])).unwrap();
        let opened_at = read_monotonic_clock();
        Arc::new(Connection::new(
            client,
            address,
            Caller::LOCAL,
            opened_at,
            || Duration::from_millis(300),
            || true,
        ))
    }

    fn admit_bytes(
        budget: &'static ResponseBudget,
        connection: &Arc<Connection>,
        size_bytes: usize,
        is_read: bool,
    ) -> Result<Body, Error> {
        static PERMITS: LazyLock<SharedBudget> = LazyLock::new(|| {
            SharedBudget::new(MemoryAccount::with_limit(0), 0, |caller| &caller.request_bytes)
        });
        let body = EncodedBody { data: vec![0; size_bytes], is_read };
        budget.admit_response(connection.clone(), PERMITS.create_reservation(&connection.usage), body, None)
    }

    #[tokio::test]
    async fn subtract_queue_delay_from_timeout() {
        let compute_remaining_ms = |timeout_ms| {
            let result = compute_remaining_time(
                build_connection().find_arrival_time(),
                Duration::from_millis(timeout_ms),
            );
            result.map(|remaining| remaining.as_millis()).map_err(|error| error.code)
        };
        let started_at = Instant::now();
        let remaining_ms = compute_remaining_ms(1000).unwrap();
        assert!((700 - started_at.elapsed().as_millis()..=700).contains(&remaining_ms), "{remaining_ms}");
        assert_eq!(compute_remaining_ms(300), Err(ErrorCode::RetryLater));
        assert_eq!(compute_remaining_ms(1), Err(ErrorCode::RetryLater));
    }

    #[tokio::test]
    async fn refuse_only_large_reads_at_the_limits() {
        let (budget, mut responses) = (
            &*Box::leak(Box::new(ResponseBudget::new(MemoryAccount::with_limit(MAX_NODE_UNSENT_BYTES)))),
            Vec::new(),
        );
        let large_bytes = MAX_SMALL_RESPONSE_BYTES + 1;
        for _ in 0..MAX_NODE_UNSENT_BYTES / MAX_CONNECTION_UNSENT_BYTES {
            let connection = build_connection();
            responses.push(admit_bytes(budget, &connection, MAX_CONNECTION_UNSENT_BYTES, true).unwrap());
            let error = admit_bytes(budget, &connection, large_bytes, true).unwrap_err();
            assert!(error.code == ErrorCode::RetryLater && error.message.contains("connection"), "{error:?}");
        }
        let connection = build_connection();
        let error = admit_bytes(budget, &connection, large_bytes, true).unwrap_err();
        assert!(error.message.contains("node"), "{error:?}");
        _ = admit_bytes(budget, &connection, large_bytes, false).unwrap();
        _ = admit_bytes(budget, &connection, MAX_SMALL_RESPONSE_BYTES, true).unwrap();

        responses.clear();
        assert_eq!(budget.unsent_bytes.get_total(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn admit_large_reads_after_closing_the_connections_that_stall() {
        let budget =
            &*Box::leak(Box::new(ResponseBudget::new(MemoryAccount::with_limit(MAX_NODE_UNSENT_BYTES))));
        for connection in [(); 4].map(|()| build_connection()) {
            let response = admit_bytes(budget, &connection, MAX_CONNECTION_UNSENT_BYTES, true).unwrap();
            tokio::spawn(async move {
                connection.wait_for_send_timeout(|| budget.is_short(), || 0).await;
                drop(response);
            });
        }
        tokio::time::sleep(STALL_TIMEOUT + STALL_CHECK_INTERVAL).await;
        let result = admit_bytes(budget, &build_connection(), MAX_SMALL_RESPONSE_BYTES + 1, true);
        assert!(result.is_ok(), "a connection without unread responses is refused: {result:?}");
    }

    const READ_COUNT: usize = 100;

    /// Returns how many of [`READ_COUNT`] large reads are admitted while `stalling_address` opens stalled connections.
    async fn count_admitted_reads(stalling_address: IpAddr, reader_address: IpAddr) -> usize {
        const INTERVAL: Duration = Duration::from_millis(70);
        let budget =
            &*Box::leak(Box::new(ResponseBudget::new(MemoryAccount::with_limit(MAX_NODE_UNSENT_BYTES))));
        let mut admitted_count = 0;
        for _ in 0..READ_COUNT {
            for connection in [(); 2].map(|()| build_connection_from(stalling_address)) {
                if let Ok(response) = admit_bytes(budget, &connection, MAX_CONNECTION_UNSENT_BYTES, true) {
                    tokio::spawn(async move {
                        connection.wait_for_send_timeout(|| budget.is_short(), || 0).await;
                        drop(response);
                    });
                }
                tokio::time::sleep(INTERVAL).await;
            }
            let reader = build_connection_from(reader_address);
            let result = admit_bytes(budget, &reader, MAX_SMALL_RESPONSE_BYTES + 1, true);
            admitted_count += usize::from(result.is_ok());
        }
        admitted_count
    }

    #[tokio::test(start_paused = true)]
    async fn admit_large_reads_while_another_client_keeps_opening_stalled_connections() {
        let admitted_count = count_admitted_reads(allocate_address(), allocate_address()).await;
        assert_eq!(admitted_count, READ_COUNT, "new stalled connections keep the budget full");
    }

    /// The reader shares its address and role with that client.
    #[tokio::test(start_paused = true)]
    async fn admit_large_reads_while_their_own_client_keeps_opening_stalled_connections() {
        let address = allocate_address();
        let admitted_count = count_admitted_reads(address, address).await;
        assert!(
            admitted_count >= READ_COUNT / 2,
            "new stalled connections keep the budget full: {admitted_count} of {READ_COUNT} reads were admitted"
        );
    }

    #[tokio::test]
    async fn admit_large_reads_while_another_client_exceeds_the_budget_with_writes() {
        let budget =
            &*Box::leak(Box::new(ResponseBudget::new(MemoryAccount::with_limit(MAX_NODE_UNSENT_BYTES))));
        let connection = build_connection();
        let responses =
            [(); 5].map(|()| admit_bytes(budget, &connection, MAX_CONNECTION_UNSENT_BYTES, false));
        assert!(budget.is_short());
        _ = admit_bytes(budget, &build_connection(), MAX_CONNECTION_UNSENT_BYTES, true).unwrap();
        drop(responses);
        assert_eq!(budget.unsent_bytes.get_total(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn keep_a_slow_connection_that_reads_while_the_budgets_are_short() {
        let (budget, connection) = (
            &*Box::leak(Box::new(ResponseBudget::new(MemoryAccount::with_limit(MAX_NODE_UNSENT_BYTES)))),
            build_connection(),
        );
        let _response = admit_bytes(budget, &connection, MAX_CONNECTION_UNSENT_BYTES, true).unwrap();
        let (start_time, reading_time) = (Instant::now(), 5 * STALL_TIMEOUT);
        let read_delivered_bytes = || {
            let step_count =
                start_time.elapsed().min(reading_time).div_duration_f64(STALL_TIMEOUT / 2) as u64;
            // The second term stands for answers to pings, which continue after the client has stopped reading.
            step_count * MIN_PROGRESS_BYTES + 1000 * start_time.elapsed().as_secs()
        };
        connection.wait_for_send_timeout(|| true, read_delivered_bytes).await;
        assert_eq!(start_time.elapsed(), reading_time + STALL_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn time_out_only_while_a_response_is_unsent() {
        let (budget, connection) = (
            &*Box::leak(Box::new(ResponseBudget::new(MemoryAccount::with_limit(MAX_NODE_UNSENT_BYTES)))),
            build_connection(),
        );
        _ = admit_bytes(budget, &connection, 1, true).unwrap();
        tokio::time::timeout(3 * SEND_TIMEOUT, connection.wait_for_send_timeout(|| false, || 0))
            .await
            .unwrap_err();
        let _response = admit_bytes(budget, &connection, 1, true).unwrap();
        let queued_at = Instant::now();
        connection.wait_for_send_timeout(|| false, || 0).await;
        assert_eq!(queued_at.elapsed(), SEND_TIMEOUT);
    }
}
