//! Prints the progress of an export or import to standard error.

use std::fmt::Display;
use std::time::{Duration, Instant};

use crate::output::print_notice;

const PRINT_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    printed_at: Instant,
    printed_count: u64,
}

impl Progress {
    pub fn new(object_count: u64) -> Progress {
        Progress { printed_at: Instant::now(), printed_count: object_count }
    }

    pub fn print_if_due(&mut self, object_count: u64, detail: impl Display) {
        let elapsed = self.printed_at.elapsed();
        if elapsed >= PRINT_INTERVAL {
            let rate = (object_count - self.printed_count) as f64 / elapsed.as_secs_f64();
            print_notice(format_args!("{object_count} objects, {rate:.0}/s, {detail}"));
            *self = Progress::new(object_count);
        }
    }
}
