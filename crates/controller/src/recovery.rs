//! The controller's part in the recovery from a lost quorum.

use zonemeta_protocol::{CONTROLLER_COUNTS_PER_ERA, Credential, RecoveryEpoch};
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
    entries: impl Iterator<Item = &'a zonemeta_protocol::CatalogEntry>,
    builder: &mut zonemeta_storage::WriteBatchBuilder,
) {
    let version = read_catalog_version(machine_state);
    for entry in entries.filter(|entry| entry.version > version) {
        let rows = [crate::rows::encode_entry(entry)].into_iter().chain(crate::rows::encode_updates(entry));
        rows.for_each(|(key, value)| builder.put_row(&key, &value));
    }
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
