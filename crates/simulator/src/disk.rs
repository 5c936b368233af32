//! A machine's disk: a file system, and the injected faults of the state engines on it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use zonemeta_engine::{BlockLocation, EngineOptions};
use zonemeta_storage::memory::{EngineFaults, MemoryFileSystem};
use zonemeta_storage::{Engine, FileSystem, KeySpan, LogOptions, SharedLog, StorageResult};

use crate::engine::{EngineCondition, SharedCondition, lock_mutex, open_engine};

pub const DATA_DIRECTORY: &str = "/data";

pub struct VirtualDisk {
    pub fs: MemoryFileSystem,
    /// By the engine's directory.
    engines: BTreeMap<PathBuf, SharedCondition>,
}

impl VirtualDisk {
    pub fn new(seed: u64) -> VirtualDisk {
        VirtualDisk { fs: MemoryFileSystem::new(seed), engines: BTreeMap::new() }
    }

    /// A new engine starts with `faults`.
    pub fn open_engine(
        &mut self,
        path: &Path,
        faults: EngineFaults,
        options: EngineOptions,
    ) -> StorageResult<Arc<dyn Engine>> {
        self.engines.retain(|other_path, _| other_path == path);
        let create_condition = || Arc::new(Mutex::new(EngineCondition { faults, ..Default::default() }));
        let condition = self.engines.entry(path.into()).or_insert_with(create_condition);
        Ok(Arc::new(open_engine(&self.fs, path, condition.clone(), options)?))
    }

    /// Returns the disk as a power loss would leave it now.
    pub fn copy_image(&self) -> VirtualDisk {
        let fs = self.fs.copy_image();
        fs.simulate_power_loss();
        let copy_condition =
            |condition: &SharedCondition| Arc::new(Mutex::new(lock_mutex(condition).clone()));
        let engines = self.engines.iter().map(|(path, condition)| (path.clone(), copy_condition(condition)));
        VirtualDisk { fs, engines: engines.collect() }
    }

    /// Replaces the engine's files with those of `image`.
    pub fn restore_engine(self, image: &VirtualDisk) -> io::Result<VirtualDisk> {
        let capacity_bytes = self.fs.get_space(DATA_DIRECTORY.as_ref())?.total_bytes;
        self.fs.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
        for directory in image.engines.keys() {
            self.fs.remove_directory(directory)?;
            self.fs.create_directory(directory)?;
            for path in image.fs.list_directory(directory)?.iter().map(|name| directory.join(name)) {
                self.fs.replace_file(&path, &image.fs.read_file(&path)?)?;
            }
        }
        self.fs.set_capacity(capacity_bytes);
        Ok(self)
    }

    pub fn has_damaged_block(&self) -> bool {
        !self.list_latent_damage().is_empty()
    }

    pub fn list_latent_damage(&self) -> Vec<KeySpan> {
        self.engines.values().flat_map(|condition| lock_mutex(condition).latent_damage.clone()).collect()
    }

    /// Returns none unless an engine is open.
    pub fn list_blocks(&self) -> Vec<BlockLocation> {
        let engines = self.engines.values().filter_map(|condition| lock_mutex(condition).engine.upgrade());
        engines.flat_map(|engine| engine.list_blocks()).collect()
    }

    pub fn damage_block(&self, block: BlockLocation, bit_index: usize) {
        self.fs.flip_bit(&block.path, bit_index).expect("the block's file exists");
        self.engines
            .values()
            .for_each(|condition| lock_mutex(condition).latent_damage.push(block.span.clone()));
    }

    pub fn update_engine_faults(&self, update: impl Fn(&mut EngineFaults)) {
        self.engines.values().for_each(|condition| update(&mut lock_mutex(condition).faults));
    }

    pub fn set_export_stall(&self, is_stalled: bool) {
        self.engines.values().for_each(|condition| lock_mutex(condition).are_exports_stalled = is_stalled);
    }

    /// Returns the sequence that the log in `directory` would recover.
    pub fn read_log_sequence(&self, directory: &Path) -> StorageResult<u64> {
        let fs = Arc::new(self.fs.copy_image());
        Ok(SharedLog::open(fs, directory, LogOptions::default(), &mut |_| Ok(()))?.get_position().sequence)
    }
}
