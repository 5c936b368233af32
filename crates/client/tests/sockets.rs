//! Runs the asynchronous client against mock nodes on loopback.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::*;
use zonemeta_transport::{TransportError, accept, create_frame_queue, find_cached_addresses};

/// Generous, because the tests check results and not speed.
const OPTIONS: Options = Options::with_timeout(Duration::from_secs(60));
const UNANSWERED_KEY: &str = "unanswered";

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Serve,
    /// Answers nothing after the first shard request of a connection.
    Hang,
    /// Closes the connection at its first shard request.
    Close,
    /// The node is down, and another one answers at its address.
    ServeAsOtherNode,
    /// The first two connections, as an endpoint and as a node, reach another node, which has no replica.
    ServeAfterRedial,
    /// Registered under a name that resolves without a name server, and never dialed.
    HaveHostName,
    /// Like release 0.3.0, closes the connection at a tagged request.
    ServeVersion6,
}

/// Starts one node per behavior, in order of preference for leadership of the only shard.
async fn start_nodes(behaviors: &[Behavior]) -> ClientConfig {
    let (mut listeners, mut nodes) = (Vec::new(), Vec::new());
    for id in 1..=behaviors.len() as u16 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = match behaviors[usize::from(id) - 1] {
            Behavior::HaveHostName => format!("127.{id}:1"),
            _ => listener.local_addr().unwrap().to_string(),
        };
        nodes.push(NodeInfo { id: NodeId(id), zone: format!("zone-{id}"), address });
        listeners.push(listener);
    }
    let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
    let shard = ShardDescriptor {
        id: ShardId(1),
        range,
        nodes: nodes.iter().map(|node| node.id).collect(),
        ..ShardDescriptor::default()
    };
    let controller = ShardDescriptor { id: ShardId::CONTROLLER, ..shard.clone() };
    let map = Arc::new(ClusterMap {
        cluster_id: ClusterId(1),
        version: 1,
        nodes,
        controller,
        shards: vec![shard],
        ..ClusterMap::default()
    });
    for ((listener, &behavior), node) in listeners.into_iter().zip(behaviors).zip(&map.nodes) {
        let node_id = if behavior == Behavior::ServeAsOtherNode { NodeId(99) } else { node.id };
        let map = Arc::clone(&map);
        tokio::spawn(async move {
            for index in 0.. {
                let Ok((socket, _)) = listener.accept().await else { return };
                let (node_id, behavior) = match behavior {
                    Behavior::ServeAfterRedial if index < 2 => (NodeId(99), behavior),
                    Behavior::ServeAfterRedial => (node_id, Behavior::Serve),
                    _ => (node_id, behavior),
                };
                tokio::spawn(serve_connection(socket, Arc::clone(&map), node_id, behavior));
            }
        });
    }
    ClientConfig { options: OPTIONS, ..ClientConfig::new(vec![map.nodes[0].address.clone()]) }
}

async fn serve_connection(
    socket: TcpStream,
    map: Arc<ClusterMap>,
    node_id: NodeId,
    behavior: Behavior,
) -> Result<(), TransportError> {
    let wire_version = if behavior == Behavior::ServeVersion6 { 6 } else { WIRE_VERSION };
    let hello = Hello { wire_version, ..Hello::new(Some(map.cluster_id), Some(node_id)) };
    let mut connection = accept(socket, &hello, None).await?;
    let (sender, writer) = create_frame_queue(usize::MAX);
    let answer_requests = async {
        loop {
            let payload = connection.reader.read_frame().await?;
            if behavior == Behavior::ServeVersion6 && codec::is_tagged(payload) {
                return Ok(());
            }
            let request: Request = codec::decode_message(payload)?;
            match (&request.body, behavior) {
                (RequestBody::Shard(..), Behavior::Hang) => std::future::pending().await,
                (RequestBody::Shard(..), Behavior::Close) => return Ok(()),
                (RequestBody::Shard(..), Behavior::ServeAfterRedial) => sender
                    .send_message(&Response::new(request.id, Err(Rejection::WrongShard(Vec::new()))))
                    .unwrap(),
                (RequestBody::Shard(_, ShardRequest::Get { position }), _)
                    if *position == BucketLayout::new(BucketId(1), 1).locate_key(UNANSWERED_KEY) =>
                {
                    continue;
                }
                _ => sender
                    .send_message(&Response::new(request.id, Ok(build_reply(request.body, &map))))
                    .unwrap(),
            };
        }
    };
    tokio::select! {
        Err(error) = writer.write_frames(connection.write_half) => Err(error),
        result = answer_requests => result,
    }
}

