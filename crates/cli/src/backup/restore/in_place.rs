//! A restore in the source cluster. It undoes the changes after the restored time by conditional writes with new versions.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    BucketRecord, FeedProgress, KeyHistory, KeySelection, Plan, RestoredBucket, Undo, UndoOptions,
    resolve_buckets,
};
use zonemeta_protocol::{BucketId, Condition, Error, ErrorCode, Mutation, Record, Timestamp, WriteTarget};

use super::keys::PassKind;
use super::{RestoreArguments, RestoreJob};
use crate::backup::{get_error_code, repeat_request};
use crate::catalog::list_entries;
use crate::output::print_notice;

struct UndoJob<'a> {
    job: &'a RestoreJob<'a>,
    /// The token of the current bucket of each name.
    creation_tokens: HashMap<&'a str, u64>,
    /// Whether the source has every change since the backup. Otherwise each key is compared with a lookup.
    has_feed: bool,
}

impl RestoreJob<'_> {
    /// `present` is the cluster's time at the start of the restore.
    pub(super) async fn undo_changes(&self, present: Timestamp) -> Result<()> {
        let RestoreArguments { prefix, processes, dry_run, .. } = self.arguments;
        let has_feed = self.check_source_feed().await?;
        let buckets = self.fetch_selected_buckets().await?;
        let is_deleted = |bucket: &&RestoredBucket| bucket.is_restored && bucket.deleted_at.is_some();
        let current = buckets.values().filter(|bucket| bucket.deleted_at.is_none());
        let mut creation_tokens: HashMap<_, _> =
            current.map(|bucket| (&bucket.name[..], bucket.info.creation_token)).collect();
        let mut created = Vec::new();
        for bucket in buckets.values().filter(is_deleted).filter(|_| !dry_run) {
            let entry = self.fetch_entry(&bucket.name).await?;
            if self.check_name(bucket, &entry).is_ok() {
                creation_tokens.insert(&bucket.name, self.create_bucket(bucket, 0).await?);
                created.push(bucket);
            } else if let Some(current) = &entry.current {
                // It can be a bucket whose deletion is in the backup, if a recovery has lost that deletion.
                creation_tokens.insert(&bucket.name, current.creation_token);
            }
        }
        let undo = UndoJob { job: self, creation_tokens, has_feed };
        let visit = async |bucket: &RestoredBucket, key, history| undo.undo_key(bucket, key, history).await;
        let partitions = self.reader.get_scanned_partitions();
        let kind = if has_feed { PassKind::Changes(present) } else { PassKind::Keys };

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
        stream::iter(created).map(Ok).try_for_each(|bucket| self.restore_settings(bucket)).await
    }

    /// Returns the selected buckets of the restored time, and the later ones.
    async fn fetch_selected_buckets(&self) -> Result<BTreeMap<BucketId, RestoredBucket>> {
        let entries =
            repeat_request(self.timeout, async || list_entries(self.client, self.get_options()).await)
                .await?;
        let now =
            repeat_request(self.timeout, async || self.client.list_garbage_holds().await).await?.current_time;
        let observed_at = now.max(Timestamp(self.as_of.0 + 1));
        let mut records = self.reader.bucket_records.clone();
        records.extend(
            entries
                .iter()
                .flat_map(|entry| BucketRecord::from_entry(entry, self.reader.interval.end, observed_at)),
        );
        let mut buckets = resolve_buckets(&records, self.as_of);
        buckets.retain(|_, bucket| {
            (bucket.is_restored || bucket.is_newer) && self.is_bucket_selected(&bucket.name)
        });
        // Without the hold, a deleted bucket can have left the catalog.
        let current_ids = std::collections::HashSet::<_>::from_iter(
            entries.iter().flat_map(|entry| &entry.current).map(|info| info.layout.bucket_id),
        );
        for (_, bucket) in buckets.iter_mut().filter(|(bucket_id, _)| !current_ids.contains(bucket_id)) {
            bucket.deleted_at.get_or_insert(observed_at);
        }
        self.describe_missing_bucket().filter(|_| buckets.is_empty()).map_or(Ok(()), Err)?;
        Ok(buckets)
    }

    /// Returns whether every shard has the changes since the end of the backup. Fails if the options need them.
    /// A recovery of the controller gives every shard a gap, so with them, no bucket has lost its keys without a change.
    async fn check_source_feed(&self) -> Result<bool> {
        let (arguments, end_time) = (self.arguments, self.reader.interval.end);
        let reads = stream::iter(self.reader.get_scanned_partitions()).map(async |partition| {
            self.read_source_changes(partition, &mut FeedProgress::from_time(end_time)).await.map(drop)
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

impl UndoJob<'_> {
    async fn fetch_record(&self, name: &str, key: &str) -> Result<Option<Record>> {
        match repeat_request(self.job.timeout, async || self.job.client.get_object(name, key).await).await {
            Err(error)
                if matches!(get_error_code(&error), Some(ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket)) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Counts a write that got `precondition_failed`. If `condition` still holds, the put would have undone a relocation.
    async fn report_refusal(
        &self,
        name: &str,
        key: &str,
        condition: Condition,
        error: anyhow::Error,
    ) -> Result<()> {
        if let Condition::IfRevision { revision, .. } = condition
            && self.fetch_record(name, key).await?.is_some_and(|record| record.revision == revision)
        {
            print_notice(format_args!(
                "Cannot restore {key:?} in bucket {name}: a relocation has released some of its bytes"
            ));
            self.job.add_count(|counts| &mut counts.refused_count);
        } else {
            print_notice(format_args!("Left {key:?} in bucket {name}: {error}"));
            self.job.add_count(|counts| &mut counts.conflict_count);
        }
        Ok(())
    }

    async fn undo_key(&self, bucket: &RestoredBucket, key: String, mut history: KeyHistory) -> Result<()> {
        let (job, name) = (self.job, &bucket.name);
        let RestoreArguments {
            changed_after,
            changed_before,
            delete_newer,
            delete_revived,
            dry_run,
            assume_bytes_exist,
            ..
        } = *job.arguments;
        let Plan { hold_id, started_at, .. } = job.reader.interval.generations[0].plan;
        if !self.has_feed {
            history.set_current_record(Box::pin(self.fetch_record(name, &key)).await?, started_at);
        }
        let (condition, mutation) = match history.plan_undo(&UndoOptions {
            changed_after,
            changed_before,
            deletes_newer: delete_newer,
            deletes_revived: delete_revived,
        }) {
            Undo::Put(condition, content) if assume_bytes_exist => (condition, Mutation::Put(content)),
            Undo::Put(condition, content) => {
                (condition, Mutation::Restore { hold_id, content: Box::new(content) })
            }
            Undo::Delete(condition) => (condition, Mutation::Delete),
            Undo::Revived => {
                print_notice(format_args!(
                    "Left {key:?} in bucket {name}: it did not exist at --as-of, and its record is older"
                ));
                job.add_count(|counts| &mut counts.revived_count);
                return Ok(());
            }
            undo => {
                job.add_count(match undo {
                    Undo::Unselected => |counts| &mut counts.unselected_count,
                    Undo::Newer => |counts| &mut counts.newer_count,
                    _ => |counts| &mut counts.unchanged_count,
                });
                return Ok(());
            }
        };
        let is_delete = mutation == Mutation::Delete;
        if !dry_run {
            let target = WriteTarget { condition, ..WriteTarget::new(name, &key) };
            // A newer bucket can have been deleted since the feed was read.
            let Some(&creation_token) = self.creation_tokens.get(&name[..]) else { return Ok(()) };
            match job.write_key(creation_token, target, mutation).await {
                Err(error) if get_error_code(&error) == Some(ErrorCode::PreconditionFailed) => {
                    return Box::pin(self.report_refusal(name, &key, condition, error)).await;
                }
                result => result?,
            };
        }
        job.add_count(if is_delete {
            |counts| &mut counts.deleted_count
        } else {
            |counts| &mut counts.restored_count
        });
        Ok(())
    }
}
