//! Splits a shard at a key. The controller directs the split, and this task waits until it is reported.

use std::time::Duration;

use zonemeta_protocol::{ControlResponse, Output, PlacementRequest, PlacementResponse, SplitProgress};

use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_control_response;
use crate::errors::{build_no_such_bucket, build_outcome_unknown, build_protocol_error, build_retry_later};
use crate::routing::call::{CallRequest, CallResult};

/// The interval doubles, so that a slow controller gets fewer polls than reports.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct SplitTask {
    bucket: String,
    key: String,
    /// Whether the controller may have directed the split.
    is_requested: bool,
    poll_interval: Duration,
}

impl SplitTask {
    pub fn new(bucket: String, key: String) -> SplitTask {
        SplitTask { bucket, key, is_requested: false, poll_interval: MIN_POLL_INTERVAL }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let step = match event {
            Event::CallFinished { result, .. } => self.handle_result(context, result),
            _ if self.is_requested && context.get_remaining_time().is_zero() => Err(build_retry_later(
                "the split did not complete before the timeout; the shard may be moving or unavailable"
                    .into(),
                None,
            )),
            _ => {
                let request =
                    PlacementRequest::SplitShard { bucket: self.bucket.clone(), key: self.key.clone() };
                context.start_call(0, CallRequest::from_control(request.into()));
                Ok(None)
            }
        };
        step.map_err(|error| if self.is_requested { build_outcome_unknown(&error, None) } else { error })
    }

    fn handle_result(&mut self, context: &mut Context, result: CallResult) -> Step {
        self.is_requested |= result.is_ambiguous;
        let ControlResponse::Placement(PlacementResponse::Split(progress)) =
            expect_control_response(result.reply)?
        else {
            return Err(build_protocol_error("Split"));
        };
        match progress {
            SplitProgress::NoSuchBucket => Err(build_no_such_bucket(&self.bucket)),
            SplitProgress::Pending => {
                self.is_requested = true;
                // A split that completes shortly before the timeout is still reported.
                let max_delay = (context.get_remaining_time() / 2).max(MIN_POLL_INTERVAL);
                context.start_delay(self.poll_interval.min(max_delay));
                self.poll_interval = (2 * self.poll_interval).min(MAX_POLL_INTERVAL);
                Ok(None)
            }
            SplitProgress::Complete(child) => Ok(Some(Output::Shard(child.id))),
        }
    }
}
