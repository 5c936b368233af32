//! A machine's disk: a file system, and one engine per engine directory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use zonemeta_storage::memory::{EngineFaults, MemoryEngine, MemoryFileSystem};

pub struct VirtualDisk {
    pub fs: MemoryFileSystem,
    pub engines: RefCell<BTreeMap<PathBuf, Arc<MemoryEngine>>>,
    seed: u64,
}

impl VirtualDisk {
    pub fn new(seed: u64) -> VirtualDisk {
        VirtualDisk { fs: MemoryFileSystem::new(seed), engines: RefCell::default(), seed }
    }

    pub(super) fn open_engine(&self, path: &Path) -> Arc<MemoryEngine> {
        let mut engines = self.engines.borrow_mut();
        engines.entry(path.into()).or_insert_with(|| Arc::new(MemoryEngine::new(self.seed))).clone()
    }

    pub(super) fn simulate_power_loss(&self) {
        self.fs.simulate_power_loss();
        self.engines.borrow().values().for_each(|engine| engine.simulate_crash());
    }

    /// Returns a copy of the durable contents.
    pub fn copy_image(&self) -> VirtualDisk {
        let engines = self.engines.borrow();
        let engines = engines.iter().map(|(path, engine)| (path.clone(), Arc::new(engine.copy_image())));
        VirtualDisk { fs: self.fs.copy_image(), engines: RefCell::new(engines.collect()), seed: self.seed }
    }

    /// Affects only the engines that exist now.
    pub fn set_engine_faults(&self, faults: EngineFaults) {
        self.engines.borrow().values().for_each(|engine| engine.set_faults(faults));
    }

    pub fn list_log_segments(&self) -> Vec<PathBuf> {
        let paths = self.fs.list_files().into_iter();
        paths.filter(|path| path.parent().is_some_and(|directory| directory.ends_with("log"))).collect()
    }
}
