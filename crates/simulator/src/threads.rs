//! Runs the threads of a node process: the joiner, or liveness, the workers, the log and the job pools.

use std::mem::take;
use std::time::Duration;

use zonemeta_client::Options;
use zonemeta_liveness::Heartbeat;
use zonemeta_node::{ConnectionId, Effect, Input, JOIN_INTERVAL, Job, MAX_PEER_FRAME_BYTES, PeerFrame};
use zonemeta_protocol::{NodeId, Now, Request, RequestBody, ShardRequest, codec};
use zonemeta_storage::RingTask;
use zonemeta_storage::{StorageError, StorageResult};

use crate::clients::Caller;
use crate::machine::{LogCommand, Member, Process};
use crate::network::{Channel, Link};
use crate::process::StopKind;
use crate::time::{MICROSECOND, MILLISECOND, Nanos};
use crate::world::{CheckResult, Event, World, get_node_id, get_node_index};

/// Per tick of a worker.
const MIGRATION_PROBABILITY: f64 = 0.05;

/// What a machine receives from the network.
#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "most messages are requests and responses")]
pub enum Message {
    Heartbeat(Box<Heartbeat>),
    Frame { from: NodeId, bytes: Vec<u8> },
    Request { connection_index: usize, request: Request },
}

pub enum ThreadEvent {
    JoinTick,
    JoinFrame { from: NodeId, frame: PeerFrame },
    RunLiveness,
    RunWorker(usize),
    FinishLogWrite,
    RunJob { worker: usize, job: Job },
    DeliverInput { worker: usize, input: Box<Input> },
}

impl World {
    pub fn get_member(&mut self, node: usize) -> &mut Member {
        self.machines[node].get_member_mut().expect("events of a stopped process are dropped")
    }

    pub fn read_node_time(&self, node: usize) -> Now {
        self.machines[node].clock.read_time(self.get_time())
    }

    pub fn schedule_thread_event(&mut self, node: usize, time: Nanos, event: ThreadEvent) {
        let process_number = self.machines[node].process_number;
        self.queue.schedule_at(time, Event::Thread { node, process_number, event });
    }

    /// A storage error stops the process.
    pub fn handle_thread_event(&mut self, node: usize, event: ThreadEvent) -> CheckResult {
        let resume_time = self.find_resume_time(node, &event);
        if resume_time == Nanos::MAX {
            self.machines[node].blocked_events.push(event);
            return Ok(());
        } else if self.get_time() < resume_time {
            // A later, shorter fault overwrites the end time, but does not reschedule this event.
            if !matches!(event, ThreadEvent::RunLiveness) {
                let postponed_until = &mut self.machines[node].conditions.io_error_postponed_until;
                *postponed_until = resume_time.max(*postponed_until);
            }
            let delay = self.random.draw_uniform(0..=MILLISECOND);
            self.schedule_thread_event(node, resume_time + delay, event);
            return Ok(());
        }
        if let ThreadEvent::RunWorker(worker) = event
            && let busy_until = self.machines[node].processors[worker].busy_until
            && self.get_time() < busy_until
        {
            let machine = &mut self.machines[node];
            if machine.is_io_error_expected(self.queue.get_time()) {
                let postponed_until = &mut machine.conditions.io_error_postponed_until;
                *postponed_until = busy_until.max(*postponed_until);
            }
            self.schedule_thread_event(node, busy_until, event);
            return Ok(());
        }
        let _span = tracing::info_span!("node", id = get_node_id(node).0).entered();
        let result = match event {
            ThreadEvent::JoinTick => self.run_joiner(node, None),
            ThreadEvent::JoinFrame { from, frame } => self.run_joiner(node, Some((from, frame))),
            ThreadEvent::RunLiveness => self.run_liveness(node),
            ThreadEvent::RunWorker(worker) => self.run_worker(node, worker),
            ThreadEvent::FinishLogWrite => self.finish_log_write(node),
            ThreadEvent::RunJob { worker, job } => {
                let engine = &*self.get_member(node).engine;
                let result = if job.get_block_reads().is_resumable() {
                    job.get_block_reads().run_pending_reads();
                    job.resume(engine)
                } else {
                    Ok(job.run(engine))
                };
                let completion = match result {
                    Ok(completion) => completion,
                    Err(job) => {
                        self.run_effect(node, worker, Effect::Run(job));
                        return Ok(());
                    }
                };
                let (input, time) = (Box::new(Input::Completion(completion)), self.draw_wakeup_time());
                self.schedule_thread_event(node, time, ThreadEvent::DeliverInput { worker, input });
                Ok(())
            }
            ThreadEvent::DeliverInput { worker, input } => {
                self.send_to_worker(node, worker, *input);
                Ok(())
            }
        };
        result.or_else(|error| self.handle_storage_error(node, error))
    }

