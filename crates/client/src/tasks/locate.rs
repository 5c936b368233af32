//! Finds the shard that holds a key. The map may be stale, so the shard confirms it by answering a lookup.

use zonemeta_protocol::{Output, ShardRequest};

use super::context::Context;
use super::event::{Event, Step};
use super::resolver::{BucketResolver, History};
use crate::routing::call::{CallRequest, Failure};

pub(crate) struct LocateTask {
    resolver: BucketResolver,
    key: String,
}

impl LocateTask {
    pub fn new(bucket: String, key: String) -> LocateTask {
        LocateTask { resolver: BucketResolver::new(bucket, History::None), key }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        match event {
            Event::CallFinished { result, .. } if !matches!(result.reply, Err(Failure::BucketDeleted)) => {
                result.reply.map_err(Failure::into_error)?;
                Ok(Some(Output::Shard(result.shard_id.expect("a positioned call has a shard"))))
            }
            event => {
                if let Some(bucket) = self.resolver.handle_event(context, event)? {
                    let position = bucket.layout.locate_key(&self.key);
                    context.start_call(0, CallRequest::Positioned(ShardRequest::Get { position }));
                }
                Ok(None)
            }
        }
    }
}
