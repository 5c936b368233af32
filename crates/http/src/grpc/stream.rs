//! Serves `StreamCalls`: many calls on one HTTP/2 stream, each with the checks and budgets of a unary call.
//!
//! The stream never stops reading, because `h2` closes a connection that has a few thousand unread small frames. It
//! rejects the calls beyond its limits instead.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use prost::encoding::{WireType, decode_varint, encode_key, encode_varint, uint64};
use tokio::sync::mpsc;
use tonic::metadata::GRPC_CONTENT_TYPE;
use zonemeta_protocol::{Error, ErrorCode};

use super::message_reader::{MessageReader, ReceivedMessage};
use super::size_limit::{FRAME_HEADER_BYTES, iter_fields};
use super::status::build_status;
use super::unary::build_trailers;
use super::{Convert, MetadataService, Method, find_method, load_service_file, proto};
use crate::budgets::get_budgets;
use crate::shared_budget::Reservation;
use crate::{Connection, ErrorBody, build_overload_error, serve_call};

const CALL_ID_FIELD: u32 = 1;
const ERROR_FIELD: u32 = 2;
/// As many as the unary calls of one connection.
const MAX_CALL_COUNT: usize = 4096;
/// The responses that are ready together share a frame of HTTP/2, up to about this size.
const MAX_CHUNK_BYTES: usize = 16 << 10;

/// What the host does for each call of a stream, as it does for each unary request.
pub trait StreamHost: Send + 'static {
    /// Returns whether the thread has the processor time for the call.
    fn admit_call(&self) -> bool;
    /// The call gets `retry_later`.
    fn count_rejection(&self);
}

struct FinishedCall {
    call_id: u64,
    /// The number of its field in `CallResponse`, and its message after a frame header.
    result: Result<(u32, Vec<u8>), Error>,
    permit: Reservation<'static>,
}

/// Encoded responses, with the permits of their calls.
struct Chunk {
    data: Vec<u8>,
    permit: Reservation<'static>,
}

struct CallStream<H> {
    host: H,
    connection: Arc<Connection>,
    is_closing: bool,
    chunk: Option<Chunk>,
    /// The budget of unsent responses bounds this queue.
    frames: mpsc::UnboundedSender<Frame<Bytes>>,
}

impl MetadataService {
    pub const STREAM_METHOD_NAME: &str = "StreamCalls";

    /// Returns the response, and the future that produces its body. The host must poll that after each few KiB that
    /// the connection reads.
    pub fn open_stream(
        self,
        connection: &Arc<Connection>,
        request: Request,
        host: impl StreamHost,
    ) -> (Response, impl Future<Output = ()> + Send + 'static) {
        let admission = self.admit_request(connection, &request).and_then(|()| {
            let permit = get_budgets().body_reader.acquire_permit(&connection.usage, 0);
            permit.map_err(|error| build_status(error).into_http())
        });
        let (frames, mut receiver) = mpsc::unbounded_channel();
        let (mut response, permit) = match admission {
            Ok(permit) => {
                let frames = stream::poll_fn(move |context| receiver.poll_recv(context));
                (Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)))), Some(permit))
            }
            Err(response) => (response.map(|()| Body::empty()), None),
        };
        response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
        let (stream, body) = (
            CallStream { host, connection: connection.clone(), is_closing: false, chunk: None, frames },
            request.into_body(),
        );
        let serving = async move {
            if let Some(_permit) = permit {
                stream.serve_calls(body).await;
            }
        };
        (response, serving)
    }
}

