//! The bucket catalog and the requests that the controller serves.
//!
//! Deleting a bucket takes five idempotent steps, which any number of clients may run concurrently:
//!
//! 1. [`ControlRequest::BeginDeletion`] starts an attempt, or returns the unfinished one.
//! 2. Every shard of the bucket is set to [`BucketState::Fenced`] and reports whether it holds an object,
//!    and its version counter.
//! 3. [`ControlRequest::DecideDeletion`] commits or aborts the attempt. The first decision wins.
//! 4. Every shard is set to [`BucketState::Deleted`] or back to [`BucketState::Open`].
//! 5. [`ControlRequest::FinishDeletion`] ends the attempt. The bucket exists until this step.

use serde::{Deserialize, Serialize};

use crate::{
    BucketId, BucketLayout, BucketSettings, BucketSignature, BucketState, BucketStatus, BucketUpdate,
    DescriptorReport, LifecycleRules, PlacementRequest, PlacementResponse, Quota, RequestFences, Timestamp,
    UpdateState, UsedTimes, Uuid, codec,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionPhase {
    Fencing,
    Committing,
    Aborting,
}

/// The properties of a new bucket, besides its stripe count. Those of a [`BucketUpdate`] can change later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketOptions {
    /// Whether puts and deletes keep the previous versions of a key.
    pub versioning: bool,
    /// Every version that the bucket assigns is above this. For restoring a backup.
    pub version_floor: u64,
    /// See [`BucketLayout::stripe_depth`].
    pub stripe_depth: u8,
    /// See [`BucketUpdate::change_retention_s`].
    #[serde(default, with = "codec::tagged_only")]
    pub change_retention_s: u64,
    #[serde(default, with = "codec::tagged_only")]
    pub lifecycle_rules: LifecycleRules,
    #[serde(default, with = "codec::tagged_only")]
    pub quota: Quota,
    /// Expires the request IDs from before the creation, because the source of a restore or an import may have committed them.
    #[serde(default, with = "codec::tagged_only", skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
}

impl BucketOptions {
    /// Returns the settings that no write carries, so that the shards must store them before the first one.
    pub fn get_initial_update(&self) -> Option<BucketUpdate> {
        let update = BucketUpdate {
            versioning: None,
            change_retention_s: Some(self.change_retention_s).filter(|&retention_s| retention_s > 0),
            lifecycle_rules: Some(self.lifecycle_rules.clone()).filter(|rules| !rules.0.is_empty()),
            quota: Some(self.quota).filter(|quota| *quota != Quota::default()),
            quota_limit: None,
        };
        (update != BucketUpdate::default()).then_some(update)
    }
}

/// One bucket, from its creation to its deletion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketInfo {
    pub layout: BucketLayout,
    pub created_at: Timestamp,
    /// The random token of the request that created the bucket. It makes creation idempotent.
    pub creation_token: u64,
    /// The number of the latest deletion attempt, from 1; 0 if there was none. The bits above [`crate::ERA_SHIFT`]
    /// are the controller's era.
    pub deletion_attempt: u64,
    /// Set while that attempt is unfinished.
    pub deletion_phase: Option<DeletionPhase>,
    /// Every version that the bucket assigns is above this. No earlier bucket of the name has a higher version,
    /// whichever shards it used.
    pub version_base: u64,
    /// Once its deletion is committing, no version of the bucket exceeds `version_base` by more than this; 0 before.
    pub max_version_counter: u64,
    /// The published [`BucketSettings::versioning`].
    pub is_versioned: bool,
}

impl BucketInfo {
    /// Returns a bucket whose deletion was never attempted, with a `version_base` of 0.
    pub fn new(layout: BucketLayout, created_at: Timestamp, creation_token: u64) -> BucketInfo {
        BucketInfo {
            layout,
            created_at,
            creation_token,
            deletion_attempt: 0,
            deletion_phase: None,
            version_base: 0,
            max_version_counter: 0,
            is_versioned: false,
        }
    }

