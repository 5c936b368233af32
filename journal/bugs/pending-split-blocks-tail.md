# An uncommitted split kept a returning voter from its tail

**Found by** an independent model-run test on three processes. The shard accepted no write for the 30 s observed.

**Symptom.** One voter is catching up. The other follower fails just before the leader proposes a split.

**Cause.** The split could not commit, and no tail is granted while the log has one, because the child would have one complete replica.

**Fix.** A leader proposes no split while a live voter is far behind, or has not answered it. [The argument](../tail-starts.md#safety) says why the split is neither retracted nor committed on the tail.

**Rejected.** A new entry that the complete follower must acknowledge first. It only shortens the window to one round trip.

**Cost.** A shard splits only after its own catch-up.

**Test.** `stay_writable_when_a_voter_fails_at_each_step_of_a_split_beside_an_incomplete_voter`.
