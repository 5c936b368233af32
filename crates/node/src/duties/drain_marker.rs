//! Stores whether the node is drained, so that it still refuses standbys after a restart without the controller.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::disk::DRAIN_MARKER_NAME;
use crate::worker::WorkerHandle;

#[derive(Default)]
pub(super) struct DrainMarker {
    is_storing: Arc<AtomicBool>,
    /// The value that the latest job has stored.
    stored_value: Option<bool>,
}

impl DrainMarker {
    /// Does nothing while an earlier job runs. The next directives repeat the call.
    pub fn store_value(&mut self, worker: &mut WorkerHandle, is_drained: bool) {
        if self.stored_value == Some(is_drained) || self.is_storing.swap(true, Ordering::AcqRel) {
            return;
        }
        self.stored_value = Some(is_drained);
        let is_storing = self.is_storing.clone();
        worker.run_job(move |node| {
            node.disk.store_marker(DRAIN_MARKER_NAME, is_drained)?;
            is_storing.store(false, Ordering::Release);
            Ok(())
        });
    }
}
