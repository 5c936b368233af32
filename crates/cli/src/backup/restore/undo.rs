//! Undoes the changes of one key in the source cluster, by a conditional write.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use zonemeta_backup::{KeyHistory, RestoredBucket, Undo, UndoOptions};
use zonemeta_protocol::{
    BucketId, BucketInfo, Condition, Error, ErrorCode, LifecycleRule, Mutation, Record, Timestamp,
    WriteFailure, WriteTarget,
};

use super::watermarks::{Watermark, Watermarks};
use super::{Counts, RestoreArguments, RestoreJob};
use crate::backup::{get_error_code, repeat_request};
use crate::output::print_notice;

/// Each attempt after the first follows a relocation of the key.
const MAX_ATTEMPT_COUNT: usize = 16;

pub(super) struct UndoJob<'a> {
    pub job: &'a RestoreJob<'a>,
    pub buckets: &'a BTreeMap<BucketId, RestoredBucket>,
    /// The current bucket of each name.
    pub targets: HashMap<&'a str, BucketInfo>,
    /// The names whose current bucket must receive no put.
    pub foreign_names: HashSet<String>,
    /// By bucket name: the rules that can have run since the restored time.
    pub lifecycle_rules: HashMap<&'a str, Vec<LifecycleRule>>,
    /// Whether the source has every change since the backup. Otherwise each key is compared with a lookup.
    pub has_feed: bool,
    /// The hold that keeps the backup's bytes. `None` with `--assume-bytes-exist`.
    pub hold_id: Option<u64>,
    pub watermarks: &'a Watermarks,
}

/// What follows a write that got `precondition_failed`.
enum Refusal {
    /// The history has the key's new locations.
    Relocated,
    /// The history has the locations of the restored version, which the key still has.
    CopyVersion(u64),
    Final(Undo),
    ReleasedBytes,
}

