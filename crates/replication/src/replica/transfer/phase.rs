//! The progress of a leader's transfer.

use zonemeta_protocol::MonotonicTime;

use crate::ReplicaId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum TransferPhase {
    #[default]
    Inactive,
    /// New mutations wait while those in progress finish.
    Draining { target: ReplicaId, started_at: MonotonicTime, deadline: MonotonicTime },
    /// The order may be delayed without limit and still force an election, so this lasts for the rest of the term.
    Ordered { deadline: MonotonicTime },
}

impl TransferPhase {
    pub fn is_ordered(&self) -> bool {
        matches!(self, TransferPhase::Ordered { .. })
    }

    pub(super) fn limit_deadline(&mut self, max_deadline: MonotonicTime) {
        if let TransferPhase::Draining { deadline, .. } | TransferPhase::Ordered { deadline } = self {
            *deadline = max_deadline.min(*deadline);
        }
    }

    pub(super) fn enter_phase(&mut self, next: TransferPhase) {
        use TransferPhase::{Draining, Inactive, Ordered};
        assert!(
            matches!(
                (*self, next),
                (Inactive, Draining { .. }) | (Draining { .. }, Inactive | Ordered { .. })
            ),
            "a transfer cannot go from {self:?} to {next:?}"
        );
        *self = next;
    }
}
