//! Each role on each interface.

use zonemeta_client::generate_request_id;
use zonemeta_protocol::*;
use zonemeta_transport::Role;

use crate::cluster::{BUCKET, TestCluster};
use crate::connections::send_http_request;

const CREDENTIALS: [(&str, Role); 4] = [
    ("read-only", Role::ReadOnly),
    ("read-write", Role::ReadWrite),
    ("administrator", Role::Administrator),
    ("node-2", Role::Node),
];

/// Returns one request of every kind with the lowest role that may send it. None affects [`BUCKET`].
pub fn list_native_requests(map: &ClusterMap) -> Vec<(Role, RequestBody)> {
    let layout = BucketLayout::new(BucketId(1000), 1);
    let (position, uuid) = (layout.locate_key("key"), generate_request_id(BUCKET, "key").uuid);
    let shard_id = map.shards[map.find_shard_index(&position)].id;
    let to_shard = |request| RequestBody::Shard(shard_id, request);
    let to_controller = |request| RequestBody::Shard(ShardId::CONTROLLER, ShardRequest::Control(request));
    let (name, bucket_id) = (|| "other".to_owned(), layout.bucket_id);
    let range = layout.iter_stripe_ranges().next().unwrap();
    let content = ObjectContent {
        locations: vec![Location::default()],
        metadata: [("name".into(), "value".into())].into(),
        ..ObjectContent::default()
    };
    let write = WriteRequest {
        position: position.clone(),
        uuid,
        condition: Condition::None,
        mutation: Mutation::Put(content),
        version_base: 0,
        is_versioned: false,
        signature: Default::default(),
        is_recreated: false,
        bucket_created_at_s: 0,
    };
    let record = Record { version: 1, revision: 1, ..Record::default() };
    let mutation = Mutation::Import(ImportedVersion { record, ..Default::default() }.into());
    let import = WriteRequest { mutation, ..write.clone() };
    let scan = ScanRequest {
        range,
        prefix_length: 0,
        delimiter: "/".into(),
        max_entries: 10,
        max_content_bytes: u32::MAX,
        kind: Default::default(),
    };
    vec![
        (Role::ReadOnly, RequestBody::Ping),
        (Role::ReadOnly, RequestBody::GetMap { start: Default::default(), max_shard_count: u32::MAX }),
        (Role::ReadOnly, RequestBody::GetCachedBucket { name: name() }),
        (Role::ReadOnly, RequestBody::GetReplicas { worker_index: 0 }),
        (Role::ReadOnly, to_shard(ShardRequest::Get { position: position.clone() })),
        (Role::ReadOnly, to_shard(ShardRequest::Scan(scan))),
        (Role::ReadOnly, to_controller(ControlRequest::GetBucket { name: name() })),
        (Role::ReadOnly, to_controller(ControlRequest::ListBuckets { start_after: name() })),
        (Role::ReadOnly, to_controller(ControlRequest::ListChanges { after_version: 0 })),
        (Role::ReadWrite, to_shard(ShardRequest::Write(write))),
        (Role::Administrator, to_shard(ShardRequest::Write(import))),
        (
            Role::ReadOnly,
            to_shard(ShardRequest::Query { position: position.clone(), query: KeyQuery::Version(1) }),
        ),
        (Role::ReadWrite, to_shard(ShardRequest::AcknowledgeGarbage { position: position.clone(), uuid })),
        (
            Role::Administrator,
            to_controller(ControlRequest::PurgeBucket {
                name: name(),
                bucket_id,
                horizon_ms: 0,
                used_end_ms: 0,
                used_times: Box::default(),
            }),
        ),
        (
            Role::ReadWrite,
            to_controller(ControlRequest::FenceRequest { name: name(), entry_version: 0, uuid }),
        ),
        (Role::ReadWrite, to_shard(ShardRequest::GetOutcome { position, uuid })),
        (
            Role::Administrator,
            to_shard(ShardRequest::SetBucketState {
                position: Default::default(),
                layout,
                attempt: 1,
                state: BucketState::Open,
            }),
        ),
        (
            Role::Administrator,
            to_shard(ShardRequest::Bucket(Box::new(BucketRequest {
                position: Default::default(),
                layout,
                command: BucketCommand::MergeDescriptor(Default::default()),
            }))),
        ),
        (
            Role::Administrator,
            to_controller(ControlRequest::BeginBucketUpdate {
                name: name(),
                bucket_id,
                last_generation: 1,
                update: Default::default(),
            }),
        ),
        (
            Role::Administrator,
            to_controller(ControlRequest::FinishBucketUpdate {
                name: name(),
                bucket_id,
                settings: Default::default(),
            }),
        ),
        (Role::Administrator, to_shard(ShardRequest::StartVerification)),
        (
            Role::Administrator,
            to_controller(ControlRequest::CreateBucket {
                name: name(),
                stripe_count: 1,
                creation_token: 1,
                options: Default::default(),
            }),
        ),
        (
            Role::Administrator,
            to_controller(ControlRequest::BeginDeletion { name: name(), bucket_id, last_attempt: 0 }),
        ),
        (
            Role::Administrator,
            to_controller(ControlRequest::DecideDeletion {
                name: name(),
                bucket_id,
                attempt: 1,
                is_empty: true,
                max_version_counter: 0,
            }),
        ),
        (
            Role::Administrator,
            to_controller(ControlRequest::FinishDeletion { name: name(), bucket_id, attempt: 1 }),
        ),
    ]
}

