# An ignored verdict left a quota unenforced

**Found by** simulator seed 138 of an unreleased commit: after a recovery, a put was accepted 5 s after the bucket had reached its quota.

**Cause.** A node was paused for 20 s between the two reads of a quota check. Its verdict had the highest ID and a total of 60 instead of 80. One shard stored it. The other ignored it, because the recovery had changed the generation of its settings, and kept its share of the previous check. The two shares exceeded the distance to the limit. The check relied on the second shard to request another, but its need was 20 s old. An `update_bucket` during a check can do the same.

**Fix.** A shard that ignores a verdict with a higher ID than its own revokes its shares in their rows, so every leader requests a check. The seed passes on that commit with only this change.

**Wrong guess.** That a leader change had lost the check after a recovered shard's count. The trace showed shares from two checks long after the recovery. That request was indeed only in memory, so a finished count now revokes the shares too.

**Cost.** One more check after an update that overlaps one.

**Tests.** `request_a_check_after_ignoring_the_newest_verdict` and `request_a_check_after_a_new_count_and_a_leader_change`.
