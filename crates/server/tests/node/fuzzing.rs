//! Seeded mutation fuzzing of requests, peer frames and heartbeats.

use std::fmt::Debug;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, UdpSocket};
use zonemeta_liveness::Heartbeat;
use zonemeta_node::{PeerFrame, WorkerAssignment};
use zonemeta_protocol::{Hello, NodeId, Request, codec};
use zonemeta_transport::accept;

use crate::cluster::{TEST_TIMEOUT, TestCluster};
use crate::connections::{CLIENT_HELLO, build_frame, encode_request};
use crate::roles::list_native_requests;

const DECODE_SEED_COUNT: u64 = 50_000;
const REQUEST_SEED_COUNT: u64 = 5_000;
/// The variable-length encodings of `u32::MAX` and `u64::MAX`, as lengths and as values.
const EXTREME_INTEGERS: [&[u8]; 2] =
    [&[0xFF, 0xFF, 0xFF, 0xFF, 0x0F], &[0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0x01]];

fn mutate_sample(samples: &[Vec<u8>], seed: u64) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut bytes = samples[random.random_range(0..samples.len())].clone();
    for _ in 0..random.random_range(1..=3) {
        let offset = random.random_range(0..bytes.len());
        match random.random_range(0..6) {
            0 => bytes[offset] ^= 1 << random.random_range(0..8),
            1 => bytes[offset] = random.random(),
            2 => bytes[offset] = random.random_range(0..4),
            3 => bytes.insert(offset, random.random()),
            4 => bytes.truncate(offset + 1),
            _ => drop(
                bytes.splice(offset..=offset, EXTREME_INTEGERS[random.random_range(0..2)].iter().copied()),
            ),
        }
    }
    bytes
}

/// Decoding must not panic, and what it accepts must survive a round trip and `consume`.
fn fuzz_decoder<T: Serialize + DeserializeOwned + Debug>(samples: &[Vec<u8>], mut consume: impl FnMut(T)) {
    let mut decoded_count = 0;
    for seed in 0..DECODE_SEED_COUNT {
        let Ok(message) = codec::decode_message::<T>(&mutate_sample(samples, seed)) else { continue };
        let encoded = codec::encode_message(&message);
        assert_eq!(
            codec::encode_message(&codec::decode_message::<T>(&encoded).unwrap()),
            encoded,
            "seed {seed}: {message:?}"
        );
        consume(message);
        decoded_count += 1;
    }
    assert!((1..DECODE_SEED_COUNT).contains(&decoded_count), "{decoded_count} mutations decoded");
}

#[tokio::test]
async fn answer_every_mutated_request_that_decodes() {
    let mut cluster = TestCluster::start(false).await;
    let map = cluster.connect_as(0, "administrator").await.fetch_map().await;
    let samples: Vec<_> =
        list_native_requests(&map).into_iter().map(|(_, body)| encode_request(body)).collect();
    fuzz_decoder::<Request>(&samples, |request| {
        assert!(WorkerAssignment::new(3).find_request_worker(&request.body) < 3)
    });

    for node_index in 0..3 {
        let mut connection = cluster.connect_as(node_index, "administrator").await;
        for seed in 0..REQUEST_SEED_COUNT {
            let payload = mutate_sample(&samples, seed);
            let Ok(request) = codec::decode_message::<Request>(&payload) else { continue };
            connection.send_bytes(&build_frame(&payload)).await;
            let response = connection.read_response().await;
            assert_eq!(
                response.ok().map(|response| response.id),
                Some(request.id),
                "seed {seed}: {request:?}"
            );
        }
    }
    // A mutated request of an administrator may have fenced the bucket, so the check uses another.
    cluster.create_client().create_bucket("after-fuzzing", None).await.unwrap();
    assert!(cluster.processes.iter_mut().flatten().all(|process| process.try_wait().unwrap().is_none()));
}

/// Listens in place of node 3, and returns the frames of the first peer connections.
async fn capture_peer_frames(address: &str) -> Vec<Vec<u8>> {
    let listener = TcpListener::bind(address).await.unwrap();
    let hello = Hello { node_id: Some(NodeId(3)), ..CLIENT_HELLO };
    let mut frames = Vec::new();
    while frames.len() < 8 {
        let Ok(mut connection) = accept(listener.accept().await.unwrap().0, &hello, None).await else {
            continue;
        };
        if connection.remote_hello.node_id.is_some() {
            frames.extend(connection.reader.read_frame().await.map(<[u8]>::to_vec));
        }
    }
    frames
}

#[tokio::test]
async fn decode_mutated_peer_frames_and_heartbeats() {
    let mut cluster = TestCluster::start(false).await;
    cluster.kill_node(2);
    let address = cluster.get_address(2).to_owned();
    let capture = tokio::time::timeout(TEST_TIMEOUT, capture_peer_frames(&address));
    let (frames, ()) = tokio::join!(capture, cluster.assert_serving());
    fuzz_decoder::<PeerFrame>(&frames.unwrap(), |frame| {
        assert!(
            frame
                .split_by_worker(&WorkerAssignment::new(3))
                .iter()
                .all(|(worker_index, _)| *worker_index < 3)
        );
    });

    let socket = UdpSocket::bind(&address).await.unwrap();
    let mut datagram = vec![0; 1 << 16];
    let size_bytes = tokio::time::timeout(TEST_TIMEOUT, socket.recv(&mut datagram)).await.unwrap().unwrap();
    datagram.truncate(size_bytes);
    fuzz_decoder::<(u32, Heartbeat)>(&[datagram], drop);
}
