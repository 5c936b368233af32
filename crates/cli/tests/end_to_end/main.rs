//! Tests of the `zonemeta` binary on real `zonemeta dev` clusters.

mod addresses;
mod backup;
mod cluster;
mod command_line;
mod compatibility;
mod delayed_commands;
mod dev;
mod disks;
mod faults;
mod foreign_clusters;
mod grpc;
mod http;
mod http_backlog;
mod http_buckets;
mod http_limits;
mod http_objects;
mod known_issues;
mod membership;
mod memory_limit;
mod monitoring;
mod object_model;
mod process;
mod proxy;
mod recovery;
mod tls;
mod unreadable_disks;
