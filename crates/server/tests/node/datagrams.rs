//! The datagrams of real clients.

use std::net::UdpSocket;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::{Condition, ErrorCode, ObjectContent, Operation, PutObject};
use zonemeta_transport::DATAGRAM_MARKER;

use crate::cluster::{BUCKET, TEST_TIMEOUT, TestCluster, build_put, wait_until};

const KEY_COUNT: usize = 64;

async fn sum_metric(cluster: &TestCluster, name: &str) -> u64 {
    let mut sum = 0;
    for node_index in 0..3 {
        sum += cluster.fetch_metric(node_index, &format!("zonemeta_datagram_{name}_total")).await;
    }
    sum
}

/// Returns a client that sends its requests to every node in datagrams.
async fn connect_client(cluster: &TestCluster, credentials: &str) -> Client {
    let options = Options::with_timeout(TEST_TIMEOUT);
    let config = ClientConfig::new(vec![cluster.get_address(0).into()]);
    let client =
        Client::new(ClientConfig { tls: cluster.load_credentials(credentials), options, ..config }).unwrap();
    wait_until("every request uses a datagram", async || {
        let previous_count = sum_metric(cluster, "requests").await;
        for index in 0..KEY_COUNT {
            _ = client.get_object(BUCKET, &index.to_string()).await;
        }
        sum_metric(cluster, "requests").await >= previous_count + KEY_COUNT as u64
    })
    .await;
    client
}

#[tokio::test]
async fn enforce_roles_and_carry_messages_of_any_size() {
    let cluster = TestCluster::start(true).await;
    let (writer, reader) =
        (connect_client(&cluster, "read-write").await, connect_client(&cluster, "read-only").await);
    for size_bytes in (0..2000).step_by(50) {
        let content = ObjectContent {
            metadata: [("name".into(), "x".repeat(size_bytes))].into(),
            ..Default::default()
        };
        let put = build_put(&size_bytes.to_string(), content);
        writer.put_object(put.clone()).await.unwrap();
        assert_eq!(reader.get_object(BUCKET, &put.key).await.unwrap().content, put.content);
        assert_eq!(reader.put_object(put).await.unwrap_err().code, ErrorCode::PermissionDenied);
    }
}

#[tokio::test]
async fn answer_the_requests_that_a_full_receive_buffer_has_dropped() {
    let cluster = TestCluster::start(true).await;
    let client = connect_client(&cluster, "read-write").await;
    let send_signal = |signal| {
        let pids = cluster.processes.iter().flatten().map(Pid::from_child);
        pids.for_each(|pid| kill_process(pid, signal).unwrap());
    };
    let previous_count = sum_metric(&cluster, "fallbacks").await;
    send_signal(Signal::STOP);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for (node_index, config) in cluster.configs.iter().enumerate() {
        for socket_index in 1..=config.worker_count.unwrap() as u8 {
            let mut datagram = [DATAGRAM_MARKER; 60_000];
            datagram[1] = socket_index;
            // The small ones fill what the large ones leave.
            for size_bytes in [[60_000; 300], [100; 300]].concat() {
                socket.send_to(&datagram[..size_bytes], cluster.get_address(node_index)).unwrap();
            }
        }
    }
    let start_put = |index: usize| {
        let put = PutObject {
            condition: Condition::IfAbsent,
            ..build_put(&index.to_string(), ObjectContent::default())
        };
        client.start_operation(Operation::PutObject(put), Options::with_timeout(TEST_TIMEOUT))
    };
    let puts = Vec::from_iter((0..6).map(start_put));
    tokio::time::sleep(Duration::from_millis(50)).await;
    send_signal(Signal::CONT);
    for put in puts {
        put.await.unwrap();
    }
    assert!(sum_metric(&cluster, "fallbacks").await > previous_count);
}
