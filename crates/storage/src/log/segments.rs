//! The files of a log. Each is named after the sequence of its first batch.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{File, FileSystem};

/// Released segments that are kept for recycling. With default options they exceed the log of one checkpoint.
pub const MAX_SPARE_SEGMENT_COUNT: usize = 8;

pub struct SegmentDirectory {
    fs: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Ascending; released segments included.
    first_sequences: Vec<u64>,
    /// The segments that may exceed the configured size, which includes those of earlier processes. Recycling one would
    /// keep its space for good.
    oversized_sequences: BTreeSet<u64>,
}

fn format_name(first_sequence: u64) -> String {
    format!("{first_sequence:020}.log")
}

fn parse_name(name: &str) -> Option<u64> {
    let sequence = name.strip_suffix(".log")?.parse().ok()?;
    ((1..1 << 63).contains(&sequence) && name == format_name(sequence)).then_some(sequence)
}

impl SegmentDirectory {
    /// Creates the directory and the first segment if they are missing.
    pub fn open(fs: Arc<dyn FileSystem>, path: &Path) -> io::Result<SegmentDirectory> {
        fs.create_directory(path)?;
        let first_sequences: Vec<u64> =
            fs.list_directory(path)?.iter().filter_map(|name| parse_name(name)).collect();
        let oversized_sequences = first_sequences.iter().copied().collect();
        let mut segments =
            SegmentDirectory { fs, path: path.to_owned(), first_sequences, oversized_sequences };
        if segments.first_sequences.is_empty() {
            segments.add_segment(1)?;
        }
        Ok(segments)
    }

    pub fn get_first_sequences(&self) -> &[u64] {
        &self.first_sequences
    }

    fn get_path(&self, first_sequence: u64) -> PathBuf {
        self.path.join(format_name(first_sequence))
    }

    pub fn read_segment(&self, first_sequence: u64) -> io::Result<Vec<u8>> {
        self.fs.read_file(&self.get_path(first_sequence))
    }

    pub fn open_last_segment(&self) -> io::Result<Box<dyn File>> {
        let first_sequence = *self.first_sequences.last().expect("a log has at least one segment");
        self.fs.open_file(&self.get_path(first_sequence))
    }

    /// Makes the contents and the name of the last segment durable. If a crash keeps only the contents, they are
    /// in a file that is missing or released, which replay does not read.
    pub fn sync_last_segment(&self, file: &mut dyn File) -> io::Result<()> {
        self.fs.sync_file_and_directory(file, &self.path)
    }

    /// Returns the number of segments whose batches are all below `retained_sequence`.
    pub fn count_released(&self, retained_sequence: u64) -> usize {
        self.first_sequences.partition_point(|&first| first <= retained_sequence).saturating_sub(1)
    }

    pub fn mark_last_oversized(&mut self) {
        self.oversized_sequences.extend(self.first_sequences.last());
    }

    /// Whether any of the oldest `count` segments may exceed the configured size.
    pub fn has_oversized_segment(&self, count: usize) -> bool {
        self.oversized_sequences
            .first()
            .is_some_and(|sequence| self.first_sequences[..count].contains(sequence))
    }

    /// The segment needs [`SegmentDirectory::sync_last_segment`].
    pub fn add_segment(&mut self, first_sequence: u64) -> io::Result<Box<dyn File>> {
        self.first_sequences.push(first_sequence);
        self.open_last_segment()
    }

    /// Like [`SegmentDirectory::add_segment`], but reuses the oldest file.
    pub fn recycle_oldest(&mut self, first_sequence: u64) -> io::Result<Box<dyn File>> {
        let oldest_sequence = self.first_sequences.remove(0);
        self.fs.rename_file(&self.get_path(oldest_sequence), &self.get_path(first_sequence))?;
        self.add_segment(first_sequence)
    }

    /// Needs no sync, because replay skips a released segment that reappears.
    pub fn remove_oldest(&mut self) -> io::Result<()> {
        let oldest_sequence = self.first_sequences.remove(0);
        self.oversized_sequences.remove(&oldest_sequence);
        self.fs.remove_file(&self.get_path(oldest_sequence))
    }
}
