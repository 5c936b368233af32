//! Limits the scans that listings of many stripes have in progress in one client.
//!
//! A page needs every one of its scans, so beyond the nodes' capacity all such listings would fail together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use zonemeta_protocol::Error;

use super::context::Context;
use crate::errors::build_retry_later;

/// A listing with up to this many scans per round is not counted.
pub(super) const MAX_UNCOUNTED_SCAN_COUNT: usize = 32;
const MAX_SCAN_COUNT: usize = 2048;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A listing's share of the limit, which it returns when it is dropped.
#[derive(Default)]
pub(super) struct ScanPermit(Option<(Arc<AtomicUsize>, usize)>);

impl ScanPermit {
    /// After `false`, call again at [`super::event::Event::DelayElapsed`]. Fails once half of the timeout has passed.
    pub fn acquire_scans(&mut self, context: &mut Context, scan_count: usize) -> Result<bool, Error> {
        if self.0.is_some() || scan_count <= MAX_UNCOUNTED_SCAN_COUNT {
            return Ok(true);
        }
        let total_count = &context.buckets.scan_count;
        if total_count.load(Ordering::Relaxed) < MAX_SCAN_COUNT {
            total_count.fetch_add(scan_count, Ordering::Relaxed);
            self.0 = Some((total_count.clone(), scan_count));
            return Ok(true);
        }
        if context.get_remaining_time() <= context.progress.options.timeout / 2 {
            let message =
                format!("listings of many stripes reached the client's limit of {MAX_SCAN_COUNT} scans");
            return Err(build_retry_later(message, None));
        }
        context.start_delay(POLL_INTERVAL);
        Ok(false)
    }
}

impl Drop for ScanPermit {
    fn drop(&mut self) {
        if let Some((total_count, scan_count)) = &self.0 {
            total_count.fetch_sub(*scan_count, Ordering::Relaxed);
        }
    }
}
