//! Converts the scheduled operations to gRPC messages, and their results back.

use zonemeta_http::proto::{self, call_request, call_response};
use zonemeta_protocol::{
    Condition, DeleteObject, Error, ErrorCode, ListObjects, Location, ObjectContent, ObjectSummary,
    Operation, Output, Page, PutObject, Record, Timestamp, Written,
};

pub fn build_request(operation: Operation, timeout_ms: Option<u64>) -> call_request::Request {
    use call_request::Request;
    match operation {
        Operation::GetObject { bucket, key } => {
            Request::GetObject(proto::GetObjectRequest { bucket, key, timeout_ms, ..Default::default() })
        }
        Operation::ListObjects(listing) => Request::ListObjects(build_listing(listing, timeout_ms)),
        Operation::PutObject(put) => Request::PutObject(build_put(put, timeout_ms)),
        Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }) => {
            let (request_id, if_version) = (request_id.map(String::from), find_required_version(condition));
            Request::DeleteObject(proto::DeleteObjectRequest {
                bucket,
                key,
                request_id,
                if_version,
                timeout_ms,
                ..Default::default()
            })
        }
        operation => unreachable!("supports_operation is false for {operation:?}"),
    }
}

pub fn convert_result(result: call_response::Result) -> Result<Output, Error> {
    use call_response::Result::*;
    match result {
        GetObject(record) => Ok(Output::Record(convert_record(record))),
        ListObjects(page) => Ok(Output::Page(convert_page(page))),
        PutObject(written) | DeleteObject(written) => {
            let proto::Written { version, request_id, is_marker_deleted } = written;
            Ok(Output::Written(Written { version, request_id: request_id.parse()?, is_marker_deleted }))
        }
        Error(error) => Err(parse_error(&error.code, error.message)),
        result => unreachable!("no scheduled operation returns {result:?}"),
    }
}

pub fn parse_error(code: &str, message: String) -> Error {
    let code: ErrorCode =
        serde_json::from_value(code.into()).expect("the proxy has this build's error codes");
    Error::new(code, message)
}

fn find_required_version(condition: Condition) -> Option<u64> {
    if let Condition::IfVersion(version) = condition { Some(version) } else { None }
}

fn build_put(put: PutObject, timeout_ms: Option<u64>) -> proto::PutObjectRequest {
    let convert_location = |Location { volume_id, blob_id, offset, length }| proto::Location {
        volume_id,
        blob_id: blob_id.0.into_vec(),
        offset,
        length,
    };
    proto::PutObjectRequest {
        bucket: put.bucket,
        key: put.key,
        size: put.content.size,
        checksum: put.content.checksum.0.into_vec(),
        locations: put.content.locations.into_iter().map(convert_location).collect(),
        metadata: put.content.metadata,
        request_id: put.request_id.map(String::from),
        if_version: find_required_version(put.condition),
        if_revision: None,
        if_absent: (put.condition == Condition::IfAbsent).then_some(true),
        timeout_ms,
    }
}

fn build_listing(listing: ListObjects, timeout_ms: Option<u64>) -> proto::ListObjectsRequest {
    proto::ListObjectsRequest {
        bucket: listing.bucket,
        prefix: Some(listing.prefix),
        delimiter: Some(listing.delimiter),
        start_after: Some(listing.start_after),
        max_keys: listing.max_keys.map(u64::from),
        continuation_token: listing.continuation_token,
        timeout_ms,
    }
}

fn convert_time(time: Option<prost_types::Timestamp>) -> Timestamp {
    Timestamp(time.map_or(0, |time| time.seconds as u64 * 1000 + time.nanos as u64 / 1_000_000))
}

fn convert_record(record: proto::Record) -> Record {
    let proto::Record { version, revision, size, checksum, locations, metadata, modified_at, .. } = record;
    let convert_location = |proto::Location { volume_id, blob_id, offset, length }| Location {
        volume_id,
        blob_id: blob_id[..].into(),
        offset,
        length,
    };
    let locations = locations.into_iter().map(convert_location).collect();
    let content = ObjectContent { size, checksum: checksum[..].into(), locations, metadata };
    Record { version, revision, modified_at: convert_time(modified_at), content }
}

fn convert_page(
    proto::ObjectPage { objects, common_prefixes, next_continuation_token }: proto::ObjectPage,
) -> Page {
    let convert_summary =
        |proto::ObjectSummary { key, version, size, checksum, modified_at }| ObjectSummary {
            key,
            version,
            size,
            checksum: checksum[..].into(),
            modified_at: convert_time(modified_at),
        };
    Page {
        objects: objects.into_iter().map(convert_summary).collect(),
        common_prefixes,
        next_continuation_token,
    }
}
