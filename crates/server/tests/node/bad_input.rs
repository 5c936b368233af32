//! Oversized, truncated, slow and malformed input ends only its own connection.

use std::collections::BTreeMap;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zonemeta_protocol::limits::{MAX_LOCATION_COUNT, MAX_REQUEST_BYTES};
use zonemeta_protocol::*;

use crate::cluster::{BUCKET, TEST_TIMEOUT, TestCluster, build_put, wait_until};
use crate::connections::{build_frame, encode_request, exchange_http};

#[tokio::test]
async fn close_only_the_connection_that_sent_a_bad_frame() {
    let mut cluster = TestCluster::start(false).await;
    let mut healthy = cluster.connect_as(0, "administrator").await;
    let ping = encode_request(RequestBody::Ping);
    let oversized = (MAX_REQUEST_BYTES as u32 + 1).to_le_bytes().to_vec();
    let with_trailing_byte = build_frame(&[&ping[..], &[0]].concat());
    // The last one stalls in the middle of a frame, and times out.
    let stalled = build_frame(&ping)[..5].to_vec();
    for bytes in [oversized, build_frame(&[]), build_frame(&[0xFF; 64]), with_trailing_byte, stalled] {
        let mut connection = cluster.connect_as(0, "administrator").await;
        connection.send_bytes(&bytes).await;
        assert_eq!(healthy.send_request(RequestBody::Ping).await, Ok(Reply::Pong));
        connection.assert_closed().await;
    }
    assert_eq!(healthy.send_request(RequestBody::Ping).await, Ok(Reply::Pong));
    cluster.assert_serving().await;
}

#[tokio::test]
async fn accept_clients_while_more_handshakes_stall_than_the_limit() {
    let mut cluster = TestCluster::start(true).await;
    let mut stalled = Vec::new();
    for _ in 0..600 {
        stalled.push(TcpStream::connect(cluster.get_address(0)).await.unwrap());
    }
    assert_eq!(
        cluster.connect_as(0, "read-only").await.send_request(RequestBody::Ping).await,
        Ok(Reply::Pong)
    );
    for mut socket in stalled {
        let result = tokio::time::timeout(TEST_TIMEOUT, socket.read(&mut [0])).await;
        assert_eq!(result.expect("the connection stayed open").unwrap_or(0), 0);
    }
    cluster.assert_serving().await;
}

#[tokio::test]
async fn refuse_oversized_malformed_and_cross_origin_http() {
    let mut cluster = TestCluster::start(false).await;
    let address = cluster.configs[0].http_address.clone();
    let send = async |request: &str| {
        exchange_http(TcpStream::connect(&address).await.unwrap(), request).await.map(|(status, _)| status)
    };
    let oversized = format!("GET /health HTTP/1.1\r\nName: {}", "x".repeat(1 << 20));
    // The node closes the connection with unread data, and the reset may discard its response.
    assert!(matches!(send(&oversized).await, Some(431) | None));
    assert_eq!(send("\0\0\0\0\r\n\r\n").await, Some(400));
    assert_eq!(
        send("GET /metrics HTTP/1.1\r\nHost: example.com\r\nConnection: close\r\n\r\n").await,
        Some(403)
    );
    cluster.assert_serving().await;
}

fn read_peak_memory_bytes(process_id: u32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    kibibytes.trim().parse::<usize>().unwrap() << 10
}

/// Stores a record of about 700 KB, and returns its lookup and the index of the node that serves it.
async fn store_large_record(cluster: &TestCluster) -> (RequestBody, usize) {
    let location = Location { blob_id: [7; 64][..].into(), ..Location::default() };
    let content = ObjectContent { locations: vec![location; MAX_LOCATION_COUNT], ..ObjectContent::default() };
    let client = cluster.create_client();
    client.put_object(build_put("large", content)).await.unwrap();
    let position = BucketLayout::new(BucketId(1), limits::DEFAULT_STRIPE_COUNT).locate_key("large");
    let shard_id = client.locate_key(BUCKET, "large").await.unwrap();
    let lookup = RequestBody::Shard(shard_id, ShardRequest::Get { position });
    let mut node_index = 0;
    wait_until("a node returns the record", async || {
        node_index = (node_index + 1) % 3;
        let result = cluster.connect_as(node_index, "read-only").await.send_request(lookup.clone()).await;
        matches!(result, Ok(Reply::Record(Some(_))))
    })
    .await;
    (lookup, node_index)
}

