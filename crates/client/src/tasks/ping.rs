//! Finds out whether any shard serves this client. A node that answers may be cut off from every quorum.

use rand::RngExt;
use zonemeta_protocol::{BucketId, ErrorCode, MonotonicTime, Output, Position, Reply, ShardRequest};

use super::context::Context;
use super::event::{Event, Step};
use crate::options::Options;
use crate::routing::call::{CallRequest, Failure};

/// The shard that answered the previous ping gets the operation's timeout divided by this, before others are asked.
const TIMEOUT_PER_FIRST_READ: u32 = 4;
const RANDOM_READ_COUNT: usize = 8;

/// A call's tag is the slot that it reads.
#[derive(Default)]
pub(crate) struct PingTask {
    failure_count: usize,
    /// Of the outstanding reads.
    deadline: MonotonicTime,
}

impl PingTask {
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let router = &mut *context.router;
        let slot = *router.ping_slot.get_or_insert_with(|| router.core_context.random.random());
        let Event::CallFinished { tag, result } = event else {
            // No redirect reports the replacement of a follower.
            router.request_refresh_at(build_position(slot));
            self.deadline = router.get_time() + context.get_remaining_time() / TIMEOUT_PER_FIRST_READ;
            self.start_read(context, slot);
            return Ok(None);
        };
        let error = match result.reply.map_err(Failure::into_error) {
            // An earlier `retry_later` shows overload, which is no outage.
            Err(error) if error.code != ErrorCode::RetryLater || router.get_time() >= self.deadline => error,
            _ => {
                router.ping_slot = Some(tag as u16);
                return Ok(Some(Output::Reply(Box::new(Reply::Pong))));
            }
        };
        self.failure_count += 1;
        if self.failure_count == 1 {
            self.deadline = router.get_time() + context.get_remaining_time();
            self.start_read(context, slot);
            for slot in context.router.core_context.random.random::<[u16; RANDOM_READ_COUNT]>() {
                self.start_read(context, slot);
            }
        }
        if self.failure_count == 2 + RANDOM_READ_COUNT { Err(error) } else { Ok(None) }
    }

    fn start_read(&self, context: &mut Context, slot: u16) {
        let timeout = self.deadline - context.router.get_time();
        let options = Options::with_single_attempt(timeout);
        let request = CallRequest::Positioned(ShardRequest::Get { position: build_position(slot) });
        context.start_call_with_options(slot.into(), request, options);
    }
}

/// No bucket has ID 0.
fn build_position(slot: u16) -> Position {
    Position::new(slot, BucketId(0), b"ping")
}
