//! Threads, sockets, HTTP and metrics of one node.

mod certificates;
mod config;
mod generate;

pub use config::{NodeConfig, TestingConfig, TlsConfig};
pub use generate::{GeneratedCluster, HostSpec, generate_cluster, renew_certificates};
