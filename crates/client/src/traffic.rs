//! Counts what a client sends.

use std::sync::atomic::{AtomicU64, Ordering};

use zonemeta_protocol::{Request, RequestBody, ShardRequest};

use crate::effects::Effect;

/// Totals since the client's creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Every request except scans: first attempts, retries, copies, pings, and map and bucket lookups.
    pub request_count: u64,
    /// The requests of listings.
    pub scan_count: u64,
    pub dial_count: u64,
}

/// Counts the effects of a [`crate::ClientCore`]. Any thread may read it.
#[derive(Debug, Default)]
pub struct TrafficCounter {
    request_count: AtomicU64,
    scan_count: AtomicU64,
    dial_count: AtomicU64,
}

impl TrafficCounter {
    pub fn record_effect(&self, effect: &Effect) {
        let counter = match effect {
            Effect::Connect { .. } => &self.dial_count,
            Effect::Send {
                request: Request { body: RequestBody::Shard(_, ShardRequest::Scan(_)), .. },
                ..
            } => &self.scan_count,
            Effect::Send { .. } => &self.request_count,
            _ => return,
        };
        counter.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_traffic(&self) -> Traffic {
        Traffic {
            request_count: self.request_count.load(Ordering::Relaxed),
            scan_count: self.scan_count.load(Ordering::Relaxed),
            dial_count: self.dial_count.load(Ordering::Relaxed),
        }
    }
}