#[tokio::test]
async fn enforce_roles_on_the_native_protocol() {
    let cluster = TestCluster::start(true).await;
    for (name, role) in CREDENTIALS {
        let mut connection = cluster.connect_as(0, name).await;
        for (required_role, body) in list_native_requests(&connection.fetch_map().await) {
            let result = connection.send_request(body.clone()).await;
            let is_denied = matches!(result, Err(Rejection::PermissionDenied(_)));
            assert_eq!(is_denied, role < required_role, "{name}: {body:?} returned {result:?}");
        }
    }
    assert_eq!(
        cluster.fetch_metric(0, r#"zonemeta_rejections_total{reason="permission_denied"}"#).await,
        15 + 11
    );
}

#[tokio::test]
async fn enforce_roles_on_http() {
    let cluster = TestCluster::start(true).await;
    let object = r#"{"bucket":"photos","key":"k"}"#;
    let put = r#"{"bucket":"photos","key":"k","size":1,"checksum":"00","locations":[]}"#;
    let outcome = format!(r#"{{"request_id":"{}"}}"#, generate_request_id(BUCKET, "k"));
    let import = r#"{"bucket":"photos","key":"i","version":1,"modified_at":"2027-01-01T00:00:00Z","size":1,
        "checksum":"00","locations":[]}"#;
    let batch = format!(r#"{{"requests":[{object}]}}"#);
    let operations = [
        (Role::ReadOnly, "get_bucket", r#"{"bucket":"photos"}"#, 200),
        (Role::ReadOnly, "list_versions", r#"{"bucket":"photos"}"#, 200),
        (Role::ReadOnly, "list_garbage", r#"{"bucket":"photos"}"#, 200),
        (Role::ReadOnly, "batch_get_objects", &batch, 200),
        (Role::ReadWrite, "batch_delete_objects", &batch, 200),
        (Role::ReadWrite, "create_upload", object, 200),
        (Role::ReadWrite, "acknowledge_garbage", r#"{"bucket":"photos","garbage_ids":[]}"#, 200),
        (Role::Administrator, "import_object", import, 200),
        (Role::ReadOnly, "list_buckets", "{}", 200),
        (Role::ReadOnly, "get_status", "{}", 200),
        (Role::ReadOnly, "list_objects", r#"{"bucket":"photos"}"#, 200),
        (Role::ReadOnly, "locate_key", object, 200),
        (Role::ReadWrite, "put_object", put, 200),
        (Role::ReadWrite, "delete_object", object, 200),
        (Role::ReadOnly, "get_object", object, 404),
        (Role::ReadWrite, "get_outcome", &outcome, 200),
        (Role::Administrator, "create_bucket", r#"{"bucket":"other"}"#, 200),
        (Role::Administrator, "delete_bucket", r#"{"bucket":"other"}"#, 200),
    ];
    for (name, role) in CREDENTIALS {
        let tls = cluster.load_credentials(name);
        for (required_role, operation, body, permitted_status) in operations {
            let (address, target) = (&cluster.configs[0].http_address, format!("POST /v1/{operation}"));
            let fields = [r#""timeout_ms":50000"#, &body[1..body.len() - 1]].join(",");
            let body = format!("{{{}}}", fields.trim_end_matches(','));
            let (status, response) = send_http_request(address, tls.as_ref(), &target, &body).await.unwrap();
            let expected_status = if role < required_role { 403 } else { permitted_status };
            assert_eq!(status, expected_status, "{name}: {operation} returned {response}");
        }
    }
}
