//! Makes the object shards agree with the catalog after the recovery of either from a lost quorum.
//!
//! The catalog decides which buckets exist. An object shard that is recovered, or whose leader knows of the controller's recovery, serves
//! nothing until these steps have ended for it. A recovered controller creates and deletes no bucket until they have
//! for every shard:
//!
//! 1. The controller sends [`crate::ShardRequest::Reconcile`], with committed state only.
//! 2. The shard commits it, and sends [`crate::ControlRequest::ReportReconciliation`]. A waiting shard sends the same
//!    report to ask for step 1.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_IMPORTED_COUNTER;
use crate::{BucketId, BucketLayout, BucketState, Position, Rejection};

/// What each recovery of the controller by 0.3.0 adds to the versions of the existing buckets.
const VERSIONS_PER_CATALOG_ERA: u64 = 1 << 41;

/// The bucket IDs of the committed catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogSummary {
    /// The controller's era. Deletion attempts of earlier eras are void.
    pub era: u64,
    /// An ID up to this one that is in neither set is purged, or a recovery has lost its creation.
    pub last_bucket_id: BucketId,
    pub current_ids: BucketIdSet,
    pub deleted_ids: BucketIdSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconciliation {
    /// Selects the shard. The request covers its whole range.
    pub position: Position,
    /// The shard's era in the controller's committed map. A shard of another era ignores the request.
    pub shard_era: u64,
    pub catalog: CatalogSummary,
    /// The form of `page` that 0.3.0 knows.
    pub deletions: Vec<(BucketLayout, u64, BucketState)>,
    /// Read it with [`Reconciliation::take_page`].
    #[serde(default, with = "crate::codec::tagged_only")]
    pub page: crate::DescriptorPage,
    /// The controller's. It exceeds that of the recovery if only the controller knew of higher versions.
    #[serde(default, with = "crate::codec::tagged_only")]
    pub epoch: Option<crate::RecoveryEpoch>,
}

impl Reconciliation {
    pub fn measure_encoded_bytes(&self) -> usize {
        crate::codec::encode_message(self).len()
    }
}

impl Rejection {
    /// The answer to a request that waits for a reconciliation.
    pub const RECONCILING: Rejection = Rejection::Overloaded { retry_after_ms: 200 };
}

/// Returns what a shard without a [`crate::RecoveryEpoch`] adds to the versions of the buckets that existed at its latest
/// reconciliation, as 0.3.0 does.
pub fn compute_version_offset(shard_era: u64, catalog_era: u64) -> u64 {
    if shard_era + catalog_era == 0 {
        0
    } else {
        MAX_IMPORTED_COUNTER + catalog_era * VERSIONS_PER_CATALOG_ERA
    }
}

/// Encoded as the lengths of its gaps and runs, which take about two bytes for each run of consecutive IDs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct BucketIdSet {
    /// The start and the exclusive end of each run, in ascending order.
    bounds: Vec<u64>,
}

impl BucketIdSet {
    #[inline]
    pub fn contains_id(&self, bucket_id: BucketId) -> bool {
        self.bounds.partition_point(|&bound| bound <= u64::from(bucket_id.0)) % 2 == 1
    }
}

impl FromIterator<BucketId> for BucketIdSet {
    /// `bucket_ids` must be distinct.
    fn from_iter<I: IntoIterator<Item = BucketId>>(bucket_ids: I) -> BucketIdSet {
        let mut ids: Vec<u64> = bucket_ids.into_iter().map(|id| id.0.into()).collect();
        ids.sort_unstable();
        let runs = ids.chunk_by(|left, right| left + 1 == *right);
        BucketIdSet { bounds: runs.flat_map(|run| [run[0], run[0] + run.len() as u64]).collect() }
    }
}

impl From<Vec<u64>> for BucketIdSet {
    fn from(mut bounds: Vec<u64>) -> BucketIdSet {
        for index in 1..bounds.len() {
            bounds[index] = bounds[index].saturating_add(bounds[index - 1]);
        }
        BucketIdSet { bounds }
    }
}

impl From<BucketIdSet> for Vec<u64> {
    fn from(BucketIdSet { bounds: mut lengths }: BucketIdSet) -> Vec<u64> {
        for index in (1..lengths.len()).rev() {
            lengths[index] -= lengths[index - 1];
        }
        lengths
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn keep_exactly_the_inserted_ids_through_encoding() {
        let ids = [9, 1, 2, 3, 5, u32::MAX];
        let encoded = codec::encode(&BucketIdSet::from_iter(ids.map(BucketId)));
        let set: BucketIdSet = codec::decode(&encoded).unwrap();
        for id in (0..12).chain(u32::MAX - 1..=u32::MAX) {
            assert_eq!(set.contains_id(BucketId(id)), ids.contains(&id), "ID {id}");
        }
    }
}
