//! Assignment of CPU cores to the nodes and the load generator.

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Restricts the calling thread, and the threads and processes that it starts later, to `cores`.
pub fn set_thread_affinity(cores: &[usize]) -> Result<()> {
    let mut mask = CpuSet::new();
    for &core in cores {
        ensure!(core < CpuSet::MAX_CPU, "core={core} must be less than {}", CpuSet::MAX_CPU);
        mask.set(core);
    }
    sched_setaffinity(None, &mask).with_context(|| format!("cannot set the CPU affinity to cores={cores:?}"))
}

pub(crate) fn get_thread_affinity() -> Result<Vec<usize>> {
    let mask = sched_getaffinity(None).context("cannot read the CPU affinity")?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect())
}

#[derive(Debug, PartialEq)]
pub(crate) struct CoreAssignment {
    pub node_cores: Vec<Vec<usize>>,
    pub generator_cores: Vec<usize>,
    /// False if there are too few cores, so that the nodes and the generator share them.
    pub is_exclusive: bool,
}

pub(crate) fn assign_cores(cores: &[usize], node_count: usize, cores_per_node: usize) -> CoreAssignment {
    let used_count = node_count * cores_per_node;
    let is_exclusive = used_count < cores.len();
    let mut cycle = cores.iter().copied().cycle();
    let cores_per_node = cores_per_node.min(cores.len());
    CoreAssignment {
        node_cores: (0..node_count).map(|_| cycle.by_ref().take(cores_per_node).collect()).collect(),
        generator_cores: cores[if is_exclusive { used_count } else { 0 }..].to_vec(),
        is_exclusive,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assign_distinct_cores_from_the_mask() {
        let expected = CoreAssignment {
            node_cores: vec![vec![2, 3], vec![5, 8]],
            generator_cores: vec![9],
            is_exclusive: true,
        };
        assert_eq!(assign_cores(&[2, 3, 5, 8, 9], 2, 2), expected);
    }

    #[test]
    fn share_cores_when_too_few_are_available() {
        let expected = CoreAssignment {
            node_cores: vec![vec![4], vec![6], vec![4]],
            generator_cores: vec![4, 6],
            is_exclusive: false,
        };
        assert_eq!(assign_cores(&[4, 6], 3, 1), expected);
    }
}
