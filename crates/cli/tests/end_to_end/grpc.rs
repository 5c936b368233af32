//! Every gRPC method, its errors, health and reflection.

use tonic::transport::Channel;
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use zonemeta_http::proto::metadata_client::MetadataClient;
use zonemeta_http::proto::*;

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::process::TIMEOUT;

/// Calls a method with the given fields, and a timeout for a busy machine.
macro_rules! call_method {
    ($client:ident.$method:ident($request:ident { $($field:ident: $value:expr),* })) => {{
        #[allow(clippy::needless_update)]
        let request = $request { $($field: $value.into(),)* timeout_ms: Some(100_000), ..Default::default() };
        $client.$method(request).await.map(tonic::Response::into_inner)
    }};
}

pub async fn connect_channel(cluster: &DevCluster) -> Channel {
    Channel::from_shared(format!("http://{}", cluster.nodes[0].http_address))
        .unwrap()
        .connect()
        .await
        .unwrap()
}

fn build_locations(volume_id: u64) -> Vec<Location> {
    vec![Location { volume_id, blob_id: vec![0, 255], offset: None, length: Some(5) }]
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, Status>, code: Code, error_code: &str) {
    let status = result.unwrap_err();
    assert_eq!(status.code(), code, "{status:?}");
    assert_eq!(status.metadata().get("zonemeta-error-code").unwrap(), error_code);
}

#[tokio::test]
async fn answer_every_call_of_a_burst_beyond_the_stream_limit() {
    let cluster = DevCluster::start(3);
    let mut client = MetadataClient::new(connect_channel(&cluster).await);
    call_method!(client.create_bucket(CreateBucketRequest { bucket: "burst" })).unwrap();
    let start_call = |index: u32| {
        let (mut client, key) = (client.clone(), format!("<{index}>"));
        async move {
            let status =
                call_method!(client.get_object(GetObjectRequest { bucket: "burst", key: &key })).unwrap_err();
            match status.code() {
                Code::NotFound => assert!(status.message().contains(&key), "{status:?}"),
                _ => assert_error::<()>(Err(status), Code::Unavailable, "retry_later"),
            }
        }
    };
    let calls: tokio::task::JoinSet<_> = (0..10_000).map(start_call).collect();
    tokio::time::timeout(TIMEOUT, calls.join_all()).await.unwrap();
}

#[tokio::test]
async fn serve_objects_versions_and_garbage() {
    let cluster = get_shared_cluster();
    let mut client = MetadataClient::new(connect_channel(&cluster).await);
    let (bucket, key) = ("grpc-objects", "猫\n.jpg");
    call_method!(client.create_bucket(CreateBucketRequest {
        bucket: bucket,
        versioning: true,
        stripe_count: 2
    }))
    .unwrap();
    let summary = call_method!(client.get_bucket(GetBucketRequest { bucket: bucket })).unwrap();
    assert_eq!((summary.stripe_count, summary.versioning), (2, true));
    assert!(call_method!(client.list_buckets(ListBucketsRequest {})).unwrap().buckets.contains(&summary));
    let request = client.list_buckets(ListBucketsRequest {
        max_buckets: Some(1),
        continuation_token: Some("grpc-object".into()),
        ..Default::default()
    });
    assert_eq!(request.await.unwrap().into_inner().buckets, [summary]);

    let metadata = [("type".to_owned(), "jpeg".to_owned())];
    let written = call_method!(client.put_object(PutObjectRequest {
        bucket: bucket,
        key: key,
        size: 5u64,
        checksum: [1, 2],
        locations: build_locations(1),
        metadata: metadata.clone()
    }))
    .unwrap();
    let record = call_method!(client.get_object(GetObjectRequest { bucket: bucket, key: key })).unwrap();
    assert_eq!(
        (&*record.key, record.version, record.size, &record.checksum[..]),
        (key, written.version, 5, &[1, 2][..])
    );
    assert_eq!((&record.locations, &record.metadata), (&build_locations(1), &metadata.into()));
    let outcome =
        call_method!(client.get_outcome(GetOutcomeRequest { request_id: written.request_id })).unwrap();
    assert_eq!((outcome.outcome(), outcome.version), (outcome::Kind::Committed, Some(written.version)));
    let page = call_method!(client.list_objects(ListObjectsRequest { bucket: bucket })).unwrap();
    assert_eq!((page.objects[0].modified_at, page.next_continuation_token), (record.modified_at, None));

    let relocated = call_method!(client.relocate_object(RelocateObjectRequest {
        bucket: bucket,
        key: key,
        if_revision: record.revision,
        locations: build_locations(2)
    }));
    assert!(relocated.unwrap().revision > record.revision);
    let garbage =
        call_method!(client.list_garbage(ListGarbageRequest { bucket: bucket, min_age_ms: 0 })).unwrap();
    assert_eq!(garbage.entries[0].locations, build_locations(1));
    let garbage_ids = [garbage.entries[0].garbage_id.clone()];
    call_method!(
        client.acknowledge_garbage(AcknowledgeGarbageRequest { bucket: bucket, garbage_ids: garbage_ids })
    )
    .unwrap();

    let request =
        RelocateObjectRequest { bucket: bucket.into(), locations: build_locations(3), ..Default::default() };
    let list = call_method!(
        client.list_partitions(ListPartitionsRequest { bucket: bucket.to_owned(), max_count: 1000u64 })
    );
    let mut requests = Vec::new();
    for partition in list.unwrap().partitions {
        let page =
            call_method!(client.scan_objects(ScanObjectsRequest { partition: partition, volume_ids: [2] }));
        for ScanEntry { key, revision, .. } in page.unwrap().entries {
            requests.push(RelocateObjectRequest { key, if_revision: revision.unwrap(), ..request.clone() });
        }
    }
    let batch =
        call_method!(client.batch_relocate_objects(BatchRelocateRequest { requests: requests })).unwrap();
    assert!(matches!(&batch.results[..], [BatchResult { result: Some(batch_result::Result::Relocated(_)) }]));

    call_method!(client.delete_object(DeleteObjectRequest { bucket: bucket, key: key })).unwrap();
    let modified_at = prost_types::Timestamp { seconds: 1_600_000_000, nanos: 123_000_000 };
    let imported = call_method!(client.import_object(ImportObjectRequest {
        bucket: bucket,
        key: "a",
        version: 7u64,
        modified_at: modified_at
    }));
    assert!(imported.unwrap().is_imported);
    let page =
        call_method!(client.list_versions(ListVersionsRequest { bucket: bucket, include_content: true }))
            .unwrap();
    let [old, marker, version] = &page.versions[..] else { panic!("{page:?}") };
    assert_eq!(
        (old.modified_at, marker.is_delete_marker, &version.locations),
        (Some(modified_at), true, &build_locations(3))
    );

    assert_error(
        call_method!(client.get_object(GetObjectRequest { bucket: bucket, key: key })),
        Code::NotFound,
        "no_such_key",
    );
    let result = call_method!(client.delete_bucket(DeleteBucketRequest { bucket: bucket }));
    assert_error(result, Code::FailedPrecondition, "bucket_not_empty");
}

