//! Confirms leadership for the answers to writes and gets.
//!
//! A write is evaluated at once, and its commit confirms the leader, so it takes one round trip. Not every answer
//! follows a commit: a repeated request ID is answered from stored state. Such an answer waits for a round.
//!
//! A get is evaluated during its round. The round shows that no later leader had committed anything when the get arrived,
//! so any applied state since then is a linearizable answer. The processor and the disk thus never wait for a peer.

use zonemeta_protocol::{Rejection, Reply};
use zonemeta_replication::{ConfirmationRound, Replica, ReplicaContext, ReplyId, RoundStatus};

use super::Service;
use crate::admission::{Caller, EffectBuffer};

/// The state of the round that covers a request's arrival.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Confirmation {
    Unrequested,
    Requested(ConfirmationRound),
    Complete,
}

pub(super) struct UnconfirmedAnswer {
    /// `None` until it is requested.
    round: Option<ConfirmationRound>,
    pub caller: Caller,
    response: Result<Reply, Rejection>,
    /// Its part of [`EffectBuffer::held_answer_bytes`].
    pub size_bytes: usize,
}

/// A mutation may have been proposed, so its outcome is unknown.
pub(super) fn build_unconfirmed_rejection(caller: &Caller) -> Rejection {
    if caller.is_mutation { Rejection::Indeterminate } else { Rejection::NotLeader { leader: None } }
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
        let Some(pending) = self.callers.remove_request(reply_id) else { return };
        let round = match pending.confirmation {
            Confirmation::Requested(round) => Some(round),
            Confirmation::Unrequested | Confirmation::Complete => None,
        };
        // `Overloaded` says nothing about the shard's state.
        if pending.confirming_index <= replica.get_applied_index()
            || matches!(response, Err(Rejection::Overloaded { .. }))
            || round.is_some_and(|round| replica.is_round_confirmed(round))
        {
            return effect_buffer.answer_caller(pending.caller, response);
        }
        let size_bytes =
            size_of::<UnconfirmedAnswer>() + response.as_ref().map_or(0, Reply::estimate_read_bytes);
        effect_buffer.held_answer_bytes += size_bytes;
        let precedes =
            |other: &UnconfirmedAnswer| round.is_none() || other.round.is_some() && other.round <= round;
        let index = self.unconfirmed_answers.iter().rposition(precedes).map_or(0, |index| index + 1);
        self.unconfirmed_answers
            .insert(index, UnconfirmedAnswer { round, caller: pending.caller, response, size_bytes });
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
        while let Some(round) = self.unconfirmed_answers.first().and_then(|answer| answer.round)
            && let status = replica.get_round_status(context, round)
            && status != RoundStatus::Pending
        {
            let answer_count =
                self.unconfirmed_answers.iter().take_while(|answer| answer.round == Some(round)).count();
            for answer in self.unconfirmed_answers.drain(..answer_count) {
                let response = match status {
                    RoundStatus::Confirmed => answer.response,
                    _ => Err(build_unconfirmed_rejection(&answer.caller)),
                };
                effect_buffer.held_answer_bytes -= answer.size_bytes;
                effect_buffer.answer_caller(answer.caller, response);
            }
        }
    }
}