/// A put commits with its size as the version. The bucket holds the keys "a", "b" and "c".
fn build_reply(body: RequestBody, map: &Arc<ClusterMap>) -> Reply {
    let layout = BucketLayout::new(BucketId(1), 1);
    match body {
        RequestBody::Ping => Reply::Pong,
        RequestBody::GetOutageId { .. } => Reply::OutageId(7),
        RequestBody::WaiveOutage { .. } => Reply::Done,
        RequestBody::GetReplicas { .. } => {
            Reply::Replicas { worker_count: 1, replicas: Vec::new(), peers: Box::default() }
        }
        RequestBody::GetMap { .. } | RequestBody::GetShards { .. } => Reply::Map(Arc::clone(map)),
        RequestBody::GetCachedBucket { name } => {
            let bucket = BucketInfo::new(layout, Timestamp(0), 0);
            Reply::CachedBucket(Some(Box::new(CatalogEntry {
                name,
                version: 1,
                current: Some(bucket),
                deleted: Vec::new(),
                ..Default::default()
            })))
        }
        RequestBody::Shard(_, ShardRequest::Write(WriteRequest { mutation: Mutation::Put(content), .. })) => {
            Reply::Outcome(WriteOutcome::Committed { version: content.size, revision: content.size })
        }
        RequestBody::Shard(_, ShardRequest::Control(ControlRequest::Placement(request))) => {
            let response = match *request {
                PlacementRequest::GetStatus { .. } => PlacementResponse::Status(PlacementStatus {
                    cluster_version: WIRE_VERSION,
                    ..Default::default()
                }),
                // Another operator's change always comes first.
                _ => PlacementResponse::ChangeCount(1),
            };
            Reply::Control(Box::new(ControlResponse::Placement(response)))
        }
        RequestBody::Shard(_, ShardRequest::Scan(scan)) => {
            let keys = ["a", "b", "c"].into_iter().filter(|key| scan.range.contains(&layout.locate_key(key)));
            let entries = keys.map(|key| {
                let (checksum, modified_at) = Default::default();
                ListEntry::Object(ObjectSummary {
                    key: key.into(),
                    version: 1,
                    size: 0,
                    checksum,
                    modified_at,
                })
            });
            Reply::Scan(ScanResponse {
                is_size_limited: false,
                entries: entries.collect(),
                reached: scan.range.end,
            })
        }
        RequestBody::Shard(_, ShardRequest::Get { .. }) => Reply::Record(None),
        RequestBody::Shard(_, ShardRequest::Control(ControlRequest::ReportDamage { .. }))
        | RequestBody::Relay(ShardId::CONTROLLER, _) => Reply::Control(Box::new(ControlResponse::Done)),
        body => panic!("unexpected {body:?}"),
    }
}

fn build_put(size: u64) -> PutObject {
    let content = ObjectContent { size, ..Default::default() };
    PutObject {
        bucket: "photos".into(),
        key: size.to_string(),
        content,
        condition: Condition::None,
        request_id: None,
    }
}

#[tokio::test]
async fn complete_each_pipelined_operation_once_after_client_is_dropped() {
    let client = Client::new(start_nodes(&[Behavior::Serve]).await).unwrap();
    let (sender, mut completions) = mpsc::unbounded_channel();
    (0..5000).for_each(|tag| client.submit(Operation::PutObject(build_put(tag)), OPTIONS, tag, &sender));
    drop((client, sender));
    let mut tags = Vec::new();
    while let Some(completion) = completions.recv().await {
        let Ok(Output::Written(written)) = completion.result else { panic!("{completion:?}") };
        assert_eq!(written.version, completion.tag);
        tags.push(completion.tag);
    }
    tags.sort_unstable();
    assert!(tags.into_iter().eq(0..5000));
}

#[tokio::test]
async fn fail_over_from_hung_and_closed_connections() {
    let client = Client::new(start_nodes(&[Behavior::Hang, Behavior::Close, Behavior::Serve]).await).unwrap();
    assert_eq!(client.put_object(build_put(7)).await.unwrap().version, 7);
}

#[tokio::test]
async fn send_only_routed_requests_to_other_node_at_registered_address() {
    let client = Client::new(start_nodes(&[Behavior::ServeAsOtherNode]).await).unwrap();
    // The first round has no connection to the node yet.
    for size in [1, 2] {
        let body = Box::new(RequestBody::GetReplicas { worker_index: 0 });
        let operation = Operation::CallNode { node_id: NodeId(1), body };
        let error =
            client.execute(operation, Options::with_timeout(Duration::from_secs(1))).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::RetryLater);
        assert_eq!(client.put_object(build_put(size)).await.unwrap().version, size);
    }
}

#[tokio::test]
async fn redial_address_at_which_other_node_has_answered() {
    let client = Client::new(start_nodes(&[Behavior::ServeAfterRedial]).await).unwrap();
    assert_eq!(client.put_object(build_put(7)).await.unwrap().version, 7);
}

