//! Chooses each shard's leader and successor.

use crate::assignment::assign_evenly;
use crate::{Voters, ZONE_COUNT};

/// Reorders each copyset, given in zone order, into leader, successor and third voter. Leader counts are as
/// even as the copysets allow. Given those leaders, so are the counts after the loss of each zone.
pub(crate) fn order_voters(copysets: &[Voters], node_count: usize) -> Vec<Voters> {
    let mut leader_counts = vec![0; node_count];
    let leaders = assign_evenly(copysets, &mut leader_counts);
    let mut ordered_voters = copysets.to_vec();
    for lost_zone in 0..ZONE_COUNT {
        let shard_indexes: Vec<usize> =
            (0..copysets.len()).filter(|&index| copysets[index][lost_zone] == leaders[index]).collect();
        let survivors: Vec<[usize; 2]> = shard_indexes
            .iter()
            .map(|&index| [1, 2].map(|offset| copysets[index][(lost_zone + offset) % ZONE_COUNT]))
            .collect();
        let successors = assign_evenly(&survivors, &mut leader_counts.clone());
        for ((index, [first, second]), successor) in shard_indexes.into_iter().zip(survivors).zip(successors)
        {
            ordered_voters[index] =
                [leaders[index], successor, if successor == first { second } else { first }];
        }
    }
    ordered_voters
}
