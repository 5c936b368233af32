//! Runs a local three-zone cluster of `zonemeta node` processes under a workload's resource
//! limits and faults, which the Linux kernel enforces. See `docs/development/testbed.md`.
//!
//! Call [`enter_namespaces`] before starting any thread, then [`Testbed::start`]. A setting that
//! the machine or the user's privileges cannot enforce is listed by [`Testbed::get_unenforced`].

mod affinity;
mod cgroup;
mod cluster;
mod command;
mod disk;
mod loop_device;
mod namespaces;
mod network;
mod node;
mod node_config;
mod packet_limits;
mod process;
mod schedule;
mod settings;
mod setup;
mod sync_delay;
mod testbed;

pub use affinity::set_thread_affinity;
pub use loop_device::DiskStatistics;
pub use namespaces::{Namespaces, enter_namespaces};
pub use node::{NodeDescription, NodeStatistics, UnexpectedExit};
pub use schedule::FaultEvent;
pub use settings::{Action, Environment, Fault, TestbedSettings, validate_faults};
pub use setup::Unenforced;
pub use testbed::Testbed;

/// Locks `mutex` even if it is poisoned, because cleanup must also run after a panic.
fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Converts the return value of a libc function that reports failure as -1 and `errno`.
fn check_errno<T: Into<i64> + Copy>(result: T) -> std::io::Result<T> {
    if result.into() < 0 { Err(std::io::Error::last_os_error()) } else { Ok(result) }
}
