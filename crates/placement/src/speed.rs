//! Converts the measured speed of each node's cores to its share of the work.

use crate::NodeState;

/// Down to this fraction of the reference speed, a core has a full share. Equal machines differ by less.
const MIN_FULL_SPEED: f64 = 0.8;
/// Bounds the data that one wrong measurement moves.
const MIN_CORE_WEIGHT: f64 = 0.25;

/// Returns the upper quartile of the known speeds, or 0 if there is none.
pub(crate) fn find_reference_speed<'a>(nodes: impl Iterator<Item = &'a NodeState>) -> u32 {
    let mut speeds: Vec<u32> = nodes.map(|node| node.core_speed).filter(|&speed| speed > 0).collect();
    speeds.sort_unstable();
    speeds.get(speeds.len().saturating_sub(1) * 3 / 4).copied().unwrap_or(0)
}

/// Returns the share of a core, from [`MIN_CORE_WEIGHT`] to 1.
///
/// The share falls faster than the speed, because a node's heartbeats, frames and syncs do not shrink with its load.
/// A faster core gets no larger share, because its network and its disk may be no faster.
pub(crate) fn compute_core_weight(core_speed: u32, reference_speed: u32) -> f64 {
    if core_speed == 0 {
        return 1.0;
    }
    let relative_speed = f64::from(core_speed) / (MIN_FULL_SPEED * f64::from(reference_speed));
    relative_speed.powi(2).clamp(MIN_CORE_WEIGHT, 1.0)
}
