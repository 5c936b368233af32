//! The settings of a bucket that can change after its creation.
//!
//! An update takes three idempotent steps, which any number of clients may run concurrently:
//!
//! 1. [`crate::ControlRequest::BeginBucketUpdate`] stores the new settings in the catalog as pending.
//! 2. Every shard of the bucket merges them into its [`crate::BucketDescriptor`], and follows them from then on.
//! 3. [`crate::ControlRequest::FinishBucketUpdate`] publishes them. Whoever reads them can rely on every shard.

use serde::{Deserialize, Serialize};

use crate::{CONTROLLER_COUNTS_PER_ERA, Error};

/// Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BucketSettings {
    /// The catalog version at which their update began; 0 for the settings of the bucket's creation.
    pub generation: u64,
    /// Whether puts and deletes keep the previous versions of a key.
    pub versioning: bool,
}

/// What the catalog holds of the updates of one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct UpdateState {
    /// The result of the latest finished update. [`crate::CatalogEntry::get_settings`] also covers a bucket without one.
    pub published: BucketSettings,
    /// The result of the unfinished update, which some shards may follow already.
    pub pending: Option<BucketSettings>,
}

/// The settings to change. `None` keeps a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BucketUpdate {
    /// Can be turned on, and not off.
    pub versioning: Option<bool>,
}

impl BucketSettings {
    /// Returns the era of the controller that assigned `generation`.
    pub fn get_era(&self) -> u64 {
        self.generation / CONTROLLER_COUNTS_PER_ERA
    }

    /// Returns the settings after `update`, with the same `generation`.
    pub fn apply_update(&self, update: &BucketUpdate) -> Result<BucketSettings, Error> {
        let BucketUpdate { versioning } = *update;
        if self.versioning && versioning == Some(false) {
            return Err(Error::invalid_argument(
                "versioning is false, and the bucket has versioning; it can be turned on, but not off",
            ));
        }
        Ok(BucketSettings { generation: self.generation, versioning: versioning.unwrap_or(self.versioning) })
    }

    /// Keeps the higher `generation`. Versioning stays on even if that lacks it, as one from a recovered controller can:
    /// a key with a history must never get an unversioned write.
    pub fn merge_settings(&mut self, other: &BucketSettings) {
        let versioning = self.versioning || other.versioning;
        if other.generation > self.generation {
            self.clone_from(other);
        }
        self.versioning = versioning;
    }

    /// Compares everything but `generation`.
    pub fn has_same_values(&self, other: &BucketSettings) -> bool {
        *self == BucketSettings { generation: self.generation, ..other.clone() }
    }
}
