//! Detects that the current frontend thread has not run its tasks, because the process was paused or the thread busy.
//!
//! The kernel dates only a socket's latest packet. The earlier requests of an HTTP/2 connection can have waited since the
//! start of such a pause.

use std::cell::Cell;
use std::time::Duration;

use zonemeta_protocol::MonotonicTime;
use zonemeta_transport::read_monotonic_clock;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_TICK_GAP: Duration = Duration::from_millis(300);
/// The tick after a pause follows every task that has become runnable during it.
const RESUMPTION_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    static TICKED_AT: Cell<Option<MonotonicTime>> = const { Cell::new(None) };
    /// The tick before the latest, if a pause lay between them.
    static PAUSED_AT: Cell<Option<MonotonicTime>> = const { Cell::new(None) };
}

/// Never returns.
pub(super) async fn detect_pauses() {
    loop {
        let now = read_monotonic_clock();
        PAUSED_AT.set(TICKED_AT.replace(Some(now)).filter(|&time| now - time >= MIN_TICK_GAP));
        tokio::time::sleep(if PAUSED_AT.get().is_some() { RESUMPTION_INTERVAL } else { TICK_INTERVAL }).await;
    }
}

/// Returns the start of a pause after which some connections may not have run yet.
pub(super) fn find_pause_start(now: MonotonicTime) -> Option<MonotonicTime> {
    PAUSED_AT.get().or(TICKED_AT.get().filter(|&time| now - time >= MIN_TICK_GAP))
}
