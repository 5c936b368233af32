//! Hosts one sans-I/O node on threads, sockets and a disk.
//!
//! | Thread | Work |
//! |---|---|
//! | `worker-N` | One worker, its connections to peers, and a share of the accepted connections |
//! | `log` | Group commit of all workers' log records |
//! | `read-N`, `background-N` | Cache misses and scans; flushes and snapshots |
//! | `liveness` | Heartbeats over UDP |
//! | `frontend-N` | HTTP, gRPC, metrics and the node's own client. A proxy runs only these |
//! | `handshake` | Accepts and dials native connections |
//! | main | Recovery and joining |

mod certificates;
mod client_connections;
mod clock_error;
mod config;
mod event_loop;
mod frontend;
mod generate;
mod handshakes;
mod heartbeat_codec;
mod heartbeat_socket;
mod host;
mod inbox;
mod job_pool;
mod join;
mod listener;
mod liveness_thread;
mod log_limiter;
mod log_thread;
mod member;
mod metrics;
mod peer_connections;
mod process;
mod proxy;
mod read_monitor;
mod resources;
mod response_batch;
mod runnable_clock;
mod socket_set;
mod startup;
mod termination;
mod time_slice;
mod work_queue;
mod worker_thread;

pub use config::{NodeConfig, TestingConfig, TlsConfig};
pub use generate::{GeneratedCluster, HostSpec, NodeGenerator, generate_cluster, renew_certificates};
pub use proxy::{ProxyConfig, run_proxy};
pub use startup::run_node;
