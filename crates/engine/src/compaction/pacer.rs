//! Paces a merge by the larger of its writes and its reads from the device.

use std::cell::Cell;

use zonemeta_storage::StorageResult;

use crate::{CHUNK_BYTES, Pace};

/// A merge that writes nothing still yields the core after this many rows.
const MAX_SLICE_ROW_COUNT: usize = 2048;

pub struct MergePacer<'a, 'b> {
    /// The reads from the device that no charge has covered yet.
    pub missed_bytes: &'a Cell<usize>,
    pace: &'a mut Pace<'b>,
    row_count: usize,
}

impl<'a, 'b> MergePacer<'a, 'b> {
    pub fn new(missed_bytes: &'a Cell<usize>, pace: &'a mut Pace<'b>) -> MergePacer<'a, 'b> {
        MergePacer { missed_bytes, pace, row_count: 0 }
    }

    pub fn charge_bytes(&mut self, size_bytes: usize) -> StorageResult<()> {
        self.missed_bytes.set(self.missed_bytes.get().saturating_sub(size_bytes));
        self.row_count = 0;
        (self.pace)(size_bytes)
    }

    #[inline]
    pub fn count_row(&mut self) -> StorageResult<()> {
        self.row_count += 1;
        if self.missed_bytes.get() >= 3 * CHUNK_BYTES {
            self.charge_bytes(CHUNK_BYTES)
        } else if self.row_count >= MAX_SLICE_ROW_COUNT {
            self.charge_bytes(0)
        } else {
            Ok(())
        }
    }
}
