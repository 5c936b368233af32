//! Checks that any two zones can reconstruct every committed entry.

use std::collections::BTreeMap;

use zonemeta_protocol::ReplicaInspection;

use crate::world::CheckResult;

/// Whether the rows of `base` and the logs of both reach `commit_index`.
fn can_reconstruct(base: &ReplicaInspection, other: &ReplicaInspection, commit_index: u64) -> bool {
    let last_index = base.last_entry.1;
    let has_tail = other.log_base_index <= last_index && other.last_entry.1 >= commit_index;
    base.is_replacing_rows || base.is_complete && (last_index >= commit_index || has_tail)
}

/// Covers the shards whose three voters all run and agree on the membership. No disk may be damaged.
pub fn check_reconstruction(replicas: &[ReplicaInspection]) -> CheckResult {
    let mut shards: BTreeMap<_, Vec<&ReplicaInspection>> = BTreeMap::new();
    for replica in replicas {
        let [old_half, new_half] = &replica.voter_halves;
        if old_half == new_half && new_half.iter().any(|voter| voter.replica_id == replica.replica_id) {
            shards.entry(replica.descriptor.id).or_default().push(replica);
        }
    }
    for voters in shards.values() {
        let &[first, second, third] = &voters[..] else { continue };
        if voters.iter().any(|voter| voter.voter_halves != first.voter_halves) {
            continue;
        }
        let commit_index = first.commit_index.max(second.commit_index).max(third.commit_index);
        for (left, right) in [(first, second), (first, third), (second, third)] {
            if !can_reconstruct(left, right, commit_index) && !can_reconstruct(right, left, commit_index) {
                return Err(format!(
                    "{left:?} and {right:?} cannot reconstruct committed entry {commit_index}"
                ));
            }
        }
    }
    Ok(())
}
