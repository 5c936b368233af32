//! More requests than a node can serve.

use tokio::io::AsyncWriteExt;
use zonemeta_protocol::{
    BucketId, Position, Rejection, Reply, Request, RequestBody, Response, ShardRequest, codec,
};
use zonemeta_transport::{DialOptions, dial};

use crate::cluster::{TEST_TIMEOUT, TestCluster, wait_until};
use crate::connections::{CLIENT_HELLO, build_frame};

const REQUEST_COUNT: usize = 500_000;

/// Returns whether the node served any request. It serves none if it has lost the shard's leadership meanwhile.
async fn check_flood(cluster: &TestCluster) -> bool {
    let mut connection = cluster.connect_as(0, "administrator").await;
    let map = connection.fetch_map().await;
    let shard = map.shards.iter().find(|shard| shard.nodes[0] == cluster.configs[0].id).unwrap();
    let position = Position::new(shard.range.start.split().unwrap().0, BucketId(1), b"key");
    let body = RequestBody::Shard(shard.id, ShardRequest::Get { position });
    wait_until("the node leads the shard", async || connection.send_request(body.clone()).await.is_ok())
        .await;

    let encode_frame =
        |id| build_frame(&codec::encode(&Request { id, timeout_ms: 2000, body: body.clone() }));
    let frames: Vec<u8> = (0..REQUEST_COUNT as u64).flat_map(encode_frame).collect();
    let (reader, writer) = (&mut connection.0.reader, &mut connection.0.write_half);
    let send_requests = async {
        writer.write_all(&frames).await.unwrap();
        writer.flush().await.unwrap();
    };
    let receive_responses = async {
        let mut answers = vec![None; REQUEST_COUNT];
        for _ in 0..REQUEST_COUNT {
            let Response { id, result, .. } = reader.read_message().await.unwrap();
            let is_served = match result {
                Ok(Reply::Record(None)) => true,
                Err(Rejection::Overloaded { retry_after_ms: 1.. } | Rejection::NotLeader { .. }) => false,
                result => panic!("request {id} returned {result:?}"),
            };
            assert_eq!(answers[id as usize].replace(is_served), None, "request {id} has two responses");
        }
        answers
    };
    let flood = async { tokio::join!(send_requests, receive_responses).1 };
    let answers = tokio::time::timeout(TEST_TIMEOUT, flood).await.expect("a request has no response");
    answers.contains(&Some(true))
}

#[tokio::test]
async fn answer_each_request_of_a_flood_exactly_once() {
    let mut cluster = TestCluster::start(true).await;
    wait_until("the node serves a part of a flood", async || check_flood(&cluster).await).await;
    cluster.assert_serving().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn complete_every_handshake_of_a_burst_beyond_the_limit() {
    let mut cluster = TestCluster::start(true).await;
    let tls = cluster.load_credentials("read-only");
    let options = DialOptions {
        tls,
        connect_timeout: TEST_TIMEOUT,
        handshake_timeout: TEST_TIMEOUT,
        ..DialOptions::default()
    };
    let mut dials = tokio::task::JoinSet::new();
    for _ in 0..800 {
        let (address, options) = (cluster.get_address(0).to_owned(), options.clone());
        dials.spawn(async move { dial(&address, &CLIENT_HELLO, &options).await.map(drop) });
    }
    cluster.assert_serving().await;
    dials.join_all().await.into_iter().for_each(Result::unwrap);
}
