//! The state that all requests share.

use std::sync::Arc;

use zonemeta_client::{Client, Options};

use crate::blob_store::BlobStore;
use crate::buckets::VersioningCache;
use crate::commit::Committer;

#[derive(Clone)]
pub struct Gateway {
    pub client: Client,
    pub blobs: Arc<BlobStore>,
    pub committer: Committer,
    pub versioning_cache: Arc<VersioningCache>,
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
        Gateway { client, blobs, committer, versioning_cache: Default::default(), has_default_versioning }
    }
}
