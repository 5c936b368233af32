//! Sends the scheduled operations over gRPC, with one attempt each, as a generated client does.

use std::time::{Duration, Instant};

use hyper_util::rt::TokioIo;
use tokio::sync::mpsc::UnboundedSender;
use tonic::Status;
use tonic::transport::{Channel, Endpoint};
use zonemeta_client::{AttemptCounts, ClientTls, Completion};
use zonemeta_http::proto::{self, metadata_client::MetadataClient};
use zonemeta_protocol::{
    Condition, DeleteObject, Error, ErrorCode, ListObjects, Location, ObjectContent, ObjectSummary,
    Operation, Output, Page, PutObject, Record, Timestamp, Written,
};
use zonemeta_transport::{DialOptions, dial_stream};

/// The server gets this much less than the caller's timeout, so that its error arrives.
const RESPONSE_MARGIN: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct GrpcCaller(MetadataClient<Channel>);

impl GrpcCaller {
    /// Starts to connect. Requires a tokio runtime.
    pub fn new(address: String, tls: Option<ClientTls>) -> anyhow::Result<GrpcCaller> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
        let options = DialOptions { tls, ..DialOptions::default() };
        let channel = endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
            let (address, options) = (address.clone(), options.clone());
            async move {
                let stream = dial_stream(&address, &options).await;
                stream.map(|stream| TokioIo::new(tokio::io::join(stream.read_half, stream.write_half)))
            }
        }));
        let caller = GrpcCaller(MetadataClient::new(channel));
        let mut client = caller.0.clone();
        tokio::spawn(async move { client.get_object(proto::GetObjectRequest::default()).await });
        Ok(caller)
    }

    pub fn supports_operation(operation: &Operation) -> bool {
        use Operation::{DeleteObject, GetObject, ListObjects, PutObject};
        matches!(operation, PutObject(_) | GetObject { .. } | DeleteObject(_) | ListObjects(_))
    }

    pub fn submit_operation(
        &self,
        operation: Operation,
        timeout: Duration,
        tag: u64,
        completions: &UnboundedSender<Completion>,
    ) {
        let (caller, completions) = (self.clone(), completions.clone());
        tokio::spawn(async move {
            let lost_code =
                if operation.is_read() { ErrorCode::RetryLater } else { ErrorCode::OutcomeUnknown };
            let server_timeout = timeout - RESPONSE_MARGIN.min(timeout / 10);
            let start = Instant::now();
            let call = caller.execute_operation(operation, Some(server_timeout.as_millis() as u64));
            let result = tokio::time::timeout(timeout, call)
                .await
                .unwrap_or_else(|_| Err(Status::deadline_exceeded("timed out")));
            let mut attempts = AttemptCounts::default();
            let result = result.map_err(|status| {
                let code = find_error_code(&status);
                attempts.is_last_timed_out = code.is_none() || start.elapsed() >= server_timeout;
                attempts.timed_out = attempts.is_last_timed_out.into();
                attempts.rejected =
                    (code == Some(ErrorCode::RetryLater) && !attempts.is_last_timed_out).into();
                Error::new(code.unwrap_or(lost_code), status.message())
            });
            _ = completions.send(Completion { tag, result, attempts, completed_at: Instant::now() });
        });
    }

    async fn execute_operation(
        mut self,
        operation: Operation,
        timeout_ms: Option<u64>,
    ) -> Result<Output, Status> {
        let written = match operation {
            Operation::GetObject { bucket, key } => {
                let request = proto::GetObjectRequest {
                    include_delete_marker: None,
                    bucket,
                    key,
                    version: None,
                    timeout_ms,
                };
                return Ok(Output::Record(convert_record(self.0.get_object(request).await?.into_inner())));
            }
            Operation::ListObjects(listing) => {
                return Ok(Output::Page(convert_page(
                    self.0.list_objects(build_listing(listing, timeout_ms)).await?.into_inner(),
                )));
            }
            Operation::PutObject(put) => self.0.put_object(build_put(put, timeout_ms)).await?,
            Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id }) => {
                let (request_id, if_version) =
                    (request_id.map(String::from), find_required_version(condition));
                let request = proto::DeleteObjectRequest {
                    bucket,
                    key,
                    request_id,
                    if_version,
                    if_revision: None,
                    if_latest_version: None,
                    version: None,
                    timeout_ms,
                };
                self.0.delete_object(request).await?
            }
            operation => unreachable!("supports_operation is false for {operation:?}"),
        };
        let proto::Written { version, request_id, is_marker_deleted } = written.into_inner();
        let request_id = request_id.try_into().map_err(Status::internal)?;
        Ok(Output::Written(Written { version, request_id, is_marker_deleted }))
    }
}

/// Returns `None` if `status` does not come from the server.
fn find_error_code(status: &Status) -> Option<ErrorCode> {
    serde_json::from_value(status.metadata().get("zonemeta-error-code")?.to_str().ok()?.into()).ok()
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
