//! The links between hosts. Hosts are the machines, by index, followed by the application clients.

use std::collections::BTreeMap;

use zonemeta_protocol::{DelayClass, MonotonicTime, WritePacer};

use crate::capacity::{HANDSHAKE_PACKET_COUNT, HANDSHAKE_ROUND_TRIP_COUNT, MAX_PACKET_DELAY, ServiceQueue};
use crate::random::Random;
use crate::time::{MILLISECOND, Nanos, SECOND};

/// A frame is dropped if this many bytes wait for its link, as in the queue of a peer connection.
const MAX_QUEUED_FRAME_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Heartbeat,
    /// Peer frames, requests and responses.
    Data,
}

/// One direction of one channel between two hosts.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub channel: Channel,
    pub from: usize,
    pub to: usize,
}

#[derive(Clone, Copy, Default)]
struct LinkState {
    /// The number of active partitions that cut the link.
    block_count: u32,
    last_delivery_time: Nanos,
}

/// A probability that applies until a time.
#[derive(Clone, Copy, Default)]
pub struct TimedProbability {
    pub probability: f64,
    pub end_time: Nanos,
}

impl TimedProbability {
    fn draw_bool(&self, time: Nanos, random: &mut Random) -> bool {
        time < self.end_time && random.draw_bool(self.probability)
    }
}

/// One direction of a client's connection, whose messages share packets as the production pacer decides.
#[derive(Clone, Copy, Default)]
pub struct PacedWriter {
    pacer: WritePacer,
    pub max_delay_ms: u8,
    pub timeout_ms: u32,
    /// Whether a packet waits for the acknowledgement of the previous one, as with Nagle's algorithm.
    pub is_coalescing: bool,
    /// Of the latest packet.
    write_time: Nanos,
    delivery_time: Option<Nanos>,
}

impl PacedWriter {
    /// Adds a message to the pending packet, or calls `send_packet` for the delivery time of a new one.
    pub fn write_message(
        &mut self,
        time: Nanos,
        class: DelayClass,
        is_more_expected: bool,
        send_packet: impl FnOnce() -> Option<Nanos>,
    ) -> Option<Nanos> {
        let delay = self.pacer.compute_delay(
            MonotonicTime(time),
            class,
            self.max_delay_ms,
            self.timeout_ms,
            is_more_expected,
        );
        if time >= self.write_time {
            // The acknowledgement takes as long as its packet.
            let previous_time = self.delivery_time.filter(|_| self.is_coalescing);
            let acknowledged_time =
                previous_time.map_or(0, |delivery_time| 2 * delivery_time - self.write_time);
            let delay = (delay.as_nanos() as Nanos).max(acknowledged_time.saturating_sub(time));
            (self.write_time, self.delivery_time) = (time + delay, send_packet().map(|time| time + delay));
        }
        self.delivery_time
    }
}

pub struct Network {
    host_count: usize,
    links: Vec<LinkState>,
    latency: Nanos,
    /// By host. One queue serves the packets of both directions.
    pub interfaces: Vec<ServiceQueue>,
    /// By sender and receiver, the peer connections whose byte rate has been limited. An item is a byte.
    frame_queues: BTreeMap<(usize, usize), ServiceQueue>,
    pub loss: TimedProbability,
    /// By host, for both directions.
    pub host_losses: Vec<TimedProbability>,
    /// Added to every message until `added_latency_end_time`.
    pub added_latency: Nanos,
    pub added_latency_end_time: Nanos,
    pub duplication: TimedProbability,
    /// A message is overtaken by those of the next few milliseconds.
    pub reordering: TimedProbability,
    /// A message arrives up to seconds late, possibly at a later process.
    pub delay: TimedProbability,
}

impl Network {
    pub fn new(host_count: usize, latency: Nanos) -> Network {
        Network {
            host_count,
            links: vec![LinkState::default(); 2 * host_count * host_count],
            latency,
            interfaces: vec![ServiceQueue::default(); host_count],
            frame_queues: BTreeMap::new(),
            loss: TimedProbability::default(),
            host_losses: vec![TimedProbability::default(); host_count],
            added_latency: 0,
            added_latency_end_time: 0,
            duplication: TimedProbability::default(),
            reordering: TimedProbability::default(),
            delay: TimedProbability::default(),
        }
    }

    pub fn get_host_count(&self) -> usize {
        self.host_count
    }

    fn get_state(&mut self, link: Link) -> &mut LinkState {
        &mut self.links[(link.from * self.host_count + link.to) * 2 + link.channel as usize]
    }

    pub fn block_links(&mut self, links: &[Link]) {
        links.iter().for_each(|&link| self.get_state(link).block_count += 1);
    }

