//! A leader's record of a follower's [tail](crate::replica::tail), until that follower is complete.

use super::FollowerProgress;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::replica) enum GrantKind {
    /// The follower may replace its log by a new tail.
    Start,
    /// The third voter was never known as complete, so only an existing tail is continued.
    Continuation,
}

pub(super) struct TailGrant {
    /// Of the latest grant.
    pub index: u64,
    kind: GrantKind,
    /// Whether the follower receives appends beside its snapshot.
    is_accepted: bool,
    /// At the previous tick on which a grant was due.
    matched_index: u64,
    /// Whether `matched_index` had not increased since the tick before that.
    is_stalled: bool,
}

impl FollowerProgress {
    pub fn has_tail_grant(&self) -> bool {
        self.tail_grant.is_some()
    }

    pub fn has_accepted_tail(&self) -> bool {
        self.tail_grant.as_ref().is_some_and(|grant| grant.is_accepted)
    }

    /// Whether the follower has a grant, and has acknowledged nothing after `matched_index` for a whole interval.
    pub fn is_tail_stalled(&self, matched_index: u64) -> bool {
        self.tail_grant.as_ref().is_some_and(|grant| grant.is_stalled && grant.matched_index == matched_index)
    }

    /// Call at each interval while commits need the tail after `index`. Returns the grant to send, unless the
    /// follower's `matched_index` has increased since the previous call.
    pub fn renew_tail_grant(&mut self, index: u64, matched_index: u64, may_start: bool) -> Option<GrantKind> {
        let grant = self.tail_grant.get_or_insert(TailGrant {
            index,
            kind: GrantKind::Continuation,
            is_accepted: false,
            matched_index,
            is_stalled: false,
        });
        if may_start {
            grant.kind = GrantKind::Start;
        }
        grant.is_stalled = std::mem::replace(&mut grant.matched_index, matched_index) == matched_index;
        if grant.is_stalled {
            grant.index = index;
        }
        grant.is_stalled.then_some(grant.kind)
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
