//! Runs the faults at their scheduled times on a background thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::cluster::Cluster;
use crate::lock_mutex;
use crate::settings::Fault;

/// A fault, or its reversal, took effect on all targets between the two instants. The processes
/// of a power loss or a pause receive SIGSTOP at `started_at`.
#[derive(Clone, Debug)]
pub struct FaultEvent {
    pub fault_index: usize,
    pub is_revert: bool,
    pub started_at: Instant,
    pub effective_at: Instant,
}

/// At equal times, reversals come first, because the next fault may have the same target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Transition {
    Revert,
    Apply,
}

/// Separate from the cluster's state, so that access never waits for a transition.
#[derive(Default)]
pub(crate) struct FaultLog {
    pub events: Vec<FaultEvent>,
    pub skipped_faults: BTreeSet<usize>,
}

pub(crate) struct Schedule {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl Schedule {
    pub fn start(cluster: Arc<Cluster>, log: Arc<Mutex<FaultLog>>, origin: Instant) -> Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new().name("fault-schedule".into()).spawn(move || {
            for ((offset, transition), fault_indexes) in group_transitions(&cluster.faults) {
                let timeout = (origin + offset).saturating_duration_since(Instant::now());
                let is_stopped = stop_receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout);
                if is_stopped && Instant::now() < origin + offset {
                    break;
                }
                run_transition(&cluster, &log, transition, fault_indexes)?;
            }
            Ok(())
        })?;
        Ok(Self { stop_sender, thread })
    }

    /// Completes the transitions that are due and cancels the others.
    pub fn stop(self) -> Result<()> {
        drop(self.stop_sender);
        self.thread.join().ok().context("the fault schedule panicked")?
    }
}

pub(crate) fn run_transition(
    cluster: &Cluster,
    log: &Mutex<FaultLog>,
    transition: Transition,
    mut fault_indexes: Vec<usize>,
) -> Result<()> {
    let is_revert = transition == Transition::Revert;
    let started_at = Instant::now();
    if is_revert {
        let active_faults = cluster.get_active_faults();
        fault_indexes.retain(|index| active_faults.contains(index));
        cluster
            .revert_faults(&fault_indexes)
            .with_context(|| format!("cannot revert faults{fault_indexes:?}"))?;
    } else {
        fault_indexes.retain(|index| !lock_mutex(log).skipped_faults.contains(index));
        cluster
            .apply_faults(&fault_indexes)
            .with_context(|| format!("cannot apply faults{fault_indexes:?}"))?;
    }
    let effective_at = Instant::now();
    let create_event = |&fault_index| FaultEvent { fault_index, is_revert, started_at, effective_at };
    lock_mutex(log).events.extend(fault_indexes.iter().map(create_event));
    Ok(())
}

/// Faults with equal times form one group, so that several zones can lose power simultaneously.
fn group_transitions(faults: &[Fault]) -> BTreeMap<(Duration, Transition), Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    for (index, fault) in faults.iter().enumerate() {
        let interval = fault.get_interval();
        groups.entry((interval.start, Transition::Apply)).or_default().push(index);
        if fault.duration_s.is_some() {
            groups.entry((interval.end, Transition::Revert)).or_default().push(index);
        }
    }
    groups
}
