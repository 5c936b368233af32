//! Sends one command to every shard of a bucket, also to those that split off meanwhile.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketCommand, BucketLayout, BucketRequest, ClusterMap, Error, Position, PositionRange, Reply, SLOT_COUNT,
};

use super::context::Context;
use crate::errors::build_protocol_error;
use crate::routing::call::{CallRequest, CallResult, Failure};

/// Each call to a shard has its own tag, from this one. The lower ones belong to the task.
pub(super) const FIRST_SHARD_TAG: u32 = 2;

pub(super) struct BucketBroadcast {
    pub layout: BucketLayout,
    command: BucketCommand,
    /// By tag, the end of the range that each outstanding call is expected to cover.
    unanswered: BTreeMap<u32, Position>,
    /// Whether every reply so far has `is_empty`.
    pub is_empty: bool,
    pub max_version_counter: u64,
}

impl BucketBroadcast {
    pub fn start_calls(
        context: &mut Context,
        layout: BucketLayout,
        command: BucketCommand,
    ) -> BucketBroadcast {
        let unanswered = BTreeMap::new();
        let mut broadcast =
            BucketBroadcast { layout, command, unanswered, is_empty: true, max_version_counter: 0 };
        let range = PositionRange { start: Position::from_slot(0), end: Position::from_slot(SLOT_COUNT) };
        broadcast.call_shards(context, &range);
        broadcast
    }

    /// Returns whether every shard has answered.
    pub fn handle_result(
        &mut self,
        context: &mut Context,
        tag: u32,
        result: CallResult,
    ) -> Result<bool, Error> {
        let Reply::BucketState { is_empty, version_counter, shard_end, .. } =
            result.reply.map_err(Failure::into_error)?
        else {
            return Err(build_protocol_error("BucketState"));
        };
        self.is_empty &= is_empty;
        self.max_version_counter = self.max_version_counter.max(version_counter);
        Ok(self.finish_call(context, tag, shard_end))
    }

    /// Returns whether every shard has answered.
    pub fn finish_call(&mut self, context: &mut Context, tag: u32, shard_end: Position) -> bool {
        // The shard ends earlier than expected if it has split.
        let end = self.unanswered.remove(&tag).expect("a call finishes once");
        self.call_shards(context, &PositionRange { start: shard_end, end });
        self.unanswered.is_empty()
    }

    /// Calls each shard that the map has for the bucket's positions in `range`.
    fn call_shards(&mut self, context: &mut Context, range: &PositionRange) {
        for part in divide_among_shards(&context.get_map(), self.layout, range) {
            let tag = self.unanswered.last_key_value().map_or(FIRST_SHARD_TAG, |(tag, _)| tag + 1);
            self.unanswered.insert(tag, part.end);
            let request =
                BucketRequest { position: part.start, layout: self.layout, command: self.command.clone() };
            context.start_call(tag, CallRequest::Positioned(request.into()));
        }
    }
}

/// Returns, for each shard, the smallest range that includes its part of the bucket's positions in `range`.
fn divide_among_shards(map: &ClusterMap, layout: BucketLayout, range: &PositionRange) -> Vec<PositionRange> {
    let mut parts = BTreeMap::new();
    for stripe in layout.iter_stripe_ranges().filter_map(|stripe| stripe.intersect(range)) {
        for shard in &map.shards[map.find_shard_index(&stripe.start)..] {
            let Some(part) = shard.range.intersect(&stripe) else { break };
            let hull = parts.entry(shard.id).or_insert_with(|| part.clone());
            hull.start = part.start.min(hull.start.clone());
            hull.end = part.end.max(hull.end.clone());
        }
    }
    parts.into_values().collect()
}
