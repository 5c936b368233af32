//! Nodes with a low `memory_mib`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use zonemeta_protocol::{Rejection, Reply, Request, RequestBody, Response, codec};
use zonemeta_server::NodeConfig;

use crate::cluster::DevCluster;
use crate::http::get_array;
use crate::http_backlog::encode_http2_frame;
use crate::process::{TIMEOUT, wait_until};

const MEMORY_MIB: usize = 128;

fn start_cluster(memory_mib: usize) -> DevCluster {
    let mut cluster = DevCluster::start(3);
    (0..3).for_each(|index| cluster.kill_node(index));
    for index in 0..3 {
        let path = cluster.get_directory().join(format!("node-{}/node.toml", index + 1));
        let config = NodeConfig::load(&path).unwrap();
        let config = NodeConfig { memory_mib: Some(memory_mib), worker_count: Some(8), ..config };
        fs::write(&path, config.to_toml().unwrap()).unwrap();
        cluster.restart_node(index);
    }
    cluster.wait_until_replicated();
    cluster
}

fn read_peak_memory_mib(pid: u32) -> usize {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let size_kib = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap();
    size_kib.parse::<usize>().unwrap() >> 10
}

fn assert_memory_limit(cluster: &DevCluster, memory_mib: usize) {
    for node in &cluster.nodes {
        let peak_mib = read_peak_memory_mib(node.pid);
        assert!(peak_mib < memory_mib, "node {} used {peak_mib} MiB; memory_mib is {memory_mib}", node.id);
    }
}

/// The clocks from which the time that nodes would take on an idle machine is estimated.
struct LoadSample {
    time: Instant,
    /// Of the nodes' threads.
    running_time: Duration,
    runnable_time: Duration,
    /// Of the machine. It stays zero without pressure stall information.
    io_stall_time: Duration,
}

impl LoadSample {
    fn read_sample(cluster: &DevCluster) -> LoadSample {
        let (mut running_ns, mut waiting_ns) = (0, 0);
        for task in
            cluster.nodes.iter().flat_map(|node| fs::read_dir(format!("/proc/{}/task", node.pid)).unwrap())
        {
            let text = fs::read_to_string(task.unwrap().path().join("schedstat")).unwrap_or_default();
            let mut fields = text.split_whitespace().map(|field| field.parse::<u64>().unwrap());
            running_ns += fields.next().unwrap_or(0);
            waiting_ns += fields.next().unwrap_or(0);
        }
        let pressure = fs::read_to_string("/proc/pressure/io").unwrap_or_default();
        let io_stall_us =
            pressure.split_whitespace().find_map(|field| field.strip_prefix("total=")?.parse().ok());
        LoadSample {
            time: Instant::now(),
            running_time: Duration::from_nanos(running_ns),
            runnable_time: Duration::from_nanos(running_ns + waiting_ns),
            io_stall_time: Duration::from_micros(io_stall_us.unwrap_or(0)),
        }
    }

    /// Returns the time since `start`, without the stalls of the disks and the share of waits for a core.
    fn estimate_unloaded_time(&self, start: &LoadSample) -> Duration {
        let running_time = self.running_time.saturating_sub(start.running_time);
        let runnable_time = self.runnable_time.saturating_sub(start.runnable_time);
        let elapsed_time = (self.time - start.time).saturating_sub(self.io_stall_time - start.io_stall_time);
        // `min` turns the NaN of a kernel without `schedstat` into 1.
        elapsed_time.mul_f64(running_time.div_duration_f64(runnable_time).min(1.0))
    }
}

/// Stores `record_count` records in a new bucket, and returns the batch that gets them.
fn store_records(cluster: &DevCluster, record_count: usize, locations: &[Value]) -> Value {
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let store_record = |index: usize| {
        client.put_object(&bucket, &index.to_string(), json!({ "locations": locations })).expect_success();
        json!({ "bucket": bucket, "key": index.to_string() })
    };
    json!({ "requests": (0..record_count).map(store_record).collect::<Value>() })
}

fn count_returned_records(cluster: &DevCluster, batch: &Value) -> usize {
    let body = cluster.connect_http(0).call_operation("batch_get_objects", batch.clone()).expect_success();
    get_array(&body["results"]).iter().filter(|result| result.get("error").is_none()).count()
}

#[test]
fn stay_within_memory_limit_under_concurrent_batches() {
    let cluster = start_cluster(MEMORY_MIB);
    let locations = vec![json!({ "volume_id": 1, "blob_id": "ab".repeat(8) }); 150];
    let batches = [(); 3].map(|()| {
        let batch = store_records(&cluster, 20, &locations);
        json!({ "requests": get_array(&batch["requests"]).iter().cycle().take(1000).collect::<Vec<_>>() })
    });
    std::thread::scope(|scope| {
        for batch in batches.iter().cycle().take(48) {
            scope.spawn(|| count_returned_records(&cluster, batch));
        }
    });
    assert_memory_limit(&cluster, MEMORY_MIB);
}

