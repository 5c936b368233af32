//! Lets an offline tool open an engine or a log without the repairs and removals of a start.

use std::io;
use std::path::Path;

use crate::{DiskSpace, File, FileReader, FileSystem};

/// Reads from the wrapped file system, and discards every change.
pub struct FrozenFileSystem<F>(pub F);

impl<F: FileSystem> FileSystem for FrozenFileSystem<F> {
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        self.0.read_file(path)
    }

    fn open_reader(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        self.0.open_reader(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.0.get_space(path)
    }

    fn open_file(&self, _: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(DiscardingFile))
    }

    fn rename_file(&self, _: &Path, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove_file(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

struct DiscardingFile;

impl File for DiscardingFile {
    fn write_at(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn set_length(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
