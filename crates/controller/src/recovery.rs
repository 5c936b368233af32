//! The controller's part in the recovery from a lost quorum.
//!
//! Two recoveries get the same era if no running node knows of the first. Within an era, each counter therefore starts
//! at a value that grows with the survivor's clock. No clock can move it into the values of the next era.

use zonemeta_protocol::CONTROLLER_COUNTS_PER_ERA;
use zonemeta_storage::StorageResult;

use crate::counters::Counters;

/// Bucket IDs have only 32 bits.
const MAX_LOST_BUCKET_COUNT: u64 = 1 << 22;
/// 2026-01-01.
const CLOCK_ORIGIN_MS: u64 = 1_767_225_600_000;
/// Over eight years. A recovery skips one bucket ID for each second of the current period.
const CLOCK_PERIOD_S: u64 = 1 << 28;
/// The eras whose bucket IDs follow the clock. They leave half of the IDs for later ones.
const CLOCK_ERA_COUNT: u64 = 8;
const COUNTS_PER_SECOND: u64 = CONTROLLER_COUNTS_PER_ERA / 2 / CLOCK_PERIOD_S;

/// Returns `machine_state` with every counter above what `era_count` lost quorums can have assigned. No ID is then
/// used twice, and caches accept the next changes.
///
/// `wall_ms` must be `None` below cluster version 6, because a later recovery by 0.2.0 would skip too few bucket IDs.
pub fn skip_lost_values(
    machine_state: &[u8],
    era_count: u64,
    wall_ms: Option<u64>,
) -> StorageResult<Vec<u8>> {
    let mut counters = Counters { epoch_status: None, ..Counters::decode(machine_state)? };
    let era = counters.get_era() + era_count;
    let clock_s = wall_ms.map(|wall_ms| wall_ms.saturating_sub(CLOCK_ORIGIN_MS) / 1000 % CLOCK_PERIOD_S);
    let Counters { catalog_version, last_bucket_id, map_version, last_shard_id, .. } = &mut counters;
    for counter in [catalog_version, map_version, last_shard_id] {
        *counter = (*counter + era_count * CONTROLLER_COUNTS_PER_ERA)
            .max(era * CONTROLLER_COUNTS_PER_ERA + clock_s.unwrap_or(0) * COUNTS_PER_SECOND);
    }
    let mut bucket_id = u64::from(*last_bucket_id) + era_count * MAX_LOST_BUCKET_COUNT;
    if let Some(clock_s) = clock_s {
        let clock_count = ((era - 1) * CLOCK_PERIOD_S + clock_s).min(CLOCK_ERA_COUNT * CLOCK_PERIOD_S);
        bucket_id = bucket_id.max(era * MAX_LOST_BUCKET_COUNT + clock_count);
    }
    *last_bucket_id = bucket_id.try_into().unwrap_or(u32::MAX);
    Ok(counters.encode())
}

/// Returns 0 for the empty state of a new controller.
pub fn read_catalog_version(machine_state: &[u8]) -> u64 {
    Counters::decode(machine_state).map_or(0, |counters| counters.catalog_version)
}

/// Adds the rows of those `entries`, from a node's copy of the catalog, that are later than `machine_state`.
pub fn write_later_entries(
    machine_state: &[u8],
    entries: &[zonemeta_protocol::CatalogEntry],
    builder: &mut zonemeta_storage::WriteBatchBuilder,
) {
    let version = read_catalog_version(machine_state);
    for entry in entries.iter().filter(|entry| entry.version > version) {
        let rows = [crate::rows::encode_entry(entry)].into_iter().chain(crate::rows::encode_updates(entry));
        rows.for_each(|(key, value)| builder.put_row(&key, &value));
    }
}
