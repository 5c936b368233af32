//! The messages of a *quota check*, which compares a bucket's usage with its quota.
//!
//! A check divides the distance between the two among the bucket's shards. While every shard stays within its share, the
//! usage cannot cross the limit in either direction, so no message is needed.
//!
//! 1. A shard that has left its share sends [`crate::BucketCommand::StartQuotaCheck`] to the bucket's *coordinator*: one of
//!    its shards, selected by the time.
//! 2. The coordinator's node runs [`crate::Operation::CheckQuota`], which reads the counters of every shard.
//! 3. It sends a [`QuotaVerdict`] to the shards that are within their shares, and then to the others. Those keep
//!    requesting checks until then, so an interrupted check is repeated.
//!
//! If some shards give no usage and the others alone have reached a limit, those get a verdict without a share. They reject
//! writes, and keep requesting checks.

use serde::{Deserialize, Serialize};

use crate::codec::Tagged;
use crate::{PositionRange, Quota};

impl Quota {
    /// In the order of [`crate::UsageCounters::get_quota_amounts`].
    pub fn get_limits(&self) -> [Option<i128>; 2] {
        [self.max_objects, self.max_bytes].map(|limit| limit.map(i128::from))
    }
}

/// Orders the verdicts of concurrent checks: a number above that of every verdict that the check has read, then a random one.
pub type QuotaCheckId = (u64, u64);

/// What a check needs from a shard whose bucket has a quota. Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShardQuota {
    /// Of the settings with `quota`.
    pub generation: u64,
    pub quota: Tagged<Quota>,
    pub last_check_id: QuotaCheckId,
    pub needs_check: bool,
}

/// The result of a check, for one shard. Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct QuotaVerdict {
    pub check_id: QuotaCheckId,
    pub quota: Quota,
    /// Of the bucket. See [`crate::UsageCounters::get_quota_amounts`].
    pub total_amounts: [i128; 2],
    pub shard_count: u32,
    /// What the shard has reported. It ignores the verdict if its settings have changed since.
    pub shard_generation: u64,
    pub shard_amounts: [i128; 2],
    pub shard_range: PositionRange,
}
