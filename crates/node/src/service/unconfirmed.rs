//! Confirms leadership for the answers to writes and gets.
//!
//! A write is evaluated at once, and its commit confirms the leader, so it takes one round trip. Not every answer
//! follows a commit: a repeated request ID is answered from stored state. Such an answer waits for a round.
//!
//! A get is evaluated during its round. The round shows that no later leader had committed anything when the get arrived,
//! so any applied state since then is a linearizable answer. The processor and the disk thus never wait for a peer.

use std::collections::hash_map::Entry;

use zonemeta_protocol::{MonotonicTime, Rejection, Reply};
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

pub(super) struct PendingRequest {
    pub caller: Caller,
    pub queue_deadline: MonotonicTime,
    /// Once this index is applied, a quorum was in the leader's term after the request arrived. Zero if a round has
    /// shown that.
    pub confirming_index: u64,
    pub confirmation: Confirmation,
}

pub(super) struct UnconfirmedAnswer {
    /// `None` until it is requested.
    round: Option<ConfirmationRound>,
    reply_id: ReplyId,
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
        let Entry::Occupied(entry) = self.callers.entry(reply_id) else { return };
        let round = match entry.get().confirmation {
            Confirmation::Requested(round) => Some(round),
            Confirmation::Unrequested | Confirmation::Complete => None,
        };
        // `Overloaded` says nothing about the shard's state.
        if entry.get().confirming_index <= replica.get_applied_index()
            || matches!(response, Err(Rejection::Overloaded { .. }))
            || round.is_some_and(|round| replica.is_round_confirmed(round))
        {
            return effect_buffer.answer_caller(entry.remove().caller, response);
        }
        let size_bytes =
            size_of::<UnconfirmedAnswer>() + response.as_ref().map_or(0, Reply::estimate_read_bytes);
        effect_buffer.held_answer_bytes += size_bytes;
        let precedes =
            |other: &UnconfirmedAnswer| round.is_none() || other.round.is_some() && other.round <= round;
        let index = self.unconfirmed_answers.iter().rposition(precedes).map_or(0, |index| index + 1);
        self.unconfirmed_answers.insert(index, UnconfirmedAnswer { round, reply_id, response, size_bytes });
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
            let pending = self.callers.remove(&answer.reply_id).expect("an unconfirmed answer has a caller");
            let response = match status {
                RoundStatus::Confirmed => answer.response,
                _ => Err(build_unconfirmed_rejection(&pending.caller)),
            };
            effect_buffer.held_answer_bytes -= answer.size_bytes;
            effect_buffer.answer_caller(pending.caller, response);
        }
    }
}
