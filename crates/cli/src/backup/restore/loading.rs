//! A restore into another cluster than the source. It imports every version, so it keeps their numbers and times.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{
    KeyHistory, KeyJoin, KeySelection, RestoredBucket, ScannedVersion, decode_version, resolve_buckets,
};
use zonemeta_protocol::{
    BucketId, BucketInfo, BucketUpdate, Condition, CreateGarbageHold, Error, ErrorCode, HoldKind, HoldState,
    MAX_HOLD_DURATION_S, Mutation, Operation, Output, Timestamp, WriteTarget,
};

use super::keys::{CONCURRENT_WRITE_COUNT, PassKind};
use super::{RestoreArguments, RestoreJob};
use crate::backup::floors::ImportFloors;
use crate::backup::location::Identity;
use crate::backup::outcomes::RequestExpiry;
use crate::backup::retirement::record_source;
use crate::backup::{get_error_code, repeat_request};
use crate::output::print_notice;
use crate::session::Session;

/// Of the holds that `admin holds retire-source` releases.
pub const RESTORE_HOLD_PREFIX: &str = "restore-";
const CONCURRENT_BUCKET_COUNT: usize = 32;

/// By the ID in the source. Empty in a dry run.
pub(super) type TargetBuckets = HashMap<BucketId, TargetBucket>;

pub(super) struct TargetBucket {
    info: BucketInfo,
    is_versioned: Cell<bool>,
}

/// A repetition of the restore must not undo a client's delete.
fn build_target(bucket: &RestoredBucket, key: String) -> WriteTarget {
    WriteTarget { condition: Condition::IfNotDeleted, ..WriteTarget::new(&bucket.name, key) }
}

pub(super) fn build_floors(
    session: &Session,
    arguments: &RestoreArguments,
    identity: &Identity,
) -> Result<ImportFloors> {
    let mut floors = ImportFloors::new(session, &arguments.source)?;
    floors.record_header(Some(&identity.source)).map(|()| floors)
}

