//! The HTTP listener and the node's own client, on a thread of their own.

use std::net::TcpListener;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Router, middleware};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Semaphore;
use zonemeta_client::{Client, ClientConfig};
use zonemeta_http::Connection;
use zonemeta_transport::accept_stream;

use crate::host::Environment;
use crate::listener::{AcceptedSocket, accept_sockets};
use crate::process::{build_runtime, spawn_thread};

/// Every node is a client of the controller. If it is slow, this limits their handshakes to 200 per second.
const RECONNECT_DELAY_PER_NODE: Duration = Duration::from_millis(5);
/// Also closes an idle HTTP/1 connection, and is the interval of pings on an idle HTTP/2 connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Limits the request line and headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;
const MAX_STREAM_COUNT: u32 = 256;
/// The kernel counts in ticks of at most this length, so it can overstate a delay by that much.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);
const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

struct HttpServer {
    environment: Arc<Environment>,
    router: Router,
    connection_permits: Semaphore,
}

/// Starts the thread and returns the client that it drives.
pub(crate) fn start_http(environment: Arc<Environment>, listener: TcpListener) -> anyhow::Result<Client> {
    let runtime = build_runtime()?;
    let context = runtime.enter();
    let client = Client::new(build_client_config(&environment))?;
    let health_environment = environment.clone();
    let is_ready = move || health_environment.metrics.is_ready();
    let is_loopback = listener.local_addr()?.ip().is_loopback();
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/health", get(get_health))
        .route("/health/live", get(get_liveness))
        .route_layer(middleware::from_fn_with_state(is_loopback, zonemeta_http::reject_foreign_origin))
        .with_state(environment.clone())
        .merge(zonemeta_http::build_router(client.clone(), is_loopback, is_ready));
    tokio::spawn(crate::clock_error::log_clock_errors(environment.clone()));
    drop(context);
    let connection_permits = Semaphore::new(environment.max_client_count);
    let server = Arc::new(HttpServer { environment, router, connection_permits });
    spawn_thread("http".into(), move || {
        runtime.block_on(accept_sockets(&listener, |socket| {
            _ = tokio::spawn(server.clone().serve_connection(socket))
        }))
    })?;
    Ok(client)
}

/// The node's own address comes first, so that a starting cluster does not converge on one seed.
fn build_client_config(environment: &Environment) -> ClientConfig {
    let mut nodes = environment.config.nodes.clone();
    let own_index = nodes.iter().position(|node| node.id == environment.config.id);
    nodes.rotate_left(own_index.unwrap_or(0));
    let endpoints = nodes.into_iter().map(|node| node.address).collect();
    let mut config = ClientConfig { tls: environment.tls.clone(), ..ClientConfig::new(endpoints) };
    let node_count = environment.config.nodes.len() as u32;
    config.core.reconnect_after = config.core.reconnect_after.max(RECONNECT_DELAY_PER_NODE * node_count);
    config
}

impl HttpServer {
    async fn serve_connection(self: Arc<Self>, socket: AcceptedSocket) {
        let (environment, remote_address) = (&self.environment, socket.remote_address);
        let descriptor = socket.as_raw_fd();
        let stream =
            match socket.run_handshake(|socket| accept_stream(socket, environment.tls.as_ref())).await {
                Ok(stream) => stream,
                Err(error) => {
                    environment.metrics.failed_handshakes.inc();
                    return environment.log_limiter.log_connection_error(remote_address, &error);
                }
            };
        let Ok(_permit) = self.connection_permits.try_acquire() else {
            let message =
                format!("closed an HTTP connection at the limit of {}", environment.max_client_count);
            return environment.log_limiter.log_warning(message);
        };
        // A request that outlives `descriptor` has no caller, so its delay does not matter.
        let connection = Arc::new(Connection::new(stream.get_role(), move || read_queue_delay(descriptor)));
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
            environment.metrics.http_requests.inc();
            request.extensions_mut().insert(connection.clone());
            router.call(request)
        });
        // The builder waits without a timeout for the bytes that tell the HTTP version.
        let mut read_half = BufReader::with_capacity(64, stream.read_half);
        let Ok(Ok(_)) = tokio::time::timeout(HEADER_TIMEOUT, read_half.fill_buf()).await else { return };
        let stream = TokioIo::new(tokio::io::join(read_half, stream.write_half));
        let builder = configure_connection();
        let result = tokio::select! {
            result = builder.serve_connection(stream, service) => result,
            () = connection.wait_for_send_timeout() => Err("the client does not read a response".into()),
        };
        if let Err(error) = result {
            tracing::debug!("the HTTP connection with {remote_address} ended: {error}");
        }
    }
}

/// Returns at most the time since the TCP socket `descriptor` last received data, and zero if it is closed. Unlike
/// a timestamp taken here, it includes the time in the accept queue and in the receive buffer.
fn read_queue_delay(descriptor: RawFd) -> Duration {
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `size_bytes` of it.
    let delay_ms = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut size_bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
        libc::getsockopt(
            descriptor,
            libc::SOL_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size_bytes,
        );
        info.tcpi_last_data_recv
    };
    Duration::from_millis(delay_ms.into()).saturating_sub(MAX_KERNEL_TICK)
}

fn configure_connection() -> auto::Builder<TokioExecutor> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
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
        .max_concurrent_streams(MAX_STREAM_COUNT);
    builder
}

async fn get_metrics(State(environment): State<Arc<Environment>>) -> impl IntoResponse {
    environment
        .tls
        .iter()
        .for_each(|tls| environment.metrics.set_certificate_expiry(tls.get_expiry_time_s()));
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], environment.metrics.encode_text())
}

async fn get_health(State(environment): State<Arc<Environment>>) -> impl IntoResponse {
    match environment.metrics.is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn get_liveness(State(environment): State<Arc<Environment>>) -> impl IntoResponse {
    match environment.metrics.is_live() {
        true => (StatusCode::OK, "live\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "a worker is hung\n"),
    }
}
