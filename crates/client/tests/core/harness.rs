//! Three nodes, two shards and virtual time. The harness answers pings; tests answer everything else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use zonemeta_client::*;
pub use zonemeta_protocol::*;

pub const BUCKET: &str = "photos";
pub const KEY: &str = "cat.jpg";
pub const COMMITTED: Reply = Reply::Outcome(WriteOutcome::Committed { version: 7, revision: 7 });
pub const OVERLOADED: Rejection = Rejection::Overloaded { retry_after_ms: 0 };

#[derive(Debug)]
pub struct Sent {
    /// `n` for the endpoint `endpoint:n` or the address `192.0.2.1:n`, and 0 for any other seed endpoint.
    pub node: u16,
    pub connection: ConnectionId,
    /// A `Relay` appears as the `Shard` request that it carries.
    pub request: Request,
    pub is_relayed: bool,
    pub sent_at_ms: u64,
}

impl Sent {
    pub fn get_shard_request(&self) -> &ShardRequest {
        let RequestBody::Shard(_, request) = &self.request.body else { panic!("unexpected {self:?}") };
        request
    }

    pub fn get_bucket_id(&self) -> u32 {
        self.get_shard_request().get_position().unwrap().split().unwrap().1.0
    }
}

pub struct Harness {
    pub core: ClientCore,
    pub now_ms: u64,
    /// These nodes do not answer pings.
    pub silent_nodes: BTreeSet<u16>,
    /// These reject pings.
    pub cut_off_proxies: BTreeSet<u16>,
    /// The proxies to which every endpoint's name resolves, in order of preference. If empty, no resolution succeeds.
    pub resolved_proxies: Vec<u16>,
    pub resolution_count: u32,
    /// Reported with every answer.
    pub congested_node: Option<NodeId>,
    pub request_interval_ms: u8,
    pub requests: VecDeque<Sent>,
    pub results: VecDeque<(Result<Output, Error>, AttemptCounts)>,
    pub last_finished_id: Option<zonemeta_client::OperationId>,
    /// The open connections and their nodes.
    pub connections: BTreeMap<ConnectionId, u16>,
}

impl Harness {
    /// The client knows neither the map nor a bucket.
    pub fn new_cold(settings: CoreSettings) -> Harness {
        Harness {
            core: ClientCore::new(settings, 1),
            now_ms: 1000,
            silent_nodes: BTreeSet::new(),
            cut_off_proxies: BTreeSet::new(),
            resolved_proxies: Vec::new(),
            resolution_count: 0,
            congested_node: None,
            request_interval_ms: 0,
            requests: VecDeque::new(),
            results: VecDeque::new(),
            last_finished_id: None,
            connections: BTreeMap::new(),
        }
    }

    /// The client knows the map, and has cached `entry`.
    pub fn new_warm(settings: CoreSettings, entry: CatalogEntry) -> Harness {
        let mut harness = Harness::new_cold(settings);
        harness.submit(build_get());
        harness.answer_next(0, Ok(Reply::Map(Arc::new(build_map()))));
        let lookup = harness.take_any_request();
        harness.answer(&lookup, Ok(Reply::CachedBucket(Some(Box::new(entry)))));
        harness.answer_next(1, Ok(Reply::Record(None)));
        assert_eq!(harness.take_error().code, ErrorCode::NoSuchKey);
        harness
    }

    /// The client has cached bucket ID 1.
    pub fn new() -> Harness {
        Harness::new_warm(build_settings(), build_entry(&[], Some(1)))
    }

    pub fn submit(&mut self, operation: Operation) {
        self.submit_with_options(operation, Options::default());
    }

    pub fn submit_with_options(&mut self, operation: Operation, options: Options) {
        self.core.submit(self.get_now(), operation, options);
        self.drain_effects();
    }

    /// The answer to a relayed request comes from node 1.
    pub fn answer(&mut self, sent: &Sent, result: Result<Reply, Rejection>) {
        let mut response = Response {
            congested_node: self.congested_node,
            request_interval_ms: self.request_interval_ms,
            ..Response::new(sent.request.id, result)
        };
        if let (true, RequestBody::Shard(shard_id, _)) = (sent.is_relayed, &sent.request.body) {
            response.leader_hints = [(*shard_id, Some(NodeId(1)))].into();
        }
        self.core.handle_response(self.get_now(), sent.connection, response);
        self.drain_effects();
    }

    /// Answers the oldest request, which must be for `node`.
    #[track_caller]
    pub fn answer_next(&mut self, node: u16, result: Result<Reply, Rejection>) -> Sent {
        let sent = self.take_request(node);
        self.answer(&sent, result);
        sent
    }

