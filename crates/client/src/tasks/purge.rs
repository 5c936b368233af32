//! Removes a deleted bucket from the catalog once none of its stripes holds an outcome, garbage or a change of its feed.

use zonemeta_protocol::{
    BucketInfo, ControlRequest, Output, PositionRange, Reply, ScanKind, ScanRequest, ShardRequest, UsedTimes,
};

use super::context::Context;
use super::event::{Event, Step};
use super::replies::expect_control_response;
use crate::errors::build_protocol_error;
use crate::routing::call::{CallRequest, Failure};

const CONTROLLER_TAG: u32 = u32::MAX;

pub(crate) struct PurgeTask {
    name: String,
    bucket: BucketInfo,
    /// The part of each stripe that is not checked yet. A call's tag is its stripe index.
    ranges: Vec<PositionRange>,
    unfinished_count: usize,
    horizon_ms: u64,
    used_end_ms: u64,
    used_times: Box<UsedTimes>,
}

impl PurgeTask {
    pub fn new(name: String, bucket: BucketInfo) -> PurgeTask {
        let ranges: Vec<_> = bucket.layout.iter_stripe_ranges().collect();
        PurgeTask {
            name,
            bucket,
            unfinished_count: ranges.len(),
            ranges,
            horizon_ms: 0,
            used_end_ms: 0,
            used_times: Box::default(),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Step {
        let Event::CallFinished { tag, result } = event else {
            (0..self.ranges.len()).for_each(|stripe_index| self.start_scan(context, stripe_index));
            return Ok(None);
        };
        if tag == CONTROLLER_TAG {
            return expect_control_response(result.reply).map(|_| Some(Output::Done));
        }
        let Reply::RemainingRows { has_rows, reached, horizon_ms, used_end_ms, used_times } =
            result.reply.map_err(Failure::into_error)?
        else {
            return Err(build_protocol_error("RemainingRows"));
        };
        if has_rows {
            return Ok(Some(Output::Done));
        }
        self.horizon_ms = self.horizon_ms.max(horizon_ms);
        self.used_end_ms = self.used_end_ms.max(used_end_ms);
        self.used_times.insert_times(&used_times, used_end_ms);
        let range = &mut self.ranges[tag as usize];
        if reached < range.end {
            range.start = reached;
            self.start_scan(context, tag as usize);
            return Ok(None);
        }
        self.unfinished_count -= 1;
        if self.unfinished_count == 0 {
            let (name, bucket_id) = (self.name.clone(), self.bucket.layout.bucket_id);
            let request = ControlRequest::PurgeBucket {
                name,
                bucket_id,
                horizon_ms: self.horizon_ms,
                used_end_ms: self.used_end_ms,
                used_times: self.used_times.clone(),
            };
            context.start_call(CONTROLLER_TAG, CallRequest::from_control(request));
        }
        Ok(None)
    }

    fn start_scan(&self, context: &mut Context, stripe_index: usize) {
        let scan = ScanRequest {
            range: self.ranges[stripe_index].clone(),
            prefix_length: 0,
            delimiter: String::new(),
            max_entries: 1,
            max_content_bytes: 0,
            kind: ScanKind::RemainingRows,
        };
        context.start_call(stripe_index as u32, CallRequest::Positioned(ShardRequest::Scan(scan)));
    }
}
