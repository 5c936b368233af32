//! The operations on buckets.

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::limits::{
    MAX_PAGE_ENTRIES, MAX_RESTORED_VERSION_FLOOR, MAX_STRIPE_COUNT, validate_bucket_name, validate_range,
};
use crate::{BucketOptions, Error, LifecycleRule, Quota, Timestamp, codec};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct BucketSummary {
    pub name: String,
    pub stripe_count: u16,
    /// JSON omits 0.
    #[serde(default)]
    pub stripe_depth: u8,
    pub versioning: bool,
    /// Every version that the bucket assigns is above this.
    pub version_floor: u64,
    pub created_at: Timestamp,
    /// 0 without a change feed. JSON omits 0.
    #[serde(default, with = "codec::tagged_only")]
    pub change_retention_s: u64,
    /// JSON omits an empty list.
    #[serde(default, with = "codec::tagged_only")]
    pub lifecycle_rules: Vec<LifecycleRule>,
    #[serde(default, with = "codec::tagged_only")]
    pub quota: Option<Quota>,
    /// See [`crate::UpdateState::is_versioning_added`]. It is not sent, so only a client of the nodes has it.
    #[serde(skip)]
    #[doc(hidden)]
    pub is_versioning_added: bool,
}

impl Serialize for BucketSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let BucketSummary {
            name,
            stripe_count,
            stripe_depth,
            versioning,
            version_floor,
            created_at,
            change_retention_s,
            lifecycle_rules,
            quota,
            is_versioning_added: _,
        } = self;
        // The binary encoding is positional, so it cannot omit a field.
        let has_depth = *stripe_depth > 0 || !serializer.is_human_readable();
        let settings = [*change_retention_s > 0, !lifecycle_rules.is_empty(), quota.is_some()];
        let has_names = codec::has_names(serializer.is_human_readable());
        if !has_names && settings.contains(&true) {
            codec::request_tagging();
        }
        let [has_feed, has_rules, has_quota] = settings.map(|is_set| is_set && has_names);
        let optional_count: usize = [has_depth, has_feed, has_rules, has_quota].map(usize::from).iter().sum();
        let mut fields = serializer.serialize_struct("BucketSummary", 5 + optional_count)?;
        fields.serialize_field("name", name)?;
        fields.serialize_field("stripe_count", stripe_count)?;
        if has_depth {
            fields.serialize_field("stripe_depth", stripe_depth)?;
        }
        fields.serialize_field("versioning", versioning)?;
        fields.serialize_field("version_floor", version_floor)?;
        fields.serialize_field("created_at", created_at)?;
        if has_feed {
            fields.serialize_field("change_retention_s", change_retention_s)?;
        }
        if has_rules {
            fields.serialize_field("lifecycle_rules", lifecycle_rules)?;
        }
        if has_quota {
            fields.serialize_field("quota", quota)?;
        }
        fields.end()
    }
}

/// Requests one page of the buckets, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ListBucketPage {
    pub continuation_token: Option<String>,
    /// 1 to 1,000; the default is 1,000.
    pub max_buckets: Option<u32>,
}

impl ListBucketPage {
    pub(super) fn validate(&self) -> Result<(), Error> {
        validate_range("max_buckets", self.max_buckets.unwrap_or(1), 1, MAX_PAGE_ENTRIES)?;
        self.continuation_token.as_deref().map_or(Ok(()), validate_bucket_name).map_err(|_| {
            Error::invalid_argument(
                "continuation_token is malformed; expected a next_continuation_token of list_buckets",
            )
        })
    }
}

/// Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketPage {
    pub buckets: Vec<BucketSummary>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_continuation_token: Option<String>,
}

pub(super) fn validate_creation(stripe_count: Option<u16>, options: &BucketOptions) -> Result<(), Error> {
    validate_range("version_floor", options.version_floor, 0, MAX_RESTORED_VERSION_FLOOR)?;
    options.get_initial_update().map_or(Ok(()), |update| update.validate())?;
    stripe_count.map_or(Ok(()), validate_stripe_count)
}

pub(super) fn validate_stripe_count(stripe_count: u16) -> Result<(), Error> {
    validate_range("stripe_count", stripe_count, 1, MAX_STRIPE_COUNT)
}
