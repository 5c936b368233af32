//! The contents of an in-memory file: what is durable, and what a power loss may lose or tear.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

#[derive(Clone, Default)]
pub struct Inode {
    /// Shared with copies of the disk image.
    durable: Arc<Vec<u8>>,
    unsynced: Vec<FileChange>,
    /// The length after the last of `unsynced`. A boot marker has thousands of them.
    unsynced_length: usize,
}

fn write_bytes(contents: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    contents.resize(contents.len().max(offset), 0);
    let (overwriting, appended) = bytes.split_at(bytes.len().min(contents.len() - offset));
    contents[offset..offset + overwriting.len()].copy_from_slice(overwriting);
    contents.extend_from_slice(appended);
}

impl FileChange {
    pub fn get_resulting_length(&self, length: usize) -> usize {
        match self {
            FileChange::Write { offset, bytes } => length.max(offset + bytes.len()),
            FileChange::SetLength(new_length) => *new_length,
        }
    }

    fn apply_to(&self, contents: &mut Vec<u8>) {
        match self {
            FileChange::Write { offset, bytes } => write_bytes(contents, *offset, bytes),
            FileChange::SetLength(length) => contents.resize(*length, 0),
        }
    }

    /// Each sector of a write is stored, lost or filled with garbage.
    fn apply_torn(&self, contents: &mut Vec<u8>, random: &mut SmallRng) {
        let FileChange::Write { offset, bytes } = self else { return self.apply_to(contents) };
        let loss_probability = if random.random() { 0.5 } else { 0.05 };
        for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
            let start = offset + index * SECTOR_BYTES;
            if !random.random_bool(loss_probability) {
                write_bytes(contents, start, sector);
            } else if random.random_bool(0.2) {
                write_bytes(contents, start, sector);
                random.fill_bytes(&mut contents[start..start + sector.len()]);
            }
        }
    }
}

impl Inode {
    pub fn get_length(&self) -> usize {
        if self.unsynced.is_empty() { self.durable.len() } else { self.unsynced_length }
    }

    pub fn read_contents(&self) -> Vec<u8> {
        let mut contents = self.durable.to_vec();
        self.unsynced.iter().for_each(|change| change.apply_to(&mut contents));
        contents
    }

    pub fn read_at(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        let contents: Cow<[u8]> =
            if self.unsynced.is_empty() { self.durable[..].into() } else { self.read_contents().into() };
        io::Read::read_exact(&mut contents.get(offset..).unwrap_or_default(), buffer)
    }

    pub fn add_change(&mut self, change: FileChange) {
        self.unsynced_length = change.get_resulting_length(self.get_length());
        self.unsynced.push(change);
    }

    pub fn sync_contents(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply_to(Arc::make_mut(&mut self.durable));
        }
    }

    /// Stores, loses or tears each unsynced change independently.
    pub fn simulate_power_loss(&mut self, random: &mut SmallRng) {
        for change in self.unsynced.drain(..) {
            match random.random_range(0..3) {
                0 => {}
                1 => change.apply_to(Arc::make_mut(&mut self.durable)),
                _ => change.apply_torn(Arc::make_mut(&mut self.durable), random),
            }
        }
    }

    pub fn edit_durable_contents(&mut self, edit: impl FnOnce(&mut Vec<u8>)) {
        edit(Arc::make_mut(&mut self.durable));
        std::mem::take(&mut self.unsynced).into_iter().for_each(|change| self.add_change(change));
    }
}
