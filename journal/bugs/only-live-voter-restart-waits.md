# A shard waited after its only live voter restarted

**Found by** a model-run review of the documented waits.

**Symptom.** Zone c is down, voter A fails, and B commits on the standbys. After any restart of B, the shard waited for A, however long ago that had failed.

**Cause.** B had not suspended its link to A. A suspension needed an arbiter in the third zone, because a node without that zone had no quorum
that a suspension could serve. Standbys ended that.

**Fix.** An arbiter in each of the link's two zones suffices too.

**Safety.** The proof holds for any arbiters, because a suspension names its own, and its confirmation and revocation quorums intersect. The survey is unchanged: B's
disk covers what it sent to A and C, and a standby's answer bounds the quorum {B, a, b}. That path already ran when C's node had failed without its zone.

**Cost.** While a zone is down, a link between the other two that is silent for 1 s is now suspended, and resumes after a round trip and a sync at either arbiter. If both
fail meanwhile, it waits for one, as with three zones. The two arbiters also answer for A in the check for a missed `admin recover`, as
[arbiters do elsewhere](former-voters.md). No format changes.

**Tests.** `serve_after_only_live_voter_restarts` fails without the fix. `keep_writes_after_only_live_voter_is_rolled_back` checks the other side.
