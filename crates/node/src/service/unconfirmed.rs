//! Writes that were evaluated without a lease.
//!
//! Such a write is proposed at once, beside its confirmation round, so it takes one round trip as usual. Its answer
//! waits for the round, because not every answer needs a commit: a repeated request ID is answered from stored state.

use std::collections::BTreeMap;

use zonemeta_protocol::{Rejection, Reply};
use zonemeta_replication::{ConfirmationRound, Replica, ReplicaContext, ReplyId, RoundStatus};

use super::Service;
use crate::admission::EffectBuffer;

pub(super) struct UnconfirmedWrite {
    pub round: ConfirmationRound,
    pub response: Option<Result<Reply, Rejection>>,
}

/// Reply IDs and rounds have the same order.
pub(super) type UnconfirmedWrites = BTreeMap<ReplyId, UnconfirmedWrite>;

impl Service {
    pub(super) fn answer_request(
        &mut self,
        effect_buffer: &mut EffectBuffer,
        reply_id: ReplyId,
        response: Result<Reply, Rejection>,
    ) {
        if let Some(write) = self.unconfirmed_writes.get_mut(&reply_id) {
            write.response = Some(response);
        } else if let Some(caller) = self.callers.remove(&reply_id) {
            // The caller is gone if it was rejected while no quorum answered.
            effect_buffer.answer_caller(caller, response);
        }
    }

    pub fn release_confirmed_writes(
        &mut self,
        context: &ReplicaContext,
        replica: &mut Replica,
        effect_buffer: &mut EffectBuffer,
    ) {
        while let Some(entry) = self.unconfirmed_writes.first_entry()
            && replica.get_round_status(context, entry.get().round) == RoundStatus::Confirmed
        {
            if let (reply_id, UnconfirmedWrite { response: Some(response), .. }) = entry.remove_entry() {
                self.answer_request(effect_buffer, reply_id, response);
            }
        }
    }
}
