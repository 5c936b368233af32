# The simulator accepted a failover without a commit

**Found by** the simulator, with seed 41816 at `9bf18dd`.

**Symptom.** A zone failed as a survivor started, which is a [listed wait](../../docs/guarantees.md#when-a-shard-waits). The outage's first check passed and gave no waiver. The check after a later power loss rejected the same wait.

**Cause.** The check asked only that every shard have a serving leader after one second. A leader counts as serving for two round trips after its support has expired, and queues had raised those to over half a second.
It thus served on the support of the lost voter, and could commit nothing. The check could have missed a real outage in the same way.

**Fix** ([`outage.rs`](../../crates/simulator/src/outage.rs)). The earlier condition and its deadline remain. By that deadline, each shard must also commit an entry that no running replica had when the wait began.
Once the earlier condition holds, the leader of a shard without such an entry gets a verification. A shard without a commit gets a waiver only in a listed case.

**Cost.** An idle shard commits one entry early in the outage. The second failure's check of 5 s still asks only for a serving leader, and is followed by puts.

**Review.** An independent model-run review measured that the wait for commits postponed the survivors' power loss, typically from 5.0 to 5.1 s into the outage. That delay now counts from the earlier condition again
(`restart_survivors_without_a_delay_by_the_commit_probes`).

**Test.** `reject_service_without_a_commit`. With this check, seed 41816 passes at `9bf18dd` after one waiver.
