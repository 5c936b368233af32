//! Writes that were evaluated without a lease.
//!
//! Such a write is proposed at once, beside its confirmation round, so it takes one round trip as usual. Its answer
//! waits for the round, because not every answer needs a commit: a repeated request ID is answered from stored state.

use std::collections::BTreeMap;

use zonemeta_protocol::{Rejection, Reply};
use zonemeta_replication::{ConfirmationRound, Environment, Replica, RoundStatus, Ticket};

use super::Service;
use crate::admission::Outbox;

pub(super) struct UnconfirmedWrite {
    pub round: ConfirmationRound,
    pub response: Option<Result<Reply, Rejection>>,
}

/// Tickets and rounds have the same order.
pub(super) type UnconfirmedWrites = BTreeMap<Ticket, UnconfirmedWrite>;

impl Service {
    pub(super) fn answer_ticket(
        &mut self,
        outbox: &mut Outbox,
        ticket: Ticket,
        response: Result<Reply, Rejection>,
    ) {
        if let Some(write) = self.unconfirmed_writes.get_mut(&ticket) {
            write.response = Some(response);
        } else if let Some(caller) = self.callers.remove(&ticket) {
            // The caller is gone if it was rejected while no quorum answered.
            outbox.answer_caller(caller, response);
        }
    }

    pub fn release_confirmed_writes(
        &mut self,
        environment: &Environment,
        replica: &mut Replica,
        outbox: &mut Outbox,
    ) {
        while let Some(entry) = self.unconfirmed_writes.first_entry()
            && replica.get_round_status(environment, entry.get().round) == RoundStatus::Confirmed
        {
            if let (ticket, UnconfirmedWrite { response: Some(response), .. }) = entry.remove_entry() {
                self.answer_ticket(outbox, ticket, response);
            }
        }
    }
}
