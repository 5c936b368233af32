//! Exports rows for another node, and stages and installs the rows that another node has exported.

mod export;
mod history;
mod staging;

use std::sync::atomic::Ordering;

use bytes::Bytes;
use zonemeta_storage::{ExportSpan, KeySpan, RowExport, RowStaging, RowTransfer};

use self::export::Export;
pub use self::history::{ChangeHistory, TombstoneSizes};
use self::staging::StagingHandle;
pub use self::staging::{Staging, StagingRegistry};
use crate::TieredEngine;

impl RowTransfer for TieredEngine {
    fn get_change_sequence(&self) -> u64 {
        let buffer = &self.store.version.load().buffers[0];
        buffer.compute_sequence(buffer.get_limit())
    }

    fn retain_changes(&self, first_sequence: u64) {
        self.store.retained_sequence.store(first_sequence, Ordering::Relaxed);
    }

    fn create_export(&self) -> Box<dyn RowExport> {
        Box::new(Export::new(self.store.clone()))
    }

    fn estimate_export_bytes(&self, span: &ExportSpan) -> u64 {
        export::estimate_span_bytes(&self.store.version.load(), span)
    }

    fn open_staging(&self, id: u64, spans: Vec<KeySpan>) -> Box<dyn RowStaging> {
        Box::new(StagingHandle::open(self.store.clone(), id, spans))
    }

    fn find_staging_progress(&self, id: u64) -> Option<Bytes> {
        self.store.version.load().layout.stagings.get(&id).map(|staging| staging.progress.clone())
    }

    fn discard_staging(&self, id: u64) {
        self.store.discard_staging(id);
    }
}
