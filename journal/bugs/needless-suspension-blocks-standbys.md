# A link between two healthy nodes was suspended, and shards got no standbys

**Found by** the simulator, with seeds 2219, 3055 and 8379 at `238b642` and `dc85a27`.

**Symptom.** Some seconds after other faults, a node finishes its decommission, and then a zone fails. Every shard serves, but some or all get no standbys.

**Cause.** Two nodes that share no shard stay peers for 10 s after the last need that each has seen. After lost heartbeats those periods differ, so one node ends its heartbeats first.
The other takes that for a failure and suspends the link. The standbys then need the link, and two of its three arbiters are gone: the decommissioned one, which
[no longer counts as having revoked](decommissioned-arbiter-confirms.md), and the one in the lost zone.

**Fix.** A decommission now [waits until its node is no arbiter](decommission-removes-needed-arbiter.md). And a node starts no suspension for the silence of a peer that neither side has needed for 0.5 s,
unless its last heartbeat stated a need. It starts one as soon as a replica needs that peer. No format changes.

**Safety.** A suspension only ever replaces an answer, so a missing one can cause a wait, but no lost write. The two nodes share no shard.

**Attempts.** The third row is the rule that was kept. Each made seeds 2219 and 3055 pass, and none alone helped seed 8379, whose link was needed shortly before.

| A peer is not needed if | Result |
|---|---|
| It was heard 2 s after the last need | Seed 316 failed in the same way, with a suspension 2 s after its node's restart |
| Neither side has needed it for 0.5 s | The target of a move no longer suspended its link to a cut-off leader, which `name_arbiter_for_which_the_target_of_a_move_waits` requires. Seed 1180 met [another bug](single-attempts-keep-stale-map.md) |
| Also, its last heartbeat stated no need | All node scenarios passed. Seed 1002 failed: a client found no leader of a serving shard for 10 s. No time remained to find out why |

**Tests.** `suspend_no_link_to_unneeded_peer_whose_retention_expires_first` was an expected failure. `suspend_link_to_silent_peer_only_while_it_is_needed` fails without the fix too.