    /// Answers all outstanding requests, newest first, until none is left. Returns the number of round trips.
    pub fn answer_in_rounds(
        &mut self,
        mut build_result: impl FnMut(&Sent) -> Result<Reply, Rejection>,
    ) -> usize {
        let mut round_count = 0;
        while !self.requests.is_empty() {
            round_count += 1;
            for sent in std::mem::take(&mut self.requests).iter().rev() {
                self.answer(sent, build_result(sent));
            }
        }
        round_count
    }

    /// Answers the oldest request, which must be `expected`, with `entry`.
    #[track_caller]
    pub fn answer_control(&mut self, expected: ControlRequest, entry: CatalogEntry) {
        let sent = self.take_any_request();
        assert_eq!(sent.get_shard_request(), &ShardRequest::Control(expected));
        self.answer(&sent, Ok(build_entry_reply(entry)));
    }

    #[track_caller]
    pub fn answer_get_bucket(&mut self, entry: CatalogEntry) {
        self.answer_control(ControlRequest::GetBucket { name: BUCKET.into() }, entry);
    }

    #[track_caller]
    pub fn answer_bucket_query(&mut self, entry: CatalogEntry) {
        let sent = self.take_any_request();
        assert_eq!(
            sent.request.body,
            RequestBody::QueryCatalog(CatalogQuery::GetBucket { name: BUCKET.into() })
        );
        self.answer(&sent, Ok(build_entry_reply(entry)));
    }

    pub fn disconnect(&mut self, connection: ConnectionId, disconnect: Disconnect) {
        self.connections.remove(&connection);
        self.core.handle_disconnect(self.get_now(), connection, disconnect);
        self.drain_effects();
    }

    /// Resets the connection to `node`, if there is one.
    pub fn disconnect_node(&mut self, node: u16) {
        if let Some((&connection, _)) = self.connections.iter().find(|(_, other)| **other == node) {
            self.disconnect(connection, Disconnect::Lost);
        }
    }

    /// Runs timers only when `get_deadline` asks for it.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            if self.core.get_deadline().is_some_and(|deadline| deadline <= self.get_now().monotonic) {
                self.core.handle_timers(self.get_now());
                self.drain_effects();
            }
        }
    }

    #[track_caller]
    pub fn take_request(&mut self, node: u16) -> Sent {
        let sent = self.take_any_request();
        assert_eq!(sent.node, node, "{sent:?}");
        sent
    }

    #[track_caller]
    pub fn take_any_request(&mut self) -> Sent {
        self.requests.pop_front().expect("no request was sent")
    }

    /// Advances time until a request is sent. Returns `None` if an operation finishes first.
    pub fn wait_for_request(&mut self) -> Option<Sent> {
        let timeout_at_ms = self.now_ms + 60_000;
        while self.requests.is_empty() && self.results.is_empty() {
            assert!(self.now_ms < timeout_at_ms, "the client neither sends nor finishes");
            self.advance_time(1);
        }
        self.requests.pop_front()
    }

    #[track_caller]
    pub fn take_output(&mut self) -> Output {
        self.results.pop_front().expect("no operation has finished").0.unwrap()
    }

    #[track_caller]
    pub fn take_error(&mut self) -> Error {
        self.results.pop_front().expect("no operation has finished").0.unwrap_err()
    }

    #[track_caller]
    pub fn assert_idle(&self) {
        assert!(
            self.requests.is_empty() && self.results.is_empty(),
            "{:?} {:?}",
            self.requests,
            self.results
        );
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic: MonotonicTime(self.now_ms * 1_000_000), wall_ms: 1_800_000_000_000 + self.now_ms }
    }

    pub fn drain_effects(&mut self) {
        while let Some(effect) = self.core.poll_effect() {
            match effect {
                Effect::Connect { connection, node, address } => {
                    let seed_number =
                        address.strip_prefix("endpoint:").map_or(0, |port| port.parse().unwrap());
                    let seed_number = match address.parse::<SocketAddr>() {
                        Ok(address) => address.port(),
                        Err(_) => self.resolved_proxies.first().copied().unwrap_or(seed_number),
                    };
                    self.connections.insert(connection, node.map_or(seed_number, |node| node.id.0));
                }
                Effect::Close { connection } => drop(self.connections.remove(&connection)),
                Effect::Resolve { endpoint } => {
                    self.resolution_count += 1;
                    let build_address = |&proxy| SocketAddr::from(([192, 0, 2, 1], proxy));
                    let addresses = Vec::from_iter(self.resolved_proxies.iter().map(build_address));
                    self.core.handle_resolution(self.get_now(), &endpoint, &addresses);
                }
                Effect::Finished { operation, result, attempts } => {
                    self.last_finished_id = Some(operation);
                    self.results.push_back((result, attempts))
                }
                Effect::Send { connection, mut request } => {
                    let is_relayed = matches!(request.body, RequestBody::Relay(..));
                    if let RequestBody::Relay(shard_id, shard_request) = request.body {
                        request.body = RequestBody::Shard(shard_id, *shard_request);
                    }
                    let node = self.connections[&connection];
                    if request.body != RequestBody::Ping {
                        self.requests.push_back(Sent {
                            node,
                            connection,
                            request,
                            is_relayed,
                            sent_at_ms: self.now_ms,
                        });
                    } else if !self.silent_nodes.contains(&node) {
                        let result = if self.cut_off_proxies.contains(&node) {
                            Err(PROXY_REFUSAL)
                        } else {
                            Ok(Reply::Pong)
                        };
                        let response = Response::new(request.id, result);
                        self.core.handle_response(self.get_now(), connection, response);
                    }
                }
            }
        }
    }
}

