//! Decides which flush or merge runs next. It starts no thread and reads no clock.

use std::collections::VecDeque;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use zonemeta_storage::{StorageError, StorageResult};

use crate::Pace;
use crate::compaction::{Merge, TombstoneRange, compute_merge_pressure, plan_merge, plan_range_merge};
use crate::flush::flush_buffer;
use crate::keys::KeyRange;
use crate::space::SpaceBudget;
use crate::store::Store;

/// Further requests are dropped. The next scan of their range repeats them.
const MAX_REQUESTED_MERGE_COUNT: usize = 256;
/// The write buffers' worth of memory that adds no write pressure, and the amount that stops admission.
const BUFFER_COUNT_LIMITS: (f64, f64) = (2.0, 5.0);
/// Merges are saved in the manifest by the next flush, when none is left, or after this many. Their inputs keep
/// their space until then.
const MAX_UNSAVED_MERGE_COUNT: usize = 32;

#[derive(Default)]
pub struct Coordinator {
    /// Buffers up to this ID must be flushed.
    requested_buffer_id: AtomicU64,
    durable_buffer_id: AtomicU64,
    pub free_space_target: AtomicU64,
    pub is_warming_cache: AtomicBool,
    flush_lock: Mutex<()>,
    requested_merges: Mutex<VecDeque<TombstoneRange>>,
    merges: Mutex<MergeState>,
    /// The first background error, and its kind unless it is corruption. It ends all background work.
    failure: OnceLock<(String, Option<io::ErrorKind>)>,
    /// Counts the events that a thread may wait for.
    event_count: Mutex<u64>,
    event: Condvar,
}

#[derive(Default)]
struct MergeState {
    busy_ranges: Vec<KeyRange>,
    /// The most space that the merges in progress can take.
    busy_bytes: u64,
    unsaved_count: usize,
    /// Requested merges alternate with the others, so that neither kind starves.
    is_request_next: bool,
}

impl Coordinator {
    pub fn wake_threads(&self) {
        *self.event_count.lock() += 1;
        self.event.notify_all();
    }

    pub fn get_event_count(&self) -> u64 {
        *self.event_count.lock()
    }

    /// Returns once the event count differs from `seen_count`, or after `timeout`.
    pub fn wait_for_event(&self, seen_count: u64, timeout: Duration) {
        self.event.wait_while_for(&mut self.event_count.lock(), |count| *count == seen_count, timeout);
    }

    pub fn request_merge(&self, request: TombstoneRange) {
        let mut requests = self.requested_merges.lock();
        let is_new = request.source.is_some() || requests.iter().all(|other| other.range != request.range);
        if is_new && requests.len() < MAX_REQUESTED_MERGE_COUNT && !request.range.get_bounds().is_empty() {
            requests.push_back(request);
            drop(requests);
            self.wake_threads();
        }
    }

    pub fn is_durable(&self, buffer_id: u64) -> bool {
        self.durable_buffer_id.load(Ordering::Acquire) >= buffer_id
    }

    pub fn check_failure(&self) -> StorageResult<()> {
        match self.failure.get() {
            None => Ok(()),
            Some((reason, None)) => Err(StorageError::Corruption(reason.clone())),
            Some((reason, Some(kind))) => Err(io::Error::new(*kind, reason.clone()).into()),
        }
    }

    pub fn record_failure(&self, error: &StorageError) {
        self.failure.get_or_init(|| match error {
            StorageError::Corruption(reason) => (reason.clone(), None),
            _ => {
                let kind =
                    if error.is_out_of_space() { io::ErrorKind::StorageFull } else { io::ErrorKind::Other };
                (format!("the engine's background work failed: {error}"), Some(kind))
            }
        });
        self.wake_threads();
    }

    pub fn run_unless_failed(&self, work: impl FnOnce() -> StorageResult<bool>) -> StorageResult<bool> {
        self.check_failure()?;
        work().inspect_err(|error| self.record_failure(error))
    }
}

impl Store {
    /// Returns the ID of a buffer whose flush makes all writes so far durable.
    pub fn request_flush(&self) -> u64 {
        let version = self.version.load();
        let buffer_id = version.buffers[0].id - u64::from(version.buffers[0].get_size_bytes() == 0);
        self.coordinator.requested_buffer_id.fetch_max(buffer_id, Ordering::AcqRel);
        self.coordinator.wake_threads();
        buffer_id
    }

    pub fn is_flush_due(&self) -> bool {
        let version = self.version.load();
        // One write can exceed `buffer_bytes`. Its pressure may stop the next write, which would freeze its buffer.
        version.buffers.len() > 1
            || version.buffers[0].get_size_bytes() > self.options.buffer_bytes
            || self.coordinator.requested_buffer_id.load(Ordering::Acquire) >= version.buffers[0].id
    }

