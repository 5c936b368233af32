//! Chooses the links that each kind of partition cuts.

use crate::faults::FaultEvent;
use crate::network::{Channel, Link};
use crate::time::{MILLISECOND, Nanos};
use crate::world::World;

pub const ALL_CHANNELS: [Channel; 2] = [Channel::Heartbeat, Channel::Data];

pub fn list_links(channels: &[Channel], senders: &[usize], receivers: &[usize]) -> Vec<Link> {
    let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
    pairs.flat_map(|(from, to)| channels.iter().map(move |&channel| Link { channel, from, to })).collect()
}

pub fn list_two_way_links(channels: &[Channel], left: &[usize], right: &[usize]) -> Vec<Link> {
    [list_links(channels, left, right), list_links(channels, right, left)].concat()
}

impl World {
    /// Returns a node or a zone, and the other nodes. Each client is on either side, or on neither and so
    /// reaches both.
    fn split_hosts(&mut self) -> (Vec<usize>, Vec<usize>) {
        let mut minority = self.choose_node_group();
        minority.truncate(self.machines.len() - 1);
        let mut majority: Vec<usize> =
            (0..self.machines.len()).filter(|node| !minority.contains(node)).collect();
        for host in self.machines.len()..self.network.get_host_count() {
            match self.random.draw_index(3) {
                0 => minority.push(host),
                1 => majority.push(host),
                _ => {}
            }
        }
        (minority, majority)
    }

    pub fn cut_links(&mut self, links: Vec<Link>, start_time: Nanos, end_time: Nanos) {
        self.schedule_fault_event(start_time, FaultEvent::BlockLinks(links.clone()));
        self.schedule_fault_event(end_time, FaultEvent::UnblockLinks(links));
    }

    pub fn partition_fully(&mut self, end_time: Nanos) {
        let (left, right) = self.split_hosts();
        tracing::info!("cutting hosts {left:?} from {right:?}");
        self.cut_links(list_two_way_links(&ALL_CHANNELS, &left, &right), self.get_time(), end_time);
    }

    pub fn partition_one_way(&mut self, end_time: Nanos) {
        let (left, right) = self.split_hosts();
        let (senders, receivers) = if self.random.draw_bool(0.5) { (left, right) } else { (right, left) };
        tracing::info!("dropping messages from hosts {senders:?} to {receivers:?}");
        self.cut_links(list_links(&ALL_CHANNELS, &senders, &receivers), self.get_time(), end_time);
    }

    /// Cuts only heartbeats or only data.
    pub fn partition_channel(&mut self, end_time: Nanos) {
        let (channel, (left, right)) = (self.random.choose_item(&ALL_CHANNELS), self.split_hosts());
        tracing::info!("cutting {channel:?} of hosts {left:?} from {right:?}");
        self.cut_links(list_two_way_links(&[channel], &left, &right), self.get_time(), end_time);
    }

    /// Cuts two groups that both still reach the other nodes.
    pub fn partition_partially(&mut self, end_time: Nanos) {
        let (left, mut right) = self.split_hosts();
        self.random.shuffle_items(&mut right);
        right.truncate(right.len().div_ceil(2));
        tracing::info!("cutting hosts {left:?} from {right:?}");
        self.cut_links(list_two_way_links(&ALL_CHANNELS, &left, &right), self.get_time(), end_time);
    }

    /// Isolates random nodes one by one, then reconnects them in another order.
    pub fn partition_swizzled(&mut self, end_time: Nanos) {
        let middle_time = self.get_time().midpoint(end_time);
        for node in 0..self.machines.len() {
            if self.random.draw_bool(0.6) {
                let start_time = self.random.draw_uniform(self.get_time()..=middle_time);
                let end_time = self.random.draw_uniform(middle_time..=end_time + 500 * MILLISECOND);
                self.isolate_node(node, start_time, end_time);
            }
        }
    }

    /// Clients still reach `node`.
    pub fn isolate_node(&mut self, node: usize, start_time: Nanos, end_time: Nanos) {
        tracing::info!("isolating host {node} from {start_time} to {end_time} ns");
        self.cut_links(self.list_peer_links(node), start_time, end_time);
    }

    pub fn list_peer_links(&self, node: usize) -> Vec<Link> {
        let nodes: Vec<usize> = (0..self.machines.len()).collect();
        list_two_way_links(&ALL_CHANNELS, &[node], &nodes)
    }
}