pub fn build_settings() -> CoreSettings {
    CoreSettings::new(vec!["seed-1:1".into(), "seed-2:1".into()])
}

pub fn build_map() -> ClusterMap {
    let build_shard = |id, start, end| ShardDescriptor {
        id: ShardId(id),
        range: PositionRange { start: Position::from_slot(start), end: Position::from_slot(end) },
        nodes: [1, 2, 3].map(NodeId).into(),
        ..ShardDescriptor::default()
    };
    let build_node =
        |id| NodeInfo { id: NodeId(id), zone: format!("zone-{id}"), address: format!("node-{id}:1") };
    ClusterMap {
        cluster_id: ClusterId(1),
        version: 1,
        nodes: [1, 2, 3].map(build_node).into(),
        controller: build_shard(0, 0, 0),
        shards: vec![build_shard(1, 0, SLOT_COUNT / 2), build_shard(2, SLOT_COUNT / 2, SLOT_COUNT)],
        ..ClusterMap::default()
    }
}

/// Each bucket has two stripes, one in each shard.
pub fn build_entry(deleted_ids: &[u32], current_id: Option<u32>) -> CatalogEntry {
    let build_bucket = |id| BucketInfo::new(BucketLayout::new(BucketId(id), 2), Timestamp(0), 0);
    CatalogEntry {
        name: BUCKET.into(),
        version: 2 * deleted_ids.len() as u64 + u64::from(current_id.is_some()),
        current: current_id.map(build_bucket),
        deleted: deleted_ids.iter().copied().map(build_bucket).collect(),
        ..Default::default()
    }
}

pub fn build_entry_reply(entry: CatalogEntry) -> Reply {
    Reply::Control(Box::new(ControlResponse::Entry(entry)))
}

pub fn build_redirect(node: u16) -> Result<Reply, Rejection> {
    Err(Rejection::NotLeader { leader: Some(NodeId(node)) })
}

pub fn build_request_id() -> RequestId {
    RequestId { uuid: build_uuid(1_800_000_000_000, [1; 10]), bucket: BUCKET.into(), key: KEY.into() }
}

pub fn build_get() -> Operation {
    Operation::GetObject { bucket: BUCKET.into(), key: KEY.into() }
}

pub fn build_put(request_id: Option<RequestId>) -> Operation {
    let (bucket, key, content) = (BUCKET.into(), KEY.into(), ObjectContent::default());
    Operation::PutObject(PutObject { bucket, key, content, condition: Condition::None, request_id })
}

pub fn build_list(max_keys: u32) -> Operation {
    Operation::ListObjects(ListObjects {
        bucket: BUCKET.into(),
        max_keys: Some(max_keys),
        ..Default::default()
    })
}

pub fn build_options(attempt_timeout_ms: u64, max_attempts: u32, retry: RetryPolicy) -> Options {
    let attempt_timeout = Duration::from_millis(attempt_timeout_ms);
    Options { timeout: Duration::from_secs(60), attempt_timeout, max_attempts, retry }
}

/// Node `n` leads shard `n`, which the next two nodes follow. The zones alternate.
pub fn build_large_map(node_count: u16) -> ClusterMap {
    let build_node =
        |id| NodeInfo { id: NodeId(id), zone: format!("zone-{}", id % 3), address: format!("node-{id}:1") };
    let build_bound = |index: u16| Position::from_slot(SLOT_COUNT * u32::from(index) / u32::from(node_count));
    let build_shard = |id: u16| ShardDescriptor {
        id: ShardId(id.into()),
        range: PositionRange { start: build_bound(id - 1), end: build_bound(id) },
        nodes: (0..3).map(|offset| NodeId((id - 1 + offset) % node_count + 1)).collect(),
        ..ShardDescriptor::default()
    };
    let (nodes, shards) = (1..=node_count).map(|id| (build_node(id), build_shard(id))).unzip();
    ClusterMap { nodes, shards, ..build_map() }
}

/// Returns a read that needs no bucket.
pub fn build_slot_read(slot: u16) -> Operation {
    let request = ShardRequest::Get { position: Position::new(slot, BucketId(1), KEY.as_bytes()) };
    Operation::CallShard { shard_id: ShardId(1), request: request.into() }
}