    /// Flushes the oldest buffer if that is due and the disk has room, and returns whether it did.
    pub fn run_flush(&self, pace: &mut Pace<'_>) -> StorageResult<bool> {
        let _guard = self.coordinator.flush_lock.lock();
        self.coordinator.run_unless_failed(|| {
            if !self.is_flush_due() {
                return Ok(false);
            }
            let buffer = self.version.load().buffers.last().cloned().expect("a version has a buffer");
            if self.measure_space()?.spare_bytes < buffer.get_size_bytes() as u64 {
                return Ok(false);
            }
            self.freeze_buffer(buffer.id)?;
            let is_unflushed = || self.version.load().buffers.iter().any(|other| other.id == buffer.id);
            match flush_buffer(self, &buffer, pace) {
                Err(error) if error.is_out_of_space() && is_unflushed() => return Ok(false),
                result => result?,
            }
            self.coordinator.durable_buffer_id.store(buffer.id, Ordering::Release);
            self.coordinator.wake_threads();
            drop(buffer);
            self.release_unused_resources().map(|()| true)
        })
    }

    /// Runs the most urgent merge. Returns whether there was one, or space was freed.
    pub fn run_merge(&self, pace: &mut Pace<'_>) -> StorageResult<bool> {
        self.coordinator.run_unless_failed(|| {
            // A reader may have released tables since the previous call.
            let has_freed_space = self.remove_unused_tables()?;
            let space = self.measure_space()?;
            let merge = self.reserve_merge(space);
            let size_bytes = merge.as_ref().map_or(0, Merge::sum_input_bytes);
            let range = merge.as_ref().map(|merge| merge.get_bounds().to_range());
            let has_progressed = match merge.map(|merge| merge.run(self, pace)).transpose() {
                // The planner now avoids the damaged run.
                Err(StorageError::DamagedRows(_)) => true,
                Err(error) if error.is_out_of_space() => false,
                result => result?.is_some(),
            };
            let mut state = self.coordinator.merges.lock();
            state.busy_ranges.retain(|other| Some(other) != range.as_ref());
            state.busy_bytes -= size_bytes;
            state.unsaved_count += usize::from(has_progressed);
            if state.unsaved_count
                >= if has_progressed && !space.is_low { MAX_UNSAVED_MERGE_COUNT } else { 1 }
            {
                state.unsaved_count = 0;
                drop(state);
                self.save_manifest()?;
            }
            self.release_unused_resources().map(|()| has_progressed || has_freed_space)
        })
    }

    /// Makes a merge thread save the manifest, which frees the tables that only the saved one lists.
    pub fn request_manifest_save(&self) {
        self.coordinator.merges.lock().unsaved_count += 1;
        self.coordinator.wake_threads();
    }

    fn reserve_merge(&self, mut space: SpaceBudget) -> Option<Merge> {
        let mut state = self.coordinator.merges.lock();
        // A merge publishes its layout before it releases its range, so this layout has every finished merge.
        let layout = self.get_layout();
        space.spare_bytes = space.spare_bytes.saturating_sub(state.busy_bytes);
        // While a snapshot keeps their inputs, merges free nothing and would take the space of flushes.
        if space.is_critical && self.sum_pinned_bytes() > space.spare_bytes / 2 {
            space.spare_bytes = 0;
        }
        let busy_ranges = &state.busy_ranges;
        let plan_request = || {
            let is_available = |request: &TombstoneRange| {
                let bounds = layout.get_bounds(layout.find_partition(&request.range.start));
                !busy_ranges.iter().any(|busy| busy.get_bounds().overlaps(bounds))
            };
            let mut requests = self.coordinator.requested_merges.lock();
            let request = requests.iter().position(is_available).and_then(|index| requests.remove(index))?;
            drop(requests);
            let (merge, remainder) = plan_range_merge(&layout, request);
            remainder.into_iter().for_each(|request| self.coordinator.request_merge(request));
            Some(merge).filter(|merge| merge.sum_input_bytes() <= space.spare_bytes)
        };
        let plan_other = || plan_merge(&layout, &self.options, busy_ranges, space);
        let merge = if state.is_request_next {
            plan_request().or_else(plan_other)
        } else {
            plan_other().or_else(plan_request)
        }?;
        state.is_request_next = !state.is_request_next;
        state.busy_bytes += merge.sum_input_bytes();
        state.busy_ranges.push(merge.get_bounds().to_range());
        Some(merge)
    }

    pub fn compute_write_pressure(&self) -> f64 {
        let version = self.version.load();
        // A buffer that range deletions have filled is small, but every read pays for it.
        let min_bytes = self.options.buffer_bytes / 4;
        let buffered_bytes: usize =
            version.buffers.iter().map(|buffer| buffer.get_size_bytes().max(min_bytes)).sum();
        let (low, high) = BUFFER_COUNT_LIMITS;
        let buffer_pressure = (buffered_bytes as f64 / self.options.buffer_bytes as f64 - low) / (high - low);
        buffer_pressure.max(compute_merge_pressure(&version.layout))
    }
}
