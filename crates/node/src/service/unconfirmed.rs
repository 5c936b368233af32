//! Confirms leadership for the answers to writes.
//!
//! A write is evaluated at once, and its commit confirms the leader, so it takes one round trip. Not every answer
//! follows a commit: a repeated request ID is answered from stored state. Such an answer waits for a round.

use zonemeta_protocol::{MonotonicTime, Rejection, Reply};
use zonemeta_replication::{ConfirmationRound, Replica, ReplicaContext, ReplyId, RoundStatus};

use super::Service;
use crate::admission::{Caller, EffectBuffer};

pub(super) struct PendingRequest {
    pub caller: Caller,
    pub queue_deadline: MonotonicTime,
    /// Once this index is applied, a quorum was in the leader's term after the request arrived. Zero if a round has
    /// shown that.
    pub confirming_index: u64,
}

pub(super) struct UnconfirmedAnswer {
    /// `None` until it is requested.
    round: Option<ConfirmationRound>,
    reply_id: ReplyId,
    response: Result<Reply, Rejection>,
}

impl Service {
    pub(super) fn answer_request(
        &mut self,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
        reply_id: ReplyId,
        response: Result<Reply, Rejection>,
    ) {
        // The caller is gone if it was rejected while no quorum answered.
        let Some(pending) = self.callers.remove(&reply_id) else { return };
        // `Overloaded` says nothing about the shard's state.
        if pending.confirming_index <= replica.get_applied_index()
            || matches!(response, Err(Rejection::Overloaded { .. }))
        {
            effect_buffer.answer_caller(pending.caller, response);
        } else {
            self.callers.insert(reply_id, pending);
            self.unconfirmed_answers.push_back(UnconfirmedAnswer { round: None, reply_id, response });
        }
    }

    /// Requests a round for the answers that have none.
    pub fn request_confirmation(&mut self, replica: &mut Replica) {
        for answer in self.unconfirmed_answers.iter_mut().rev().take_while(|answer| answer.round.is_none()) {
            answer.round = Some(replica.request_round());
        }
    }

    pub fn release_confirmed_answers(
        &mut self,
        context: &ReplicaContext,
        replica: &Replica,
        effect_buffer: &mut EffectBuffer,
    ) {
        while let Some(round) = self.unconfirmed_answers.front().and_then(|answer| answer.round)
            && let status = replica.get_round_status(context, round)
            && let Some(answer) = self.unconfirmed_answers.pop_front_if(|_| status != RoundStatus::Pending)
        {
            let response = if status == RoundStatus::Confirmed {
                answer.response
            } else {
                Err(Rejection::Indeterminate)
            };
            let pending = self.callers.remove(&answer.reply_id).expect("an unconfirmed answer has a caller");
            effect_buffer.answer_caller(pending.caller, response);
        }
    }
}
