//! The benchmark: an open-loop load generator that records its history, runs faults through the testbed and
//! checks the result. `docs/development/benchmark.md` is its manual.

pub mod arguments;
pub mod backlog;
pub mod capacity;
pub mod dataset;
pub mod failure_causes;
mod generator;
mod measurements;
pub mod merge;
pub mod probe_keys;
pub mod random_faults;
pub mod report;
pub mod run;
pub mod schedule;
pub mod share;
pub mod statistics;
pub mod target;
mod timeline;
pub mod traffic;
pub mod workload;
pub mod writability;
