//! The file with a node's copy of the catalog: the cluster ID, the version and the entries.
//!
//! The positional encoding of an entry omits its updates, so they follow, by the entry's index. They exist only from cluster
//! version 7 on, and a file without any has the format of release 0.3.0.

use std::path::Path;

use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{CatalogEntry, UpdateState};
use zonemeta_storage::{FileSystem, StorageError, StorageResult};

use crate::disk::{read_file, write_file};

type CatalogFile = (u64, u64, Vec<CatalogEntry>);

pub(crate) fn write_catalog_file(
    fs: &dyn FileSystem,
    path: &Path,
    cluster_id: u64,
    version: u64,
    entries: Vec<&CatalogEntry>,
) -> StorageResult<()> {
    let updated =
        (0u64..).zip(entries.iter().copied()).filter(|(_, entry)| entry.updates != UpdateState::default());
    let updates = Vec::from_iter(updated.map(|(index, entry)| (index, Tagged(&entry.updates))));
    match updates.is_empty() {
        true => write_file(fs, path, &(cluster_id, version, entries)),
        false => write_file(fs, path, &((cluster_id, version, entries), updates)),
    }
}

pub(crate) fn read_catalog_file(fs: &dyn FileSystem, path: &Path) -> StorageResult<CatalogFile> {
    let (mut file, updates): (CatalogFile, Vec<(u64, Tagged<UpdateState>)>) = match read_file(fs, path) {
        Err(StorageError::Io(error)) => return Err(error.into()),
        Err(_) => (read_file(fs, path)?, Vec::new()),
        Ok(content) => content,
    };
    for (index, Tagged(state)) in updates {
        let build_error =
            || StorageError::Corruption(format!("{} has no entry at index {index}", path.display()));
        file.2.get_mut(index as usize).ok_or_else(build_error)?.updates = state;
    }
    Ok(file)
}
