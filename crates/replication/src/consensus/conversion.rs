//! Converts between the protobuf types of raft-rs and the types that are stored and transmitted.

use bytes::Bytes;
use raft::prelude::{Entry, EntryType, HardState, Message, MessageType};

use crate::ReplicaId;
use crate::log_record::{StoredEntry, VoteState};
use crate::message::{Kind, RaftMessage};

/// The context by which raft-rs marks the vote request of a transfer.
const TRANSFER_CONTEXT: &[u8] = raft::CAMPAIGN_TRANSFER;

/// In the order of [`Kind`].
const MESSAGE_TYPES: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendResponse, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

pub(super) fn build_entry(index: u64, entry: StoredEntry) -> Entry {
    let entry_type =
        if entry.is_membership_change { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    Entry { entry_type, term: entry.term, index, data: entry.data, ..Entry::default() }
}

pub(super) fn build_entries(
    previous_index: u64,
    entries: impl IntoIterator<Item = StoredEntry>,
) -> Vec<Entry> {
    let indexed_entries = entries.into_iter().zip(previous_index.saturating_add(1)..);
    indexed_entries.map(|(entry, index)| build_entry(index, entry)).collect()
}

impl From<Entry> for StoredEntry {
    fn from(entry: Entry) -> StoredEntry {
        let is_membership_change = entry.entry_type != EntryType::EntryNormal;
        StoredEntry { term: entry.term, is_membership_change, data: entry.data }
    }
}

impl From<VoteState> for HardState {
    fn from(state: VoteState) -> HardState {
        HardState { term: state.term, vote: state.vote, commit: state.commit_index, ..HardState::default() }
    }
}

impl From<Message> for RaftMessage {
    fn from(message: Message) -> RaftMessage {
        let &(kind, _) = MESSAGE_TYPES
            .iter()
            .find(|(_, message_type)| *message_type == message.msg_type)
            .unwrap_or_else(|| panic!("{:?} must not be transmitted", message.msg_type));
        RaftMessage {
            kind,
            term: message.term,
            index: message.index,
            log_term: message.log_term,
            commit_index: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            is_transfer: message.context == TRANSFER_CONTEXT,
            entries: message.entries.into_iter().map(StoredEntry::from).collect(),
            ..RaftMessage::default()
        }
    }
}

pub(super) fn build_message(from: ReplicaId, to: ReplicaId, message: RaftMessage) -> Message {
    Message {
        msg_type: MESSAGE_TYPES[message.kind as usize].1,
        from: from.0,
        to: to.0,
        term: message.term,
        index: message.index,
        log_term: message.log_term,
        commit: message.commit_index,
        commit_term: message.commit_term,
        reject: message.reject_hint.is_some(),
        reject_hint: message.reject_hint.unwrap_or(0),
        context: Bytes::from_static(if message.is_transfer { TRANSFER_CONTEXT } else { &[] }),
        entries: build_entries(message.index, message.entries).into(),
        ..Message::default()
    }
}
