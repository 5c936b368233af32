//! Lets equal immutable values share one allocation.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use xxhash_rust::xxh3::Xxh3Default;

const MIN_PURGE_COUNT: usize = 256;

/// Owns no value, so each is freed with its last user. Sharing changes no result, so an interner may be a `static`.
pub struct Interner<T>(Mutex<InternedValues<T>>);

struct InternedValues<T> {
    /// By hash. A collision only prevents sharing.
    values: BTreeMap<u64, Weak<T>>,
    /// The length at which the entries of freed values are removed.
    purge_count: usize,
}

impl<T: Hash + Eq> Interner<T> {
    pub const fn new() -> Interner<T> {
        Interner(Mutex::new(InternedValues { values: BTreeMap::new(), purge_count: MIN_PURGE_COUNT }))
    }

    pub fn intern_value(&self, value: T) -> Arc<T> {
        let mut hasher = Xxh3Default::new();
        value.hash(&mut hasher);
        let (hash, mut table) = (hasher.finish(), self.0.lock().unwrap_or_else(PoisonError::into_inner));
        if let Some(shared) =
            table.values.get(&hash).and_then(Weak::upgrade).filter(|shared| **shared == value)
        {
            return shared;
        }
        if table.values.len() >= table.purge_count {
            table.values.retain(|_, value| value.strong_count() > 0);
            table.purge_count = MIN_PURGE_COUNT.max(table.values.len() * 3 / 2);
        }
        let shared = Arc::new(value);
        table.values.insert(hash, Arc::downgrade(&shared));
        shared
    }
}

impl<T: Hash + Eq> Default for Interner<T> {
    fn default() -> Interner<T> {
        Interner::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_equal_values_and_forget_unused_ones() {
        let interner = Interner::new();
        let retained = interner.intern_value(0);
        (1..10_000).for_each(|value| assert_eq!(*interner.intern_value(value), value));
        assert!(Arc::ptr_eq(&retained, &interner.intern_value(0)));
        assert!(interner.0.lock().unwrap().values.len() <= MIN_PURGE_COUNT);
    }
}
