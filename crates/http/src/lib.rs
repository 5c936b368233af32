//! The interfaces on the HTTP address: `POST /v1/<operation>`, gRPC and the dashboard. The node's own client
//! executes their requests.
//!
//! The host owns the listener, TLS, the connection limit and the header timeout, and authenticates each
//! request by inserting a [`Role`] extension.

mod body;
mod call;
mod dashboard;
mod failure;
mod grpc;
mod origin;
mod request;
mod response;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Extensions, Method, StatusCode};
use axum::response::Response;
use axum::routing::any;
use axum::{Router, middleware};
use zonemeta_client::Client;
use zonemeta_protocol::{Error, ErrorCode};
use zonemeta_transport::Role;

use crate::body::BodyReader;
pub use crate::call::{Call, execute_call};
use crate::failure::{Failure, truncate_text};
pub use crate::grpc::proto;
pub use crate::origin::reject_foreign_origin;
pub use crate::request::{DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS, parse_request};
pub use crate::response::{BatchResult, ErrorBody, ErrorDetail, RecordBody, SuccessBody, VersionBody};

const PATH_PREFIX: &str = "/v1/";

struct Service {
    client: Client,
    body_reader: BodyReader,
}

/// Builds the API routes and the fallback. `is_loopback` says that the listener is bound to a loopback
/// address, and restricts the `Host` header accordingly. Requires a tokio runtime.
pub fn build_router(
    client: Client,
    is_loopback: bool,
    is_ready: impl Fn() -> bool + Send + 'static,
) -> Router {
    let service = Arc::new(Service { client, body_reader: BodyReader::default() });
    Router::new()
        .route("/v1/{operation}", any(handle_operation))
        .with_state(service.clone())
        .merge(dashboard::build_router())
        .merge(grpc::build_router(service, is_ready))
        .fallback(reject_unknown_path)
        .layer(middleware::from_fn_with_state(is_loopback, reject_foreign_origin))
}

async fn handle_operation(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<Response, Failure> {
    let (parts, body) = request.into_parts();
    // The body is read before any rejection: closing a connection with unread data resets it, and the reset
    // can discard the response. The reservation also covers the parsed operation, so it lasts until the end.
    let (body, _reservation) = service.body_reader.read_body(body).await?;
    let role = get_role(&parts.extensions)?;
    validate_method(&parts.method)?;
    let name = parts.uri.path().strip_prefix(PATH_PREFIX).unwrap_or_default();
    let (call, timeout) = request::parse_request(name, &body)?;
    drop(body);
    Ok(response::build_response(StatusCode::OK, &execute_call(&service.client, role, call, timeout).await?))
}

fn validate_method(method: &Method) -> Result<(), Failure> {
    if method != Method::POST {
        let message = format!("method is {}; expected POST", truncate_text(method.as_str()));
        return Err(Failure::with_status(StatusCode::METHOD_NOT_ALLOWED, Error::invalid_argument(message)));
    }
    Ok(())
}

fn get_role(extensions: &Extensions) -> Result<Role, Error> {
    let role = extensions.get().copied();
    role.ok_or_else(|| Error::new(ErrorCode::Unauthenticated, "the request has no valid client certificate"))
}

async fn reject_unknown_path(request: Request) -> Failure {
    let message =
        format!("path is {:?}; expected {PATH_PREFIX}<operation>", truncate_text(request.uri().path()));
    Failure::with_status(StatusCode::NOT_FOUND, Error::invalid_argument(message))
}
