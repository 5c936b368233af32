//! The interfaces on the HTTP address: `POST /v1/<operation>`, gRPC and the dashboard. The connection's client
//! executes their requests.
//!
//! The host owns the listener, TLS, the connection limit and the header timeout, and authenticates each
//! request by inserting a [`Connection`] extension.

mod authorization;
mod body;
mod budgets;
mod call;
mod call_memory;
mod connection;
mod dashboard;
mod failure;
mod grpc;
mod operations;
mod origin;
mod request;
mod response;
mod shared_budget;
mod slow_calls;
mod stream_memory;

use std::ops::Deref;
use std::time::Duration;

use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use axum::{Router, middleware};
use zonemeta_client::OperationLabel;
use zonemeta_protocol::{Error, ErrorCode, MonotonicTime};
use zonemeta_transport::read_monotonic_clock;

pub use crate::authorization::{Caller, CredentialDirectory, Execution, write_audit_line};
use crate::body::BufferedBody;
use crate::budgets::get_budgets;
pub use crate::budgets::{are_budgets_short, initialize_budgets};
pub use crate::call::{Call, execute_call};
pub use crate::connection::Connection;
use crate::connection::{EncodedBody, compute_remaining_time};
pub use crate::failure::is_retry_later;
use crate::failure::{Failure, truncate_text};
pub use crate::grpc::{MetadataService, ResponseFuture, StreamHost, proto};
pub use crate::origin::reject_foreign_origin;
pub use crate::request::{DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS, parse_request};
pub use crate::response::{BatchResult, ErrorBody, ErrorDetail, RecordBody, SuccessBody, VersionBody};
pub use crate::shared_budget::{CallerUsage, get_caller_usage};
pub use crate::slow_calls::{SLOW_CALLS, Slowest};
pub use crate::stream_memory::{StreamCharge, StreamReservation};

const PATH_PREFIX: &str = "/v1/";
const MAX_CALL_ID_BYTES: usize = 64;

/// Builds the routes, and the gRPC service. `is_loopback` says that the listener is bound to a loopback
/// address, and restricts the `Host` header accordingly. Requires a tokio runtime.
pub fn build_router(
    is_loopback: bool,
    is_ready: impl Fn() -> bool + Send + 'static,
) -> (Router, MetadataService) {
    let router = Router::new()
        .route("/v1/{operation}", any(handle_operation))
        .merge(dashboard::build_router())
        .merge(grpc::build_router(is_ready))
        .fallback(reject_unknown_path)
        .layer(middleware::from_fn_with_state(is_loopback, reject_foreign_origin))
        .layer(middleware::from_fn(repeat_call_id));
    (router, MetadataService { is_loopback })
}

/// Returns the refusal of a path that the connection's caller may not use. A path that this list omits is denied to a
/// credential that is limited to buckets. Operations are authorized once they are parsed.
pub fn find_path_refusal(connection: &Connection, path: &str) -> Option<Response> {
    const OPEN_PREFIXES: [&str; 3] = [PATH_PREFIX, "/grpc.health.", "/grpc.reflection."];
    if OPEN_PREFIXES.iter().any(|prefix| path.starts_with(prefix))
        || matches!(path, "/health" | "/health/live")
    {
        return None;
    }
    connection.caller.authorize_cluster_path(path).err().map(|error| Failure::from(error).into_response())
}

/// Lets a client verify that a response belongs to its request.
async fn repeat_call_id(request: Request, next: middleware::Next) -> Response {
    const NAME: &str = "zonemeta-call-id";
    let call_id = request.headers().get(NAME).filter(|call_id| call_id.len() <= MAX_CALL_ID_BYTES);
    // A clone would keep the buffer of all headers.
    let call_id = call_id.and_then(|call_id| HeaderValue::from_bytes(call_id.as_bytes()).ok());
    let mut response = next.run(request).await;
    if let Some(call_id) = call_id {
        response.headers_mut().insert(NAME, call_id);
    }
    response
}

