//! Operations on one key: reads, writes and outcome lookups.

use rand::RngExt;
use zonemeta_protocol::{
    BucketInfo, Condition, ControlRequest, Error, ErrorCode, KeyQuery, Mutation, Outcome, Output, Record,
    Reply, RequestId, ShardRequest, Uuid, WriteFailure, WriteOutcome, WriteRequest, build_uuid,
    get_uuid_time_ms,
};

use super::context::Context;
use super::event::{Event, Step};
use super::outcome_search::{FIRST_SEARCH_TAG, OutcomeSearch};
use super::replies::expect_entry;
use super::resolver::{BucketResolver, History};
use super::write_result::convert_outcome;
use crate::effects::CoreContext;
use crate::errors::{
    build_binding_denial, build_no_such_bucket, build_no_such_key, build_outcome_unknown,
    build_protocol_error,
};
use crate::keys::Source;
use crate::prefetch::prefetch_value;
use crate::routing::call::{CallRequest, Failure};

const FENCE_TAG: u32 = 1;

enum Action {
    Get,
    /// A get whose output is the reply of the node.
    GetPacked,
    Query(KeyQuery),
    GetOutcome,
    Write(Condition, Box<Mutation>),
}

pub(crate) struct ObjectTask {
    resolver: BucketResolver,
    key: String,
    /// Nil for a read.
    uuid: Uuid,
    action: Action,
    search: Option<Box<OutcomeSearch>>,
}

impl ObjectTask {
    pub fn new_get(bucket: String, key: String) -> ObjectTask {
        let resolver = BucketResolver::new(bucket, History::None);
        ObjectTask { resolver, key, uuid: Uuid::nil(), action: Action::Get, search: None }
    }

    pub fn new_query(bucket: String, key: String, query: KeyQuery) -> ObjectTask {
        ObjectTask { action: Action::Query(query), ..ObjectTask::new_get(bucket, key) }
    }

    pub fn new_outcome_lookup(RequestId { uuid, bucket, key }: RequestId) -> ObjectTask {
        ObjectTask {
            resolver: BucketResolver::new(bucket, History::All),
            key,
            uuid,
            action: Action::GetOutcome,
            search: None,
        }
    }

    pub fn new_write(
        bucket: String,
        key: String,
        request_id: Option<RequestId>,
        condition: Condition,
        mutation: Mutation,
        core_context: &mut CoreContext,
    ) -> ObjectTask {
        let (uuid, history) = match request_id {
            Some(request_id) => (request_id.uuid, History::All),
            None => (
                build_uuid(core_context.now.wall_ms, core_context.random.random()),
                History::SinceFirstResolution,
            ),
        };
        let resolver = BucketResolver::new(bucket, history);
        ObjectTask { resolver, key, uuid, action: Action::Write(condition, Box::new(mutation)), search: None }
    }

    /// Restricts the task to the bucket with `creation_token`.
    pub fn with_creation_token(mut self, creation_token: u64) -> ObjectTask {
        self.resolver.creation_token = Some(creation_token);
        self
    }

    /// Prepares the end of the task, which frees or returns these.
    pub fn prefetch_fields(&self) {
        prefetch_value(self.key.as_str());
        prefetch_value(self.resolver.name.as_str());
        if let Action::Write(_, mutation) = &self.action {
            prefetch_mutation(mutation);
        }
    }

    pub fn keep_record_packed(&mut self) {
        if matches!(self.action, Action::Get) {
            self.action = Action::GetPacked;
        }
    }

