//! The gRPC interface. Its messages convert into the requests of the JSON interface, which share the rest.

mod convert;
mod message_reader;
mod size_limit;
mod status;
mod stream;
mod unary;
mod unknown_fields;

#[allow(missing_docs, clippy::large_enum_variant, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("zonemeta.v1");
}

use std::time::Duration;

use axum::Router;
use prost::Message;
use prost_types::{FileDescriptorProto, FileDescriptorSet};
use tonic_health::ServingStatus;

pub(crate) use self::convert::{Convert, convert_fields, convert_timestamp, convert_values};
pub use self::stream::StreamHost;
pub use self::unary::{MetadataService, ResponseFuture};
pub(crate) use self::unary::{Method, decode_call, encode_message};
use crate::operations::iter_endpoints;

const SERVICE_NAME: &str = "zonemeta.v1.Metadata";
const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
/// Health and reflection requests hold a name. They are streams, which the shared memory budget cannot cover.
const MAX_NAME_REQUEST_BYTES: usize = 4 << 10;
const HEALTH_INTERVAL: Duration = Duration::from_millis(250);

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

fn load_service_file() -> FileDescriptorProto {
    let files = FileDescriptorSet::decode(DESCRIPTORS).expect("the descriptors are valid").file;
    files.into_iter().find(|file| !file.service.is_empty()).expect("one file has the service")
}

fn find_method(name: &str) -> Option<&'static Method> {
    iter_endpoints().filter_map(|endpoint| endpoint.method.as_ref()).find(|method| method.name == name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn define_every_method_of_proto_file() {
        for method in load_service_file().service[0].method.iter().filter(|method| !method.client_streaming())
        {
            assert!(find_method(method.name()).is_some(), "{}", method.name());
        }
    }
}
