# Two members of a zone renewed each other's stale bound

**Found by** the simulator, in seed 102658 at `83bb3cb6`. No write was lost.

**Symptom.** The leader A and standby a lost their disks. Voter B, standby b and the third voter are a quorum, but elected no leader for 28 s after all faults had ended.

**Cause.** B and b had rebooted, and their rollback checks had found a log end of 107. Only A and a ever had the entries after 102.
A replica answers its own zone with its bound instead of its log. B reopened its check every 5 s, but b's answer arrived first, completed it, and restored the bound of 107.
B therefore never campaigned, and a standby discards its bound only at a vote request. The wait ended when a's empty answer happened to arrive before b's.

**Fix.** After a replica discards the answer of a node in its own zone, it asks that node 100 ms later than the others. That equals a lost query, so no rule of safety changes.
The test then showed a second cause. A standby discards a bound only while its source is live, but an empty standby exchanged no heartbeats with its voters. It now does while its log is below its bound.

| Option | Result |
|---|---|
| The standby discards a stale bound at each query | Tried. Its new bound comes from B's answer, which repeats the old one |
| Omit the asking replica's own answer from the bound that it is told | Not tried. It changes what an answer proves, and needs a new argument |
| Ask the other zones first | Chosen |

**Limit.** While a is down too, B needs b's answer, and the shard waits for a. `status` did not name it, because the source of B's bound was live. A replica whose source is in its own zone now names
every member that is down (`name_standby_whose_answer_would_replace_the_bound_of_a_wiped_disk`). By reading, the shard also waits while a's round trip exceeds b's by over 100 ms.

**Test.** `serve_when_two_members_of_a_zone_have_the_bound_of_wiped_disks` times out without the fix, and with its first half alone.
