//! Sends the scans of one listing. A listing of many stripes sends them in groups, and repeats the rejected ones itself.
//!
//! A page needs every one of its scans. If each backed off by itself, the listings of all clients would share the nodes
//! equally and time out together. After a rejection or a slow group, the whole listing therefore pauses. It draws one
//! factor for all its pauses, and they shorten as it advances.

use std::time::Duration;

use rand::RngExt;
use zonemeta_protocol::{Error, MonotonicTime, Reply, ShardRequest};

use super::context::Context;
use super::scan_limit::{MAX_UNCOUNTED_SCAN_COUNT, ScanPermit};
use crate::errors::build_protocol_error;
use crate::listing::ListingMerge;
use crate::options::RetryPolicy;
use crate::routing::call::{CallRequest, CallResult, Failure};

/// A round of up to this many scans starts as one group. A larger one starts with [`MIN_GROUP_SIZE`].
const MAX_INITIAL_GROUP_SIZE: usize = 128;
const MIN_GROUP_SIZE: usize = 32;
/// Applies after a group without a rejection.
const GROUP_GROWTH_FACTOR: usize = 8;
/// A group that takes longer has waited in queues, which nodes do not all limit by time.
const MAX_GROUP_LATENCY: Duration = Duration::from_millis(250);
/// Further groups are affordable if the timeout lasts this many round trips of the network.
const MIN_ROUND_TRIP_COUNT: u32 = 50;
/// The longest pause beyond the node's hint. It is also at most half of the timeout.
const MAX_PAUSE: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct ScanSender {
    permit: ScanPermit,
    /// Of all rounds so far.
    scan_count: usize,
    /// Those that are neither answered nor outstanding.
    pending_scans: Vec<(u32, Box<CallRequest>)>,
    unanswered_count: usize,
    /// The limit of the next group. Zero before the first.
    group_size: usize,
    /// Of the latest group.
    started_at: MonotonicTime,
    served_count: usize,
    rejection: Option<Error>,
    is_paused: bool,
    /// The consecutive groups with a rejection.
    failure_count: u32,
    /// From 0 to 1, drawn at the first pause.
    pause_factor: Option<f64>,
}

impl ScanSender {
    /// Call after every event. The tag of each call is its stripe index.
    pub fn start_scans(&mut self, context: &mut Context, merge: &mut ListingMerge) -> Result<(), Error> {
        if self.unanswered_count > 0 || self.start_pause(context)? {
            return Ok(());
        }
        if self.pending_scans.is_empty() {
            if !self.permit.acquire_scans(context, merge.count_unsent_scans())? {
                return Ok(());
            }
            self.scan_count += merge.count_unsent_scans();
            let is_grouped = merge.count_unsent_scans() > MAX_UNCOUNTED_SCAN_COUNT
                && context.progress.options.retry == RetryPolicy::Backoff;
            while let Some((stripe_index, scan)) = merge.poll_scan() {
                let request = CallRequest::Positioned(ShardRequest::Scan(scan));
                if is_grouped {
                    self.pending_scans.push((stripe_index.into(), request.into()));
                } else {
                    self.unanswered_count += 1;
                    context.start_call(stripe_index.into(), request);
                }
            }
        }
        self.start_group(context);
        Ok(())
    }

    pub fn handle_result(
        &mut self,
        merge: &mut ListingMerge,
        tag: u32,
        result: CallResult,
    ) -> Result<(), Error> {
        self.unanswered_count -= 1;
        match result.reply {
            Ok(Reply::Scan(response)) => {
                self.served_count += 1;
                merge.handle_scan(tag as u16, response);
            }
            Ok(_) => return Err(build_protocol_error("Scan")),
            Err(Failure::Overloaded(error, request)) => {
                self.pending_scans.push((tag, request));
                self.rejection = Some(error);
            }
            Err(failure) => return Err(failure.into_error()),
        }
        Ok(())
    }

    fn start_group(&mut self, context: &mut Context) {
        self.started_at = context.router.get_time();
        let served_count = std::mem::take(&mut self.served_count);
        self.group_size = match self.rejection.take() {
            Some(_) => (2 * served_count).max(MIN_GROUP_SIZE),
            None if self.group_size == 0
                && (self.scan_count <= MAX_INITIAL_GROUP_SIZE || is_distant(context)) =>
            {
                self.scan_count
            }
            None => {
                self.failure_count = 0;
                (GROUP_GROWTH_FACTOR * served_count).max(self.group_size).max(MIN_GROUP_SIZE)
            }
        };
        for (tag, request) in self.pending_scans.drain(..self.group_size.min(self.pending_scans.len())) {
            self.unanswered_count += 1;
            context.start_returned_call(tag, *request);
        }
    }

    /// Call when a group or a pause has ended. Returns whether a pause has started.
    fn start_pause(&mut self, context: &mut Context) -> Result<bool, Error> {
        let (options, has_paused) = (context.progress.options, std::mem::take(&mut self.is_paused));
        if let Some(error) = &self.rejection {
            self.failure_count += u32::from(!has_paused);
            if self.failure_count >= options.max_attempts || context.get_remaining_time().is_zero() {
                return Err(error.clone());
            }
        }
        if has_paused || self.pending_scans.is_empty() {
            return Ok(false);
        }
        let max_pause = MAX_PAUSE.min(options.get_request_timeout() / 2);
        let excess_latency = (context.router.get_time() - self.started_at).saturating_sub(MAX_GROUP_LATENCY);
        let (min_pause, max_pause) = match &self.rejection {
            Some(error) => {
                (Duration::from_millis(error.retry_after_ms.unwrap_or(0).max(1).into()), max_pause)
            }
            None if excess_latency.is_zero() => return Ok(false),
            // The listing may have slowed the nodes by itself, and a full pause would then only use up its timeout.
            None => (Duration::ZERO, max_pause.min(2 * excess_latency)),
        };
        let factor = *self.pause_factor.get_or_insert_with(|| context.router.core_context.random.random());
        let pending_ratio = self.pending_scans.len() as f64 / self.scan_count as f64;
        context.start_delay(min_pause + max_pause.mul_f64(factor * pending_ratio * pending_ratio));
        self.is_paused = true;
        Ok(true)
    }
}

fn is_distant(context: &Context) -> bool {
    context.router.get_max_distance() * MIN_ROUND_TRIP_COUNT > context.progress.options.get_request_timeout()
}