/// The node listens on 127.0.0.1 alone, and most hosts resolve `localhost` to `::1` first.
#[tokio::test]
async fn connect_to_endpoint_with_host_name() {
    let mut config = start_nodes(&[Behavior::Serve]).await;
    config.core.endpoints[0] = config.core.endpoints[0].replace("127.0.0.1", "localhost");
    assert_eq!(Client::new(config).unwrap().put_object(build_put(7)).await.unwrap().version, 7);
}

#[tokio::test]
async fn resolve_names_of_nodes_before_they_are_dialed() {
    let behaviors = [&[Behavior::Serve][..], &[Behavior::HaveHostName; 12]].concat();
    let client = Client::new(start_nodes(&behaviors).await).unwrap();
    let operation = Operation::CallNode { node_id: NodeId(1), body: Box::new(RequestBody::Ping) };
    client.execute(operation, OPTIONS).await.unwrap();
    // A query starts a lookup itself, so each uses another name.
    for id in 2..=behaviors.len() {
        tokio::time::sleep(Duration::from_millis(1 << id)).await;
        if find_cached_addresses(&format!("127.{id}:1")).is_ok() {
            return;
        }
    }
    panic!("no name was resolved before its first query");
}

#[tokio::test]
async fn send_control_request_to_nodes_of_either_version() {
    let report = ControlRequest::ReportDamage { node_id: NodeId(2), shard_ids: vec![ShardId(1)] };
    let body =
        Box::new(RequestBody::Relay(ShardId::CONTROLLER, ShardRequest::Control(report.clone()).into()));
    let operations = [report.into(), Operation::CallNode { node_id: NodeId(1), body }];
    for behavior in [Behavior::Serve, Behavior::ServeVersion6] {
        let client = Client::new(start_nodes(&[behavior]).await).unwrap();
        for operation in operations.clone() {
            assert!(matches!(client.execute(operation, OPTIONS).await, Ok(Output::Reply(_))));
        }
    }
}

#[tokio::test]
async fn send_old_rows_order_to_no_node_of_version_6() {
    let client = Client::new(start_nodes(&[Behavior::ServeVersion6]).await).unwrap();
    let descriptor = ClusterMap::default().controller;
    let order = OldRowsOrder { descriptor, other_voters: None, is_empty: false, deletions: Vec::new() };
    let body = Box::new(RequestBody::RecoverOldRows(Box::new(order)));
    let error = client.execute(Operation::CallNode { node_id: NodeId(1), body }, OPTIONS).await.unwrap_err();
    assert!(error.message.contains("wire_version is 6"), "{error}");
}

#[tokio::test]
async fn delay_requests_to_other_zones() {
    let zone_round_trip = Duration::from_millis(30);
    let config = ClientConfig {
        zone: Some("zone-2".into()),
        zone_round_trip,
        ..start_nodes(&[Behavior::Serve]).await
    };
    let client = Client::new(config).unwrap();
    client.put_object(build_put(1)).await.unwrap();
    let started_at = Instant::now();
    client.put_object(build_put(2)).await.unwrap();
    assert!(started_at.elapsed() >= zone_round_trip);
}

#[tokio::test]
async fn paginate_until_listing_is_complete() {
    let client = Client::new(start_nodes(&[Behavior::Serve]).await).unwrap();
    let request = ListObjects { bucket: "photos".into(), max_keys: Some(2), ..Default::default() };
    let (mut paginator, mut pages) = (client.paginate_objects(request), Vec::new());
    while let Some(page) = paginator.fetch_page().await.unwrap() {
        pages.push(page.objects.into_iter().map(|object| object.key).collect::<String>());
    }
    assert_eq!(pages, ["ab", "c"]);
}

#[tokio::test]
async fn name_unreachable_endpoint_in_error() {
    // Bound but not listening, so that no other process can take the port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let endpoint = socket.local_addr().unwrap().to_string();
    let client = Client::new(ClientConfig::new(vec![endpoint.clone()])).unwrap();
    let options = Options::with_timeout(Duration::from_millis(200));
    let error = client.execute(Operation::PutObject(build_put(1)), options).await.unwrap_err();
    assert!(error.code == ErrorCode::RetryLater && error.message.contains(&endpoint), "{error}");
}

/// Without an ID, the client cannot tell this node from one of another cluster.
#[tokio::test]
async fn serve_client_with_mostly_unknown_endpoints_only_if_it_has_the_cluster_id() {
    let mut config = start_nodes(&[Behavior::Serve]).await;
    // Bound but not listening, so that no other process can take the ports.
    let sockets = [(); 2].map(|()| tokio::net::TcpSocket::new_v4().unwrap());
    for socket in &sockets {
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        config.core.endpoints.push(socket.local_addr().unwrap().to_string());
    }
    let read_key = async |config, options| {
        Client::new(config).unwrap().execute(build_get("absent"), options).await.unwrap_err()
    };
    let cluster_id = Some(Arc::new(ClusterId(1).into()));
    assert_eq!(
        read_key(ClientConfig { cluster_id, ..config.clone() }, OPTIONS).await.code,
        ErrorCode::NoSuchKey
    );
    let error = read_key(config, Options::with_timeout(Duration::from_secs(5))).await;
    assert_eq!(error.code, ErrorCode::RetryLater, "{error}");
}

