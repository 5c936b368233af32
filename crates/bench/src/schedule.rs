//! The open-loop schedule: a function of the workload and the node count only.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::dataset::{GroupDataset, Random, derive_random, derive_seed};
use crate::workload::{OperationKind, Popularity, Workload, scale_quantity};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledOperation {
    /// From time 0.
    pub time_ns: u64,
    pub object_index: u64,
    /// Determines the record of a put.
    pub content_seed: u64,
    pub client_index: u32,
    pub group_index: u8,
    pub kind: OperationKind,
}

/// An interval in which every group's rate is constant and the total is positive.
struct RateInterval {
    times_s: Range<f64>,
    ops_per_s: f64,
    groups: WeightedIndex<f64>,
}

struct GroupState {
    /// Indexes into [`OperationKind::ALL`]. `None` for a group that is only preloaded.
    kinds: Option<WeightedIndex<f64>>,
    popularity: Popularity,
    preload_count: u64,
    /// Objects are created at the end and expired at the start, so the candidates are always contiguous.
    candidates: Range<u64>,
}

/// The distribution of an operation's object, over a range that is not empty. Sampling Zipf is most of the
/// schedule's cost, so it is left to the worker that executes the operation.
enum ObjectChoice {
    Uniform(Range<u64>),
    NewestFirst { indexes: Range<u64>, exponent: f64 },
    Scattered { candidates: Range<u64>, preload_count: u64, exponent: f64 },
}

/// A prime above every object count, so that multiplying by it permutes the remainders of any count.
const SCATTER_MULTIPLIER: u128 = 0x9E37_79B9_7F4A_7C55;

/// Yields operations in order of time, in constant memory.
pub struct Schedule {
    random: Random,
    /// The current interval is last.
    intervals: Vec<RateInterval>,
    groups: Vec<GroupState>,
    time_s: f64,
    node_count: usize,
    client_count: u32,
}

impl Schedule {
    pub fn new(workload: &Workload, datasets: &[GroupDataset], node_count: usize) -> Schedule {
        let build_group = |dataset: &GroupDataset| {
            let weights = OperationKind::ALL.map(|kind| dataset.group.mix.get(&kind).copied().unwrap_or(0.0));
            GroupState {
                kinds: WeightedIndex::new(weights).ok(),
                popularity: dataset.group.popularity,
                preload_count: dataset.preload_count,
                candidates: dataset.initial_indexes.clone(),
            }
        };
        Schedule {
            random: Random::seed_from_u64(derive_seed(workload.seed, "schedule")),
            intervals: build_rate_intervals(workload, node_count),
            groups: datasets.iter().map(build_group).collect(),
            time_s: 0.0,
            node_count,
            client_count: scale_quantity(workload.clients.count_per_node, node_count) as u32,
        }
    }

    /// Returns the number of objects of each group that are preloaded or scheduled for creation so far.
    pub fn count_objects(&self) -> Vec<u64> {
        self.groups.iter().map(|group| group.candidates.end).collect()
    }

    /// Returns the objects of each group that exist after the last operation.
    pub fn compute_final_indexes(mut self) -> Vec<Range<u64>> {
        self.find_operation(|_| false);
        self.groups.into_iter().map(|group| group.candidates).collect()
    }

    /// Returns the next operation of a client that `is_included` accepts. The filter changes no operation.
    pub fn find_operation(&mut self, is_included: impl Fn(u32) -> bool) -> Option<ScheduledOperation> {
        loop {
            let group_index = self.draw_arrival()?;
            let (kind, choice) = self.groups[group_index].draw_operation(self.node_count, &mut self.random);
            let content_seed = self.random.next_u64();
            let client_index = self.random.random_range(0..self.client_count);
            if is_included(client_index) {
                return Some(ScheduledOperation {
                    time_ns: (self.time_s * 1e9) as u64,
                    object_index: choice.draw_object(&mut derive_random(content_seed, 0)),
                    content_seed,
                    client_index,
                    group_index: group_index as u8,
                    kind,
                });
            }
        }
    }

    /// Advances to the next arrival and returns its group's index.
    fn draw_arrival(&mut self) -> Option<usize> {
        loop {
            let interval = self.intervals.last()?;
            // Poisson arrivals are memoryless, so the process may restart at an interval's start.
            let gap_s = self.random.sample::<f64, _>(Exp1) / interval.ops_per_s;
            let time_s = self.time_s.max(interval.times_s.start) + gap_s;
            if time_s < interval.times_s.end {
                self.time_s = time_s;
                return Some(self.random.sample(&interval.groups));
            }
            self.intervals.pop();
        }
    }
}

