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
//! | `slow-requests`, `slow-calls` | Log the slowest of each second |
//! | main | Recovery and joining |

mod config;
mod frontend;
mod host;
mod lifecycle;
mod liveness;
mod monitoring;
mod network;
mod proxy;
pub mod quoted_id;
mod salvage;
mod system;
mod threads;

pub use config::{
    DEFAULT_SLOW_REQUEST_MS, MAX_SLOW_REQUEST_MS, NodeConfig, TestingConfig, TlsConfig, parse_toml,
    split_address, validate_node_count,
};
pub use lifecycle::startup::run_node;
pub use proxy::{ProxyConfig, run_proxy};
pub use salvage::SalvageSource;
pub use system::purging_allocator::PurgingAllocator;
pub use zonemeta_node::POSITION_FAMILIES;