#[test]
fn return_full_batch_of_largest_records_at_lowest_memory_limit() {
    let cluster = start_cluster(MEMORY_MIB);
    let locations = vec![json!({ "volume_id": 1, "blob_id": "ab".repeat(64) }); 10_000];
    // The last record takes the batch past 16 MiB.
    let batch = store_records(&cluster, 12, &locations);
    wait_until(|| match count_returned_records(&cluster, &batch) {
        12 => Ok(()),
        record_count => Err(format!("the batch returned {record_count} of 12 records")),
    });
}

#[test]
fn stay_within_memory_limit_under_batches_of_puts_with_many_metadata_entries() {
    let cluster = start_cluster(MEMORY_MIB);
    let metadata = Value::from_iter((0..400).map(|index| (format!("{index:03x}"), "")));
    let batches = [(); 3].map(|()| {
        let bucket = cluster.connect_http(0).create_bucket();
        let build_put = |index: usize| {
            json!({
                "bucket": bucket, "key": index.to_string(), "size": 0, "checksum": "", "locations": [],
                "metadata": metadata,
            })
        };
        json!({ "requests": (0..1000).map(build_put).collect::<Value>() })
    });
    std::thread::scope(|scope| {
        for (index, batch) in batches.iter().enumerate().cycle().take(9) {
            let client = cluster.connect_http(index / 2);
            scope.spawn(move || {
                wait_until(|| client.call_operation("batch_put_objects", batch.clone()).check_success())
            });
        }
    });
    assert_memory_limit(&cluster, MEMORY_MIB);
}

#[test]
fn stay_within_memory_limit_under_deletes_of_the_largest_records() {
    let cluster = start_cluster(MEMORY_MIB);
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let build_location = |_| {
        let blob_id = (0..4).map(|_| format!("{:032x}", rand::random::<u128>())).collect::<String>();
        json!({ "volume_id": (1u64 << 53) - 1, "offset": 1u64 << 52, "length": 1u64 << 51, "blob_id": blob_id })
    };
    let content = json!({ "locations": (0..10_000).map(build_location).collect::<Value>() });
    let mut requests = Vec::new();
    for key in (0..256).map(|index| index.to_string()) {
        wait_until(|| client.put_object(&bucket, &key, content.clone()).check_success());
        requests.push(json!({ "bucket": bucket, "key": key }));
    }
    let start = LoadSample::read_sample(&cluster);
    // Each wait is for progress, because a batch deletes only as many records as the budgets allow.
    while !requests.is_empty() {
        let initial_count = requests.len();
        wait_until(|| {
            let body = client
                .call_operation("batch_delete_objects", json!({ "requests": requests }))
                .check_success()?;
            let mut results = get_array(&body["results"]).iter();
            requests.retain(|_| results.next().unwrap().get("error").is_some());
            if requests.len() < initial_count { Ok(()) } else { Err(body.to_string()) }
        });
        let unloaded_time = LoadSample::read_sample(&cluster).estimate_unloaded_time(&start);
        assert!(
            unloaded_time < Duration::from_secs(120),
            "the deletes have taken {unloaded_time:?} apart from the machine's load, and {} remain",
            requests.len()
        );
    }
    assert_memory_limit(&cluster, MEMORY_MIB);
}

#[test]
fn stay_within_memory_limit_through_an_outage_and_a_rebuild() {
    let mut cluster = start_cluster(MEMORY_MIB);
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let build_put = |_| {
        let value = String::from_iter((0..128).map(|_| format!("{:032x}", rand::random::<u128>())));
        json!({
            "bucket": bucket, "key": value[..32], "size": 0, "checksum": "", "locations": [],
            "metadata": { "name": value },
        })
    };
    // 40 MB, which exceeds the entries that are retained for a follower.
    let write_records = || {
        for _ in 0..40 {
            let batch = json!({ "requests": (0..250).map(build_put).collect::<Value>() });
            wait_until(|| client.call_operation("batch_put_objects", batch.clone()).check_success());
        }
    };
    cluster.kill_node(2);
    write_records();
    fs::remove_dir_all(&cluster.nodes[2].data_dir).unwrap();
    cluster.restart_node(2);
    write_records();
    cluster.wait_until_replicated();
    assert_memory_limit(&cluster, MEMORY_MIB);
}

fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}