    /// Ends the pauses and the hung disk of `node`.
    pub fn resume_threads(&mut self, node: usize) {
        let (time, conditions) = (self.queue.get_time(), &mut self.machines[node].conditions);
        let end_times = [&mut conditions.process_paused_until, &mut conditions.disk_hung_until];
        for end_time in end_times.into_iter().chain(&mut conditions.workers_paused_until) {
            *end_time = time.min(*end_time);
        }
        for event in take(&mut self.machines[node].blocked_events) {
            let time = self.draw_wakeup_time();
            self.schedule_thread_event(node, time, event);
        }
    }

    /// Returns when the thread that handles `event` is neither paused nor waiting for a hung disk.
    fn find_resume_time(&self, node: usize, event: &ThreadEvent) -> Nanos {
        let conditions = &self.machines[node].conditions;
        conditions.process_paused_until.max(match event {
            ThreadEvent::RunLiveness => conditions.liveness_paused_until,
            ThreadEvent::RunWorker(worker) => conditions.workers_paused_until[*worker],
            ThreadEvent::FinishLogWrite | ThreadEvent::RunJob { .. } => conditions.disk_hung_until,
            _ => 0,
        })
    }

    fn draw_wakeup_time(&mut self) -> Nanos {
        self.get_time() + self.random.draw_log_uniform(5 * MICROSECOND..=MILLISECOND)
    }

    fn draw_disk_time(&mut self, node: usize, typical_latency: Nanos) -> Nanos {
        let is_slow = self.get_time() < self.machines[node].conditions.disk_slow_until;
        let latency = if is_slow { 500 * MILLISECOND } else { typical_latency };
        self.get_time() + self.random.draw_uniform(latency / 4..=latency)
    }

    fn send_message(&mut self, from: usize, to: NodeId, channel: Channel, message: Message) {
        // A member takes addresses from its map.
        if self.machines[from].get_member().is_some_and(|member| member.map.get_map().find_node(to).is_none())
        {
            return;
        }
        let node = get_node_index(to);
        let link = Link { channel, from, to: node };
        let time = self.get_time();
        let frame_delay = match &message {
            Message::Frame { bytes, .. } => self.network.queue_frame(link, time, bytes.len()),
            _ => Some(0),
        };
        let Some(time) = frame_delay
            .and_then(|delay| self.network.draw_delayed_delivery_time(link, time, delay, &mut self.random))
        else {
            return;
        };
        if let Some(time) = self.network.draw_duplicate_time(time, &mut self.random) {
            self.queue.schedule_at(time, Event::Message { node, message: message.clone() });
        }
        self.queue.schedule_at(time, Event::Message { node, message });
    }

    fn send_frame(&mut self, node: usize, to: NodeId, frame: &PeerFrame) {
        tracing::trace!("sends to node {to}: {frame:?}");
        let bytes = codec::encode_message(frame);
        assert!(bytes.len() <= MAX_PEER_FRAME_BYTES, "a frame has {} bytes", bytes.len());
        self.add_to_digest(&bytes);
        self.send_message(node, to, Channel::Data, Message::Frame { from: get_node_id(node), bytes });
    }

    pub fn receive_message(&mut self, node: usize, message: Message) {
        let assignment = self.machines[node].get_member().map(|member| member.assignment.clone());
        match message {
            Message::Heartbeat(heartbeat) => {
                if let Some(member) = self.machines[node].get_member_mut() {
                    member.liveness.heartbeats.push(*heartbeat);
                    let time = self.draw_wakeup_time();
                    self.wake_liveness(node, time);
                }
            }
            Message::Frame { from, bytes } => {
                let frame: PeerFrame =
                    codec::decode_message(&bytes).expect("a frame decodes as it was encoded");
                if let Some(assignment) = assignment {
                    for (worker, frame) in frame.split_by_worker(&assignment) {
                        self.send_to_worker(node, worker, Input::Peer { from, frame });
                    }
                } else if matches!(self.machines[node].process, Process::Joining(_)) {
                    self.schedule_thread_event(node, self.get_time(), ThreadEvent::JoinFrame { from, frame });
                }
            }
            Message::Request { connection_index, request } => {
                if let (true, Some(assignment)) = (self.accept_request(connection_index), assignment) {
                    let worker = assignment.find_request_worker(&request.body);
                    if let RequestBody::Shard(_, ShardRequest::Write(write)) = &request.body {
                        self.workload.stripes.extend(write.position.split().map(|(slot, id, _)| (slot, id)));
                    }
                    let connection = ConnectionId(connection_index as u64);
                    let received_at = self.read_node_time(node).monotonic;
                    tracing::trace!("node {} receives {request:?} on {connection:?}", get_node_id(node));
                    self.send_to_worker(
                        node,
                        worker,
                        Input::Request { connection, request, size_bytes: 200, received_at },
                    );
                }
            }
        }
    }

