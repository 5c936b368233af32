//! Starts and stops node processes, as the server and its supervisor would.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::sync::Arc;

use zonemeta_node::{BootMarker, Node, Opened, open_node};
use zonemeta_storage::memory::{EngineFailure, MemoryFileSystem};
use zonemeta_storage::{Engine, StorageError, StorageResult};

use crate::machine::{LivenessThread, LogThread, Member, Process, WorkerThread, draw_uptime};
use crate::threads::ThreadEvent;
use crate::time::{MILLISECOND, Nanos, SECOND, Wakeups};
use crate::world::{CheckResult, Event, World, get_node_id};

const CRASH_DURING_REPLAY_PROBABILITY: f64 = 0.15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopKind {
    /// Unsynced file contents survive in the page cache, and connections are reset.
    Crash,
    PowerLoss,
}

impl World {
    pub fn start_process(&mut self, node: usize) -> CheckResult {
        let _span = tracing::info_span!("node", id = get_node_id(node).0).entered();
        if self.machines[node].conditions.is_switched_off {
            return Ok(());
        }
        let powered_off_until = self.machines[node].conditions.powered_off_until;
        if self.get_time() < powered_off_until {
            self.queue.schedule_after(100 * MILLISECOND, Event::StartProcess { node });
            return Ok(());
        }
        self.machines[node].process_start_time = self.get_time();
        if self.resume_original(node) {
            return Ok(());
        }
        match self.run_interruptibly(node, |world| world.open_disk(node)) {
            None => {}
            Some(Ok(Opened::Joining(joiner))) => {
                tracing::info!("joining");
                self.machines[node].process = Process::Joining(Box::new(joiner));
                self.schedule_thread_event(node, self.get_time(), ThreadEvent::JoinTick);
            }
            Some(Ok(Opened::Member(opened))) => self.start_threads(node, *opened),
            Some(Err(error)) => self.handle_storage_error(node, error)?,
        }
        self.check_disk_identity(node)
    }

    /// Runs blocking disk work, and sometimes crashes the process partway, which returns `None`.
    fn run_interruptibly<T>(
        &mut self,
        node: usize,
        work: impl FnOnce(&mut World) -> StorageResult<T>,
    ) -> Option<StorageResult<T>> {
        if !(self.is_injecting_faults() && self.random.draw_bool(CRASH_DURING_REPLAY_PROBABILITY)) {
            return Some(work(self));
        }
        self.machines[node].disk.fs.fail_after(Some(self.random.draw_log_uniform(1..=64) - 1));
        let result = work(self);
        self.machines[node].disk.fs.fail_after(None);
        if !matches!(result, Err(StorageError::Io(_))) {
            return Some(result);
        }
        self.faults.add_count("crash_during_replay", 1);
        self.stop_process_abruptly(node);
        None
    }

    fn open_disk(&mut self, node: usize) -> StorageResult<Opened> {
        let settings =
            self.scenario.generate_settings(node, self.invariants.is_bootstrapped, &mut self.random);
        let (node_seed, engine_seed) = (self.random.draw_seed(), Cell::new(self.random.draw_seed()));
        let fs = Arc::new(self.machines[node].disk.fs.clone());
        let marker = BootMarker::open(&self.machines[node].runtime_fs, "/boot-marker".as_ref())?;
        let disk = RefCell::new(&mut self.machines[node].disk);
        let open_engine = |path: &Path| -> StorageResult<Arc<dyn Engine>> {
            let seed = engine_seed.replace(engine_seed.get().wrapping_add(1));
            disk.borrow_mut().open_engine(
                path,
                self.scenario.engine_faults,
                self.scenario.build_engine_options(seed),
            )
        };
        open_node(&settings, fs, &open_engine, marker, node_seed)
    }

    fn start_threads(&mut self, node: usize, opened: Node) {
        let Node { map, liveness, workers, assignment, log, engine, disk } = opened;
        let worker_count = workers.len();
        tracing::info!("started with {worker_count} workers");
        self.activity.add_count("process_starts", 1);
        let build_thread =
            |worker| WorkerThread { worker, inputs: Vec::new(), view: None, wakeups: Wakeups::default() };
        let member = Member {
            scheduler: Default::default(),
            map,
            assignment,
            engine,
            disk,
            workers: workers.into_iter().map(build_thread).collect(),
            liveness: LivenessThread {
                liveness,
                heartbeats: Vec::new(),
                reports: Vec::new(),
                wakeups: Wakeups::default(),
            },
            log: LogThread { writer: log, queued: Vec::new(), in_progress: Vec::new() },
            client: self.add_client(node),
        };
        self.machines[node].process = Process::Member(Box::new(member));
        if let Some((waived, _)) = self.damage.waiver.filter(|&(_, end_time)| self.get_time() <= end_time) {
            self.waive_node(waived);
        }
        self.wake_liveness(node, self.get_time());
        (0..worker_count).for_each(|worker| self.wake_worker(node, worker, self.get_time()));
    }

