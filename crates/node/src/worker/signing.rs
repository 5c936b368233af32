//! The key of the cluster's bucket signatures.

use zonemeta_protocol::{SigningKey, codec};

use super::{NodeContext, Worker};

impl NodeContext {
    /// The initial disk IDs are random, and every node stores them, so no key has to be distributed.
    pub fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_secret(&codec::encode_stored(&self.initial_cluster.disk_ids))
    }
}

impl Worker {
    /// For hosts that write to a bucket without creating it in the catalog.
    pub fn derive_signing_key(&self) -> SigningKey {
        self.node.derive_signing_key()
    }
}
