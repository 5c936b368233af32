# A damaged block in the only current copy

**Found by** the simulator, in seeds 18352, 47023, 78845 and 88859 of `a15339d`.

**Symptom.** All nodes were back, yet a key range stayed unreadable, and the leader restarted its snapshots every 300 ms for good.

**Cause.** The leader had committed on standbys, and had since dropped the entries that the other voters lacked. Row repair needs a peer
at the leader's applied entry, and the snapshot that would bring a peer there reads the damaged block. Nothing was lost: the voter that
failed last has the rows up to the standbys' base, and they have every later entry. But a standby passed its entries on only
without a leader, and the leader's request to share a tail went only to followers.

**Fix.** With each row request, a leader asks its live followers and standbys to announce their entries. A complete replica copies
the committed ones, applies them, and answers the row request. The request used to follow an aborted snapshot, which depends on a free
permit and on the repair rate, and came too seldom for a follower to keep up with writes.

**Safety.** No quorum or vote changes. The follower copies only entries that the sender knows as committed in the follower's term, so they
are in its leader's log, and it acknowledges nothing. A standby raises its commit index only to an entry that it holds with the same term.

**The first fix was incomplete.** A later seed had the entries in three pieces: a complete voter's log, the other voter's tail, and the standbys. Those had released
the tail's last entry, which its holder had acknowledged but did not know as committed, so nobody passed it on. A voter with a tail now learns that from a standby:
a log that contains a committed entry has only committed entries before it. The test is `repair_only_current_copy_through_tail_whose_last_entry_is_not_known_as_committed`.

**Also changed.** Each announcement started a sequence of requests that duplicate answers kept alive, so repeated announcements would have
multiplied the traffic of a long handoff. A sequence now continues only while the commit index rises. A follower under write pressure
drops these entries as it drops appends.

| Other place | Result |
|---|---|
| Only the voter that failed last returns | Repaired; in the test |
| The leader and the standbys restart first | Repaired; in the test |
| Writes continue | Repaired; in the second test |
| The voter that failed last never returns | The rows that changed between the two failures exist nowhere else. That is two lost copies. By reading, a delta that does not cross the block still completes the first voter, which then repairs it |

**Cost.** One small message per member and row request. No format changes: a standby of 0.2.0 ignores the request.

**Tests.** `repair_only_current_copy_from_returned_voter_and_standbys` and `repair_only_current_copy_under_steady_writes`. Both time out on `a15339d`.

**The seeds.** Any change makes them pass by accident. The fix was therefore also applied to `a15339d` behind a switch that the simulator set only once the
shard was stuck. With the switch off, all four seeds failed as before. With it, all passed.
