//! Races between tails, snapshots and rollback checks that need an exact order of inputs at one replica.

use std::sync::Arc;
use std::time::Duration;

use zonemeta_liveness::{Incarnation, PeerView};
use zonemeta_protocol::{ClusterId, ClusterMap, DiskFullness, DiskId, NodeId, ShardDescriptor, ShardId};
use zonemeta_storage::TableChunk;
use zonemeta_storage::memory::MemoryEngine;

use super::Replica;
use super::data_state::DataState;
use crate::log_record::{EntryId, StoredEntry};
use crate::membership::{MembershipChange, Role};
use crate::message::{Body, Kind, RaftMessage};
use crate::replica_rows::INITIAL_ENTRY;
use crate::rollback::{LocalVoter, RollbackMessage};
use crate::snapshot::{SnapshotChunk, SnapshotOffer};
use crate::{LogReplay, ReplicaContext, ShardMessage, create_initial_replicas};

/// Returns one of three voters. Its log has uncommitted entries of `terms`.
fn start_voter(node_id: u16, terms: &[u64]) -> (Replica, ReplicaContext) {
    let nodes = [1, 2, 3].map(NodeId).into();
    let shard = ShardDescriptor { id: ShardId(1), generation: 1, nodes, ..ShardDescriptor::default() };
    let (engine, node_id) = (Arc::new(MemoryEngine::default()), NodeId(node_id));
    let get_disk_id = |node_id: NodeId| DiskId(node_id.0.into());
    create_initial_replicas(&*engine, node_id, [&shard].into_iter(), get_disk_id).unwrap();
    let mut replayed = LogReplay::default().into_replicas(&*engine).unwrap().remove(0);
    replayed.log.append_entries(INITIAL_ENTRY.index + 1, build_entries(terms));
    replayed.vote_state.term = 5;
    let controller = ShardDescriptor::default();
    let map = ClusterMap {
        cluster_id: ClusterId(1),
        version: 1,
        nodes: vec![],
        controller,
        shards: vec![shard],
        ..ClusterMap::default()
    };
    let (settings, view) = Default::default();
    let mut context =
        ReplicaContext::new(node_id, get_disk_id(node_id), settings, engine, view, map.into(), 0);
    (Replica::new(&mut context, replayed), context)
}

fn mark_first_node_live(context: &mut ReplicaContext) {
    let incarnation = Some(Incarnation { disk_id: DiskId(1), number: 1, nonce: 0 });
    let source = PeerView { node_id: NodeId(1), is_live: true, incarnation, ..PeerView::default() };
    Arc::make_mut(&mut context.view).peers = vec![source].into();
}

fn build_entries(terms: &[u64]) -> Vec<StoredEntry> {
    terms
        .iter()
        .map(|&term| StoredEntry { term, is_membership_change: false, data: Default::default() })
        .collect()
}

/// Returns node 1's offer of its state at `index`. Node 1 knows nothing about the third voter.
fn build_offer(receiver: &Replica, index: u64) -> SnapshotOffer {
    let mut offer = start_voter(1, &[]).0.build_snapshot_offer(receiver.get_replica_id(), index, 0);
    offer.applied.entry = EntryId { index, term: 2 };
    offer.log_base = offer.applied.entry;
    offer
}

fn start_tail_at(index: u64) -> (Replica, ReplicaContext) {
    let (mut replica, mut context) = start_voter(2, &[]);
    let grant = build_offer(&replica, index);
    let (leader, term) = (grant.header.replica_id, grant.term);
    replica.handle_tail_message(&mut context, leader, super::tail::TailMessage::Grant(grant.into())).unwrap();
    replica.start_tail(&mut context, leader, term);
    assert_eq!(replica.raft.get_log_base().index, index);
    (replica, context)
}

/// Returns whether `replica` has accepted `offer`.
fn send_offer(replica: &mut Replica, context: &mut ReplicaContext, offer: SnapshotOffer) -> bool {
    replica.handle_snapshot_offer(context, offer.header.replica_id, offer).unwrap();
    replica.snapshot_receiver.is_some()
}

#[test]
fn erase_no_rows_for_a_full_copy_while_another_voter_may_have_only_a_tail() {
    for is_third_complete in [false, true] {
        let (mut replica, mut context) = start_voter(2, &[]);
        Arc::make_mut(&mut context.view).disk.fullness = DiskFullness::Full;
        mark_first_node_live(&mut context);
        let mut offer = build_offer(&replica, 10);
        offer.are_others_complete |= is_third_complete;
        let leader = offer.header.replica_id;
        assert!(send_offer(&mut replica, &mut context, offer));
        let session_id = replica.snapshot_receiver.as_ref().unwrap().session_id;
        for number in 0..2 {
            let table =
                TableChunk { start: vec![], end: vec![], is_replacement: true, blocks: Default::default() };
            let chunk =
                SnapshotChunk { snapshot_id: 10, session_id, number, table, remaining_bytes: Some(1) };
            replica.handle_snapshot_chunk(&mut context, leader, chunk).unwrap();
        }
        assert_eq!(replica.find_row_state().is_none(), is_third_complete);
    }
}

