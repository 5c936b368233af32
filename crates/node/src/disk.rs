//! The data directory and its identity file.
//!
//! The log and the engine live in a subdirectory named after the disk ID. Abandoning a damaged disk is
//! therefore one atomic write of a new ID, after which the node is a node with an empty disk. The suspect
//! data stays until every replica has been rebuilt, or can be and needs its space. After a recovery from a lost quorum it is
//! *retained*: only the operator removes it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zonemeta_liveness::{DiskHistory, Incarnation};
use zonemeta_protocol::{
    CatalogEntry, ClusterId, ClusterMap, DiskId, Feature, MIN_WIRE_VERSION, NodeId, SUPPORTED_VERSIONS,
    codec, declare_stored_types,
};
use zonemeta_storage::{DiskSpace, FileSystem, MANIFEST_COPY_NAME, StorageError, StorageResult};

use crate::catalog_file::{read_catalog_file, write_catalog_file};

/// Covers the identity and map files, the log records and the rows.
const FORMAT_VERSION: u32 = 5;
/// Later versions have only added kinds of records and rows.
const MIN_FORMAT_VERSION: u32 = 4;
pub(crate) const IDENTITY_FILE_NAME: &str = "identity";
pub(crate) const IDENTITY_COPY_NAME: &str = "identity-copy";
pub(crate) const MAP_FILE_NAME: &str = "map";
pub(crate) const CATALOG_FILE_NAME: &str = "catalog";
pub(crate) const VERSION_FILE_NAME: &str = "cluster-version";
/// The map of the first start with abandoned data.
const ABANDONMENT_MAP_FILE_NAME: &str = "abandonment-map";
/// Follows the name of a retained directory in that of its marker.
const RETENTION_MARKER_SUFFIX: &str = ".retained";
const REBUILD_MARKER_NAME: &str = "rebuilding";
/// Exists while the controller's latest directives say that the node is drained.
pub(crate) const DRAIN_MARKER_NAME: &str = "drained";
const DISK_DIRECTORY_PREFIX: &str = "disk-";

declare_stored_types!("identity", [Identity]);

/// The outcome of the cluster's one bootstrap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InitialCluster {
    pub map: ClusterMap,
    /// Each node's disk at that time. Only that disk creates the node's initial voters.
    pub disk_ids: BTreeMap<NodeId, DiskId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub node_id: NodeId,
    pub disk_id: DiskId,
    pub initial_cluster: Option<Arc<InitialCluster>>,
    pub history: DiskHistory,
}

#[derive(Clone)]
pub struct Disk {
    pub(crate) fs: Arc<dyn FileSystem>,
    directory: PathBuf,
    pub(crate) identity: Identity,
    /// The ID that [`Disk::abandon`] switches to.
    spare_disk_id: DiskId,
}

fn format_directory_name(disk_id: DiskId) -> String {
    format!("{DISK_DIRECTORY_PREFIX}{:016x}", disk_id.0)
}

/// Any other name belongs to the operator.
fn is_disk_directory_name(name: &str) -> bool {
    let disk_id = name.strip_prefix(DISK_DIRECTORY_PREFIX).and_then(|id| u64::from_str_radix(id, 16).ok());
    disk_id.is_some_and(|id| name == format_directory_name(DiskId(id)))
}

fn format_retention_marker_name(directory: &Path) -> String {
    format!("{}{RETENTION_MARKER_SUFFIX}", directory.file_name().unwrap_or_default().display())
}

fn check_cluster_version(version: u32) -> StorageResult<u32> {
    SUPPORTED_VERSIONS.contains(&version).then_some(version).ok_or_else(|| {
        StorageError::UnsupportedFormat(format!(
            "the cluster version is {version}; this build supports {SUPPORTED_VERSIONS:?}"
        ))
    })
}

pub(crate) fn write_file(fs: &dyn FileSystem, path: &Path, value: &impl codec::Stored) -> StorageResult<()> {
    let mut bytes = vec![0; size_of::<u32>()];
    codec::encode_stored_into(&(FORMAT_VERSION, value), &mut bytes);
    let (checksum, body) = bytes.split_at_mut(size_of::<u32>());
    checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    Ok(fs.replace_file(path, &bytes)?)
}

pub(crate) fn read_file<T: DeserializeOwned>(fs: &dyn FileSystem, path: &Path) -> StorageResult<T> {
    read_file_with_format(fs, path).map(|(_, value)| value)
}

