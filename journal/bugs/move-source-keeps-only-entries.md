# Only a move's source had the entries that the standbys had skipped

**Found by** the simulator, in seed 101781 at `3b1e2685`. No write is lost.

**Symptom.** A zone was lost just after a promotion. The shard had no leader, also after a waiver, until that zone returned.

**Cause.** The shard had standbys, and the engines of the third voter and of the target accepted no writes. The leader and the source committed `EnterJoint`, so the standbys skipped it.
The leader and the standbys committed `LeaveJoint`, which ended the source's vote. After the loss of the leader's zone, one standby had the later entries, and only the source had `EnterJoint`.
The source keeps its rows for this case, but could not lead, and nothing read its log.

**Fix.** While it has no leader, a replaced voter of a shard with voting standbys [announces its log](../../crates/replication/src/replica/tail_handoff.rs), as an incomplete voter does.
The voters copy it, and then take the standby's entries.

**Why that is safe.** No quorum changes. The receiver's rule does not depend on the sender: it copies only a more up-to-date log that keeps its committed entries, raises its term first,
and acknowledges nothing. That equals a delayed append by the last leader of that log, whichever replica has stored it.

| Rejected | Why |
|---|---|
| Propose `LeaveJoint` only once the target has `EnterJoint` | A failed target would keep the configuration joint, which blocks [its repair](promotion-of-failed-target.md) |

**Limit.** The source sends no snapshot. If it has dropped the entries that the target lacks, because of its memory limit, the shard still waits for the zone.

**Test.** `serve_when_only_source_of_move_has_the_entries_before_the_standbys` fails without the fix.
