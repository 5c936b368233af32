//! Starts, joins, drains and ends a node process.

pub(crate) mod join;
pub(crate) mod member;
mod migration_guard;
pub(crate) mod process;
mod read_errors;
mod shard_panics;
pub(crate) mod startup;
pub(crate) mod termination;
