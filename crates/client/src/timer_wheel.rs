//! A hashed timer wheel with O(1) insertion and cancellation.
//!
//! Nearly every timer is cancelled, so cancellation is eager: a finished request causes no wakeup.

use slotmap::Key;
use zonemeta_protocol::MonotonicTime;

use crate::prefetch::PrefetchingMap;

const TICK_NS: u64 = 1_000_000;
const SLOT_COUNT: u64 = 1024;
const WORD_BITS: u64 = u64::BITS as u64;

slotmap::new_key_type! {
    /// The default key names no timer.
    pub(crate) struct TimerKey;
}

struct Entry<T> {
    tick: u64,
    /// The neighbors in the slot's list; the default key at its ends.
    previous: TimerKey,
    next: TimerKey,
    value: T,
}

pub(crate) struct TimerWheel<T> {
    entries: PrefetchingMap<TimerKey, Entry<T>>,
    /// The first entry of each slot. Linked lists touch less memory than a vector per slot, which is always cold.
    slots: Vec<TimerKey>,
    /// One bit per non-empty slot.
    occupancy: [u64; (SLOT_COUNT / WORD_BITS) as usize],
    /// No entry has a lower tick.
    cursor: u64,
}

impl<T> TimerWheel<T> {
    pub fn new() -> TimerWheel<T> {
        let slots = vec![TimerKey::default(); SLOT_COUNT as usize];
        TimerWheel { entries: PrefetchingMap::default(), slots, occupancy: Default::default(), cursor: 0 }
    }

    pub fn skip_idle_time(&mut self, now: MonotonicTime) {
        if self.entries.is_empty() {
            self.cursor = now.0 / TICK_NS;
        }
    }

    /// The timer expires at `deadline`, rounded up to a millisecond.
    pub fn insert_timer(&mut self, deadline: MonotonicTime, value: T) -> TimerKey {
        let tick = deadline.0.div_ceil(TICK_NS).max(self.cursor);
        let slot_index = tick % SLOT_COUNT;
        let next = self.slots[slot_index as usize];
        let key = self.entries.insert(Entry { tick, previous: TimerKey::default(), next, value });
        self.slots[slot_index as usize] = key;
        self.entries.get_mut(next).into_iter().for_each(|next| next.previous = key);
        self.occupancy[(slot_index / WORD_BITS) as usize] |= 1 << (slot_index % WORD_BITS);
        key
    }

    /// Prepares the removal of a timer.
    pub fn prefetch_timer(&self, key: TimerKey) {
        if let Some(entry) = self.entries.get(key) {
            std::hint::black_box([entry.previous, entry.next].map(|key| self.entries.contains_key(key)));
        }
    }

    /// Returns `None` if the timer has expired or was removed.
    pub fn remove_timer(&mut self, key: TimerKey) -> Option<T> {
        let entry = self.entries.remove(key)?;
        let slot_index = entry.tick % SLOT_COUNT;
        self.entries.get_mut(entry.next).into_iter().for_each(|next| next.previous = entry.previous);
        match self.entries.get_mut(entry.previous) {
            Some(previous) => previous.next = entry.next,
            None => self.slots[slot_index as usize] = entry.next,
        }
        if entry.previous.is_null() && entry.next.is_null() {
            self.occupancy[(slot_index / WORD_BITS) as usize] &= !(1 << (slot_index % WORD_BITS));
        }
        Some(entry.value)
    }

    /// Returns a time no later than the earliest expiry. It is earlier for a timer of a later rotation.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.find_occupied_tick().map(|tick| MonotonicTime(tick * TICK_NS))
    }

    /// Removes and returns a timer that has expired at `now`, earliest first.
    pub fn pop_expired(&mut self, now: MonotonicTime) -> Option<T> {
        let now_tick = now.0 / TICK_NS;
        while let Some(tick) = self.find_occupied_tick().filter(|&tick| tick <= now_tick) {
            self.cursor = tick;
            let mut key = self.slots[(tick % SLOT_COUNT) as usize];
            while let Some(entry) = self.entries.get(key).filter(|entry| entry.tick != tick) {
                key = entry.next;
            }
            if !key.is_null() {
                return self.remove_timer(key);
            }
            self.cursor += 1;
        }
        self.cursor = self.cursor.max(now_tick);
        None
    }

    fn find_occupied_tick(&self) -> Option<u64> {
        let mut tick = self.cursor;
        while tick < self.cursor + SLOT_COUNT {
            let bits = self.occupancy[(tick % SLOT_COUNT / WORD_BITS) as usize] >> (tick % WORD_BITS);
            if bits != 0 {
                return Some(tick + u64::from(bits.trailing_zeros()));
            }
            tick += WORD_BITS - tick % WORD_BITS;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn expire_uncancelled_timers_at_their_deadlines(
            timers in prop::collection::vec((0..5000u64, any::<bool>()), 0..200),
        ) {
            let mut wheel = TimerWheel::new();
            let mut insert_timer = |tick| wheel.insert_timer(MonotonicTime(tick * TICK_NS), tick);
            let keys: Vec<_> = timers.iter().map(|&(tick, _)| insert_timer(tick)).collect();
            let mut expected_ticks = Vec::new();
            for (key, &(tick, is_cancelled)) in keys.into_iter().zip(&timers) {
                if is_cancelled {
                    prop_assert_eq!(wheel.remove_timer(key), Some(tick));
                } else {
                    expected_ticks.push(tick);
                }
            }
            expected_ticks.sort_unstable();

            let mut expired_ticks = Vec::new();
            while let Some(now) = wheel.get_deadline() {
                while let Some(tick) = wheel.pop_expired(now) {
                    prop_assert_eq!(tick * TICK_NS, now.0);
                    expired_ticks.push(tick);
                }
            }
            prop_assert_eq!(expired_ticks, expected_ticks);
        }
    }
}