#[test]
fn limit_http_connections_by_the_memory_limit() {
    raise_descriptor_limit();
    let cluster = start_cluster(MEMORY_MIB);
    let open_connection = || {
        let mut socket = TcpStream::connect(&cluster.nodes[0].http_address).unwrap();
        socket.write_all(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n").ok()?;
        socket.read_exact(&mut [0]).ok().map(|()| socket)
    };
    let sockets = Vec::from_iter(std::iter::from_fn(open_connection).take(1000));
    assert!(sockets.len() < 1000, "the node accepts {} connections", sockets.len());
}

fn read_frame(socket: &mut TcpStream) -> Vec<u8> {
    let mut header = [0; 4];
    socket.read_exact(&mut header).unwrap();
    let mut payload = vec![0; u32::from_le_bytes(header) as usize];
    socket.read_exact(&mut payload).unwrap();
    payload
}

#[test]
fn stay_within_memory_limit_under_incomplete_frames() {
    const FRAME_BYTES: u32 = 4_000_000;
    let cluster = start_cluster(MEMORY_MIB);
    let send_incomplete_frame = |_| {
        let mut socket = TcpStream::connect(&cluster.nodes[0].address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        // The node's `Hello` starts with three versions.
        let hello = [&5u32.to_le_bytes(), &read_frame(&mut socket)[..3], &[0, 0]].concat();
        let payload = vec![0; FRAME_BYTES as usize - 1];
        socket.write_all(&[&hello[..], &FRAME_BYTES.to_le_bytes(), &payload].concat()).unwrap();
        socket
    };
    // The kernel's buffers take a varying part of each frame, so the count is not fixed.
    let is_within_limit = |_: &u32| read_peak_memory_mib(cluster.nodes[0].pid) < MEMORY_MIB + 16;
    let mut sockets = Vec::from_iter((0..500).take_while(is_within_limit).map(send_incomplete_frame));
    assert_memory_limit(&cluster, MEMORY_MIB);

    // A refused request has an answer, and its connection stays usable.
    let (mut socket, mut bytes) = (sockets.swap_remove(10), vec![0]);
    zonemeta_transport::encode_frame(
        &Request { id: 1, timeout_ms: 60_000, body: RequestBody::Ping },
        &mut bytes,
    );
    socket.write_all(&bytes).unwrap();
    let [refusal, pong] =
        [(); 2].map(|()| codec::decode_message::<Response>(&read_frame(&mut socket)).unwrap());
    assert!(
        matches!(refusal, Response { id: 0, result: Err(Rejection::Overloaded { .. }), .. }),
        "{refusal:?}"
    );
    assert_eq!((pong.id, pong.result), (1, Ok(Reply::Pong)));
}

/// Sends `bytes` on each of up to `connection_count` connections, which stay open and are never read.
fn assert_memory_limit_under_connections(bytes: &[u8], connection_count: usize, interval: Duration) {
    raise_descriptor_limit();
    let cluster = start_cluster(MEMORY_MIB);
    let send_bytes = |_| {
        let mut socket = TcpStream::connect(&cluster.nodes[0].http_address).unwrap();
        // The node may close the connection.
        _ = socket.write_all(bytes);
        std::thread::sleep(interval);
        socket
    };
    let is_within_limit = |_: &usize| read_peak_memory_mib(cluster.nodes[0].pid) < MEMORY_MIB + 16;
    let sockets = Vec::from_iter((0..connection_count).take_while(is_within_limit).map(send_bytes));
    assert_memory_limit(&cluster, MEMORY_MIB);
    drop(sockets);
    wait_until(|| cluster.connect_http(0).call_operation("list_buckets", json!({})).check_success());
}

/// Returns the start of a connection with 4,000 requests to `path`, whose `HEADERS` frames have `flags`.
fn encode_http2_requests(settings: &[u8], path: &str, flags: u8) -> Vec<u8> {
    // `POST`, `http`, and then `:path` and `:authority` as literals of HPACK.
    let headers =
        [&[0x83, 0x86, 0x04, path.len() as u8][..], path.as_bytes(), &[0x01, 9], b"localhost"].concat();
    let mut bytes =
        [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &encode_http2_frame(4, 0, 0, settings)[..]].concat();
    (0..4000).for_each(|index| bytes.extend(encode_http2_frame(1, flags, 2 * index + 1, &headers)));
    bytes
}

#[test]
fn stay_within_memory_limit_under_incomplete_http_requests() {
    const END_HEADERS: u8 = 4;
    let bytes = encode_http2_requests(&[], "/v1/put_object", END_HEADERS);
    assert_memory_limit_under_connections(&bytes, 200, Duration::from_millis(50));
}

#[test]
fn stay_within_memory_limit_under_unread_http2_errors() {
    const END_HEADERS_AND_STREAM: u8 = 5;
    /// `SETTINGS_INITIAL_WINDOW_SIZE` is 1.
    const SETTINGS: [u8; 6] = [0, 4, 0, 0, 0, 1];
    let bytes = encode_http2_requests(&SETTINGS, "/v1/unknown", END_HEADERS_AND_STREAM);
    assert_memory_limit_under_connections(&bytes, 60, Duration::from_millis(50));
}

#[test]
fn stay_within_memory_limit_under_outcome_lookups_in_a_missing_bucket() {
    raise_descriptor_limit();
    let cluster = start_cluster(2 * MEMORY_MIB);
    for _ in 0..3 {
        let connect = |index: usize| TcpStream::connect(&cluster.nodes[index % 3].http_address).unwrap();
        let sockets = Vec::from_iter((0..5400).map(connect));
        for mut socket in &sockets {
            let body =
                json!({ "request_id": zonemeta_client::generate_request_id("missing", "key") }).to_string();
            let head =
                format!("POST /v1/get_outcome HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
            _ = socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes());
        }
        // A node with a low `RLIMIT_NOFILE` closes some of them.
        sockets.iter().for_each(|mut socket| _ = socket.read(&mut [0; 1024]));
    }
    assert_memory_limit(&cluster, 2 * MEMORY_MIB);
}
