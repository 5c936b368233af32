//! The names of an in-memory file system. An inode has at most one.

use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

use rustc_hash::FxHashMap;

pub type InodeId = u64;

/// Paths are compared as bytes, which is several times faster than by components.
#[derive(Clone, Default)]
pub struct Names {
    inode_ids: FxHashMap<Arc<OsStr>, InodeId>,
    paths: FxHashMap<InodeId, Arc<OsStr>>,
}

impl Names {
    pub fn find_inode_id(&self, path: &Path) -> Option<InodeId> {
        self.inode_ids.get(path.as_os_str()).copied()
    }

    pub fn has_inode(&self, inode_id: InodeId) -> bool {
        self.paths.contains_key(&inode_id)
    }

    /// The order is arbitrary.
    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> {
        self.inode_ids.keys().map(|path| Path::new(&**path))
    }

    /// Replaces the name of `inode_id`. Returns the inode that loses `path` to it.
    pub fn set_name(&mut self, inode_id: InodeId, path: Option<&Arc<OsStr>>) -> Option<InodeId> {
        if let Some(previous_path) = self.paths.remove(&inode_id) {
            self.inode_ids.remove(&previous_path);
        }
        self.paths.insert(inode_id, path?.clone());
        let replaced_id = self.inode_ids.insert(path?.clone(), inode_id)?;
        self.paths.remove(&replaced_id);
        Some(replaced_id)
    }
}
