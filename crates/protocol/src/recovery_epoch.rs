//! Keeps versions and IDs from repeating after a recovery or a restore.
//!
//! Each epoch owns one range of versions, of bucket IDs and of the controller's counters. A cluster assigns nothing
//! beyond the ranges of its latest epoch. So whatever a recovery has lost is below the ranges of the next one.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{CONTROLLER_COUNTS_PER_ERA, CatalogEntry, ClusterMap, Error, ShardDescriptor};

const VERSION_BITS: u32 = 45;
const BUCKET_ID_BITS: u32 = 24;
/// The era of epoch 0. Releases before 0.4.0 counted their recoveries from era 1.
const FIRST_EPOCH_ERA: u64 = 1 << 10;

/// A new cluster is in epoch 0. A recovery, a restore and `admin advance-epoch` each take a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RecoveryEpoch(pub u8);

impl std::fmt::Display for RecoveryEpoch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl RecoveryEpoch {
    /// The latest epoch that a floor or an import may require. Only recoveries take the others.
    pub const MAX_FOR_FLOORS: RecoveryEpoch = RecoveryEpoch(239);

    pub fn compute_next(self) -> Result<RecoveryEpoch, Error> {
        self.0.checked_add(1).map(RecoveryEpoch).ok_or_else(|| {
            Error::invalid_argument(format!(
                "the cluster has reached recovery epoch {self}, the last; a later one would repeat versions"
            ))
        })
    }

    pub fn get_versions(self) -> RangeInclusive<u64> {
        build_range(self.0.into(), 1 << VERSION_BITS)
    }

    /// Returns the limit of floors and imported revisions. It leaves half of the epoch's versions for writes.
    pub fn get_max_floor(self) -> u64 {
        self.get_versions().start() + (1 << (VERSION_BITS - 1))
    }

    pub fn get_bucket_ids(self) -> RangeInclusive<u32> {
        let start = u32::from(self.0) << BUCKET_ID_BITS;
        start..=start + ((1 << BUCKET_ID_BITS) - 1)
    }

    /// The versions of the map and of the catalog have the same range.
    pub fn get_shard_ids(self) -> RangeInclusive<u64> {
        build_range(self.get_era(), CONTROLLER_COUNTS_PER_ERA)
    }

    /// Returns the [era](crate::ERA_SHIFT) of a group that is recovered in this epoch.
    pub fn get_era(self) -> u64 {
        FIRST_EPOCH_ERA + u64::from(self.0)
    }

    /// Returns `None` for the era of a group that no epoch has recovered.
    pub fn from_era(era: u64) -> Option<RecoveryEpoch> {
        era.checked_sub(FIRST_EPOCH_ERA).map(Self::from_index)
    }

    pub fn from_version(version: u64) -> RecoveryEpoch {
        Self::from_index(version >> VERSION_BITS)
    }

    /// Returns the earliest epoch that accepts `floor`, the value of `parameter`.
    pub fn from_floor(parameter: &str, floor: u64) -> Result<RecoveryEpoch, Error> {
        crate::limits::validate_range(parameter, floor, 0, Self::MAX_FOR_FLOORS.get_max_floor())?;
        Ok(Self::from_version(floor + (1 << (VERSION_BITS - 1)) - 1))
    }

    fn from_index(index: u64) -> RecoveryEpoch {
        RecoveryEpoch(index.try_into().unwrap_or(u8::MAX))
    }