#[tokio::test]
async fn update_metadata_and_check_revisions() {
    let cluster = get_shared_cluster();
    let mut client = MetadataClient::new(connect_channel(&cluster).await);
    let (bucket, key) = (&cluster.connect_http(0).create_bucket(), "key");
    let [old, new] = ["old", "new"].map(|name| [(name.to_owned(), "value".to_owned())]);
    let version =
        call_method!(client.put_object(PutObjectRequest { bucket: bucket, key: key, metadata: old }))
            .unwrap()
            .version;
    let updated = call_method!(client.update_metadata(UpdateMetadataRequest {
        bucket: bucket,
        key: key,
        set: new.clone(),
        if_revision: version
    }));
    assert_eq!(updated.unwrap().version, version);
    let removal = UpdateMetadataRequest {
        bucket: bucket.into(),
        key: key.into(),
        remove: vec!["old".into()],
        ..Default::default()
    };
    let batch =
        call_method!(client.batch_update_metadata(BatchUpdateMetadataRequest { requests: [removal] }))
            .unwrap();
    let Some(batch_result::Result::MetadataUpdated(updated)) = &batch.results[0].result else {
        panic!("{batch:?}")
    };
    let record = call_method!(client.get_object(GetObjectRequest { bucket: bucket, key: key })).unwrap();
    assert_eq!((record.revision, record.metadata), (updated.revision, new.into()));
    for result in [
        call_method!(client.put_object(PutObjectRequest { bucket: bucket, key: key, if_revision: version })),
        call_method!(client.delete_object(DeleteObjectRequest {
            bucket: bucket,
            key: key,
            if_revision: version
        })),
        call_method!(client.delete_object(DeleteObjectRequest {
            bucket: bucket,
            key: key,
            if_latest_version: version + 1
        })),
    ] {
        assert_error(result, Code::FailedPrecondition, "precondition_failed");
    }
}

