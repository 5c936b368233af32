//! The benchmark: an open-loop load generator that records its history, runs faults through the testbed and
//! checks the result. `docs/benchmark.md` is its manual.

pub mod arguments;
pub mod capacity;
pub mod dataset;
mod generator;
pub mod random_faults;
pub mod report;
pub mod run;
pub mod schedule;
pub mod statistics;
pub mod target;
mod timeline;
pub mod workload;
pub mod writability;
