//! Delays the requests of one connection as its node asks, so that they share packets.

use std::time::Duration;

use zonemeta_protocol::{DelayClass, MonotonicTime, Request, Response, WritePacer};

#[derive(Default)]
pub(crate) struct RequestPacer {
    /// From the node's latest response.
    max_delay_ms: u8,
    pacer: WritePacer,
}

impl RequestPacer {
    /// A caller that is not concurrent has no second request to wait for.
    pub fn compute_delay(
        &mut self,
        now: MonotonicTime,
        request: &Request,
        is_concurrent: bool,
        min_interval_ms: u8,
    ) -> Duration {
        self.pacer.compute_delay(
            now,
            DelayClass::from_request(request),
            self.max_delay_ms.max(min_interval_ms),
            request.timeout_ms,
            is_concurrent,
        )
    }

    pub fn record_response(&mut self, response: &Response) {
        self.max_delay_ms = response.request_interval_ms;
    }
}
