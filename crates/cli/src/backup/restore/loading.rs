//! A restore into another cluster than the source. It imports every version, so it keeps their numbers and times.

use std::cell::Cell;
use std::collections::HashMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{KeyHistory, KeySelection, RestoredBucket, Version, resolve_buckets};
use zonemeta_protocol::{
    BucketId, BucketUpdate, CreateGarbageHold, Error, HoldKind, ImportedVersion, MAX_HOLD_DURATION_S,
    Mutation, Output, WriteTarget,
};

use super::keys::ClusterInput;
use super::{RestoreArguments, RestoreJob};
use crate::backup::floors::ImportFloors;
use crate::backup::location::Identity;
use crate::backup::repeat_request;
use crate::output::print_notice;
use crate::session::Session;

/// Of the holds that `admin holds retire-source` releases.
pub const RESTORE_HOLD_PREFIX: &str = "restore-";
const CONCURRENT_BUCKET_COUNT: usize = 32;

struct TargetBucket {
    creation_token: u64,
    is_versioned: Cell<bool>,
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
        let mut buckets = resolve_buckets(&self.reader.bucket_records, self.as_of);
        buckets.retain(|_, bucket| bucket.is_restored && self.is_bucket_selected(&bucket.name));
        self.describe_missing_bucket().filter(|_| buckets.is_empty()).map_or(Ok(()), Err)?;
        let iter_buckets = || stream::iter(buckets.values()).map(anyhow::Ok);
        let check_name = async |bucket: &RestoredBucket| {
            Ok(self.check_name(bucket, &self.fetch_entry(&bucket.name).await?).map(drop)?)
        };
        iter_buckets().try_for_each_concurrent(CONCURRENT_BUCKET_COUNT, check_name).await?;
        let mut targets = HashMap::new();
        if !arguments.dry_run && !buckets.is_empty() {
            let version_floor = self.prepare_floor().await?;
            let create_target = async |bucket: &RestoredBucket| {
                let creation_token = self.create_bucket(bucket, version_floor).await?;
                anyhow::Ok((
                    bucket.info.layout.bucket_id,
                    TargetBucket { creation_token, is_versioned: bucket.settings.versioning.into() },
                ))
            };
            targets = iter_buckets()
                .map_ok(create_target)
                .try_buffer_unordered(CONCURRENT_BUCKET_COUNT)
                .try_collect()
                .await?;
            self.hold_garbage().await?;
        }

        let selection = KeySelection::new(buckets.values(), &arguments.prefix);
        let visit = async |bucket: &RestoredBucket, key, history| {
            self.import_versions(&targets, bucket, key, history).await
        };
        let partitions = self.reader.get_scanned_partitions().chunks(1).enumerate();
        let partitions = partitions.filter(|(index, _)| arguments.processes.owns_index(*index));
        let loads = stream::iter(partitions)
            .map(|(_, partition)| self.visit_keys(partition, selection.clone(), ClusterInput::None, &visit));
        loads.buffer_unordered(arguments.processes.concurrency).try_collect::<()>().await?;
        if !arguments.dry_run {
            iter_buckets()
                .try_for_each_concurrent(CONCURRENT_BUCKET_COUNT, |bucket| self.restore_settings(bucket))
                .await?;
            print_notice("This cluster lists no garbage until you run `zonemeta admin holds retire-source`.");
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

    async fn hold_garbage(&self) -> Result<()> {
        let buckets = Vec::from_iter(self.arguments.bucket.clone());
        let name = format!(
            "{RESTORE_HOLD_PREFIX}{}:{}",
            self.identity.backup_id,
            buckets.first().map_or("all", |name| name)
        );
        let request =
            CreateGarbageHold { name, duration_s: MAX_HOLD_DURATION_S, buckets, kind: HoldKind::Restore };
        repeat_request(self.timeout, async || self.client.create_garbage_hold(request.clone()).await)
            .await
            .map(drop)
    }

    async fn import_versions(
        &self,
        targets: &HashMap<BucketId, TargetBucket>,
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
        for Version { record, is_delete_marker } in history.restored.into_values() {
            let mutation = Mutation::Import(Box::new(ImportedVersion {
                record,
                is_delete_marker,
                restore_deleted: true,
            }));
            match self
                .write_key(target.creation_token, WriteTarget::new(&bucket.name, &key), mutation)
                .await?
            {
                Output::Imported(imported) if imported.is_imported => {
                    self.add_count(|counts| &mut counts.restored_count)
                }
                _ => self.add_count(|counts| &mut counts.unchanged_count),
            }
        }
        Ok(())
    }
}
