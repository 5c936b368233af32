//! The types in the shared log, in log entries and in a replica's own rows.

use zonemeta_protocol::declare_stored_types;

use crate::change_history::ChangeHistory;
use crate::command::Command;
use crate::log_record::LogChange;
use crate::membership::{MembershipChange, Role};
use crate::quorum::StandbyPhase;
use crate::range_claims::OldRows;
use crate::replica_rows::{AppliedState, ReplicaHeader};
use crate::{LogRecord, ReplicaId};

declare_stored_types!(
    "replica",
    [AppliedState, ChangeHistory, Command<'_>, LogRecord, OldRows, ReplicaHeader, ReplicaId],
    nested_enums = [LogChange, MembershipChange, Role, StandbyPhase]
);
