//! The links between hosts. Hosts are the machines, by index, followed by the application clients.

use crate::random::Random;
use crate::time::{MILLISECOND, Nanos, SECOND};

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

pub struct Network {
    host_count: usize,
    links: Vec<LinkState>,
    latency: Nanos,
    pub loss: TimedProbability,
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
            loss: TimedProbability::default(),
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

    /// Returns when a message sent at `time` arrives, or `None` if it is lost.
    pub fn draw_delivery_time(&mut self, link: Link, time: Nanos, random: &mut Random) -> Option<Nanos> {
        let delivery_time = time + random.draw_uniform(self.latency / 2..=self.latency);
        if link.from != link.to {
            if self.get_state(link).block_count > 0 || self.loss.draw_bool(time, random) {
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
