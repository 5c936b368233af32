//! `--range` of an import: the positions of a shard that has restarted empty. Unlike a shard ID, they survive splits.

use std::collections::HashMap;

use anyhow::{Result, bail};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::limits::{MAX_INTEGER, MAX_RESTORED_VERSION_FLOOR, MIN_RESTORED_VERSION_FLOOR};
use zonemeta_protocol::{
    BucketInfo, BucketLayout, ControlRequest, ControlResponse, HexBytes, Operation, Output, Position,
    PositionRange, Reply, ShardId, ShardRequest, compute_export_floor,
};

use super::format::Bucket;
use crate::output::print_notice;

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
pub async fn fetch_bucket(client: &Client, options: Options, name: String) -> Result<Option<BucketInfo>> {
    let request = Box::new(ShardRequest::Control(ControlRequest::GetBucket { name }));
    let output =
        client.execute(Operation::CallShard { shard_id: ShardId::CONTROLLER, request }, options).await?;
    if let Output::Reply(reply) = output
        && let Reply::Control(response) = *reply
        && let ControlResponse::Entry(entry) = *response
    {
        return Ok(entry.current);
    }
    bail!("the controller sent a malformed reply to GetBucket")
}

/// Whether a bucket with `version_base` has taken the name of the one that an export lists with `exported_floor`. It is
/// then neither that bucket, whatever the eras of the export were, nor one that an import has created from its line.
fn is_recreated(version_base: u64, exported_floor: u64) -> bool {
    let is_exported = |catalog_era| {
        [0, 1]
            .iter()
            .any(|&shard_era| compute_export_floor(version_base, shard_era, catalog_era) == exported_floor)
    };
    exported_floor >= MIN_RESTORED_VERSION_FLOOR
        && (1..exported_floor.min(MAX_RESTORED_VERSION_FLOOR)).contains(&version_base)
        && !(0..=MAX_INTEGER / MIN_RESTORED_VERSION_FLOOR).any(is_exported)
}

pub struct RangeFilter {
    client: Client,
    options: Options,
    ranges: Vec<PositionRange>,
    /// The `version_floor` of each `bucket` line.
    exported_floors: HashMap<String, u64>,
    layouts: HashMap<String, Option<BucketLayout>>,
}

impl RangeFilter {
    pub fn new(client: Client, options: Options, ranges: Vec<PositionRange>) -> RangeFilter {
        RangeFilter { client, options, ranges, exported_floors: HashMap::new(), layouts: HashMap::new() }
    }

    pub fn record_bucket(&mut self, bucket: &Bucket) {
        self.exported_floors.insert(bucket.name.clone(), bucket.version_floor);
    }

    /// False for every key of a bucket that has been deleted, even if its name has another bucket.
    pub async fn contains_key(&mut self, bucket: &str, key: &str) -> Result<bool> {
        if !self.layouts.contains_key(bucket) {
            let exported_floor = self.exported_floors.get(bucket).copied().unwrap_or(0);
            let current = fetch_bucket(&self.client, self.options, bucket.to_owned()).await?;
            let layout = current
                .filter(|info| !is_recreated(info.version_base, exported_floor))
                .map(|info| info.layout);
            if layout.is_none() {
                print_notice(format_args!(
                    "Ignoring bucket {bucket:?}: it was deleted or recreated after the export."
                ));
            }
            self.layouts.insert(bucket.to_owned(), layout);
        }
        let position = self.layouts[bucket].map(|layout| layout.locate_key(key));
        Ok(position.is_some_and(|position| self.ranges.iter().any(|range| range.contains(&position))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguish_recreated_bucket_from_exported_and_restored_ones() {
        for (shard_era, catalog_era) in [(0, 0), (3, 0)] {
            let exported_floor = compute_export_floor(7, shard_era, catalog_era);
            assert!(is_recreated(8, exported_floor));
            assert!([0, 7, exported_floor].iter().all(|&base| !is_recreated(base, exported_floor)));
        }
        assert!(!is_recreated(7, compute_export_floor(7, 1, 2)));
        assert!(!is_recreated(8, 1000), "the line is not from an export");
    }

    /// An export has no bucket ID, so a successor with a high floor looks like a bucket that an import has restored.
    #[test]
    #[should_panic(expected = "the successor counts as the exported bucket")]
    fn known_issue_restore_range_into_successor_with_high_floor() {
        let exported_floor = compute_export_floor(7, 0, 0);
        assert!(
            is_recreated(exported_floor + 1, exported_floor),
            "the successor counts as the exported bucket"
        );
    }
}