impl GroupState {
    fn draw_operation(&mut self, node_count: usize, random: &mut Random) -> (OperationKind, ObjectChoice) {
        let kinds = self.kinds.as_ref().expect("a group with a positive weight has a mix");
        let kind = OperationKind::ALL[random.sample(kinds)];
        let choice = match kind {
            OperationKind::Create => None,
            OperationKind::Expire => self.candidates.next().map(ObjectChoice::from_index),
            _ => self.draw_choice(node_count, random),
        };
        choice.map(|choice| (kind, choice)).unwrap_or_else(|| {
            self.candidates.end += 1;
            (OperationKind::Create, ObjectChoice::from_index(self.candidates.end - 1))
        })
    }

    /// Returns `None` if no key is selectable.
    fn draw_choice(&self, node_count: usize, random: &mut Random) -> Option<ObjectChoice> {
        let (candidates, preloaded) = (self.candidates.clone(), self.candidates.start..self.preload_count);
        let choice = match self.popularity {
            Popularity::Zipf { exponent } => ObjectChoice::NewestFirst { indexes: preloaded, exponent },
            Popularity::Latest { exponent } => ObjectChoice::NewestFirst { indexes: candidates, exponent },
            Popularity::Scattered { exponent } if self.preload_count > 0 => {
                ObjectChoice::Scattered { candidates, preload_count: self.preload_count, exponent }
            }
            Popularity::HotSet { keys_per_node, probability } if random.random_bool(probability) => {
                let start = preloaded.end.saturating_sub(scale_quantity(keys_per_node, node_count));
                ObjectChoice::Uniform(start.max(preloaded.start)..preloaded.end)
            }
            Popularity::Uniform {} | Popularity::Scattered { .. } | Popularity::HotSet { .. } => {
                ObjectChoice::Uniform(candidates)
            }
        };
        let (ObjectChoice::Uniform(indexes)
        | ObjectChoice::NewestFirst { indexes, .. }
        | ObjectChoice::Scattered { candidates: indexes, .. }) = &choice;
        (!indexes.is_empty()).then_some(choice)
    }
}

impl ObjectChoice {
    fn from_index(object_index: u64) -> ObjectChoice {
        ObjectChoice::Uniform(object_index..object_index + 1)
    }

    fn draw_object(self, random: &mut Random) -> u64 {
        match self {
            ObjectChoice::Uniform(indexes) => random.random_range(indexes),
            ObjectChoice::NewestFirst { indexes, exponent } => {
                indexes.end - draw_rank(indexes.end - indexes.start, exponent, random)
            }
            ObjectChoice::Scattered { candidates, preload_count, exponent } => {
                let rank = u128::from(draw_rank(preload_count, exponent, random));
                let index = (rank * SCATTER_MULTIPLIER % u128::from(preload_count)) as u64;
                if candidates.contains(&index) { index } else { random.random_range(candidates) }
            }
        }
    }
}

/// Returns a rank from 1 to `count`.
fn draw_rank(count: u64, exponent: f64, random: &mut Random) -> u64 {
    let ranks = Zipf::new(count as f64, exponent).expect("the exponent is validated");
    (random.sample(ranks) as u64).min(count)
}

/// Returns the intervals between phase boundaries, last first.
fn build_rate_intervals(workload: &Workload, node_count: usize) -> Vec<RateInterval> {
    let mut boundaries_s = vec![0.0, workload.duration_s];
    let phase_boundaries_s = workload.phases.iter().flat_map(|phase| [phase.start_s, phase.end_s]);
    boundaries_s.extend(phase_boundaries_s.filter(|&time_s| time_s < workload.duration_s));
    boundaries_s.sort_by(f64::total_cmp);
    boundaries_s.dedup();
    let total_weight: f64 = workload.groups.iter().map(|group| group.weight).sum();
    let rate_per_weight = scale_quantity(workload.ops_per_node, node_count) as f64 / total_weight;
    let build_interval = |pair: &[f64]| {
        let rates = workload
            .groups
            .iter()
            .map(|group| rate_per_weight * group.weight * workload.get_rate_multiplier(group, pair[0]));
        // `WeightedIndex::new` fails if every rate is 0.
        let groups = WeightedIndex::new(rates).ok()?;
        Some(RateInterval { times_s: pair[0]..pair[1], ops_per_s: groups.total_weight(), groups })
    };
    boundaries_s.windows(2).rev().filter_map(build_interval).collect()
}
