# A link between two healthy nodes is suspended, and shards get no standbys (open)

**Found by** the simulator, with seeds 2219, 3055 and 8379 at `238b642` and `dc85a27`.

**Symptom.** Some seconds after other faults, a node finishes its decommission, and then a zone fails. Every shard serves, but some or all get no standbys.

**Cause.** Two nodes that share no shard stay peers for 10 s after the last need that each has seen. After lost heartbeats those periods differ, so one node ends its heartbeats first.
The other takes that for a failure and suspends the link. The standbys then need the link, and two of its three arbiters are gone: the decommissioned one, which
[no longer counts as having revoked](decommissioned-arbiter-confirms.md), and the one in the lost zone.

**Attempts.** Each started no suspension for a peer that is not needed, and made seeds 2219 and 3055 pass. None was kept, and none helped seed 8379, whose link was needed shortly before.

| A peer is not needed if | Result |
|---|---|
| It was heard 2 s after the last need | Seed 316 failed in the same way, with a suspension 2 s after its node's restart |
| Neither side has needed it for 0.5 s | The target of a move no longer suspended its link to a cut-off leader, which `name_arbiter_for_which_the_target_of_a_move_waits` requires. Seed 1180 met [another bug](single-attempts-keep-stale-map.md) |
| Also, its last heartbeat stated no need | All node scenarios passed. Seed 1002 failed: a client found no leader of a serving shard for 10 s. No time remained to find out why |

**Workaround.** `admin waive` of both arbiters lets the link resume. [Its risk](../docs/rollback.md#ending-a-wait) applies.

**Test.** `known_issue_suspend_no_link_to_unneeded_peer_whose_retention_expires_first` shows the needless suspension.