    /// Returns the error of a task that ends because of `cause` while a call may be outstanding.
    pub fn convert_interruption(&mut self, cause: Error) -> Error {
        self.convert_reply(Err(cause), true).expect_err("an error converts to an error")
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::CallFinished { tag: FENCE_TAG, result } => {
                let entry = expect_entry(result.reply)?;
                if entry.version == self.resolver.get_entry().version {
                    return Err(build_no_such_bucket(&entry.name));
                }
                self.call_next_bucket(
                    context,
                    Event::Catalog { entry: entry.into(), source: Source::Controller },
                )
            }
            Event::CallFinished { tag: tag @ FIRST_SEARCH_TAG.., ref result } => {
                let search = self.search.as_mut().expect("the tag belongs to a search");
                let Some((bucket, may_hold_outcome)) = search.handle_result(tag, result) else {
                    return Ok(None);
                };
                self.search = None;
                self.resolver.skip_to_bucket(&bucket);
                if !may_hold_outcome {
                    return self.call_next_bucket(context, event);
                }
                context.start_call(0, CallRequest::Positioned(self.build_request(&bucket)));
                Ok(None)
            }
            // `BucketDeleted` is permanent and implies that the shard has no outcome, so it proves that no
            // copy sent to that bucket ever commits, ambiguous or not.
            Event::CallFinished { result, .. } if !matches!(result.reply, Err(Failure::BucketDeleted)) => {
                if !self.resolver.is_selected_bucket_accessible(context)
                    && matches!(result.reply, Ok(Reply::Outcome(outcome)) if outcome != WriteOutcome::Expired)
                {
                    return Err(build_binding_denial(&self.resolver.name));
                }
                self.convert_reply(result.reply.map_err(Failure::into_error), result.is_ambiguous).map(Some)
            }
            event => self.call_next_bucket(context, event),
        }
    }

    fn call_next_bucket(&mut self, context: &mut Context, event: Event) -> Step {
        let bucket = self.resolver.handle_event(context, event);
        if !self.uuid.is_nil() && self.resolver.is_purged_time(get_uuid_time_ms(self.uuid)) {
            return self.convert_reply(Ok(Reply::Outcome(WriteOutcome::Expired)), false).map(Some);
        }
        match (bucket, &self.action) {
            (Ok(None), _) => {}
            (Ok(Some(bucket)), _) => {
                let deleted = self.resolver.get_remaining_deleted_buckets();
                self.search =
                    OutcomeSearch::start_calls(context, deleted, |bucket| self.build_request(bucket));
                if self.search.is_none() {
                    context.start_call(0, CallRequest::Positioned(self.build_request(&bucket)))
                }
            }
            // Without a bucket no shard can fence the ID, and the write could commit in a later bucket.
            (Err(Error { code: ErrorCode::NoSuchBucket, .. }), Action::GetOutcome) => {
                let (name, entry_version) = (self.resolver.name.clone(), self.resolver.get_entry().version);
                let request = ControlRequest::FenceRequest { name, entry_version, uuid: self.uuid };
                context.start_call(FENCE_TAG, CallRequest::from_control(request));
            }
            (Err(error), _) => return Err(error),
        }
        Ok(None)
    }

    fn build_request(&self, bucket: &BucketInfo) -> ShardRequest {
        let (position, uuid, entry) =
            (bucket.layout.locate_key(&self.key), self.uuid, self.resolver.get_entry());
        match &self.action {
            Action::Get | Action::GetPacked => ShardRequest::Get { position },
            Action::Query(query) => ShardRequest::Query { position, query: query.clone() },
            Action::GetOutcome => ShardRequest::GetOutcome { position, uuid },
            // The shard answers that the ID is aborted or expired.
            Action::Write(..) if entry.fences.contains(uuid) && entry.current.as_ref() == Some(bucket) => {
                ShardRequest::GetOutcome { position, uuid }
            }
            Action::Write(condition, mutation) => ShardRequest::Write(WriteRequest {
                position,
                uuid,
                condition: *condition,
                mutation: Mutation::clone(mutation),
                version_base: bucket.version_base,
                is_versioned: bucket.is_versioned,
                signature: entry.signature,
                is_recreated: matches!(&**mutation, Mutation::Import(import)
                    if import.may_overlap_deleted_bucket(entry.get_max_deleted_version())),
                bucket_created_at_s: match **mutation {
                    Mutation::Import(_) => u32::try_from(bucket.created_at.0 / 1000).unwrap_or(u32::MAX),
                    _ => 0,
                },
            }),
        }
    }

    fn convert_reply(&mut self, reply: Result<Reply, Error>, is_ambiguous: bool) -> Result<Output, Error> {
        match (&self.action, reply) {
            (Action::Write(condition, mutation), reply) => {
                let (bucket, key) = (std::mem::take(&mut self.resolver.name), std::mem::take(&mut self.key));
                let request_id = RequestId { uuid: self.uuid, bucket, key };
                convert_write_reply(reply, is_ambiguous, *condition, mutation, request_id)
            }
            (Action::GetPacked, Ok(reply @ Reply::Record(_))) => Ok(Output::Reply(Box::new(reply))),
            (Action::Get | Action::Query(_), Ok(Reply::Record(Some(record)))) => unpack_record(&record),
            (Action::Query(_), Ok(Reply::DeleteMarker(marker))) => Ok(Output::DeleteMarker(marker)),
            (Action::Get | Action::Query(KeyQuery::RecordOrMarker(None)), Ok(Reply::Record(None))) => {
                Err(build_no_such_key(&self.resolver.name, &self.key))
            }
            (
                Action::Query(KeyQuery::Version(version) | KeyQuery::RecordOrMarker(Some(version))),
                Ok(Reply::Record(None)),
            ) => Err(Error::new(
                ErrorCode::NoSuchKey,
                format!("version {version} of key {:?} does not exist or is a delete marker", self.key),
            )),
            (Action::Query(KeyQuery::Parts { upload_id, .. }), Ok(Reply::Parts(page))) => page
                .map(Output::Parts)
                .ok_or_else(|| WriteFailure::NoSuchUpload.build_error(&self.key, *upload_id)),
            (Action::GetOutcome, Ok(Reply::Outcome(outcome))) => Ok(Output::Outcome(match outcome {
                WriteOutcome::Committed { version, revision } => Outcome::Committed { version, revision },
                WriteOutcome::PreconditionFailed | WriteOutcome::Aborted | WriteOutcome::Failed(_) => {
                    Outcome::NotCommitted
                }
                WriteOutcome::MarkerDeleted { version } => Outcome::Committed { version, revision: version },
                WriteOutcome::Expired => Outcome::Expired,
            })),
            (_, Ok(_)) => Err(build_protocol_error("Record, Parts or Outcome")),
            (_, Err(error)) => Err(error),
        }
    }
}

