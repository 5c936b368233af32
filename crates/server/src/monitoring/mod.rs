//! Metrics and warnings for operators.

pub(crate) mod clock_error;
pub(crate) mod health;
pub(crate) mod log_limiter;
pub(crate) mod memory;
pub(crate) mod metrics;
pub(crate) mod slow_log;
