//! Threads, sockets, HTTP and metrics of one node.

mod config;

pub use config::{NodeConfig, TestingConfig, TlsConfig};
