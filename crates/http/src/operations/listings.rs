//! The listings of objects and versions.

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{ListVersions, ObjectSummary, Operation, Page};

use super::define_endpoints;
use crate::VersionBody;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "list_objects"(ListObjectsRequest), ListObjects -> ObjectPage: Page(page) => page;
    "list_versions"(ListVersionsRequest), ListVersions -> VersionPage:
        Versions { versions, common_prefixes, next_continuation_token } =>
            (versions, common_prefixes, next_continuation_token);
}

/// Defines a request body with the fields of a listing, which become `$listing`, and the given fields.
macro_rules! define_listing_request {
    ($name:ident { $($field:ident: $type:ty),* }, $listing:ident => $operation:expr) => {
        define_request! {
            $name {
                bucket: String,
                prefix: Option<String>,
                delimiter: Option<String>,
                start_after: Option<String>,
                max_keys: Option<u64>,
                continuation_token: Option<String>,
                $($field: $type,)*
            } => {
                let $listing = zonemeta_protocol::ListObjects {
                    bucket,
                    prefix: prefix.unwrap_or_default(),
                    delimiter: delimiter.unwrap_or_default(),
                    start_after: start_after.unwrap_or_default(),
                    max_keys: narrow_integer("max_keys", max_keys, 0, MAX_PAGE_ENTRIES)?,
                    continuation_token,
                };
                $operation
            }
        }
    };
}
pub(super) use define_listing_request;

define_listing_request! { ListObjectsRequest {}, listing => Operation::ListObjects(listing) }

define_listing_request! {
    ListVersionsRequest { start_after_version: Option<u64>, include_content: Option<bool> }, listing => {
        let include_content = include_content.unwrap_or(false);
        Operation::ListVersions(Box::new(ListVersions { listing, start_after_version, include_content }))
    }
}

convert_values! {
    (Vec<VersionBody>, Vec<String>, Option<String>) => proto::VersionPage: |(versions, common_prefixes, token)| {
        proto::VersionPage { versions: versions.convert()?, common_prefixes, next_continuation_token: token }
    };
}

convert_fields! {
    ObjectSummary => proto::ObjectSummary { key, version, size, checksum, modified_at }
    Page => proto::ObjectPage { objects, common_prefixes, next_continuation_token }
    VersionBody => proto::ObjectVersion {
        key, version, revision, is_latest, is_delete_marker, size, checksum, locations, metadata, modified_at,
        relocated_bytes
    }
}
