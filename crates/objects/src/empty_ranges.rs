//! The ranges in which a leader's scans found no record, so that later scans skip their tombstones.
//!
//! A bulk deletion lists the same prefix again and again, behind ever more tombstones. The leader evaluates every
//! write of its term, so a range stays empty until it sees a put there.

use zonemeta_protocol::{Position, PositionRange, ScanResponse};

use crate::usage::StripeId;

/// Each put is compared with every range.
const MAX_RANGE_COUNT: usize = 8;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct WatchId(u64);

struct Watch {
    id: WatchId,
    /// That of all its positions. A position in another stripe needs no comparison with them.
    stripe_id: StripeId,
    /// Holds no record, applied or not.
    empty: PositionRange,
    /// From `empty.end` to here, no write was unapplied when the watch started, and no put came later.
    unwritten_end: Position,
}

/// The most recently used watch is last.
#[derive(Default)]
pub(crate) struct EmptyRanges {
    watches: Vec<Watch>,
    last_id: WatchId,
}

/// Returns a position below which the scan found no record.
pub(crate) fn find_empty_end(response: &ScanResponse) -> Position {
    match (response.entries.first(), response.reached.split()) {
        (Some(entry), Some((slot, bucket_id, _))) => Position::new(slot, bucket_id, &entry.build_start()),
        _ => response.reached.clone(),
    }
}

impl EmptyRanges {
    fn take_watch(&mut self, position: &Position) -> Option<Watch> {
        let stripe_id = StripeId::from_position(&position.0);
        let index = self.watches.iter().rposition(|watch| {
            watch.stripe_id == stripe_id && (&watch.empty.start..=&watch.empty.end).contains(&position)
        })?;
        Some(self.watches.remove(index))
    }

    pub fn skip_empty_start(&mut self, range: &mut PositionRange) {
        if let Some(watch) = self.take_watch(&range.start) {
            range.start = (&watch.empty.end).min(&range.end).clone();
            self.watches.push(watch);
        }
    }

    /// Call before a scan from `start` runs, with the positions of the unapplied writes. `end` is in the stripe of `start`.
    pub fn start_watch<'a>(
        &mut self,
        start: &Position,
        end: &'a Position,
        unapplied: impl Iterator<Item = &'a Position>,
    ) -> WatchId {
        let empty = self
            .take_watch(start)
            .map_or_else(|| PositionRange { start: start.clone(), end: start.clone() }, |watch| watch.empty);
        let unwritten_end = unapplied.filter(|&position| *position >= empty.end).fold(end, Ord::min).clone();
        if self.watches.len() == MAX_RANGE_COUNT {
            self.watches.remove(0);
        }
        self.last_id.0 += 1;
        self.watches.push(Watch {
            id: self.last_id,
            stripe_id: StripeId::from_position(&start.0),
            empty,
            unwritten_end,
        });
        self.last_id
    }

    pub fn finish_watch(&mut self, id: WatchId, empty_end: Position) {
        if let Some(Watch { empty, unwritten_end, .. }) = self.watches.iter_mut().find(|watch| watch.id == id)
        {
            empty.end = (&empty_end).min(unwritten_end).max(&empty.end).clone();
        }
    }

    pub fn record_put(&mut self, position: &Position) {
        let stripe_id = StripeId::from_position(&position.0);
        for Watch { empty, unwritten_end, .. } in self
            .watches
            .iter_mut()
            .filter(|watch| watch.stripe_id == stripe_id && watch.empty.start <= *position)
        {
            for end in [&mut empty.end, unwritten_end].into_iter().filter(|end| position < end) {
                end.clone_from(position);
            }
        }
    }
}
