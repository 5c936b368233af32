//! The load generator. Each worker owns a single-threaded runtime, its clients and one history file, so no
//! operation crosses a thread.

pub mod audit;
mod grpc;
mod grpc_messages;
pub mod history;
pub mod load;
pub mod probes;
pub mod session;
mod streamed_file;

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Runtime;
use zonemeta_client::{Client, ClientConfig};
use zonemeta_protocol::{
    Condition, DeleteObject, ObjectContent, Operation, PutObject, RequestId, build_uuid,
};

use self::grpc::GrpcCaller;
pub use self::grpc::GrpcTarget;
use self::history::{HistoryRecorder, KeySample};
use crate::dataset::Random;

pub struct Worker {
    runtime: Runtime,
    pub state: WorkerState,
}

pub struct WorkerState {
    /// This worker's index among the `worker_count` that share a phase's operations.
    pub index: usize,
    pub worker_count: usize,
    pub clients: Vec<Client>,
    /// Empty, or one per client.
    grpc_callers: Vec<GrpcCaller>,
    pub audit: audit::Audit,
    history: HistoryRecorder,
    /// Time 0 of the history, which all workers share.
    history_origin: Instant,
}

pub struct CallerConfig {
    pub client: ClientConfig,
    /// If set, the scheduled load goes there. The other phases always use `client`.
    pub grpc: Option<GrpcTarget>,
}

/// Where workers record their history.
#[derive(Clone, Copy)]
pub struct HistorySettings<'a> {
    pub directory: &'a Path,
    pub origin: Instant,
    pub sample: KeySample,
}

/// Creates `worker_count` workers. Client `c` is number `c / worker_count` of worker `c % worker_count`.
pub fn create_workers(
    name: &str,
    worker_count: usize,
    configs: &[CallerConfig],
    history: HistorySettings,
) -> Result<Vec<Worker>> {
    let create_worker = |index: usize| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let context = runtime.enter();
        let configs = configs.iter().skip(index).step_by(worker_count);
        let clients =
            configs.clone().map(|config| Client::new(config.client.clone())).collect::<Result<_, _>>()?;
        let grpc_callers = configs
            .filter_map(|config| Some(GrpcCaller::new(config.grpc.clone()?, config.client.tls.clone())))
            .collect::<Result<_>>()?;
        drop(context);
        let state = WorkerState {
            index,
            worker_count,
            clients,
            grpc_callers,
            audit: audit::Audit::default(),
            history: HistoryRecorder::create(history.directory, &format!("{name}-{index}"), history.sample)?,
            history_origin: history.origin,
        };
        Ok(Worker { runtime, state })
    };
    (0..worker_count).map(create_worker).collect()
}

impl Worker {
    /// Runs `phase` on the calling thread. The worker's clients make progress only during this call.
    pub fn run_phase<T>(&mut self, phase: impl AsyncFnOnce(&mut WorkerState) -> T) -> T {
        let _cache = zonemeta_memory::ThreadCache::enable_cache();
        self.runtime.block_on(phase(&mut self.state))
    }

    pub fn finish_history(self) -> Result<()> {
        Ok(self.state.history.finish()?)
    }
}

/// Runs `phase` on one thread per worker, and waits for all of them even if one fails.
pub fn run_parallel_phase<T: Send>(
    workers: &mut [Worker],
    phase: impl AsyncFn(&mut WorkerState) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let phase = &phase;
        let threads: Vec<_> =
            workers.iter_mut().map(|worker| scope.spawn(move || worker.run_phase(phase))).collect();
        threads.into_iter().map(join_thread).collect()
    })
}

/// Propagates the thread's panic.
pub fn join_thread<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Builds writes with fresh request IDs, so that the history has the ID whatever the result.
pub struct WriteBuilder {
    /// Seeded by the operating system: IDs must differ between runs with one seed.
    random: Random,
}

impl WriteBuilder {
    pub fn new() -> WriteBuilder {
        WriteBuilder { random: Random::seed_from_u64(rand::random()) }
    }

    fn generate_request_id(&mut self, bucket: &str, key: &str) -> Option<RequestId> {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO);
        let uuid = build_uuid(wall_time.as_millis() as u64, self.random.random());
        Some(RequestId { uuid, bucket: bucket.to_owned(), key: key.to_owned() })
    }

    pub fn build_put(
        &mut self,
        bucket: &str,
        key: String,
        content: ObjectContent,
        condition: Condition,
    ) -> Operation {
        let request_id = self.generate_request_id(bucket, &key);
        Operation::PutObject(PutObject { bucket: bucket.to_owned(), key, content, condition, request_id })
    }

    pub fn build_delete(&mut self, bucket: &str, key: String) -> Operation {
        let request_id = self.generate_request_id(bucket, &key);
        let condition = Condition::None;
        Operation::DeleteObject(DeleteObject { bucket: bucket.to_owned(), key, condition, request_id })
    }
}
