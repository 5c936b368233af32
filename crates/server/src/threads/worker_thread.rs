//! Drives one [`Worker`] and its event loop.

use std::convert::Infallible;
use std::sync::Arc;

use crossbeam_channel::Sender;
use tokio::runtime::Handle;
use zonemeta_client::{Client, Options};
use zonemeta_liveness::WorkerReport;
use zonemeta_node::{Effect, Exchange, Input, Worker};
use zonemeta_protocol::{MonotonicTime, Now, Operation};
use zonemeta_storage::{Engine, StorageResult};
use zonemeta_transport::{read_clocks, read_monotonic_clock};

use crate::host::Host;
use crate::lifecycle::termination::Terminator;
use crate::network::event_loop::EventLoop;
use crate::system::runnable_clock::RunnableClock;
use crate::threads::job_pool::JobPool;
use crate::threads::log_thread::LogCommand;
use crate::threads::request_reads::RequestReads;
use crate::threads::work_queue::WorkQueue;

/// The clocks are read once for this many inputs.
const INPUTS_PER_CLOCK_READ: usize = 32;

/// The other threads that a worker hands its effects to.
#[derive(Clone)]
pub(crate) struct WorkerServices {
    pub host: Arc<Host>,
    pub terminator: Arc<Terminator>,
    pub log: Arc<WorkQueue<LogCommand>>,
    pub reports: Sender<WorkerReport>,
    pub engine: Arc<dyn Engine>,
    pub read_pool: JobPool,
    pub background_pool: JobPool,
    pub client: Client,
    /// Runs dials, and waits for the results of `client`.
    pub handshakes: Handle,
}

pub(crate) struct WorkerDriver {
    worker: Worker,
    worker_index: usize,
    services: WorkerServices,
    event_loop: EventLoop,
    reads: RequestReads,
    runnable_clock: RunnableClock,
}

impl WorkerDriver {
    /// Call this on the worker's thread.
    pub fn new(
        worker: Worker,
        worker_index: usize,
        services: WorkerServices,
    ) -> std::io::Result<WorkerDriver> {
        Ok(WorkerDriver {
            event_loop: EventLoop::new(services.host.clone(), worker_index, services.handshakes.clone())?,
            reads: RequestReads::new(
                services.host.clone(),
                worker_index,
                services.engine.clone(),
                services.read_pool.clone(),
            ),
            worker,
            worker_index,
            services,
            runnable_clock: RunnableClock::open(),
        })
    }

    pub fn run_worker(mut self) -> ! {
        let _cache = zonemeta_memory::ThreadCache::enable_cache();
        let Err(error) = self.run_rounds();
        self.services.terminator.handle_storage_error(error)
    }

    fn run_rounds(&mut self) -> StorageResult<Infallible> {
        let (mut inputs, mut effects) = (Vec::new(), Vec::new());
        loop {
            let deadline = match self.worker.has_queued_requests() {
                true => MonotonicTime::default(),
                false => self.worker.get_deadline(),
            };
            self.event_loop.receive_inputs(deadline, &mut inputs)?;
            self.reads.collect_completions(&mut inputs);
            self.handle_inputs(&mut inputs)?;
            self.worker.collect_effects(read_clocks(), &mut effects)?;
            self.services.host.inboxes[self.worker_index]
                .publish_admission_filter(self.worker.get_admission_filter());
            // Its caller may disconnect once it has the response.
            if let Some(requests) = self.worker.take_slow_requests() {
                self.services.host.slow_log.record_requests(requests);
            }
            self.dispatch_effects(&mut effects);
        }
    }

    fn handle_inputs(&mut self, inputs: &mut Vec<Input>) -> StorageResult<()> {
        let mut now = Now::default();
        for (input_index, input) in inputs.drain(..).enumerate() {
            if input_index % INPUTS_PER_CLOCK_READ == 0 {
                now = read_clocks();
            }
            self.worker.handle_input(now, input)?;
        }
        Ok(())
    }

    fn dispatch_effects(&mut self, effects: &mut Vec<Effect>) {
        self.services.terminator.park_if_stopping();
        effects.drain(..).for_each(|effect| self.dispatch_effect(effect));
        self.reads.submit_jobs();
        self.event_loop.write_outputs();
    }

    fn dispatch_effect(&mut self, effect: Effect) {
        let (services, worker_index) = (&self.services, self.worker_index);
        let send_to_log = |command| services.log.push_item(command);
        match effect {
            Effect::Respond { connection, response } => {
                self.event_loop.clients.send_response(connection, &response)
            }
            Effect::Send { to, frame } => self.event_loop.peers.send_frame(to, &frame),
            Effect::AppendLog { number, record } => {
                send_to_log(LogCommand::Append { worker_index, number, record })
            }
            Effect::ReleaseLog { sequence } => send_to_log(LogCommand::Release { worker_index, sequence }),
            Effect::Run(job) if job.is_long_read() => services.read_pool.submit_jobs(worker_index, [job]),
            Effect::Run(job) if job.is_foreground() => self.reads.queue_job(job, false),
            Effect::Run(job) => services.background_pool.submit_jobs(worker_index, [job]),
            Effect::Forward { worker_index, input } => {
                services.host.inboxes[worker_index].push_completions([input])
            }
            Effect::RunOperation(operation) => self.run_operation(operation, Options::default(), None),
            Effect::RunExchange { exchange, operation, timeout } => {
                self.run_operation(operation, Options::with_timeout(timeout), Some(exchange))
            }
            Effect::Report(mut report) => {
                self.update_scheduler(&mut report);
                // The queue is full only while the liveness thread is stalled; later reports supersede this one.
                _ = self.services.reports.try_send(report);
                let metrics = self.services.host.get_metrics();
                let mut statistics = self.worker.get_statistics();
                statistics.is_ready =
                    self.event_loop.peers.confirm_readiness(read_monotonic_clock(), statistics.is_ready);
                metrics.record_worker(worker_index, statistics);
                if worker_index == zonemeta_node::DUTY_WORKER_INDEX {
                    self.worker.set_node_traffic(metrics.get_traffic());
                    self.services.host.slow_log.answer_name_query(&self.worker);
                }
                let now = read_monotonic_clock();
                let runnable_time = self.runnable_clock.read_time(self.event_loop.get_awake_time(now));
                self.worker.record_runnable_time(now, runnable_time);
                self.event_loop.clients.set_max_delay(self.worker.get_request_interval_ms());
                self.event_loop.wakeup_interval = self.worker.get_wakeup_interval();
            }
        }
    }

    fn update_scheduler(&mut self, report: &mut WorkerReport) {
        let process = &self.services.host.process;
        process.metrics.catch_up_bytes.inc_by(self.worker.take_received_repair_bytes());
        process.scheduler.update_scheduler(|scheduler, now| {
            Worker::add_disk_estimates(report, scheduler, now);
            self.worker.update_scheduler(scheduler, now);
            process.metrics.background_budget.set(scheduler.get_bytes_per_second() as i64);
        });
    }

    /// The worker gets the result only of an `exchange`.
    fn run_operation(&self, operation: Operation, options: Options, exchange: Option<Exchange>) {
        let (host, client, worker_index) =
            (self.services.host.clone(), self.services.client.clone(), self.worker_index);
        self.services.handshakes.spawn(async move {
            let result = client.execute(operation, options).await;
            if let Some(exchange) = exchange {
                host.inboxes[worker_index].push_completions([Input::ExchangeResult(exchange, result)]);
            }
        });
    }
}