impl RestoreJob<'_> {
    pub(super) async fn load_cluster(&self) -> Result<()> {
        let arguments = self.arguments;
        if arguments.changed_after.or(arguments.changed_before).is_some()
            || arguments.delete_newer
            || arguments.delete_revived
        {
            let message = format!(
                "--changed-after, --changed-before, --delete-newer and --delete-revived require the backup's source, cluster {}",
                self.identity.source.cluster_id
            );
            return Err(Error::invalid_argument(message).into());
        }
        let mut buckets =
            resolve_buckets(&self.reader.bucket_records, &self.reader.change_times, self.get_restored_time());
        buckets.retain(|_, bucket| bucket.is_restored && self.is_bucket_selected(&bucket.name));
        self.describe_missing_bucket().filter(|_| buckets.is_empty()).map_or(Ok(()), Err)?;
        self.exclude_retired_buckets(&mut buckets).await?;
        let iter_buckets = || stream::iter(buckets.values()).map(anyhow::Ok);
        let check_name = async |bucket: &RestoredBucket| {
            Ok(self.check_name(bucket, &self.fetch_entry(&bucket.name).await?).map(drop)?)
        };
        iter_buckets().try_for_each_concurrent(CONCURRENT_BUCKET_COUNT, check_name).await?;
        let mut targets = HashMap::new();
        if !arguments.dry_run && !buckets.is_empty() {
            let version_floor = self.prepare_floor().await?;
            let create_target = async |bucket: &RestoredBucket| {
                let info = self.create_bucket(bucket, version_floor).await?;
                anyhow::Ok((
                    bucket.info.layout.bucket_id,
                    TargetBucket { info, is_versioned: bucket.settings.versioning.into() },
                ))
            };
            targets = iter_buckets()
                .map_ok(create_target)
                .try_buffer_unordered(CONCURRENT_BUCKET_COUNT)
                .try_collect()
                .await?;
            let source = self.identity.source.apply_arguments(&arguments.source)?;
            repeat_request(self.timeout, async || record_source(self.session, &source).await).await?;
            self.hold_garbage().await?;
        }

        let selection = KeySelection::new(buckets.values(), &arguments.prefix);
        let visit = async |bucket: &RestoredBucket, key, history| {
            self.import_versions(&targets, bucket, key, history).await
        };
        let partitions = self.reader.get_scanned_partitions();
        let loads = stream::iter(arguments.processes.list_spread_indexes(partitions.len())).map(|index| {
            self.visit_keys(&partitions[index..=index], selection.clone(), PassKind::Load(&targets), &visit)
        });
        loads.buffer_unordered(arguments.processes.concurrency).try_collect::<()>().await?;
        if !arguments.dry_run {
            iter_buckets()
                .try_for_each_concurrent(CONCURRENT_BUCKET_COUNT, |bucket| {
                    self.restore_settings(bucket, true)
                })
                .await?;
            self.expire_later_requests(&targets).await?;
            print_notice("This cluster lists no garbage until you run `zonemeta admin holds retire-source`.");
        }
        Ok(())
    }

    /// The creation of a bucket has expired only the request IDs up to that time.
    async fn expire_later_requests(&self, targets: &TargetBuckets) -> Result<()> {
        let time = self.reader.interval.find_latest_request_time();
        let buckets = Vec::from_iter(targets.values().filter(|target| target.info.created_at <= time));
        if !buckets.is_empty()
            && let Some(expiry) =
                RequestExpiry::fetch_after(self.client, self.timeout, time, Some(Timestamp(time.0 + 1)))
                    .await?
        {
            let expire_requests =
                |target: &TargetBucket| expiry.expire_requests(self.client, self.timeout, target.info.layout);
            stream::iter(buckets)
                .map(Ok)
                .try_for_each_concurrent(CONCURRENT_BUCKET_COUNT, expire_requests)
                .await?;
        }
        Ok(())
    }

    /// Moves the cluster to an epoch after the source's, and returns the `version_floor` of the buckets.
    async fn prepare_floor(&self) -> Result<u64> {
        let mut floors = build_floors(self.session, self.arguments, self.identity)?;
        repeat_request(self.timeout, async || {
            floors.prepare_floor(self.reader.interval.compute_version_floor()).await
        })
        .await
    }

    /// Removes the buckets that an earlier restore of this backup has filled, if `retire-source` has followed it. The source's
    /// inventory may lack that record.
    async fn exclude_retired_buckets(&self, buckets: &mut BTreeMap<BucketId, RestoredBucket>) -> Result<()> {
        if self.arguments.assume_bytes_exist {
            return Ok(());
        }
        let mut holds =
            repeat_request(self.timeout, async || self.client.list_garbage_holds().await).await?.holds;
        let prefix = format!("{RESTORE_HOLD_PREFIX}{}:", self.identity.backup_id);
        holds.retain(|hold| hold.state == HoldState::Released && hold.name.starts_with(&prefix));
        let is_retired =
            |name| holds.iter().any(|hold| hold.buckets.is_empty() || hold.buckets.contains(name));
        let retired = Vec::from_iter(
            buckets.iter().filter(|(_, bucket)| is_retired(&bucket.name)).map(|(&bucket_id, _)| bucket_id),
        );
        for RestoredBucket { name, .. } in retired.iter().filter_map(|bucket_id| buckets.remove(bucket_id)) {
            print_notice(format_args!(
                "Not restoring bucket {name}: this cluster has listed its garbage since `admin holds retire-source`. If no \
                 collector has deleted bytes that the backup names, pass --assume-bytes-exist"
            ));
            self.add_count(|counts| &mut counts.refused_bucket_count);
        }
        Ok(())
    }

    async fn hold_garbage(&self) -> Result<()> {
        let buckets = Vec::from_iter(self.arguments.bucket.clone());
        let name = format!(
            "{RESTORE_HOLD_PREFIX}{}:{}",
            self.identity.backup_id,
            buckets.first().map_or("all", |name| name)
        );
        let request = CreateGarbageHold {
            name,
            duration_s: MAX_HOLD_DURATION_S,
            buckets,
            kind: HoldKind::Restore,
            min_hold_id: None,
        };
        repeat_request(self.timeout, async || self.client.create_garbage_hold(request.clone()).await)
            .await
            .map(drop)
    }

    async fn import_versions(
        &self,
        targets: &TargetBuckets,
        bucket: &RestoredBucket,
        key: String,
        history: KeyHistory,
    ) -> Result<()> {
        let Some(target) = targets.get(&bucket.info.layout.bucket_id) else {
            history.restored.values().for_each(|_| self.add_count(|counts| &mut counts.restored_count));
            return Ok(());
        };
        // The clocks that dated the bucket's settings can differ from those of its shards.
        if !target.is_versioned.get() && history.needs_versioning() {
            let update = BucketUpdate { versioning: Some(true), ..BucketUpdate::default() };
            Box::pin(self.update_bucket(&bucket.name, update)).await?;
            target.is_versioned.set(true);
        }
        // A key commits one version per round trip, so concurrent imports would only queue.
        for version in history.restored.into_values() {
            let (write_target, mutation) =
                (build_target(bucket, key.clone()), Mutation::Import(version.into_import().into()));
            self.count_import(self.write_key(target.info.creation_token, write_target, mutation).await)?;
        }
        Ok(())
    }

    /// Imports the keys that have one version and no change, and returns the other `versions`. Most keys take this path. It
    /// keeps only the packed record of each running import, because decoded copies of thousands exceed the CPU's caches.
    pub(super) async fn import_unchanged_keys(
        &self,
        targets: &TargetBuckets,
        join: &KeyJoin<'_>,
        versions: impl Iterator<Item = Result<ScannedVersion, Error>>,
    ) -> Result<Vec<ScannedVersion>> {
        let build_operation = |version: &ScannedVersion| -> Result<Option<Operation>, Error> {
            let Some((bucket, key)) = join.find_unchanged_key(version)? else { return Ok(None) };
            let Some(target) = targets.get(&bucket.info.layout.bucket_id) else { return Ok(None) };
            let version = decode_version(&version.record)?;
            Ok((!version.is_delete_marker).then(|| Operation::WriteToBucket {
                creation_token: target.info.creation_token,
                target: build_target(bucket, key),
                mutation: Box::new(Mutation::Import(version.into_import().into())),
            }))
        };
        let (mut versions, mut remaining) = (versions.peekable(), Vec::<ScannedVersion>::new());
        let (mut imports, mut retries) = (VecDeque::with_capacity(CONCURRENT_WRITE_COUNT), Vec::new());
        let mut is_first = true;
        while versions.peek().is_some() || !imports.is_empty() {
            while imports.len() < CONCURRENT_WRITE_COUNT
                && retries.is_empty()
                && let Some(version) = versions.next().transpose()?
            {
                // The first and the last key can have further versions in other files.
                let is_only_version = !std::mem::take(&mut is_first)
                    && remaining.last().is_none_or(|previous| previous.position != version.position)
                    && matches!(versions.peek(), Some(Ok(next)) if next.position != version.position);
                match is_only_version.then(|| build_operation(&version)).transpose()?.flatten() {
                    Some(operation) => imports
                        .push_back((version, self.client.start_operation(operation, self.get_options()))),
                    None => remaining.push(version),
                }
            }
            if let Some((version, import)) = imports.pop_front() {
                match import.await {
                    Ok(output) => self.count_import(Ok(output))?,
                    Err(error) => retries.extend(
                        build_operation(&version)?.map(|operation| self.repeat_write(operation, error)),
                    ),
                }
            }
            if imports.is_empty() {
                join_all(retries.drain(..))
                    .await
                    .into_iter()
                    .try_for_each(|result| self.count_import(result))?;
            }
        }
        Ok(remaining)
    }

    fn count_import(&self, result: Result<Output>) -> Result<()> {
        match result {
            Ok(Output::Imported(imported)) if imported.is_imported => {
                self.add_count(|counts| &mut counts.restored_count)
            }
            Ok(_) => self.add_count(|counts| &mut counts.unchanged_count),
            Err(error) if get_error_code(&error) == Some(ErrorCode::PreconditionFailed) => {
                print_notice(format_args!("Left a version: {error}"));
                self.add_count(|counts| &mut counts.refused_count)
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
