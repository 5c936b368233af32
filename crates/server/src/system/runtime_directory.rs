//! The node's own directory in memory, which holds its [`BootMarker`].

use std::fs::{self, DirBuilder, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ring::digest::{SHA256, digest};
use zonemeta_node::BootMarker;
use zonemeta_storage::OsFileSystem;

use crate::NodeConfig;
use crate::system::resources::lock_directory;

/// systemd sets it for a unit with `RuntimeDirectory=`.
const PARENT_VARIABLE: &str = "RUNTIME_DIRECTORY";
const DEFAULT_PARENT: &str = "/dev/shm";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The magic numbers of tmpfs and ramfs.
const MEMORY_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

impl NodeConfig {
    /// The default is distinct for each `data_directory`.
    pub fn get_runtime_directory(&self) -> PathBuf {
        self.runtime_dir.clone().unwrap_or_else(|| {
            let hash = digest(&SHA256, self.data_directory.as_os_str().as_bytes());
            let parent = std::env::var_os(PARENT_VARIABLE).unwrap_or_else(|| DEFAULT_PARENT.into());
            Path::new(&parent).join(format!("zonemeta-{}", hex::encode(&hash.as_ref()[..8])))
        })
    }
}

/// The default stands for a node without a usable directory.
#[derive(Default)]
pub(crate) struct RuntimeDirectory {
    /// The marker's path, and the directory's lock.
    marker: Option<(PathBuf, File)>,
}

impl RuntimeDirectory {
    /// Fails only if `runtime_dir` is configured and unusable.
    pub fn lock(config: &NodeConfig) -> anyhow::Result<RuntimeDirectory> {
        let path = config.get_runtime_directory();
        match lock_marker(&path, &config.data_directory)
            .with_context(|| format!("cannot use runtime_dir {path:?}"))
        {
            Err(error) if config.runtime_dir.is_none() => {
                tracing::warn!("{error:#}; each start of this node counts as one after a reboot");
                Ok(RuntimeDirectory::default())
            }
            result => Ok(RuntimeDirectory { marker: Some(result?) }),
        }
    }

    /// Returns the path of the file that lists the panics of replicas.
    pub fn find_panic_file(&self) -> Option<PathBuf> {
        self.marker.as_ref().map(|(path, _)| path.with_added_extension("panics"))
    }

    /// Returns a marker without a file if the directory has become unusable.
    pub fn open_marker(&self) -> BootMarker {
        let Some((path, _)) = &self.marker else { return BootMarker::default() };
        BootMarker::open(&OsFileSystem, path)
            .inspect_err(|error| tracing::error!(%error, "continuing without a boot marker"))
            .unwrap_or_default()
    }
}

fn lock_marker(path: &Path, data_directory: &Path) -> anyhow::Result<(PathBuf, File)> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let (metadata, user_id) = (fs::symlink_metadata(path)?, rustix::process::geteuid().as_raw());
    ensure!(
        metadata.is_dir() && metadata.uid() == user_id && metadata.mode() & 0o022 == 0,
        "it has owner {} and mode {:o}; expected a directory that only user {user_id} can write",
        metadata.uid(),
        metadata.mode()
    );
    ensure!(
        MEMORY_FILE_SYSTEM_TYPES.contains(&(rustix::fs::statfs(path)?.f_type as u32)),
        "it is not on a tmpfs; expected memory that a reboot erases, such as a directory in /run"
    );
    ensure!(
        !path.canonicalize()?.starts_with(data_directory.canonicalize()?),
        "it is inside data_directory; expected a directory that is never restored with the data"
    );
    let lock = lock_directory("runtime_dir", path)?;
    // A marker that was copied from another host, or from before a reboot, has another name.
    let boot_id = fs::read_to_string(BOOT_ID_PATH).with_context(|| format!("cannot read {BOOT_ID_PATH}"))?;
    Ok((path.join(format!("boot-marker-{}", boot_id.trim())), lock))
}