#[test]
fn commit_no_replaced_entry_when_an_installation_finishes() {
    let (mut replica, mut context) = start_tail_at(10);
    let start = replica.raft.get_log_base();
    assert!(replica.raft.copy_entries(start, &build_entries(&[3]), 0));
    replica.advance(&mut context).unwrap();
    let offer = build_offer(&replica, 10);
    assert!(send_offer(&mut replica, &mut context, offer));
    replica.begin_installation();
    // A later leader replaces and commits the entry, in the round in which the installation finishes.
    assert!(replica.raft.copy_entries(start, &build_entries(&[4]), 11));
    replica.finish_installation(&mut context);
    assert!(replica.data.is_complete());
    assert_ne!(replica.raft.find_entry_term(replica.raft.get_commit_index()), Some(3));
}

#[test]
fn accept_the_tail_during_an_installation() {
    let (mut replica, mut context) = start_tail_at(10);
    let offer = build_offer(&replica, 10);
    let term = offer.term;
    assert!(send_offer(&mut replica, &mut context, offer));
    assert_eq!(replica.data.get_state(), DataState::AcceptingTail { term });
    replica.begin_installation();
    for (term, is_accepted) in [(term, true), (term + 1, false)] {
        let append = RaftMessage { kind: Kind::Append, term, ..RaftMessage::default() };
        assert_eq!(replica.accepts_entries(&context, &append), is_accepted, "term {term}");
    }
}

#[test]
fn start_no_tail_whose_flush_ends_after_an_installation() {
    let (mut replica, mut context) = start_voter(2, &[]);
    let (grant, offer) = (build_offer(&replica, 10), build_offer(&replica, 12));
    let (leader, term) = (grant.header.replica_id, grant.term);
    replica.handle_tail_message(&mut context, leader, super::tail::TailMessage::Grant(grant.into())).unwrap();
    assert!(send_offer(&mut replica, &mut context, offer));
    replica.begin_installation();
    replica.finish_installation(&mut context);
    replica.start_tail(&mut context, leader, term);
    replica.advance(&mut context).unwrap();
    assert_eq!((replica.data.get_state(), replica.get_applied_index()), (DataState::Complete, 12));
}

#[test]
fn ignore_a_delayed_tail_that_conflicts_with_committed_entries() {
    let ((sender, mut sender_context), (mut replica, mut context)) =
        (start_voter(1, &[3, 3]), start_voter(2, &[2]));
    sender.handle_tail_request(
        &mut sender_context,
        replica.get_replica_id(),
        INITIAL_ENTRY,
        INITIAL_ENTRY.index,
    );
    let Body::Tail(message) = sender_context.messages.pop().unwrap().1.body else {
        panic!("expected a tail")
    };
    assert!(replica.raft.commit_known_entry(EntryId { index: 2, term: 2 }));
    replica.handle_tail_message(&mut context, sender.get_replica_id(), *message).unwrap();
    assert_eq!((replica.raft.get_log_end(), replica.raft.get_term()), ((2, 2), 5));
}

#[test]
fn refuse_a_snapshot_older_than_the_last_checkpoint() {
    let (mut replica, mut context) = start_voter(2, &[2; 9]);
    assert!(replica.raft.commit_known_entry(EntryId { index: 10, term: 2 }));
    replica.advance(&mut context).unwrap();
    // It erases its rows. Its memory retains the entries from 2 on, but its checkpoints only those after 10.
    replica.discard_rows();
    for (index, is_accepted) in [(9, false), (10, true)] {
        let offer = build_offer(&replica, index);
        assert_eq!(send_offer(&mut replica, &mut context, offer), is_accepted, "index {index}");
    }
}

#[test]
fn check_again_when_a_leader_has_replaced_the_entry_that_set_the_bound() {
    let (mut replica, mut context) = start_voter(2, &[2]);
    mark_first_node_live(&mut context);
    let mut deliver_answer = |context: &mut ReplicaContext, node_id, terms: &[u64]| {
        let (voter, voter_context) = start_voter(node_id, terms);
        let state = voter.build_voter_state(&voter_context);
        let body =
            Body::Rollback(RollbackMessage::Answer { nonce: 0, state, delegated_states: vec![] }.into());
        let (from, (shard_id, to)) = (voter.get_replica_id(), replica.get_key());
        replica.discard_stale_bound(context);
        Replica::handle_rollback_check_message(
            context,
            Some(&replica),
            ShardMessage { shard_id, from, to, body },
        );
        replica.advance_rollback_check(context);
        replica.is_current(context)
    };
    assert!(!deliver_answer(&mut context, 1, &[3]));
    assert!(!deliver_answer(&mut context, 3, &[2]));
    context.now.monotonic = context.now.monotonic + Duration::from_secs(5);
    assert!(deliver_answer(&mut context, 1, &[2]));
}

