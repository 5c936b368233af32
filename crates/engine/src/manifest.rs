//! The manifest: the file that says which tables make up the engine. It is replaced atomically.
//!
//! It holds two equal copies, which share no sector, so that either survives damage to the other. A copy is a magic
//! number, the format version (`u32`), the encoded [`Manifest`], [`TransferState`], [`LocalRows`], [`KeyBounds`],
//! [`TombstoneSizes`] and [`PutSizes`], padding, a CRC-32 of all that, and four spare bytes.
//! The second copy's are a CRC-32 of the file, as in every format version.
//!
//! A third copy is a file of its own. Tables are removed and flushes reported only once both files are durable, so after a
//! crash between their replacements either is valid.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{codec, declare_stored_types};
use zonemeta_storage::{BLOCK_BYTES, FileSystem, MANIFEST_COPY_NAME, StorageError, StorageResult};

use crate::keys::Bounds;
use crate::layout::{Layout, Partition, Run, limit_garbage_bytes};
use crate::local_rows::LocalRows;
use crate::table::{Table, TableDescriptor, get_table_path, parse_table_name};
use crate::transfer::{ChangeHistory, Staging, TombstoneSizes};

pub const MANIFEST_NAME: &str = "manifest";
const MAGIC: &[u8; 8] = b"zmengine";
const CHECKSUM_BYTES: usize = 4;
const FORMAT_VERSION: u32 = 4;
/// Has one copy, no [`TransferState`] or [`LocalRows`], and no block with sequences.
const PREVIOUS_FORMAT_VERSION: u32 = 3;

declare_stored_types!("manifest", [KeyBounds, LocalRows, Manifest, PutSizes, TombstoneSizes, TransferState]);

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub hash_seed: u64,
    tables: Vec<TableDescriptor>,
    partitions: Vec<PartitionDescriptor>,
    #[serde(skip)]
    transfer: TransferState,
    #[serde(skip)]
    local_rows: Option<Arc<LocalRows>>,
    #[serde(skip)]
    key_bounds: KeyBounds,
    #[serde(skip)]
    put_sizes: PutSizes,
    /// Whether one of the stored copies is missing, damaged or different.
    #[serde(skip)]
    pub is_damaged: bool,
}

/// By table ID, [`Table::compute_key_bound`]. Release 0.2.0 takes it for padding, and its padding decodes as no entry.
#[derive(Default, Serialize, Deserialize)]
struct KeyBounds(BTreeMap<u64, Vec<u8>>);

/// By table ID, [`TableDescriptor::mean_put_bytes`].
#[derive(Default, Serialize, Deserialize)]
struct PutSizes(BTreeMap<u64, u64>);

#[derive(Default, Serialize, Deserialize)]
struct TransferState {
    history: ChangeHistory,
    /// By table ID.
    max_sequences: BTreeMap<u64, u64>,
    stagings: BTreeMap<u64, Staging<u64>>,
}

