//! Sends one request to the leader of a shard, and returns its reply.

use zonemeta_protocol::{Output, ShardId, ShardRequest};

use super::{Context, Event, Step, build_outcome_unknown};
use crate::routing::CallRequest;

pub(crate) struct CallTask {
    shard_id: ShardId,
    /// `None` once it is sent.
    request: Option<Box<ShardRequest>>,
}

impl CallTask {
    pub fn new(shard_id: ShardId, request: Box<ShardRequest>) -> CallTask {
        CallTask { shard_id, request: Some(request) }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        if let Some(request) = self.request.take() {
            // The shard may have split since the caller chose it.
            let request = match request.get_position() {
                Some(_) => CallRequest::Positioned(*request),
                None => CallRequest::Shard(self.shard_id, *request),
            };
            context.start_call(0, request);
        }
        let Event::CallFinished { result, .. } = event else { return Ok(None) };
        match result.reply {
            Ok(reply) => Ok(Some(Output::Reply(Box::new(reply)))),
            Err(failure) if result.is_ambiguous => Err(build_outcome_unknown(&failure.into_error(), None)),
            Err(failure) => Err(failure.into_error()),
        }
    }
}
