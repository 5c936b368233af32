//! Which messages wire version 6 has, and which of those stay positional because they are on the hot path.
//!
//! These lists are complete, so a message that is added later is tagged, and is never sent to a node of that version.

use serde::{Serialize, Serializer};

use crate::{
    Condition, ControlRequest, Error, ErrorCode, KeyQuery, Mutation, Operation, Output, PlacementRequest,
    Rejection, Reply, RequestBody, ScanKind, ShardRequest, codec,
};

/// A message that is tagged unless it is on the hot path.
pub trait HotPath {
    fn is_on_hot_path(&self) -> bool;
}

/// For `#[serde(serialize_with)]`.
#[inline]
pub fn tag_unless_hot<T: HotPath + Serialize, S: Serializer>(
    value: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if !value.is_on_hot_path() {
        codec::request_tagging();
    }
    value.serialize(serializer)
}

/// Like [`tag_unless_hot`]. Only the tagged form has the error of a quota, which wire version 6 cannot decode, or a reply
/// that it would misread.
#[inline]
pub(crate) fn serialize_result<S: Serializer>(
    result: &Result<Reply, Rejection>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let describe_quota = |message| format!("{}: {message}", ErrorCode::QuotaExceeded.as_str());
    let replacement: Result<Reply, Rejection> = match result {
        Err(Rejection::QuotaExceeded(message)) => Err(Rejection::InvalidArgument(describe_quota(message))),
        Ok(Reply::Executed(executed))
            if let Err(Error { code: ErrorCode::QuotaExceeded, message, .. }) = &**executed =>
        {
            Ok(Reply::Executed(Box::new(Err(Error::invalid_argument(describe_quota(message))))))
        }
        Ok(reply) if let Some(message) = crate::old_callers::find_version_6_refusal(reply) => match reply {
            Reply::Executed(_) => Ok(Reply::Executed(Box::new(Err(Error::invalid_argument(message))))),
            _ => Err(Rejection::InvalidArgument(message)),
        },
        _ => return tag_unless_hot(result, serializer),
    };
    codec::request_tagging();
    if codec::has_names(serializer.is_human_readable()) { result } else { &replacement }.serialize(serializer)
}

impl HotPath for ShardRequest {
    #[inline]
    fn is_on_hot_path(&self) -> bool {
        use {KeyQuery::*, ScanKind::*};
        match self {
            Self::Get { .. } | Self::GetOutcome { .. } | Self::AcknowledgeGarbage { .. } => true,
            // A restore sends one for each record, and only from cluster version 8 on.
            Self::Write(write) if write.condition == Condition::IfNotDeleted => has_mutation(&write.mutation),
            Self::Write(write) => has_condition(&write.condition) && has_mutation(&write.mutation),
            Self::Scan(scan) => {
                matches!(scan.kind, Objects | Versions { .. } | Uploads | Garbage { .. } | RemainingRows)
            }
            Self::Query { query, .. } => matches!(query, Version(_) | Parts { .. } | FilterGarbage { .. }),
            _ => false,
        }
    }
}

impl HotPath for RequestBody {
    #[inline]
    fn is_on_hot_path(&self) -> bool {
        use RequestBody::*;
        match self {
            Shard(_, request) => request.is_on_hot_path(),
            Relay(_, request) => request.is_on_hot_path(),
            Ping | GetMap { .. } | GetCachedBucket { .. } | GetShards { .. } | Execute(_) => true,
            _ => false,
        }
    }
}

impl HotPath for Result<Reply, Rejection> {
    #[inline]
    fn is_on_hot_path(&self) -> bool {
        use Reply::*;
        match self {
            Ok(Executed(result)) => (**result).as_ref().map_or(true, Output::is_on_hot_path),
            Ok(Record(_) | Outcome(_) | Scan(_) | Parts(_) | Locations(_) | Done | Pong) => true,
            // Like `Output::Scan`, it answers only a request that version 6 lacks.
            Ok(BulkPage(_)) => true,
            Ok(Map(_) | CachedBucket(_) | Proxy) | Err(_) => true,
            _ => false,
        }
    }
}

impl HotPath for Output {
    #[inline]
    fn is_on_hot_path(&self) -> bool {
        use Output::*;
        matches!(self, Done | Written(_) | Revised(_) | Imported(_) | UploadWritten(_) | Outcome(_))
            || matches!(
                self,
                Record(_) | Page(_) | Versions(_) | Uploads(_) | Parts(_) | Garbage(_) | Scan(_)
            )
    }
}

