//! A restore in the source cluster. It undoes the changes after the restored time by conditional writes with new versions.

use std::collections::HashMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{FeedProgress, KeySelection, RestoredBucket};
use zonemeta_protocol::limits::MAX_REQUEST_ID_SKEW_MS;
use zonemeta_protocol::{BucketInfo, Error, ErrorCode, Feature, Timestamp};

use super::keys::PassKind;
use super::undo::UndoJob;
use super::watermarks::Watermarks;
use super::{RestoreArguments, RestoreJob};
use crate::backup::outcomes::RequestExpiry;
use crate::backup::restorability::find_recovery_hold;
use crate::backup::{get_error_code, repeat_request};
use crate::catalog::list_entries;
use crate::output::print_notice;

impl RestoreJob<'_> {
    pub(super) async fn undo_changes(&self, watermarks: &Watermarks) -> Result<()> {
        let RestoreArguments { prefix, processes, dry_run, .. } = self.arguments;
        let has_feed = self.check_source_feed().await?;
        let entries =
            repeat_request(self.timeout, async || list_entries(self.client, self.get_options()).await)
                .await?;
        let mut buckets = self.select_buckets(&entries).await?;
        let entries = HashMap::from_iter(entries.iter().map(|entry| (&entry.name[..], entry)));
        let foreign_names = self.exclude_replaced_buckets(&mut buckets, &entries);
        let is_deleted = |bucket: &&RestoredBucket| bucket.is_restored && bucket.deleted_at.is_some();
        let is_in_catalog = |bucket: &RestoredBucket| {
            let mut ids = entries.get(&bucket.name[..]).into_iter().flat_map(|entry| entry.iter_bucket_ids());
            ids.any(|bucket_id| bucket_id == bucket.info.layout.bucket_id)
        };
        // A recovery can have lost such a bucket's outcomes, and earlier releases ignore the expiry of its request IDs.
        if !has_feed && !buckets.values().filter(is_deleted).all(is_in_catalog) {
            let placement =
                repeat_request(self.timeout, async || self.client.get_placement(None).await).await?;
            Feature::SafeRestores.check_enabled(
                placement.cluster_version,
                "the restore of a bucket that this cluster's catalog lacks",
            )?;
        }
        let (mut targets, mut lifecycle_rules) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for bucket in buckets.values() {
            // It can be a bucket whose deletion is in the backup, if a recovery has lost that deletion.
            let entry = entries.get(&bucket.name[..]);
            targets.extend(entry.and_then(|entry| Some((&bucket.name[..], entry.current.clone()?))));
            let current_rules = entry.iter().flat_map(|entry| &entry.updates.published.lifecycle_rules);
            lifecycle_rules
                .entry(&bucket.name[..])
                .or_default()
                .extend(current_rules.chain(&bucket.settings.lifecycle_rules).cloned());
        }
        let mut created = Vec::new();
        for bucket in buckets.values().filter(is_deleted).filter(|_| !dry_run) {
            let entry = entries.get(&bucket.name[..]);
            let is_new = entry.is_none_or(|entry| entry.current.is_none());
            if entry.is_none_or(|entry| self.check_name(bucket, entry).is_ok()) {
                targets.insert(&bucket.name, self.create_bucket(bucket, 0).await?);
                created.push((bucket, is_new));
            }
        }
        let holds =
            repeat_request(self.timeout, async || self.client.list_garbage_holds().await).await?.holds;
        let own_hold_id = self.reader.interval.generations[0].plan.hold_id;
        let recovery_hold_id = find_recovery_hold(&holds, own_hold_id).map(|hold| hold.hold_id);
        let hold_id = recovery_hold_id
            .filter(|_| holds.iter().all(|hold| hold.hold_id != own_hold_id))
            .unwrap_or(own_hold_id);
        if !dry_run && !has_feed {
            let lost =
                buckets.values().filter(is_deleted).filter(|bucket| !foreign_names.contains(&bucket.name));
            self.expire_lost_requests(lost.filter_map(|bucket| targets.get(&bucket.name[..]))).await?;
        }
        let undo = UndoJob {
            job: self,
            targets,
            lifecycle_rules,
            has_feed,
            hold_id: (!self.arguments.assume_bytes_exist).then_some(hold_id),
            watermarks,
            buckets: &buckets,
            foreign_names,
        };
        let visit = async |bucket: &RestoredBucket, key, history| undo.undo_key(bucket, key, history).await;
        let partitions = self.reader.get_scanned_partitions();
        let kind = if has_feed { PassKind::Changes(watermarks) } else { PassKind::Keys };

        // A key is in another partition in each bucket of its name.
        let deleted_names = std::collections::HashSet::<_>::from_iter(
            buckets
                .values()
                .filter(|bucket| bucket.deleted_at.is_some() && (bucket.is_restored || !has_feed))
                .map(|bucket| &bucket.name),
        );
        let (recreated, others): (Vec<_>, Vec<_>) =
            buckets.values().partition(|bucket| deleted_names.contains(&bucket.name));
        let selection = KeySelection::new(others, prefix);
        let own_partitions =
            partitions.chunks(1).enumerate().filter(|(index, _)| processes.owns_index(*index));
        let passes = stream::iter(own_partitions)
            .map(|(_, partition)| self.visit_keys(partition, selection.clone(), kind, &visit));
        passes.buffer_unordered(processes.concurrency).try_collect::<()>().await?;
        if !recreated.is_empty() {
            let selection = KeySelection::new(recreated, prefix)
                .select_part(processes.process_index, processes.process_count);
            self.visit_keys(partitions, selection, kind, &visit).await?;
        }
        stream::iter(created)
            .map(Ok)
            .try_for_each(|(bucket, is_new)| self.restore_settings(bucket, is_new))
            .await
    }

    /// A recovery can have lost a restored bucket with its outcomes, so each of `buckets` would deny the restored writes.
    async fn expire_lost_requests(&self, buckets: impl Iterator<Item = &BucketInfo>) -> Result<()> {
        let mut buckets = buckets.peekable();
        if buckets.peek().is_none() {
            return Ok(());
        }
        let request_time = self.reader.interval.find_latest_request_time();
        let max_time = Timestamp(self.reader.interval.end.0 + MAX_REQUEST_ID_SKEW_MS);
        let Some(expiry) =
            RequestExpiry::fetch_after(self.client, self.timeout, request_time, Some(max_time)).await?
        else {
            return Ok(());
        };
        for bucket in buckets {
            expiry.expire_requests(self.client, self.timeout, bucket.layout).await?;
        }
        Ok(())
    }

    /// Returns whether every shard has the changes since the end of the backup. Fails if the options need them.
    /// A recovery of the controller gives every shard a gap, so with them, no bucket has lost its keys without a change.
    async fn check_source_feed(&self) -> Result<bool> {
        let (arguments, end_time) = (self.arguments, self.reader.interval.end);
        let from_end = self
            .reader
            .get_scanned_partitions()
            .iter()
            .map(|partition| (partition, FeedProgress::from_time(end_time)));
        // Only a cursor shows a recovery whose time precedes `end_time`, as it does after a clock was ahead.
        let from_cursor =
            self.reader.get_last_partitions().iter().map(|partition| (partition, partition.feed.clone()));
        let reads = stream::iter(from_end.chain(from_cursor)).map(async |(partition, mut feed)| {
            self.read_source_changes(partition, &mut feed).await.map(drop)
        });
        let error = match reads.buffer_unordered(arguments.processes.concurrency).try_collect::<()>().await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::CursorExpired) => error,
            result => return result.map(|()| true),
        };
        let problem = format!("the cluster lacks some changes since {end_time} ({error})");
        if arguments.changed_after.or(arguments.changed_before).is_some() || self.as_of > end_time {
            let message =
                format!("{problem}, which --changed-after, --changed-before and a later --as-of require");
            return Err(Error::new(ErrorCode::PreconditionFailed, message).into());
        }
        print_notice(format_args!("Looking up every key, because {problem}."));
        Ok(false)
    }
}
