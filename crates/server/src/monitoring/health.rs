//! `/health` and `/health/live`, and the plain listener that serves only them.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;

use crate::frontend::Monitored;
use crate::lifecycle::process::{build_runtime, spawn_thread};
use crate::network::listener::{AcceptedSocket, accept_sockets, bind_listener, resolve_listen_address};

/// Limits a whole connection, which carries one request.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits the request line and headers. It is the minimum of hyper.
const MAX_BUFFER_BYTES: usize = 8 << 10;
const ACCEPT_BATCH_SIZE: u32 = 32;

pub(crate) fn build_health_routes() -> Router<Arc<dyn Monitored>> {
    Router::new().route("/health", get(get_health)).route("/health/live", get(get_liveness))
}

/// `address`, the value of `parameter`, need not be a loopback address: the listener reveals no data.
pub(crate) fn bind_health_listener(parameter: &str, address: &str) -> anyhow::Result<TcpListener> {
    bind_listener(resolve_listen_address(parameter, address, true)?)
}

/// Serves `listener` without TLS until the process exits. It has its own thread, so that no load on the API delays a
/// liveness probe.
pub(crate) fn start_health_thread(listener: TcpListener, process: Arc<dyn Monitored>) -> anyhow::Result<()> {
    let (runtime, router) = (build_runtime()?, build_health_routes().with_state(process));
    let spawn_probe = move |socket| drop(tokio::spawn(serve_probe(socket, router.clone())));
    spawn_thread("health".into(), move || {
        runtime.block_on(accept_sockets(&listener, ACCEPT_BATCH_SIZE, spawn_probe))
    })
}

/// The caller is never authenticated, so the whole connection counts toward the limit on unfinished handshakes.
async fn serve_probe(socket: AcceptedSocket, router: Router) {
    let serving = socket.run_handshake(async |stream| {
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
        Ok(connection.await)
    });
    _ = tokio::time::timeout(PROBE_TIMEOUT, serving).await;
}

async fn get_health(State(process): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    match process.is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn get_liveness(State(process): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    match process.is_live() {
        true => (StatusCode::OK, "live\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "a worker is hung\n"),
    }
}
