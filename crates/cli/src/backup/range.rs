//! `--range` of an import: the positions of a shard that has restarted empty. Unlike a shard ID, they survive splits.

use std::collections::HashMap;

use anyhow::{Result, bail};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    BucketLayout, ControlRequest, ControlResponse, HexBytes, Operation, Output, Position, PositionRange,
    Reply, ShardId, ShardRequest,
};

pub fn format_range(range: &PositionRange) -> String {
    format!("{}-{}", HexBytes::from(&range.start.0[..]), HexBytes::from(&range.end.0[..]))
}

pub fn parse_range(text: &str) -> Result<PositionRange, String> {
    let parse_position = |digits: &str| Some(Position(digits.parse::<HexBytes>().ok()?.0.to_vec().into()));
    text.split_once('-')
        .and_then(|(start, end)| {
            Some(PositionRange { start: parse_position(start)?, end: parse_position(end)? })
        })
        .filter(|range| range.start < range.end)
        .ok_or_else(|| "expected START-END, as `zonemeta admin recover` prints it".to_owned())
}

/// Returns `None` if no bucket has `name`.
pub async fn fetch_layout(client: &Client, options: Options, name: String) -> Result<Option<BucketLayout>> {
    let request = Box::new(ShardRequest::Control(ControlRequest::GetBucket { name }));
    let output =
        client.execute(Operation::CallShard { shard_id: ShardId::CONTROLLER, request }, options).await?;
    if let Output::Reply(reply) = output
        && let Reply::Control(response) = *reply
        && let ControlResponse::Entry(entry) = *response
    {
        return Ok(entry.current.map(|bucket| bucket.layout));
    }
    bail!("the controller sent a malformed reply to GetBucket")
}

pub struct RangeFilter {
    client: Client,
    options: Options,
    ranges: Vec<PositionRange>,
    layouts: HashMap<String, Option<BucketLayout>>,
}

impl RangeFilter {
    pub fn new(client: Client, options: Options, ranges: Vec<PositionRange>) -> RangeFilter {
        RangeFilter { client, options, ranges, layouts: HashMap::new() }
    }

    /// False for every key of a bucket that has been deleted.
    pub async fn contains_key(&mut self, bucket: &str, key: &str) -> Result<bool> {
        if !self.layouts.contains_key(bucket) {
            let layout = fetch_layout(&self.client, self.options, bucket.to_owned()).await?;
            self.layouts.insert(bucket.to_owned(), layout);
        }
        let position = self.layouts[bucket].map(|layout| layout.locate_key(key));
        Ok(position.is_some_and(|position| self.ranges.iter().any(|range| range.contains(&position))))
    }
}
