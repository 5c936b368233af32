//! The inputs and effects that pass between a worker and its host.

use std::fmt;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use zonemeta_liveness::{LivenessView, WorkerReport};
use zonemeta_protocol::{Error, Flow, MonotonicTime, NodeId, Operation, Output, Request, Response, ShardId};
use zonemeta_replication::{ChildReplica, JobOutput, ReadOutput, ReplicaId, ReplyId};
use zonemeta_storage::{BlockReads, DiskSpace, Engine, LogPosition, RingTask, StorageError, StorageResult};

use crate::PeerFrame;
use crate::admission::ReadPermit;
use crate::read_job::RequestJob;

/// Chosen by the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// Reserved for requests that a worker makes of its own shards. They get no response.
    pub const LOCAL: ConnectionId = ConnectionId(u64::MAX);
}

#[derive(Debug)]
pub enum Input {
    /// The host has checked the caller's permission. `received_at` is when it read the request.
    Request {
        connection: ConnectionId,
        request: Request,
        size_bytes: usize,
        received_at: MonotonicTime,
    },
    Peer {
        from: NodeId,
        frame: PeerFrame,
    },
    Liveness(Arc<LivenessView>),
    /// This worker's log writes up to `number` are durable.
    LogSynced {
        number: u64,
        position: LogPosition,
    },
    Completion(Completion),
    /// From [`Effect::Forward`].
    Child(Box<ChildReplica>),
    /// From [`Effect::Forward`].
    Migration(Box<crate::worker::MigratingShard>),
    /// From [`Effect::Forward`].
    Report(Box<crate::duties::ReportMessage>),
    /// Exactly one per [`Effect::RunExchange`].
    ExchangeResult(crate::Exchange, Result<Output, Error>),
}

#[derive(Debug)]
pub enum Effect {
    /// Exactly one per request.
    Respond { connection: ConnectionId, response: Response },
    /// The host may drop the frame.
    Send { to: NodeId, frame: PeerFrame },
    /// For [`crate::LogWriter::append`], in the order in which the host takes the effects of all workers.
    AppendLog { number: u64, record: Bytes },
    /// For [`crate::LogWriter::release`].
    ReleaseLog { sequence: u64 },
    /// Its completion returns to the same worker.
    Run(Job),
    /// For a worker of this node, which may be the same one. The host never drops it.
    Forward { worker_index: usize, input: Input },
    /// For the node's own client. Its result is discarded.
    RunOperation(Operation),
    /// Likewise, with default options apart from `timeout`. Its result returns to the same worker.
    RunExchange { exchange: crate::Exchange, operation: Operation, timeout: std::time::Duration },
    /// For [`crate::Worker::add_disk_estimates`], and then [`zonemeta_liveness::Liveness::handle_report`].
    Report(WorkerReport),
}

type JobFunction = dyn FnOnce(&dyn Engine) -> StorageResult<JobResult> + Send;

enum Work {
    Function(Box<JobFunction>),
    Request(Box<(RequestJob, ReadPermit)>),
}

/// Work that may block on the disk.
pub struct Job {
    is_foreground: bool,
    is_long_read: bool,
    work: Work,
}

impl Job {
    pub(crate) fn new(
        is_foreground: bool,
        function: impl FnOnce(&dyn Engine) -> StorageResult<JobResult> + Send + 'static,
    ) -> Job {
        Job { is_foreground, is_long_read: false, work: Work::Function(Box::new(function)) }
    }

    pub(crate) fn from_request(job: RequestJob, permit: ReadPermit) -> Job {
        Job { is_foreground: true, is_long_read: false, work: Work::Request(Box::new((job, permit))) }
    }

    pub(crate) fn from_long_read(
        function: impl FnOnce(&dyn Engine) -> StorageResult<JobResult> + Send + 'static,
    ) -> Job {
        Job { is_long_read: true, ..Job::new(true, function) }
    }

    /// Whether this foreground job may run for seconds, so that no other may be batched with it.
    pub fn is_long_read(&self) -> bool {
        self.is_long_read
    }

    /// Whether a request waits for the job. Other jobs may block for seconds, and need their own threads.
    pub fn is_foreground(&self) -> bool {
        self.is_foreground
    }

    pub fn run(self, engine: &dyn Engine) -> Completion {
        match self.work {
            Work::Function(function) => Completion(function(engine)),
            Work::Request(request) => Completion::with_permit(request.0.run_with_limit(engine), request.1),
        }
    }

    /// Call once the job's [`BlockReads`] have ended. Never waits for the disk. A job that is returned needs further
    /// reads if they are [resumable](BlockReads::is_resumable), and [`Job::run`] otherwise.
    pub fn resume(mut self, engine: &dyn Engine) -> Result<Completion, Job> {
        let output = match &mut self.work {
            Work::Function(_) => None,
            Work::Request(request) => request.0.try_read(engine),
        };
        match (output, self.work) {
            (Some(output), Work::Request(request)) => {
                Ok(Completion::with_permit(Ok(request.0.build_result(|_| output)), request.1))
            }
            (_, work) => Err(Job { work, ..self }),
        }
    }
}

impl RingTask for Job {
    fn get_block_reads(&self) -> &BlockReads {
        static NO_READS: LazyLock<BlockReads> = LazyLock::new(BlockReads::default);
        match &self.work {
            Work::Function(_) => &NO_READS,
            Work::Request(request) => &request.0.read.block_reads,
        }
    }
}

pub struct Completion(pub(crate) StorageResult<JobResult>);

impl Completion {
    fn with_permit(result: StorageResult<JobResult>, permit: ReadPermit) -> Completion {
        Completion(result.map(|mut result| {
            *result.find_permit_mut().expect("the result of a read has a permit") = Some(permit);
            result
        }))
    }
}

/// Returns `None` if the job has read a damaged block or an undecodable row.
pub(crate) fn catch_damage<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(StorageError::DamagedRows(_)) => Ok(None),
        Err(error @ StorageError::Undecodable(_)) => {
            tracing::error!(%error, "failing a read");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// An `output` is from [`catch_damage`].
pub(crate) enum JobResult {
    Read {
        shard_id: ShardId,
        service_id: u64,
        /// The request that waits for the read.
        reply_id: Option<ReplyId>,
        output: Option<ReadOutput>,
        permit: Option<ReadPermit>,
    },
    WorkLimitExceeded {
        job: Box<RequestJob>,
        permit: Option<ReadPermit>,
    },
    LongRead(Flow, Box<JobResult>),
    BulkRead {
        started_at: MonotonicTime,
        result: Box<JobResult>,
    },
    Replica {
        shard_id: ShardId,
        replica_id: ReplicaId,
        output: Option<JobOutput>,
    },
    CheckpointFlushed,
    RecoveryFlushed(Vec<ChildReplica>),
    DiskSpace(DiskSpace),
    Done,
}

impl JobResult {
    pub fn find_permit_mut(&mut self) -> Option<&mut Option<ReadPermit>> {
        match self {
            JobResult::Read { permit, .. } | JobResult::WorkLimitExceeded { permit, .. } => Some(permit),
            _ => None,
        }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").field("is_foreground", &self.is_foreground).finish_non_exhaustive()
    }
}

impl fmt::Debug for Completion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Completion").field("error", &self.0.as_ref().err()).finish_non_exhaustive()
    }
}
