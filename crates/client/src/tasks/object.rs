//! Operations on one key: get, put, delete and outcome lookup.

use rand::RngExt;
use zonemeta_protocol::{
    BucketInfo, Condition, Error, ErrorCode, Mutation, Outcome, Output, Reply, RequestId, ShardRequest, Uuid,
    WriteOutcome, WriteRequest, Written, build_uuid, codec,
};

use super::resolver::{BucketResolver, History};
use super::{Context, Event, Step, build_outcome_unknown, build_protocol_error};
use crate::effects::Environment;
use crate::routing::{CallRequest, CallResult, Failure};

enum Action {
    Get,
    GetOutcome,
    Write(Condition, Mutation),
}

pub(crate) struct ObjectTask {
    resolver: BucketResolver,
    key: String,
    /// Nil for a get.
    uuid: Uuid,
    action: Action,
}

impl ObjectTask {
    pub fn new_get(bucket: String, key: String) -> ObjectTask {
        let resolver = BucketResolver::new(bucket, History::None);
        ObjectTask { resolver, key, uuid: Uuid::nil(), action: Action::Get }
    }

    pub fn new_outcome_lookup(RequestId { uuid, bucket, key }: RequestId) -> ObjectTask {
        ObjectTask {
            resolver: BucketResolver::new(bucket, History::All),
            key,
            uuid,
            action: Action::GetOutcome,
        }
    }

    pub fn new_write(
        bucket: String,
        key: String,
        request_id: Option<RequestId>,
        condition: Condition,
        mutation: Mutation,
        environment: &mut Environment,
    ) -> ObjectTask {
        let (uuid, history) = match request_id {
            Some(request_id) => (request_id.uuid, History::All),
            None => (
                build_uuid(environment.now.wall_ms, environment.random.random()),
                History::SinceFirstResolution,
            ),
        };
        let resolver = BucketResolver::new(bucket, history);
        ObjectTask { resolver, key, uuid, action: Action::Write(condition, mutation) }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            // `BucketDeleted` is permanent and implies that the shard has no outcome, so it proves that no
            // copy sent to that bucket ever commits, ambiguous or not.
            Event::CallFinished { result, .. } if !matches!(result.reply, Err(Failure::BucketDeleted)) => {
                self.convert_result(result).map(Some)
            }
            event => {
                if let Some(bucket) = self.resolver.handle_event(context, event)? {
                    context.start_call(0, CallRequest::Positioned(self.build_request(&bucket)));
                }
                Ok(None)
            }
        }
    }

    fn build_request(&self, bucket: &BucketInfo) -> ShardRequest {
        let (position, uuid) = (bucket.layout.locate_key(&self.key), self.uuid);
        match &self.action {
            Action::Get => ShardRequest::Get { position },
            Action::GetOutcome => ShardRequest::GetOutcome { position, uuid },
            Action::Write(condition, mutation) => ShardRequest::Write(WriteRequest {
                position,
                uuid,
                condition: *condition,
                mutation: mutation.clone(),
                version_base: bucket.version_base,
            }),
        }
    }

    fn convert_result(&mut self, result: CallResult) -> Result<Output, Error> {
        match (&self.action, result.reply.map_err(Failure::into_error)) {
            (&Action::Write(condition, _), reply) => {
                self.convert_write_reply(condition, reply, result.is_ambiguous)
            }
            (Action::Get, Ok(Reply::Record(Some(record)))) => {
                codec::decode(&record).map(Output::Record).map_err(|_| build_protocol_error("a record"))
            }
            (Action::Get, Ok(Reply::Record(None))) => Err(Error::new(
                ErrorCode::NoSuchKey,
                format!("key {:?} does not exist in bucket {:?}", self.key, self.resolver.name),
            )),
            (Action::GetOutcome, Ok(Reply::Outcome(outcome))) => Ok(Output::Outcome(match outcome {
                WriteOutcome::Committed { version, revision } => Outcome::Committed { version, revision },
                WriteOutcome::PreconditionFailed | WriteOutcome::Aborted => Outcome::NotCommitted,
                WriteOutcome::Expired => Outcome::Expired,
            })),
            (_, Ok(_)) => Err(build_protocol_error("Record or Outcome")),
            (_, Err(error)) => Err(error),
        }
    }

    /// A recorded outcome covers every copy of the write. Any other answer covers only the answered copy.
    fn convert_write_reply(
        &mut self,
        condition: Condition,
        reply: Result<Reply, Error>,
        is_ambiguous: bool,
    ) -> Result<Output, Error> {
        let uuid = self.uuid;
        let (error, is_unknown) = match reply {
            Ok(Reply::Outcome(WriteOutcome::Committed { version, .. })) => {
                return Ok(Output::Written(Written { version, request_id: self.take_request_id() }));
            }
            Ok(Reply::Outcome(WriteOutcome::PreconditionFailed)) => {
                let message = match condition {
                    Condition::IfVersion(version) => {
                        format!(
                            "if_version is {version}, but key {:?} is absent or has another version",
                            self.key
                        )
                    }
                    _ => format!("if_absent is set, but key {:?} exists", self.key),
                };
                (Error::new(ErrorCode::PreconditionFailed, message), false)
            }
            Ok(Reply::Outcome(WriteOutcome::Aborted)) => {
                let message = format!("an outcome lookup fenced request {uuid} before the write arrived");
                (Error::new(ErrorCode::RequestAborted, message), false)
            }
            Ok(Reply::Outcome(WriteOutcome::Expired)) => {
                let message = format!("request {uuid} is older than the outcome retention period");
                (Error::new(ErrorCode::RequestExpired, message), is_ambiguous)
            }
            Ok(_) => (build_protocol_error("Outcome"), true),
            Err(error) => (error, is_ambiguous),
        };
        Err(if is_unknown { build_outcome_unknown(&error, Some(self.take_request_id())) } else { error })
    }

    fn take_request_id(&mut self) -> RequestId {
        let (bucket, key) = (std::mem::take(&mut self.resolver.name), std::mem::take(&mut self.key));
        RequestId { uuid: self.uuid, bucket, key }
    }
}
