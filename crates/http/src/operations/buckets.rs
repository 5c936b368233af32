//! The operations on buckets.

use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, MAX_STRIPE_COUNT, MAX_STRIPE_DEPTH, MAX_VERSION_FLOOR};
use zonemeta_protocol::{
    BucketOptions, BucketPage, BucketSummary, BucketUpdate, LifecycleRule, LifecycleRules, ListBucketPage,
    Operation, Quota,
};

use super::define_endpoints;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "create_bucket"(CreateBucketRequest), CreateBucket -> Empty: Empty {} => ();
    "get_bucket"(GetBucketRequest), GetBucket -> Bucket: Bucket(bucket) => bucket;
    "update_bucket"(UpdateBucketRequest), UpdateBucket -> Bucket: Bucket(bucket) => bucket;
    "get_usage"(GetUsageRequest), GetUsage -> Usage: Usage(usage) => usage;
    "delete_bucket"(DeleteBucketRequest), DeleteBucket -> Empty: Empty {} => ();
    "list_buckets"(ListBucketsRequest), ListBuckets -> BucketList: Buckets(page) => page;
}

define_request! {
    CreateBucketRequest {
        bucket: String,
        stripe_count: Option<u64>,
        stripe_depth: Option<u64>,
        versioning: Option<bool>,
        version_floor: Option<u64>,
        change_retention_s: Option<u64>,
        lifecycle_rules: Option<LifecycleRules>,
        quota: Option<Quota>,
    } => {
        let stripe_count = narrow_integer("stripe_count", stripe_count, 1, MAX_STRIPE_COUNT)?;
        let options = BucketOptions {
            versioning: versioning.unwrap_or(false),
            change_retention_s: change_retention_s.unwrap_or(0),
            lifecycle_rules: lifecycle_rules.unwrap_or_default(),
            quota: quota.unwrap_or_default(),
            is_restored: false,
            version_floor: narrow_integer("version_floor", version_floor, 0, MAX_VERSION_FLOOR)?.unwrap_or(0),
            stripe_depth: narrow_integer("stripe_depth", stripe_depth, 0, MAX_STRIPE_DEPTH)?.unwrap_or(0),
        };
        Operation::CreateBucket { bucket, stripe_count, options }
    }
}

define_request! { GetBucketRequest { bucket: String } => Operation::GetBucket { bucket } }

define_request! {
    UpdateBucketRequest {
        bucket: String,
        versioning: Option<bool>,
        change_retention_s: Option<u64>,
        lifecycle_rules: Option<LifecycleRules>,
        quota: Option<Quota>,
    } => {
        let update = BucketUpdate { versioning, change_retention_s, lifecycle_rules, quota, quota_limit: None };
        Operation::UpdateBucket { bucket, update }
    }
}

define_request! {
    GetUsageRequest { bucket: String, prefix: Option<String> } =>
        Operation::GetUsage { bucket, prefix: prefix.unwrap_or_default() }
}

define_request! { DeleteBucketRequest { bucket: String } => Operation::DeleteBucket { bucket } }

define_request! {
    ListBucketsRequest { continuation_token: Option<String>, max_buckets: Option<u64> } => {
        let max_buckets = narrow_integer("max_buckets", max_buckets, 1, MAX_PAGE_ENTRIES)?;
        let request = ListBucketPage { continuation_token, max_buckets };
        // A caller that names neither may not know of pages.
        if request == ListBucketPage::default() { Operation::ListBuckets } else { Operation::ListBucketPage(request) }
    }
}

convert_fields! {
    zonemeta_protocol::Usage => proto::Usage {
        object_count, object_bytes, noncurrent_count, noncurrent_bytes, delete_marker_count, upload_bytes
    }
    BucketPage => proto::BucketList { buckets, next_continuation_token }
    BucketSummary => proto::Bucket {
        name, stripe_count, stripe_depth, versioning, version_floor, created_at, change_retention_s,
        lifecycle_rules, quota; is_versioning_added
    }
    LifecycleRule => proto::LifecycleRule {
        id, prefix, expire_after_s, noncurrent_after_s, abort_uploads_after_s, is_paused
    }
    proto::LifecycleRule => LifecycleRule {
        id, prefix, expire_after_s, noncurrent_after_s, abort_uploads_after_s, is_paused
    }
    Quota => proto::Quota { max_objects, max_bytes }
    proto::Quota => Quota { max_objects, max_bytes }
}

convert_values! {
    proto::LifecycleRules => LifecycleRules: |list| LifecycleRules(list.rules.convert()?);
}
