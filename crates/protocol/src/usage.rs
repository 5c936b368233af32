//! The usage of a bucket, and the messages with which a client sums it over the shards.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

use crate::{Position, PositionRange, ShardQuota};

/// Each value saturates at 2^64 − 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// The current records.
    pub object_count: u64,
    pub object_bytes: u64,
    /// The other versions, except delete markers.
    pub noncurrent_count: u64,
    pub noncurrent_bytes: u64,
    pub delete_marker_count: u64,
    /// The parts of open uploads.
    pub upload_bytes: u64,
}

/// A term of a [`Usage`], with its fields in that order. It is signed, because it can be a difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounters(pub [i128; 6]);

impl UsageCounters {
    pub const DELETE_MARKER: UsageCounters = UsageCounters([0, 0, 0, 0, 1, 0]);

    #[inline]
    pub fn from_version(size: u64, is_current: bool) -> UsageCounters {
        UsageCounters(if is_current { [1, size.into(), 0, 0, 0, 0] } else { [0, 0, 1, size.into(), 0, 0] })
    }

    pub fn from_part(size: u64) -> UsageCounters {
        UsageCounters([0, 0, 0, 0, 0, size.into()])
    }

    #[inline]
    pub fn is_zero(&self) -> bool {
        *self == UsageCounters::default()
    }

    /// Returns what `max_objects` and `max_bytes` of a [`crate::Quota`] limit.
    pub fn get_quota_amounts(&self) -> [i128; 2] {
        let [object_count, object_bytes, noncurrent_count, noncurrent_bytes, _, upload_bytes] = self.0;
        [object_count + noncurrent_count, object_bytes + noncurrent_bytes + upload_bytes]
    }
}

impl AddAssign for UsageCounters {
    #[inline]
    fn add_assign(&mut self, other: UsageCounters) {
        self.0.iter_mut().zip(other.0).for_each(|(counter, term)| *counter = counter.wrapping_add(term));
    }
}

impl SubAssign for UsageCounters {
    #[inline]
    fn sub_assign(&mut self, other: UsageCounters) {
        self.0.iter_mut().zip(other.0).for_each(|(counter, term)| *counter = counter.wrapping_sub(term));
    }
}

impl Sum for UsageCounters {
    fn sum<I: Iterator<Item = UsageCounters>>(terms: I) -> UsageCounters {
        let mut sum = UsageCounters::default();
        terms.for_each(|term| sum += term);
        sum
    }
}

impl From<UsageCounters> for Usage {
    /// A sum can be negative while writes continue, because the shards answer at different times.
    fn from(counters: UsageCounters) -> Usage {
        let [
            object_count,
            object_bytes,
            noncurrent_count,
            noncurrent_bytes,
            delete_marker_count,
            upload_bytes,
        ] = counters.0.map(|counter| counter.clamp(0, u64::MAX.into()) as u64);
        Usage {
            object_count,
            object_bytes,
            noncurrent_count,
            noncurrent_bytes,
            delete_marker_count,
            upload_bytes,
        }
    }
}

/// One shard's counters of one bucket. Requires the tagged encoding.
///
/// A split within a stripe leaves the stripe's counters with the parent, and the child's start at 0. Only the sum over
/// the shards of such a *divided* stripe is meaningful, and only if they all have the same `count_era`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShardUsage {
    pub range: PositionRange,
    /// `None` while the shard is counting its rows.
    pub counters: Option<UsageCounters>,
    /// The era of the recovery for which the shard or an ancestor has last counted its rows.
    pub count_era: u64,
    /// The slots of the bucket's stripes of which the shard holds only a part.
    pub divided_slots: Vec<u16>,
    pub quota: Option<ShardQuota>,
}

/// The usage of the keys from the start of a [`crate::BulkScan`] up to `reached`. Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsagePage {
    pub counters: UsageCounters,
    pub reached: Position,
}
