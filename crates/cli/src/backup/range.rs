//! `--range` of an import: the positions of a shard that has restarted empty. Unlike a shard ID, they survive splits.

use std::collections::HashMap;

use anyhow::Result;
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{BucketLayout, CatalogEntry, Error, ErrorCode, HexBytes, Position, PositionRange};

use super::format::{Bucket, encode_creation_token};
use crate::catalog::fetch_entry;
use crate::output::print_notice;

#[derive(Clone, clap::Args)]
pub struct RangeArguments {
    /// Import only the keys of a shard that `admin recover` has restarted empty, and create no bucket. Repeatable
    #[arg(long = "range", value_name = "START-END", value_parser = parse_range)]
    ranges: Vec<PositionRange>,
    /// With --range, import into this bucket even if the file does not identify it as the exported one. Repeatable
    #[arg(long = "restore-bucket", value_name = "BUCKET", requires = "ranges")]
    restored_buckets: Vec<String>,
    /// With --range, ignore the objects of this bucket. Overrides --restore-bucket. Repeatable
    #[arg(long = "skip-bucket", value_name = "BUCKET", requires = "ranges")]
    skipped_buckets: Vec<String>,
}

pub fn format_range(range: &PositionRange) -> String {
    format!("{}-{}", HexBytes::from(&range.start.0[..]), HexBytes::from(&range.end.0[..]))
}

fn parse_range(text: &str) -> Result<PositionRange, String> {
    let parse_position = |digits: &str| Some(Position(digits.parse::<HexBytes>().ok()?.0.to_vec().into()));
    text.split_once('-')
        .and_then(|(start, end)| {
            Some(PositionRange { start: parse_position(start)?, end: parse_position(end)? })
        })
        .filter(|range| range.start < range.end)
        .ok_or_else(|| "expected START-END, as `zonemeta admin recover` prints it".to_owned())
}

/// What the import does with the objects of one bucket name.
#[derive(Clone, Copy, Debug, PartialEq)]
enum BucketAction {
    Restore {
        layout: BucketLayout,
        creation_token: u64,
    },
    Skip,
    /// The operator must decide. Without a current bucket there is no layout, and any key may have been in the range.
    Refuse(Option<BucketLayout>),
}

/// The catalog does not record which files were imported into a bucket. One with another token than `exported_token`
/// may therefore be a successor that must stay without the file's objects, or a copy that has lost them.
fn choose_action(entry: &CatalogEntry, exported_token: Option<&HexBytes>, is_forced: bool) -> BucketAction {
    let is_exported = |bucket| exported_token == Some(&encode_creation_token(bucket));
    // A recovery of the controller can lose a bucket that was never deleted.
    let is_deleted = entry.deleted.iter().any(is_exported)
        || (entry.get_era() == 0 && entry.get_max_deleted_version() > 0);
    match &entry.current {
        Some(bucket) if is_forced || is_exported(bucket) => {
            BucketAction::Restore { layout: bucket.layout, creation_token: bucket.creation_token }
        }
        None if is_deleted && !is_forced => BucketAction::Skip,
        current => BucketAction::Refuse(current.as_ref().map(|bucket| bucket.layout)),
    }
}

pub struct RangeFilter {
    client: Client,
    options: Options,
    arguments: RangeArguments,
    /// The `creation_token` of each `bucket` line.
    exported_tokens: HashMap<String, Option<HexBytes>>,
    actions: HashMap<String, BucketAction>,
    refused_bucket_count: u64,
    pub first_refused_line: u64,
}

impl RangeFilter {
    /// Returns `None` without `--range`.
    pub async fn new(
        client: Client,
        options: Options,
        arguments: RangeArguments,
    ) -> Result<Option<RangeFilter>> {
        if arguments.ranges.is_empty() {
            return Ok(None);
        }
        Ok(Some(RangeFilter {
            client,
            options,
            arguments,
            exported_tokens: HashMap::new(),
            actions: HashMap::new(),
            refused_bucket_count: 0,
            first_refused_line: u64::MAX,
        }))
    }

    pub fn record_bucket(&mut self, bucket: &Bucket) {
        self.exported_tokens.insert(bucket.name.clone(), bucket.creation_token.clone());
        self.actions.remove(&bucket.name);
    }

