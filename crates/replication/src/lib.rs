//! Multi-Raft: replicas, elections, leases, snapshots and replica replacement.
//!
//! A [`Replica`] wraps one raft-rs node, through the `consensus` module. It performs no I/O: it reads and appends to
//! its worker's [`ReplicaContext`]. Deviations from the Raft paper and from the usual way to host raft-rs:
//!
//! - Raft never ticks. Node-level support from `zonemeta-liveness` replaces heartbeats and election timeouts.
//! - Reads wait for a [`ConfirmationRound`]. ReadIndex and the lease of raft-rs are unused, because the first can
//!   return a stale index and the second is unsafe after a pause.
//! - Quorums are computed outside raft-rs, because [standbys](Standbys) share one vote.
//! - Snapshots are streamed outside raft-rs, which only learns that one has ended.
//! - Messages and entries have their own encoding, so protobuf never parses network input.

mod archive;
mod change_history;
mod command;
mod consensus;
mod context;
mod log_record;
mod log_replay;
mod log_salvage;
mod log_store;
mod median_clock;
mod membership;
mod message;
mod quorum;
mod range_claims;
mod repair;
mod replica;
mod replica_rows;
mod retry;
mod rollback;
pub mod row_keys;
pub mod row_sizes;
mod shard_finder;
mod shared_flush;
mod snapshot;
mod space_limits;
mod standby;
mod state_machine;
mod stored_types;
mod stream;
mod superseded;
mod tombstones;

pub use context::*;
pub use log_record::LogRecord;
pub use log_replay::{LogReplay, ReplayedReplica};
pub use log_salvage::LogSalvage;
pub use median_clock::MedianClock;
pub use membership::ReplicaId;
pub use message::ShardMessage;
pub use range_claims::RangeClaims;
pub use repair::RepairPacer;
pub use replica::{
    ChildReplica, ConfirmationRound, JobOutput, LeaderHint, Replica, RoundStatus, find_running_shard,
};
pub use replica_rows::{create_initial_replicas, has_replicas};
pub use retry::compute_backoff;
pub use rollback::{
    BootMarker, ProtectionRecords, ReplicaIterator, RollbackChecks, RollbackProtection, ShardChecks,
    StartParameters, WorkerReplicas,
};
pub use space_limits::SpaceLimits;
pub use standby::{Standby, Standbys};
pub use state_machine::*;
pub use stream::{AppendRange, StreamId};
pub use superseded::{RecoveryView, SupersededData};
pub use tombstones::ReplicaTombstones;
