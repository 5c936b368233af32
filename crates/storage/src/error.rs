//! Storage errors, classified by the node's response.

use zonemeta_protocol::codec::DecodeError;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Stored data failed validation. The node abandons the disk's contents and rebuilds from its peers.
    #[error("corrupt data: {0}")]
    Corruption(String),
    /// A blocking read met a damaged block. Only that read fails. [`crate::Engine::list_damaged_spans`] now
    /// has the block's keys, whose rows the node fetches from its peers.
    #[error("damaged rows in {0}")]
    DamagedRows(String),
    /// Data with a valid checksum cannot be decoded. It was written like that, probably on every replica, so the node keeps
    /// its disk. Only the read or the shard that needs the data fails, or else the node stops.
    #[error("undecodable data: {0}")]
    Undecodable(String),
    /// The data was written in a format that this build does not read. The node stops and changes nothing.
    #[error("unsupported format: {0}")]
    UnsupportedFormat(String),
    /// The node stops: after a failed write or sync, the state of the page cache is unknown.
    #[error("I/O error: {0}")]
    Io(#[from] std::io::Error),
}

impl StorageError {
    /// Whether the device has failed a read. Unlike [`StorageError::Corruption`], that may pass.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, StorageError::Io(error) if error.kind() == std::io::ErrorKind::InvalidData)
    }

    /// Returns the result of reading the copy of a file, if this error shows damage to the file or its loss. If both reads
    /// fail, it prefers an error that may pass, so that the disk is not abandoned.
    pub fn fall_back_to<T>(self, copy: StorageResult<T>) -> StorageResult<T> {
        let is_permanent = |error: &StorageError| match error {
            StorageError::Io(error) => error.kind() == std::io::ErrorKind::NotFound,
            error => matches!(error, StorageError::Corruption(_)),
        };
        match copy {
            Ok(value) if is_permanent(&self) || self.is_unreadable() => Ok(value),
            Err(error) if is_permanent(&self) && !is_permanent(&error) => Err(error),
            _ => Err(self),
        }
    }

    pub fn is_out_of_space(&self) -> bool {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, StorageError::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}

impl From<DecodeError> for StorageError {
    fn from(error: DecodeError) -> StorageError {
        StorageError::Undecodable(error.to_string())
    }
}

pub type StorageResult<T> = Result<T, StorageError>;