pub(crate) fn prefetch_mutation(mutation: &Mutation) {
    if let Mutation::Put(content) = mutation {
        prefetch_value(&content.locations[..]);
        content
            .metadata
            .iter()
            .take(4)
            .flat_map(|(name, value)| [name, value])
            .for_each(|text| prefetch_value(text.as_str()));
    }
}

pub(super) fn unpack_record(record: &[u8]) -> Result<Output, Error> {
    Record::unpack_bytes(record).map(Output::Record).map_err(|_| build_protocol_error("a record"))
}

/// A recorded outcome covers every copy of the write. Any other answer covers only the answered copy.
fn convert_write_reply(
    reply: Result<Reply, Error>,
    is_ambiguous: bool,
    condition: Condition,
    mutation: &Mutation,
    request_id: RequestId,
) -> Result<Output, Error> {
    match reply {
        Ok(Reply::Outcome(WriteOutcome::Expired)) if is_ambiguous => {
            convert_outcome(WriteOutcome::Expired, condition, mutation, request_id.clone())
                .map_err(|error| build_outcome_unknown(&error, Some(request_id)))
        }
        Ok(Reply::Outcome(outcome)) => convert_outcome(outcome, condition, mutation, request_id),
        Ok(_) => Err(build_outcome_unknown(&build_protocol_error("Outcome"), Some(request_id))),
        Err(error) if is_ambiguous => Err(build_outcome_unknown(&error, Some(request_id))),
        Err(error) => Err(error),
    }
}