    /// Returns the latest epoch that a node's copies of the map and of the catalog show to be in use.
    pub fn find_latest<'a>(
        map: &ClusterMap,
        entries: impl IntoIterator<Item = &'a CatalogEntry>,
    ) -> RecoveryEpoch {
        let published = Self::find_published(map);
        // The controller may have taken the first epoch at an upgrade that this node has missed.
        let epoch = published.or_else(|| Self::find_first(map, entries)).unwrap_or(RecoveryEpoch(u8::MAX));
        epoch.max(Self::find_latest_recovery(map).unwrap_or_default())
    }

    /// Returns the controller's epoch as of `map`. It is `None` in epoch 0, and below cluster version 7.
    pub fn find_published(map: &ClusterMap) -> Option<RecoveryEpoch> {
        Self::from_era(map.version / CONTROLLER_COUNTS_PER_ERA)
    }

    pub fn find_latest_recovery(map: &ClusterMap) -> Option<RecoveryEpoch> {
        map.iter_groups().map(ShardDescriptor::get_era).max().and_then(Self::from_era)
    }

    /// Returns the first epoch above every version and ID that cluster version 6 can have assigned with this catalog, or
    /// `None` if there is none.
    ///
    /// There, a version is the sum of its bucket's base and of what its shard adds: at most 2^44 for imports under
    /// 0.2.0, 2^44 for later imports or a recovery, 2^42 for each era, and 2^43 for 27 years of 10,000 writes a second.
    pub fn find_first<'a>(
        map: &ClusterMap,
        entries: impl IntoIterator<Item = &'a CatalogEntry>,
    ) -> Option<RecoveryEpoch> {
        let get_legacy_era = |era| if era < FIRST_EPOCH_ERA { era } else { 0 };
        let mut catalog_era = get_legacy_era(map.controller.get_era());
        let (mut max_base, mut max_bucket_id) = (0, 0);
        for entry in entries {
            catalog_era = catalog_era.max(get_legacy_era(entry.get_era()));
            max_base = max_base.max(entry.get_max_deleted_version());
            // A purged bucket leaves no ID, but its creation took a catalog version.
            max_bucket_id = max_bucket_id.max(if entry.get_era() == 0 { entry.version } else { 0 });
            for bucket in entry.current.iter().chain(entry.deleted.last()) {
                max_base = max_base.max(bucket.version_base + bucket.max_version_counter);
                max_bucket_id = max_bucket_id.max(bucket.layout.bucket_id.0.into());
            }
        }
        let max_era =
            map.iter_groups().map(|group| get_legacy_era(group.get_era())).fold(catalog_era, u64::max);
        // Each recovery of the controller skipped under 2^45 versions and 2^22 bucket IDs, and the first eight up to
        // 2^28 further IDs.
        let max_version = max_base.max(catalog_era << 45) + (1 << 45) + (max_era << 42) + (1 << 43);
        let max_bucket_id = max_bucket_id.max((catalog_era << 22) + (catalog_era.min(8) << 28)) + (1 << 22);
        let index = (max_version >> VERSION_BITS).max(max_bucket_id >> BUCKET_ID_BITS) + 1;
        index.try_into().ok().map(RecoveryEpoch)
    }

    /// Fails if `floor`, the value of `parameter`, needs a later epoch than this one.
    pub fn validate_floor(self, parameter: &str, floor: u64) -> Result<(), Error> {
        let max_floor = self.get_max_floor();
        if floor <= max_floor {
            return Ok(());
        }
        Self::from_floor(parameter, floor)?;
        Err(Error::invalid_argument(format!(
            "{parameter} is {floor}; expected at most {max_floor} in recovery epoch {self}. \
             Run `zonemeta admin advance-epoch --version-floor {floor}` first"
        )))
    }
}

/// Needs cluster version 7.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochRequest {
    Get,
    /// Moves the cluster to the epoch, unless it is in a later one. The caller must have recorded the epoch where every
    /// later recovery finds it.
    Advance(RecoveryEpoch),
    /// The shard has committed [`crate::ShardRequest::EnterEpoch`].
    Report {
        descriptor: Box<ShardDescriptor>,
        epoch: RecoveryEpoch,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStatus {
    pub epoch: RecoveryEpoch,
    /// The latest epoch that every shard has entered. `None` while a shard may follow the rules of cluster version 6.
    pub entered_epoch: Option<RecoveryEpoch>,
}

impl EpochStatus {
    pub fn is_entered(&self) -> bool {
        self.entered_epoch == Some(self.epoch)
    }
}

fn build_range(index: u64, length: u64) -> RangeInclusive<u64> {
    index * length..=(index + 1) * length - 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_INTEGER;

    #[test]
    fn divide_versions_and_ids_among_epochs_and_refuse_to_wrap() {
        let mut epoch = RecoveryEpoch::default();
        while let Ok(next) = epoch.compute_next() {
            assert_eq!(epoch.get_versions().end() + 1, *next.get_versions().start());
            assert_eq!(epoch.get_bucket_ids().end() + 1, *next.get_bucket_ids().start());
            assert_eq!(epoch.get_shard_ids().end() + 1, *next.get_shard_ids().start());
            assert_eq!(RecoveryEpoch::from_era(next.get_era()), Some(next));
            for floor in [epoch.get_max_floor() + 1, next.get_max_floor()] {
                let expected = (next <= RecoveryEpoch::MAX_FOR_FLOORS).then_some(next);
                assert_eq!(RecoveryEpoch::from_floor("floor", floor).ok(), expected);
            }
            epoch = next;
        }
        assert_eq!((*epoch.get_versions().end(), *epoch.get_bucket_ids().end()), (MAX_INTEGER, u32::MAX));
        assert!(*epoch.get_shard_ids().end() <= MAX_INTEGER);
    }
}
