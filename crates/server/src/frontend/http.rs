//! Serves HTTP/1 and HTTP/2 connections: the API, health and metrics.

use std::net::TcpListener;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Router, middleware};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use hyper::rt::Executor;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use zonemeta_client::Client;
use zonemeta_http::{Connection, MetadataService, ResponseFuture, StreamCharge, StreamHost};
use zonemeta_memory::MemoryClass;
use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::{accept_stream, read_monotonic_clock};

use super::chunked_stream::ChunkedStream;
use super::connection_meter::ConnectionMeter;
use super::{Frontend, RequestWeight, load};
use crate::monitoring::health::build_health_routes;
use crate::network::connection_limit::ConnectionLimit;
use crate::network::listener::AcceptedSocket;

/// Also closes an idle HTTP/1 connection, and is the interval of pings on an idle HTTP/2 connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// The requests of a revoked credential that were accepted in time have this much longer to end.
const REVOKED_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a connection checks whether a growing catalog has lowered the limit of connections.
const LIMIT_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a stopping process waits for its connections. A stream such as gRPC's `Health.Watch` never ends.
/// A node must exit within the 3 s after its departure during which its peers keep their links suspended.
pub(crate) const CLOSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this part of it, the operations in progress end with an error, so that their callers get an answer.
const OPERATION_STOP_TIMEOUT: Duration = Duration::from_millis(1000);
/// Limits the request line and headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// What an idle connection takes at most.
pub(crate) const CONNECTION_BYTES: usize = 30 << 10;
/// Enough for one connection to overload a thread. Its calls then get `retry_later`, and do not wait at the caller.
const MAX_STREAM_COUNT: u32 = 4096;
/// The kernel counts in ticks of at most this length, so it can overstate a delay by that much.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);
const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The HTTP and gRPC requests that all frontend threads have answered with `retry_later`.
static HTTP_REJECTIONS: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Whether the process is about to exit. Each connection holds a receiver until it is closed.
static IS_CLOSING: LazyLock<watch::Sender<bool>> = LazyLock::new(watch::Sender::default);

/// Closes the listener, and each connection once it has answered its requests. HTTP/2 callers get `GOAWAY`, and send
/// their next calls elsewhere.
pub(crate) async fn close_http_connections() {
    IS_CLOSING.send_replace(true);
    _ = tokio::time::timeout(CLOSE_TIMEOUT, IS_CLOSING.closed()).await;
}

pub(super) async fn stop_operations_before_exit(client: Client) {
    wait_for_closing().await;
    tokio::time::sleep(OPERATION_STOP_TIMEOUT).await;
    client.stop_operations();
}

async fn wait_for_closing() {
    _ = IS_CLOSING.subscribe().wait_for(|is_closing| *is_closing).await;
}

