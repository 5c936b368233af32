//! A machine's disk: a file system, and the state engines that its directories stand for.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use zonemeta_storage::memory::{EngineFaults, MemoryEngine, MemoryFileSystem};
use zonemeta_storage::{FileSystem, LogOptions, SharedLog, StorageResult};

pub const DATA_DIRECTORY: &str = "/data";
const MARKER_PREFIX: &str = "engine-";

pub struct VirtualDisk {
    pub fs: MemoryFileSystem,
    /// An empty marker file has the engine's ID in its name, so removing the directory removes the engine.
    pub engines: BTreeMap<u64, Arc<MemoryEngine>>,
}

impl VirtualDisk {
    pub fn new(seed: u64) -> VirtualDisk {
        VirtualDisk { fs: MemoryFileSystem::new(seed), engines: BTreeMap::new() }
    }

    /// Returns the engine in `path`. A new one takes `seed` as its ID.
    pub fn open_engine(
        &mut self,
        path: &Path,
        faults: EngineFaults,
        seed: u64,
    ) -> StorageResult<Arc<MemoryEngine>> {
        self.fs.create_directory(path)?;
        let names = self.fs.list_directory(path)?;
        let stored_id = names.iter().find_map(|name| name.strip_prefix(MARKER_PREFIX)?.parse().ok());
        let id = stored_id.unwrap_or(seed);
        let engine = self.engines.entry(id).or_insert_with(|| {
            let engine = MemoryEngine::new(seed);
            engine.set_faults(faults);
            Arc::new(engine)
        });
        self.fs.open_file(&path.join(format!("{MARKER_PREFIX}{id}")))?;
        self.fs.sync_directory(path)?;
        Ok(engine.clone())
    }

    /// Returns the disk as a power loss would leave it now.
    pub fn copy_image(&self) -> VirtualDisk {
        let fs = self.fs.copy_image();
        fs.simulate_power_loss();
        let engines = self.engines.iter().map(|(&id, engine)| (id, Arc::new(engine.copy_image())));
        VirtualDisk { fs, engines: engines.collect() }
    }

    pub fn update_engine_faults(&self, update: impl Fn(&mut EngineFaults)) {
        for engine in self.engines.values() {
            let mut faults = engine.get_faults();
            update(&mut faults);
            engine.set_faults(faults);
        }
    }

    /// Returns the sequence that the log in `directory` would recover.
    pub fn read_log_sequence(&self, directory: &Path) -> StorageResult<u64> {
        let fs = Arc::new(self.fs.copy_image());
        Ok(SharedLog::open(fs, directory, LogOptions::default(), &mut |_| Ok(()))?.get_position().sequence)
    }
}
