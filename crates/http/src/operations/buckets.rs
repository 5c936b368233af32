//! The operations on buckets.

use zonemeta_protocol::limits::{MAX_PAGE_ENTRIES, MAX_STRIPE_COUNT, MAX_STRIPE_DEPTH, MAX_VERSION_FLOOR};
use zonemeta_protocol::{BucketOptions, BucketPage, BucketSummary, BucketUpdate, ListBucketPage, Operation};

use super::define_endpoints;
use crate::grpc::{convert_fields, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "create_bucket"(CreateBucketRequest), CreateBucket -> Empty: Empty {} => ();
    "get_bucket"(GetBucketRequest), GetBucket -> Bucket: Bucket(bucket) => bucket;
    "update_bucket"(UpdateBucketRequest), UpdateBucket -> Bucket: Bucket(bucket) => bucket;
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
    } => {
        let stripe_count = narrow_integer("stripe_count", stripe_count, 1, MAX_STRIPE_COUNT)?;
        let options = BucketOptions {
            versioning: versioning.unwrap_or(false),
            change_retention_s: change_retention_s.unwrap_or(0),
            version_floor: narrow_integer("version_floor", version_floor, 0, MAX_VERSION_FLOOR)?.unwrap_or(0),
            stripe_depth: narrow_integer("stripe_depth", stripe_depth, 0, MAX_STRIPE_DEPTH)?.unwrap_or(0),
        };
        Operation::CreateBucket { bucket, stripe_count, options }
    }
}

define_request! { GetBucketRequest { bucket: String } => Operation::GetBucket { bucket } }

define_request! {
    UpdateBucketRequest { bucket: String, versioning: Option<bool>, change_retention_s: Option<u64> } =>
        Operation::UpdateBucket { bucket, update: BucketUpdate { versioning, change_retention_s } }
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
    BucketPage => proto::BucketList { buckets, next_continuation_token }
    BucketSummary => proto::Bucket {
        name, stripe_count, stripe_depth, versioning, version_floor, created_at, change_retention_s
    }
}