impl TransferState {
    fn new(layout: &Layout) -> TransferState {
        let descriptors = layout.iter_runs().map(|run| run.table.descriptor);
        let describe_staging = |(&id, staging): (_, &Arc<Staging>)| {
            Some((id, staging.convert_tables(|table| Some(table.get_id()))?))
        };
        TransferState {
            history: layout.history.clone(),
            max_sequences: descriptors.filter_map(|table| Some((table.id, table.max_sequence?))).collect(),
            stagings: layout.stagings.iter().filter_map(describe_staging).collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct PartitionDescriptor {
    start: Vec<u8>,
    /// Newest first.
    table_ids: Vec<u64>,
    garbage_bytes: u64,
}

fn describe_damage(reason: &str) -> StorageError {
    StorageError::Corruption(format!("the engine's manifest {reason}"))
}

/// Returns the format version and what follows it, if `contents` ends with its checksum.
fn verify_contents(contents: &[u8]) -> Option<(u32, &[u8])> {
    let (covered, checksum) = contents.split_last_chunk()?;
    let (version, body) = covered.strip_prefix(MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(covered) == u32::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), body))
}

/// Returns the whole file if it is intact, or else an intact half of it. The flag is set for a half.
fn read_intact_contents(fs: &dyn FileSystem, path: &Path) -> StorageResult<(Vec<u8>, bool)> {
    let reader = fs.open_direct_reader(path).map_err(|error| match error.kind() {
        std::io::ErrorKind::NotFound => describe_damage("is missing"),
        _ => error.into(),
    })?;
    let length = reader.get_length()? as usize;
    let mut error = describe_damage("fails its checksum");
    for extent in [0..length, 0..length / 2, length / 2..length] {
        let is_half = extent.len() < length;
        let mut contents = vec![0; extent.len()];
        if let Err(read_error) = reader.read_at(extent.start as u64, &mut contents) {
            error = read_error.into();
            continue;
        }
        contents.truncate(contents.len().saturating_sub(usize::from(is_half) * CHECKSUM_BYTES));
        if verify_contents(&contents).is_some() {
            return Ok((contents, is_half));
        }
    }
    Err(error)
}

/// Returns `None` if the manifest in `directory` is intact. Otherwise returns the number of tables that are newer than all
/// those of its copy, which release 0.3.0 does not update.
pub fn count_unlisted_tables(fs: &dyn FileSystem, directory: &Path) -> Option<usize> {
    read_intact_contents(fs, &directory.join(MANIFEST_NAME)).err()?;
    let tables = Manifest::load(fs, directory).map_or_else(|_| Vec::new(), |manifest| manifest.tables);
    let (max_id, names) =
        (tables.iter().map(|table| table.id).max(), fs.list_directory(directory).unwrap_or_default());
    Some(names.iter().filter(|name| parse_table_name(name) > max_id).count())
}

/// Pads `contents`, adds the checksums, and replaces both files.
fn write_copies(fs: &dyn FileSystem, directory: &Path, mut contents: Vec<u8>) -> StorageResult<()> {
    let copy_bytes = (contents.len() + 2 * CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES);
    contents.reserve_exact(2 * copy_bytes - contents.len());
    contents.resize(copy_bytes - 2 * CHECKSUM_BYTES, 0);
    contents.extend(crc32fast::hash(&contents).to_le_bytes());
    fs.replace_file_without_directory_sync(&directory.join(MANIFEST_COPY_NAME), &contents)?;
    contents.resize(copy_bytes, 0);
    contents.extend_from_within(..copy_bytes - CHECKSUM_BYTES);
    contents.extend(crc32fast::hash(&contents).to_le_bytes());
    Ok(fs.replace_file(&directory.join(MANIFEST_NAME), &contents)?)
}

/// Decodes a part that an earlier build did not write.
fn decode_appendix<T: DeserializeOwned + Default>(bytes: &[u8]) -> StorageResult<(T, &[u8])> {
    Ok(if bytes.is_empty() { (T::default(), bytes) } else { codec::decode_prefix(bytes)? })
}

impl Manifest {
    pub fn new(hash_seed: u64, layout: &Layout) -> Manifest {
        let describe_partition = |partition: &Partition| PartitionDescriptor {
            start: partition.start.clone(),
            table_ids: partition.runs.iter().map(|run| run.table.get_id()).collect(),
            garbage_bytes: partition.garbage_bytes,
        };
        let tables = layout.list_stored_tables();
        Manifest {
            hash_seed,
            tables: tables.values().map(|table| table.descriptor).collect(),
            key_bounds: KeyBounds(
                tables.iter().map(|(&id, table)| (id, table.compute_key_bound())).collect(),
            ),
            put_sizes: PutSizes(
                tables
                    .iter()
                    .filter_map(|(&id, table)| Some((id, table.descriptor.mean_put_bytes?)))
                    .collect(),
            ),
            transfer: TransferState::new(layout),
            local_rows: layout.local_rows.clone(),
            is_damaged: false,
            partitions: layout.get_partitions().iter().map(describe_partition).collect(),
        }
    }

    pub fn save(&self, fs: &dyn FileSystem, directory: &Path) -> StorageResult<()> {
        let mut contents = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
        codec::encode_stored_into(&(self, &self.transfer, self.local_rows.as_deref()), &mut contents);
        codec::encode_stored_into(
            &(&self.key_bounds, &self.transfer.history.tombstone_sizes, &self.put_sizes),
            &mut contents,
        );
        write_copies(fs, directory, contents)
    }

    pub fn load(fs: &dyn FileSystem, directory: &Path) -> StorageResult<Manifest> {
        let [original, copy] =
            [MANIFEST_NAME, MANIFEST_COPY_NAME].map(|name| read_intact_contents(fs, &directory.join(name)));
        let is_intact = matches!((&original, &copy), (Ok((original, false)), Ok((copy, false))) if original.starts_with(copy));
        let (contents, _) = original.or_else(|error| error.fall_back_to(copy))?;
        // After short padding, the first copy's checksum would decode as a part that an earlier release did not write.
        let first_copy = &contents[..(contents.len() / 2).saturating_sub(CHECKSUM_BYTES)];
        let (version, body) = verify_contents(first_copy)
            .or_else(|| verify_contents(&contents))
            .expect("the contents are intact");
        Ok(Manifest { is_damaged: !is_intact, ..Manifest::decode_body(version, body, directory)? })
    }