impl<H: StreamHost> CallStream<H> {
    /// Answers every call that it has started before it sends the status.
    async fn serve_calls(mut self, body: Body) {
        let (connection, frames) = (self.connection.clone(), self.frames.clone());
        let mut messages = pin!(MessageReader::new(body, connection.usage.clone()).into_stream());
        let (mut closing, mut cancellation) = (pin!(connection.closing.wait()), pin!(frames.closed()));
        let (mut calls, mut status) = (FuturesUnordered::new(), None);
        let run_calls = |context: &mut Context| {
            if cancellation.as_mut().poll(context).is_ready() {
                return Poll::Ready(Ok(()));
            }
            self.is_closing = self.is_closing || closing.as_mut().poll(context).is_ready();
            loop {
                // A new call starts at once, while its message is in the processor's cache.
                while let Poll::Ready(Some(call)) = calls.poll_next_unpin(context) {
                    self.append_response(call);
                }
                if status.is_some() {
                    break;
                }
                let Poll::Ready(message) = messages.as_mut().poll_next(context) else { break };
                match message.map(|message| self.admit_call(message?, calls.len())) {
                    Some(Ok(Some(call))) => calls.push(run_call(&connection, call)),
                    Some(Ok(None)) => {}
                    end => status = Some(end.transpose().map(drop)),
                }
            }
            self.send_chunk();
            match calls.is_empty() {
                true => status
                    .take()
                    .or_else(|| self.is_closing.then(|| Err(build_closing_error())))
                    .map_or(Poll::Pending, Poll::Ready),
                false => Poll::Pending,
            }
        };
        let trailers = poll_fn(run_calls).await.map_or_else(build_error_trailers, |()| build_trailers());
        _ = frames.send(Frame::trailers(trailers));
    }

    /// Returns `None` if it has rejected the call. An error ends the stream.
    fn admit_call(
        &mut self,
        message: ReceivedMessage,
        call_count: usize,
    ) -> Result<Option<AdmittedCall>, Error> {
        let ReceivedMessage { bytes, reservation } = message;
        let call_id = iter_fields(&bytes).filter(|&(number, _)| number == CALL_ID_FIELD).last();
        // Encoders omit an ID of 0.
        let call_id = call_id.and_then(|(_, mut value)| decode_varint(&mut value).ok()).unwrap_or_default();
        let (budgets, caller) = (get_budgets(), &self.connection.usage);
        let admission = if !self.host.admit_call() {
            Err(build_overload_error())
        } else if self.is_closing {
            Err(build_closing_error())
        } else if call_count >= MAX_CALL_COUNT {
            let message = format!("calls in progress of this stream reached the limit of {MAX_CALL_COUNT}");
            Err(Error::new(ErrorCode::RetryLater, message))
        } else {
            reservation.and_then(|reservation| {
                Ok((reservation, budgets.body_reader.acquire_permit(caller, bytes.len())?))
            })
        };
        match admission {
            Ok((reservation, permit)) => Ok(Some(AdmittedCall { call_id, bytes, reservation, permit })),
            Err(error) => {
                // No permit bounds the number of these responses.
                budgets.response_budget.check_backlog(&self.connection)?;
                let permit = budgets.body_reader.create_empty_permit(caller);
                self.append_response(FinishedCall { call_id, result: Err(error), permit });
                Ok(None)
            }
        }
    }

    fn append_response(&mut self, FinishedCall { call_id, result, permit }: FinishedCall) {
        let (number, message, start) = match result {
            Ok((number, frame)) => (number, frame, FRAME_HEADER_BYTES),
            Err(error) => {
                if error.code == ErrorCode::RetryLater {
                    self.host.count_rejection();
                }
                let error: proto::Error =
                    ErrorBody::from(error).error.convert().expect("every error converts");
                (ERROR_FIELD, error.encode_to_vec(), 0)
            }
        };
        let Chunk { data, .. } = match &mut self.chunk {
            Some(chunk) => {
                chunk.permit.merge_reservation(permit);
                chunk
            }
            chunk => chunk.insert(Chunk { data: Vec::new(), permit }),
        };
        let (message, header_index) = (&message[start..], data.len());
        data.extend([0; FRAME_HEADER_BYTES]);
        uint64::encode(CALL_ID_FIELD, &call_id, data);
        encode_key(number, WireType::LengthDelimited, data);
        encode_varint(message.len() as u64, data);
        data.extend_from_slice(message);
        let size_bytes = (data.len() - header_index - FRAME_HEADER_BYTES) as u32;
        data[header_index + 1..][..4].copy_from_slice(&size_bytes.to_be_bytes());
        if data.len() >= MAX_CHUNK_BYTES {
            self.send_chunk();
        }
    }

    fn send_chunk(&mut self) {
        if let Some(Chunk { data, permit }) = self.chunk.take() {
            let data = get_budgets().response_budget.track_response(self.connection.clone(), permit, data);
            _ = self.frames.send(Frame::data(data));
        }
    }
}