/// Without its registry, the node at one of three endpoints may belong to another cluster.
#[tokio::test]
async fn adopt_no_cluster_whose_only_node_rejects_the_request_for_its_registry() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (mut endpoints, sockets) =
        (vec![address], [(); 2].map(|()| tokio::net::TcpSocket::new_v4().unwrap()));
    for socket in &sockets {
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        endpoints.push(socket.local_addr().unwrap().to_string());
    }
    let config = ClientConfig::new(endpoints);
    tokio::spawn(async move { Client::new(config).unwrap().execute(build_get("absent"), OPTIONS).await });
    // A client that has adopted a cluster names it in its next handshake.
    for _ in 0..2 {
        let hello = Hello::new(Some(ClusterId(1)), Some(NodeId(1)));
        let Ok(mut connection) = accept(listener.accept().await.unwrap().0, &hello, None).await else {
            continue;
        };
        assert_eq!(connection.remote_hello.cluster_id, None);
        let (sender, writer) = create_frame_queue(usize::MAX);
        tokio::spawn(writer.write_frames(connection.write_half));
        while let Ok(request) = connection.reader.read_message::<Request>().await {
            _ = sender
                .send_message(&Response::new(request.id, Err(Rejection::Overloaded { retry_after_ms: 1 })));
        }
    }
}

#[tokio::test]
async fn reject_malformed_endpoints() {
    for endpoints in [vec![], vec!["localhost".into()], vec!["http://localhost:7400".into()]] {
        assert_eq!(Client::new(ClientConfig::new(endpoints)).unwrap_err().code, ErrorCode::InvalidArgument);
    }
}

fn build_get(key: &str) -> Operation {
    Operation::GetObject { bucket: "photos".into(), key: key.into() }
}

#[tokio::test]
async fn execute_operations_of_batch_behind_unanswered_gets() {
    let client = Client::new(start_nodes(&[Behavior::Serve]).await).unwrap();
    let mut operations = vec![build_get(UNANSWERED_KEY); 150];
    operations.extend([build_get("absent"), Operation::PutObject(build_put(1))]);
    let options = Options { retry: zonemeta_client::RetryPolicy::Immediate, ..Options::default() };
    let results = client.execute_batch(operations, options).await.unwrap();
    let codes = results[149..].iter().map(|result| result.as_ref().err().map(|error| error.code));
    assert_eq!(Vec::from_iter(codes), [Some(ErrorCode::RetryLater), Some(ErrorCode::NoSuchKey), None]);
}

#[tokio::test]
async fn release_memory_of_abandoned_operations() {
    let mut config = start_nodes(&[Behavior::Serve]).await;
    (config.cancels_abandoned_operations, config.core.max_outstanding_bytes) = (true, 1);
    let client = Client::new(config).unwrap();
    let unanswered =
        client.start_operation(build_get(UNANSWERED_KEY), Options::with_timeout(10 * OPTIONS.timeout));
    assert_eq!(client.put_object(build_put(1)).await.unwrap_err().code, ErrorCode::RetryLater);
    drop(unanswered);
    let start_time = Instant::now();
    while let Err(error) = client.put_object(build_put(1)).await {
        assert!(start_time.elapsed() < OPTIONS.timeout / 3, "{error:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn count_timeout_from_submission_while_the_thread_is_busy() {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let (client, started_at) = (Client::new(start_nodes(&[Behavior::Serve]).await).unwrap(), Instant::now());
    let unanswered = client.start_operation(build_get(UNANSWERED_KEY), Options::with_timeout(TIMEOUT));
    std::thread::sleep(TIMEOUT);
    assert_eq!(unanswered.await.unwrap_err().code, ErrorCode::RetryLater);
    assert!(started_at.elapsed() < 2 * TIMEOUT, "the timeout started after the thread's other work");
}

#[tokio::test]
async fn limit_all_requests_of_cluster_change_by_one_timeout() {
    let client = Client::new(start_nodes(&[Behavior::Serve]).await).unwrap();
    client.get_placement(None).await.unwrap();
    let client = client.with_timeout(Duration::from_millis(500));
    let change = client.change_cluster(ClusterChange::Configure(ClusterSettings::default()));
    let error = tokio::time::timeout(OPTIONS.timeout / 3, change).await.unwrap().unwrap_err();
    assert!(matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown), "{error:?}");
}
