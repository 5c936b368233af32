//! One machine. Each step runs every thread of its process once, as the server would.

use std::mem::take;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zonemeta_node::{
    BootMarker, Effect, Exchange, Input, JOIN_INTERVAL, Job, Joiner, Node, NodeSettings, Opened, PeerFrame,
    Worker, open_node,
};
use zonemeta_protocol::{
    BootstrapRequest, DiskId, MonotonicTime, Now, Output, ReplicaStatus, Response, SigningKey, codec,
};
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{Engine, IoScheduler, StorageError, StorageResult};

use super::{Kind, Network, Packet, STEP, VirtualDisk};

pub const START_WALL_MS: u64 = 1_800_000_000_000;

/// A change also affects the operations in progress. `Duration::MAX` hangs them.
pub struct Conditions {
    pub is_paused: bool,
    /// Whether both clocks stop while `is_paused`, as under a hypervisor.
    pub pause_stops_clocks: bool,
    pub are_workers_paused: bool,
    /// Delays a migrating shard, and with it every later input of its target.
    pub are_migrations_delayed: bool,
    /// By worker, the fraction of time for which it appears to run. Workers without an entry measure nothing.
    pub worker_loads: Vec<f64>,
    pub sync_latency: Duration,
    pub read_latency: Duration,
    /// Whether the scheduler takes `read_latency` for that of the device.
    pub are_reads_from_device: bool,
    pub background_latency: Duration,
    pub wall_offset_ms: i64,
    /// Whether exchanges wait for a result from the scenario. Otherwise all but catalog syncs end without a reply.
    pub are_exchanges_held: bool,
}

enum LogCommand {
    Append { worker_index: usize, number: u64, record: Bytes },
    Release { worker_index: usize, sequence: u64 },
}

struct Member {
    node: Node,
    /// Each with its worker's index.
    inputs: Vec<(usize, Input)>,
    queued_commands: Vec<LogCommand>,
    syncing_commands: Vec<LogCommand>,
    sync_started_at: Duration,
    /// Only estimates the disk. Repair is not paced.
    scheduler: IoScheduler,
    /// Each with its start time and its worker's index.
    jobs: Vec<(Duration, usize, Job)>,
    /// By worker.
    runnable_times: Vec<Duration>,
}

enum Process {
    Stopped,
    Starting,
    Joining { joiner: Box<Joiner>, tick_at: Duration },
    Member(Box<Member>),
}

pub struct Machine {
    pub settings: NodeSettings,
    pub disk: VirtualDisk,
    /// The host's memory, with the boot marker.
    pub runtime_fs: MemoryFileSystem,
    pub conditions: Conditions,
    /// Every disk ID under which the node has run as a member.
    pub disk_ids: Vec<DiskId>,
    /// The I/O error that stopped the process.
    pub exit_error: Option<String>,
    /// Every log record submitted.
    pub log_records: Vec<Bytes>,
    /// For the node's own client. None is executed.
    pub operations: Vec<zonemeta_protocol::Operation>,
    /// Those of `operations` that wait for a result.
    pub held_exchanges: Vec<(Exchange, zonemeta_protocol::Operation)>,
    /// The worker index of every release of the log.
    pub log_releases: Vec<usize>,
    /// The total time for which the clocks were stopped.
    pub(super) stopped_time: Duration,
    pub(super) signing_key: Option<SigningKey>,
    pub(super) inbox: Vec<Packet>,
    pub(super) responses: Vec<Response>,
    process: Process,
    seed: u64,
}

impl Machine {
    pub(super) fn new(settings: NodeSettings, seed: u64) -> Machine {
        let conditions = Conditions {
            is_paused: false,
            pause_stops_clocks: false,
            are_workers_paused: false,
            are_migrations_delayed: false,
            worker_loads: Vec::new(),
            sync_latency: STEP,
            read_latency: STEP,
            are_reads_from_device: false,
            background_latency: STEP,
            wall_offset_ms: 0,
            are_exchanges_held: false,
        };
        Machine {
            settings,
            disk: VirtualDisk::new(seed),
            runtime_fs: MemoryFileSystem::new(0),
            conditions,
            disk_ids: Vec::new(),
            exit_error: None,
            log_records: Vec::new(),
            operations: Vec::new(),
            held_exchanges: Vec::new(),
            log_releases: Vec::new(),
            stopped_time: Duration::ZERO,
            signing_key: None,
            inbox: Vec::new(),
            responses: Vec::new(),
            process: Process::Starting,
            seed,
        }
    }

