//! A [`FileSystem`] that makes nothing durable before the trait's contract requires it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::inode::{FileChange, Inode};
use super::names::{InodeId, Names};
use crate::{DiskSpace, File, FileReader, FileSystem};

/// Clones refer to the same disk.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

#[derive(Clone)]
struct State {
    directories: BTreeSet<OsString>,
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<NameChange>,
    inodes: BTreeMap<InodeId, Inode>,
    next_inode_id: InodeId,
    capacity_bytes: u64,
    /// The total length of the files in `names`.
    used_bytes: usize,
    remaining_operation_count: Option<u64>,
    unreadable_inode: Option<InodeId>,
    random: SmallRng,
}

/// Atomically gives an inode a new name, or none.
#[derive(Clone)]
struct NameChange {
    directory: OsString,
    inode_id: InodeId,
    path: Option<Arc<OsStr>>,
}

fn create_not_found_error(path: &Path) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("{path:?} does not exist"))
}

fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

impl State {
    fn check_readable(&self, inode_id: InodeId) -> io::Result<()> {
        if self.unreadable_inode == Some(inode_id) { Err(ErrorKind::InvalidData.into()) } else { Ok(()) }
    }

    fn count_operation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(io::Error::other("injected into file system")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn find_inode_id(&self, path: &Path) -> io::Result<InodeId> {
        self.names.find_inode_id(path).ok_or_else(|| create_not_found_error(path))
    }

    fn check_directory(&self, path: &Path) -> io::Result<()> {
        if self.directories.contains(path.as_os_str()) { Ok(()) } else { Err(create_not_found_error(path)) }
    }

    fn change_name(&mut self, directory: &Path, inode_id: InodeId, path: Option<&Path>) {
        let path = path.map(|path| path.as_os_str().into());
        self.used_bytes -= self.get_used_bytes(inode_id);
        if let Some(replaced_id) = self.names.set_name(inode_id, path.as_ref()) {
            self.used_bytes -= self.inodes[&replaced_id].get_length();
        }
        self.used_bytes += self.get_used_bytes(inode_id);
        self.unsynced_names.push(NameChange { directory: directory.into(), inode_id, path });
    }

    fn sync_names(&mut self, is_selected: impl Fn(&OsStr) -> bool) {
        let mut changed_ids = Vec::new();
        for change in self.unsynced_names.extract_if(.., |change| is_selected(&change.directory)) {
            changed_ids.push(change.inode_id);
            changed_ids.extend(self.durable_names.set_name(change.inode_id, change.path.as_ref()));
        }
        for inode_id in changed_ids {
            let has_unsynced_name = self.unsynced_names.iter().any(|change| change.inode_id == inode_id);
            if !has_unsynced_name && !self.durable_names.has_inode(inode_id) {
                self.inodes.remove(&inode_id);
            }
        }
    }

    /// A file without a name takes no space.
    fn get_used_bytes(&self, inode_id: InodeId) -> usize {
        if self.names.has_inode(inode_id) { self.inodes[&inode_id].get_length() } else { 0 }
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes as u64)
    }

    /// `update` may change the inode's length.
    fn update_inode(&mut self, inode_id: InodeId, update: impl FnOnce(&mut Inode)) -> io::Result<()> {
        self.used_bytes -= self.get_used_bytes(inode_id);
        update(self.get_inode(inode_id)?);
        self.used_bytes += self.get_used_bytes(inode_id);
        Ok(())
    }

    fn get_inode(&mut self, inode_id: InodeId) -> io::Result<&mut Inode> {
        self.inodes.get_mut(&inode_id).ok_or_else(|| io::Error::other("the open file was removed"))
    }
}

impl Default for MemoryFileSystem {
    fn default() -> MemoryFileSystem {
        MemoryFileSystem::new(0)
    }
}

impl MemoryFileSystem {
    pub const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