    pub fn unblock_links(&mut self, links: &[Link]) {
        links.iter().for_each(|&link| self.get_state(link).block_count -= 1);
    }

    /// Adds packets to the queues at both ends of `link`. Returns their delay, or `None` if a queue is full.
    fn queue_packets(&mut self, link: Link, time: Nanos, packet_count: u64) -> Option<Nanos> {
        let host_count = match link.from == link.to {
            true => 0,
            false if self.get_state(link).block_count > 0 => 1,
            false => 2,
        };
        [link.from, link.to][..host_count].iter().try_fold(0, |delay, &host| {
            let interface = &mut self.interfaces[host];
            (interface.get_delay(time) < MAX_PACKET_DELAY).then(|| {
                interface.add_items(time, packet_count);
                delay + interface.get_delay(time)
            })
        })
    }

    /// Limits the peer frames on each link from and to `node` until `end_time`. Heartbeats bypass these queues.
    pub fn limit_byte_rate(&mut self, node: usize, bytes_per_second: u64, end_time: Nanos) {
        for peer in (0..self.host_count).filter(|&peer| peer != node) {
            for (from, to) in [(node, peer), (peer, node)] {
                let queue = self.frame_queues.entry((from, to)).or_default();
                queue.limit_speed(SECOND / bytes_per_second, end_time);
            }
        }
    }

    /// Returns how long a frame waits for the byte rate of `link`, or `None` if its queue is full.
    pub fn queue_frame(&mut self, link: Link, time: Nanos, size_bytes: usize) -> Option<Nanos> {
        let Some(queue) = self.frame_queues.get_mut(&(link.from, link.to)) else { return Some(0) };
        (queue.count_queued_items(time) < MAX_QUEUED_FRAME_BYTES).then(|| {
            queue.add_items(time, size_bytes as u64);
            queue.get_delay(time)
        })
    }

    /// Sends a TCP acknowledgement that no data accompanies.
    pub fn send_acknowledgement(&mut self, link: Link, time: Nanos) {
        self.queue_packets(link, time, 1);
    }

    /// Returns when a connection that is dialed at `time` can carry requests, or `None` if the dial does not arrive.
    pub fn start_handshake(&mut self, link: Link, time: Nanos) -> Option<Nanos> {
        if self.get_state(link).block_count > 0 {
            return None;
        }
        let delay = self.queue_packets(link, time, HANDSHAKE_PACKET_COUNT)?;
        Some(time + HANDSHAKE_ROUND_TRIP_COUNT * (self.latency + 2 * delay))
    }

    /// Returns when a message sent at `time` arrives, or `None` if it is lost.
    pub fn draw_delivery_time(&mut self, link: Link, time: Nanos, random: &mut Random) -> Option<Nanos> {
        self.draw_delayed_delivery_time(link, time, 0, random)
    }

    /// Like [`Network::draw_delivery_time`], for a message that also waits for `frame_delay`.
    pub fn draw_delayed_delivery_time(
        &mut self,
        link: Link,
        time: Nanos,
        frame_delay: Nanos,
        random: &mut Random,
    ) -> Option<Nanos> {
        let queueing_delay = frame_delay + self.queue_packets(link, time, 1)?;
        let is_lengthened = link.from != link.to && time < self.added_latency_end_time;
        let added_latency = if is_lengthened { self.added_latency } else { 0 };
        let delivery_time =
            time + queueing_delay + added_latency + random.draw_uniform(self.latency / 2..=self.latency);
        if link.from != link.to {
            let losses = [self.loss, self.host_losses[link.from], self.host_losses[link.to]];
            if self.get_state(link).block_count > 0 || losses.iter().any(|loss| loss.draw_bool(time, random))
            {
                return None;
            } else if self.delay.draw_bool(time, random) {
                return Some(delivery_time + random.draw_log_uniform(20 * MILLISECOND..=4 * SECOND));
            } else if self.reordering.draw_bool(time, random) {
                return Some(delivery_time + random.draw_log_uniform(MILLISECOND..=60 * MILLISECOND));
            }
        }
        let state = self.get_state(link);
        state.last_delivery_time = state.last_delivery_time.max(delivery_time);
        Some(state.last_delivery_time)
    }

    /// Returns when a second copy of a message arrives, if there is one.
    pub fn draw_duplicate_time(&mut self, delivery_time: Nanos, random: &mut Random) -> Option<Nanos> {
        let is_duplicated = self.duplication.draw_bool(delivery_time, random);
        is_duplicated.then(|| delivery_time + random.draw_log_uniform(MILLISECOND..=3 * SECOND))
    }
}