    /// `frame` is `None` for a tick.
    fn run_joiner(&mut self, node: usize, frame: Option<(NodeId, PeerFrame)>) -> StorageResult<()> {
        if frame.is_none() {
            let time = self.get_time() + JOIN_INTERVAL.as_nanos() as Nanos;
            self.schedule_thread_event(node, time, ThreadEvent::JoinTick);
        }
        let Process::Joining(joiner) = &mut self.machines[node].process else {
            unreachable!("node {node} has joined")
        };
        let frames = match frame {
            Some((from, frame)) => joiner.handle_frame(from, frame).map(|()| Vec::new())?,
            None => joiner.advance_bootstrap(&mut self.bootstrap).map(|()| joiner.handle_tick())?,
        };
        if joiner.is_joined() {
            self.stop_process(node, StopKind::Crash, MILLISECOND);
        }
        frames.iter().for_each(|(to, frame)| self.send_frame(node, *to, frame));
        Ok(())
    }

    pub fn wake_liveness(&mut self, node: usize, time: Nanos) {
        if self.get_member(node).liveness.wakeups.add_wakeup(time) {
            self.schedule_thread_event(node, time, ThreadEvent::RunLiveness);
        }
    }

    fn run_liveness(&mut self, node: usize) -> StorageResult<()> {
        let (now, clock) = (self.read_node_time(node), self.machines[node].clock);
        let member = self.get_member(node);
        let thread = &mut member.liveness;
        thread.wakeups.remove_earliest();
        thread.reports.drain(..).for_each(|report| thread.liveness.handle_report(now, report));
        thread.heartbeats.drain(..).for_each(|heartbeat| thread.liveness.handle_heartbeat(now, heartbeat));
        let output = thread.liveness.poll(now);
        let deadline = clock.convert_deadline(thread.liveness.get_deadline());
        if let Some(rollback_evidence) = output.rollback_evidence {
            return Err(StorageError::Corruption(rollback_evidence));
        }
        if let Some(view) = output.view {
            member.workers.iter_mut().for_each(|thread| thread.view = Some(view.clone()));
            if output.is_urgent {
                tracing::trace!("{view:?}");
                for worker in 0..member.workers.len() {
                    let time = self.draw_wakeup_time();
                    self.wake_worker(node, worker, time);
                }
            }
        }
        for heartbeat in output.heartbeats {
            self.send_message(
                node,
                heartbeat.to,
                Channel::Heartbeat,
                Message::Heartbeat(Box::new(heartbeat)),
            );
        }
        self.wake_liveness(node, deadline.max(self.get_time() + MICROSECOND));
        Ok(())
    }

    pub fn wake_worker(&mut self, node: usize, worker: usize, time: Nanos) {
        if self.get_member(node).workers[worker].wakeups.add_wakeup(time) {
            self.schedule_thread_event(node, time, ThreadEvent::RunWorker(worker));
        }
    }

    pub fn send_to_worker(&mut self, node: usize, worker: usize, input: Input) {
        let inputs = &mut self.get_member(node).workers[worker].inputs;
        inputs.push(input);
        if inputs.len() == 1 {
            let time = self.draw_wakeup_time();
            self.wake_worker(node, worker, time);
        }
    }

    fn run_worker(&mut self, node: usize, worker: usize) -> StorageResult<()> {
        let (now, clock) = (self.read_node_time(node), self.machines[node].clock);
        let thread = &mut self.get_member(node).workers[worker];
        thread.wakeups.remove_earliest();
        let input_count = thread.inputs.len();
        for input in thread.view.take().map(Input::Liveness).into_iter().chain(thread.inputs.drain(..)) {
            thread.worker.handle_input(now, input)?;
        }
        let mut effects = Vec::new();
        thread.worker.collect_effects(now, &mut effects)?;
        let deadline = match thread.worker.has_queued_requests() {
            true => self.draw_wakeup_time(),
            false => clock.convert_deadline(thread.worker.get_deadline()),
        };
        self.wake_worker(node, worker, deadline.max(self.get_time() + MICROSECOND));
        self.machines[node].processors[worker]
            .add_items(self.queue.get_time(), (input_count + effects.len()) as u64);
        if !self.scenario.has_default_tunables {
            self.check_commits(node, worker);
        }
        effects.into_iter().for_each(|effect| self.run_effect(node, worker, effect));
        Ok(())
    }

