//! The interfaces on the HTTP address: `POST /v1/<operation>`, gRPC and the dashboard. The connection's client
//! executes their requests.
//!
//! The host owns the listener, TLS, the connection limit and the header timeout, and authenticates each
//! request by inserting a [`Connection`] extension.

mod body;
mod call;
mod call_memory;
mod connection;
mod dashboard;
mod failure;
mod grpc;
mod origin;
mod request;
mod response;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{Extensions, Method, StatusCode};
use axum::response::Response;
use axum::routing::any;
use axum::{Router, middleware};
use zonemeta_protocol::Error;

use crate::body::{BodyReader, BufferedBody};
pub use crate::call::{Call, execute_call};
use crate::call_memory::CallMemory;
pub use crate::connection::Connection;
use crate::connection::{ReadResponse, ResponseBudget};
use crate::failure::{Failure, truncate_text};
pub use crate::grpc::{MetadataService, proto};
pub use crate::origin::reject_foreign_origin;
pub use crate::request::{DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS, parse_request};
pub use crate::response::{BatchResult, ErrorBody, ErrorDetail, RecordBody, SuccessBody, VersionBody};

const PATH_PREFIX: &str = "/v1/";

struct Service {
    body_reader: BodyReader,
    call_memory: CallMemory,
    response_budget: ResponseBudget,
}

/// Builds the routes, and the gRPC service. `is_loopback` says that the listener is bound to a loopback
/// address, and restricts the `Host` header accordingly. Requires a tokio runtime.
pub fn build_router(
    is_loopback: bool,
    is_ready: impl Fn() -> bool + Send + 'static,
) -> (Router, MetadataService) {
    let service = Arc::new(Service {
        body_reader: BodyReader::default(),
        call_memory: CallMemory::default(),
        response_budget: ResponseBudget::default(),
    });
    let router = Router::new()
        .route("/v1/{operation}", any(handle_operation))
        .with_state(service.clone())
        .merge(dashboard::build_router())
        .merge(grpc::build_router(is_ready))
        .fallback(reject_unknown_path)
        .layer(middleware::from_fn_with_state(is_loopback, reject_foreign_origin));
    (router, MetadataService { service, is_loopback })
}

async fn handle_operation(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<Response, Failure> {
    let handle_body = async |parts: Parts, body: Vec<u8>| {
        validate_method(&parts.method)?;
        let name = parts.uri.path().strip_prefix(PATH_PREFIX).unwrap_or_default();
        let (call, timeout) = request::parse_request(name, &body)?;
        drop(body);
        let (body, extensions) = service.serve_call(&parts.extensions, call, timeout).await?;
        let mut response = response::build_response(StatusCode::OK, &body);
        *response.extensions_mut() = extensions;
        Ok(response)
    };
    service.serve_within_budgets(request, handle_body).await
}

impl Service {
    /// Bounds the memory of `request` and of the response that `handle_body` returns for it.
    async fn serve_within_budgets<F: Future<Output = Result<Response, Failure>>>(
        &self,
        request: Request,
        handle_body: impl FnOnce(Parts, Vec<u8>) -> F,
    ) -> Result<Response, Failure> {
        let (parts, body) = request.into_parts();
        // The body is read before any rejection: closing a connection with unread data resets it, and the reset
        // can discard the response. The reservation also covers the parsed operation.
        let BufferedBody { bytes, reservation, permit } = self.body_reader.read_body(body).await?;
        let connection = Connection::from_extensions(&parts.extensions)?;
        self.call_memory.check_body_size(bytes.len())?;
        let response = handle_body(parts, bytes).await?;
        drop(reservation);
        Ok(self.response_budget.admit_response(connection, permit, response).await?)
    }

    /// Returns the body and the extensions of the response.
    async fn serve_call(
        &self,
        request_extensions: &Extensions,
        call: Call,
        timeout: Duration,
    ) -> Result<(SuccessBody, Extensions), Error> {
        let connection = Connection::from_extensions(request_extensions)?;
        let mut timeout = connection.compute_remaining_time(timeout)?;
        let _permits = self.call_memory.reserve_memory(&call, &mut timeout).await?;
        // The response to a batch of writes can be large, and cannot be refused once they are executed.
        if matches!(call, Call::Batch(_)) {
            self.response_budget.check_capacity(&connection)?;
        }
        let mut extensions = Extensions::new();
        if call.is_read() {
            extensions.insert(ReadResponse);
        }
        Ok((execute_call(&connection.client, connection.role, call, timeout).await?, extensions))
    }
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