    /// Returns the status that the latest deletion attempt sets in the shards of a current bucket.
    pub fn get_status(&self) -> BucketStatus {
        let state = match self.deletion_phase {
            Some(DeletionPhase::Fencing) => BucketState::Fenced,
            Some(DeletionPhase::Committing) => BucketState::Deleted,
            Some(DeletionPhase::Aborting) | None => BucketState::Open,
        };
        BucketStatus { attempt: self.deletion_attempt, state }
    }

    /// Requires that the bucket is deleted.
    pub fn get_max_version(&self) -> u64 {
        self.version_base + self.max_version_counter
    }
}

/// Everything that the catalog holds under one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub name: String,
    /// The catalog version of the entry's last change; 0 for a name without an entry.
    pub version: u64,
    pub current: Option<BucketInfo>,
    /// Deleted buckets of this name whose shards may still hold outcomes or garbage, oldest first. A write with a
    /// caller's request ID and an outcome lookup go to each in turn, then to `current`, until the answer is
    /// not [`crate::Rejection::BucketDeleted`].
    pub deleted: Vec<BucketInfo>,
    pub purged: PurgedBuckets,
    /// The times that the shards of the purged buckets had used, if they are known. Clocks that were ahead leave
    /// a `purged.horizon_ms` in the future, and these keep the current request IDs valid.
    pub purged_times: Option<UsedTimes>,
    /// No write with one of these IDs may be sent to `current`. They change only when a bucket is created.
    pub fences: RequestFences,
    /// Of `current`.
    pub signature: BucketSignature,
    /// Of `current`.
    #[serde(default, with = "codec::tagged_only")]
    pub updates: UpdateState,
}

impl CatalogEntry {
    /// Returns the settings that every shard of `current` follows, unless it follows later ones.
    pub fn get_settings(&self) -> BucketSettings {
        let versioning = self.current.as_ref().is_some_and(|bucket| bucket.is_versioned);
        BucketSettings { versioning, ..self.updates.published.clone() }
    }

    /// Returns the IDs of the deleted buckets and of the current one, in ascending order.
    pub fn iter_bucket_ids(&self) -> impl Iterator<Item = BucketId> {
        self.deleted.iter().chain(&self.current).map(|bucket| bucket.layout.bucket_id)
    }

    /// Returns the memory of `deleted`, `fences` and the lifecycle rules.
    pub fn estimate_history_bytes(&self) -> usize {
        let settings = self.updates.pending.iter().chain([&self.updates.published]);
        size_of_val(&self.deleted[..])
            + self.fences.get_uuid_count() * size_of::<Uuid>()
            + settings.map(BucketSettings::estimate_rule_bytes).sum::<usize>()
    }

    /// Returns the era of the controller that last changed the entry.
    pub fn get_era(&self) -> u64 {
        self.version / crate::CONTROLLER_COUNTS_PER_ERA
    }

    /// Whether a purged bucket may have executed a request ID of `time_ms`.
    pub fn is_purged_time(&self, time_ms: u64) -> bool {
        time_ms < self.purged.horizon_ms && self.purged_times.is_none_or(|times| times.contains_time(time_ms))
    }

    /// Returns a version that no deleted bucket of the name has exceeded.
    pub fn get_max_deleted_version(&self) -> u64 {
        self.deleted.last().map_or(0, BucketInfo::get_max_version).max(self.purged.max_version)
    }
}

/// What remains of a name's deleted buckets once they have no outcomes and no garbage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgedBuckets {
    /// None of them has a higher version.
    pub max_version: u64,
    /// A used request ID below this time is expired for the name, even in a shard whose time is behind. Otherwise
    /// the retry of a write to a purged bucket could commit again in a later one.
    pub horizon_ms: u64,
}

