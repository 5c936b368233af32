//! The rows that remain readable in the key range of a damaged block.
//!
//! A block of a small run can span thousands of other runs' rows. A lookup still finds those that are in a newer run, or
//! that the damaged table's filter excludes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zonemeta_storage::{KeySpan, ScanEnd, ScanStep, StorageError, StorageResult, subtract_spans};

use crate::keys::Bounds;
use crate::layout::{Layout, Partition, Run};
use crate::reader::Reader;
use crate::scrub::convert_range;
use crate::store::Version;

/// Returns `None` if `result` is that of a damaged block.
fn ignore_damage<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(StorageError::DamagedRows(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl Reader<'_> {
    /// See [`zonemeta_storage::Engine::list_intact_rows`].
    pub fn list_intact_rows(&self, span: &KeySpan, max_bytes: usize) -> StorageResult<Vec<(Vec<u8>, Bytes)>> {
        let (layout, bounds) = (&self.version.layout, Bounds::new(&span.0, &span.1));
        let mut sources = vec![(None, span.clone())];
        for index in layout.find_partitions(bounds) {
            let bounds = layout.get_bounds(index).intersect(bounds);
            for run in &layout.get_partitions()[index].runs {
                let damaged_spans = run.table.list_damaged_ranges(bounds).into_iter().map(convert_range);
                let intact_spans =
                    subtract_spans(vec![convert_range(bounds.to_range())], damaged_spans.collect());
                sources.extend(intact_spans.into_iter().map(|span| (Some(run), span)));
            }
        }
        let (mut rows, mut size_bytes, mut failure) = (BTreeMap::new(), 0, None);
        for (run, span) in sources {
            let scan_result = self.visit_run_keys(run, span, |key| {
                if size_bytes >= max_bytes || failure.is_some() {
                    return ScanStep::Stop;
                }
                if !rows.contains_key(key) {
                    // Only a lookup through all runs shows whether the row is current.
                    match ignore_damage(self.read_value(key)) {
                        Ok(Some(Some(value))) => {
                            size_bytes += key.len() + value.len();
                            // The value's slice would retain its whole block.
                            rows.insert(key.to_vec(), Bytes::copy_from_slice(&value));
                        }
                        Ok(_) => {}
                        Err(error) => failure = Some(error),
                    }
                }
                ScanStep::Continue
            });
            ignore_damage(scan_result)?;
        }
        failure.map_or(Ok(rows.into_iter().collect()), Err)
    }

    /// Visits the keys that the buffers and `run` have in `start..end`.
    fn visit_run_keys(
        &self,
        run: Option<&Run>,
        (mut start, end): KeySpan,
        mut visit_key: impl FnMut(&[u8]) -> ScanStep,
    ) -> StorageResult<()> {
        let partition = Partition { runs: Vec::from_iter(run.cloned()), ..Partition::default() };
        let version =
            Version { buffers: self.version.buffers.clone(), layout: Arc::new(Layout::new(vec![partition])) };
        let reader = Reader { version: &version, limit: version.buffers[0].get_limit(), ..*self };
        while let ScanEnd::Incomplete(key) = reader.scan_rows(&start, &end, &mut |key, _| visit_key(key))? {
            start = key;
        }
        Ok(())
    }
}
