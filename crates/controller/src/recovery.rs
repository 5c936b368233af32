//! The controller's part in the recovery from a lost quorum.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    BucketIdSet, BucketSettings, CONTROLLER_COUNTS_PER_ERA, CatalogEntry, Credential, RecoveryEpoch,
};
use zonemeta_storage::StorageResult;

use crate::counters::Counters;

/// Returns the machine state of a controller that is recovered in `epoch`. Its leader enters that epoch
/// before it serves a request.
pub fn recover_machine_state(machine_state: &[u8], epoch: RecoveryEpoch) -> StorageResult<Vec<u8>> {
    let mut counters = Counters::decode(machine_state)?;
    counters.catalog_version = counters.catalog_version.max(*epoch.get_shard_ids().start());
    Ok(counters.encode())
}

/// Returns 0 for the empty state of a new controller.
pub fn read_catalog_version(machine_state: &[u8]) -> u64 {
    Counters::decode(machine_state).map_or(0, |counters| counters.catalog_version)
}

/// Adds the rows of those `entries`, from a node's copy of the catalog, that are later than `machine_state`.
pub fn write_later_entries<'a>(
    machine_state: &[u8],
    entries: impl Iterator<Item = &'a CatalogEntry>,
    builder: &mut zonemeta_storage::WriteBatchBuilder,
) {
    let version = read_catalog_version(machine_state);
    for entry in entries.filter(|entry| entry.version > version) {
        let rows = [crate::rows::encode_entry(entry)].into_iter().chain(crate::rows::encode_updates(entry));
        rows.for_each(|(key, value)| builder.put_row(&key, &value));
    }
}

/// Makes versioning pending in each of `bucket_ids` that lacks it, so that every shard gets it before it serves. Call after
/// [`write_later_entries`], with the same `entries`. The `generation` stays, so a shard's later settings still replace these.
pub fn write_lost_versioning<'a>(
    reader: &dyn zonemeta_storage::RowReader,
    machine_state: &[u8],
    entries: impl Iterator<Item = &'a CatalogEntry>,
    bucket_ids: &BucketIdSet,
    builder: &mut zonemeta_storage::WriteBatchBuilder,
) -> StorageResult<()> {
    let (stored, version) = (crate::rows::load_entries(reader)?, read_catalog_version(machine_state));
    let mut latest_entries = BTreeMap::from_iter(stored.iter().map(|entry| (&entry.name, entry)));
    for entry in entries.filter(|entry| entry.version > version) {
        latest_entries.insert(&entry.name, entry);
    }
    for entry in latest_entries.into_values() {
        let settings = entry.updates.pending.clone().unwrap_or_else(|| entry.get_settings());
        if !settings.versioning
            && entry.current.as_ref().is_some_and(|bucket| bucket_ids.contains_id(bucket.layout.bucket_id))
        {
            let mut entry = entry.clone();
            entry.updates.pending = Some(BucketSettings { versioning: true, ..settings });
            let (key, value) = crate::rows::encode_updates(&entry).expect("the bucket has a pending update");
            builder.put_row(&key, &value);
        }
    }
    Ok(())
}

/// Adds the rows of those `credentials`, from the inventory, that are later than the stored ones. They get the first versions
/// of `epoch`, because another recovery may have assigned theirs.
pub fn write_later_credentials<'a>(
    reader: &dyn zonemeta_storage::RowReader,
    credentials: impl Iterator<Item = &'a Credential>,
    epoch: RecoveryEpoch,
    builder: &mut zonemeta_storage::WriteBatchBuilder,
) -> StorageResult<()> {
    for (version, credential) in (epoch.get_era() * CONTROLLER_COUNTS_PER_ERA + 1..).zip(credentials) {
        if crate::rows::read_credential(reader, &credential.name)?
            .is_none_or(|stored| credential.is_later_than(&stored))
        {
            let (key, value) = crate::rows::encode_credential(&Credential { version, ..credential.clone() });
            builder.put_row(&key, &value);
        }
    }
    Ok(())
}
