//! A leader's record of a follower's [tail](crate::replica::tail), until that follower is complete.

use super::FollowerProgress;

pub(super) struct TailGrant {
    /// The leader's applied index at the latest grant. No tail starts beyond it.
    pub index: u64,
    /// Whether the follower receives appends beside its snapshot.
    is_accepted: bool,
    /// At the previous tick on which a grant was due.
    matched_index: u64,
    /// Whether `matched_index` had not increased since the tick before that.
    is_stalled: bool,
    /// The index of the latest split that the follower's range is known to reflect.
    accepted_split_index: u64,
}

impl FollowerProgress {
    pub fn has_tail_grant(&self) -> bool {
        self.tail_grant.is_some()
    }

    pub fn find_granted_index(&self) -> Option<u64> {
        self.tail_grant.as_ref().map(|grant| grant.index)
    }

    /// Whether the follower has a grant, and may still claim the child's range of the split at `split_index`.
    pub fn needs_split_notice(&self, split_index: u64) -> bool {
        self.tail_grant.as_ref().is_some_and(|grant| grant.accepted_split_index < split_index)
    }

    pub fn record_split_acceptance(&mut self, split_index: u64) {
        if let Some(grant) = &mut self.tail_grant {
            grant.accepted_split_index = grant.accepted_split_index.max(split_index);
        }
    }

    pub fn has_accepted_tail(&self) -> bool {
        self.tail_grant.as_ref().is_some_and(|grant| grant.is_accepted)
    }

    /// Whether the follower has a grant, and has acknowledged nothing after `matched_index` for a whole interval.
    pub fn is_tail_stalled(&self, matched_index: u64) -> bool {
        self.tail_grant.as_ref().is_some_and(|grant| grant.is_stalled && grant.matched_index == matched_index)
    }

    /// Call at each interval while commits need a tail, with the applied `index`. Returns whether to send a grant,
    /// because the follower's `matched_index` has not increased since the previous call.
    pub fn renew_tail_grant(&mut self, index: u64, matched_index: u64) -> bool {
        let grant = self.tail_grant.get_or_insert(TailGrant {
            index,
            is_accepted: false,
            matched_index,
            is_stalled: false,
            accepted_split_index: 0,
        });
        grant.is_stalled = std::mem::replace(&mut grant.matched_index, matched_index) == matched_index;
        if grant.is_stalled {
            grant.index = index;
        }
        grant.is_stalled
    }

    /// Returns false and changes nothing if the follower has no grant.
    pub fn set_tail_acceptance(&mut self, is_accepted: bool) -> bool {
        self.tail_grant.as_mut().map(|grant| grant.is_accepted = is_accepted).is_some()
    }

    /// Call when the follower reports that it is complete, with the entries up to `held_index`. Returns false and
    /// changes nothing if that report may precede its grant.
    pub fn end_tail_grant(&mut self, held_index: u64) -> bool {
        self.tail_grant.take_if(|grant| held_index >= grant.index);
        self.tail_grant.is_none()
    }
}