    /// Loses the process, the unsynced writes and the boot marker.
    pub fn power_off(&mut self) {
        self.kill_process();
        self.runtime_fs = MemoryFileSystem::new(0);
    }

    /// Like [`Machine::power_off`], but keeps the boot marker.
    pub fn kill_process(&mut self) {
        self.process = Process::Stopped;
        self.disk.simulate_power_loss();
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.process, Process::Stopped)
    }

    pub fn power_on(&mut self) {
        assert!(self.is_stopped(), "node {} is running", self.settings.node_id);
        (self.process, self.exit_error) = (Process::Starting, None);
    }

    pub fn cycle_power(&mut self) {
        self.power_off();
        self.power_on();
    }

    /// Restarts the node on `disk`.
    pub fn replace_disk(&mut self, disk: VirtualDisk) {
        self.disk = disk;
        self.cycle_power();
    }

    /// Becomes another host, which is off and has a copy of the disk. Returns the original, whose process is paused until
    /// the caller puts it back.
    pub fn move_to_copy(&mut self) -> Machine {
        let copy = Machine {
            disk: self.disk.copy_image(),
            process: Process::Stopped,
            signing_key: self.signing_key,
            ..Machine::new(self.settings.clone(), self.seed + 1000)
        };
        std::mem::replace(self, copy)
    }

    pub fn wipe_disk(&mut self) {
        self.replace_disk(VirtualDisk::new(self.seed));
    }

    pub fn start_drain(&mut self) {
        let Process::Member(member) = &mut self.process else { panic!("the node is not a running member") };
        member.node.liveness.start_drain();
    }

    pub fn get_workers(&mut self) -> &mut [Worker] {
        let Process::Member(member) = &mut self.process else { return &mut [] };
        &mut member.node.workers
    }

    /// Queues `input` for worker 0.
    pub fn push_input(&mut self, input: Input) {
        let Process::Member(member) = &mut self.process else { panic!("the node is not a member") };
        member.inputs.push((0, input));
    }

    pub fn get_node(&self) -> Option<&Node> {
        if let Process::Member(member) = &self.process { Some(&member.node) } else { None }
    }

    pub(super) fn list_replicas(&self, time: Duration) -> Vec<ReplicaStatus> {
        let workers = self.get_node().into_iter().flat_map(|node| &node.workers);
        workers.flat_map(|worker| worker.list_replicas(self.read_clocks(time))).collect()
    }

    /// Monotonic clocks have unrelated origins.
    pub(super) fn read_clocks(&self, time: Duration) -> Now {
        let time = time - self.stopped_time;
        let uptime = Duration::from_secs(1000 * u64::from(self.settings.node_id.0)) + time;
        let wall_ms = START_WALL_MS + time.as_millis() as u64;
        Now {
            monotonic: MonotonicTime::default() + uptime,
            wall_ms: wall_ms.saturating_add_signed(self.conditions.wall_offset_ms),
        }
    }

    pub fn send_input(&mut self, worker_index: usize, input: Input) {
        if let Process::Member(member) = &mut self.process {
            member.inputs.push((worker_index, input));
        }
    }

    pub(super) fn run_step(
        &mut self,
        time: Duration,
        network: &mut Network,
        bootstrap: &mut BootstrapRequest,
    ) {
        if self.conditions.is_paused {
            self.stopped_time += STEP * self.conditions.pause_stops_clocks.into();
            return;
        }
        let packets = take(&mut self.inbox);
        let result = match self.process {
            Process::Stopped => Ok(()),
            Process::Starting => self.start_process(time),
            Process::Joining { .. } => self.run_joiner(time, packets, network, bootstrap),
            Process::Member(_) => self.run_member(time, packets, network),
        };
        match (result, self.get_node()) {
            (Ok(()), _) => {}
            (Err(StorageError::Corruption(_)), Some(node)) => {
                node.disk.abandon().unwrap();
                self.process = Process::Starting;
            }
            (Err(StorageError::Io(error)), _) => {
                (self.process, self.exit_error) = (Process::Stopped, Some(error.to_string()));
            }
            (Err(error), _) => panic!("node {} failed: {error}", self.settings.node_id),
        }
    }

    fn start_process(&mut self, time: Duration) -> StorageResult<()> {
        self.seed += 1;
        let marker = BootMarker::open(&self.runtime_fs, "/boot-marker".as_ref())?;
        let open_engine = |path: &Path| Ok(self.disk.open_engine(path) as Arc<dyn Engine>);
        self.process =
            match open_node(&self.settings, Arc::new(self.disk.fs.clone()), &open_engine, marker, self.seed)?
            {
                Opened::Joining(joiner) => Process::Joining { joiner: Box::new(joiner), tick_at: time },
                Opened::Member(node) => {
                    self.signing_key = Some(node.workers[0].derive_signing_key());
                    if !self.disk_ids.contains(&node.disk.get_disk_id()) {
                        self.disk_ids.push(node.disk.get_disk_id());
                    }
                    Process::Member(Box::new(Member {
                        node: *node,
                        inputs: Vec::new(),
                        queued_commands: Vec::new(),
                        syncing_commands: Vec::new(),
                        sync_started_at: time,
                        scheduler: IoScheduler::default(),
                        jobs: Vec::new(),
                        runnable_times: Vec::new(),
                    }))
                }
            };
        Ok(())
    }

    fn run_joiner(
        &mut self,
        time: Duration,
        packets: Vec<Packet>,
        network: &mut Network,
        bootstrap: &mut BootstrapRequest,
    ) -> StorageResult<()> {
        let Process::Joining { joiner, tick_at } = &mut self.process else { unreachable!() };
        joiner.advance_bootstrap(bootstrap)?;
        let mut frames = Vec::new();
        if time >= *tick_at {
            *tick_at = time + JOIN_INTERVAL;
            frames = joiner.handle_tick();
        }
        for packet in packets.iter().filter(|packet| packet.header.kind != Kind::NodeHeartbeat) {
            joiner.handle_frame(packet.header.from, codec::decode_message(&packet.bytes).unwrap())?;
        }
        frames.iter().for_each(|(to, frame)| network.send_frame(time, self.settings.node_id, *to, frame));
        if joiner.is_joined() {
            self.process = Process::Starting;
        }
        Ok(())
    }

    fn run_member(
        &mut self,
        time: Duration,
        packets: Vec<Packet>,
        network: &mut Network,
    ) -> StorageResult<()> {
        let now = self.read_clocks(time);
        let Process::Member(member) = &mut self.process else { unreachable!() };
        member.receive_packets(now, packets);
        member.run_liveness(now, time, network)?;
        member.run_log(now.monotonic, time, &self.conditions)?;
        if self.conditions.are_reads_from_device && member.jobs.iter().any(|(_, _, job)| job.is_foreground())
        {
            member.scheduler.record_read(now.monotonic, self.conditions.read_latency);
        }
        member.run_jobs(time, &self.conditions);
        if self.conditions.are_workers_paused {
            return Ok(());
        }
        for (worker_index, effect) in member.run_workers(now, &self.conditions)? {
            match effect {
                Effect::Respond { response, .. } => self.responses.push(response),
                Effect::Send { to, frame } => network.send_frame(time, self.settings.node_id, to, &frame),
                Effect::AppendLog { number, record } => {
                    self.log_records.push(record.clone());
                    member.queued_commands.push(LogCommand::Append { worker_index, number, record });
                }
                Effect::ReleaseLog { sequence } => {
                    self.log_releases.push(worker_index);
                    member.queued_commands.push(LogCommand::Release { worker_index, sequence });
                }
                Effect::Run(job) => member.jobs.push((time, worker_index, job)),
                Effect::Forward { worker_index, input } => member.inputs.push((worker_index, input)),
                Effect::Report(mut report) => {
                    Worker::add_disk_estimates(&mut report, &member.scheduler, now.monotonic);
                    member.node.liveness.handle_report(now, report)
                }
                // These machines have no client, so their catalog caches stay empty.
                Effect::RunOperation(operation) => self.operations.push(operation),
                Effect::RunExchange { exchange, operation, .. } => {
                    if self.conditions.are_exchanges_held || matches!(exchange, Exchange::CatalogSync { .. })
                    {
                        self.held_exchanges.push((exchange, operation.clone()));
                    } else {
                        member.inputs.push((worker_index, Input::ExchangeResult(exchange, Ok(Output::Done))));
                    }
                    self.operations.push(operation)
                }
            }
        }
        Ok(())
    }
}

