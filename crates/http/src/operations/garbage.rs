//! The operations on garbage.

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{Error, GarbageEntry, GarbagePage, ListGarbage, ListPartitionGarbage, Operation};

use super::define_endpoints;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "list_garbage"(ListGarbageRequest), ListGarbage -> GarbagePage: Garbage(page) => page;
    "acknowledge_garbage"(AcknowledgeGarbageRequest), AcknowledgeGarbage -> Empty: Empty {} => ();
}

define_request! {
    ListGarbageRequest {
        bucket: Option<String>,
        partition: Option<String>,
        min_age_ms: Option<u64>,
        max_entries: Option<u64>,
        continuation_token: Option<String>,
    } => {
        let max_entries = narrow_integer("max_entries", max_entries, 1, MAX_PAGE_ENTRIES)?;
        match (bucket, partition) {
            (Some(bucket), None) => {
                Operation::ListGarbage(ListGarbage { bucket, min_age_ms, max_entries, continuation_token })
            }
            (None, Some(partition)) => {
                let request = ListPartitionGarbage { partition, min_age_ms, max_entries, continuation_token };
                Operation::ListPartitionGarbage(Box::new(request))
            }
            (bucket, _) => {
                let state = if bucket.is_some() { "set" } else { "missing" };
                return Err(Error::invalid_argument(format!("bucket and partition are both {state}; expected one")));
            }
        }
    }
}

define_request! {
    AcknowledgeGarbageRequest { bucket: String, garbage_ids: Vec<String> } =>
        Operation::AcknowledgeGarbage { bucket, garbage_ids }
}

convert_values! {
    String => Option<String>: |text| Some(text).filter(|text| !text.is_empty());
}

convert_fields! {
    GarbageEntry => proto::GarbageEntry { garbage_id, key, locations, bucket }
    GarbagePage => proto::GarbagePage { entries, next_continuation_token }
}