    /// Only an injected fault may cause a storage error.
    pub fn handle_storage_error(&mut self, node: usize, error: StorageError) -> CheckResult {
        let machine = &self.machines[node];
        match error {
            StorageError::Corruption(reason) if machine.get_member().is_some() => {
                self.abandon_disk(node, &reason)
            }
            StorageError::Io(_)
                if !self.operator.is_active(node) && error.to_string().contains("--destroyed-node") =>
            {
                self.activity.add_count("exits_of_destroyed_nodes", 1);
                self.switch_off_node(node);
                Ok(())
            }
            StorageError::Io(_) if machine.is_io_error_expected(self.get_time()) => {
                tracing::info!("exits: {error}");
                self.activity.add_count("exits_after_io_error", 1);
                self.end_io_errors(node);
                self.stop_process_abruptly(node);
                Ok(())
            }
            _ => Err(format!("node {} exited: {error}", get_node_id(node))),
        }
    }

    pub fn end_io_errors(&mut self, node: usize) {
        let disk = &self.machines[node].disk;
        disk.fs.fail_after(None);
        disk.update_engine_faults(|faults| {
            faults.failure.take_if(|failure| *failure == EngineFailure::Io);
        });
    }

    pub fn abandon_disk(&mut self, node: usize, reason: &str) -> CheckResult {
        tracing::info!("abandons its disk: {reason}");
        self.record_late_witness(node, reason);
        if !self.damage.is_damaged(node) {
            return Err(format!("node {} abandoned an undamaged disk: {reason}", get_node_id(node)));
        }
        let abandon = |world: &mut World| world.get_member(node).disk.abandon();
        match self.run_interruptibly(node, abandon) {
            None => {}
            Some(Ok(())) => self.stop_process(node, StopKind::Crash, MILLISECOND),
            Some(Err(error)) => self.handle_storage_error(node, error)?,
        }
        Ok(())
    }

    /// Returns the previous memory. The node must be stopped.
    pub fn replace_host_memory(&mut self, node: usize, runtime_fs: MemoryFileSystem) -> MemoryFileSystem {
        self.waits.record_reboot(node);
        std::mem::replace(&mut self.machines[node].runtime_fs, runtime_fs)
    }

    fn stop_process_abruptly(&mut self, node: usize) {
        let kind = self.random.choose_item(&[StopKind::Crash, StopKind::PowerLoss]);
        let downtime = self.random.draw_log_uniform(10 * MILLISECOND..=SECOND);
        self.stop_process(node, kind, downtime);
    }

    /// Also schedules the restart, so the caller ensures that none is pending.
    pub fn stop_process(&mut self, node: usize, kind: StopKind, downtime: Nanos) {
        tracing::info!("node {} stops for {downtime} ns: {kind:?}", get_node_id(node));
        self.record_stopped_logs(node);
        let time = self.get_time();
        let machine = &mut self.machines[node];
        if let Process::Member(mut member) = std::mem::replace(&mut machine.process, Process::Stopped) {
            self.clients.remove_client(member.client);
            let records = member.log.list_records_in_progress();
            if !records.is_empty() {
                // The append stops at a random step, or completes without anyone learning of it.
                machine.disk.fs.fail_after(Some(self.random.draw_uniform(0..=5)));
                let _ = member.log.writer.append(&records);
                machine.disk.fs.fail_after(None);
            }
            let elections = member.workers.iter().map(|thread| thread.worker.get_statistics().election_count);
            self.activity.add_count("elections", elections.sum());
            let tails = member.workers.iter().map(|thread| thread.worker.get_statistics().tail_count);
            self.activity.add_count("tails_before_a_stop", tails.sum());
        }
        machine.process_number += 1;
        machine.blocked_events.clear();
        match kind {
            StopKind::Crash => self.reset_connections(node),
            StopKind::PowerLoss => {
                machine.disk.fs.simulate_power_loss();
                machine.clock.set_reading(time, draw_uptime(&mut self.random));
                self.replace_host_memory(node, MemoryFileSystem::new(0));
            }
        }
        self.queue.schedule_after(downtime, Event::StartProcess { node });
    }
}
