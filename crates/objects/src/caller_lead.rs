//! Tells a caller whose clock is ahead from a pause that has stopped both of the leader's clocks.
//!
//! Either makes a request ID lead the median clock. Only heartbeats that follow the request show which, so each such write
//! waits for them. It waits in the shard, because a rejection would use up the retry budget of the caller's client.

use std::collections::VecDeque;
use std::time::Duration;

use zonemeta_protocol::{MonotonicTime, Now, get_uuid_time_ms};
use zonemeta_replication::{MachineContext, MedianClock};
use zonemeta_storage::StorageResult;

use crate::lookup::KeyRequest;
use crate::machine::ObjectMachine;

/// A write whose ID leads the median clock by at most this does not wait.
const TOLERANCE_MS: u64 = 500;
/// A write is rejected once it has waited for heartbeats this long.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct CallerLead {
    /// With their arrival times, in that order.
    pub delayed_writes: VecDeque<(MonotonicTime, KeyRequest)>,
}

#[inline]
fn compute_lead_ms(now: Now, median_clock: MedianClock, request_ms: u64) -> u64 {
    // A slow network makes the peers' clocks lag, by less than the age of their samples.
    let max_time_ms = median_clock.latest_ms.saturating_add(median_clock.sample_age.as_millis() as u64);
    request_ms.saturating_sub(now.wall_ms.clamp(median_clock.latest_ms, max_time_ms))
}

impl ObjectMachine {
    /// Evaluates `request` once the peers' clock samples can date it.
    #[inline]
    pub(crate) fn admit_write(
        &mut self,
        context: &mut MachineContext<'_>,
        request: KeyRequest,
    ) -> StorageResult<()> {
        let median_clock = context.median_clock.break_tie();
        if compute_lead_ms(context.now, median_clock, get_uuid_time_ms(request.uuid)) <= TOLERANCE_MS {
            return self.handle_key_request(context, request);
        }
        self.caller_lead.delayed_writes.push_back((context.now.monotonic, request));
        self.resume_delayed_writes(context)
    }

    /// Evaluates the writes since whose arrival the peers have read their clocks.
    #[inline]
    pub(crate) fn resume_delayed_writes(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        let (now, sample_age) = (context.now.monotonic, context.median_clock.sample_age);
        while let Some((arrived_at, request)) = (self.caller_lead.delayed_writes)
            .pop_front_if(|(arrived_at, _)| now - *arrived_at >= sample_age.min(HEARTBEAT_TIMEOUT))
        {
            if now - arrived_at >= sample_age {
                self.handle_key_request(context, request)?;
            } else {
                context.effects.responses.push((request.reply_id, Err(MedianClock::RETRY_REJECTION)));
            }
        }
        Ok(())
    }
}
