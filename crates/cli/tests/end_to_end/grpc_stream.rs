//! `StreamCalls`, on nodes and proxies.

use std::collections::BTreeMap;

use rustix::process::Signal;
use tokio::sync::mpsc;
use tonic::transport::Channel;
use tonic::{Code, Streaming};
use zonemeta_http::proto::call_request::Request;
use zonemeta_http::proto::call_response::Result as Response;
use zonemeta_http::proto::metadata_client::MetadataClient;
use zonemeta_http::proto::*;

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::process::{TIMEOUT, send_signal, wait_for_thread_states};
use crate::proxy::Proxy;

const TIMEOUT_MS: Option<u64> = Some(100_000);

pub struct CallStream {
    requests: mpsc::UnboundedSender<CallRequest>,
    responses: Streaming<CallResponse>,
}

impl CallStream {
    pub async fn open(http_address: &str) -> CallStream {
        let channel =
            Channel::from_shared(format!("http://{http_address}")).unwrap().connect().await.unwrap();
        let (requests, mut receiver) = mpsc::unbounded_channel();
        let messages = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
        let responses = MetadataClient::new(channel).stream_calls(messages).await.unwrap().into_inner();
        CallStream { requests, responses }
    }

    fn send_call(&self, call_id: u64, request: Request) {
        self.requests.send(CallRequest { call_id, request: Some(request) }).unwrap();
    }

    async fn receive_response(&mut self) -> (u64, Response) {
        let response =
            tokio::time::timeout(TIMEOUT, self.responses.message()).await.unwrap().unwrap().unwrap();
        (response.call_id, response.result.unwrap())
    }

    /// Returns `None` if the server ends the stream instead of answering.
    pub async fn try_call(&mut self, request: Request) -> Option<Response> {
        self.requests.send(CallRequest { call_id: 0, request: Some(request) }).ok()?;
        tokio::time::timeout(TIMEOUT, self.responses.message()).await.unwrap().ok()??.result
    }

    pub async fn execute_call(&mut self, request: Request) -> Response {
        self.send_call(u64::MAX, request);
        let (call_id, response) = self.receive_response().await;
        assert_eq!(call_id, u64::MAX);
        response
    }
}

pub fn build_get(bucket: &str, key: &str) -> Request {
    let (bucket, key) = (bucket.into(), key.into());
    Request::GetObject(GetObjectRequest { bucket, key, timeout_ms: TIMEOUT_MS, ..Default::default() })
}

fn build_put(bucket: &str, key: &str) -> PutObjectRequest {
    PutObjectRequest { bucket: bucket.into(), key: key.into(), timeout_ms: TIMEOUT_MS, ..Default::default() }
}

#[track_caller]
pub fn expect_error(response: Response, code: &str) -> String {
    match response {
        Response::Error(error) if error.code == code => error.message,
        response => panic!("the response is {response:?}; expected {code}"),
    }
}

#[tokio::test]
async fn answer_each_call_by_itself_on_nodes_and_proxies() {
    let cluster = get_shared_cluster();
    let proxy = Proxy::start(&cluster);
    for address in [&cluster.nodes[0].http_address, &proxy.http_address] {
        let (bucket, mut stream) = (cluster.connect_http(0).create_bucket(), CallStream::open(address).await);
        let locations = vec![Location { blob_id: vec![7; 64], ..Default::default() }; 10_000];
        let put = PutObjectRequest { locations, if_absent: Some(true), ..build_put(&bucket, "key") };
        let Response::PutObject(written) = stream.execute_call(Request::PutObject(put.clone())).await else {
            panic!()
        };
        expect_error(stream.execute_call(Request::PutObject(put.clone())).await, "precondition_failed");

        let oversized = PutObjectRequest { checksum: vec![0; 5 << 20], ..build_put(&bucket, "key") };
        let message =
            expect_error(stream.execute_call(Request::PutObject(oversized)).await, "invalid_argument");
        assert!(message.contains("the limit is 4194304"), "{message}");
        let flood =
            PutObjectRequest { locations: vec![Location::default(); 30_000], ..build_put(&bucket, "key") };
        let message = expect_error(stream.execute_call(Request::PutObject(flood)).await, "invalid_argument");
        assert!(message.contains("fields and list elements"), "{message}");
        stream.requests.send(CallRequest::default()).unwrap();
        expect_error(stream.receive_response().await.1, "invalid_argument");

        let listing =
            ListObjectsRequest { bucket: bucket.clone(), timeout_ms: TIMEOUT_MS, ..Default::default() };
        let Response::ListObjects(page) = stream.execute_call(Request::ListObjects(listing)).await else {
            panic!()
        };
        assert_eq!(page.objects[0].version, written.version);

        // The end of the requests cancels no call.
        stream.send_call(1, build_get(&bucket, "key"));
        stream.requests = mpsc::unbounded_channel().0;
        let (1, Response::GetObject(record)) = stream.receive_response().await else { panic!() };
        assert!(record.version == written.version && record.locations == put.locations);
        assert_eq!(stream.responses.message().await.unwrap(), None);
    }
}

