//! Loads the state of operations into the processor's cache ahead of its use. A proxy's exceeds that cache.

use std::ops::{Deref, DerefMut};

use slotmap::{Key, SlotMap};
use zonemeta_memory::prefetch_range;

const MAX_PREFETCHED_BYTES: usize = 512;

/// Loads the start of `value`.
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of_val(value).min(MAX_PREFETCHED_BYTES));
}

/// A slot map in which each insertion prefetches the slot of the next.
pub(crate) struct PrefetchingMap<K: Key, V> {
    map: SlotMap<K, V>,
    /// A slot map reuses the slot that was freed last.
    free_addresses: Vec<usize>,
}

impl<K: Key, V> Default for PrefetchingMap<K, V> {
    fn default() -> Self {
        PrefetchingMap { map: SlotMap::with_key(), free_addresses: Vec::new() }
    }
}

impl<K: Key, V> PrefetchingMap<K, V> {
    #[inline]
    pub fn insert(&mut self, value: V) -> K {
        self.free_addresses.pop();
        if let Some(&address) = self.free_addresses.last() {
            // The slot's version follows its value.
            prefetch_range(address, size_of::<(V, u32)>());
        }
        self.map.insert(value)
    }

    #[inline]
    pub fn remove(&mut self, key: K) -> Option<V> {
        self.free_addresses.push(std::ptr::from_ref(self.map.get(key)?).addr());
        self.map.remove(key)
    }
}

impl<K: Key, V> Deref for PrefetchingMap<K, V> {
    type Target = SlotMap<K, V>;

    fn deref(&self) -> &SlotMap<K, V> {
        &self.map
    }
}

impl<K: Key, V> DerefMut for PrefetchingMap<K, V> {
    fn deref_mut(&mut self) -> &mut SlotMap<K, V> {
        &mut self.map
    }
}