    /// Returns the `creation_token` of the bucket that must receive the object at `line_number`, or `None` to ignore the
    /// object. Reports a refused bucket at its first key in the range.
    pub async fn select_key(&mut self, line_number: u64, bucket: &str, key: &str) -> Result<Option<u64>> {
        if !self.actions.contains_key(bucket) {
            let action = self.fetch_action(bucket).await?;
            self.actions.insert(bucket.to_owned(), action);
        }
        let is_in_range = |layout: BucketLayout| {
            let position = layout.locate_key(key);
            self.arguments.ranges.iter().any(|range| range.contains(&position))
        };
        match self.actions[bucket] {
            BucketAction::Restore { layout, creation_token } => {
                return Ok(is_in_range(layout).then_some(creation_token));
            }
            BucketAction::Refuse(layout) if layout.is_none_or(is_in_range) => {
                self.refuse_bucket(line_number, bucket, layout.is_some())
            }
            BucketAction::Refuse(_) | BucketAction::Skip => {}
        }
        Ok(None)
    }

    fn get_exported_token(&self, bucket: &str) -> Option<&HexBytes> {
        self.exported_tokens.get(bucket)?.as_ref()
    }

    async fn fetch_action(&self, bucket: &str) -> Result<BucketAction> {
        if self.arguments.skipped_buckets.iter().any(|name| name == bucket) {
            return Ok(BucketAction::Skip);
        }
        let entry = fetch_entry(&self.client, self.options, bucket.to_owned()).await?;
        let is_forced = self.arguments.restored_buckets.contains(&entry.name);
        let action = choose_action(&entry, self.get_exported_token(bucket), is_forced);
        if action == BucketAction::Skip {
            print_notice(format_args!("Ignoring bucket {bucket:?}: it was deleted."));
        }
        Ok(action)
    }

    fn refuse_bucket(&mut self, line_number: u64, bucket: &str, bucket_exists: bool) {
        if bucket_exists {
            let cause = match self.get_exported_token(bucket) {
                Some(_) => "the file is from another bucket of that name",
                None => "the file has no creation_token that identifies it",
            };
            print_notice(format_args!(
                "Refused bucket {bucket:?} from line {line_number} on: {cause}. If the current bucket has held the \
                 file's objects, pass --restore-bucket {bucket:?}. If it was recreated without them, pass --skip-bucket \
                 {bucket:?}. `zonemeta bucket get` shows its creation time."
            ));
        } else {
            print_notice(format_args!(
                "Refused bucket {bucket:?} from line {line_number} on: it does not exist. If it was deleted, pass \
                 --skip-bucket {bucket:?}. If a recovery lost it, import only its lines, without --range."
            ));
        }
        self.actions.insert(bucket.to_owned(), BucketAction::Skip);
        self.refused_bucket_count += 1;
        self.first_refused_line = self.first_refused_line.min(line_number);
    }

    /// Fails if a bucket was refused.
    pub fn check_buckets(&self) -> Result<()> {
        if self.refused_bucket_count > 0 {
            let message = format!(
                "refused {} buckets, which are named above; repeat the import with --restore-bucket or --skip-bucket \
                 for each",
                self.refused_bucket_count
            );
            return Err(Error::new(ErrorCode::PreconditionFailed, message).into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::{BucketId, BucketInfo, CONTROLLER_COUNTS_PER_ERA, Timestamp};

    use super::*;

    const LAYOUT: BucketLayout = BucketLayout { bucket_id: BucketId(1), stripe_count: 1, stripe_depth: 0 };

    #[test]
    fn skip_absent_bucket_only_if_its_deletion_is_recorded() {
        let bucket = BucketInfo::new(LAYOUT, Timestamp(0), 7);
        let token = encode_creation_token(&bucket);
        let mut entry = CatalogEntry::default();
        assert_eq!(choose_action(&entry, Some(&token), false), BucketAction::Refuse(None));
        entry.purged.max_version = 1;
        assert_eq!(choose_action(&entry, Some(&token), false), BucketAction::Skip);
        entry.version = CONTROLLER_COUNTS_PER_ERA;
        assert_eq!(choose_action(&entry, Some(&token), false), BucketAction::Refuse(None));
        entry.deleted.push(bucket);
        assert_eq!(choose_action(&entry, Some(&token), false), BucketAction::Skip);
        assert_eq!(choose_action(&entry, Some(&token), true), BucketAction::Refuse(None));
    }
}