/// Served by the controller's leader, linearizably.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Returns `Entry`.
    GetBucket { name: String },
    /// Returns `Entry`, which holds a bucket with `creation_token` if and only if this request created one.
    CreateBucket { name: String, stripe_count: u16, creation_token: u64, options: BucketOptions },
    /// Returns `Entries`: up to 1,000 existing buckets after `start_after`, by name. Empty at the end.
    ListBuckets { start_after: String },
    /// Returns `Entries`: up to 1,000 entries with a version above `after_version`, by version.
    ListChanges { after_version: u64 },
    /// Returns `Entry`. Has no effect unless `last_attempt` is the latest attempt of `bucket_id` and is
    /// finished, so a delayed duplicate starts no second attempt.
    BeginDeletion { name: String, bucket_id: BucketId, last_attempt: u64 },
    /// Returns `Entry`. Has no effect unless `attempt` of `bucket_id` is fencing. `max_version_counter` is
    /// the highest counter that the fenced shards reported.
    DecideDeletion {
        name: String,
        bucket_id: BucketId,
        attempt: u64,
        is_empty: bool,
        max_version_counter: u64,
    },
    /// Returns `Entry`. Has no effect unless `attempt` of `bucket_id` is decided.
    FinishDeletion { name: String, bucket_id: BucketId, attempt: u64 },
    /// Returns `Entry`. Removes a deleted bucket whose shards have reported no rows. `horizon_ms` and `used_end_ms`
    /// are the maxima of their reports, and `used_times` is their union.
    PurgeBucket {
        name: String,
        bucket_id: BucketId,
        horizon_ms: u64,
        used_end_ms: u64,
        used_times: Box<UsedTimes>,
    },
    /// Returns `Placement`.
    Placement(Box<PlacementRequest>),
    /// Returns `Entry`. If that has `entry_version` and no current bucket, every later bucket of the name has
    /// `uuid` among its fences.
    FenceRequest { name: String, entry_version: u64, uuid: Uuid },
    /// Returns `Done`. `catalog_era` is that of the shard's committed [`crate::Reconciliation`], or `None` to
    /// ask for one.
    ReportReconciliation {
        descriptor: Box<crate::ShardDescriptor>,
        catalog_era: Option<u64>,
        #[serde(default, with = "codec::tagged_only")]
        report: DescriptorReport,
    },
    /// Returns `Done`. The node's voters of `shard_ids` have damaged rows that another voter may have. A worker repeats
    /// it every second until they are repaired.
    ReportDamage { node_id: crate::NodeId, shard_ids: Vec<crate::ShardId> },
    /// Returns `Done`. The node has memory for `max_name_count` bucket names. It repeats this with each measurement
    /// while its catalog has half as many.
    ReportCatalogLimit { node_id: crate::NodeId, max_name_count: u64 },
    /// Reserves an index of the positional encoding.
    Retired,
    /// Returns `Epoch`.
    Epoch(crate::EpochRequest),
    /// Returns `Entry`. Has no effect unless `last_generation` is that of the latest update of `bucket_id` and that is
    /// finished, so a delayed duplicate undoes no later update.
    BeginBucketUpdate { name: String, bucket_id: BucketId, last_generation: u64, update: BucketUpdate },
    /// Returns `Entry`. Has no effect unless `settings` are pending for `bucket_id`.
    FinishBucketUpdate { name: String, bucket_id: BucketId, settings: BucketSettings },
    /// Returns `Hold`.
    Hold(Box<crate::HoldRequest>),
    /// Returns `Done`. `version` is that of the shard's committed [`crate::RetentionPolicy`], or `None` if it has had
    /// none since its recovery.
    ReportRetention { descriptor: Box<crate::ShardDescriptor>, version: Option<u64> },
    /// Returns `Changes`.
    SyncCatalog(crate::CatalogSync),
    /// Returns `Credential`.
    Credential(Box<crate::CredentialRequest>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlResponse {
    Entry(CatalogEntry),
    Entries(Vec<CatalogEntry>),
    Placement(PlacementResponse),
    Done,
    /// `None` below cluster version 7, and if the versions from before it leave no epoch.
    Epoch(Option<crate::EpochStatus>),
    Hold(crate::HoldResponse),
    Changes(crate::CatalogChanges),
    /// Of current and deleted buckets. An unknown ID is omitted.
    Names(Vec<(BucketId, String)>),
    Credential(crate::CredentialResponse),
}
