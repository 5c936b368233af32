//! Multi-Raft: replicas, elections, leases, snapshots and replica replacement.

pub mod row_keys;
mod state_machine;

pub use state_machine::*;
