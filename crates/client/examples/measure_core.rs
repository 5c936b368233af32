//! Measures the time that `ClientCore` spends per operation, with canned replies and no I/O. The optional
//! arguments are the number of shards and the bucket's number of stripes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zonemeta_client::{ClientCore, CoreSettings, Disconnect, Effect, Options};
use zonemeta_protocol::*;

const OPERATION_COUNT: u64 = 2_000_000;
/// Each request is answered after this many further submissions.
const OUTSTANDING_COUNT: u64 = 64;
const NODE_COUNT: u16 = 9;

fn parse_argument(index: usize, default: u16) -> u16 {
    std::env::args().nth(index).map_or(default, |text| text.parse().expect("expected an integer up to 65535"))
}

fn main() {
    let location = Location { volume_id: 1, blob_id: [1; 16][..].into(), ..Default::default() };
    let content = ObjectContent {
        size: 1 << 20,
        checksum: [2; 32][..].into(),
        locations: vec![location; 2],
        metadata: [("user".to_owned(), "m".repeat(100))].into(),
    };
    let record = Record { content: content.clone(), ..Default::default() }.pack_bytes().into();
    measure_operation("get", Reply::Record(Some(record)), |bucket, key| Operation::GetObject { bucket, key });
    let committed = Reply::Outcome(WriteOutcome::Committed { version: 1, revision: 1 });
    let build_put = |bucket, key| {
        let content = content.clone();
        Operation::PutObject(PutObject { bucket, key, content, condition: Condition::None, request_id: None })
    };
    measure_operation("put", committed, build_put);
    measure_outage("put to silent nodes", false, build_put);
    measure_outage("put to refusing nodes", true, build_put);
}

/// Submits two operations per millisecond, with four attempts of 500 ms each, after all nodes have stopped.
/// The time includes encoding each request.
fn measure_outage(name: &str, is_refused: bool, build_operation: impl Fn(String, String) -> Operation) {
    let mut core = ClientCore::new(CoreSettings::new(vec!["seed:1".into()]), 1);
    let options =
        Options { attempt_timeout: Duration::from_millis(500), max_attempts: 4, ..Options::default() };
    let (mut failure_count, mut request_count, mut buffer) = (0, 0, Vec::new());
    let started_at = Instant::now();
    for index in 0..OPERATION_COUNT / 10 {
        let now = Now { monotonic: MonotonicTime(index * 500_000), wall_ms: 0 };
        core.submit(now, build_operation("photos".into(), format!("users/{index:040}.jpg")), options);
        core.handle_timers(now);
        let mut dialed = Vec::new();
        while let Some(effect) = core.poll_effect() {
            match effect {
                Effect::Send { connection, request } if index == 0 => {
                    let result = Ok(build_reply(request.body, &Reply::Pong));
                    core.handle_response(now, connection, Response::new(request.id, result));
                }
                Effect::Send { request, .. } => {
                    request_count += 1;
                    buffer.clear();
                    codec::encode_into(&request, &mut buffer);
                }
                Effect::Connect { connection, .. } if is_refused => dialed.push(connection),
                Effect::Finished { .. } => failure_count += 1,
                Effect::Connect { .. } | Effect::Close { .. } | Effect::Resolve { .. } => {}
            }
        }
        for connection in dialed {
            core.handle_disconnect(now, connection, Disconnect::NeverConnected("refused".into()));
        }
    }
    let (duration, request_count) = (started_at.elapsed() / failure_count, request_count / failure_count);
    println!("{name}: {duration:?} and {request_count} requests per operation");
}

/// The time includes building each operation.
fn measure_operation(name: &str, shard_reply: Reply, build_operation: impl Fn(String, String) -> Operation) {
    let mut core = ClientCore::new(CoreSettings::new(vec!["seed:1".into()]), 1);
    let (mut requests, mut success_count) = (VecDeque::new(), 0);
    let started_at = Instant::now();
    for index in 0..OPERATION_COUNT {
        let now = Now { monotonic: MonotonicTime(index * 100_000), wall_ms: 0 };
        core.submit(
            now,
            build_operation("photos".into(), format!("users/{index:040}.jpg")),
            Options::default(),
        );
        while let Some(effect) = core.poll_effect() {
            match effect {
                Effect::Send { connection, request } => requests.push_back((index, connection, request)),
                Effect::Finished { result, .. } => success_count += u64::from(result.is_ok()),
                Effect::Connect { .. } | Effect::Close { .. } | Effect::Resolve { .. } => {}
            }
        }
        while let Some((_, connection, request)) =
            requests.pop_front_if(|(sent_index, ..)| *sent_index + OUTSTANDING_COUNT <= index)
        {
            let result = Ok(build_reply(request.body, &shard_reply));
            core.handle_response(now, connection, Response::new(request.id, result));
        }
        core.handle_timers(now);
    }
    println!(
        "{name}: {:?} per operation, {success_count} succeeded",
        started_at.elapsed() / success_count as u32
    );
}

fn build_reply(body: RequestBody, shard_reply: &Reply) -> Reply {
    match body {
        RequestBody::Shard(..) => shard_reply.clone(),
        RequestBody::GetMap { .. } => Reply::Map(Arc::new(build_map())),
        RequestBody::GetCachedBucket { name } => {
            let layout = BucketLayout::new(BucketId(1), parse_argument(2, 16));
            let bucket = BucketInfo::new(layout, Timestamp(0), 0);
            Reply::CachedBucket(Some(Box::new(CatalogEntry {
                name,
                current: Some(bucket),
                ..Default::default()
            })))
        }
        _ => Reply::Pong,
    }
}

fn build_map() -> ClusterMap {
    let shard_count = u32::from(parse_argument(1, 144));
    let build_bound = |index| Position::from_slot(index * SLOT_COUNT / shard_count);
    let build_shard = |index: u32| ShardDescriptor {
        id: ShardId(u64::from(index) + 1),
        range: PositionRange { start: build_bound(index), end: build_bound(index + 1) },
        nodes: (0..3).map(|offset| NodeId((index as u16 % NODE_COUNT + offset) % NODE_COUNT + 1)).collect(),
        ..ShardDescriptor::default()
    };
    let build_node =
        |id| NodeInfo { id: NodeId(id), zone: (id % 3).to_string(), address: format!("node-{id}:1") };
    ClusterMap {
        cluster_id: ClusterId(1),
        version: 1,
        nodes: (1..=NODE_COUNT).map(build_node).collect(),
        controller: ShardDescriptor { id: ShardId::CONTROLLER, ..build_shard(0) },
        shards: (0..shard_count).map(build_shard).collect(),
        ..ClusterMap::default()
    }
}
