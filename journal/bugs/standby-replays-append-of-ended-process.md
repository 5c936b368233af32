# A standby followed a leader whose process had ended

**Found by** simulator seed 1076. It has not been shown on real processes. Release 0.4.0 has the same code.

**Symptom.** A shard had no leader for over 60 s after its leader's zone was wiped, although a quorum ran. `status` named no node, and `admin recover` rightly saw a quorum.

**Cause.** A standby keeps the append that has created it for 4 s, and handles it once its rollback check is complete, or at the next message without a reply. Frames of an ended process are dropped, but that copy was not.
The standby therefore bound itself to the former leader under the support that it granted to the node's *new* process. It refused every vote until that leader would release it, and the empty disk had no replica that could.

**Options.**

| Option | Result |
|---|---|
| A node releases any binding to a replica that it lacks | Not chosen. The release would no longer come from the process that may hold the lease |
| Bind only if the leader's disk is the member's | It covers a wiped disk, but not a restored one without the replica |
| **Keep the sender's incarnation with the append** | Chosen ([`standby/mod.rs`](../../crates/replication/src/standby/mod.rs)). The copy obeys the same rule as a frame |

**Test.** `discard_first_append_of_a_leader_that_has_restarted`, which fails without the fix.
