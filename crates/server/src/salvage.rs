//! Opens a stopped node's data for `zonemeta admin salvage`. It changes no file.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use zonemeta_engine::{EngineOptions, TieredEngine, count_unlisted_tables};
use zonemeta_node::{Disk, Salvage, read_superseded_file};
use zonemeta_protocol::{CatalogEntry, ClusterId};
use zonemeta_storage::memory::MemoryFileSystem;
use zonemeta_storage::{FileSystem, FrozenFileSystem, OsFileSystem, StorageError, StorageResult};

use crate::system::resources::lock_directory;

pub struct SalvageSource {
    pub salvage: Salvage,
    pub cluster_id: Option<ClusterId>,
    pub catalog: Vec<CatalogEntry>,
    /// The table files whose rows are omitted, because no readable manifest lists them.
    pub unlisted_table_count: usize,
    /// Limits of the result that the report does not count.
    pub problems: Vec<String>,
    _lock: Option<File>,
}

impl SalvageSource {
    /// `path` is a `disk-ID` directory, a data directory that has exactly one, or a file in `superseded`.
    pub fn open(path: &Path, includes_unconfirmed: bool) -> anyhow::Result<SalvageSource> {
        let (path, mut problems) = (path.canonicalize()?, Vec::new());
        let (data_directory, lock, salvage);
        let mut unlisted_table_count = 0;
        if path.is_dir() {
            let disk_directory = find_disk_directory(&path)?;
            data_directory = disk_directory.join("..");
            lock = Some(lock_directory("data_directory", &data_directory).context("stop the node first")?);
            salvage = open_disk_directory(&disk_directory, includes_unconfirmed, &mut problems)?;
            if let Some(count) = count_unlisted_tables(&OsFileSystem, &disk_directory.join("engine")) {
                // The current cluster version proves nothing about a directory that was abandoned earlier.
                problems.push(
                    "the manifest is unreadable, and its copy omits any rows that release 0.3.0 wrote after a rollback".into(),
                );
                unlisted_table_count = count;
            }
        } else {
            ensure!(
                includes_unconfirmed,
                "the file of a superseded replica does not show which writes committed; pass --include-unconfirmed"
            );
            (data_directory, lock) = (path.with_file_name(".."), None);
            problems.push("the file may end with writes that never committed; they are not counted".into());
            salvage = open_superseded_file(&path, &mut problems)?;
        }
        let catalog = Disk::read_catalog_entries(&OsFileSystem, &data_directory)
            .inspect_err(|error| {
                problems.push(format!("the catalog is unreadable, so bucket names are unknown: {error}"))
            })
            .unwrap_or_default();
        let cluster_id = Disk::read_cluster_id(&OsFileSystem, &data_directory);
        Ok(SalvageSource { salvage, cluster_id, catalog, unlisted_table_count, problems, _lock: lock })
    }
}

fn find_disk_directory(path: &Path) -> anyhow::Result<PathBuf> {
    let is_disk_directory = |path: &PathBuf| ["engine", "log"].iter().any(|name| path.join(name).is_dir());
    let children = OsFileSystem.list_directory(path)?.into_iter().map(|name| path.join(name));
    match &Vec::from_iter(children.chain([path.into()]).filter(is_disk_directory))[..] {
        [directory] => Ok(directory.clone()),
        directories => {
            bail!("its disk directories are {directories:?}; expected exactly one, or the path of one")
        }
    }
}

fn open_engine(fs: Arc<dyn FileSystem>, directory: &Path) -> StorageResult<Salvage> {
    TieredEngine::open(fs, directory, EngineOptions::default()).map(|engine| Salvage::new(Arc::new(engine)))
}

fn open_empty_engine() -> StorageResult<Salvage> {
    open_engine(Arc::new(MemoryFileSystem::default()), Path::new("/engine"))
}

fn open_disk_directory(
    directory: &Path,
    includes_unconfirmed: bool,
    problems: &mut Vec<String>,
) -> StorageResult<Salvage> {
    let fs = Arc::new(FrozenFileSystem(OsFileSystem));
    let mut salvage = match open_engine(fs.clone(), &directory.join("engine")) {
        Err(error) if !matches!(error, StorageError::UnsupportedFormat(_)) => {
            problems.push(format!("the engine is unreadable, so only the log was read: {error}"));
            open_empty_engine()?
        }
        result => result?,
    };
    salvage.replay_log(fs, &directory.join("log"), includes_unconfirmed)?;
    Ok(salvage)
}

fn open_superseded_file(path: &Path, problems: &mut Vec<String>) -> StorageResult<Salvage> {
    let (salvage, mut batch_count) = (open_empty_engine()?, 0);
    let result = read_superseded_file(&OsFileSystem, path, |batch| {
        batch_count += 1;
        salvage.engine.write(&[batch])
    });
    match result {
        Err(StorageError::Corruption(reason) | StorageError::Undecodable(reason)) if batch_count > 0 => {
            problems.push(reason)
        }
        result => result?,
    }
    Ok(salvage)
}