    pub fn new(seed: u64) -> MemoryFileSystem {
        MemoryFileSystem(Arc::new(Mutex::new(State {
            directories: BTreeSet::new(),
            names: Names::default(),
            durable_names: Names::default(),
            unsynced_names: Vec::new(),
            inodes: BTreeMap::new(),
            next_inode_id: 0,
            capacity_bytes: MemoryFileSystem::DEFAULT_CAPACITY_BYTES,
            used_bytes: 0,
            remaining_operation_count: None,
            unreadable_inode: None,
            random: SmallRng::seed_from_u64(seed),
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panicked while it held the file system's lock")
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock_state();
        state.count_operation()?;
        Ok(state)
    }

    /// Fails the reads of one file, and its writes, which would have to read a page first. `None` ends the failure.
    pub fn set_unreadable_file(&self, path: Option<&Path>) {
        let mut state = self.lock_state();
        state.unreadable_inode = path.map(|path| state.find_inode_id(path).expect("the file exists"));
    }

    /// Lets `operation_count` more operations succeed and fails all later ones without effect, which is also
    /// how a crashed process leaves the disk. `None` ends the failure.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        self.lock_state().remaining_operation_count = operation_count;
    }

    /// Files fail to grow beyond this total size.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock_state().capacity_bytes = capacity_bytes;
    }

    /// Keeps a random subset of the unsynced name changes, and stores, loses or tears each unsynced write.
    pub fn simulate_power_loss(&self) {
        let state = &mut *self.lock_state();
        state.unsynced_names.retain(|_| state.random.random());
        state.sync_names(|_| true);
        state.names = state.durable_names.clone();
        state.inodes.retain(|&inode_id, _| state.names.has_inode(inode_id));
        state.inodes.values_mut().for_each(|inode| inode.simulate_power_loss(&mut state.random));
        state.used_bytes = state.inodes.values().map(Inode::get_length).sum();
    }

    /// Returns an independent disk in the same state, with no injected failure.
    pub fn copy_image(&self) -> MemoryFileSystem {
        let mut state = self.lock_state();
        let random = SmallRng::from_rng(&mut state.random);
        let copy = State { remaining_operation_count: None, random, ..state.clone() };
        MemoryFileSystem(Arc::new(Mutex::new(copy)))
    }

    /// Returns the paths of all files, sorted.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let mut paths: Vec<PathBuf> = self.lock_state().names.iter_paths().map(Into::into).collect();
        paths.sort();
        paths
    }

    /// Changes the durable contents of `path`, as media damage does.
    pub fn damage_file(&self, path: &Path, edit: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut state = self.lock_state();
        let inode_id = state.find_inode_id(path)?;
        state.update_inode(inode_id, |inode| inode.edit_durable_contents(edit))
    }

    /// Has no effect if `bit_index` is past the end of the durable contents.
    pub fn flip_bit(&self, path: &Path, bit_index: usize) -> io::Result<()> {
        self.damage_file(path, |contents| {
            if let Some(byte) = contents.get_mut(bit_index / 8) {
                *byte ^= 1 << (bit_index % 8);
            }
        })
    }
}

impl FileSystem for MemoryFileSystem {
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let mut state = self.begin_operation()?;
        state.check_directory(get_parent(path))?;
        let inode_id = state.find_inode_id(path).unwrap_or_else(|_| {
            let inode_id = state.next_inode_id;
            state.next_inode_id += 1;
            state.inodes.insert(inode_id, Inode::default());
            state.change_name(get_parent(path), inode_id, Some(path));
            inode_id
        });
        Ok(Box::new(MemoryFile { fs: self.clone(), inode_id }))
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let state = self.begin_operation()?;
        let inode_id = state.find_inode_id(path)?;
        state.check_readable(inode_id).map(|()| state.inodes[&inode_id].read_contents())
    }

    fn open_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        let inode_id = self.begin_operation()?.find_inode_id(path)?;
        Ok(Box::new(MemoryFile { fs: self.clone(), inode_id }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        assert_eq!(from.parent(), to.parent(), "renames between directories are not modelled");
        let mut state = self.begin_operation()?;
        let inode_id = state.find_inode_id(from)?;
        state.change_name(get_parent(to), inode_id, Some(to));
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode_id = state.find_inode_id(path)?;
        state.change_name(get_parent(path), inode_id, None);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.begin_operation()?.directories.extend(path.ancestors().map(Into::into));
        Ok(())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        for file_path in self.list_files().iter().filter(|file_path| file_path.starts_with(path)) {
            self.remove_file(file_path)?;
        }
        let mut state = self.begin_operation()?;
        state.sync_names(|directory| Path::new(directory).starts_with(path));
        state.directories.retain(|directory| !Path::new(directory).starts_with(path));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.begin_operation()?;
        state.check_directory(path)?;
        let paths = state.names.iter_paths().chain(state.directories.iter().map(Path::new));
        let children = paths.filter(|child| child.parent() == Some(path));
        let mut names: Vec<String> =
            children.filter_map(|child| Some(child.file_name()?.to_string_lossy().into_owned())).collect();
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        state.check_directory(path)?;
        state.sync_names(|directory| directory == path.as_os_str());
        Ok(())
    }

    fn get_space(&self, _path: &Path) -> io::Result<DiskSpace> {
        let state = self.begin_operation()?;
        Ok(DiskSpace { total_bytes: state.capacity_bytes, available_bytes: state.get_available_bytes() })
    }
}

struct MemoryFile {
    fs: MemoryFileSystem,
    inode_id: InodeId,
}

impl MemoryFile {
    fn change_contents(&self, change: FileChange) -> io::Result<()> {
        let mut state = self.fs.begin_operation()?;
        state.check_readable(self.inode_id)?;
        let length = state.get_inode(self.inode_id)?.get_length();
        let growth_bytes = change.get_resulting_length(length).saturating_sub(length) as u64;
        if growth_bytes > 0 && growth_bytes > state.get_available_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        state.update_inode(self.inode_id, |inode| inode.add_change(change))
    }
}

impl File for MemoryFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change_contents(FileChange::Write { offset: offset as usize, bytes: bytes.to_vec() })
    }

    fn set_length(&mut self, length: u64) -> io::Result<()> {
        self.change_contents(FileChange::SetLength(length as usize))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.fs.begin_operation()?.get_inode(self.inode_id)?.sync_contents();
        Ok(())
    }
}

impl FileReader for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.fs.begin_operation()?.get_inode(self.inode_id)?.get_length() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.fs.begin_operation()?;
        state.check_readable(self.inode_id)?;
        state.get_inode(self.inode_id)?.read_at(offset as usize, buffer)
    }

    /// Half of the reads miss the page cache.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let is_cached: bool = self.fs.lock_state().random.random();
        is_cached && self.read_at(offset, buffer).is_ok()
    }
}
