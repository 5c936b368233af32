//! The shared log as the workers of one node use it.

use std::sync::Arc;

use bytes::Bytes;
use zonemeta_replication::BootMarker;
use zonemeta_storage::{LogPosition, SharedLog, StorageResult};

pub struct LogWriter {
    log: SharedLog,
    marker: Arc<BootMarker>,
    /// The lowest sequence that each worker still needs.
    retained_sequences: Vec<u64>,
}

impl LogWriter {
    pub(crate) fn new(log: SharedLog, marker: Arc<BootMarker>, worker_count: usize) -> LogWriter {
        LogWriter { log, marker, retained_sequences: vec![0; worker_count] }
    }

    /// Blocks for one write and one sync.
    pub fn append(&mut self, records: &[Bytes]) -> StorageResult<LogPosition> {
        self.log.append(records).inspect(|position| self.marker.record_log_sequence(position.sequence))
    }

    pub fn release(&mut self, worker_index: usize, sequence: u64) -> StorageResult<()> {
        self.retained_sequences[worker_index] = sequence;
        self.log.release_before(self.retained_sequences.iter().copied().fold(sequence, u64::min))
    }
}
