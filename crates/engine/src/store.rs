//! The state that readers, writers and background work share.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use zonemeta_storage::{FileSystem, MANIFEST_COPY_NAME, RowChange, StorageError, StorageResult, WriteBatch};

use crate::EngineOptions;
use crate::background::Coordinator;
use crate::buffer::{WriteBuffer, compute_change_bytes};
use crate::cache::Caches;
use crate::layout::Layout;
use crate::manifest::{MANIFEST_NAME, Manifest};
use crate::scrub::ScrubPosition;
use crate::table::{Table, get_table_path, parse_table_name};
use crate::transfer::StagingRegistry;

/// Each with the hash of its key.
type HashedChanges<'a> = SmallVec<[(RowChange<'a>, u64); 32]>;

/// The sources of all rows. Only the first buffer changes.
pub struct Version {
    /// Newest first, and never empty. All but the first wait for a flush.
    pub buffers: SmallVec<[Arc<WriteBuffer>; 2]>,
    pub layout: Arc<Layout>,
}

pub struct Store {
    pub fs: Arc<dyn FileSystem>,
    pub directory: PathBuf,
    pub options: EngineOptions,
    pub caches: Caches,
    pub coordinator: Coordinator,
    pub version: ArcSwap<Version>,
    /// Shared by the writes to the first buffer, and held exclusively to replace `version`.
    write_lock: CachePadded<RwLock<()>>,
    /// Held to compute a layout from the current one. Guards every table that has a file.
    pub tables: Mutex<Vec<Arc<Table>>>,
    /// The layout of the durable manifest, then those of failed saves, which may have taken effect. They keep
    /// their tables from being removed.
    saved_layouts: Mutex<Vec<Arc<Layout>>>,
    /// Flushed buffers that readers may still use. No reader must be the one to free them.
    retired_buffers: Mutex<Vec<Arc<WriteBuffer>>>,
    spare_buffer: Mutex<Option<WriteBuffer>>,
    next_table_id: AtomicU64,
    pub hash_seed: u64,
    /// Flushes and merges keep the changes from this sequence on exportable.
    pub retained_sequence: AtomicU64,
    pub stagings: StagingRegistry,
    pub scrub_position: Mutex<ScrubPosition>,
}

/// One hash serves the buffers, the filters and the row cache.
#[inline]
pub fn hash_key(seed: u64, key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key, seed)
}

/// Returns the stored manifest, after creating it if the directory has no file of an engine.
fn open_manifest(
    fs: &dyn FileSystem,
    directory: &Path,
    names: &[String],
    seed: u64,
) -> StorageResult<Manifest> {
    if !names.iter().any(|name| name == MANIFEST_NAME || name == MANIFEST_COPY_NAME) {
        if let Some(name) = names.iter().find(|name| name.starts_with("zonemeta-format-")) {
            return Err(StorageError::UnsupportedFormat(format!("state engine {directory:?} has {name:?}")));
        }
        if names.iter().any(|name| parse_table_name(name).is_some()) {
            return Err(StorageError::Corruption(format!("state engine {directory:?} lacks its manifest")));
        }
        Manifest::new(seed, &Layout::default()).save(fs, directory)?;
    }
    let manifest = Manifest::load(fs, directory)?;
    if manifest.is_damaged {
        manifest.save(fs, directory)?;
    }
    Ok(manifest)
}

