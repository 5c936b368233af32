//! Proves to a shard that the bucket properties in a write come from the catalog.
//!
//! A signature never expires, so a shard needs neither the controller nor a copy of the catalog to check it. Only
//! `is_versioned` can change for a bucket ID, and the shard's [`crate::BucketDescriptor`] overrides a stale value.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::{BucketId, BucketLayout, Position, decode_key};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSignature {
    pub stripes: Stripes,
    digest: [u8; 8],
}

/// The slots of a bucket, and how a key selects one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripes {
    pub first_slot: u16,
    pub count: u16,
    pub depth: u8,
}

impl From<BucketLayout> for Stripes {
    fn from(layout: BucketLayout) -> Stripes {
        Stripes { first_slot: layout.get_slot(0), count: layout.stripe_count, depth: layout.stripe_depth }
    }
}

impl Stripes {
    /// Returns whether `position` has the slot that its key selects. Requires a `count` of at least 1.
    pub fn contains_position(self, position: &Position) -> bool {
        let Some((slot, bucket_id, encoded_key)) = position.split() else { return false };
        let layout = BucketLayout { bucket_id, stripe_count: self.count, stripe_depth: self.depth };
        decode_key(encoded_key).is_some_and(|key| {
            slot.wrapping_sub(self.first_slot) == layout.get_slot_offset(layout.find_key_stripe(&key))
        })
    }
}

/// The same on every node of a cluster, and never sent to a client.
#[derive(Clone, Copy, Debug, Default)]
pub struct SigningKey(SipHasher24);

impl SigningKey {
    pub fn from_secret(secret: &[u8]) -> SigningKey {
        SigningKey(SipHasher24::new_with_key(&xxhash_rust::xxh3::xxh3_128(secret).to_le_bytes()))
    }

    /// Returns the form of `signature` that a shard accepts only once it has the bucket's initial settings.
    pub fn sign_initializing_bucket(&self, signature: BucketSignature) -> BucketSignature {
        // Longer than any message of `sign_bucket`.
        BucketSignature {
            digest: self.0.hash([signature.digest; 4].as_flattened()).to_le_bytes(),
            ..signature
        }
    }

    pub fn sign_bucket(
        &self,
        bucket_id: BucketId,
        stripes: Stripes,
        version_base: u64,
        is_versioned: bool,
    ) -> BucketSignature {
        let mut buffer = [0; 32];
        let message = postcard::to_slice(&(bucket_id, stripes, version_base, is_versioned), &mut buffer);
        BucketSignature {
            stripes,
            digest: self.0.hash(message.expect("the fields have at most 23 bytes")).to_le_bytes(),
        }
    }
}
