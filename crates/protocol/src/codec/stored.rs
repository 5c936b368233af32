//! Separates the types that may be stored from those that are only transmitted.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::Serialize;

use super::tagged::HAS_TAGGED_VALUE;
use crate::{
    BucketDescriptor, BucketId, BucketInfo, BucketState, BucketStatus, CatalogEntry, ClusterMap,
    ClusterSettings, Condition, DeletionPhase, DiskId, EpochStatus, Mutation, NodeId, ObjectContent, Part,
    PurgedBuckets, RequestFences, ShardId, UpdateState, UsedTimes,
};

/// A type whose encoding outlives a release: on disk, or in a stored hash. Implement it only with
/// [`declare_stored_types!`](crate::declare_stored_types).
#[diagnostic::on_unimplemented(message = "`{Self}` is not a stored type; see `declare_stored_types!`")]
pub trait Stored: Serialize {}

pub fn encode_stored<T: Stored + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(256);
    encode_stored_into(value, &mut buffer);
    buffer
}

/// For a value of which only a hash is stored, so that [`detect_tagged_rows`] ignores it.
pub fn encode_hashed<T: Stored + ?Sized>(value: &T) -> Vec<u8> {
    super::encode(value)
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_stored_into<T: Stored + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    HAS_TAGGED_VALUE.set(false);
    super::encode_into(value, buffer);
    if HAS_TAGGED_VALUE.get() {
        HAS_TAGGED_ROW.set(true);
    }
}

thread_local! {
    static HAS_TAGGED_ROW: Cell<bool> = const { Cell::new(false) };
}

/// Also returns whether `work` has encoded a stored value with a [`Tagged`](super::Tagged) part, which requires
/// [`Feature::TaggedRows`](crate::Feature::TaggedRows).
#[inline]
pub fn detect_tagged_rows<T>(work: impl FnOnce() -> T) -> (T, bool) {
    HAS_TAGGED_ROW.set(false);
    (work(), HAS_TAGGED_ROW.get())
}

/// Implements [`Stored`], and adds a test that compares the layouts of these types, and of all that they contain,
/// with `stored-types/NAME.txt`. `nested_enums` are the other enums that they contain.
#[macro_export]
macro_rules! declare_stored_types {
    ($name:literal, [$($stored:ty),+ $(,)?] $(, nested_enums = [$($nested:ty),+ $(,)?])?) => {
        $(impl $crate::codec::Stored for $stored {})+

        // Uses the imports that only the test needs.
        $($(const _: Option<$nested> = None;)+)?

        #[test]
        fn keep_layout_of_stored_types() {
            $crate::codec::IS_TRACING_LAYOUT.set(true);
            let mut schema = ::zonemeta_format_check::Schema::default();
            $($(schema.add_type::<$nested>(stringify!($nested), $crate::codec::encode);)+)?
            $(schema.add_type::<$stored>(stringify!($stored), $crate::codec::encode);)+
            ::zonemeta_format_check::check_recorded_lines($name, &schema.into_lines());
        }
    };
}

declare_stored_types!(
    "shared",
    [
        BucketDescriptor,
        BucketStatus,
        UpdateState,
        BucketId,
        BucketInfo,
        ClusterMap,
        ClusterSettings,
        Condition,
        DiskId,
        EpochStatus,
        Mutation,
        NodeId,
        ObjectContent,
        Part,
        PurgedBuckets,
        UsedTimes,
        RequestFences,
        ShardId,
        CatalogEntry
    ],
    nested_enums = [BucketState, DeletionPhase]
);

impl Stored for bool {}
impl Stored for u32 {}
impl Stored for u64 {}
impl Stored for i128 {}
impl Stored for str {}
impl Stored for String {}
impl<const LENGTH: usize> Stored for [u8; LENGTH] where Self: Serialize {}
impl<T: Stored + ?Sized> Stored for &T {}
impl<T: Stored> Stored for Option<T> {}
impl<T: Stored> Stored for Vec<T> {}
impl<K: Stored, V: Stored> Stored for BTreeMap<K, V> {}
impl<A: Stored, B: Stored> Stored for (A, B) {}
impl<A: Stored, B: Stored, C: Stored> Stored for (A, B, C) {}
impl<A: Stored, B: Stored, C: Stored, D: Stored, E: Stored> Stored for (A, B, C, D, E) {}
