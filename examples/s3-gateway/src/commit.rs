//! Commits a write, resolves `outcome_unknown`, and decides what happens to the uploaded bytes.
//!
//! | Result | Blob |
//! |---|---|
//! | Committed | Kept. From now on, only the collector deletes it |
//! | A definitive error, or `not_committed` | Deleted, because zonemeta never lists it as garbage |
//! | Unknown | Kept, because a record may reference it |

use std::sync::Arc;
use std::time::{Duration, Instant};

use s3s::{S3Error, S3Result, s3_error};
use tokio::sync::Semaphore;
use zonemeta_client::{Client, Options, generate_request_id};
use zonemeta_protocol::{
    Condition, Error, ErrorCode, Mutation, Operation, Outcome, Output, RequestId, WriteTarget, Written,
};

use crate::blob_store::PendingBlob;
use crate::conversion::{convert_error, format_version_id};

/// Bounds the tasks that outlive their requests while a shard is unavailable.
const MAX_PENDING_WRITE_COUNT: usize = 4096;
/// After this, the S3 client gets an error, and the outcome is resolved in the background.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(50);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct CommittedWrite {
    /// The new version, or the upload ID if the write publishes nothing.
    pub version: u64,
    pub is_marker_deleted: bool,
}

impl From<Output> for CommittedWrite {
    fn from(output: Output) -> CommittedWrite {
        match output {
            Output::Written(Written { version, is_marker_deleted, .. }) => {
                CommittedWrite { version, is_marker_deleted }
            }
            Output::UploadWritten(written) => {
                CommittedWrite { version: written.upload_id, is_marker_deleted: false }
            }
            output => unreachable!("expected Written or UploadWritten, found {output:?}"),
        }
    }
}

#[derive(Clone)]
pub struct Committer {
    client: Client,
    options: Options,
    permits: Arc<Semaphore>,
}

impl Committer {
    pub fn new(client: Client, options: Options) -> Committer {
        Committer { client, options, permits: Arc::new(Semaphore::new(MAX_PENDING_WRITE_COUNT)) }
    }

    /// Commits a put or a completion, and returns its version ID. The bucket's versioning is read afterwards, when the
    /// record keeps the bucket from being recreated with the other setting.
    pub async fn commit_record(
        &self,
        target: WriteTarget,
        mutation: Mutation,
        blob: Option<PendingBlob>,
    ) -> S3Result<Option<String>> {
        let (bucket, deadline) = (target.bucket.clone(), Instant::now() + RESPONSE_TIMEOUT);
        let version = self.commit_write(target, mutation, blob).await?.version;
        loop {
            match self.client.get_bucket(&bucket).await {
                Ok(summary) => return Ok(format_version_id(version, summary.versioning)),
                Err(error) if error.code == ErrorCode::NoSuchBucket => return Ok(None),
                Err(_) if Instant::now() < deadline => tokio::time::sleep(LOOKUP_RETRY_DELAY).await,
                // `SlowDown` would tell the client that the write did not commit.
                Err(error) => {
                    return Err(s3_error!(
                        InternalError,
                        "the write committed, but its version ID is unknown: {error}"
                    ));
                }
            }
        }
    }

    /// `blob` holds the bytes that `mutation` adds.
    pub async fn commit_write(
        &self,
        target: WriteTarget,
        mutation: Mutation,
        mut blob: Option<PendingBlob>,
    ) -> S3Result<CommittedWrite> {
        let permit = self.permits.clone().try_acquire_owned().map_err(|_| {
            s3_error!(
                SlowDown,
                "the gateway has reached its limit of {MAX_PENDING_WRITE_COUNT} pending writes"
            )
        })?;
        let (client, options, condition) = (self.client.clone(), self.options, target.condition);
        // A task, because hyper drops the request's future when the S3 client disconnects.
        let task = tokio::spawn(async move {
            blob.iter_mut().for_each(|blob| blob.is_retained = true);
            let result = execute_write(&client, options, target, mutation).await;
            if let Some(blob) = &mut blob
                && let Err(error) = &result
            {
                blob.is_retained = error.code == ErrorCode::OutcomeUnknown;
            }
            drop((blob, permit));
            result
        });
        match tokio::time::timeout(RESPONSE_TIMEOUT, task).await {
            Ok(Ok(result)) => result.map_err(|error| convert_write_error(error, condition)),
            _ => Err(s3_error!(InternalError, "the outcome of the write is unknown; it may still commit")),
        }
    }
}

/// Every error other than `outcome_unknown` is definitive.
async fn execute_write(
    client: &Client,
    options: Options,
    target: WriteTarget,
    mutation: Mutation,
) -> Result<CommittedWrite, Error> {
    let request_id = generate_request_id(&target.bucket, &target.key);
    let target = WriteTarget { request_id: Some(request_id.clone()), ..target };
    // Only the write's own result says whether it deleted a marker.
    let repetition = matches!(mutation, Mutation::DeleteVersion { .. })
        .then(|| Operation::from_mutation(target.clone(), mutation.clone()));
    let version = match client.execute(Operation::from_mutation(target, mutation), options).await {
        // `request_expired` says nothing about the copies that the client sent earlier.
        Err(error) if matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::RequestExpired) => {
            resolve_outcome(client, request_id).await?
        }
        result => return result.map(CommittedWrite::from),
    };
    let Some(repetition) = repetition else {
        return Ok(CommittedWrite { version, is_marker_deleted: false });
    };
    client.execute(repetition, options).await.map(CommittedWrite::from).map_err(|error| {
        Error::new(
            ErrorCode::OutcomeUnknown,
            format!("the delete committed, but its result is unknown: {error}"),
        )
    })
}

/// Repeats the lookup until the shard answers. The lookup fences the write, so `not_committed` is final.
async fn resolve_outcome(client: &Client, request_id: RequestId) -> Result<u64, Error> {
    tracing::warn!(request_id = ?request_id.to_string(), "looking up an unknown outcome");
    loop {
        match client.get_outcome(request_id.clone()).await {
            Ok(Outcome::Committed { version, .. }) => return Ok(version),
            Ok(Outcome::NotCommitted) | Err(Error { code: ErrorCode::NoSuchBucket, .. }) => {
                return Err(Error::new(ErrorCode::RetryLater, "the write timed out and did not commit"));
            }
            Err(error) if error.code == ErrorCode::RetryLater => tokio::time::sleep(LOOKUP_RETRY_DELAY).await,
            // `expired` has no information.
            result => {
                tracing::error!(request_id = ?request_id.to_string(), ?result, "the outcome stays unknown");
                return Err(Error::new(ErrorCode::OutcomeUnknown, "the write may have committed"));
            }
        }
    }
}

fn convert_write_error(error: Error, condition: Condition) -> S3Error {
    match (error.code, condition) {
        // The new version may have the same ETag, so only a retry can evaluate If-Match.
        (ErrorCode::PreconditionFailed, Condition::IfVersion(_)) => {
            s3_error!(ConditionalRequestConflict, "a concurrent write changed the key; retry the request")
        }
        _ => convert_error(error),
    }
}
