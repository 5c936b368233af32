//! The operations on the record or a version of one key, and their batches.

use std::collections::BTreeMap;

use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{
    Condition, ConditionFields, DeleteObject, Error, HexBytes, Imported, ImportedVersion, Location,
    MetadataUpdate, Mutation, ObjectContent, Operation, Outcome, PutObject, Record, Relocation, RequestId,
    Revised, Timestamp, WriteTarget, Written,
};

use super::define_endpoints;
use crate::grpc::{Convert, convert_fields, convert_values, proto};
use crate::request::{BatchRequests, define_request};
use crate::{BatchResult, RecordBody, SuccessBody};

define_endpoints! {
    "get_object"(GetObjectRequest), GetObject -> Record: Record(record) => record;
    "put_object"(PutObjectRequest), PutObject -> Written: Written(written) => written;
    "delete_object"(DeleteObjectRequest), DeleteObject -> Written: Written(written) => written;
    "relocate_object"(RelocateObjectRequest), RelocateObject -> Relocated: Revised(revised) => revised;
    "update_metadata"(UpdateMetadataRequest), UpdateMetadata -> MetadataUpdated: Revised(revised) => revised;
    "import_object"(ImportObjectRequest), ImportObject -> Imported: Imported(imported) => imported;
    "get_outcome"(GetOutcomeRequest), GetOutcome -> Outcome: Outcome(outcome) => outcome;
    "batch_get_objects"(BatchGetRequest), BatchGetObjects -> BatchResults: Batch { results } => results;
    "batch_put_objects"(BatchPutRequest), BatchPutObjects -> BatchResults: Batch { results } => results;
    "batch_delete_objects"(BatchDeleteRequest), BatchDeleteObjects -> BatchResults: Batch { results } => results;
    "batch_relocate_objects"(BatchRelocateRequest), BatchRelocateObjects -> BatchResults:
        Batch { results } => RelocationResults(results);
    "batch_update_metadata"(BatchUpdateMetadataRequest), BatchUpdateMetadata -> BatchResults:
        Batch { results } => results;
}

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
        if_revision: Option<u64>,
    } => {
        let content = ObjectContent { size, checksum, locations, metadata: metadata.unwrap_or_default() };
        let condition = build_put_condition(if_absent, if_version, if_revision)?;
        Operation::PutObject(PutObject { bucket, key, content, condition, request_id })
    }
}

