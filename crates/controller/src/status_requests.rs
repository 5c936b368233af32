//! Shares the computation of the status among requests, because it takes time in proportion to the map.

use std::time::Duration;

use zonemeta_protocol::{ControlResponse, MonotonicTime, PlacementResponse, PlacementStatus, Rejection};
use zonemeta_replication::{MachineContext, ReplyId};

use crate::ControlMachine;

const MAX_WAITER_COUNT: usize = 64;
/// The time between two computations, for each full [`SHARDS_PER_INTERVAL`] of the map.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const SHARDS_PER_INTERVAL: usize = 4096;

#[derive(Default)]
pub(crate) struct StatusRequests {
    /// The requests that arrived after the running computation began.
    waiting_ids: Vec<ReplyId>,
    running_ids: Vec<ReplyId>,
    next_start_at: MonotonicTime,
}

impl ControlMachine {
    pub(crate) fn queue_status_request(&mut self, context: &mut MachineContext<'_>, reply_id: ReplyId) {
        if self.status_requests.waiting_ids.len() < MAX_WAITER_COUNT {
            self.status_requests.waiting_ids.push(reply_id);
        } else {
            let retry_after_ms = STATUS_INTERVAL.as_millis() as u32;
            context.effects.responses.push((reply_id, Err(Rejection::Overloaded { retry_after_ms })));
        }
    }

    /// Call after each request and tick.
    pub(crate) fn start_due_status(&mut self, context: &mut MachineContext<'_>) {
        let (now, requests) = (context.now.monotonic, &mut self.status_requests);
        if !requests.waiting_ids.is_empty()
            && requests.running_ids.is_empty()
            && now >= requests.next_start_at
        {
            let interval_count = self.topology.get_map().shards.len() / SHARDS_PER_INTERVAL;
            requests.next_start_at = now + STATUS_INTERVAL * interval_count as u32;
            requests.running_ids = std::mem::take(&mut requests.waiting_ids);
            if let Err(error) = self.administer_cluster(context, None, None, true) {
                for reply_id in std::mem::take(&mut self.status_requests.running_ids) {
                    self.respond_when_applied(context, reply_id, Err(error.clone()));
                }
            }
        }
    }

    /// `reply_id` is `None` for the shared computation.
    pub(crate) fn finish_status(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: Option<ReplyId>,
        status: PlacementStatus,
    ) {
        let reply_ids =
            reply_id.map_or_else(|| std::mem::take(&mut self.status_requests.running_ids), |id| vec![id]);
        for reply_id in reply_ids {
            let response = ControlResponse::Placement(PlacementResponse::Status(status.clone()));
            self.respond_when_applied(context, reply_id, Ok(response));
        }
        self.start_due_status(context);
    }
}
