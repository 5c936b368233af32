//! The settings of a bucket that can change after its creation.
//!
//! An update takes three idempotent steps, which any number of clients may run concurrently:
//!
//! 1. [`crate::ControlRequest::BeginBucketUpdate`] stores the new settings in the catalog as pending.
//! 2. Every shard of the bucket merges them into its [`crate::BucketDescriptor`], and follows them from then on.
//! 3. [`crate::ControlRequest::FinishBucketUpdate`] publishes them. Whoever reads them can rely on every shard.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_CHANGE_RETENTION_S, validate_integer, validate_range};
use crate::{CONTROLLER_COUNTS_PER_ERA, Error, LifecycleRule, LifecycleRules, SharedRules};

/// Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct BucketSettings {
    /// The catalog version at which their update began; 0 for the settings of the bucket's creation.
    pub generation: u64,
    /// Whether puts and deletes keep the previous versions of a key.
    pub versioning: bool,
    /// `None` while the change feed is off.
    pub feed: Option<FeedSettings>,
    /// Whether the update is part of the bucket's creation. No shard accepts a write before it has these settings.
    pub is_initial: bool,
    pub lifecycle_rules: SharedRules,
    /// [`crate::BucketInfo::version_base`] once the bucket has had a rule, because no client signs an expiry.
    pub version_base: u64,
    /// `None` without a limit.
    pub quota: Option<Quota>,
}

/// Limits on a bucket's usage. `None` is no limit. Requires the tagged encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Quota {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_objects: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bytes: Option<u64>,
}

crate::codec::require_json_object!(Quota, Serialize);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct FeedSettings {
    /// The bucket's name. Each change stores it, because changes can outlive the catalog's entry.
    pub bucket: String,
    pub retention_s: u64,
}

/// What the catalog holds of the updates of one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct UpdateState {
    /// The result of the latest finished update. [`crate::CatalogEntry::get_settings`] also covers a bucket without one.
    pub published: BucketSettings,
    /// The result of the unfinished update, which some shards may follow already.
    pub pending: Option<BucketSettings>,
    /// Whether a finished update has turned versioning on.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_versioning_added: bool,
}

/// The settings to change. `None` keeps a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BucketUpdate {
    /// Can be turned on, and not off.
    pub versioning: Option<bool>,
    /// How long the change feed keeps each change. 0 turns it off.
    pub change_retention_s: Option<u64>,
    /// Replaces all rules.
    pub lifecycle_rules: Option<LifecycleRules>,
    /// Replaces both limits. One without a limit removes the quota.
    pub quota: Option<Quota>,
    /// Replaces one limit after `quota`, and keeps the other. A proxy of 0.4.0 refuses it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quota_limit: Option<QuotaLimit>,
}

/// One limit of a [`Quota`]. `None` removes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaLimit {
    MaxObjects(Option<u64>),
    MaxBytes(Option<u64>),
}

impl BucketUpdate {
    /// Returns the quota that replaces `current`, if the update changes any limit.
    pub fn compute_quota(&self, current: Option<Quota>) -> Option<Quota> {
        let quota = self.quota.or(current).unwrap_or_default();
        match self.quota_limit {
            None => self.quota,
            Some(QuotaLimit::MaxObjects(max_objects)) => Some(Quota { max_objects, ..quota }),
            Some(QuotaLimit::MaxBytes(max_bytes)) => Some(Quota { max_bytes, ..quota }),
        }
    }

    pub fn validate(&self) -> Result<(), Error> {
        validate_range(
            "change_retention_s",
            self.change_retention_s.unwrap_or(0),
            0,
            MAX_CHANGE_RETENTION_S,
        )?;
        let Quota { max_objects, max_bytes } = self.compute_quota(None).unwrap_or_default();
        validate_integer("quota.max_objects", max_objects.unwrap_or(0))?;
        validate_integer("quota.max_bytes", max_bytes.unwrap_or(0))?;
        self.lifecycle_rules.as_ref().map_or(Ok(()), |rules| LifecycleRule::validate_rules(&rules.0))
    }
}

impl BucketSettings {
    /// Returns the era of the controller that assigned `generation`.
    pub fn get_era(&self) -> u64 {
        self.generation / CONTROLLER_COUNTS_PER_ERA
    }

    /// Returns the settings of `bucket` after `update`, with the same `generation`.
    pub fn apply_update(&self, bucket: &str, update: &BucketUpdate) -> Result<BucketSettings, Error> {
        update.validate()?;
        let BucketUpdate { versioning, change_retention_s, ref lifecycle_rules, .. } = *update;
        if self.versioning && versioning == Some(false) {
            return Err(Error::invalid_argument(
                "versioning is false, and the bucket has versioning; it can be turned on, but not off",
            ));
        }
        let feed = match change_retention_s {
            None => self.feed.clone(),
            Some(0) => None,
            Some(retention_s) => Some(FeedSettings { bucket: bucket.to_owned(), retention_s }),
        };
        Ok(BucketSettings {
            versioning: versioning.unwrap_or(self.versioning),
            feed,
            lifecycle_rules: lifecycle_rules
                .as_ref()
                .map_or_else(|| self.lifecycle_rules.clone(), |rules| rules.0.clone().into()),
            quota: update.compute_quota(self.quota).or(self.quota).filter(|quota| *quota != Quota::default()),
            ..*self
        })
    }

    /// Returns the size of the part that has no small bound.
    pub fn estimate_rule_bytes(&self) -> usize {
        LifecycleRule::estimate_size_bytes(&self.lifecycle_rules)
    }

    /// For a recovery of the controller, which may have lost the removal of a rule. The `generation` stays, so that a later
    /// update that only a shard has still replaces these settings.
    pub fn pause_rules(&mut self) {
        let rules = self.lifecycle_rules.iter();
        self.lifecycle_rules = rules.map(|rule| LifecycleRule { is_paused: true, ..rule.clone() }).collect();
    }

    /// Keeps the higher `generation`. Versioning stays on even if that lacks it, as one from a recovered controller can:
    /// a key with a history must never get an unversioned write. Within a generation, a rule stays paused.
    pub fn merge_settings(&mut self, other: &BucketSettings) {
        let versioning = self.versioning || other.versioning;
        if other.generation > self.generation {
            self.clone_from(other);
        } else if other.generation == self.generation && other.lifecycle_rules != self.lifecycle_rules {
            let mut rules = self.lifecycle_rules.to_vec();
            let pairs = rules.iter_mut().zip(&other.lifecycle_rules);
            pairs.for_each(|(rule, other_rule)| rule.is_paused |= other_rule.is_paused);
            self.lifecycle_rules = rules.into();
        }
        self.versioning = versioning;
    }
}
