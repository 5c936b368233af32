//! The controller's part in the recovery from a lost quorum.

use zonemeta_protocol::{CONTROLLER_COUNTS_PER_ERA, codec};
use zonemeta_storage::StorageResult;

use crate::catalog::Counters;

/// Bucket IDs have only 32 bits.
const MAX_LOST_BUCKET_COUNT: u64 = 1 << 22;

/// Returns `machine_state` with every counter above what `era_count` lost quorums can have assigned. No ID is then
/// used twice, and caches accept the next changes.
pub fn skip_lost_values(machine_state: &[u8], era_count: u64) -> StorageResult<Vec<u8>> {
    let mut counters =
        if machine_state.is_empty() { Counters::default() } else { codec::decode(machine_state)? };
    let Counters { catalog_version, last_bucket_id, map_version, last_shard_id } = &mut counters;
    for counter in [catalog_version, map_version, last_shard_id] {
        *counter += era_count * CONTROLLER_COUNTS_PER_ERA;
    }
    let bucket_id = u64::from(*last_bucket_id) + era_count * MAX_LOST_BUCKET_COUNT;
    *last_bucket_id = bucket_id.try_into().unwrap_or(u32::MAX);
    Ok(codec::encode_stored(&counters))
}