#[test]
fn restore_the_bound_when_its_source_fails_before_it_answers_again() {
    let (mut replica, mut context) = start_voter(2, &[2]);
    mark_first_node_live(&mut context);
    let (shard_id, to) = replica.get_key();
    for (node_id, terms) in [(1, [3]), (3, [2])] {
        let (voter, voter_context) = start_voter(node_id, &terms);
        let (from, state) = (voter.get_replica_id(), voter.build_voter_state(&voter_context));
        let body =
            Body::Rollback(RollbackMessage::Answer { nonce: 0, state, delegated_states: vec![] }.into());
        Replica::handle_rollback_check_message(
            &mut context,
            Some(&replica),
            ShardMessage { shard_id, from, to, body },
        );
        replica.advance_rollback_check(&mut context);
    }
    context.now.monotonic = context.now.monotonic + Duration::from_secs(5);
    replica.discard_stale_bound(&mut context);
    replica.advance_rollback_check(&mut context);
    assert!(!replica.is_checked(&context));
    Arc::make_mut(&mut context.view).peers = Vec::new().into();
    replica.advance_rollback_check(&mut context);
    assert_eq!(context.rollback.find_bound(replica.get_key()).map(|bound| bound.log_end), Some((3, 2)));
}

#[test]
fn follow_a_transfer_order_only_with_a_log_that_has_reached_the_bound() {
    for (terms, expected_term) in [(&[5][..], 5), (&[5, 5], 6)] {
        let (mut replica, mut context) = start_voter(2, terms);
        let (shard_id, to) = replica.get_key();
        for (node_id, terms) in [(1, &[5, 5][..]), (3, &[5])] {
            let (voter, voter_context) = start_voter(node_id, terms);
            let (from, state) = (voter.get_replica_id(), voter.build_voter_state(&voter_context));
            let body =
                Body::Rollback(RollbackMessage::Answer { nonce: 0, state, delegated_states: vec![] }.into());
            Replica::handle_rollback_check_message(
                &mut context,
                Some(&replica),
                ShardMessage { shard_id, from, to, body },
            );
            replica.advance_rollback_check(&mut context);
        }
        let from = start_voter(1, &[]).0.get_replica_id();
        let body = Body::Raft(RaftMessage { kind: Kind::TimeoutNow, term: 5, ..RaftMessage::default() });
        replica.handle_message(&mut context, ShardMessage { shard_id, from, to, body }).unwrap();
        assert_eq!(replica.raft.get_term(), expected_term, "terms={terms:?}");
    }
}

/// Node 4 has replaced node 1, which does not know it. The disk of node 3 is from before that move.
#[test]
fn await_the_new_voter_in_the_answer_of_a_replica_whose_tail_start_is_unflushed() {
    let [(mut replica, mut context), (mut removed, removed_context)] =
        [3, 1].map(|node_id| start_voter(node_id, &[2; 4]));
    for voter in [&mut replica, &mut removed] {
        assert!(voter.raft.commit_known_entry(EntryId { index: 5, term: 2 }));
    }
    let (mut lagging, mut lagging_context) = start_voter(2, &[]);
    let mut grant = build_offer(&lagging, 10);
    let membership = &mut grant.header.membership;
    let learner = membership.add_member(NodeId(4), DiskId(4), Role::Learner);
    membership.apply_change(MembershipChange::EnterJoint { learner, voter: removed.get_replica_id() });
    membership.apply_change(MembershipChange::LeaveJoint);
    grant.header.replica_id = learner;
    let message = super::tail::TailMessage::Grant(grant.into());
    lagging.handle_tail_message(&mut lagging_context, learner, message).unwrap();
    assert!(!lagging.is_header_applied());

    let (shard_id, to) = replica.get_key();
    for (voter, voter_context) in [(lagging, lagging_context), (removed, removed_context)] {
        let (from, state) = (voter.get_replica_id(), voter.build_voter_state(&voter_context));
        let body =
            Body::Rollback(RollbackMessage::Answer { nonce: 0, state, delegated_states: vec![] }.into());
        let message = ShardMessage { shard_id, from, to, body };
        Replica::handle_rollback_check_message(&mut context, Some(&replica), message);
        replica.advance_rollback_check(&mut context);
    }
    assert!(!replica.is_current(&context));
    assert!(replica.iter_queried_nodes(&context).any(|node_id| node_id == NodeId(4)));
}