impl UndoJob<'_> {
    /// `version` defaults to the current one.
    async fn fetch_record(&self, name: &str, key: &str, version: Option<u64>) -> Result<Option<Record>> {
        let client = self.job.client;
        let send_request = async || match version {
            Some(version) => client.get_version(name, key, version).await,
            None => client.get_object(name, key).await,
        };
        match repeat_request(self.job.timeout, send_request).await {
            Err(error)
                if matches!(get_error_code(&error), Some(ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket)) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn build_options(&self, name: &str, key: &str, started_at: Option<Timestamp>) -> UndoOptions {
        let RestoreArguments { changed_after, changed_before, delete_newer, delete_revived, .. } =
            *self.job.arguments;
        let rules = self.lifecycle_rules.get(name).into_iter().flatten();
        let ages = rules
            .filter(|rule| !rule.is_paused && key.starts_with(&rule.prefix))
            .filter_map(|rule| rule.expire_after_s);
        UndoOptions {
            changed_after,
            changed_before,
            started_at,
            expiry_age_ms: ages.min().map(|age_s| age_s.saturating_mul(1000)),
            deletes_newer: delete_newer,
            deletes_revived: delete_revived,
        }
    }

    /// An absent key can have been written and deleted since it was read, and a lookup does not show the cause of a revision.
    fn strengthen_condition(
        &self,
        condition: Condition,
        watermark: Watermark,
        copied_version: u64,
    ) -> Condition {
        let revision = if let Condition::IfRevision { revision, .. } = condition { revision } else { 0 };
        match watermark.last_revision {
            Some(last_revision) if revision == 0 || !self.has_feed => {
                Condition::IfUnchanged { revision, last_revision, copied_version }
            }
            Some(last_revision) if copied_version > 0 => Condition::IfUnchanged {
                revision,
                last_revision: last_revision.max(revision),
                copied_version,
            },
            _ => condition,
        }
    }

    pub async fn undo_key(
        &self,
        bucket: &RestoredBucket,
        key: String,
        mut history: KeyHistory,
    ) -> Result<()> {
        let (job, name) = (self.job, &bucket.name);
        let find_watermark =
            |bucket: &BucketInfo| self.watermarks.find_watermark(&bucket.layout.locate_key(&key));
        let target =
            self.targets.get(&name[..]).map(|target| (target.creation_token, find_watermark(target)));
        let started_at = if self.has_feed {
            history.changed_bucket_id.map(|bucket_id| find_watermark(&self.buckets[&bucket_id].info).time)
        } else {
            // The backup has every change of a bucket since its start, unless that bucket was deleted.
            let logged_since = if bucket.is_revived {
                job.as_of
            } else {
                job.reader.interval.generations[0].plan.started_at
            };
            history.set_current_record(Box::pin(self.fetch_record(name, &key, None)).await?, logged_since);
            target
                .filter(|(_, watermark)| watermark.last_revision.is_none())
                .map(|(_, watermark)| watermark.time)
        };
        let (options, mut copied_version) = (self.build_options(name, &key, started_at), 0);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (condition, mutation) = match (history.plan_undo(&options), self.hold_id) {
                (Undo::Put(..), _) if self.foreign_names.contains(name) => {
                    return self.count_omission(name, &key, &Undo::Unselected);
                }
                (Undo::Put(condition, content), None) => (condition, Mutation::Put(content)),
                (Undo::Put(condition, content), Some(hold_id)) => {
                    (condition, Mutation::Restore { hold_id, content: Box::new(content) })
                }
                (Undo::Delete(condition), _) => (condition, Mutation::Delete),
                (undo, _) => return self.count_omission(name, &key, &undo),
            };
            let select_count: fn(&mut Counts) -> &mut u64 = match mutation {
                Mutation::Delete => |counts| &mut counts.deleted_count,
                _ => |counts| &mut counts.restored_count,
            };
            if !job.arguments.dry_run {
                // Only a newer bucket has no token. It was deleted, so its keys were too.
                let Some((creation_token, watermark)) = target else {
                    return self.count_omission(name, &key, &Undo::Unchanged);
                };
                let condition = self.strengthen_condition(condition, watermark, copied_version);
                match job
                    .write_key(
                        creation_token,
                        WriteTarget { condition, ..WriteTarget::new(name, &key) },
                        mutation,
                    )
                    .await
                {
                    Err(error) if get_error_code(&error) == Some(ErrorCode::PreconditionFailed) => {
                        match Box::pin(self.classify_refusal(
                            name,
                            &key,
                            &mut history,
                            &options,
                            error.downcast()?,
                        ))
                        .await?
                        {
                            Refusal::Relocated => continue,
                            Refusal::CopyVersion(version) if version != copied_version => {
                                copied_version = version;
                                continue;
                            }
                            Refusal::Final(undo) => return self.count_omission(name, &key, &undo),
                            Refusal::CopyVersion(_) | Refusal::ReleasedBytes => break,
                        }
                    }
                    result => result?,
                };
            }
            job.add_count(select_count);
            return Ok(());
        }
        print_notice(format_args!(
            "Cannot restore {key:?} in bucket {name}: a relocation has released some of its bytes"
        ));
        job.add_count(|counts| &mut counts.refused_count);
        Ok(())
    }

    async fn classify_refusal(
        &self,
        name: &str,
        key: &str,
        history: &mut KeyHistory,
        options: &UndoOptions,
        error: Error,
    ) -> Result<Refusal> {
        if error.message == WriteFailure::WrittenSince.build_error(key, 0).message {
            return Ok(Refusal::Final(Undo::Conflict));
        }
        let (record, expected) = (self.fetch_record(name, key, None).await?, history.get_current_record());
        Ok(match record.zip(expected) {
            Some((record, expected))
                if (record.version, record.revision) == (expected.version, expected.revision) =>
            {
                // The condition holds, so the put would have undone a relocation.
                let Some(version) = history.find_restored_version() else { return Err(error.into()) };
                match self
                    .fetch_record(name, key, Some(version))
                    .await?
                    .is_some_and(|stored| history.adopt_stored_version(stored))
                {
                    true => Refusal::CopyVersion(version),
                    false => Refusal::ReleasedBytes,
                }
            }
            Some((record, _)) => match history.adopt_relocation(record) {
                true => Refusal::Relocated,
                false => Refusal::Final(Undo::Conflict),
            },
            None => {
                let expires_at = expected
                    .zip(options.expiry_age_ms)
                    .map(|(record, age_ms)| record.modified_at.0.saturating_add(age_ms));
                let is_expiry_possible = match expires_at {
                    Some(time_ms) if history.find_restored_version().is_some() => {
                        time_ms <= self.job.fetch_time().await?.0
                    }
                    _ => false,
                };
                Refusal::Final(if is_expiry_possible { Undo::PossiblyExpired } else { Undo::Conflict })
            }
        })
    }

    /// Counts a key that gets no write, and names it unless it needs none or an option excludes it.
    fn count_omission(&self, name: &str, key: &str, undo: &Undo) -> Result<()> {
        let (reason, select_count): (_, fn(&mut Counts) -> &mut u64) = match undo {
            Undo::Revived => (Some("it did not exist at --as-of, and its record is older"), |counts| {
                &mut counts.revived_count
            }),
            Undo::Conflict => {
                (Some("it was written during the restore"), |counts| &mut counts.conflict_count)
            }
            Undo::PossiblyExpired => {
                (Some("either a lifecycle rule or a client has deleted it since"), |counts| {
                    &mut counts.expired_count
                })
            }
            Undo::Unselected => (None, |counts| &mut counts.unselected_count),
            Undo::Newer => (None, |counts| &mut counts.newer_count),
            Undo::Unchanged => (None, |counts| &mut counts.unchanged_count),
            Undo::Put(..) | Undo::Delete(_) => {
                anyhow::bail!("undo is {undo:?}; expected one without a write")
            }
        };
        reason.inspect(|reason| print_notice(format_args!("Left {key:?} in bucket {name}: {reason}")));
        self.job.add_count(select_count);
        Ok(())
    }
}
