//! Starts the threads of a node that belongs to a cluster.

use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;

use zonemeta_client::Client;
use zonemeta_node::Node;

use crate::host::{Host, ProcessState};
use crate::lifecycle::process::spawn_thread;
use crate::lifecycle::termination::Terminator;
use crate::liveness::heartbeat_codec::HeartbeatCodec;
use crate::liveness::heartbeat_socket::HeartbeatSocket;
use crate::liveness::liveness_thread::run_liveness;
use crate::network::handshakes::{accept_connections, start_handshake_thread};
use crate::system::affinity::{find_worker_cores, pin_thread};
use crate::system::core_speed::sample_core_speed;
use crate::system::time_slice::{LOG_TIME_SLICE, WORKER_TIME_SLICE, set_time_slice};
use crate::threads::job_pool::JobPool;
use crate::threads::log_thread::run_log;
use crate::threads::work_queue::WorkQueue;
use crate::threads::worker_thread::{WorkerDriver, WorkerServices};

/// The number of concurrent disk reads per worker.
const READ_THREADS_PER_WORKER: usize = 8;
/// A flush blocks one of these threads for seconds.
const MIN_BACKGROUND_THREAD_COUNT: usize = 4;
/// A checkpoint can block two threads on flushes.
const BACKGROUND_THREADS_PER_WORKER: usize = 2;
/// Several seconds of reports.
const QUEUED_REPORTS_PER_WORKER: usize = 128;

/// The bound sockets of the native protocol and of heartbeats.
pub(crate) struct NodeSockets {
    pub listener: TcpListener,
    pub heartbeat_socket: UdpSocket,
    pub heartbeat_codec: HeartbeatCodec,
}

/// Returns only on an error.
pub(crate) fn run_member(
    node: Node,
    process: Arc<ProcessState>,
    sockets: NodeSockets,
    client: Client,
) -> anyhow::Result<()> {
    let Node { map, liveness, workers, assignment, log, engine, disk } = node;
    let worker_count = workers.len();
    let map = process.map.get_or_init(|| map);
    let cluster_id = *process.cluster_id.get_or_init(|| map.get_map().cluster_id);
    process.tls.as_ref().map(|tls| tls.bind_cluster(cluster_id)).transpose()?;
    tracing::info!(%cluster_id, worker_count, "serving as a member of the cluster");
    let host = Arc::new(Host::new(process.clone(), Some(cluster_id), assignment)?);
    let terminator = Arc::new(Terminator::new(disk));

    let log_queue = Arc::new(WorkQueue::new());
    let (commands, log_host, log_terminator) = (log_queue.clone(), host.clone(), terminator.clone());
    spawn_thread("log".into(), move || {
        set_time_slice(LOG_TIME_SLICE);
        run_log(log, &commands, &log_host, &log_terminator)
    })?;

    let (report_sender, reports) = crossbeam_channel::bounded(QUEUED_REPORTS_PER_WORKER * worker_count);
    let socket = HeartbeatSocket::new(sockets.heartbeat_socket, sockets.heartbeat_codec, process)?;
    let (liveness_host, liveness_terminator) = (host.clone(), terminator.clone());
    spawn_thread("liveness".into(), move || {
        run_liveness(liveness, socket, &reports, &liveness_host, &liveness_terminator)
    })?;

    host.slow_log.clone().start_thread()?;
    let handshakes = start_handshake_thread()?;
    for estimator in workers.iter().filter_map(|worker| worker.find_speed_estimator()) {
        handshakes.spawn(sample_core_speed(estimator));
    }
    let services = WorkerServices {
        handshakes: handshakes.handle().clone(),
        engine: engine.clone(),
        read_pool: JobPool::start(true, READ_THREADS_PER_WORKER * worker_count, &host, &engine)?,
        background_pool: JobPool::start(
            false,
            MIN_BACKGROUND_THREAD_COUNT.max(BACKGROUND_THREADS_PER_WORKER * worker_count),
            &host,
            &engine,
        )?,
        host: host.clone(),
        terminator,
        log: log_queue,
        reports: report_sender,
        client,
    };
    let cores = find_worker_cores(worker_count);
    for (worker_index, worker) in workers.into_iter().enumerate() {
        let (services, core) = (services.clone(), cores.as_ref().map(|cores| cores[worker_index]));
        spawn_thread(format!("worker-{worker_index}"), move || {
            core.into_iter().for_each(pin_thread);
            set_time_slice(WORKER_TIME_SLICE);
            WorkerDriver::new(worker, worker_index, services)?.run_worker()
        })?;
    }
    handshakes.block_on(handshakes.spawn(accept_connections(host, sockets.listener)))?
}
