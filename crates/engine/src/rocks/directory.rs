//! Opens the database. An empty file, written once the database exists, has the format version in its name.

use std::path::Path;

use rocksdb::{DB, Options};
use zonemeta_storage::{FileSystem, OsFileSystem, StorageError, StorageResult};

use super::error::convert_error;

const FORMAT_PREFIX: &str = "zonemeta-format-";
const FORMAT_VERSION: &str = "1";

pub fn open_database(path: &Path, mut options: Options) -> StorageResult<DB> {
    OsFileSystem.create_directory(path)?;
    let names = OsFileSystem.list_directory(path)?;
    match names.iter().find_map(|name| name.strip_prefix(FORMAT_PREFIX)) {
        None => {
            options.create_if_missing(true);
            let database = DB::open(&options, path).map_err(convert_error)?;
            OsFileSystem.open_file(&path.join(format!("{FORMAT_PREFIX}{FORMAT_VERSION}")))?.sync()?;
            OsFileSystem.sync_directory(path)?;
            Ok(database)
        }
        Some(FORMAT_VERSION) => {
            check_manifest(path, &names)?;
            DB::open(&options, path).map_err(convert_error)
        }
        Some(version) => Err(StorageError::UnsupportedFormat(format!(
            "state engine {path:?} has format version {version:?}, expected {FORMAT_VERSION:?}"
        ))),
    }
}

/// RocksDB reports a missing `CURRENT` or manifest file as an argument or I/O error, not as corruption.
fn check_manifest(path: &Path, names: &[String]) -> StorageResult<()> {
    if names.iter().any(|name| name == "CURRENT") {
        let manifest_name = OsFileSystem.read_file(&path.join("CURRENT"))?;
        if names.iter().any(|name| name.as_bytes() == manifest_name.trim_ascii_end()) {
            return Ok(());
        }
    }
    Err(StorageError::Corruption(format!(
        "state engine {path:?} lacks CURRENT or the manifest that it names"
    )))
}
