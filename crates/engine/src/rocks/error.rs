//! Maps RocksDB errors to the node's response.

use std::io;

use rocksdb::ErrorKind;
use zonemeta_storage::StorageError;

pub fn convert_error(error: rocksdb::Error) -> StorageError {
    match error.kind() {
        ErrorKind::Corruption => StorageError::Corruption(format!("state engine: {error}")),
        _ => StorageError::Io(io::Error::other(format!("state engine: {error}"))),
    }
}
