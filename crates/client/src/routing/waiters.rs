//! The calls that wait for the window. Buckets take turns, so one bucket's surge rejects only its own calls.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{BucketId, MonotonicTime};

use crate::keys::CallKey;

#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub call: CallKey,
    pub queued_at: MonotonicTime,
    /// The time that the call had left then.
    pub timeout: Duration,
}

#[derive(Default)]
pub(super) struct WindowWaiters {
    /// No queue is empty.
    queues: FxHashMap<BucketId, VecDeque<Waiter>>,
    /// The keys of `queues`, in order of service.
    order: VecDeque<BucketId>,
    waiter_count: usize,
}

impl WindowWaiters {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Returns an upper bound of the present waiters that precede a new one of `bucket_id`.
    pub fn count_predecessors(&self, bucket_id: BucketId) -> usize {
        let round_count = 1 + self.queues.get(&bucket_id).map_or(0, VecDeque::len);
        self.waiter_count.min(round_count.saturating_mul(self.order.len()))
    }

    pub fn push_waiter(&mut self, bucket_id: BucketId, waiter: Waiter) {
        let queue = self.queues.entry(bucket_id).or_default();
        if queue.is_empty() {
            self.order.push_back(bucket_id);
        }
        queue.push_back(waiter);
        self.waiter_count += 1;
    }

    /// Returns the waiters of the bucket whose turn it is.
    pub fn get_current_queue(&self) -> Option<&VecDeque<Waiter>> {
        Some(&self.queues[self.order.front()?])
    }

    /// Removes the first waiter of the current queue.
    pub fn pop_waiter(&mut self, ends_turn: bool) {
        let bucket_id = self.order[0];
        let queue = self.queues.get_mut(&bucket_id).expect("order holds the keys of queues");
        queue.pop_front();
        self.waiter_count -= 1;
        if queue.is_empty() {
            self.queues.remove(&bucket_id);
            self.order.pop_front();
        } else if ends_turn {
            self.order.rotate_left(1);
        }
    }
}