#[tokio::test]
async fn serve_uploads_and_batches() {
    let cluster = get_shared_cluster();
    let mut client = MetadataClient::new(connect_channel(&cluster).await);
    let (bucket, key) = (&cluster.connect_http(0).create_bucket(), "video");
    let upload_id = call_method!(client.create_upload(CreateUploadRequest { bucket: bucket, key: key }))
        .unwrap()
        .upload_id;
    call_method!(client.put_part(PutPartRequest {
        bucket: bucket,
        key: key,
        upload_id: upload_id,
        part_number: 3u64,
        size: 5u64,
        checksum: [9],
        locations: build_locations(1)
    }))
    .unwrap();
    assert_eq!(
        call_method!(client.list_uploads(ListUploadsRequest { bucket: bucket })).unwrap().uploads[0]
            .upload_id,
        upload_id
    );
    let page =
        call_method!(client.list_parts(ListPartsRequest { bucket: bucket, key: key, upload_id: upload_id }))
            .unwrap();
    assert_eq!(page.parts[0].part_number, 3);
    let parts = [PartReference { part_number: 3, checksum: vec![9] }];
    call_method!(client.complete_upload(CompleteUploadRequest {
        bucket: bucket,
        key: key,
        upload_id: upload_id,
        parts: parts
    }))
    .unwrap();
    let result = call_method!(client.abort_upload(AbortUploadRequest {
        bucket: bucket,
        key: key,
        upload_id: upload_id
    }));
    assert_error(result, Code::NotFound, "no_such_upload");

    let puts = ["malformed ID", "new", "two conditions", key].map(|key| PutObjectRequest {
        request_id: (key == "malformed ID").then(|| key.into()),
        if_version: (key == "two conditions").then_some(1),
        bucket: bucket.into(),
        key: key.into(),
        if_absent: Some(true),
        ..Default::default()
    });
    let deletes = [DeleteObjectRequest { bucket: bucket.into(), key: "new".into(), ..Default::default() }];
    let gets = ["new", key].map(|key| GetObjectRequest {
        bucket: bucket.into(),
        key: key.into(),
        ..Default::default()
    });
    let batches = [
        call_method!(client.batch_put_objects(BatchPutRequest { requests: puts })),
        call_method!(client.batch_delete_objects(BatchDeleteRequest { requests: deletes })),
        call_method!(client.batch_get_objects(BatchGetRequest { requests: gets })),
    ];
    let describe_result = |result: BatchResult| match result.result.unwrap() {
        batch_result::Result::MetadataUpdated(_) => "updated".to_owned(),
        batch_result::Result::Record(record) => format!("size {}", record.size),
        batch_result::Result::Relocated(_) => "relocated".to_owned(),
        batch_result::Result::Written(_) => "written".to_owned(),
        batch_result::Result::Error(error) => error.code,
    };
    let results: Vec<_> =
        batches.into_iter().flat_map(|batch| batch.unwrap().results).map(describe_result).collect();
    assert_eq!(
        results,
        [
            "invalid_argument",
            "written",
            "invalid_argument",
            "precondition_failed",
            "written",
            "no_such_key",
            "size 5"
        ]
    );
}

#[tokio::test]
async fn reject_invalid_and_oversized_requests() {
    let cluster = get_shared_cluster();
    let mut client = MetadataClient::new(connect_channel(&cluster).await);
    let valid = PutObjectRequest { bucket: "photos".into(), key: "key".into(), ..Default::default() };
    for (request, expected) in [
        (PutObjectRequest { request_id: Some("猫".repeat(100_000)), ..valid.clone() }, "request_id"),
        (PutObjectRequest { timeout_ms: Some(0), ..valid.clone() }, "timeout_ms is 0"),
        (PutObjectRequest { checksum: vec![0; 65], ..valid.clone() }, "checksum"),
        (PutObjectRequest { checksum: vec![0; 5 << 20], ..valid.clone() }, "the limit is 4194304"),
        (
            PutObjectRequest { locations: vec![Location::default(); 1 << 20], ..valid },
            "more than 20000 fields",
        ),
    ] {
        let status = client.put_object(request).await.unwrap_err();
        assert!(status.code() == Code::InvalidArgument && status.message().contains(expected), "{status:?}");
    }
}

#[tokio::test]
async fn serve_shards_health_and_reflection() {
    let cluster = DevCluster::start(3);
    let channel = connect_channel(&cluster).await;
    let (mut client, bucket) =
        (MetadataClient::new(channel.clone()), &cluster.connect_http(0).create_bucket());
    let child = call_method!(client.split_shard(SplitShardRequest { bucket: bucket, key: "key" })).unwrap();
    assert_eq!(
        call_method!(client.locate_key(LocateKeyRequest { bucket: bucket, key: "key" })).unwrap(),
        child
    );
    let status = call_method!(client.get_status(GetStatusRequest {})).unwrap();
    assert_eq!((status.nodes.len(), status.shards.len()), (3, 49));
    call_method!(client.get_object(GetObjectRequest { bucket: bucket, key: "key" })).unwrap_err();
    let hot_keys = call_method!(client.get_hot_keys(GetHotKeysRequest {})).unwrap();
    assert_eq!((hot_keys.keys[0].bucket.as_ref(), &*hot_keys.keys[0].key), (Some(bucket), "key"));

    let mut health = HealthClient::new(channel.clone());
    let mut updates = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    let wait_until_serving =
        async { while updates.message().await.unwrap().unwrap().status() != ServingStatus::Serving {} };
    tokio::time::timeout(TIMEOUT, wait_until_serving).await.unwrap();

    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let responses = ServerReflectionClient::new(channel)
        .server_reflection_info(futures_util::stream::iter([request]))
        .await;
    let response = responses.unwrap().into_inner().message().await.unwrap();
    assert!(format!("{response:?}").contains("zonemeta.v1.Metadata"));
}

#[tokio::test]
async fn turn_on_versioning() {
    let (cluster, bucket) = (get_shared_cluster(), "grpc-updated");
    let mut client = MetadataClient::new(connect_channel(&cluster).await);
    call_method!(client.create_bucket(CreateBucketRequest { bucket: bucket })).unwrap();
    let updated =
        call_method!(client.update_bucket(UpdateBucketRequest { bucket: bucket, versioning: true }));
    assert!(updated.unwrap().versioning);
}
