//! Proves to a shard that the bucket properties in a write come from the catalog.
//!
//! The properties never change for a bucket ID, so a signature never expires, and a shard needs neither the
//! controller nor a copy of the catalog to check it.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::BucketId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSignature([u8; 8]);

/// The same on every node of a cluster, and never sent to a client.
#[derive(Clone, Copy, Debug, Default)]
pub struct SigningKey(SipHasher24);

impl SigningKey {
    pub fn from_secret(secret: &[u8]) -> SigningKey {
        SigningKey(SipHasher24::new_with_key(&xxhash_rust::xxh3::xxh3_128(secret).to_le_bytes()))
    }

    pub fn sign_bucket(&self, bucket_id: BucketId, version_base: u64, is_versioned: bool) -> BucketSignature {
        let message =
            u128::from(is_versioned) << 96 | u128::from(bucket_id.0) << 64 | u128::from(version_base);
        BucketSignature(self.0.hash(&message.to_le_bytes()).to_le_bytes())
    }
}
