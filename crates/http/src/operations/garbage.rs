//! The operations on garbage.

use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{GarbageEntry, GarbagePage, ListGarbage, Operation};

use super::define_endpoints;
use crate::grpc::{convert_fields, proto};
use crate::request::{define_request, narrow_integer};

define_endpoints! {
    "list_garbage"(ListGarbageRequest), ListGarbage -> GarbagePage: Garbage(page) => page;
    "acknowledge_garbage"(AcknowledgeGarbageRequest), AcknowledgeGarbage -> Empty: Empty {} => ();
}

define_request! {
    ListGarbageRequest {
        bucket: String,
        min_age_ms: Option<u64>,
        max_entries: Option<u64>,
        continuation_token: Option<String>,
    } => {
        let max_entries = narrow_integer("max_entries", max_entries, 1, MAX_PAGE_ENTRIES)?;
        Operation::ListGarbage(ListGarbage { bucket, min_age_ms, max_entries, continuation_token })
    }
}

define_request! {
    AcknowledgeGarbageRequest { bucket: String, garbage_ids: Vec<String> } =>
        Operation::AcknowledgeGarbage { bucket, garbage_ids }
}

convert_fields! {
    GarbageEntry => proto::GarbageEntry { garbage_id, key, locations }
    GarbagePage => proto::GarbagePage { entries, next_continuation_token }
}
