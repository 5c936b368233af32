//! The state of one machine and of the node process on it.

use std::sync::Arc;

use bytes::Bytes;
use zonemeta_liveness::{Heartbeat, Liveness, LivenessView, WorkerReport};
use zonemeta_node::{Disk, Input, Joiner, LogWriter, Worker};
use zonemeta_storage::Engine;
use zonemeta_storage::memory::MemoryFileSystem;

use crate::capacity::ServiceQueue;
use crate::disk::VirtualDisk;
use crate::random::Random;
use crate::threads::ThreadEvent;
use crate::time::{Clock, Nanos, SECOND, Wakeups};

pub const MAX_WORKER_COUNT: usize = 2;

/// The time from an I/O error until a running process reports it.
const MAX_IO_ERROR_DELAY: Nanos = SECOND;

pub struct Machine {
    pub disk: VirtualDisk,
    /// Holds the boot marker until a power loss.
    pub runtime_fs: MemoryFileSystem,
    pub clock: Clock,
    pub process: Process,
    /// Increases when a process stops.
    pub process_number: u32,
    pub process_start_time: Nanos,
    /// By worker. The items are its inputs and effects.
    pub processors: [ServiceQueue; MAX_WORKER_COUNT],
    pub conditions: Conditions,
    /// The events of threads whose pause or hung disk has no end time yet.
    pub blocked_events: Vec<ThreadEvent>,
}

/// The times at which a machine's faults end.
#[derive(Default)]
pub struct Conditions {
    pub process_paused_until: Nanos,
    pub workers_paused_until: [Nanos; MAX_WORKER_COUNT],
    pub liveness_paused_until: Nanos,
    pub draining_until: Nanos,
    pub disk_hung_until: Nanos,
    pub disk_slow_until: Nanos,
    /// A process that starts before this time may see an I/O error, and report it later.
    pub disk_failing_until: Nanos,
    /// A pause or a hung disk has postponed a thread to this time, or a slow processor has while an I/O error was expected.
    pub io_error_postponed_until: Nanos,
    pub powered_off_until: Nanos,
    /// For the rest of the run.
    pub is_switched_off: bool,
}

pub enum Process {
    Stopped,
    Joining(Box<Joiner>),
    Member(Box<Member>),
}

pub struct Member {
    pub map: Arc<zonemeta_node::SharedMap>,
    pub assignment: Arc<zonemeta_node::WorkerAssignment>,
    pub engine: Arc<dyn Engine>,
    pub disk: Disk,
    pub workers: Vec<WorkerThread>,
    pub liveness: LivenessThread,
    pub log: LogThread,
    pub scheduler: zonemeta_storage::IoScheduler,
    /// The index of the process's own client.
    pub client: usize,
}

pub struct WorkerThread {
    pub worker: Worker,
    pub inputs: Vec<Input>,
    /// Delivered before `inputs`.
    pub view: Option<Arc<LivenessView>>,
    pub wakeups: Wakeups,
}

pub struct LivenessThread {
    pub liveness: Liveness,
    pub heartbeats: Vec<Heartbeat>,
    pub reports: Vec<WorkerReport>,
    pub wakeups: Wakeups,
}

/// Each command starts with its worker's index.
pub enum LogCommand {
    Append(usize, u64, Bytes),
    Release(usize, u64),
}

pub struct LogThread {
    pub writer: LogWriter,
    pub queued: Vec<LogCommand>,
    /// Empty while the thread is idle.
    pub in_progress: Vec<LogCommand>,
}

impl LogThread {
    pub fn list_records_in_progress(&self) -> Vec<Bytes> {
        let get_record = |command: &LogCommand| match command {
            LogCommand::Append(_, _, record) => Some(record.clone()),
            LogCommand::Release(..) => None,
        };
        self.in_progress.iter().filter_map(get_record).collect()
    }
}

/// Returns a reading of a monotonic clock shortly after boot.
pub fn draw_uptime(random: &mut Random) -> u64 {
    random.draw_log_uniform(SECOND..=1_000 * SECOND)
}

impl Machine {
    pub fn new(random: &mut Random) -> Machine {
        Machine {
            disk: VirtualDisk::new(random.draw_seed()),
            runtime_fs: MemoryFileSystem::new(0),
            clock: Clock::new(0, draw_uptime(random)),
            process: Process::Stopped,
            process_number: 0,
            process_start_time: 0,
            processors: Default::default(),
            conditions: Conditions::default(),
            blocked_events: Vec::new(),
        }
    }

    pub fn may_report_io_error(&self) -> bool {
        self.process_start_time <= self.conditions.disk_failing_until
    }

    /// Whether an injected fault explains an I/O error at `time`. Only a pause, a slow disk or a slow processor
    /// delays its report.
    pub fn is_io_error_expected(&self, time: Nanos) -> bool {
        let conditions = &self.conditions;
        let end_times = [
            conditions.disk_failing_until,
            conditions.disk_hung_until,
            conditions.disk_slow_until,
            conditions.process_paused_until,
            conditions.io_error_postponed_until,
        ];
        let mut end_times = end_times.into_iter().chain(conditions.workers_paused_until);
        self.may_report_io_error() && end_times.any(|end_time| time <= end_time + MAX_IO_ERROR_DELAY)
    }

    pub fn get_member(&self) -> Option<&Member> {
        let Process::Member(member) = &self.process else { return None };
        Some(member)
    }

    pub fn get_member_mut(&mut self) -> Option<&mut Member> {
        let Process::Member(member) = &mut self.process else { return None };
        Some(member)
    }
}
