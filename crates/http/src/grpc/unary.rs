//! Serves the unary methods of `zonemeta.v1.Metadata`.
//!
//! The memory budgets buffer each request and response whole. A router and tonic's streaming server on top of them
//! only added allocations; journal/proxy.md has the figures.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::{IntoResponse, Response};
use http_body_util::{BodyExt, Full};
use prost::Message;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;
use zonemeta_protocol::Error;

use super::size_limit::{FRAME_HEADER_BYTES, get_single_message, validate_field_counts};
use super::status::build_status;
use super::{Convert, SERVICE_NAME, find_method};
use crate::origin::check_origin;
use crate::request::{ApiRequest, build_call};
use crate::{Call, Service, SuccessBody};

pub(super) struct Method {
    pub decode_request: fn(&[u8]) -> Result<TimedCall, Error>,
    pub encode_response: fn(SuccessBody) -> Result<Bytes, Error>,
}

/// A call and its timeout.
type TimedCall = (Call, Duration);

#[derive(Clone)]
pub struct MetadataService {
    pub(crate) service: Arc<Service>,
    pub(crate) is_loopback: bool,
}

impl MetadataService {
    /// Returns `None` if `path` belongs to the router.
    pub fn find_method_name(path: &str) -> Option<&str> {
        path.strip_prefix('/')?.strip_prefix(SERVICE_NAME)?.strip_prefix('/')
    }

    pub async fn serve_request(self, request: Request) -> Result<Response, Infallible> {
        if let Err(error) = check_origin(&request, self.is_loopback) {
            return Ok(build_status(error).into_http());
        }
        let name = Self::find_method_name(request.uri().path()).unwrap_or_default();
        let is_batch = name.starts_with("Batch");
        let Some(method) = find_method(name) else {
            return Ok(Status::unimplemented("unknown method").into_http());
        };
        if request.headers().get("grpc-encoding").is_some_and(|encoding| encoding != "identity") {
            return Ok(Status::unimplemented("grpc-encoding is not supported; expected identity").into_http());
        }
        let handle_body = async |parts: Parts, frame: Vec<u8>| {
            let message = get_single_message(&frame)?;
            validate_field_counts(message, is_batch)?;
            let (call, timeout) = (method.decode_request)(message)?;
            drop((frame, parts.headers, parts.uri));
            let (body, extensions) = self.service.serve_call(&parts.extensions, call, timeout).await?;
            let mut response = build_success((method.encode_response)(body)?);
            *response.extensions_mut() = extensions;
            Ok(response)
        };
        let result = self.service.serve_within_budgets(request, handle_body).await;
        Ok(result.unwrap_or_else(|failure| build_status(failure.error).into_http()))
    }
}

fn build_success(frame: Bytes) -> Response {
    let trailers = HeaderMap::from_iter([(Status::GRPC_STATUS, HeaderValue::from_static("0"))]);
    let body = Full::new(frame).with_trailers(std::future::ready(Some(Ok(trailers))));
    ([(CONTENT_TYPE, GRPC_CONTENT_TYPE)], Body::new(body)).into_response()
}

pub(super) fn decode_call<M: Message + Default + Convert<T>, T: ApiRequest>(
    bytes: &[u8],
) -> Result<TimedCall, Error> {
    build_call(M::decode(bytes).map_err(|error| Error::invalid_argument(error.to_string()))?.convert()?)
}

pub(super) fn encode_message<M: Message>(message: M) -> Bytes {
    let size_bytes = message.encoded_len();
    let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES + size_bytes);
    frame.push(0);
    frame.extend((size_bytes as u32).to_be_bytes());
    message.encode(&mut frame).expect("a Vec has room for any message");
    frame.into()
}
