//! The clocks of the driver, whose wall time dates request IDs.

use std::sync::atomic::{AtomicI64, Ordering};

use zonemeta_protocol::Now;

static WALL_CLOCK_ERROR_MS: AtomicI64 = AtomicI64::new(0);

/// States by how much the system's wall clock is ahead. All clients of the process subtract it from the time of
/// the request IDs that they generate for writes without one.
pub fn set_wall_clock_error(error_ms: i64) {
    WALL_CLOCK_ERROR_MS.store(error_ms, Ordering::Relaxed);
}

pub(crate) fn read_clocks() -> Now {
    let now = zonemeta_transport::read_clocks();
    Now { wall_ms: now.wall_ms.saturating_add_signed(-WALL_CLOCK_ERROR_MS.load(Ordering::Relaxed)), ..now }
}
