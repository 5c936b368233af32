//! The one-way migration of a data directory from cluster version 5, which releases 0.1.0 to 0.3.0 can have left, to 6.
//!
//! 1. The marker is stored. It stays, because the controller's first leader migrates that shard's rows only if it has one.
//!    A node that joins with an empty disk inherits it, so every possible leader has one.
//! 2. Version 6 is stored.
//! 3. The rows of missed splits are erased if release 0.2.0 has run after 0.3.0.
//!
//! A start repeats whatever a crash has interrupted. Object shards recognize their old state by themselves.

use std::io;
use std::path::Path;

use zonemeta_protocol::{ClusterMap, MIN_WIRE_VERSION};
use zonemeta_storage::{FileSystem, StorageError, StorageResult};

use crate::disk::{
    CATALOG_FILE_NAME, Disk, IDENTITY_COPY_NAME, IDENTITY_FILE_NAME, Identity, MAP_FILE_NAME,
    VERSION_FILE_NAME, read_file, read_file_with_format, write_file,
};

pub(crate) const MARKER_NAME: &str = "migrated-from-version-5";
const MIN_STORED_CLUSTER_VERSION: u32 = 5;
/// Release 0.1.0 wrote this format, and no cluster version.
const UNVERSIONED_FORMAT: u32 = 4;
/// The nonces of the latest start of release 0.3.0 at cluster version 5, and of the start before it.
const START_NONCES_FILE_NAME: &str = "start-nonces";