async fn handle_operation(request: Request) -> Result<Response, Failure> {
    let (parts, body) = request.into_parts();
    let connection = Connection::from_extensions(&parts.extensions);
    let name = parts.uri.path().strip_prefix(PATH_PREFIX).unwrap_or_default();
    let endpoint = validate_method(&parts.method).and_then(|()| Ok(request::find_endpoint(name)?));
    let version = parts.version;
    // One HTTP/2 connection can have thousands of requests that wait for their bodies. Each would keep a read buffer.
    drop(parts);
    // The body is read before any rejection: closing a connection with unread data resets it, and the reset
    // can discard the response.
    let caller = connection.as_ref().map(|connection| connection.usage.clone()).unwrap_or_default();
    let arrived_at = connection.as_ref().map(|connection| connection.find_arrival_time()).unwrap_or_default();
    let BufferedBody { bytes, reservation: _reservation, permit } =
        get_budgets().body_reader.read_body(&caller, body, version).await?;
    let connection = connection?;
    if !(connection.is_admitted)() {
        return Err(build_overload_error().into());
    }
    let parse_call = endpoint?.parse_json;
    let body =
        serve_call(&connection, arrived_at, bytes, parse_call, |body| Ok(response::encode_json(&body)))
            .await?;
    let body = get_budgets().response_budget.admit_response(connection, permit, body, None)?;
    Ok(response::build_json_response(StatusCode::OK, body))
}

/// The caller holds the reservation of `request_body`, which also covers the parsed call.
async fn serve_call(
    connection: &Connection,
    arrived_at: MonotonicTime,
    request_body: impl Deref<Target = [u8]>,
    parse_call: impl FnOnce(&[u8]) -> Result<(Call, Duration), Error>,
    encode_body: fn(SuccessBody) -> Result<Vec<u8>, Error>,
) -> Result<EncodedBody, Error> {
    let body_bytes = request_body.len();
    get_budgets().call_memory.check_body_size(&request_body, &connection.retry_filter)?;
    let (mut call, full_timeout) = parse_call(&request_body)?;
    drop(request_body);
    let mut timeout = compute_remaining_time(arrived_at, full_timeout)?;
    if let Some(read) = call.find_waiting_read() {
        call = Box::pin(operations::wait_for_change(connection, read.clone(), &mut timeout)).await?;
    }
    let reservation = get_budgets().call_memory.reserve_memory(&call, &mut timeout).await;
    connection.retry_filter.record_reservation(body_bytes, &call, reservation.is_err());
    let _permits = reservation?;
    // The response to a batch of writes can be large, and cannot be refused once they are executed.
    if matches!(call, Call::Batch(_)) {
        get_budgets().response_budget.check_capacity(connection)?;
    }
    let is_read = call.is_read();
    let label = call.iter_operations().next().and_then(OperationLabel::from_operation);
    let started_at = read_monotonic_clock();
    let result = execute_call(&connection.client, &connection.caller, call, timeout).await;
    let times = [full_timeout.saturating_sub(timeout), read_monotonic_clock() - started_at];
    SLOW_CALLS.record_call(&connection.caller, &label, times, result.as_ref().err().map(|error| error.code));
    Ok(EncodedBody { data: encode_body(result?)?, is_read })
}

fn build_overload_error() -> Error {
    Error::new(ErrorCode::RetryLater, "requests exceed the processor time of this server")
}

fn validate_method(method: &Method) -> Result<(), Failure> {
    if method != Method::POST {
        let message = format!("method is {}; expected POST", truncate_text(method.as_str()));
        return Err(Failure::with_status(StatusCode::METHOD_NOT_ALLOWED, Error::invalid_argument(message)));
    }
    Ok(())
}

async fn reject_unknown_path(request: Request) -> Failure {
    let message =
        format!("path is {:?}; expected {PATH_PREFIX}<operation>", truncate_text(request.uri().path()));
    Failure::with_status(StatusCode::NOT_FOUND, Error::invalid_argument(message))
}