async fn wait_for_connection_closing(caller: &zonemeta_http::Caller, limit: &ConnectionLimit) {
    let wait_for_excess = async {
        while !limit.is_exceeded() {
            tokio::time::sleep(LIMIT_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        () = wait_for_excess => {}
        () = wait_for_closing() => {}
        () = super::wait_for_revocation_timeout(caller) => {}
    }
}

/// Returns the counter of the whole process, after adding it to `registry`.
pub(crate) fn register_http_rejections(registry: &mut Registry) -> Counter {
    let help = "HTTP and gRPC requests that were answered with retry_later";
    registry.register("http_rejections", help, HTTP_REJECTIONS.clone());
    HTTP_REJECTIONS.clone()
}

/// What `/health`, `/health/live` and `/metrics` report.
pub(crate) trait Monitored: Send + Sync {
    fn is_ready(&self) -> bool;
    fn is_live(&self) -> bool;
    fn encode_metrics(&self) -> String;
}

struct StreamAdmission {
    requests: Counter,
}

impl StreamHost for StreamAdmission {
    fn admit_call(&self) -> bool {
        self.requests.inc();
        load::admit_request(RequestWeight::Streamed)
    }

    fn count_rejection(&self) {
        HTTP_REJECTIONS.inc();
    }
}

impl Frontend {
    pub fn serve_http(
        self: &Arc<Self>,
        listener: TcpListener,
        process: Arc<dyn Monitored>,
    ) -> anyhow::Result<()> {
        let _context = self.threads[0].runtime.enter();
        let is_loopback = listener.local_addr()?.ip().is_loopback();
        let health_process = process.clone();
        let (api_router, grpc) = zonemeta_http::build_router(is_loopback, move || health_process.is_ready());
        let router = build_health_routes()
            .route("/metrics", get(get_metrics))
            .route_layer(middleware::from_fn_with_state(is_loopback, zonemeta_http::reject_foreign_origin))
            .with_state(process)
            .merge(api_router);
        let frontend = self.clone();
        let accepting = self.serve_listener(listener, move |socket, client| {
            frontend.clone().serve_http_connection(socket, client, router.clone(), grpc)
        });
        tokio::spawn(async move {
            wait_for_closing().await;
            accepting.abort();
        });
        Ok(())
    }

    async fn serve_http_connection(
        self: Arc<Self>,
        socket: AcceptedSocket,
        client: Client,
        router: Router,
        grpc: MetadataService,
    ) {
        let (descriptor, remote_address) = (socket.as_raw_fd(), socket.remote_address);
        let opened_at = MonotonicTime(
            read_monotonic_clock().0.saturating_sub(read_queue_delay(descriptor).as_nanos() as u64),
        );
        let admission = self.admit_connection(
            &self.http_connection_limit,
            socket,
            |socket| accept_stream(socket, self.get_tls()),
            |stream| stream.identity,
        );
        let Some((stream, permit)) = admission.await else { return };
        let _reservation =
            self.settings.memory.get_account(MemoryClass::HttpConnections).reserve_bytes(CONNECTION_BYTES);
        let identification = self.identify_caller(stream.identity, remote_address.ip(), permit);
        let Some((caller, _permit)) = identification.await else { return };
        let _exit_guard = IS_CLOSING.subscribe();
        // A request that outlives `descriptor` has no caller, so its delay does not matter.
        let connection = Arc::new(Connection::new(
            client,
            remote_address.ip(),
            caller.clone(),
            opened_at,
            move || read_queue_delay(descriptor),
            || load::admit_request(RequestWeight::Http),
        ));
        let router = TowerToHyperService::new(router);
        let stream = ChunkedStream::new(stream.read_half, stream.write_half);
        let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
            self.settings.http_requests.inc();
            let (charge, http1_stream) = match request.version() {
                hyper::Version::HTTP_2 => (Some(StreamCharge::new(&connection, request.uri().path())), None),
                _ => (None, Some(stream.clone())),
            };
            http1_stream.iter().for_each(|stream| stream.set_request_active(true));
            let response: ResponseFuture = match MetadataService::find_method_name(request.uri().path()) {
                Some(MetadataService::STREAM_METHOD_NAME) if request.version() == hyper::Version::HTTP_2 => {
                    let host = StreamAdmission { requests: self.settings.http_requests.clone() };
                    let (response, serving) = grpc.open_stream(&connection, request.map(Body::new), host);
                    stream.execute(serving);
                    Box::pin(std::future::ready(Ok(response)))
                }
                Some(_) => grpc.serve_request(&connection, request.map(Body::new)),
                None if let Some(refusal) =
                    zonemeta_http::find_path_refusal(&connection, request.uri().path()) =>
                {
                    Box::pin(std::future::ready(Ok(refusal)))
                }
                None => {
                    request.extensions_mut().insert(connection.clone());
                    Box::pin(router.call(request))
                }
            };
            response.map_ok(move |response| {
                if zonemeta_http::is_retry_later(&response) {
                    HTTP_REJECTIONS.inc();
                }
                http1_stream.iter().for_each(|stream| stream.set_request_active(false));
                match charge {
                    Some(charge) => charge.cover_response(response),
                    None => response,
                }
            })
        });
        let builder = configure_connection(stream.clone());
        let serving = async {
            let mut serving = pin!(builder.serve_connection(TokioIo::new(stream.clone()), service));
            // The set polls its future only after a wakeup. Each poll takes a lock that all threads share.
            let mut closing = FuturesUnordered::from_iter([wait_for_connection_closing(
                &caller,
                &self.http_connection_limit,
            )]);
            tokio::select! {
                biased;
                result = &mut serving => return result,
                _ = closing.next() => serving.as_mut().graceful_shutdown(),
            }
            connection.close_streams();
            tokio::select! {
                biased;
                result = serving => result,
                // A graceful shutdown waits for a request's body and for the client's ping.
                () = tokio::time::sleep(REVOKED_SHUTDOWN_TIMEOUT), if caller.is_revoked() => Ok(()),
            }
        };
        let send_timeout = connection.wait_for_send_timeout(zonemeta_http::are_budgets_short, || {
            read_tcp_info(descriptor).tcpi_bytes_acked
        });
        let result = tokio::select! {
            result = stream.run_connection(serving, ConnectionMeter::new(connection.clone(), opened_at)) => result.unwrap_or_else(|error| Err(error.into())),
            () = send_timeout => Err("the client does not read a response".into()),
        };
        // The response to a malformed request is still in the buffer.
        _ = tokio::time::timeout(FLUSH_TIMEOUT, stream.flush_output()).await;
        if let Err(error) = result {
            tracing::debug!("the HTTP connection with {remote_address} ended: {error}");
        }
    }
}

/// Returns at most the time since the TCP socket `descriptor` last received data, and zero if it is closed. Unlike
/// a timestamp taken here, it includes the time in the accept queue and in the receive buffer.
fn read_queue_delay(descriptor: RawFd) -> Duration {
    let delay_ms = read_tcp_info(descriptor).tcpi_last_data_recv;
    Duration::from_millis(delay_ms.into()).saturating_sub(MAX_KERNEL_TICK)
}

/// All fields are zero if `descriptor` is closed.
pub(crate) fn read_tcp_info(descriptor: RawFd) -> libc::tcp_info {
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `size_bytes` of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut size_bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
        libc::getsockopt(
            descriptor,
            libc::SOL_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size_bytes,
        );
        info
    }
}

fn configure_connection(executor: ChunkedStream) -> auto::Builder<ChunkedStream> {
    let mut builder = auto::Builder::new(executor);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        // Otherwise hyper copies a response into a buffer that the response budget does not count.
        .writev(true);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(HEADER_TIMEOUT)
        .auto_date_header(false)
        // Otherwise 21 calls that time out during a pause close the connection.
        .max_pending_accept_reset_streams(4 * MAX_STREAM_COUNT as usize)
        // Each body frame of a request that was refused unread counts as such an error. `ConnectionMeter` bounds their resets.
        .max_local_error_reset_streams(None)
        .max_concurrent_streams(MAX_STREAM_COUNT);
    builder
}

async fn get_metrics(State(process): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], process.encode_metrics())
}
