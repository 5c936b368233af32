//! Reads the records of data that no replica may serve: it may lack acknowledged writes, and nothing shows which.

use std::path::Path;
use std::sync::Arc;

use zonemeta_objects::decode_version_row;
use zonemeta_objects::rows::{RECORD_FAMILY, VERSION_FAMILY};
use zonemeta_protocol::{BucketId, ObjectVersion};
use zonemeta_replication::LogSalvage;
use zonemeta_storage::{
    Engine, FileSystem, ScanStep, StorageError, StorageResult, salvage_log, subtract_spans,
};

/// What a salvage could not read or confirm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SalvageReport {
    pub log_gap_count: u64,
    pub unconfirmed_entry_count: u64,
    pub damaged_range_count: u64,
}

pub struct Salvage {
    /// Its writes must not reach the disk that is salvaged.
    pub engine: Arc<dyn Engine>,
    pub report: SalvageReport,
}

impl Salvage {
    pub fn new(engine: Arc<dyn Engine>) -> Salvage {
        Salvage { engine, report: SalvageReport::default() }
    }

    /// Applies the intact, committed entries that the engine lacks.
    pub fn replay_log(
        &mut self,
        fs: Arc<dyn FileSystem>,
        directory: &Path,
        includes_unconfirmed: bool,
    ) -> StorageResult<()> {
        let mut log = LogSalvage::new(&*self.engine, includes_unconfirmed)?;
        let result = salvage_log(fs, directory, |record| match record {
            Some(record) => log.replay_write(record),
            None => {
                self.report.log_gap_count += 1;
                log.finish_unconfirmed_entries()
            }
        });
        match result {
            // The directory is missing or unreadable.
            Err(StorageError::Io(_)) => self.report.log_gap_count += 1,
            result => result?,
        }
        log.finish_unconfirmed_entries()?;
        self.report.unconfirmed_entry_count = log.unconfirmed_count;
        Ok(())
    }

    /// Visits every readable current record, and then every other version and delete marker.
    pub fn visit_versions<E: From<StorageError>>(
        &mut self,
        mut visit_version: impl FnMut(BucketId, ObjectVersion) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut spans =
            Vec::from([VERSION_FAMILY, RECORD_FAMILY].map(|family| (vec![family], vec![family + 1])));
        while let Some((start, end)) = spans.pop() {
            let (mut next_key, mut visit_result) = (start.clone(), Ok(()));
            let scan_result = self.engine.scan_fully(&start, &end, &mut |key, value| {
                next_key = [key, &[0]].concat();
                let row = decode_version_row(key, value).map_err(E::from);
                visit_result = row.and_then(|(bucket_id, version)| visit_version(bucket_id, version));
                if visit_result.is_ok() { ScanStep::Continue } else { ScanStep::Stop }
            });
            visit_result?;
            if let Err(error) = scan_result {
                let intact_spans =
                    subtract_spans(vec![(next_key, end.clone())], self.engine.list_damaged_spans());
                if !matches!(error, StorageError::DamagedRows(_)) || intact_spans == [(start, end)] {
                    return Err(error.into());
                }
                spans.extend(intact_spans.into_iter().rev());
            }
        }
        self.report.damaged_range_count = self.engine.list_damaged_spans().len() as u64;
        Ok(())
    }
}
