//! Serves the unary methods of `zonemeta.v1.Metadata`.
//!
//! The memory budgets buffer each request and response whole. A router and tonic's streaming server on top of them
//! only added allocations; journal/proxy.md has the figures.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, Version};
use axum::response::Response;
use prost::Message;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;
use zonemeta_protocol::Error;

use super::size_limit::{FRAME_HEADER_BYTES, get_single_message, validate_field_counts};
use super::status::build_status;
use super::unknown_fields::reject_unknown_fields;
use super::{Convert, SERVICE_NAME, find_method};
use crate::body::BufferedBody;
use crate::budgets::get_budgets;
use crate::origin::check_origin;
use crate::request::{ApiRequest, build_call};
use crate::{Call, Connection, SuccessBody, build_overload_error, serve_call};

pub type ResponseFuture = Pin<Box<dyn Future<Output = Result<Response, Infallible>> + Send>>;

pub(crate) struct Method {
    pub name: &'static str,
    pub decode_request: fn(&[u8]) -> Result<TimedCall, Error>,
    pub encode_response: fn(SuccessBody) -> Result<Vec<u8>, Error>,
}

impl Method {
    pub fn parse_call(&self, message: &[u8]) -> Result<TimedCall, Error> {
        validate_field_counts(message, self.name.starts_with("Batch"))?;
        reject_unknown_fields(self.name, message)?;
        (self.decode_request)(message)
    }
}

/// A call and its timeout.
type TimedCall = (Call, Duration);

#[derive(Clone, Copy)]
pub struct MetadataService {
    pub(crate) is_loopback: bool,
}

impl MetadataService {
    /// Returns `None` if `path` belongs to the router.
    pub fn find_method_name(path: &str) -> Option<&str> {
        path.strip_prefix('/')?.strip_prefix(SERVICE_NAME)?.strip_prefix('/')
    }

    /// Thousands of these futures wait at once, so each holds neither the headers nor the request.
    pub fn serve_request(self, connection: &Arc<Connection>, request: Request) -> ResponseFuture {
        let method = self.admit_request(connection, &request).and_then(|()| {
            let name = Self::find_method_name(request.uri().path()).unwrap_or_default();
            find_method(name).ok_or_else(|| Status::unimplemented("unknown method").into_http())
        });
        let (connection, version, body) = (connection.clone(), request.version(), request.into_body());
        match method {
            Ok(method) => Box::pin(async move {
                let result = serve_method(connection, method, body, version).await;
                Ok(result.unwrap_or_else(|error| build_status(error).into_http()))
            }),
            Err(response) => Box::pin(async move {
                get_budgets().body_reader.skip_body(&connection.usage, body, version).await;
                Ok(response.map(|()| Body::empty()))
            }),
        }
    }

    pub(super) fn admit_request(
        self,
        connection: &Connection,
        request: &Request,
    ) -> Result<(), Response<()>> {
        static OVERLOAD: LazyLock<Response<()>> =
            LazyLock::new(|| build_status(build_overload_error()).into_http());
        if !(connection.is_admitted)() {
            return Err(OVERLOAD.clone());
        }
        check_origin(request, self.is_loopback).map_err(|error| build_status(error).into_http())?;
        if request.headers().get("grpc-encoding").is_some_and(|encoding| encoding != "identity") {
            return Err(
                Status::unimplemented("grpc-encoding is not supported; expected identity").into_http()
            );
        }
        Ok(())
    }
}

async fn serve_method(
    connection: Arc<Connection>,
    method: &'static Method,
    body: Body,
    version: Version,
) -> Result<Response, Error> {
    let arrived_at = connection.find_arrival_time();
    let BufferedBody { bytes, reservation: _reservation, permit } = get_budgets()
        .body_reader
        .read_body(&connection.usage, body, version)
        .await
        .map_err(|failure| failure.error)?;
    let parse_call = |frame: &[u8]| method.parse_call(get_single_message(frame)?);
    let body = serve_call(&connection, arrived_at, bytes, parse_call, method.encode_response).await?;
    let mut response = Response::new(get_budgets().response_budget.admit_response(
        connection,
        permit,
        body,
        Some(build_trailers),
    )?);
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    Ok(response)
}

pub(super) fn build_trailers() -> HeaderMap {
    HeaderMap::from_iter([(Status::GRPC_STATUS, const { HeaderValue::from_static("0") })])
}

pub(crate) fn decode_call<M: Message + Default + Convert<T>, T: ApiRequest>(
    bytes: &[u8],
) -> Result<TimedCall, Error> {
    build_call(M::decode(bytes).map_err(|error| Error::invalid_argument(error.to_string()))?.convert()?)
}

pub(crate) fn encode_message<M: Message>(message: M) -> Vec<u8> {
    let size_bytes = message.encoded_len();
    let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES + size_bytes);
    frame.push(0);
    frame.extend((size_bytes as u32).to_be_bytes());
    message.encode(&mut frame).expect("a Vec has room for any message");
    frame
}
