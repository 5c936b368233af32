//! Spaces the polls of waiting feed reads, so that a bucket's idle consumers cause a bounded load however many they are.

use std::time::Duration;

use zonemeta_protocol::{BucketId, MonotonicTime};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The polls of one bucket make at most 20,000 calls per second.
const CALL_SPACING: Duration = Duration::from_micros(50);
const QUEUE_COUNT: usize = 32;

/// By the remainder of a bucket's ID, the earliest time of its next poll.
#[derive(Default)]
pub(crate) struct PollSchedule([MonotonicTime; QUEUE_COUNT]);

impl PollSchedule {
    /// Returns the delay before a poll of `call_count` shards. `bucket_id` is `None` for all buckets. A poll after
    /// `max_delay` ends its read, and so delays no other.
    pub fn schedule_poll(
        &mut self,
        now: MonotonicTime,
        bucket_id: Option<BucketId>,
        call_count: u32,
        max_delay: Duration,
    ) -> Duration {
        let next_time = &mut self.0[bucket_id.unwrap_or_default().0 as usize % QUEUE_COUNT];
        let delay = MIN_POLL_INTERVAL.max(*next_time - now);
        if delay < max_delay {
            *next_time = now + delay + CALL_SPACING * call_count;
        }
        delay.min(max_delay)
    }
}
