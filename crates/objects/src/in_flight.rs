//! The rows that unapplied proposals write.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use crate::pipeline::{Sequence, Sequenced};

/// The capacity that a burst may leave behind. A larger table would spread few rows over many cache lines.
const MAX_SPARE_ROW_COUNT: usize = 64;

struct Row<K, V> {
    hash: u64,
    key: K,
    value: Sequenced<V>,
}

/// The latest unapplied value of each key. For any other key, the engine holds the latest value.
pub(crate) struct InFlightRows<K, V> {
    /// In the order of their writes, and numbered from `removed_count`.
    rows: VecDeque<Row<K, V>>,
    removed_count: usize,
    /// The number of each key's latest row.
    latest_numbers: HashTable<usize>,
}

impl<K: Eq + Hash, V: Clone> InFlightRows<K, V> {
    pub fn new() -> Self {
        InFlightRows { rows: VecDeque::new(), removed_count: 0, latest_numbers: HashTable::new() }
    }

    pub fn get_row(&self, key: &K) -> Option<Sequenced<V>> {
        let get_row = |number: &usize| &self.rows[number - self.removed_count];
        let number =
            self.latest_numbers.find(FxBuildHasher.hash_one(key), |number| get_row(number).key == *key)?;
        Some(get_row(number).value.clone())
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.rows.iter().map(|row| &row.key)
    }

    pub fn insert_row(&mut self, key: K, value: V, sequence: Sequence) {
        let (hash, get_row) =
            (FxBuildHasher.hash_one(&key), |number: &usize| &self.rows[number - self.removed_count]);
        self.latest_numbers
            .entry(hash, |number| get_row(number).key == key, |number| get_row(number).hash)
            .insert(self.removed_count + self.rows.len());
        self.rows.push_back(Row { hash, key, value: Sequenced { value, sequence } });
    }

    pub fn remove_applied(&mut self, applied: Sequence) {
        while let Some(row) = self.rows.pop_front_if(|row| row.value.sequence <= applied) {
            if let Ok(entry) =
                self.latest_numbers.find_entry(row.hash, |&number| number == self.removed_count)
            {
                entry.remove();
            }
            self.removed_count += 1;
        }
        if self.rows.capacity() > 4 * self.rows.len() + MAX_SPARE_ROW_COUNT {
            self.rows.shrink_to(2 * self.rows.len());
            self.latest_numbers
                .shrink_to(2 * self.rows.len(), |number| self.rows[number - self.removed_count].hash);
        }
    }
}
