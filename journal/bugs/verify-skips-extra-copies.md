# `admin verify` skipped extra copies

**Found by** an independent model-run review of the code.

`admin recover` can start from an extra copy, but `admin verify` said `consistent` without looking at it. The copy computed its digest
like any replica. The leader named only the voters, so the client never asked for it.

The leader now names the extra copy too. A shard is therefore `incomplete` while its extra copy is down or still receives its snapshot.
The target of a move is left out: it is a voter once it has caught up, and the next run covers it.

**Test.** `quorum_recovery::verify_extra_copy_with_the_voters`.
