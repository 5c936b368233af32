//! Shares the processor loads of a node's workers.

use std::sync::atomic::{AtomicU64, Ordering};

/// The load of each worker of a node, as the bits of an `f64`.
#[derive(Debug)]
pub(crate) struct WorkerLoads(Vec<AtomicU64>);

impl WorkerLoads {
    pub fn new(worker_count: usize) -> WorkerLoads {
        WorkerLoads((0..worker_count).map(|_| AtomicU64::new(0)).collect())
    }

    /// Returns the load of the busiest worker. All workers follow it, because they share the log and the connections.
    pub fn publish_load(&self, worker_index: usize, load: f64) -> f64 {
        self.0[worker_index].store(load.to_bits(), Ordering::Relaxed);
        self.iter_loads().fold(0.0, f64::max)
    }

    pub fn iter_loads(&self) -> impl ExactSizeIterator<Item = f64> {
        self.0.iter().map(|bits| f64::from_bits(bits.load(Ordering::Relaxed)))
    }
}
