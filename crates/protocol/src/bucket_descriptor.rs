//! What a shard knows about a bucket, and the one rule by which it learns more.
//!
//! The catalog assigns every version in a descriptor, and a shard keeps the highest. Copies may therefore arrive late,
//! repeatedly and in any order: from a deletion, an update, a reconciliation, a signed write or a stored row.

use serde::{Deserialize, Serialize};

use crate::{BucketLayout, BucketSettings, ERA_SHIFT, Position, Timestamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BucketState {
    /// Writes are rejected, reads are served.
    Fenced,
    /// Overrides `Fenced` of the same attempt, so that a delayed fence has no effect.
    #[default]
    Open,
    /// Permanent, unless a recovery of the controller loses the deletion. Only recorded outcomes are served.
    Deleted,
}

/// The state that a deletion attempt has set. Ordered by precedence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BucketStatus {
    /// See [`crate::BucketInfo::deletion_attempt`].
    pub attempt: u64,
    pub state: BucketState,
}

impl BucketStatus {
    /// Returns the status with `state` that precedes every attempt of `catalog_era`.
    pub fn from_era(catalog_era: u64, state: BucketState) -> BucketStatus {
        BucketStatus { attempt: catalog_era << ERA_SHIFT, state }
    }

    /// Returns the era of the controller that began the attempt.
    pub fn get_era(self) -> u64 {
        self.attempt >> ERA_SHIFT
    }

    /// Whether this fence stands for an attempt of an earlier era. See [`crate::DescriptorPage::is_provisional`].
    pub fn is_provisional_fence(self) -> bool {
        self == BucketStatus::from_era(self.get_era(), BucketState::Fenced)
    }
}

/// The default is an open bucket with the settings that its writes carry, and no shard stores that. Requires the tagged
/// encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct BucketDescriptor {
    pub status: BucketStatus,
    /// Whether `status` is a provisional fence that has replaced [`BucketState::Deleted`].
    pub was_deleted: bool,
    pub settings: BucketSettings,
    /// Each shard sets its own when it turns the change feed on.
    pub feed_start: crate::FeedStart,
    /// Above the stamp of every change in the shard. Each shard sets its own to the time at which it deletes a bucket that
    /// has a feed. Release 0.4.0 sets it to that of the last change.
    #[serde(with = "crate::codec::tagged_only", skip_serializing_if = "Option::is_none")]
    pub feed_end: Option<crate::CommitStamp>,
    /// Of the bucket's layout. Each shard sets it with the first quota, and it is 0 until then.
    pub stripe_count: u16,
    /// An earlier request ID is expired unless it has committed here, because the source of an import or a restore may have
    /// committed it.
    #[serde(with = "crate::codec::tagged_only", skip_serializing_if = "Option::is_none")]
    pub restored_at: Option<Timestamp>,
}

impl BucketDescriptor {
    /// Keeps the later status and the later settings. They have separate versions, because a deletion and an update can
    /// overlap, and programs of 0.3.0 know only the status.
    pub fn merge_descriptor(&mut self, other: &BucketDescriptor) {
        let is_final =
            self.status.state == BucketState::Deleted && other.status.get_era() <= self.status.get_era();
        if !is_final && other.status > self.status {
            (self.status, self.was_deleted) = (other.status, other.was_deleted);
        }
        self.settings.merge_settings(&other.settings);
        self.feed_start = self.feed_start.max(other.feed_start);
        self.feed_end = self.feed_end.max(other.feed_end);
        self.stripe_count = self.stripe_count.max(other.stripe_count);
        self.restored_at = self.restored_at.max(other.restored_at);
    }
}

impl From<BucketStatus> for BucketDescriptor {
    fn from(status: BucketStatus) -> BucketDescriptor {
        BucketDescriptor { status, ..BucketDescriptor::default() }
    }
}

impl From<BucketSettings> for BucketDescriptor {
    fn from(settings: BucketSettings) -> BucketDescriptor {
        BucketDescriptor { settings, ..BucketDescriptor::default() }
    }
}

/// A request about all of a bucket that one shard holds. Send it as `ShardRequest::from(request)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketRequest {
    /// Selects the shard.
    pub position: Position,
    pub layout: BucketLayout,
    pub command: BucketCommand,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BucketCommand {
    /// Returns `BucketState` once the result is applied, and with it every write that followed the previous descriptor.
    MergeDescriptor(BucketDescriptor),
    /// Returns `BucketSettings`, which can be pending in the catalog. Rejected like a get.
    GetSettings,
    /// Returns `BucketState`. It sets no fence, so only a false `is_empty` proves anything.
    ProbeEmptiness,
    /// Returns `BucketState`. Extends the retention of the bucket's import tombstones, as an import does.
    ExtendRetention,
    /// Returns `ShardUsage`. A shard whose `count_era` is lower counts its rows again. Rejected like a get.
    GetUsage { min_count_era: u64 },
    /// Returns `Done`. The shard's node checks the quota, unless it has just done so.
    StartQuotaCheck,
    /// `GetUsage` for a quota check.
    GetQuotaUsage { min_count_era: u64 },
    /// Returns `ShardUsage` once the verdict is applied, or `Done` without a quota.
    StoreQuotaVerdict(Box<crate::QuotaVerdict>),
}

#[cfg(test)]
mod tests {
    use super::BucketState::{Deleted, Fenced, Open};
    use super::*;

    #[test]
    fn merge_to_same_descriptor_in_any_order() {
        let status = BucketStatus { attempt: (1 << ERA_SHIFT) + 1, state: Open };
        let copies: [BucketDescriptor; 5] = [
            BucketStatus { attempt: 3, state: Deleted }.into(),
            BucketStatus { state: Fenced, ..status }.into(),
            status.into(),
            BucketSettings { generation: 5, versioning: true, ..Default::default() }.into(),
            BucketSettings { generation: 9, ..Default::default() }.into(),
        ];
        let settings = BucketSettings { generation: 9, versioning: true, ..Default::default() };
        let expected = BucketDescriptor { status, settings, ..Default::default() };
        for (start, step) in (0..5).flat_map(|start| (1..5).map(move |step| (start, step))) {
            let mut merged = BucketDescriptor::default();
            (0..7).for_each(|index| merged.merge_descriptor(&copies[(start + index * step) % 5]));
            assert_eq!(merged, expected, "start is {start} and step is {step}");
        }
    }
}
