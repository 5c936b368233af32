# A node with a growing tail rejected the writes of its own shards

**Found by** the model-run reproduction of [the tail's memory limit](tail-memory-limit.md), on a disk of 32 MiB/s.

**Symptom.** The incomplete node answered `retry_later` for write pressure on the shards that it led, for up to 2.6 s, although they had hardly any load.

**Cause.** A leader ignores the pressure of a follower that is being repaired, which has usually fallen behind. With the third voter down, that follower logs every write before it commits. The hot shard
therefore wrote as fast as the follower's log allowed, and its flushes got the rest. Its pressure reached 1, where it admits no write of its own.

**Fix.** The only live follower paces its leader also while it is being repaired.

**Cost.** During a second failure, a hot shard slows to the rate of the incomplete node's flushes.

**Test.** `slow_leader_by_repairing_follower_only_while_commits_need_it`.
