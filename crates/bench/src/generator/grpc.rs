//! Sends the scheduled operations over gRPC, with one attempt each, as a generated client does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hyper_util::rt::TokioIo;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tonic::Status;
use tonic::transport::{Channel, Endpoint};
use zonemeta_client::{AttemptCounts, ClientTls, Completion};
use zonemeta_http::proto::metadata_client::MetadataClient;
use zonemeta_http::proto::{self, call_request, call_response};
use zonemeta_protocol::{Error, ErrorCode, Operation, Output};
use zonemeta_transport::{DialOptions, dial_stream};

use super::grpc_messages::{build_request, convert_result, parse_error};

/// The server gets this much less than the caller's timeout, so that its error arrives.
const RESPONSE_MARGIN: Duration = Duration::from_millis(20);
const STREAM_TIMEOUT_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct GrpcTarget {
    pub address: String,
    /// Whether all calls share one `StreamCalls`.
    pub is_streaming: bool,
}

pub struct GrpcCaller {
    client: MetadataClient<Channel>,
    stream: Option<UnboundedSender<(call_request::Request, PendingCall)>>,
}

struct PendingCall {
    tag: u64,
    completions: UnboundedSender<Completion>,
    is_read: bool,
    server_deadline: Instant,
    deadline: Instant,
}

impl GrpcCaller {
    /// Starts to connect. Requires a tokio runtime.
    pub fn new(
        GrpcTarget { address, is_streaming }: GrpcTarget,
        tls: Option<ClientTls>,
    ) -> anyhow::Result<GrpcCaller> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
        let options = DialOptions { tls, ..DialOptions::default() };
        let channel = endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
            let (address, options) = (address.clone(), options.clone());
            async move {
                let stream = dial_stream(&address, &options).await;
                stream.map(|stream| TokioIo::new(tokio::io::join(stream.read_half, stream.write_half)))
            }
        }));
        let client = MetadataClient::new(channel);
        tokio::spawn(call_method(client.clone(), call_request::Request::GetObject(Default::default())));
        let stream = is_streaming.then(|| {
            let (sender, receiver) = unbounded_channel();
            tokio::spawn(run_streams(client.clone(), receiver));
            sender
        });
        Ok(GrpcCaller { client, stream })
    }

    pub fn supports_operation(operation: &Operation) -> bool {
        use Operation::{DeleteObject, GetObject, ListObjects, PutObject};
        matches!(operation, PutObject(_) | GetObject { .. } | DeleteObject(_) | ListObjects(_))
    }

    pub fn submit_operation(
        &self,
        operation: Operation,
        timeout: Duration,
        tag: u64,
        completions: &UnboundedSender<Completion>,
    ) {
        let (now, server_timeout) = (Instant::now(), timeout - RESPONSE_MARGIN.min(timeout / 10));
        let call = PendingCall {
            tag,
            completions: completions.clone(),
            is_read: operation.is_read(),
            server_deadline: now + server_timeout,
            deadline: now + timeout,
        };
        let request = build_request(operation, Some(server_timeout.as_millis() as u64));
        if let Some(stream) = &self.stream {
            return stream.send((request, call)).expect("the task ends only with its sender");
        }
        let response = tokio::time::timeout(timeout, call_method(self.client.clone(), request));
        tokio::spawn(async move {
            match response.await {
                Ok(Ok(result)) => call.finish_call(convert_result(result), false),
                Ok(Err(status)) => call.fail_call(&status),
                Err(_) => call.fail_call(&Status::deadline_exceeded("timed out")),
            }
        });
    }
}

impl PendingCall {
    fn fail_call(self, status: &Status) {
        let code = status.metadata().get("zonemeta-error-code").and_then(|code| code.to_str().ok());
        let lost_code = if self.is_read { ErrorCode::RetryLater } else { ErrorCode::OutcomeUnknown };
        let message = status.message().to_owned();
        match code {
            Some(code) => self.finish_call(Err(parse_error(code, message)), false),
            None => self.finish_call(Err(Error::new(lost_code, message)), true),
        }
    }

    fn finish_call(self, result: Result<Output, Error>, is_lost: bool) {
        let (completed_at, mut attempts) = (Instant::now(), AttemptCounts::default());
        if let Err(error) = &result {
            attempts.is_last_timed_out = is_lost || completed_at >= self.server_deadline;
            attempts.timed_out = attempts.is_last_timed_out.into();
            attempts.rejected = (error.code == ErrorCode::RetryLater && !attempts.is_last_timed_out).into();
        }
        _ = self.completions.send(Completion { tag: self.tag, result, attempts, completed_at });
    }
}

async fn call_method(
    mut client: MetadataClient<Channel>,
    request: call_request::Request,
) -> Result<call_response::Result, Status> {
    use call_request::Request;
    use call_response::Result as Response;
    Ok(match request {
        Request::GetObject(get) => Response::GetObject(client.get_object(get).await?.into_inner()),
        Request::PutObject(put) => Response::PutObject(client.put_object(put).await?.into_inner()),
        Request::DeleteObject(delete) => {
            Response::DeleteObject(client.delete_object(delete).await?.into_inner())
        }
        Request::ListObjects(listing) => {
            Response::ListObjects(client.list_objects(listing).await?.into_inner())
        }
        request => unreachable!("build_request returned {request:?}"),
    })
}

/// After the end of a stream, the next call opens another.
async fn run_streams(
    mut client: MetadataClient<Channel>,
    mut calls: UnboundedReceiver<(call_request::Request, PendingCall)>,
) {
    while let Some((request, call)) = calls.recv().await {
        let (sender, mut receiver) = unbounded_channel();
        _ = sender.send(proto::CallRequest { call_id: 0, request: Some(request) });
        // The calls have one timeout, so their IDs are in the order of their deadlines.
        let (mut pending, mut call_id) = (BTreeMap::from([(0, call)]), 0);
        let exchange_messages = async {
            let requests = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
            let mut responses = client.stream_calls(requests).await?.into_inner();
            let mut timer = tokio::time::interval(STREAM_TIMEOUT_INTERVAL);
            loop {
                tokio::select! {
                    Some((request, call)) = calls.recv() => {
                        call_id += 1;
                        pending.insert(call_id, call);
                        _ = sender.send(proto::CallRequest { call_id, request: Some(request) });
                    }
                    response = responses.message() => {
                        let Some(proto::CallResponse { call_id, result: Some(result) }) = response? else {
                            return Err(Status::internal("the stream has no further result"));
                        };
                        if let Some(call) = pending.remove(&call_id) {
                            call.finish_call(convert_result(result), false);
                        }
                    }
                    _ = timer.tick() => {
                        let now = Instant::now();
                        while let Some(entry) = pending.first_entry().filter(|entry| entry.get().deadline <= now) {
                            entry.remove().fail_call(&Status::deadline_exceeded("timed out"));
                        }
                    }
                }
            }
        };
        let Err::<std::convert::Infallible, Status>(status) = exchange_messages.await;
        pending.into_values().for_each(|call| call.fail_call(&status));
    }
}