impl Store {
    pub fn open(fs: Arc<dyn FileSystem>, directory: &Path, options: EngineOptions) -> StorageResult<Store> {
        fs.create_directory(directory)?;
        // A crashed process may have replaced the manifest without making that durable.
        fs.sync_directory(directory)?;
        let names = fs.list_directory(directory)?;
        let manifest = open_manifest(&*fs, directory, &names, options.hash_seed)?;
        let layout = Arc::new(manifest.open_layout(&*fs, directory)?);
        let tables = layout.list_stored_tables();
        let stored_ids = names.iter().filter_map(|name| parse_table_name(name));
        for id in stored_ids.clone().filter(|id| !tables.contains_key(id)) {
            fs.remove_file(&get_table_path(directory, id))?;
        }
        // The manifest may list a table whose file is lost.
        let next_table_id = stored_ids.chain(tables.keys().copied()).max().map_or(1, |id| id.wrapping_add(1));
        let mut buffer = WriteBuffer::new(1, options.buffer_bytes)?;
        buffer.first_sequence = layout.history.next_sequence;
        let buffers = [Arc::new(buffer)].into_iter().collect();
        // Merges must not drop retained changes before the caller has asked for them again.
        let history = &layout.history;
        let retained_sequence =
            if history.horizon < history.next_sequence { history.horizon } else { u64::MAX };
        let store = Store {
            fs,
            directory: directory.into(),
            caches: Caches::new(options.cache_bytes),
            options,
            coordinator: Coordinator::default(),
            version: ArcSwap::from_pointee(Version { buffers, layout: layout.clone() }),
            write_lock: CachePadded::default(),
            tables: Mutex::new(tables.into_values().collect()),
            saved_layouts: Mutex::new(vec![layout]),
            retired_buffers: Mutex::default(),
            spare_buffer: Mutex::default(),
            next_table_id: AtomicU64::new(next_table_id),
            hash_seed: manifest.hash_seed,
            retained_sequence: AtomicU64::new(retained_sequence),
            stagings: StagingRegistry::default(),
            scrub_position: Mutex::default(),
        };
        store.release_unused_resources()?;
        Ok(store)
    }

    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> u64 {
        hash_key(self.hash_seed, key)
    }

    pub fn allocate_table_id(&self) -> u64 {
        self.next_table_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn get_layout(&self) -> Arc<Layout> {
        self.version.load().layout.clone()
    }

    /// Appends the changes of `batches` to `changes`, and returns the buffer capacity that they need.
    #[inline]
    fn hash_changes<'a>(
        &self,
        batches: &'a [WriteBatch],
        changes: &mut HashedChanges<'a>,
    ) -> StorageResult<usize> {
        let mut size_bytes = 0;
        for change in batches.iter().flat_map(WriteBatch::iter_changes) {
            let change = change?;
            size_bytes += compute_change_bytes(&change);
            match change {
                RowChange::Put { key, .. } | RowChange::Delete { key } => {
                    changes.push((change, self.hash_key(key)))
                }
                RowChange::DeleteRange { start, end } if start < end => changes.push((change, 0)),
                RowChange::DeleteRange { .. } => {}
            }
        }
        Ok(size_bytes)
    }

    /// Returns a buffer that holds only `batch`, and belongs to no version.
    pub fn build_buffer(&self, batch: WriteBatch) -> StorageResult<WriteBuffer> {
        let (batches, mut changes) = ([batch], SmallVec::new());
        let size_bytes = self.hash_changes(&batches, &mut changes)?;
        let buffer = WriteBuffer::new(0, size_bytes.max(1))?;
        assert!(buffer.try_apply(&changes, size_bytes), "a new buffer of {size_bytes} bytes is full");
        Ok(buffer)
    }

    pub fn write_batches(&self, batches: &[WriteBatch]) -> StorageResult<()> {
        let mut changes = SmallVec::new();
        let size_bytes = self.hash_changes(batches, &mut changes)?;
        let try_apply = || self.version.load().buffers[0].try_apply(&changes, size_bytes);
        let shared_guard = self.write_lock.read();
        if try_apply() {
            return Ok(());
        }
        drop(shared_guard);
        let _guard = self.write_lock.write();
        while !try_apply() {
            self.add_buffer(size_bytes)?;
            self.coordinator.wake_threads();
        }
        Ok(())
    }

    /// The caller holds `write_lock`.
    fn add_buffer(&self, min_capacity_bytes: usize) -> StorageResult<()> {
        let version = self.version.load_full();
        let capacity_bytes = self.options.buffer_bytes.max(min_capacity_bytes);
        let spare_buffer = self.spare_buffer.lock().take_if(|buffer| buffer.capacity_bytes >= capacity_bytes);
        let mut buffer = spare_buffer.map_or_else(|| WriteBuffer::new(0, capacity_bytes), Ok)?;
        buffer.id = version.buffers[0].id + 1;
        buffer.first_sequence = version.buffers[0].get_end_sequence();
        let buffers = [Arc::new(buffer)].into_iter().chain(version.buffers.iter().cloned()).collect();
        self.version.store(Arc::new(Version { buffers, layout: version.layout.clone() }));
        Ok(())
    }

    /// Ends the writes to buffer `id`, unless they have ended.
    pub fn freeze_buffer(&self, id: u64) -> StorageResult<()> {
        let _guard = self.write_lock.write();
        if self.version.load().buffers[0].id == id { self.add_buffer(0) } else { Ok(()) }
    }