impl Member {
    fn receive_packets(&mut self, now: Now, packets: Vec<Packet>) {
        for Packet { header, bytes } in packets {
            if header.kind == Kind::NodeHeartbeat {
                self.node.liveness.handle_heartbeat(now, codec::decode_message(&bytes).unwrap());
                continue;
            }
            let frame: PeerFrame = codec::decode_message(&bytes).unwrap();
            for (worker_index, frame) in frame.split_by_worker(&self.node.assignment) {
                self.inputs.push((worker_index, Input::Peer { from: header.from, frame }));
            }
        }
    }

    fn run_liveness(&mut self, now: Now, time: Duration, network: &mut Network) -> StorageResult<()> {
        let output = self.node.liveness.poll(now);
        if let Some(rollback_evidence) = output.rollback_evidence {
            return Err(StorageError::Corruption(rollback_evidence));
        }
        output.heartbeats.iter().for_each(|heartbeat| network.send_heartbeat(time, heartbeat));
        if let Some(view) = output.view {
            // A view precedes the other inputs, and supersedes an undelivered view.
            self.inputs.retain(|(_, input)| !matches!(input, Input::Liveness(_)));
            let views = (0..self.node.workers.len()).map(|index| (index, Input::Liveness(view.clone())));
            self.inputs.splice(..0, views);
        }
        Ok(())
    }

