//! The finite speed of a machine's network interface and of its workers' processors.

use crate::time::{MICROSECOND, MILLISECOND, Nanos, SECOND};
use crate::world::World;

/// A packet that would wait longer is dropped.
pub const MAX_PACKET_DELAY: Nanos = 2 * SECOND;
/// A TCP and a TLS handshake and the exchange of greetings take this many round trips and packets, and as much
/// processor time as this many messages.
pub const HANDSHAKE_ROUND_TRIP_COUNT: u64 = 3;
pub const HANDSHAKE_PACKET_COUNT: u64 = 10;
pub const HANDSHAKE_MESSAGE_COUNT: u64 = 30;

/// A first-in, first-out server with a constant time per item. It is infinitely fast by default.
#[derive(Clone, Copy, Default)]
pub struct ServiceQueue {
    item_time: Nanos,
    limited_until: Nanos,
    pub busy_until: Nanos,
    pub total_busy_time: Nanos,
    pub total_item_count: u64,
}

impl ServiceQueue {
    pub fn limit_speed(&mut self, item_time: Nanos, end_time: Nanos) {
        (self.item_time, self.limited_until) = (item_time, end_time);
    }

    /// Returns the time from `time` until every queued item is served.
    pub fn get_delay(&self, time: Nanos) -> Nanos {
        self.busy_until.saturating_sub(time)
    }

    pub fn count_queued_items(&self, time: Nanos) -> u64 {
        self.get_delay(time).checked_div(self.item_time).unwrap_or(0)
    }

    pub fn add_items(&mut self, time: Nanos, item_count: u64) {
        self.total_item_count += item_count;
        let start_time = self.busy_until.max(time);
        let service_time = (item_count * self.item_time).min(self.limited_until.saturating_sub(start_time));
        self.busy_until = start_time + service_time;
        self.total_busy_time += service_time;
    }
}

impl World {
    pub fn limit_packet_rate(&mut self, node: usize, end_time: Nanos) {
        let packet_time = self.draw_item_time();
        self.network.interfaces[node].limit_speed(packet_time, end_time);
    }

    /// Ranges from a light load to an overload, at the byte rate of a fault run.
    pub fn limit_bandwidth(&mut self, node: usize, end_time: Nanos) {
        let bytes_per_second = self.random.draw_log_uniform(5_000..=500_000);
        self.network.limit_byte_rate(node, bytes_per_second, end_time);
    }

    pub fn limit_processor_speed(&mut self, node: usize, end_time: Nanos) {
        let message_time = self.draw_item_time();
        self.machines[node].processors.iter_mut().for_each(|queue| queue.limit_speed(message_time, end_time));
    }

    /// Ranges from a light load to a tenfold overload, at the message rate of a fault run.
    fn draw_item_time(&mut self) -> Nanos {
        self.random.draw_log_uniform(200 * MICROSECOND..=20 * MILLISECOND)
    }
}