/// Returns whether the node served any request. It serves none if it has lost the shard's leadership meanwhile.
async fn check_memory_bound(cluster: &mut TestCluster) -> bool {
    const REQUEST_COUNT: usize = 20_000;
    let (lookup, node_index) = store_large_record(cluster).await;
    let process_id = cluster.processes[node_index].as_ref().unwrap().id();
    let initial_bytes = read_peak_memory_bytes(process_id);

    let mut connection = cluster.connect_as(node_index, "read-only").await.0;
    let requests = build_frame(&encode_request(lookup)).repeat(REQUEST_COUNT);
    let writer = tokio::spawn(async move {
        connection.write_half.write_all(&requests).await.map(|()| connection.write_half)
    });
    for _ in 0..10 {
        cluster.assert_serving().await;
    }

    let mut counts = BTreeMap::new();
    for _ in 0..REQUEST_COUNT {
        let response: Response =
            tokio::time::timeout(TEST_TIMEOUT, connection.reader.read_message()).await.unwrap().unwrap();
        *counts.entry(response.result.is_ok()).or_insert(0) += 1;
    }
    writer.await.unwrap().unwrap();
    assert!(counts.contains_key(&false), "expected rejections: {counts:?}");
    // Answering every request would take 14 GB.
    let growth_bytes = read_peak_memory_bytes(process_id) - initial_bytes;
    assert!(growth_bytes < 256 << 20, "the peak memory grew by {growth_bytes} bytes");
    counts.contains_key(&true)
}

#[tokio::test]
async fn bound_memory_for_many_clients_that_do_not_read() {
    let mut cluster = TestCluster::start(true).await;
    let (lookup, node_index) = store_large_record(&cluster).await;
    let process_id = cluster.processes[node_index].as_ref().unwrap().id();
    let (initial_bytes, requests) =
        (read_peak_memory_bytes(process_id), build_frame(&encode_request(lookup)).repeat(12));
    let mut connections = Vec::new();
    for _ in 0..300 {
        let mut connection = cluster.connect_as(node_index, "read-only").await;
        // The first responses fill the kernel's buffers, and the others the node's queue.
        connection.send_bytes(&requests).await;
        _ = connection.read_response().await;
        connection.send_bytes(&requests).await;
        connections.push(connection);
    }
    cluster.assert_serving().await;
    // A full queue for each connection would take 1.2 GB.
    let growth_bytes = read_peak_memory_bytes(process_id) - initial_bytes;
    assert!(growth_bytes < 768 << 20, "the peak memory grew by {growth_bytes} bytes");
}

#[tokio::test]
async fn bound_memory_for_a_client_that_does_not_read_and_answer_it_later() {
    let mut cluster = TestCluster::start(false).await;
    wait_until("the node serves a part of the requests", async || check_memory_bound(&mut cluster).await)
        .await;
}

#[tokio::test]
async fn reject_write_whose_bucket_properties_differ_from_the_catalog() {
    let mut cluster = TestCluster::start(false).await;
    let client = cluster.create_client();
    let options = zonemeta_client::Options::with_timeout(TEST_TIMEOUT);
    // No node has cached a bucket this new.
    let creation = ControlRequest::CreateBucket {
        name: "uncached".into(),
        stripe_count: 1,
        creation_token: 1,
        options: Default::default(),
    };
    let Ok(Output::Reply(reply)) = client.execute(creation.into(), options).await else { panic!("no reply") };
    let Reply::Control(response) = *reply else { panic!("got {reply:?}") };
    let ControlResponse::Entry(entry) = *response else { panic!("got {response:?}") };
    let position = entry.current.unwrap().layout.locate_key("unchecked");
    let shard_id = client.locate_key(BUCKET, "unchecked").await.unwrap();
    for (version_base, is_versioned) in [(1, false), (0, true)] {
        let request = Box::new(ShardRequest::Write(WriteRequest {
            position: position.clone(),
            uuid: zonemeta_client::generate_request_id(BUCKET, "unchecked").uuid,
            condition: Condition::None,
            mutation: Mutation::Delete,
            version_base,
            is_versioned,
            signature: entry.signature,
            is_recreated: false,
            bucket_created_at_s: 0,
        }));
        let error = client.execute(Operation::CallShard { shard_id, request }, options).await.unwrap_err();
        assert!(error.message.contains("expected the values and the signature"), "{error}");
    }
    cluster.assert_serving().await;
}
