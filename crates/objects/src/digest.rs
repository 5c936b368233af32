//! Request digests, which tell a retry from another write with the same request ID.

use xxhash_rust::xxh3::xxh3_64;
use zonemeta_protocol::{Condition, Mutation, ObjectContent, codec};

/// A hash of a write's condition and mutation. Its lowest bit is set only for an import.
pub type RequestDigest = [u8; 8];

pub(crate) fn hash_write(condition: Condition, mutation: &Mutation) -> RequestDigest {
    match mutation {
        Mutation::Put(content) => hash_put(condition, content),
        Mutation::Import(_) => {
            // Stored digests do not cover the last field, `restore_deleted`.
            let bytes = codec::encode_stored(&(false, condition, mutation));
            hash_bytes(&bytes[..bytes.len() - 1], true)
        }
        _ => hash_bytes(&codec::encode_hashed(&(false, condition, mutation)), false),
    }
}

pub(crate) fn hash_put(condition: Condition, content: &ObjectContent) -> RequestDigest {
    hash_bytes(&codec::encode_stored(&(true, condition, content)), false)
}

pub(crate) fn is_import(digest: RequestDigest) -> bool {
    digest[0] & 1 == 1
}

fn hash_bytes(bytes: &[u8], is_import: bool) -> RequestDigest {
    (xxh3_64(bytes) << 1 | u64::from(is_import)).to_le_bytes()
}
