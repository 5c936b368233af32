//! Prices the peers of each node, so that moves keep shards in few copysets.
//!
//! A node ranks its peers in each other zone by the number of shards that it shares with them. The first four
//! are free, and every shard shared with a later one has a price that triples with each rank. Moving a shard
//! from a rare peer to a common one therefore always gains, even before the rare peer's last shard has left.

use super::cluster::Cluster;
use super::divide_or_zero;
use crate::{Voters, ZONE_COUNT};

/// Per other zone of equal size. A node needs proportionally more peers in a larger zone.
const FREE_PEER_COUNT: f64 = 4.0;
/// Above this, moves are made only to remove peers.
const TOLERATED_PEER_COUNT: f64 = 5.0;
/// An idle cluster tolerates this many more, because a move without known loads may unbalance it.
const IDLE_PEER_COUNT: f64 = 2.0;
/// That does not apply above this mean over all nodes, as after the cluster has grown.
const MAX_IDLE_MEAN_PEER_COUNT: f64 = 4.75;
/// Only a repair adds a peer beyond this.
const MAX_PEER_COUNT: f64 = 8.0;
/// In units of the imbalance that justifies it: this one is paid to fill a node that is 1% short.
const FIRST_PRICE: f64 = 0.02;
const PRICE_GROWTH: f64 = 3.0;
/// Keeps the prices of an arbitrary map finite.
const MAX_PRICE_EXPONENT: i32 = 20;

#[derive(Clone, Copy)]
struct Peer {
    node: usize,
    shard_count: u32,
}

pub struct Peers<'a> {
    cluster: &'a Cluster<'a>,
    /// By node and by the peer's zone, in descending order of `shard_count`.
    peers: Vec<[Vec<Peer>; ZONE_COUNT]>,
    /// By a node's zone and by the peer's: the inverse of the factor on the peer counts above.
    rank_scales: [[f64; ZONE_COUNT]; ZONE_COUNT],
    tolerated_count: f64,
}

