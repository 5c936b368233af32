//! The worker, log and job threads, and the queues between them.

pub(crate) mod inbox;
pub(crate) mod job_pool;
pub(crate) mod log_thread;
pub(crate) mod read_monitor;
mod request_reads;
pub(crate) mod work_queue;
pub(crate) mod worker_thread;
