//! The operations on multipart uploads.

use std::collections::BTreeMap;

use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, MAX_PART_COUNT};
use zonemeta_protocol::{
    Condition, HexBytes, ListParts, ListUploads, Location, Mutation, Operation, Part, PartPage,
    PartReference, RequestId, UploadCompletion, UploadPage, UploadSummary, UploadWritten, WriteTarget,
};

use super::define_endpoints;
use super::listings::define_listing_request;
use super::objects::build_put_condition;
use crate::grpc::{convert_fields, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "create_upload"(CreateUploadRequest), CreateUpload -> UploadWritten: UploadWritten(written) => written;
    "put_part"(PutPartRequest), PutPart -> UploadWritten: UploadWritten(written) => written;
    "complete_upload"(CompleteUploadRequest), CompleteUpload -> Written: Written(written) => written;
    "abort_upload"(AbortUploadRequest), AbortUpload -> UploadWritten: UploadWritten(written) => written;
    "list_uploads"(ListUploadsRequest), ListUploads -> UploadPage: Uploads(page) => page;
    "list_parts"(ListPartsRequest), ListParts -> PartPage: Parts(page) => page;
}

define_request! {
    CreateUploadRequest {
        bucket: String,
        key: String,
        metadata: Option<BTreeMap<String, String>>,
        request_id: Option<RequestId>,
    } => Operation::from_mutation(
        WriteTarget { bucket, key, condition: Condition::None, request_id },
        Mutation::CreateUpload { metadata: metadata.unwrap_or_default() },
    )
}

define_request! {
    PutPartRequest {
        bucket: String,
        key: String,
        upload_id: u64,
        part_number: u64,
        size: u64,
        checksum: HexBytes,
        locations: Vec<Location>,
        request_id: Option<RequestId>,
    } => {
        let part_number = narrow_integer("part_number", Some(part_number), 1, MAX_PART_COUNT)?.unwrap_or_default();
        let part = Box::new(Part { part_number, size, checksum, locations });
        let target = WriteTarget { bucket, key, condition: Condition::None, request_id };
        Operation::from_mutation(target, Mutation::PutPart { upload_id, part })
    }
}

define_request! {
    CompleteUploadRequest {
        bucket: String,
        key: String,
        upload_id: u64,
        parts: Vec<PartReference>,
        checksum: HexBytes,
        request_id: Option<RequestId>,
        if_version: Option<u64>,
        if_absent: Option<bool>,
        if_revision: Option<u64>,
    } => {
        let condition = build_put_condition(if_absent, if_version, if_revision)?;
        let mutation = Mutation::CompleteUpload(Box::new(UploadCompletion { upload_id, parts, checksum }));
        Operation::from_mutation(WriteTarget { bucket, key, condition, request_id }, mutation)
    }
}

define_request! {
    AbortUploadRequest { bucket: String, key: String, upload_id: u64, request_id: Option<RequestId> } => {
        let target = WriteTarget { bucket, key, condition: Condition::None, request_id };
        Operation::from_mutation(target, Mutation::AbortUpload { upload_id })
    }
}

define_request! {
    ListPartsRequest {
        bucket: String,
        key: String,
        upload_id: u64,
        start_after_part_number: Option<u32>,
        max_parts: Option<u64>,
    } => Operation::ListParts(ListParts {
        bucket,
        key,
        upload_id,
        start_after_part_number: start_after_part_number.unwrap_or(0),
        max_parts: narrow_integer("max_parts", max_parts, 1, MAX_PAGE_ENTRIES)?,
    })
}

define_listing_request! {
    ListUploadsRequest { start_after_upload_id: Option<u64> }, listing =>
        Operation::ListUploads(Box::new(ListUploads { listing, start_after_upload_id }))
}

convert_fields! {
    proto::PartReference => PartReference { part_number, checksum }
    UploadWritten => proto::UploadWritten { upload_id, request_id }
    UploadSummary => proto::Upload { key, upload_id, created_at, metadata }
    UploadPage => proto::UploadPage { uploads, common_prefixes, next_continuation_token }
    Part => proto::Part { part_number, size, checksum, locations }
    PartPage => proto::PartPage { parts, is_truncated }
}