    fn run_effect(&mut self, node: usize, worker: usize, effect: Effect) {
        match effect {
            Effect::Respond { connection, response } => {
                tracing::trace!("responds {response:?} on {connection:?}");
                self.send_response(connection.0 as usize, response);
            }
            Effect::Send { to, frame } => self.send_frame(node, to, &frame),
            Effect::AppendLog { number, record } => {
                self.queue_log_command(node, LogCommand::Append(worker, number, record))
            }
            Effect::ReleaseLog { sequence } => {
                self.queue_log_command(node, LogCommand::Release(worker, sequence))
            }
            Effect::Run(job) => {
                let time = self
                    .draw_disk_time(node, if job.is_foreground() { MILLISECOND } else { 60 * MILLISECOND });
                self.schedule_thread_event(node, time, ThreadEvent::RunJob { worker, job });
            }
            Effect::Forward { worker_index, input } => {
                self.activity.add_count("migrations", matches!(input, Input::Migration(_)).into());
                self.send_to_worker(node, worker_index, input)
            }
            Effect::RunOperation(operation) => {
                let client = self.get_member(node).client;
                self.submit_operation(client, operation, Options::default(), Caller::Worker(worker, None));
            }
            Effect::RunExchange { exchange, operation, timeout } => {
                let (client, caller) = (self.get_member(node).client, Caller::Worker(worker, Some(exchange)));
                self.submit_operation(client, operation, Options::with_timeout(timeout), caller);
            }
            Effect::Report(mut report) => {
                let now = self.read_node_time(node).monotonic;
                let busy_time = Duration::from_nanos(self.machines[node].processors[worker].total_busy_time);
                let member = self.get_member(node);
                member.workers[worker].worker.record_runnable_time(now, busy_time);
                member.workers[worker].worker.update_scheduler(&mut member.scheduler, now);
                zonemeta_node::Worker::add_disk_estimates(&mut report, &member.scheduler, now);
                member.liveness.reports.push(report);
                self.start_random_migration(node, worker);
            }
        }
    }

    /// The load of a fault run is too low for workers to start many themselves.
    fn start_random_migration(&mut self, node: usize, worker: usize) {
        let worker_count = self.get_member(node).workers.len();
        if worker_count == 1 || !self.is_injecting_faults() || !self.random.draw_bool(MIGRATION_PROBABILITY) {
            return;
        }
        let replicas = self.get_member(node).workers[worker].worker.inspect_replicas();
        let shard_ids: Vec<_> = replicas.map(|replica| replica.descriptor.id).collect();
        if !shard_ids.is_empty() {
            let shard_id = self.random.choose_item(&shard_ids);
            let source = &mut self.get_member(node).workers[worker].worker;
            source.start_migration(shard_id, (worker + 1) % worker_count);
        }
    }

    /// Returns the replica that is on its way between two workers of `node`.
    pub fn find_migrating_replica(&self, node: usize) -> Option<&zonemeta_protocol::ReplicaInspection> {
        let mut inputs = self.machines[node].get_member()?.workers.iter().flat_map(|thread| &thread.inputs);
        inputs.find_map(|input| match input {
            Input::Migration(migrating) => Some(&migrating.inspection),
            _ => None,
        })
    }

    pub fn is_shard_between_workers(&self) -> bool {
        (0..self.machines.len()).any(|node| self.find_migrating_replica(node).is_some())
    }

    fn queue_log_command(&mut self, node: usize, command: LogCommand) {
        self.get_member(node).log.queued.push(command);
        self.start_log_write(node);
    }

    fn start_log_write(&mut self, node: usize) {
        let log = &mut self.get_member(node).log;
        if log.in_progress.is_empty() && !log.queued.is_empty() {
            log.in_progress = take(&mut log.queued);
            let size_bytes = log.list_records_in_progress().iter().map(|record| record.len() as u64).sum();
            if size_bytes > 0 {
                let (now, member) = (self.read_node_time(node).monotonic, self.get_member(node));
                member.scheduler.start_log_sync(now, size_bytes, member.workers.len());
            }
            let time = self.draw_disk_time(node, self.scenario.sync_latency);
            self.schedule_thread_event(node, time, ThreadEvent::FinishLogWrite);
        }
    }

    /// The batch reaches the file system only now, or in part when the process stops.
    fn finish_log_write(&mut self, node: usize) -> StorageResult<()> {
        let log = &mut self.get_member(node).log;
        let (records, commands) = (log.list_records_in_progress(), take(&mut log.in_progress));
        let position = if records.is_empty() { Default::default() } else { log.writer.append(&records)? };
        let now = self.read_node_time(node).monotonic;
        if !records.is_empty() {
            self.get_member(node).scheduler.finish_log_sync(now);
        }
        for command in commands {
            match command {
                LogCommand::Append(worker, number, _) => {
                    self.send_to_worker(node, worker, Input::LogSynced { number, position })
                }
                LogCommand::Release(worker, sequence) => {
                    self.activity.add_count("log_releases", 1);
                    self.get_member(node).log.writer.release(worker, sequence)?;
                }
            }
        }
        self.start_log_write(node);
        Ok(())
    }
}