impl<'a> Peers<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Self {
        let zone_sizes: [f64; ZONE_COUNT] = std::array::from_fn(|zone| {
            cluster.zones[zone].iter().filter(|&&node| !cluster.nodes[node].is_leaving).count().max(1) as f64
        });
        let rank_scales = zone_sizes.map(|own| zone_sizes.map(|other| divide_or_zero(own, other).min(1.0)));
        let mut peers = Peers {
            cluster,
            peers: vec![Default::default(); cluster.nodes.len()],
            rank_scales,
            tolerated_count: TOLERATED_PEER_COUNT,
        };
        for &[a, b, c] in cluster.shards.iter().map(|shard| &shard.future_voters) {
            [(a, b), (b, c), (c, a)].into_iter().for_each(|(node, peer)| peers.add_pair(node, peer));
        }
        if peers.compute_mean_count() <= MAX_IDLE_MEAN_PEER_COUNT {
            peers.tolerated_count += (IDLE_PEER_COUNT * cluster.padding_share).round();
        }
        peers
    }

    /// Returns the mean number of peers per node and other zone.
    fn compute_mean_count(&self) -> f64 {
        let peer_count: usize = self.peers.iter().flatten().map(Vec::len).sum();
        divide_or_zero(peer_count as f64, ((ZONE_COUNT - 1) * self.peers.len()) as f64)
    }

    fn get_peers(&self, node: usize, peer: usize) -> &[Peer] {
        &self.peers[node][self.cluster.nodes[peer].zone]
    }

    pub fn iter_peers(&self, node: usize, zone: usize) -> impl Iterator<Item = usize> {
        self.peers[node][zone].iter().map(|peer| peer.node)
    }

    /// Returns the rank that `peer` has when it gains a shard: it first passes those with an equal count.
    fn find_rising_rank(peers: &[Peer], peer: usize) -> usize {
        let Some(known) = peers.iter().find(|known| known.node == peer) else { return peers.len() };
        peers.partition_point(|other| other.shard_count > known.shard_count)
    }

    /// Returns the rank that `peer` has when it loses a shard.
    fn find_falling_rank(peers: &[Peer], peer: usize) -> usize {
        let known = peers.iter().find(|known| known.node == peer).expect("voters of one shard are peers");
        peers.partition_point(|other| other.shard_count >= known.shard_count) - 1
    }

    fn add_pair(&mut self, first: usize, second: usize) {
        for (node, peer) in [(first, second), (second, first)] {
            let peers = &mut self.peers[node][self.cluster.nodes[peer].zone];
            let rank = Self::find_rising_rank(peers, peer);
            match peers.iter().position(|known| known.node == peer) {
                Some(index) => peers.swap(index, rank),
                None => peers.push(Peer { node: peer, shard_count: 0 }),
            }
            peers[rank].shard_count += 1;
        }
    }

    fn remove_pair(&mut self, first: usize, second: usize) {
        for (node, peer) in [(first, second), (second, first)] {
            let peers = &mut self.peers[node][self.cluster.nodes[peer].zone];
            let rank = Self::find_falling_rank(peers, peer);
            let index = peers.iter().position(|known| known.node == peer).unwrap_or(rank);
            peers.swap(index, rank);
            peers[rank].shard_count -= 1;
            peers.pop_if(|last| last.shard_count == 0);
        }
    }

    pub fn move_replica(&mut self, voters: Voters, source: usize, target: usize) {
        for partner in voters.into_iter().filter(|&voter| voter != source) {
            self.remove_pair(partner, source);
            self.add_pair(partner, target);
        }
    }

    /// Converts a count of peers of `node` in `zone` to its equivalent for zones of equal size.
    fn scale_count(&self, node: usize, zone: usize, count: usize) -> f64 {
        count as f64 * self.rank_scales[self.cluster.nodes[node].zone][zone]
    }

    fn compute_price(&self, node: usize, peer: usize, find_rank: fn(&[Peer], usize) -> usize) -> f64 {
        let rank = find_rank(self.get_peers(node, peer), peer);
        let excess = self.scale_count(node, self.cluster.nodes[peer].zone, rank) - FREE_PEER_COUNT;
        if excess < 0.0 {
            0.0
        } else {
            FIRST_PRICE * PRICE_GROWTH.powi((excess as i32).min(MAX_PRICE_EXPONENT))
        }
    }

    /// Returns the price saved when a shard on `voters` leaves `source`.
    pub fn compute_removal_gain(&self, voters: Voters, source: usize) -> f64 {
        iter_pairs(voters, source, source)
            .map(|(node, peer)| self.compute_price(node, peer, Self::find_falling_rank))
            .sum()
    }

    /// Returns the price of placing that shard on `target` instead.
    pub fn compute_addition_price(&self, voters: Voters, source: usize, target: usize) -> f64 {
        let compute_price = |(node, peer)| {
            let price = self.compute_price(node, peer, Self::find_rising_rank);
            // The shard's removal may lower `source` below `target`, which then takes the worse rank.
            let is_exchange =
                peer == target && self.count_shards(node, source) == self.count_shards(node, target) + 1;
            if is_exchange { self.compute_price(node, source, Self::find_falling_rank) } else { price }
        };
        iter_pairs(voters, source, target).map(compute_price).sum()
    }

    fn count_shards(&self, node: usize, peer: usize) -> u32 {
        self.get_peers(node, peer)
            .iter()
            .find(|known| known.node == peer)
            .map_or(0, |known| known.shard_count)
    }

    /// Returns the number of peers that placing the shard on `target` adds, over all nodes.
    pub fn count_new_peers(&self, voters: Voters, source: usize, target: usize) -> usize {
        iter_pairs(voters, source, target).filter(|&(node, peer)| self.count_shards(node, peer) == 0).count()
    }

    pub fn exceeds_limit(&self, voters: Voters, source: usize, target: usize) -> bool {
        iter_pairs(voters, source, target).any(|(node, peer)| {
            let count =
                self.scale_count(node, self.cluster.nodes[peer].zone, self.get_peers(node, peer).len());
            count >= MAX_PEER_COUNT && self.count_shards(node, peer) == 0
        })
    }

    /// Whether the replica on `source` forms a pair that either end does not tolerate.
    pub fn has_excess_peer(&self, voters: Voters, source: usize) -> bool {
        iter_pairs(voters, source, source).any(|(node, peer)| {
            let rank = Self::find_falling_rank(self.get_peers(node, peer), peer);
            self.scale_count(node, self.cluster.nodes[peer].zone, rank) >= self.tolerated_count
        })
    }

    /// Returns, by node, whether it is one end of a pair that either end does not tolerate.
    pub fn mark_excess_peers(&self) -> Vec<bool> {
        let mut is_marked = vec![false; self.peers.len()];
        for (node, zones) in self.peers.iter().enumerate() {
            for (zone, peers) in zones.iter().enumerate() {
                for (rank, peer) in peers.iter().enumerate() {
                    if self.scale_count(node, zone, rank) >= self.tolerated_count {
                        (is_marked[node], is_marked[peer.node]) = (true, true);
                    }
                }
            }
        }
        is_marked
    }
}

/// Iterates over both directions of the pairs of `node` and each voter other than `source`.
fn iter_pairs(voters: Voters, source: usize, node: usize) -> impl Iterator<Item = (usize, usize)> {
    let partners = voters.into_iter().filter(move |&voter| voter != source);
    partners.flat_map(move |partner| [(node, partner), (partner, node)])
}