/// The file is a CRC-32 of the rest, the format version and the encoded value.
pub(crate) fn read_file_with_format<T: DeserializeOwned>(
    fs: &dyn FileSystem,
    path: &Path,
) -> StorageResult<(u32, T)> {
    let bytes = fs.read_file(path)?;
    let (_, body) = bytes
        .split_first_chunk()
        // Four zeros are the checksum of nothing.
        .filter(|(checksum, body)| {
            !body.is_empty() && u32::from_le_bytes(**checksum) == crc32fast::hash(body)
        })
        .ok_or_else(|| StorageError::Corruption(format!("{} fails its checksum", path.display())))?;
    let (version, encoded_value): (u32, _) = codec::decode_prefix(body)?;
    if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
        let message = format!(
            "{} has version {version}; this build reads {MIN_FORMAT_VERSION} to {FORMAT_VERSION}",
            path.display()
        );
        return Err(StorageError::UnsupportedFormat(message));
    }
    Ok((version, codec::decode(encoded_value)?))
}

fn remove_unreadable_file(fs: &dyn FileSystem, path: &Path) -> StorageResult<bool> {
    let is_unreadable = fs.read_file(path).is_err_and(|error| StorageError::from(error).is_unreadable());
    if is_unreadable {
        tracing::error!(?path, "replacing an unreadable file");
        fs.remove_file(path)?;
    }
    Ok(is_unreadable)
}

