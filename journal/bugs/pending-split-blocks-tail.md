# An uncommitted split kept a returning voter from its tail

**Found by** an independent model-run test on three processes. The shard accepted no write for the 30 s observed.

**Symptom.** One voter is catching up. The other follower fails just before the leader proposes a split.

**Cause.** The split could not commit, and no tail is granted while the log has one, because the child would have one complete replica.

**Fix.** From cluster version 8, such a split is [prepared](../prepared-splits.md) on two complete voters first, and may then commit on a tail. At earlier versions, it is not proposed while a live voter is far behind.

**First attempt.** Only that refusal. It ended the outage, but a shard could not split during a catch-up of hours, and the test's own preparatory splits failed.

**Rejected.** A new entry that the complete follower must acknowledge first, and nothing else. It only shortens the window to one round trip.

**Tests.** `stay_writable_when_a_voter_fails_at_each_step_of_a_split_beside_an_incomplete_voter` and `commit_on_tails_when_a_zone_is_lost_gradually_at_each_step_of_a_split`.
