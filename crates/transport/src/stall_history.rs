//! How long a connection may leave its responses unread while their memory is short.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// A closed connection shortens the timeout of its caller's others for this long.
const HISTORY_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct StallLimit {
    pub timeout: Duration,
    /// Delivering this much is progress. Answers to HTTP/2 pings stay below it.
    pub min_progress_bytes: u64,
}

impl StallLimit {
    pub const FIRST: StallLimit =
        StallLimit { timeout: Duration::from_secs(3), min_progress_bytes: 256 << 10 };
    /// The same rate. A caller that keeps opening stalled connections cannot refill the memory this fast.
    const REPEATED: StallLimit =
        StallLimit { timeout: Duration::from_millis(200), min_progress_bytes: 16 << 10 };
}

/// When a connection of one caller was last closed for a stall.
#[derive(Debug, Default)]
pub struct StallHistory(Mutex<Option<Instant>>);

impl StallHistory {
    pub fn get_limit(&self) -> StallLimit {
        match *self.0.lock().unwrap() {
            Some(time) if time.elapsed() < HISTORY_DURATION => StallLimit::REPEATED,
            _ => StallLimit::FIRST,
        }
    }

    pub fn record_stall(&self) {
        *self.0.lock().unwrap() = Some(Instant::now());
    }
}
