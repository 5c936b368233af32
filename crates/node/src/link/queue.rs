//! The data that waits for one link. Streams get equal shares of its bytes, by self-clocked fair queueing, so a short
//! message passes the long ones of other streams.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) trait QueuedItem {
    fn get_size_bytes(&self) -> usize;
}

struct Stream<T> {
    /// Never empty.
    items: VecDeque<T>,
    /// The virtual time at which the first item is complete.
    finish_time: u64,
}

pub(crate) struct SendQueue<K, T> {
    streams: BTreeMap<K, Stream<T>>,
    /// Every stream, by `finish_time`.
    order: BTreeSet<(u64, K)>,
    /// The `finish_time` of the latest item that has left. It counts the bytes of each waiting stream.
    virtual_time: u64,
}

impl<K, T> Default for SendQueue<K, T> {
    fn default() -> Self {
        SendQueue { streams: BTreeMap::new(), order: BTreeSet::new(), virtual_time: 0 }
    }
}

impl<K: Copy + Ord, T: QueuedItem> SendQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn has_stream(&self, key: K) -> bool {
        self.streams.contains_key(&key)
    }

    pub fn iter_first_items(&self) -> impl Iterator<Item = &T> {
        self.streams.values().filter_map(|stream| stream.items.front())
    }

    /// Runs `update` on the items of one stream, which may be or become empty.
    pub fn update_stream<R>(&mut self, key: K, update: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let Some(stream) = self.streams.get_mut(&key) else {
            let mut items = VecDeque::new();
            let result = update(&mut items);
            self.insert_stream(key, items);
            return result;
        };
        let result = update(&mut stream.items);
        if stream.items.is_empty() {
            self.order.remove(&(stream.finish_time, key));
            self.streams.remove(&key);
        }
        result
    }

    fn insert_stream(&mut self, key: K, items: VecDeque<T>) {
        let Some(first) = items.front() else { return };
        let finish_time = self.virtual_time + first.get_size_bytes() as u64;
        self.order.insert((finish_time, key));
        self.streams.insert(key, Stream { items, finish_time });
    }

    /// Returns the item that [`SendQueue::pop_item`] would remove.
    pub fn find_next_item(&mut self) -> Option<&mut T> {
        self.streams.get_mut(&self.order.first()?.1)?.items.front_mut()
    }

    pub fn pop_item(&mut self) -> Option<(K, T)> {
        let key;
        (self.virtual_time, key) = self.order.pop_first()?;
        let mut items = self.streams.remove(&key).expect("`order` lists only streams").items;
        let item = items.pop_front().expect("a stream is never empty");
        self.insert_stream(key, items);
        Some((key, item))
    }

    /// Returns the streams that have become empty.
    pub fn retain_items(&mut self, mut is_retained: impl FnMut(&T) -> bool) -> Vec<K> {
        let mut keys = Vec::from_iter(self.streams.keys().copied());
        keys.retain(|&key| {
            self.update_stream(key, |items| {
                items.retain(&mut is_retained);
                items.is_empty()
            })
        });
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl QueuedItem for usize {
        fn get_size_bytes(&self) -> usize {
            *self
        }
    }

    #[test]
    fn share_bytes_equally_and_pass_short_message_first() {
        let mut queue = SendQueue::<char, usize>::default();
        queue.update_stream('a', |items| items.extend([4000; 10]));
        queue.update_stream('b', |items| items.extend([1000; 40]));
        let keys = String::from_iter((0..10).map(|_| queue.pop_item().unwrap().0));
        assert_eq!(keys, "bbbabbbbab");
        queue.update_stream('c', |items| items.push_back(100));
        assert_eq!(queue.pop_item(), Some(('c', 100)));
        assert_eq!(queue.retain_items(|&size_bytes| size_bytes > 1000), ['b']);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).count(), 8);
        assert!(queue.is_empty());
    }
}
