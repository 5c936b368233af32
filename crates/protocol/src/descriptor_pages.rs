//! The exchange of bucket descriptors in a [`crate::Reconciliation`].
//!
//! Either side may have lost changes, so each merges what the other has. The shard's report of one page requests the
//! next, which bounds the messages and needs no state on either side.

use serde::{Deserialize, Serialize};

use crate::{BucketDescriptor, BucketId, BucketLayout, BucketSettings};

/// The most descriptors in a page, and the most settings in a report.
pub const MAX_PAGE_DESCRIPTOR_COUNT: usize = 4096;

/// The catalog's descriptors for the bucket IDs from `first_id` to `next_id`, exclusive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DescriptorPage {
    pub first_id: BucketId,
    /// `None` in the last page, which ends the shard's wait.
    pub next_id: Option<BucketId>,
    /// Of the shard's current buckets that were ever updated, or whose deletion was attempted in this era. By ID.
    pub descriptors: Vec<(BucketLayout, BucketDescriptor)>,
    /// Whether a recovered controller still waits for a shard, which may prove that a lost deletion was decided. The
    /// receiver then replaces its fences and tombstones of earlier eras by *provisional fences*, and asks again.
    pub is_provisional: bool,
}

/// What a shard has beyond a page, once it has committed that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DescriptorReport {
    /// The `first_id` of the page that the shard needs next.
    pub next_id: Option<BucketId>,
    pub newer_settings: Vec<(BucketId, BucketSettings)>,
    /// The buckets with [`BucketDescriptor::was_deleted`].
    pub deleted_ids: Vec<BucketId>,
}
