//! Lets the replicas of a worker share one flush of the engine.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use crate::{JobOutput, ReplicaJob};

#[derive(Default)]
struct Flush {
    has_started: AtomicBool,
    is_complete: Mutex<bool>,
}

/// Separate calls of [`zonemeta_storage::Engine::flush`] would run in sequence once they outnumber the threads.
#[derive(Default)]
pub(crate) struct SharedFlush(Arc<Flush>);

impl SharedFlush {
    /// Returns a job that yields `output` once every earlier write to the engine is durable.
    pub fn create_job(&mut self, output: JobOutput) -> ReplicaJob {
        if self.0.has_started.load(Ordering::SeqCst) {
            self.0 = Arc::default();
        }
        let flush = self.0.clone();
        Box::new(move |engine| {
            let mut is_complete = flush.is_complete.lock().expect("a panic aborts the process");
            if !*is_complete {
                flush.has_started.store(true, Ordering::SeqCst);
                engine.flush()?;
                *is_complete = true;
            }
            Ok(output)
        })
    }
}
