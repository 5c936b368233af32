//! The gRPC interface. Its messages convert into the requests of the JSON interface, which share the rest.

mod convert;
mod size_limit;
mod status;
mod unary;

#[allow(missing_docs, clippy::large_enum_variant, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("zonemeta.v1");
}

use std::time::Duration;

use axum::Router;
use tonic_health::ServingStatus;

pub(crate) use self::convert::{Convert, convert_fields};
pub use self::unary::{MetadataService, ResponseFuture};
use self::unary::{Method, decode_call, encode_message};
use crate::SuccessBody;
use crate::request::{self, objects, uploads};

const SERVICE_NAME: &str = "zonemeta.v1.Metadata";
const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
/// Health and reflection requests hold a name. They are streams, which the shared memory budget cannot cover.
const MAX_NAME_REQUEST_BYTES: usize = 4 << 10;
const HEALTH_INTERVAL: Duration = Duration::from_secs(1);

/// Serves health and reflection. Requires a tokio runtime, on which it polls `is_ready`.
pub(crate) fn build_router(is_ready: impl Fn() -> bool + Send + 'static) -> Router {
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(async move {
        let mut reported = None;
        loop {
            let status = if is_ready() { ServingStatus::Serving } else { ServingStatus::NotServing };
            if reported.replace(status) != Some(status) {
                reporter.set_service_status("", status).await;
                reporter.set_service_status(SERVICE_NAME, status).await;
            }
            tokio::time::sleep(HEALTH_INTERVAL).await;
        }
    });
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let reflection = configure_reflection().build_v1().expect("the descriptors are valid");
    // Many tools still ask only this version.
    let alpha_reflection = configure_reflection().build_v1alpha().expect("the descriptors are valid");
    Router::new()
        .route_service(
            "/grpc.health.v1.Health/{method}",
            health.max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
        )
        .route_service(
            "/grpc.reflection.v1.ServerReflection/{method}",
            reflection.max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
        )
        .route_service(
            "/grpc.reflection.v1alpha.ServerReflection/{method}",
            alpha_reflection.max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
        )
}

/// Each method names its JSON request, whose message has the same name, and the body that it returns.
macro_rules! define_methods {
    ($($method:ident($module:ident::$request:ident) -> $response:ident: $body:pat => $value:expr;)*) => {
        fn find_method(name: &str) -> Option<Method> {
            match name {
                $(stringify!($method) => Some(Method {
                    decode_request: decode_call::<proto::$request, $module::$request>,
                    encode_response: |body| match body {
                        $body => $value.convert().map(encode_message::<proto::$response>),
                        body => unreachable!("{} returned {body:?}", stringify!($method)),
                    },
                }),)*
                _ => None,
            }
        }
    };
}

define_methods! {
    CreateBucket(request::CreateBucketRequest) -> Empty: SuccessBody::Empty {} => ();
    GetBucket(request::GetBucketRequest) -> Bucket: SuccessBody::Bucket(bucket) => bucket;
    DeleteBucket(request::DeleteBucketRequest) -> Empty: SuccessBody::Empty {} => ();
    ListBuckets(request::ListBucketsRequest) -> BucketList: SuccessBody::Buckets { buckets } => buckets;
    PutObject(objects::PutObjectRequest) -> Written: SuccessBody::Written(written) => written;
    GetObject(objects::GetObjectRequest) -> Record: SuccessBody::Record(record) => record;
    DeleteObject(objects::DeleteObjectRequest) -> Written: SuccessBody::Written(written) => written;
    ListObjects(objects::ListObjectsRequest) -> ObjectPage: SuccessBody::Page(page) => page;
    ListVersions(objects::ListVersionsRequest) -> VersionPage:
        SuccessBody::Versions { versions, common_prefixes, next_continuation_token } =>
            (versions, common_prefixes, next_continuation_token);
    RelocateObject(objects::RelocateObjectRequest) -> Relocated: SuccessBody::Relocated(relocated) => relocated;
    ImportObject(objects::ImportObjectRequest) -> Imported: SuccessBody::Imported(imported) => imported;
    GetOutcome(request::GetOutcomeRequest) -> Outcome: SuccessBody::Outcome(outcome) => outcome;
    BatchGetObjects(objects::BatchGetRequest) -> BatchResults: SuccessBody::Batch { results } => results;
    BatchPutObjects(objects::BatchPutRequest) -> BatchResults: SuccessBody::Batch { results } => results;
    BatchDeleteObjects(objects::BatchDeleteRequest) -> BatchResults: SuccessBody::Batch { results } => results;
    CreateUpload(uploads::CreateUploadRequest) -> UploadWritten: SuccessBody::UploadWritten(written) => written;
    PutPart(uploads::PutPartRequest) -> UploadWritten: SuccessBody::UploadWritten(written) => written;
    CompleteUpload(uploads::CompleteUploadRequest) -> Written: SuccessBody::Written(written) => written;
    AbortUpload(uploads::AbortUploadRequest) -> UploadWritten: SuccessBody::UploadWritten(written) => written;
    ListUploads(uploads::ListUploadsRequest) -> UploadPage: SuccessBody::Uploads(page) => page;
    ListParts(uploads::ListPartsRequest) -> PartPage: SuccessBody::Parts(page) => page;
    ListGarbage(objects::ListGarbageRequest) -> GarbagePage: SuccessBody::Garbage(page) => page;
    AcknowledgeGarbage(objects::AcknowledgeGarbageRequest) -> Empty: SuccessBody::Empty {} => ();
    LocateKey(request::LocateKeyRequest) -> Shard: SuccessBody::Shard { shard_id } => shard_id;
    SplitShard(request::SplitShardRequest) -> Shard: SuccessBody::Shard { shard_id } => shard_id;
    GetStatus(request::GetStatusRequest) -> ClusterStatus: SuccessBody::Status(status) => status;
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn define_every_method_of_proto_file() {
        let files = prost_types::FileDescriptorSet::decode(DESCRIPTORS).unwrap().file;
        let service = files.iter().find_map(|file| file.service.first()).unwrap();
        for method in &service.method {
            assert!(find_method(method.name()).is_some(), "{}", method.name());
        }
    }
}