impl RequestBody {
    /// Returns whether this request, which was encoded as a tagged one, may go to a node of version 6 as a
    /// [`codec::Positional`] one. A request on the hot path is tagged only for a field that changes its meaning.
    pub fn is_convertible_to_version_6(&self) -> bool {
        !self.is_on_hot_path() && has_request(self)
    }
}

#[inline]
fn has_condition(condition: &Condition) -> bool {
    matches!(condition, Condition::None | Condition::IfAbsent | Condition::IfVersion(_))
}

#[inline]
pub(crate) fn has_mutation(mutation: &Mutation) -> bool {
    use Mutation::*;
    matches!(mutation, Put(_) | Delete | DeleteVersion { .. } | Relocate(_) | Import(_))
        || matches!(mutation, CreateUpload { .. } | PutPart { .. } | CompleteUpload(_) | AbortUpload { .. })
}

fn has_request(body: &RequestBody) -> bool {
    use RequestBody::*;
    match body {
        Shard(_, request) => has_shard_request(request),
        Relay(_, request) => has_shard_request(request),
        GetReplicas { .. } | InspectReplica { .. } | ExchangeRegistry(_) | ListCachedBuckets { .. } => true,
        GetOutageId { .. } | WaiveOutage { .. } | GetClusterVersion => true,
        _ => body.is_on_hot_path(),
    }
}

fn has_shard_request(request: &ShardRequest) -> bool {
    use ShardRequest::*;
    match request {
        Control(request) => has_control_request(request),
        SetBucketState { .. } | StartVerification | Reconfigure(_) | Reconcile(_) => true,
        _ => request.is_on_hot_path(),
    }
}

fn has_control_request(request: &ControlRequest) -> bool {
    use ControlRequest::*;
    match request {
        Placement(request) => has_placement_request(request),
        CreateBucket { options, .. } if options.get_initial_update().is_some() => false,
        GetBucket { .. } | CreateBucket { .. } | ListBuckets { .. } | ListChanges { .. } => true,
        BeginDeletion { .. } | DecideDeletion { .. } | FinishDeletion { .. } | PurgeBucket { .. } => true,
        FenceRequest { .. }
        | ReportReconciliation { .. }
        | ReportDamage { .. }
        | ReportCatalogLimit { .. } => true,
        _ => false,
    }
}

fn has_placement_request(request: &PlacementRequest) -> bool {
    use PlacementRequest::*;
    matches!(request, GetStatus { .. } | SplitShard { .. } | Report(_) | GetChangeCount)
        || matches!(
            request,
            ChangeClusterOnce { .. } | ReportArbiters { .. } | ListArbiterNeeds | ListRemovedAddresses
        )
}

pub(crate) fn has_operation(operation: &Operation) -> bool {
    use Operation::*;
    match operation {
        PutObject(put) => has_condition(&put.condition),
        DeleteObject(delete) => has_condition(&delete.condition),
        Write { target, mutation } | WriteToBucket { target, mutation, .. } => {
            has_condition(&target.condition) && has_mutation(mutation)
        }
        // The proxy would drop the later settings of a bucket or of the cluster from these answers.
        GetBucket { .. } | ListBuckets => false,
        CallShard { request, .. } => {
            !matches!(**request, ShardRequest::Control(_)) && has_shard_request(request)
        }
        CallNode { body, .. } => has_request(body),
        GetObject { .. } | GetVersion { .. } | GetOutcome { .. } | ListObjects(_) | ListVersions(_) => true,
        ListUploads(_) | ListParts(_) | ListGarbage(_) | AcknowledgeGarbage { .. } => true,
        CreateBucket { .. } | DeleteBucket { .. } => true,
        PurgeBucket { .. } | ResumeBucketDeletion { .. } | LocateKey { .. } | SplitShard { .. } => true,
        operation => matches!(operation, GetStatus | VerifyShard { .. } | Ping),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Response;
    use crate::codec::{Positional, decode, decode_message, encode_message};

    #[test]
    fn report_an_exceeded_quota_as_an_invalid_argument_to_version_6() {
        let build_results = |rejection, error| [Err(rejection), Ok(Reply::Executed(Box::new(Err(error))))];
        let results = build_results(
            Rejection::QuotaExceeded("full".into()),
            Error::new(ErrorCode::QuotaExceeded, "full"),
        );
        let message = "quota_exceeded: full";
        let expected =
            build_results(Rejection::InvalidArgument(message.into()), Error::invalid_argument(message));
        for (result, expected) in results.into_iter().zip(expected) {
            let response = Response::new(1, result);
            assert_eq!(decode(&encode_message(&Positional(&response))), Ok(Response::new(1, expected)));
            assert_eq!(decode_message(&encode_message(&response)), Ok(response));
        }
    }
}
