# A node's reports never find a controller that has moved, and its shards are not repaired (open)

**Found by** the simulator, with seed 1180 under [an attempted fix](needless-suspension-blocks-standbys.md) that changed no client code.

**Symptom.** All three original nodes of the controller failed in turn, and two of them still answered. For 60 s, one healthy node sent its load reports only to those two.
The shards that it led kept serving, but their replicas on a failed node were not replaced.

**Cause.** A client refreshes its map when a member names no leader, if all other members are suspect or, from a call's third hop, any is (`routing/redirects.rs`).
A load report has one attempt of 1 s. Each hop took about 450 ms, so no call got the answer to its third, and the next report began anew.

**No fix was attempted.** The count of answers without a leader should belong to the route, not to the call.

**Workaround.** Stop the failed nodes, so that all members are suspect. This follows from the code, and was not run.

**Test.** `known_issue_refresh_map_when_each_single_attempt_ends_within_two_hops`.
