//! Limits the warnings that remote hosts can cause.

use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zonemeta_transport::{TransportError, read_monotonic_clock};

const WARNING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LogLimiter {
    next_warning_at: AtomicU64,
}

impl LogLimiter {
    /// Logs at the debug level if the previous warning is recent.
    pub fn log_warning(&self, message: impl Display) {
        let now = read_monotonic_clock();
        if now.0 < self.next_warning_at.load(Ordering::Relaxed) {
            return tracing::debug!("{message}");
        }
        self.next_warning_at.store((now + WARNING_INTERVAL).0, Ordering::Relaxed);
        tracing::warn!("{message}");
    }

    /// Warns only of errors that suggest a misconfiguration. Connections close and time out routinely.
    pub fn log_connection_error(&self, remote: impl Display, error: &TransportError) {
        match error {
            TransportError::Closed | TransportError::Io(_) | TransportError::Timeout { .. } => {
                tracing::debug!("the connection with {remote} ended: {error}");
            }
            _ => self.log_warning(format_args!("refused the connection with {remote}: {error}")),
        }
    }
}
