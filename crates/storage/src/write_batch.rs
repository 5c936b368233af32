//! A sequence of row changes. Log entries and snapshot chunks carry it, and the engine applies it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec::{self, DecodeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowChange<'a> {
    Put {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// Deletes the rows in `start..end`.
    DeleteRange {
        #[serde(with = "serde_bytes")]
        start: &'a [u8],
        #[serde(with = "serde_bytes")]
        end: &'a [u8],
    },
}

zonemeta_protocol::declare_stored_types!("write-batch", [RowChange<'_>]);

/// Concatenated encoded [`RowChange`]s. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBatch(pub Bytes);

impl WriteBatch {
    /// Ends after the first error.
    pub fn iter_changes(&self) -> impl Iterator<Item = Result<RowChange<'_>, DecodeError>> {
        let mut remainder = &self.0[..];
        std::iter::from_fn(move || {
            let bytes = std::mem::take(&mut remainder);
            (!bytes.is_empty()).then(|| {
                let change;
                (change, remainder) = codec::decode_prefix(bytes)?;
                Ok(change)
            })
        })
    }
}

#[derive(Debug, Default)]
pub struct WriteBatchBuilder(Vec<u8>);

impl WriteBatchBuilder {
    pub fn with_capacity(size_bytes: usize) -> WriteBatchBuilder {
        WriteBatchBuilder(Vec::with_capacity(size_bytes))
    }

    pub fn put_row(&mut self, key: &[u8], value: &[u8]) {
        codec::encode_stored_into(&RowChange::Put { key, value }, &mut self.0);
    }

    pub fn delete_row(&mut self, key: &[u8]) {
        codec::encode_stored_into(&RowChange::Delete { key }, &mut self.0);
    }

    pub fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        codec::encode_stored_into(&RowChange::DeleteRange { start, end }, &mut self.0);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns the changes so far and leaves the builder empty.
    pub fn take_batch(&mut self) -> WriteBatch {
        WriteBatch(std::mem::take(&mut self.0).into())
    }
}
