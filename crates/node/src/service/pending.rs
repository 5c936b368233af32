//! The requests that a service has passed to its state machine or its replica, by reply ID.

use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use zonemeta_protocol::MonotonicTime;
use zonemeta_replication::ReplyId;

use super::Confirmation;
use crate::admission::Caller;

pub(super) struct PendingRequest {
    pub caller: Caller,
    pub queue_deadline: MonotonicTime,
    /// Once this index is applied, a quorum was in the leader's term after the request arrived. Zero if a round has
    /// shown that.
    pub confirming_index: u64,
    pub confirmation: Confirmation,
    pub is_get: bool,
}

/// A request takes the slot that was freed last, which is usually in the processor's cache. Its ID includes the slot's
/// version, so the ID of a removed request finds nothing until that slot has been reused 2^31 times.
#[derive(Default)]
pub(super) struct PendingRequests(SlotMap<DefaultKey, PendingRequest>);

fn convert_id(reply_id: ReplyId) -> DefaultKey {
    KeyData::from_ffi(reply_id.0).into()
}

impl PendingRequests {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert_request(&mut self, request: PendingRequest) -> ReplyId {
        ReplyId(self.0.insert(request).data().as_ffi())
    }

    pub fn find_request(&self, reply_id: ReplyId) -> Option<&PendingRequest> {
        self.0.get(convert_id(reply_id))
    }

    pub fn find_request_mut(&mut self, reply_id: ReplyId) -> Option<&mut PendingRequest> {
        self.0.get_mut(convert_id(reply_id))
    }

    pub fn remove_request(&mut self, reply_id: ReplyId) -> Option<PendingRequest> {
        self.0.remove(convert_id(reply_id))
    }

    pub fn iter_callers(&self) -> impl Iterator<Item = &Caller> {
        self.0.values().map(|request| &request.caller)
    }

    pub fn drain_callers(&mut self) -> impl Iterator<Item = Caller> {
        self.0.drain().map(|(_, request)| request.caller)
    }
}