#[tokio::test]
async fn reject_calls_beyond_the_limit_and_answer_the_others_before_a_stop() {
    let cluster = DevCluster::start(3);
    let (bucket, proxy) = (cluster.connect_http(0).create_bucket(), Proxy::start(&cluster));
    let mut stream = CallStream::open(&proxy.http_address).await;
    expect_error(stream.execute_call(build_get(&bucket, "key")).await, "no_such_key");
    for node in &cluster.nodes {
        send_signal(node.pid, Signal::STOP);
        wait_for_thread_states(node.pid, 'T');
    }
    const CALL_COUNT: u64 = 10_000;
    (0..CALL_COUNT)
        .for_each(|call_id| stream.send_call(call_id, build_get(&bucket, &format!("<{call_id}>"))));
    let mut responses = BTreeMap::new();
    while responses.len() < CALL_COUNT as usize {
        let (call_id, response) = stream.receive_response().await;
        let is_paused = responses.len() < CALL_COUNT as usize - 4096;
        match &response {
            Response::Error(error) if !is_paused && error.code == "no_such_key" => {
                assert!(error.message.contains(&format!("<{call_id}>")), "{error:?}")
            }
            response => drop(expect_error(response.clone(), "retry_later")),
        }
        assert_eq!(responses.insert(call_id, response), None);
        if responses.len() == CALL_COUNT as usize - 4096 {
            cluster.nodes.iter().for_each(|node| send_signal(node.pid, Signal::CONT));
        }
    }

    send_signal(proxy.process.0.id(), Signal::TERM);
    let status = tokio::time::timeout(TIMEOUT, stream.responses.message()).await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::Unavailable);
    assert_eq!(status.metadata().get("zonemeta-error-code").unwrap(), "retry_later");
}

/// Encoders omit a `call_id` of 0.
#[tokio::test]
async fn answer_refused_call_zero_and_keep_the_stream() {
    let cluster = get_shared_cluster();
    let mut stream = CallStream::open(&cluster.nodes[0].http_address).await;
    let oversized = PutObjectRequest { checksum: vec![0; 5 << 20], ..build_put("photos", "key") };
    stream.send_call(0, Request::PutObject(oversized));
    let (call_id, response) = stream.receive_response().await;
    assert_eq!(call_id, 0);
    expect_error(response, "invalid_argument");
    expect_error(stream.execute_call(build_get("absent-bucket", "key")).await, "no_such_bucket");
}

#[tokio::test]
async fn answer_the_calls_that_outlast_a_graceful_stop() {
    let cluster = DevCluster::start(3);
    let (bucket, proxy) = (cluster.connect_http(0).create_bucket(), Proxy::start(&cluster));
    let mut stream = CallStream::open(&proxy.http_address).await;
    expect_error(stream.execute_call(build_get(&bucket, "key")).await, "no_such_key");
    for node in &cluster.nodes {
        send_signal(node.pid, Signal::STOP);
        wait_for_thread_states(node.pid, 'T');
    }
    stream.send_call(1, build_get(&bucket, "key"));
    stream.send_call(2, Request::PutObject(build_put(&bucket, "key")));
    // This answer shows that the proxy has read the earlier calls.
    expect_error(stream.execute_call(build_get("", "key")).await, "invalid_argument");
    send_signal(proxy.process.0.id(), Signal::TERM);
    let mut responses = BTreeMap::from([stream.receive_response().await, stream.receive_response().await]);
    expect_error(responses.remove(&1).unwrap(), "retry_later");
    let Response::Error(error) = &responses[&2] else { panic!("{responses:?}") };
    assert!(error.code == "outcome_unknown" && error.request_id.is_some(), "{error:?}");
}