define_request! {
    GetObjectRequest { bucket: String, key: String, version: Option<u64>, include_delete_marker: Option<bool> } => match version {
        _ if include_delete_marker == Some(true) => Operation::GetRecordOrMarker { bucket, key, version },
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
        if_revision: Option<u64>,
        if_latest_version: Option<u64>,
        version: Option<u64>,
    } => {
        let condition =
            ConditionFields { if_absent: false, if_version, if_revision, if_latest_version }.into_condition()?;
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

define_request! {
    UpdateMetadataRequest {
        bucket: String,
        key: String,
        set: Option<BTreeMap<String, String>>,
        remove: Option<Vec<String>>,
        if_revision: Option<u64>,
        if_version: Option<u64>,
        request_id: Option<RequestId>,
    } => {
        let condition = build_put_condition(None, if_version, if_revision)?;
        let update = MetadataUpdate { set: set.unwrap_or_default(), remove: remove.unwrap_or_default() };
        let target = WriteTarget { bucket, key, condition, request_id };
        Operation::from_mutation(target, Mutation::UpdateMetadata(Tagged(update)))
    }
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
        relocated_bytes: Option<HexBytes>,
        request_id: Option<RequestId>,
    } => {
        let _ = is_latest;
        let content = ObjectContent { size, checksum, locations, metadata: metadata.unwrap_or_default() };
        let record = Record { version, revision: revision.unwrap_or(version), modified_at, content };
        let [is_delete_marker, restore_deleted] = [is_delete_marker, restore_deleted].map(|flag| flag == Some(true));
        let relocated_bytes = relocated_bytes.unwrap_or_default().0.into_vec().into();
        let import = ImportedVersion { record, is_delete_marker, relocated_bytes, restore_deleted };
        let target = WriteTarget { bucket, key, condition: Condition::None, request_id };
        Operation::from_mutation(target, Mutation::Import(import.into()))
    }
}

define_request! { GetOutcomeRequest { request_id: RequestId } => Operation::GetOutcome { request_id } }

define_request! { BatchGetRequest { requests: BatchRequests<GetObjectRequest> } => requests.into_call()? }

define_request! { BatchPutRequest { requests: BatchRequests<PutObjectRequest> } => requests.into_call()? }

define_request! { BatchDeleteRequest { requests: BatchRequests<DeleteObjectRequest> } => requests.into_call()? }

define_request! {
    BatchUpdateMetadataRequest { requests: BatchRequests<UpdateMetadataRequest> } => requests.into_call()?
}

define_request! { BatchRelocateRequest { requests: BatchRequests<RelocateObjectRequest> } => requests.into_call()? }

/// Each [`Revised`] in these is a relocation, and not a metadata update.
struct RelocationResults(Vec<BatchResult>);

convert_values! {
    RelocationResults => proto::BatchResults: |RelocationResults(results)| {
        proto::BatchResults { results: results.into_iter().map(convert_relocation_result).collect::<Result<_, _>>()? }
    };
    Vec<String> => Option<Vec<String>>: |names| Some(names);
    Vec<BatchResult> => proto::BatchResults: |results| proto::BatchResults { results: results.convert()? };
    RecordBody => proto::Record: |RecordBody { key, version, revision, content, modified_at, is_delete_marker }| {
        let ObjectContent { size, checksum, locations, metadata } = content;
        let (checksum, locations, modified_at) = (checksum.convert()?, locations.convert()?, modified_at.convert()?);
        proto::Record { is_delete_marker, key, version, revision, size, checksum, locations, metadata, modified_at }
    };
    Outcome => proto::Outcome: |outcome| convert_outcome(outcome);
    BatchResult => proto::BatchResult: |result| proto::BatchResult { result: Some(convert_batch_result(result)?) };
}

convert_fields! {
    Written => proto::Written { version, request_id, is_marker_deleted }
    Revised => proto::Relocated { version, revision, request_id }
    Revised => proto::MetadataUpdated { version, revision, request_id }
    Imported => proto::Imported { is_imported, request_id }
}

pub(super) fn build_put_condition(
    if_absent: Option<bool>,
    if_version: Option<u64>,
    if_revision: Option<u64>,
) -> Result<Condition, Error> {
    let if_absent = if_absent.unwrap_or(false);
    ConditionFields { if_absent, if_version, if_revision, if_latest_version: None }.into_condition()
}

fn convert_outcome(outcome: Outcome) -> proto::Outcome {
    use proto::outcome::Kind;
    let (kind, version, revision) = match outcome {
        Outcome::Committed { version, revision } => (Kind::Committed, Some(version), Some(revision)),
        Outcome::NotCommitted => (Kind::NotCommitted, None, None),
        Outcome::Expired => (Kind::Expired, None, None),
    };
    proto::Outcome { outcome: kind.into(), version, revision }
}

fn convert_batch_result(result: BatchResult) -> Result<proto::batch_result::Result, Error> {
    use proto::batch_result::Result::{Error, MetadataUpdated, Record, Written};
    match result {
        BatchResult::Success(SuccessBody::Record(record)) => record.convert().map(Record),
        BatchResult::Success(SuccessBody::Written(written)) => written.convert().map(Written),
        BatchResult::Success(SuccessBody::Revised(revised)) => revised.convert().map(MetadataUpdated),
        BatchResult::Success(body) => unreachable!("a batch returned {body:?}"),
        BatchResult::Failure(body) => body.error.convert().map(Error),
    }
}

fn convert_relocation_result(result: BatchResult) -> Result<proto::BatchResult, Error> {
    let BatchResult::Success(SuccessBody::Revised(revised)) = result else { return result.convert() };
    Ok(proto::BatchResult { result: Some(proto::batch_result::Result::Relocated(revised.convert()?)) })
}