    fn decode_body(version: u32, body: &[u8], directory: &Path) -> StorageResult<Manifest> {
        match version {
            FORMAT_VERSION => {
                let ((manifest, mut transfer), remainder): ((_, TransferState), _) =
                    codec::decode_prefix(body)?;
                let (local_rows, remainder) = decode_appendix(remainder)?;
                let (key_bounds, remainder) = decode_appendix(remainder)?;
                // Release 0.3.0 takes the rest for padding, and its padding decodes as no entry.
                let (tombstone_sizes, remainder) = decode_appendix(remainder)?;
                transfer.history.tombstone_sizes = tombstone_sizes;
                let (put_sizes, _) = decode_appendix(remainder)?;
                Ok(Manifest { transfer, local_rows, key_bounds, put_sizes, ..manifest })
            }
            PREVIOUS_FORMAT_VERSION => Ok(codec::decode(body)?),
            version => Err(StorageError::UnsupportedFormat(format!(
                "state engine {directory:?} has format version {version}, expected {PREVIOUS_FORMAT_VERSION} or {FORMAT_VERSION}"
            ))),
        }
    }

    pub fn open_layout(&self, fs: &dyn FileSystem, directory: &Path) -> StorageResult<Layout> {
        if !self.partitions.first().is_some_and(|partition| partition.start.is_empty())
            || !self.partitions.is_sorted_by(|left, right| left.start < right.start)
        {
            return Err(describe_damage("has unordered partitions"));
        }
        // Otherwise a start would wait for the device once per table.
        for table in &self.tables {
            if let Ok(reader) = fs.open_reader(&get_table_path(directory, table.id))
                && let Ok(length) = reader.get_length()
            {
                reader.start_read(table.data_bytes, length.saturating_sub(table.data_bytes) as usize);
            }
        }
        let mut tables = BTreeMap::new();
        for mut descriptor in self.tables.iter().copied() {
            descriptor.max_sequence = self.transfer.max_sequences.get(&descriptor.id).copied();
            descriptor.mean_put_bytes = self.put_sizes.0.get(&descriptor.id).copied();
            let key_bound = self.key_bounds.0.get(&descriptor.id).map(Vec::as_slice);
            tables.insert(
                descriptor.id,
                Arc::new(Table::open(fs, directory, descriptor, key_bound, self.hash_seed)?),
            );
        }
        let mut partitions = Vec::new();
        for (index, PartitionDescriptor { start, table_ids, garbage_bytes }) in
            self.partitions.iter().enumerate()
        {
            let end = self.partitions.get(index + 1).map(|next| &next.start[..]);
            let mut runs = Vec::new();
            for id in table_ids {
                let table = tables.get(id).ok_or_else(|| describe_damage(&format!("lacks table {id}")))?;
                runs.extend(Run::new(table, Bounds { start, end }));
            }
            let garbage_bytes = limit_garbage_bytes(*garbage_bytes, &runs, Bounds { start, end });
            partitions.push(Partition { start: start.clone(), runs, garbage_bytes });
        }
        let mut layout = Layout::new(partitions);
        layout.local_rows = self.local_rows.clone();
        layout.history = self.transfer.history.clone();
        for (&id, staging) in &self.transfer.stagings {
            let staging = staging.convert_tables(|table_id| tables.get(table_id).cloned());
            layout.stagings.extend(staging.map(|staging| (id, Arc::new(staging))));
        }
        Ok(layout)
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_storage::memory::MemoryFileSystem;

    use super::*;

    /// The range of `bound_bytes` includes the sizes that leave no padding before the checksum.
    #[test]
    fn load_manifest_of_release_0_3_0_with_any_padding() {
        let (fs, directory) = (MemoryFileSystem::default(), Path::new("engine"));
        fs.create_directory(directory).unwrap();
        for bound_bytes in BLOCK_BYTES - 100..BLOCK_BYTES {
            let manifest = Manifest::new(1, &Layout::default());
            let key_bounds = KeyBounds([(1, vec![1; bound_bytes])].into());
            let mut contents = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
            let parts = (&manifest, &manifest.transfer, (None::<LocalRows>, &key_bounds));
            codec::encode_stored_into(&parts, &mut contents);
            write_copies(&fs, directory, contents).unwrap();
            let loaded = Manifest::load(&fs, directory).unwrap();
            assert_eq!(loaded.key_bounds.0, key_bounds.0);
            let mut sizes = Vec::new();
            codec::encode_stored_into(
                &(&loaded.transfer.history.tombstone_sizes, &loaded.put_sizes),
                &mut sizes,
            );
            assert_eq!(sizes[..], [0, 0], "bound_bytes={bound_bytes}: expected no sizes");
        }
    }
}
