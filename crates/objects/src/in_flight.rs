//! The rows that unapplied proposals write.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::pipeline::{Sequence, Sequenced};

/// The latest unapplied value of each key. For any other key, the engine holds the latest value.
pub(crate) struct InFlightRows<K, V> {
    values: FxHashMap<K, Sequenced<V>>,
    keys_in_write_order: VecDeque<(Sequence, K)>,
}

impl<K: Clone + Eq + Hash, V: Clone> InFlightRows<K, V> {
    pub fn new() -> Self {
        InFlightRows { values: FxHashMap::default(), keys_in_write_order: VecDeque::new() }
    }

    pub fn get_row(&self, key: &K) -> Option<Sequenced<V>> {
        self.values.get(key).cloned()
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.keys_in_write_order.iter().map(|(_, key)| key)
    }

    pub fn insert_row(&mut self, key: K, value: V, sequence: Sequence) {
        self.keys_in_write_order.push_back((sequence, key.clone()));
        self.values.insert(key, Sequenced { value, sequence });
    }

    pub fn remove_applied(&mut self, applied: Sequence) {
        while let Some((_, key)) = self.keys_in_write_order.pop_front_if(|(sequence, _)| *sequence <= applied)
        {
            if let Entry::Occupied(entry) = self.values.entry(key)
                && entry.get().sequence <= applied
            {
                entry.remove();
            }
        }
    }
}