struct AdmittedCall {
    call_id: u64,
    bytes: Bytes,
    reservation: Reservation<'static>,
    permit: Reservation<'static>,
}

async fn run_call(connection: &Connection, call: AdmittedCall) -> FinishedCall {
    let AdmittedCall { call_id, bytes, reservation: _reservation, permit } = call;
    let (number, method, request) = match find_request(&bytes) {
        Ok((number, method, request)) => (number, method, bytes.slice_ref(request)),
        Err(error) => return FinishedCall { call_id, result: Err(error), permit },
    };
    // It refers to the connection's read buffer.
    drop(bytes);
    let parse_call = |request: &[u8]| method.parse_call(request);
    let body =
        serve_call(connection, connection.find_arrival_time(), request, parse_call, method.encode_response)
            .await;
    let result = body.and_then(|body| {
        get_budgets().response_budget.check_response(connection, &body)?;
        Ok((number, body.data))
    });
    FinishedCall { call_id, result, permit }
}

/// Returns the number of the request's field in a `CallRequest`, its method and its content.
fn find_request(message: &[u8]) -> Result<(u32, &'static Method, &[u8]), Error> {
    static METHODS: LazyLock<BTreeMap<u32, &Method>> = LazyLock::new(build_method_table);
    let mut fields = iter_fields(message);
    let mut requests = fields.by_ref().filter(|&(number, _)| number != CALL_ID_FIELD);
    let (Some((number, request)), None) = (requests.next(), requests.next()) else {
        return Err(Error::invalid_argument(
            "CallRequest has no request or several; expected one, and call_id",
        ));
    };
    if !fields.is_at_end() {
        return Err(Error::invalid_argument("CallRequest has a malformed field"));
    }
    let method = METHODS.get(&number).ok_or_else(|| {
        Error::invalid_argument(format!(
            "CallRequest has the unknown field number {number}; upgrade this node or proxy"
        ))
    })?;
    Ok((number, method, request))
}

fn build_method_table() -> BTreeMap<u32, &'static Method> {
    let file = load_service_file();
    let request = file.message_type.iter().find(|message| message.name() == "CallRequest");
    let find_entry = |field: &prost_types::FieldDescriptorProto| {
        let method = file.service[0].method.iter().find(|method| method.input_type() == field.type_name())?;
        Some((field.number() as u32, find_method(method.name())?))
    };
    request.expect("the service's file defines CallRequest").field.iter().filter_map(find_entry).collect()
}

fn build_closing_error() -> Error {
    Error::new(ErrorCode::RetryLater, "this server is stopping")
}

fn build_error_trailers(error: Error) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    build_status(error).add_header(&mut trailers).expect("a status has valid headers");
    trailers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_each_result_the_number_and_the_type_of_its_method() {
        let (file, methods) = (load_service_file(), build_method_table());
        let [request, response] = ["CallRequest", "CallResponse"]
            .map(|name| file.message_type.iter().find(|message| message.name() == name).unwrap());
        assert_eq!((request.field.len(), response.field.len()), (methods.len() + 1, methods.len() + 2));
        for field in response.field.iter().filter(|field| field.number() as u32 > ERROR_FIELD) {
            let name = methods[&(field.number() as u32)].name;
            let method = file.service[0].method.iter().find(|method| method.name() == name).unwrap();
            assert_eq!(field.type_name(), method.output_type());
        }
    }

    #[test]
    fn require_exactly_one_known_request() {
        let get = proto::call_request::Request::GetObject(Default::default());
        let message = proto::CallRequest { call_id: 1, request: Some(get) }.encode_to_vec();
        assert_eq!(find_request(&message).unwrap().1.name, "GetObject");
        let unknown_request = [0xFA, 0x06, 0];
        for (invalid, expected) in [
            (message[..2].to_vec(), "expected one"),
            (message.repeat(2), "expected one"),
            ([&message[..], &unknown_request].concat(), "expected one"),
            (unknown_request.to_vec(), "unknown field number 111"),
            ([&message[..], &[0x1A, 5]].concat(), "malformed"),
        ] {
            let error = find_request(&invalid).err().unwrap();
            assert!(error.message.contains(expected), "{invalid:?}: {error}");
        }
    }
}
