//! Keeps the versions under a bucket name increasing across deletions, recreations and recoveries.

use zonemeta_protocol::limits::{
    MAX_IMPORTED_COUNTER, MAX_INTEGER, MAX_RESTORED_VERSION_FLOOR, validate_range,
};
use zonemeta_protocol::{BucketInfo, CatalogEntry, EpochStatus, Error, ErrorCode, RecoveryEpoch};

use crate::counters::Counters;

/// What each recovery by 0.3.0 or an earlier release adds to the versions of a name.
const LEGACY_VERSIONS_PER_ERA: u64 = MAX_IMPORTED_COUNTER + MAX_IMPORTED_COUNTER / 2;
const LEGACY_VERSIONS_PER_BUCKET_ID: u64 = 1 << 13;

impl Counters {
    /// Returns the `version_base` of the next bucket of `entry`.
    pub fn compute_version_base(&self, entry: &CatalogEntry, version_floor: u64) -> Result<u64, Error> {
        let version_base = match self.epoch_status {
            Some(status) => self.compute_epoch_base(status, entry, version_floor)?,
            None => self.compute_legacy_base(entry, version_floor)?,
        };
        let parameter = format!("the version_base of bucket {:?}", entry.name);
        validate_range(&parameter, version_base, 0, MAX_INTEGER - 1).map(|()| version_base)
    }

    fn compute_epoch_base(
        &self,
        EpochStatus { epoch, entered_epoch }: EpochStatus,
        entry: &CatalogEntry,
        version_floor: u64,
    ) -> Result<u64, Error> {
        let max_deleted_version = entry.get_max_deleted_version();
        if version_floor > max_deleted_version {
            epoch.validate_floor("version_floor", version_floor)?;
        }
        let version_base = max_deleted_version.max(version_floor);
        // A shard without an epoch adds its counter to the base, and would fall back from that sum when it enters one.
        // After the controller's recovery in an epoch, the reconciliation has moved every shard.
        let may_add_counter = entered_epoch.or(RecoveryEpoch::from_era(self.get_era())).is_none();
        if may_add_counter && (version_base > 0 || self.get_era() > 0) {
            let message = format!("a shard has yet to enter recovery epoch {epoch}");
            return Err(Error::new(ErrorCode::RetryLater, message));
        }
        Ok(version_base)
    }

    /// Returns [`BucketInfo::max_version_counter`]. `reported` is the maximum of the reports of the bucket's shards. A
    /// shard in an epoch reports a version. Any other reports less, but all its versions are below the epoch.
    pub fn compute_max_counter(&self, bucket: &BucketInfo, reported: u64) -> u64 {
        self.find_epoch().map_or(reported, |epoch| {
            reported.max(*epoch.get_versions().start()).saturating_sub(bucket.version_base)
        })
    }

    /// Returns a version above those of every bucket of `entry` that the controller's recovery may have lost.
    pub fn compute_max_lost_version(&self, entry: &CatalogEntry) -> u64 {
        let max_deleted_version = entry.get_max_deleted_version();
        match self.find_epoch() {
            Some(epoch) => max_deleted_version.max(*epoch.get_versions().start()),
            None => {
                let earlier_skips = self.get_era().saturating_sub(1) * LEGACY_VERSIONS_PER_ERA;
                max_deleted_version.saturating_sub(earlier_skips) + self.compute_legacy_skip()
            }
        }
    }

    /// The rule of cluster version 6, which leaders of 0.3.0 apply to the same catalog.
    fn compute_legacy_base(&self, entry: &CatalogEntry, version_floor: u64) -> Result<u64, Error> {
        validate_range("version_floor", version_floor, 0, MAX_RESTORED_VERSION_FLOOR)?;
        let mut version_base = entry.get_max_deleted_version();
        // A floor that the deleted bucket's base has met has had its skip.
        let predecessor = entry.deleted.last().filter(|bucket| bucket.get_max_version() == version_base);
        if version_base == 0 || version_floor > predecessor.map_or(0, |bucket| bucket.version_base) {
            version_base = version_base.max(version_floor + self.compute_legacy_skip());
        }
        Ok(version_base)
    }

    fn compute_legacy_skip(&self) -> u64 {
        match self.get_era() {
            0 => 0,
            era => {
                era * LEGACY_VERSIONS_PER_ERA + u64::from(self.last_bucket_id) * LEGACY_VERSIONS_PER_BUCKET_ID
            }
        }
    }
}
