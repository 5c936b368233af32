//! Sends a request about garbage holds to the controller, and waits until the shards have started a new hold.

use std::time::Duration;

use zonemeta_protocol::{
    ControlRequest, ControlResponse, Error, ErrorCode, HoldRequest, HoldResponse, HoldState, Output,
};

use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_control_response;
use crate::errors::{build_no_such_bucket, build_outcome_unknown, build_protocol_error, build_retry_later};
use crate::routing::call::{CallRequest, CallResult};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct HoldTask {
    request: Box<HoldRequest>,
    /// Whether the controller may have executed the request.
    is_requested: bool,
    /// Whether the controller may have created a hold under the current `min_hold_id`, which must then stay.
    may_have_created: bool,
}

impl HoldTask {
    pub fn new(mut request: Box<HoldRequest>) -> HoldTask {
        if let HoldRequest::Create(creation) = &mut *request {
            creation.min_hold_id = Some(0);
        }
        HoldTask { request, is_requested: false, may_have_created: false }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let step = match event {
            Event::CallFinished { result, .. } => self.handle_result(context, result),
            _ if self.is_requested && context.get_remaining_time().is_zero() => Err(build_retry_later(
                "a shard did not record the hold before the timeout, and may be unavailable".into(),
                None,
            )),
            _ => {
                context.start_call(0, CallRequest::from_control(ControlRequest::Hold(self.request.clone())));
                Ok(None)
            }
        };
        step.map_err(|error| match error.code {
            ErrorCode::RetryLater if self.is_requested => build_outcome_unknown(&error, None),
            _ => error,
        })
    }

    fn handle_result(&mut self, context: &mut Context, result: CallResult) -> Step {
        self.is_requested |= result.is_ambiguous && *self.request != HoldRequest::List;
        self.may_have_created |= result.is_ambiguous
            && matches!(&*self.request, HoldRequest::Create(creation) if creation.min_hold_id != Some(0));
        let ControlResponse::Hold(response) = expect_control_response(result.reply)? else {
            return Err(build_protocol_error("Hold"));
        };
        match response {
            HoldResponse::Hold(hold) if hold.state == HoldState::Pending => {
                (self.is_requested, self.may_have_created) = (true, true);
                context.start_delay(POLL_INTERVAL);
                Ok(None)
            }
            HoldResponse::Hold(hold) => Ok(Some(Output::GarbageHold(hold))),
            HoldResponse::Holds(holds) => Ok(Some(Output::GarbageHolds(holds))),
            HoldResponse::NextHoldId(_) if self.may_have_created => Err(Error::new(
                ErrorCode::OutcomeUnknown,
                "the hold does not exist, and may have been released or have expired since its creation",
            )),
            HoldResponse::NextHoldId(hold_id) => {
                let HoldRequest::Create(creation) = &mut *self.request else {
                    return Err(build_protocol_error("Hold"));
                };
                creation.min_hold_id = Some(hold_id);
                self.handle_event(context, Event::Start)
            }
            HoldResponse::Released => Ok(Some(Output::Done)),
            HoldResponse::NoSuchBucket(name) => Err(build_no_such_bucket(&name)),
            HoldResponse::Conflict(message) => Err(Error::new(ErrorCode::PreconditionFailed, message)),
        }
    }
}
