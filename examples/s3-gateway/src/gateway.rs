//! The state that all requests share.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use zonemeta_client::{Client, Options};

use crate::blob_store::BlobStore;
use crate::commit::Committer;

#[derive(Clone)]
pub struct Gateway {
    pub client: Client,
    pub blobs: Arc<BlobStore>,
    pub committer: Committer,
    /// The names that this process has passed to [`BlobStore::register_bucket`].
    pub registered_buckets: Arc<Mutex<HashSet<String>>>,
    /// Whether `CreateBucket` creates versioned buckets.
    pub has_default_versioning: bool,
}

impl Gateway {
    pub fn new(
        client: Client,
        options: Options,
        blobs: Arc<BlobStore>,
        has_default_versioning: bool,
    ) -> Gateway {
        let committer = Committer::new(client.clone(), options);
        Gateway { client, blobs, committer, registered_buckets: Default::default(), has_default_versioning }
    }
}
