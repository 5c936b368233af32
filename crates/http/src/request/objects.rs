//! The request bodies of objects, versions, batches and garbage.

use std::collections::BTreeMap;

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    Condition, DeleteObject, Error, HexBytes, ImportedVersion, ListGarbage, ListVersions, Location, Mutation,
    ObjectContent, Operation, PutObject, Record, Relocation, RequestId, Timestamp, WriteTarget,
};

use super::batch::BatchRequests;
use super::{define_request, narrow_integer};

define_request! {
    PutObjectRequest {
        bucket: String,
        key: String,
        size: u64,
        checksum: HexBytes,
        locations: Vec<Location>,
        metadata: Option<BTreeMap<String, String>>,
        request_id: Option<RequestId>,
        if_version: Option<u64>,
        if_absent: Option<bool>,
    } => {
        let content = ObjectContent { size, checksum, locations, metadata: metadata.unwrap_or_default() };
        let condition = build_condition(if_version, if_absent)?;
        Operation::PutObject(PutObject { bucket, key, content, condition, request_id })
    }
}

define_request! {
    GetObjectRequest { bucket: String, key: String, version: Option<u64> } => match version {
        None => Operation::GetObject { bucket, key },
        Some(version) => Operation::GetVersion { bucket, key, version },
    }
}

define_request! {
    DeleteObjectRequest {
        bucket: String,
        key: String,
        request_id: Option<RequestId>,
        if_version: Option<u64>,
        version: Option<u64>,
    } => {
        let condition = build_condition(if_version, None)?;
        match version {
            None => Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }),
            Some(version) => Operation::from_mutation(
                WriteTarget { bucket, key, condition, request_id },
                Mutation::DeleteVersion { version },
            ),
        }
    }
}

define_request! {
    RelocateObjectRequest {
        bucket: String,
        key: String,
        if_revision: u64,
        locations: Vec<Location>,
        version: Option<u64>,
        request_id: Option<RequestId>,
    } => Operation::from_mutation(
        WriteTarget { bucket, key, condition: Condition::None, request_id },
        Mutation::Relocate(Relocation { version, if_revision, locations }),
    )
}

// With `bucket` added, an entry of `list_versions` is a valid body. `is_latest` follows from the versions.
define_request! {
    ImportObjectRequest {
        bucket: String,
        key: String,
        version: u64,
        revision: Option<u64>,
        modified_at: Timestamp,
        is_delete_marker: Option<bool>,
        is_latest: Option<bool>,
        restore_deleted: Option<bool>,
        size: u64,
        checksum: HexBytes,
        locations: Vec<Location>,
        metadata: Option<BTreeMap<String, String>>,
        request_id: Option<RequestId>,
    } => {
        let _ = is_latest;
        let content = ObjectContent { size, checksum, locations, metadata: metadata.unwrap_or_default() };
        let record = Record { version, revision: revision.unwrap_or(version), modified_at, content };
        let [is_delete_marker, restore_deleted] = [is_delete_marker, restore_deleted].map(|flag| flag == Some(true));
        let import = ImportedVersion { record, is_delete_marker, restore_deleted };
        let target = WriteTarget { bucket, key, condition: Condition::None, request_id };
        Operation::from_mutation(target, Mutation::Import(Box::new(import)))
    }
}

/// Defines a request body with the fields of a listing, which become `$listing`, and the given fields.
macro_rules! define_listing_request {
    ($name:ident { $($field:ident: $type:ty),* }, $listing:ident => $operation:expr) => {
        define_request! {
            $name {
                bucket: String,
                prefix: Option<String>,
                delimiter: Option<String>,
                start_after: Option<String>,
                max_keys: Option<u64>,
                continuation_token: Option<String>,
                $($field: $type,)*
            } => {
                let $listing = zonemeta_protocol::ListObjects {
                    bucket,
                    prefix: prefix.unwrap_or_default(),
                    delimiter: delimiter.unwrap_or_default(),
                    start_after: start_after.unwrap_or_default(),
                    max_keys: narrow_integer("max_keys", max_keys, 0, MAX_PAGE_ENTRIES)?,
                    continuation_token,
                };
                $operation
            }
        }
    };
}
pub(super) use define_listing_request;

define_listing_request! { ListObjectsRequest {}, listing => Operation::ListObjects(listing) }

define_listing_request! {
    ListVersionsRequest { start_after_version: Option<u64>, include_content: Option<bool> }, listing => {
        let include_content = include_content.unwrap_or(false);
        Operation::ListVersions(Box::new(ListVersions { listing, start_after_version, include_content }))
    }
}

define_request! {
    ListGarbageRequest {
        bucket: String,
        min_age_ms: Option<u64>,
        max_entries: Option<u64>,
        continuation_token: Option<String>,
    } => {
        let max_entries = narrow_integer("max_entries", max_entries, 1, MAX_PAGE_ENTRIES)?;
        Operation::ListGarbage(ListGarbage { bucket, min_age_ms, max_entries, continuation_token })
    }
}

define_request! {
    AcknowledgeGarbageRequest { bucket: String, garbage_ids: Vec<String> } =>
        Operation::AcknowledgeGarbage { bucket, garbage_ids }
}

define_request! { BatchGetRequest { requests: BatchRequests<GetObjectRequest> } => requests.into_call()? }

define_request! { BatchPutRequest { requests: BatchRequests<PutObjectRequest> } => requests.into_call()? }

define_request! { BatchDeleteRequest { requests: BatchRequests<DeleteObjectRequest> } => requests.into_call()? }

pub(super) fn build_condition(if_version: Option<u64>, if_absent: Option<bool>) -> Result<Condition, Error> {
    match (if_version, if_absent.unwrap_or(false)) {
        (None, false) => Ok(Condition::None),
        (None, true) => Ok(Condition::IfAbsent),
        (Some(version), false) => Ok(Condition::IfVersion(version)),
        (Some(version), true) => Err(Error::invalid_argument(format!(
            "if_version is {version} and if_absent is true; expected at most one condition"
        ))),
    }
}
