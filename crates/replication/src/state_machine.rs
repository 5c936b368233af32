//! The interface between replication and the logic that serves requests.
//!
//! Only a leader runs a state machine. It evaluates requests into row changes, and followers apply those
//! without reading. A machine is created once its replica has applied an entry of its own term, and is
//! dropped when the term ends, so it never sees another leader's entries.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use zonemeta_protocol::{DiskFullness, Now, Operation, Position, Rejection, Reply, ShardRequest, Timestamp};
use zonemeta_storage::{BlockReads, Engine, RowReader, StorageResult, WriteBatch};

use crate::MedianClock;

/// Names one request until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplyId(pub u64);

pub type ReadOutput = Box<dyn Any + Send>;
/// Runs on the read pool, at any later time, against the rows applied by then.
pub type ReadJob = Box<dyn FnOnce(&dyn RowReader) -> StorageResult<ReadOutput> + Send>;

pub type RequestReadFunction = Box<dyn FnMut(&dyn RowReader) -> StorageResult<ReadOutput> + Send>;

/// A [`ReadJob`] that serves one request, and whose failure affects no other.
pub struct RequestRead {
    pub reply_id: ReplyId,
    /// What `function` reads instead of the latest rows.
    pub snapshot: Option<Arc<dyn RowReader>>,
    /// The key whose later requests wait for this read.
    pub blocked_key: Option<Position>,
    /// What an attempt on the worker has lacked. If there are any, `function` may run on the worker once they end.
    pub block_reads: BlockReads,
    /// May be called again after it has returned an error.
    pub function: RequestReadFunction,
}

/// The most that a [`Proposal`] may hold. Its entry then fits in a peer frame, also behind a batch of other messages.
pub const MAX_ENTRY_BYTES: usize = (8 << 20) - (512 << 10);

/// The content of one log entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proposal {
    /// Changes only rows within [`crate::row_keys::list_spans`] of the shard.
    pub batch: WriteBatch,
    /// A few bytes, such as counters, that replace the previous proposal's and are passed to the next
    /// leader's machine. Empty in a new shard.
    pub machine_state: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LifecycleLag {
    /// For how long a lifecycle rule may have had something to expire.
    pub due_ms: u64,
    /// How far the clock by which records expire is behind the median.
    pub clock_ms: u64,
}

/// What a state machine asks of its node.
#[derive(Default)]
pub struct MachineEffects {
    /// Exactly one per reply ID. The node answers the remaining reply IDs when it drops the machine.
    pub responses: Vec<(ReplyId, Result<Reply, Rejection>)>,
    /// Each output is passed to [`StateMachine::handle_read_output`], in any order.
    pub reads: Vec<ReadJob>,
    /// Like `reads`, except for those that are passed to [`StateMachine::handle_failed_read`].
    pub request_reads: Vec<RequestRead>,
    /// Like `reads`, at the low priority of bulk jobs. Each should read a few megabytes. It can wait for seconds, so
    /// it holds no snapshot, unless it follows a permit.
    pub bulk_reads: Vec<ReadJob>,
    /// Each is passed to [`StateMachine::handle_read_output`] once a bulk read that this call adds starts at once.
    pub bulk_permit_requests: Vec<ReadOutput>,
    /// Operations for the node's own client. Their results are discarded.
    pub operations: Vec<Operation>,
}

pub struct MachineContext<'a> {
    pub now: Now,
    pub median_clock: MedianClock,
    pub disk_fullness: DiskFullness,
    /// A write is rejected unless `written_bytes` is below this. See [`crate::SpaceLimits`].
    pub granted_bytes: usize,
    /// What the requests that were evaluated in this call have added to proposals.
    pub written_bytes: usize,
    /// Rows may have no format that is newer than this.
    pub cluster_version: u32,
    /// The latest era of the controller that the node knows.
    pub controller_era: u64,
    /// Holds every applied entry. Only the reads that never wait for the disk may be called.
    pub engine: &'a Arc<dyn Engine>,
    pub effects: &'a mut MachineEffects,
}

impl MachineContext<'_> {
    /// Returns the leader's wall clock, limited to the voters' median so that one wrong clock dates nothing.
    pub fn get_timestamp(&self) -> Timestamp {
        let MedianClock { earliest_ms, latest_ms, .. } = self.median_clock.break_tie();
        Timestamp(self.now.wall_ms.max(earliest_ms).min(latest_ms))
    }
}

/// Except in `handle_applied`, the engine holds exactly the proposals that were reported as applied.
///
/// [`zonemeta_storage::StorageError::Undecodable`] from any method drops the machine. Any other error stops the node.
pub trait StateMachine: Send {
    /// Called only for a leader. Its answer is sent only if a commit or a round has confirmed that since `request`
    /// arrived, so any applied state from now on is a linearizable answer.
    /// `request` is untrusted input, but an object shard receives only
    /// positions in its range.
    fn handle_request(
        &mut self,
        context: &mut MachineContext<'_>,
        reply_id: ReplyId,
        request: ShardRequest,
    ) -> StorageResult<()>;

    fn handle_read_output(
        &mut self,
        context: &mut MachineContext<'_>,
        output: ReadOutput,
    ) -> StorageResult<()>;

    /// `read` has met a damaged block, or the node has no capacity for it.
    fn handle_failed_read(
        &mut self,
        context: &mut MachineContext<'_>,
        read: RequestRead,
        rejection: Rejection,
    ) -> StorageResult<()> {
        context.effects.responses.push((read.reply_id, Err(rejection)));
        Ok(())
    }

    /// Rejects the requests that wait for their evaluation, and that `is_expired` selects.
    fn reject_expired_requests(
        &mut self,
        _effects: &mut MachineEffects,
        _is_expired: &dyn Fn(ReplyId) -> bool,
    ) {
    }

    fn has_delayed_requests(&self) -> bool {
        false
    }

    /// Evaluates the requests that have waited for the peers' heartbeats. Called at least at each tick of the worker, while
    /// `has_delayed_requests` is true.
    fn resume_requests(&mut self, _context: &mut MachineContext<'_>) -> StorageResult<()> {
        Ok(())
    }

    /// Returns the changes evaluated since the last call, if any. Called until it returns `None`, after each
    /// group of other calls. Proposals commit in order; if one is lost, the machine is dropped.
    fn take_proposal(&mut self, context: &mut MachineContext<'_>) -> Option<Proposal>;

    /// The oldest unapplied proposal is committed and applied. The engine may already hold later ones.
    fn handle_applied(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()>;

    /// Adds to the next proposal whatever a child that starts at `start` needs besides the rows of its range and
    /// the machine state. Returns false if a read must finish first; it is then called again. The split drops
    /// the machine.
    fn prepare_split(&mut self, _context: &mut MachineContext<'_>, _start: &Position) -> bool {
        true
    }

    /// Returns the cluster version in the machine's own rows, which its node may not have stored yet.
    fn get_replicated_version(&self) -> u32 {
        0
    }

    /// Returns how many shards have recently had no leader that reports to this machine.
    fn get_unreported_count(&self) -> usize {
        0
    }

    /// Tells before each tick whether a voter is down or behind.
    fn set_under_replicated(&mut self, _is_under_replicated: bool) {}

    fn get_lifecycle_lag(&self) -> LifecycleLag {
        LifecycleLag::default()
    }

    fn count_holds(&self) -> zonemeta_protocol::HoldCounts {
        Default::default()
    }

    /// Called about once a second while a quorum supports the replica.
    fn handle_tick(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()>;
}