/// Returns `None` for a missing or corrupt file.
fn ignore_absence<T>(result: StorageResult<T>) -> StorageResult<Option<T>> {
    match result {
        Err(StorageError::Corruption(_)) => Ok(None),
        Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn needs_migration(fs: &dyn FileSystem, directory: &Path) -> StorageResult<bool> {
    if let Some(version) = ignore_absence(read_file::<u32>(fs, &directory.join(VERSION_FILE_NAME)))? {
        return Ok(version == MIN_STORED_CLUSTER_VERSION);
    }
    let identity =
        ignore_absence(read_file_with_format::<Identity>(fs, &directory.join(IDENTITY_FILE_NAME)))?;
    let Some((format, identity)) = identity else { return Ok(false) };
    // The version is lost. A needless marker only refuses imports, so only evidence of a later version excludes it.
    // Release 0.2.0 wrote no catalog, and 0.3.0 wrote its start nonces first.
    let names = fs.list_directory(directory)?;
    let has_file = |name: &str| names.iter().any(|other| other == name);
    let is_past_version_5 =
        has_file(IDENTITY_COPY_NAME) || (has_file(CATALOG_FILE_NAME) && !has_file(START_NONCES_FILE_NAME));
    Ok(format == UNVERSIONED_FORMAT || (identity.initial_cluster.is_some() && !is_past_version_5))
}

/// Returns the map of a directory that [`crate::open_node`] would migrate. It writes nothing. None of its nodes may still
/// run at cluster version 5.
pub fn find_unmigrated_map(fs: &dyn FileSystem, directory: &Path) -> Option<ClusterMap> {
    needs_migration(fs, directory).ok().filter(|&is_needed| is_needed)?;
    read_file(fs, &directory.join(MAP_FILE_NAME)).ok().or_else(|| {
        let identity = read_file::<Identity>(fs, &directory.join(IDENTITY_FILE_NAME)).ok()?;
        Some(identity.initial_cluster?.map.clone())
    })
}

/// Call before any other write, because a rewritten identity no longer shows its format.
pub(crate) fn migrate_directory(fs: &dyn FileSystem, directory: &Path) -> StorageResult<()> {
    if needs_migration(fs, directory)? {
        tracing::warn!(
            "migrating from cluster version 5; existing buckets, and those that are created in the next five minutes, \
             accept imports only with --restore-deleted"
        );
        fs.replace_file(&directory.join(MARKER_NAME), &[])?;
        write_file(fs, &directory.join(VERSION_FILE_NAME), &MIN_WIRE_VERSION)?;
    }
    Ok(())
}

/// Calls `discard_old_rows` if release 0.2.0 may have run on `disk` after 0.3.0. Call before [`Disk::record_start`].
pub(crate) fn handle_past_downgrade(
    disk: &Disk,
    discard_old_rows: impl FnOnce() -> StorageResult<()>,
) -> StorageResult<()> {
    if !disk.has_marker(START_NONCES_FILE_NAME)? {
        return Ok(());
    }
    let nonces: Vec<u64> = ignore_absence(disk.read_file(START_NONCES_FILE_NAME))?.unwrap_or_default();
    if disk.get_incarnation().is_some_and(|latest| !nonces.contains(&latest.nonce)) {
        discard_old_rows()?;
    }
    disk.store_marker(START_NONCES_FILE_NAME, false)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zonemeta_protocol::{ClusterId, DiskId, NodeId, NodeInfo, codec};
    use zonemeta_storage::memory::MemoryFileSystem;

    use super::*;
    use crate::disk::InitialCluster;

    fn start_node(fs: &Arc<MemoryFileSystem>, nonce: u64, is_discarded: &mut bool) -> StorageResult<Disk> {
        let mut disk = Disk::open(fs.clone(), "/data".into(), NodeId(1), [nonce; 2])?;
        disk.load_cluster_version()?;
        handle_past_downgrade(&disk, || {
            *is_discarded = true;
            Ok(())
        })?;
        disk.record_start(nonce, 0).map(|_| disk)
    }

    /// The latest start has nonce 1.
    fn create_directory(
        format: u32,
        version: Option<u32>,
        nonce: Option<u64>,
        has_catalog: bool,
    ) -> Arc<MemoryFileSystem> {
        let mut identity = start_node(&Arc::new(MemoryFileSystem::new(0)), 1, &mut false).unwrap().identity;
        let nodes = Vec::from_iter((1..=3).map(|id| NodeInfo {
            id: NodeId(id),
            zone: format!("zone-{id}"),
            address: format!("node-{id}:7400"),
        }));
        let map = zonemeta_placement::plan_initial_map(ClusterId(1), &nodes, 1).unwrap();
        identity.initial_cluster = Some(Arc::new(InitialCluster { map, disk_ids: Default::default() }));
        let (fs, directory) = (MemoryFileSystem::new(0), Path::new("/data"));
        fs.create_directory(directory).unwrap();
        let body = codec::encode_stored(&(format, identity));
        let bytes = [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat();
        fs.replace_file(&directory.join(IDENTITY_FILE_NAME), &bytes).unwrap();
        version.inspect(|version| write_file(&fs, &directory.join(VERSION_FILE_NAME), version).unwrap());
        nonce.inspect(|&nonce| {
            write_file(&fs, &directory.join(START_NONCES_FILE_NAME), &vec![nonce]).unwrap()
        });
        if has_catalog {
            fs.replace_file(&directory.join(CATALOG_FILE_NAME), &[]).unwrap();
        }
        Arc::new(fs)
    }

    #[test]
    fn migrate_only_version_5_after_a_crash_at_any_operation() {
        let cases = [
            ("0.1.0", 4, None, None, true, false),
            ("0.2.0", 5, Some(5), None, true, false),
            ("0.2.0 without its version file", 5, None, None, true, false),
            ("0.3.0 at version 5 without its version file", 5, None, Some(1), true, false),
            ("0.3.0 at version 5", 5, Some(5), Some(1), true, false),
            ("0.2.0 after 0.3.0", 5, Some(5), Some(9), true, true),
            ("0.3.0", 5, Some(6), None, false, false),
            ("0.3.0 without its version file", 5, None, None, false, false),
        ];
        for (name, format, version, nonce, expects_marker, expects_discard) in cases {
            for operation_count in 0.. {
                let (fs, mut is_discarded) =
                    (create_directory(format, version, nonce, name.contains("0.3.0")), false);
                fs.fail_after(Some(operation_count));
                let is_complete = start_node(&fs, 2, &mut is_discarded).is_ok();
                fs.fail_after(None);
                fs.simulate_power_loss();
                let disk = start_node(&fs, 3, &mut is_discarded).unwrap();
                assert_eq!(
                    (
                        disk.has_marker(MARKER_NAME).unwrap(),
                        is_discarded,
                        disk.load_cluster_version().unwrap(),
                        disk.get_disk_id()
                    ),
                    (expects_marker, expects_discard, 6, DiskId(1)),
                    "{name}, after {operation_count} operations"
                );
                if is_complete {
                    break;
                }
            }
        }
    }
}
