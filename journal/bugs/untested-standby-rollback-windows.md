# Two rollback windows without a test

A model's review by reading found both, and `3c9c2f8` closed them. An independent model-run audit of the history noticed that
neither had a test, and no seed had found them. Both tests are in `crates/node/tests/scenarios/standby_rollbacks.rs`. Each was run
on `a15339d` with its fix reverted.

| Window | Test | Without the fix |
|---|---|---|
| An incoming voter counts a vote that a standby has forgotten | `elect_no_incoming_voter_by_a_vote_that_a_standby_has_forgotten` | Two replicas win the same term |
| A leader commits on a follower and both standbys before its own sync | `keep_every_committed_entry_in_the_log_of_a_leader_that_loses_power` | After a power loss it answers surveys with entry 11, although it committed entry 12 |

The first needs a joint configuration that only the incoming voter knows as committed, so the leader must lose its commit index in a
power failure. The rolled-back standby's survey then asks the two old voters only, and the incoming voter's request to one of
them is still in transit. The first version of the test passed without the fix: the other leader's first append had bound that voter
before the delayed request arrived.

The second test checks the survey's premise, and shows no lost write. An attempt to script one failed. A quorum without the leader has the
other voter and two of the three members that share a vote, so two such quorums have two members in common, and one rollback leaves one.
The exception is a voter on its own standby's node, where one rollback takes both. Even then no client has an acknowledgement, because
raft-rs applies only entries that the leader has synced. A follower or a learner can have applied the entry, though, and would diverge.