    /// Publishes an edit of the layout that adds `table`. If `is_flush`, that replaces the oldest buffer.
    pub fn edit_layout(&self, table: Option<&Arc<Table>>, is_flush: bool, edit: impl FnOnce(&mut Layout)) {
        let mut tables = self.tables.lock();
        tables.extend(table.cloned());
        // Keeps the previous layout from being freed under `write_lock`.
        let previous_layout = self.get_layout();
        let mut layout = Layout::clone(&previous_layout);
        edit(&mut layout);
        layout.balance_partitions(layout.compute_max_partition_bytes(&self.options));
        let _guard = self.write_lock.write();
        let mut buffers = self.version.load().buffers.clone();
        if is_flush {
            self.retired_buffers.lock().extend(buffers.pop());
        }
        self.version.store(Arc::new(Version { buffers, layout: Arc::new(layout) }));
    }

    /// Makes the current layout durable. Every layout holds a prefix of the writes, so this is safe at any time.
    pub fn save_manifest(&self) -> StorageResult<()> {
        let mut saved_layouts = self.saved_layouts.lock();
        let layout = self.get_layout();
        if !Arc::ptr_eq(&layout, &saved_layouts[0]) {
            saved_layouts.push(layout.clone());
            // The names of new tables become durable before the manifest that lists them.
            self.fs.sync_directory(&self.directory)?;
            Manifest::new(self.hash_seed, &layout).save(&*self.fs, &self.directory)?;
            *saved_layouts = vec![layout];
        }
        Ok(())
    }

    /// Rewrites the manifest if the stored one is damaged.
    pub fn scrub_manifest(&self) -> StorageResult<()> {
        let saved_layouts = self.saved_layouts.lock();
        if Manifest::load(&*self.fs, &self.directory).ok().is_none_or(|manifest| manifest.is_damaged) {
            Manifest::new(self.hash_seed, &saved_layouts[0]).save(&*self.fs, &self.directory)?;
        }
        Ok(())
    }

    /// Frees the buffers and removes the tables that no reader, layout or manifest refers to.
    pub fn release_unused_resources(&self) -> StorageResult<()> {
        self.remove_abandoned_tables()?;
        let unused_buffers: Vec<_> =
            self.retired_buffers.lock().extract_if(.., |buffer| Arc::strong_count(buffer) == 1).collect();
        let is_regular = |buffer: &WriteBuffer| buffer.capacity_bytes == self.options.buffer_bytes;
        if let Some(mut buffer) = unused_buffers.into_iter().filter_map(Arc::into_inner).find(is_regular) {
            buffer.clear();
            let previous_spare = self.spare_buffer.lock().replace(buffer);
            drop(previous_spare);
        }
        self.remove_unused_tables()?;
        let metadata_bytes: usize = self.tables.lock().iter().map(|table| table.get_memory_bytes()).sum();
        let retired_bytes: usize =
            self.retired_buffers.lock().iter().map(|buffer| buffer.get_size_bytes()).sum();
        self.caches.reserve_memory(metadata_bytes + retired_bytes);
        let (tables, is_direct) = (self.tables.lock().clone(), self.is_beyond_memory());
        tables.iter().for_each(|table| table.get_reader().set_direct_reads(is_direct));
        Ok(())
    }

    /// A direct read takes half the CPU time, which outweighs the page cache's hits from this size on.
    pub fn is_beyond_memory(&self) -> bool {
        self.get_layout().get_size_bytes() / 2 > self.options.memory_bytes
    }

    /// Returns whether there was one.
    pub fn remove_unused_tables(&self) -> StorageResult<bool> {
        let unused_tables: Vec<_> =
            self.tables.lock().extract_if(.., |table| Arc::strong_count(table) == 1).collect();
        for table in &unused_tables {
            self.caches.remove_blocks(table.get_id(), table.get_block_count());
            match self.fs.remove_file(&get_table_path(&self.directory, table.get_id())) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(!unused_tables.is_empty())
    }

    /// Returns the size of the tables that merges have replaced, but that still have a file.
    pub fn sum_pinned_bytes(&self) -> u64 {
        let tables = self.tables.lock();
        let current_tables = self.get_layout().list_stored_tables();
        let pinned_tables = tables.iter().filter(|table| !current_tables.contains_key(&table.get_id()));
        pinned_tables.map(|table| table.descriptor.data_bytes).sum()
    }
}
