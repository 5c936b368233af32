//! The manifest's copy of the rows that no peer has: those whose key starts with [`LOCAL_ROW_PREFIX`].
//!
//! A start that finds their block damaged restores them from the copy, so that the node keeps its disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_storage::{
    LOCAL_ROW_PREFIX, RowReader, ScanStep, StorageError, StorageResult, WriteBatchBuilder,
};

use crate::TieredEngine;
use crate::buffer::{BufferCursor, WriteBuffer};
use crate::cursor::Cursor;
use crate::keys::Bounds;

const START: &[u8] = &[LOCAL_ROW_PREFIX];
const END: &[u8] = &[LOCAL_ROW_PREFIX + 1];

/// As of the layout that holds it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LocalRows(BTreeMap<Bytes, Bytes>);

impl LocalRows {
    /// Ignores any other key. `value` is `None` for a deletion.
    pub fn set_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        match value.filter(|_| key.starts_with(START)) {
            Some(value) => self.0.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
            None => self.0.remove(key),
        };
    }

    pub fn delete_range(&mut self, bounds: Bounds<'_>) {
        self.0.retain(|key, _| !bounds.contains(key));
    }

    pub fn apply_buffer(&mut self, buffer: &WriteBuffer) {
        for (range, _) in buffer.list_deleted_ranges().iter().filter(|(range, _)| &range.start[..] < END) {
            self.delete_range(range.get_bounds());
        }
        let mut cursor = BufferCursor::new(buffer, u32::MAX, Bounds::new(START, END));
        let mut is_on_row = cursor.seek(START);
        while is_on_row.expect("a buffer is in memory") {
            self.set_row(cursor.get_key(), cursor.get_value());
            is_on_row = cursor.advance();
        }
    }
}

impl TieredEngine {
    /// Repairs the tables' rows from the copy, or creates the copy if the manifest has none. Call before any write.
    pub(crate) fn reconcile_local_rows(&self) -> StorageResult<()> {
        let mut stored = LocalRows::default();
        let result = self.scan_fully(START, END, &mut |key, value| {
            stored.set_row(key, Some(value));
            ScanStep::Continue
        });
        match (result, &self.store.get_layout().local_rows) {
            (Ok(_), None) => {
                self.store.edit_layout(None, false, |layout| layout.local_rows = Some(stored.into()))
            }
            (Err(StorageError::DamagedRows(_)), Some(copy)) => {
                let mut builder = WriteBatchBuilder::default();
                builder.delete_range(START, END);
                copy.0.iter().for_each(|(key, value)| builder.put_row(key, value));
                self.store.write_batches(&[builder.take_batch()])?;
            }
            (Ok(_), Some(_)) | (Err(StorageError::DamagedRows(_)), None) => {}
            (Err(error), _) => return Err(error),
        }
        Ok(())
    }
}
