//! Selects the buckets of a restore in the source, whose catalog can have changed or been recovered since the backup.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    BucketRecord, ChangeTimes, FeedProgress, RestoredBucket, add_change_time, resolve_buckets,
};
use zonemeta_protocol::{BucketId, CatalogEntry, Timestamp};

use super::RestoreJob;
use crate::backup::{RETRY_DELAY, read_wall_clock};
use crate::output::print_notice;

impl RestoreJob<'_> {
    /// Returns the selected buckets of the restored time, the later ones, and the earlier ones that exist again.
    pub(super) async fn select_buckets(
        &self,
        entries: &[CatalogEntry],
    ) -> Result<BTreeMap<BucketId, RestoredBucket>> {
        let observed_at = self.fetch_time().await?.max(Timestamp(self.as_of.0 + 1));
        let mut records = self.reader.bucket_records.clone();
        records.extend(
            entries
                .iter()
                .flat_map(|entry| BucketRecord::from_entry(entry, self.reader.interval.end, observed_at)),
        );
        let mut buckets = resolve_buckets(&records, &self.reader.change_times, self.as_of);
        // Only the source's changes can refute the `created_at` of a bucket that the backup has not seen.
        if self.as_of > self.reader.interval.end
            && buckets.len()
                > resolve_buckets(&self.reader.bucket_records, &ChangeTimes::new(), self.as_of).len()
        {
            buckets = resolve_buckets(
                &records,
                &self.fetch_change_times(observed_at.min(read_wall_clock()).max(self.as_of)).await?,
                self.as_of,
            );
        }
        let current_ids = HashSet::<_>::from_iter(
            entries.iter().flat_map(|entry| &entry.current).map(|info| info.layout.bucket_id),
        );
        for (bucket_id, bucket) in &mut buckets {
            // Without the hold, a deleted bucket can have left the catalog. A recovery can have lost a deletion.
            let is_current = current_ids.contains(bucket_id);
            bucket.deleted_at = (!is_current).then(|| bucket.deleted_at.unwrap_or(observed_at));
            bucket.is_revived = is_current && !(bucket.is_restored || bucket.is_newer);
        }
        buckets.retain(|_, bucket| {
            (bucket.is_restored || bucket.is_newer || bucket.is_revived)
                && self.is_bucket_selected(&bucket.name)
        });
        self.describe_missing_bucket().filter(|_| buckets.is_empty()).map_or(Ok(()), Err)?;
        Ok(buckets)
    }

    /// Returns those of the backup, and of the source's changes from its end up to `present`.
    async fn fetch_change_times(&self, present: Timestamp) -> Result<ChangeTimes> {
        let change_times = RefCell::new(self.reader.change_times.clone());
        let reads = stream::iter(self.reader.get_scanned_partitions()).map(async |partition| {
            let mut feed = FeedProgress::from_time(self.reader.interval.end);
            loop {
                let changes = self.read_source_changes(partition, &mut feed).await?;
                changes.iter().for_each(|change| add_change_time(&mut change_times.borrow_mut(), change));
                if feed.resolved_time >= Some(present) && !feed.has_backlog() {
                    return anyhow::Ok(());
                } else if changes.is_empty() {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        });
        reads.buffer_unordered(self.arguments.processes.concurrency).try_collect::<()>().await?;
        Ok(change_times.into_inner())
    }

    /// Reports each name whose current bucket is unrelated to the restored one, and can be another tenant's. Removes those
    /// with a later bucket from `buckets`. Returns the others, whose revived keys may still be deleted.
    pub(super) fn exclude_replaced_buckets(
        &self,
        buckets: &mut BTreeMap<BucketId, RestoredBucket>,
        entries: &HashMap<&str, &CatalogEntry>,
    ) -> HashSet<String> {
        let (mut later_names, mut earlier_names) = (HashSet::new(), HashSet::new());
        for (bucket_id, bucket @ RestoredBucket { name, .. }) in
            buckets.iter().filter(|(_, bucket)| bucket.is_restored)
        {
            if let Some(current) = entries.get(&name[..]).and_then(|entry| entry.current.as_ref())
                && !bucket.has_same_origin(current)
                && !self.arguments.replaced_buckets.contains(name)
            {
                print_notice(format_args!(
                    "Not restoring bucket {name}: the bucket created at {} has that name now. If both belong to one tenant, \
                     pass --restore-bucket {name}",
                    current.created_at
                ));
                self.add_count(|counts| &mut counts.refused_bucket_count);
                if current.layout.bucket_id > *bucket_id { &mut later_names } else { &mut earlier_names }
                    .insert(name.clone());
            }
        }
        buckets.retain(|_, bucket| !later_names.contains(&bucket.name));
        earlier_names
    }
}
