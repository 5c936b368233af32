//! The manifest: the one file that says which tables make up the engine. It is replaced atomically.
//!
//! It holds a magic number, the format version (`u32`), the encoded [`Manifest`], and a CRC-32 of all that.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec;
use zonemeta_storage::{FileSystem, StorageError, StorageResult};

use crate::keys::Bounds;
use crate::layout::{Layout, Partition, Run, sum_run_bytes};
use crate::table::{Table, TableDescriptor};

pub const MANIFEST_NAME: &str = "manifest";
const MAGIC: &[u8; 8] = b"zmengine";
const FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub hash_seed: u64,
    tables: Vec<TableDescriptor>,
    partitions: Vec<PartitionDescriptor>,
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

impl Manifest {
    pub fn new(hash_seed: u64, layout: &Layout) -> Manifest {
        let describe_partition = |partition: &Partition| PartitionDescriptor {
            start: partition.start.clone(),
            table_ids: partition.runs.iter().map(|run| run.table.get_id()).collect(),
            garbage_bytes: partition.garbage_bytes,
        };
        Manifest {
            hash_seed,
            tables: layout.list_tables().values().map(|run| run.table.descriptor).collect(),
            partitions: layout.get_partitions().iter().map(describe_partition).collect(),
        }
    }

    pub fn save(&self, fs: &dyn FileSystem, directory: &Path) -> StorageResult<()> {
        let mut contents = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
        codec::encode_into(self, &mut contents);
        contents.extend(crc32fast::hash(&contents).to_le_bytes());
        Ok(fs.replace_file(&directory.join(MANIFEST_NAME), &contents)?)
    }

    pub fn load(fs: &dyn FileSystem, directory: &Path) -> StorageResult<Manifest> {
        let contents = fs.read_file(&directory.join(MANIFEST_NAME))?;
        let (version, body) = contents
            .split_last_chunk()
            .filter(|(covered, checksum)| crc32fast::hash(covered) == u32::from_le_bytes(**checksum))
            .and_then(|(covered, _)| covered.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or_else(|| describe_damage("fails its checksum"))?;
        match u32::from_le_bytes(*version) {
            FORMAT_VERSION => Ok(codec::decode(body)?),
            version => Err(StorageError::UnsupportedFormat(format!(
                "state engine {directory:?} has format version {version}, expected {FORMAT_VERSION}"
            ))),
        }
    }

    pub fn open_layout(&self, fs: &dyn FileSystem, directory: &Path) -> StorageResult<Layout> {
        if !self.partitions.first().is_some_and(|partition| partition.start.is_empty())
            || !self.partitions.is_sorted_by(|left, right| left.start < right.start)
        {
            return Err(describe_damage("has unordered partitions"));
        }
        let mut tables = BTreeMap::new();
        for &descriptor in &self.tables {
            tables.insert(descriptor.id, Arc::new(Table::open(fs, directory, descriptor, self.hash_seed)?));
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
            let garbage_bytes = sum_run_bytes(&runs).min(*garbage_bytes);
            partitions.push(Partition { start: start.clone(), runs, garbage_bytes });
        }
        Ok(Layout::new(partitions))
    }
}
