# A live voter that received no entries got no standbys

**Found by** a model-run test of the core, on nine real nodes.

**Symptom.** One zone's links dropped packets above 1,400 bytes, or 60% of all packets, for 40 s. Of 36 shards, 0 and 22 to 23 had standbys.
After the loss of one more node, 12 and 4 to 5 shards stayed unwritable. No data was lost.

**Cause.** Standbys were due after 15 s in which the voter's node was never live. Heartbeats are small, and so are the probes on each replaced
connection, so the node was live all or part of the time.

**Fix.** A voter's downtime also runs while its node reports that it is lossy and the voter is not current. The steps of the membership change and
the conditions for removing standbys are unchanged, and so is the downtime of a standby.

**Rejected.** Counting every voter that is behind would add standbys to, and stop the splits of, each shard with a slow follower.

**Cost.** Such a shard does not split. `single_voter_time_s` counts the lossy voter as down too, so a second, failed voter is rebuilt after 10 s.

**Result.** All 36 shards had standbys in four runs with the size limit and three with 60% loss. All were writable 1.1, 1.2, 7.7 and 7.8 s after the
kill with the size limit, and within 1.1 s with the loss. The two long delays were not investigated.

**Splits.** That test then found a split's child without standbys after 31 s. A down node's last heartbeat dates its failure for every leader, but a lossy
voter's downtime restarted in the child. The child's first leader now continues the parent's downtimes. With eight splits 11 s into the fault, 36 of 44 shards
had standbys 10 s later and three stayed unwritable after the kill; now all 44 have them, in two runs.

**A cut link.** Before the fix, that test once saw shards without a leader for 21 s when the link between the other two voters was cut as well. In 20 such cuts
after it, at 60% loss, no shard was unwritable. In 15 of them, a call through one of the link's two ends [failed after 5 s](lossy-voter-prevents-relay.md).

**A new leader** restarted a lossy voter's downtime. In a model-run review on nine loaded nodes, some shards had no standbys after 31 s, probably for that reason.
A voter that is lossy and behind from a leader's first tick now gets 2 s, like one that it has never heard. That also covers a split's child, so the copy of the parent's timers is gone.

**Idle shards.** Their voter is never behind. After 45 s at 55% loss in one zone, an independent model-run test found standbys for 13 and 17 of 96 shards, and one more failure stopped 30 and 19.
Liveness now measures each link's loss over 128 heartbeats, and a voter is down from 40 lost ones until fewer than 30. All 96 shards then had standbys, and were writable within 4.6 s of the failure.

The existing count of gaps could not serve: it is 10 of 64 at 20% loss and 15 at 40%, with a standard deviation of about 2. Heartbeats cannot gain a field beside 0.3.0, so
outbound loss is estimated from consecutive heartbeats that repeat an echo. Jitter repeats echoes too, so either direction also needs four gaps.

**Remaining.** At 25% loss in one zone, standbys were added and removed three times in 45 s, without a failed put.
`status` shows the zone's nodes as live, and their `/health` is 200. A shard that has had no large append has a current voter behind a link that drops only those, and no standbys.

**Tests.** `survive_second_failure_while_lossy_voter_receives_no_entries`, `continue_downtime_of_lossy_voter_in_child_of_split`, `continue_downtime_of_lossy_voter_under_new_leader` and
`add_standbys_to_idle_shard_while_a_voter_loses_many_heartbeats`.
