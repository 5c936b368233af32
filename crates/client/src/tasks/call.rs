//! Sends one request to the leader of a shard or to a node, and returns its reply.

use zonemeta_protocol::{NodeId, Output, RequestBody, ShardId, ShardRequest};

use super::context::Context;
use super::event::{Event, Step};
use crate::errors::build_outcome_unknown;
use crate::routing::call::CallRequest;

pub(crate) struct CallTask {
    /// `None` once it is sent.
    request: Option<Box<CallRequest>>,
}

impl CallTask {
    pub fn new(shard_id: ShardId, request: ShardRequest) -> CallTask {
        // The shard may have split since the caller chose it.
        let request = match request.get_position() {
            Some(_) => CallRequest::Positioned(request),
            None => CallRequest::Shard(shard_id, request),
        };
        CallTask { request: Some(Box::new(request)) }
    }

    pub fn new_node_call(node_id: NodeId, body: RequestBody) -> CallTask {
        CallTask { request: Some(Box::new(CallRequest::Node(node_id, body))) }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        if let Some(request) = self.request.take() {
            match request.is_repeated_by_node() {
                true => context.start_returned_call(0, *request),
                false => context.start_call(0, *request),
            }
        }
        let Event::CallFinished { result, .. } = event else { return Ok(None) };
        match result.reply {
            Ok(reply) => Ok(Some(Output::Reply(Box::new(reply)))),
            Err(failure) if result.is_ambiguous => Err(build_outcome_unknown(&failure.into_error(), None)),
            Err(failure) => Err(failure.into_error()),
        }
    }
}
