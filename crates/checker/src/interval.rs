//! Closed time intervals and indexes over them.

use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};

/// The end of an operation that may take effect at any later time.
pub const INFINITY: u64 = u64::MAX;

/// Nanoseconds, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Interval {
    pub start: u64,
    pub end: u64,
}

impl Interval {
    /// The identity of [`Interval::compute_hull`].
    pub const EMPTY: Interval = Interval { start: INFINITY, end: 0 };

    pub fn compute_hull(self, other: Interval) -> Interval {
        Interval { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    pub fn overlaps(self, other: Interval) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    pub fn contains(self, other: Interval) -> bool {
        self.start <= other.start && other.end <= self.end
    }
}

/// Finds the largest value among the entries whose time is below a bound.
pub struct PrefixMaximum<T>(Vec<(u64, T)>);

impl<T: Copy + Ord> PrefixMaximum<T> {
    pub fn new(entries: impl Iterator<Item = (u64, T)>) -> PrefixMaximum<T> {
        let mut entries: Vec<_> = entries.collect();
        entries.sort_unstable();
        for index in 1..entries.len() {
            entries[index].1 = entries[index].1.max(entries[index - 1].1);
        }
        PrefixMaximum(entries)
    }

    pub fn get_before(&self, bound: u64) -> Option<T> {
        let count = self.0.partition_point(|&(time, _)| time < bound);
        self.0[..count].last().map(|&(_, value)| value)
    }

    pub fn get_at_or_before(&self, bound: u64) -> Option<T> {
        self.get_before(bound.saturating_add(1))
    }
}

/// A segment tree in which each node holds the hull of its leaves.
pub struct HullTree(Vec<Interval>);

impl HullTree {
    pub fn new(leaves: impl ExactSizeIterator<Item = Interval>) -> HullTree {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![Interval::EMPTY; width];
        nodes.extend(leaves);
        nodes.resize(2 * width, Interval::EMPTY);
        for node in (1..width).rev() {
            nodes[node] = nodes[2 * node].compute_hull(nodes[2 * node + 1]);
        }
        HullTree(nodes)
    }

    /// Visits the indexes in `range` whose leaves pass `filter`, in order. `filter` must also pass every
    /// superset of an interval that it passes.
    pub fn visit_leaves(
        &self,
        range: &Range<usize>,
        filter: &impl Fn(Interval) -> bool,
        visit: &mut impl FnMut(usize) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.visit_node(1, 0..self.0.len() / 2, range, filter, visit)
    }

    fn visit_node(
        &self,
        node: usize,
        leaves: Range<usize>,
        range: &Range<usize>,
        filter: &impl Fn(Interval) -> bool,
        visit: &mut impl FnMut(usize) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        if leaves.start.max(range.start) >= leaves.end.min(range.end) || !filter(self.0[node]) {
            return ControlFlow::Continue(());
        }
        if leaves.len() == 1 {
            return visit(leaves.start);
        }
        let middle = leaves.start + leaves.len() / 2;
        self.visit_node(2 * node, leaves.start..middle, range, filter, visit)?;
        self.visit_node(2 * node + 1, middle..leaves.end, range, filter, visit)
    }
}
