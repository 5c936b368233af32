//! Assigns each shard to one of its candidate nodes so that node loads are as even as possible.
//!
//! This is the optimal semi-matching problem: an assignment is optimal when no chain of reassignments moves
//! a shard from a node to one whose load is lower by two or more.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Returns the node chosen from each element of `candidates`, and adds the choices to `loads`.
pub(crate) fn assign_evenly<const N: usize>(candidates: &[[usize; N]], loads: &mut [usize]) -> Vec<usize> {
    let mut assignment = Assignment {
        candidates,
        chosen_nodes: Vec::with_capacity(candidates.len()),
        shards_by_node: vec![BTreeSet::new(); loads.len()],
        loads,
    };
    assignment.assign_in_rotation();
    assignment.balance_loads();
    assignment.chosen_nodes
}

struct Assignment<'a, const N: usize> {
    candidates: &'a [[usize; N]],
    chosen_nodes: Vec<usize>,
    shards_by_node: Vec<BTreeSet<usize>>,
    loads: &'a mut [usize],
}

impl<const N: usize> Assignment<'_, N> {
    /// Shards with the same candidates take turns among them, so the shards of a failed node move to all of
    /// its peers.
    fn assign_in_rotation(&mut self) {
        let mut use_counts: BTreeMap<[usize; N], [usize; N]> = BTreeMap::new();
        for (shard, nodes) in self.candidates.iter().enumerate() {
            let counts = use_counts.entry(*nodes).or_insert([0; N]);
            let choice = (0..N).min_by_key(|&index| (counts[index], self.loads[nodes[index]])).unwrap_or(0);
            counts[choice] += 1;
            self.chosen_nodes.push(nodes[choice]);
            self.shards_by_node[nodes[choice]].insert(shard);
            self.loads[nodes[choice]] += 1;
        }
    }

    fn balance_loads(&mut self) {
        let mut unfinished_nodes: BTreeSet<usize> = (0..self.loads.len()).collect();
        while let Some(&source) = unfinished_nodes.iter().max_by_key(|&&node| self.loads[node]) {
            let (incoming_shards, target) = self.search_chains(source);
            let Some(mut node) = target else {
                // No chain leaves the reached nodes, and their loads are within one of the highest.
                unfinished_nodes.retain(|node| !incoming_shards.contains_key(node));
                continue;
            };
            while let Some(shard) = incoming_shards[&node] {
                node = self.move_shard(shard, node);
            }
        }
    }

    /// Searches breadth-first for a node whose load is at least two below that of `source`. Also returns,
    /// for each node reached, the shard that would move to it.
    fn search_chains(&self, source: usize) -> (BTreeMap<usize, Option<usize>>, Option<usize>) {
        let mut incoming_shards = BTreeMap::from([(source, None)]);
        let mut queue = VecDeque::from([source]);
        while let Some(node) = queue.pop_front() {
            if self.loads[node] + 2 <= self.loads[source] {
                return (incoming_shards, Some(node));
            }
            for &shard in &self.shards_by_node[node] {
                for candidate in self.candidates[shard] {
                    if let Entry::Vacant(entry) = incoming_shards.entry(candidate) {
                        entry.insert(Some(shard));
                        queue.push_back(candidate);
                    }
                }
            }
        }
        (incoming_shards, None)
    }

    /// Returns the shard's previous node.
    fn move_shard(&mut self, shard: usize, target: usize) -> usize {
        let source = std::mem::replace(&mut self.chosen_nodes[shard], target);
        self.shards_by_node[source].remove(&shard);
        self.shards_by_node[target].insert(shard);
        self.loads[source] -= 1;
        self.loads[target] += 1;
        source
    }
}
