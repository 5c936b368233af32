//! The consecutive processes of one node: start, signals, exit detection and resource usage.

use std::fs;
use std::os::fd::OwnedFd;
use std::process::{Child, Command};
use std::sync::{Arc, Condvar, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::affinity::set_thread_affinity;
use crate::lock_mutex;
use crate::sync_delay::{SyncDelay, install_filter};

#[derive(Clone, Default)]
pub(crate) struct ProcessState {
    /// The process is reaped only with the state locked, so this ID is never a reused one.
    pub pid: Option<Pid>,
    pub peak_rss_bytes: u64,
    /// Detection time and exit status.
    pub unexpected_exits: Vec<(Instant, String)>,
    previous_cpu_time_s: f64,
    current_cpu_time_s: f64,
    is_exit_expected: bool,
}

impl ProcessState {
    pub fn get_cpu_time_s(&self) -> f64 {
        self.previous_cpu_time_s + self.current_cpu_time_s
    }

    fn sample_usage(&mut self) {
        let Some(pid) = self.pid else { return };
        self.current_cpu_time_s = read_cpu_time_s(pid).unwrap_or(self.current_cpu_time_s);
        self.peak_rss_bytes = self.peak_rss_bytes.max(read_peak_rss_bytes(pid).unwrap_or(0));
    }
}

#[derive(Default)]
pub(crate) struct Supervisor {
    state: Mutex<ProcessState>,
    exit_condition: Condvar,
}

impl Supervisor {
    /// Starts `command` from a new thread, which then waits for its exit.
    ///
    /// The child inherits the affinity and the seccomp filter of that thread. `pre_exec` would
    /// require `fork`, which stalls the load generator while it copies the page tables.
    pub fn start_process(
        self: &Arc<Self>,
        command: Command,
        cores: Vec<usize>,
        sync_delay: Option<&SyncDelay>,
    ) -> Result<()> {
        let (sender, receiver) = mpsc::channel();
        let (supervisor, is_filtered) = (self.clone(), sync_delay.is_some());
        thread::Builder::new().name("node-supervisor".into()).spawn(move || {
            match supervisor.spawn_child(command, &cores, is_filtered) {
                Ok((child, listener)) => {
                    let _ = sender.send(Ok(listener));
                    supervisor.reap_child(child);
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        })?;
        if let Some((listener, sync_delay)) = receiver.recv()??.zip(sync_delay) {
            sync_delay.spawn_responder(listener)?;
        }
        Ok(())
    }

    /// Does nothing if no process is running.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(pid) = lock_mutex(&self.state).pid {
            // Signalling an unreaped child cannot fail.
            let _ = kill_process(pid, signal);
        }
    }

    /// Declares that the testbed causes the next exit. Peak RSS is not readable after it.
    pub fn expect_exit(&self) {
        let mut state = lock_mutex(&self.state);
        state.is_exit_expected = true;
        state.sample_usage();
    }

    pub fn kill_process(&self) {
        self.expect_exit();
        self.send_signal(Signal::KILL);
    }

    pub fn wait_for_exit(&self) {
        let result = self.exit_condition.wait_while(lock_mutex(&self.state), |state| state.pid.is_some());
        drop(result.unwrap_or_else(PoisonError::into_inner));
    }

    pub fn sample_state(&self) -> ProcessState {
        let mut state = lock_mutex(&self.state);
        state.sample_usage();
        state.clone()
    }

    fn spawn_child(
        &self,
        mut command: Command,
        cores: &[usize],
        is_filtered: bool,
    ) -> Result<(Child, Option<OwnedFd>)> {
        set_thread_affinity(cores)?;
        let listener = is_filtered.then(install_filter).transpose()?;
        let child = command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let mut state = lock_mutex(&self.state);
        state.pid = Some(Pid::from_child(&child));
        state.is_exit_expected = false;
        Ok((child, listener))
    }

    fn reap_child(&self, mut child: Child) {
        // NOWAIT leaves a zombie, whose final CPU time is still readable.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let _ = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&child)), options));
        let mut state = lock_mutex(&self.state);
        state.sample_usage();
        state.previous_cpu_time_s += std::mem::take(&mut state.current_cpu_time_s);
        state.pid = None;
        let status = child.wait().map_or_else(|error| error.to_string(), |status| status.to_string());
        if !state.is_exit_expected {
            state.unexpected_exits.push((Instant::now(), status));
        }
        self.exit_condition.notify_all();
    }
}

/// Returns the user and system time of all threads.
fn read_cpu_time_s(pid: Pid) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `utime` and `stime` are the 12th and 13th fields after the parenthesized program name.
    let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// `ru_maxrss` is unsuitable: it includes the parent's RSS at the time of `exec`.
fn read_peak_rss_bytes(pid: Pid) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let size_kib: u64 = text.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(size_kib << 10)
}
