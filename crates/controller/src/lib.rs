//! The control state machine: node registry, shard map and bucket catalog.

mod cache;
mod catalog;
mod machine;
mod purge_schedule;
mod rows;

pub use cache::CatalogCache;
pub use catalog::MAX_DELETED_BUCKETS_PER_NAME;
pub use machine::ControlMachine;