impl Disk {
    /// If no usable copy of the identity is intact, the disk gets a new one with the first of `random_ids`.
    pub(crate) fn open(
        fs: Arc<dyn FileSystem>,
        directory: PathBuf,
        node_id: NodeId,
        random_ids: [u64; 2],
    ) -> StorageResult<Disk> {
        fs.create_directory(&directory)?;
        crate::format_migration::migrate_directory(&*fs, &directory)?;
        let [disk_id, spare_disk_id] = random_ids.map(DiskId);
        let identity = Identity { node_id, disk_id, initial_cluster: None, history: DiskHistory::default() };
        let mut disk = Disk { fs, directory, identity, spare_disk_id };
        // Only a process that has refreshed both copies stores that version, and 0.3.0 never opens the directory afterwards.
        let are_copies_current =
            disk.read_cluster_version()?.is_some_and(|version| Feature::FileCopies.is_enabled(version));
        let stored_identity =
            disk.read_file::<Identity>(IDENTITY_FILE_NAME).or_else(|error| match are_copies_current {
                true => (error.fall_back_to(disk.read_file(IDENTITY_COPY_NAME)))
                    .inspect(|_| tracing::error!("restoring the identity file from its copy")),
                false => Err(error),
            });
        match stored_identity {
            Ok(identity) if identity.node_id != node_id => {
                let message = format!(
                    "{} belongs to node {}; the configured id is {node_id}",
                    disk.directory.display(),
                    identity.node_id
                );
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message).into());
            }
            Ok(identity) => disk.identity = identity,
            Err(StorageError::Corruption(reason)) => tracing::error!(reason, "replacing the identity file"),
            Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        // A process that crashed may have left its last identity visible but not durable.
        disk.write_identity()?;
        if !are_copies_current {
            match disk.fs.remove_file(&disk.get_disk_directory().join("engine").join(MANIFEST_COPY_NAME)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(disk)
    }

    pub(crate) fn read_file<T: DeserializeOwned>(&self, name: &str) -> StorageResult<T> {
        read_file(&*self.fs, &self.directory.join(name))
    }

    fn write_file(&self, name: &str, value: &impl codec::Stored) -> StorageResult<()> {
        write_file(&*self.fs, &self.directory.join(name), value)
    }

    pub(crate) fn write_identity(&self) -> StorageResult<()> {
        [IDENTITY_FILE_NAME, IDENTITY_COPY_NAME]
            .iter()
            .try_for_each(|name| self.write_file(name, &self.identity))
    }

    /// Returns the stored map, or that of `initial_cluster` if there is none. The controller supplies what it lacks.
    /// The flag says that the file has a read error, which may pass.
    pub(crate) fn read_map(&self, initial_cluster: &InitialCluster) -> StorageResult<(ClusterMap, bool)> {
        match self.read_file::<ClusterMap>(MAP_FILE_NAME) {
            Ok(map) if map.cluster_id == initial_cluster.map.cluster_id => return Ok((map, false)),
            Ok(_) => {}
            Err(StorageError::Corruption(reason)) => tracing::error!(reason, "ignoring the stored map"),
            Err(error) if error.is_unreadable() => {
                tracing::error!(%error, "ignoring the stored map");
                return Ok((initial_cluster.map.clone(), true));
            }
            Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok((initial_cluster.map.clone(), false))
    }

    /// Returns the version and the entries of the stored catalog, if there is a readable one of `cluster_id`.
    pub(crate) fn read_catalog(&self, cluster_id: ClusterId) -> Option<(u64, Vec<CatalogEntry>)> {
        match read_catalog_file(&*self.fs, &self.directory.join(CATALOG_FILE_NAME)) {
            Ok((stored_id, version, entries)) => {
                return (stored_id == cluster_id.0).then_some((version, entries));
            }
            Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::error!(%error, "ignoring the stored catalog"),
        }
        None
    }

    pub(crate) fn write_catalog(
        &self,
        cluster_id: ClusterId,
        version: u64,
        entries: Vec<&CatalogEntry>,
    ) -> StorageResult<()> {
        write_catalog_file(&*self.fs, &self.directory.join(CATALOG_FILE_NAME), cluster_id.0, version, entries)
    }

    pub(crate) fn write_map(&self, map: &ClusterMap) -> StorageResult<()> {
        self.write_file(MAP_FILE_NAME, map)
    }

    /// Returns `None` if the file is missing or corrupt. The controller then supplies the version.
    fn read_cluster_version(&self) -> StorageResult<Option<u32>> {
        match self.read_file(VERSION_FILE_NAME) {
            Ok(version) => check_cluster_version(version).map(Some),
            Err(StorageError::Corruption(_)) => Ok(None),
            Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn load_cluster_version(&self) -> StorageResult<u32> {
        self.read_cluster_version()?.map_or_else(|| self.write_cluster_version(MIN_WIRE_VERSION), Ok)
    }

    /// Fails afterwards if this build does not support `version`, which stops the node.
    pub(crate) fn write_cluster_version(&self, version: u32) -> StorageResult<u32> {
        self.write_file(VERSION_FILE_NAME, &version)?;
        check_cluster_version(version)
    }

    /// Durably adds an incarnation.
    pub(crate) fn record_start(&mut self, nonce: u64, log_sequence: u64) -> StorageResult<Incarnation> {
        let incarnation = self.identity.history.record_start(self.identity.disk_id, nonce, log_sequence);
        self.write_identity().map(|()| incarnation)
    }

    /// Makes the next [`crate::open_node`] start with an empty log and engine under a new disk ID.
    pub fn abandon(&self) -> StorageResult<()> {
        let identity = Identity {
            disk_id: self.spare_disk_id,
            history: DiskHistory::default(),
            ..self.identity.clone()
        };
        Disk { identity, ..self.clone() }.write_identity()
    }

    /// Returns whether the file was unreadable. Requires [`crate::can_rebuild_node`], so that peers supply the version.
    pub fn remove_unreadable_version_file(fs: &dyn FileSystem, directory: &Path) -> StorageResult<bool> {
        remove_unreadable_file(fs, &directory.join(VERSION_FILE_NAME))
    }

    /// Gives up a disk that [`crate::open_node`] cannot read. Requires the consent of a [`crate::SourceVerifier`].
    pub fn abandon_unreadable(
        fs: Arc<dyn FileSystem>,
        directory: &Path,
        node_id: NodeId,
        random_ids: [u64; 2],
    ) -> StorageResult<()> {
        let remove_file = |name| remove_unreadable_file(&*fs, &directory.join(name));
        if remove_file(VERSION_FILE_NAME)?
            || (remove_file(IDENTITY_FILE_NAME)? | remove_file(IDENTITY_COPY_NAME)?)
        {
            return Ok(());
        }
        tracing::error!("the disk stays unreadable; rebuilding its replicas from their peers");
        Disk::open(fs, directory.into(), node_id, random_ids)?.abandon()
    }

    /// Returns the cluster that the identity or the map in `directory` names, if either is readable. It writes nothing.
    pub fn read_cluster_id(fs: &dyn FileSystem, directory: &Path) -> Option<ClusterId> {
        let read_identity = |name| read_file::<Identity>(fs, &directory.join(name)).ok();
        let identity = [IDENTITY_FILE_NAME, IDENTITY_COPY_NAME].into_iter().find_map(read_identity);
        let initial_cluster = identity.and_then(|identity| identity.initial_cluster);
        let read_map = || read_file::<ClusterMap>(fs, &directory.join(MAP_FILE_NAME)).ok();
        initial_cluster.map(|cluster| cluster.map.cluster_id).or_else(|| Some(read_map()?.cluster_id))
    }

    /// Returns the entries of the catalog in `directory`. It writes nothing.
    pub fn read_catalog_entries(fs: &dyn FileSystem, directory: &Path) -> StorageResult<Vec<CatalogEntry>> {
        read_catalog_file(fs, &directory.join(CATALOG_FILE_NAME)).map(|(_, _, entries)| entries)
    }

    pub fn get_disk_id(&self) -> DiskId {
        self.identity.disk_id
    }

    pub fn get_incarnation(&self) -> Option<Incarnation> {
        self.identity.history.get_latest_start().map(|start| start.incarnation)
    }

    /// Returns the directory of the log and the engine.
    pub fn get_disk_directory(&self) -> PathBuf {
        self.directory.join(format_directory_name(self.identity.disk_id))
    }

    pub(crate) fn has_rebuild_marker(&self) -> StorageResult<bool> {
        self.has_marker(REBUILD_MARKER_NAME)
    }

    pub(crate) fn has_marker(&self, marker_name: &str) -> StorageResult<bool> {
        Ok(self.fs.list_directory(&self.directory)?.iter().any(|name| name == marker_name))
    }

    pub(crate) fn store_rebuild_marker(&self, is_rebuilding: bool) -> StorageResult<()> {
        self.store_marker(REBUILD_MARKER_NAME, is_rebuilding)
    }

    pub(crate) fn store_marker(&self, marker_name: &str, is_present: bool) -> StorageResult<()> {
        let path = self.directory.join(marker_name);
        match (self.has_marker(marker_name)?, is_present) {
            (false, true) => self.fs.replace_file(&path, &[])?,
            (true, false) => self.fs.remove_file(&path)?,
            _ => {}
        }
        Ok(self.fs.sync_directory(&self.directory)?)
    }

    /// Includes the retained ones.
    pub(crate) fn list_abandoned_directories(&self) -> StorageResult<Vec<PathBuf>> {
        let names = self.fs.list_directory(&self.directory)?.into_iter();
        let paths = names.filter(|name| is_disk_directory_name(name)).map(|name| self.directory.join(name));
        Ok(paths.filter(|path| *path != self.get_disk_directory()).collect())
    }

    fn list_removable_directories(&self) -> StorageResult<Vec<PathBuf>> {
        let (names, mut paths) =
            (self.fs.list_directory(&self.directory)?, self.list_abandoned_directories()?);
        paths.retain(|path| !names.contains(&format_retention_marker_name(path)));
        Ok(paths)
    }

    /// Returns the map of the first start with the removable data, or `None` without such data.
    pub(crate) fn load_abandonment_map(&self) -> StorageResult<Option<ClusterMap>> {
        if self.list_removable_directories()?.is_empty() {
            return self.store_marker(ABANDONMENT_MAP_FILE_NAME, false).map(|()| None);
        }
        let initial_cluster = self.identity.initial_cluster.as_ref().expect("the node has joined");
        match self.read_file(ABANDONMENT_MAP_FILE_NAME) {
            Ok(stored_map) => Ok(Some(stored_map)),
            Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                let (map, _) = self.read_map(initial_cluster)?;
                self.write_file(ABANDONMENT_MAP_FILE_NAME, &map).map(|()| Some(map))
            }
            Err(error) => {
                tracing::error!(%error, "cannot read {ABANDONMENT_MAP_FILE_NAME}");
                // Every recovery is later than the bootstrap, so this map retains the data whenever the stored one would.
                Ok(Some(initial_cluster.map.clone()))
            }
        }
    }

    pub(crate) fn retain_abandoned_directories(&self) -> StorageResult<()> {
        for path in self.list_removable_directories()? {
            tracing::warn!(
                path = %path.display(),
                "retaining the abandoned data, which may be newer than a recovered shard; remove it to free its space"
            );
            self.store_marker(&format_retention_marker_name(&path), true)?;
        }
        self.store_marker(ABANDONMENT_MAP_FILE_NAME, false)
    }

    pub(crate) fn remove_abandoned_directories(&self) -> StorageResult<()> {
        for path in self.list_removable_directories()? {
            tracing::info!(path = %path.display(), "removing the abandoned data; every replica is rebuilt or has two intact sources");
            self.fs.remove_directory(&path)?;
        }
        self.store_marker(ABANDONMENT_MAP_FILE_NAME, false)
    }

    pub(crate) fn get_space(&self) -> StorageResult<DiskSpace> {
        Ok(self.fs.get_space(&self.directory)?)
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::WIRE_VERSION;
    use zonemeta_storage::memory::MemoryFileSystem;

    use super::*;

    #[test]
    fn give_up_only_what_an_unreadable_file_requires() {
        for (name, expected_id) in [(VERSION_FILE_NAME, 1), (IDENTITY_FILE_NAME, 3)] {
            let (fs, directory) = (Arc::new(MemoryFileSystem::new(0)), Path::new("/data"));
            let open_disk = |id| Disk::open(fs.clone(), directory.into(), NodeId(1), [id; 2]);
            open_disk(1).unwrap().load_cluster_version().unwrap();
            fs.set_unreadable_file(Some(&directory.join(name)));
            assert!(open_disk(2).is_err_and(|error| error.is_unreadable()));
            Disk::abandon_unreadable(fs.clone(), directory, NodeId(1), [2; 2]).unwrap();
            assert_eq!(open_disk(3).unwrap().get_disk_id(), DiskId(expected_id));
        }
    }

    #[test]
    fn use_copies_only_at_a_version_that_the_previous_release_cannot_open() {
        let damage_functions: [fn(&MemoryFileSystem, &Path); 3] = [
            |fs, path| fs.flip_bit(path, 50).unwrap(),
            |fs, path| fs.remove_file(path).unwrap(),
            |fs, path| fs.set_unreadable_file(Some(path)),
        ];
        for version in [MIN_WIRE_VERSION, WIRE_VERSION] {
            for damage_file in damage_functions {
                let (fs, directory) = (Arc::new(MemoryFileSystem::new(0)), Path::new("/data"));
                let open_disk = |id| Disk::open(fs.clone(), directory.into(), NodeId(1), [id; 2]);
                let disk = open_disk(1).unwrap();
                disk.write_cluster_version(version).unwrap();
                let copy_path = disk.get_disk_directory().join("engine").join(MANIFEST_COPY_NAME);
                fs.create_directory(copy_path.parent().unwrap())
                    .and(fs.replace_file(&copy_path, &[]))
                    .unwrap();
                open_disk(2).unwrap();
                assert_eq!(fs.read_file(&copy_path).is_ok(), version == WIRE_VERSION);
                damage_file(&fs, &directory.join(IDENTITY_FILE_NAME));
                let is_restored = open_disk(3).is_ok_and(|disk| disk.get_disk_id() == DiskId(1));
                assert_eq!(is_restored, version == WIRE_VERSION);
            }
        }
    }

    #[test]
    fn retain_no_abandoned_data_for_a_read_error_of_its_map() {
        let (fs, directory) = (Arc::new(MemoryFileSystem::new(0)), Path::new("/data"));
        let mut disk = Disk::open(fs.clone(), directory.into(), NodeId(1), [1, 2]).unwrap();
        let [initial_map, later_map] = [1, 2].map(|version| ClusterMap { version, ..ClusterMap::default() });
        let initial_cluster = InitialCluster { map: initial_map.clone(), disk_ids: BTreeMap::new() };
        disk.identity.initial_cluster = Some(Arc::new(initial_cluster));
        fs.create_directory(&directory.join(format_directory_name(DiskId(3)))).unwrap();
        disk.write_file(ABANDONMENT_MAP_FILE_NAME, &later_map).unwrap();
        fs.set_unreadable_file(Some(&directory.join(ABANDONMENT_MAP_FILE_NAME)));
        assert_eq!(disk.load_abandonment_map().unwrap(), Some(initial_map));
        fs.set_unreadable_file(None);
        assert_eq!(disk.load_abandonment_map().unwrap(), Some(later_map));
    }

    #[test]
    fn refuse_directory_after_cluster_version_exceeds_wire_version() {
        let fs = Arc::new(MemoryFileSystem::new(0));
        let open_disk = || Disk::open(fs.clone(), "/data".into(), NodeId(1), [1, 2]);
        let disk = open_disk().unwrap();
        assert_eq!(disk.load_cluster_version().unwrap(), MIN_WIRE_VERSION);
        assert!(matches!(
            disk.write_cluster_version(WIRE_VERSION + 1),
            Err(StorageError::UnsupportedFormat(_))
        ));
        assert!(matches!(open_disk(), Err(StorageError::UnsupportedFormat(_))));
    }
}
