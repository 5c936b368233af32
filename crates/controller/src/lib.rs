//! The control state machine: node registry, shard map and bucket catalog.

mod administration;
mod arbiter_needs;
mod bucket_bindings;
mod bucket_updates;
mod cache;
mod catalog;
mod catalog_memory;
mod counters;
mod credentials;
mod delta_budget;
mod descriptor_exchange;
mod epochs;
mod load_trend;
mod machine;
mod measurements;
mod pending_fences;
mod planning;
mod purge_schedule;
mod reconciliation;
mod recovery;
mod resumption_schedule;
mod retention;
mod rows;
mod status_requests;
mod topology;
mod version_bases;

pub use cache::CatalogCache;
pub use catalog::{MAX_DELETED_BUCKETS_PER_NAME, collect_page, is_page_full};
pub use catalog_memory::{CatalogMemory, compute_max_name_count};
pub use machine::ControlMachine;
pub use recovery::{
    read_catalog_version, recover_machine_state, write_later_credentials, write_later_entries,
    write_lost_versioning,
};