    /// A batch reaches the file system only when its sync ends.
    fn run_log(&mut self, now: MonotonicTime, time: Duration, conditions: &Conditions) -> StorageResult<()> {
        let latency = time - self.sync_started_at;
        if latency >= conditions.sync_latency {
            let commands = take(&mut self.syncing_commands);
            let records = commands.iter().filter_map(|command| match command {
                LogCommand::Append { record, .. } => Some(record.clone()),
                LogCommand::Release { .. } => None,
            });
            let records: Vec<Bytes> = records.collect();
            let position =
                if records.is_empty() { Default::default() } else { self.node.log.append(&records)? };
            if !records.is_empty() {
                self.scheduler.finish_log_sync(now);
            }
            for command in commands {
                match command {
                    LogCommand::Append { worker_index, number, .. } => {
                        self.inputs.push((worker_index, Input::LogSynced { number, position }));
                    }
                    LogCommand::Release { worker_index, sequence } => {
                        self.node.log.release(worker_index, sequence)?;
                    }
                }
            }
        }
        if self.syncing_commands.is_empty() {
            (self.syncing_commands, self.sync_started_at) = (take(&mut self.queued_commands), time);
            let sizes = self.syncing_commands.iter().map(|command| match command {
                LogCommand::Append { record, .. } => record.len() as u64,
                LogCommand::Release { .. } => 0,
            });
            if let size_bytes @ 1.. = sizes.sum() {
                self.scheduler.start_log_sync(now, size_bytes, self.node.workers.len());
            }
        }
        Ok(())
    }

    fn run_jobs(&mut self, time: Duration, conditions: &Conditions) {
        let is_due = |(started_at, _, job): &mut (Duration, usize, Job)| {
            let latency =
                if job.is_foreground() { conditions.read_latency } else { conditions.background_latency };
            time - *started_at >= latency
        };
        for (_, worker_index, job) in self.jobs.extract_if(.., is_due) {
            self.inputs.push((worker_index, Input::Completion(job.run(&*self.node.engine))));
        }
    }

    fn run_workers(&mut self, now: Now, conditions: &Conditions) -> StorageResult<Vec<(usize, Effect)>> {
        for (worker_index, input) in take(&mut self.inputs) {
            let is_delayed = matches!(input, Input::Migration(_)) && conditions.are_migrations_delayed;
            match is_delayed || self.inputs.iter().any(|(index, _)| *index == worker_index) {
                true => self.inputs.push((worker_index, input)),
                false => self.node.workers[worker_index].handle_input(now, input)?,
            }
        }
        self.runnable_times.resize(self.node.workers.len(), Duration::ZERO);
        for (index, &load) in conditions.worker_loads.iter().enumerate() {
            self.runnable_times[index] += STEP.mul_f64(load);
            self.node.workers[index].record_runnable_time(now.monotonic, self.runnable_times[index]);
        }
        let mut all_effects = Vec::new();
        for (worker_index, worker) in self.node.workers.iter_mut().enumerate() {
            let mut effects = Vec::new();
            worker.collect_effects(now, &mut effects)?;
            all_effects.extend(effects.into_iter().map(|effect| (worker_index, effect)));
        }
        Ok(all_effects)
    }
}
