//! An unbounded queue between threads, whose consumers block without spinning.
//!
//! A channel's receiver spins and yields before it sleeps. On a node with one core per worker, each yield is a
//! context switch to the producer and back.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard};

pub(crate) struct WorkQueue<T> {
    items: Mutex<VecDeque<T>>,
    item_queued: Condvar,
}

impl<T> WorkQueue<T> {
    pub fn new() -> WorkQueue<T> {
        WorkQueue { items: Mutex::default(), item_queued: Condvar::new() }
    }

    pub fn push_item(&self, item: T) {
        self.items.lock().unwrap().push_back(item);
        self.item_queued.notify_one();
    }

    /// Blocks until there is an item.
    pub fn take_item(&self) -> T {
        self.wait_for_items().pop_front().expect("the queue is not empty")
    }

    /// Blocks until there is an item, and takes all of them.
    pub fn take_items(&self) -> VecDeque<T> {
        std::mem::take(&mut self.wait_for_items())
    }

    fn wait_for_items(&self) -> MutexGuard<'_, VecDeque<T>> {
        self.item_queued.wait_while(self.items.lock().unwrap(), |items| items.is_empty()).unwrap()
    }
}
