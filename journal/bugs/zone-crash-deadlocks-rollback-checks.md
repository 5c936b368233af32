# A voter and the standby in its zone waited for each other after a crash

**Found by** an independent model-run test on six processes, as restarted survivors that did not continue a tail. All six shards had no leader for the 30 s observed.

**Symptom.** Zone C is catching up, so the standbys still vote. Zone B is lost, and both processes of zone A restart with their boot markers.

**Causes.** There were two, and the report had found the first by reading.

1. A continuation needed evidence that the restart had erased. It now [needs none](../tail-starts.md).
2. The rollback checks of voter A and standby a never ended. A boot marker counts only if the silent members form no quorum, and neither answered its own zone before its check was complete.
   For A, the silent ones were B, a and b. For a, they were A and B. [The marker's argument](../boot-marker.md#review) had assumed that live members answer.

**Wrong guess.** That the first fix was enough. The scenario test and 25 of 200 seeds of `zonemeta-simulator --catch-up` still failed.

**Fix,** from cluster version 8. A sends a a *provisional answer*, with the starts of a that it has seen. If that would make a intact, a sends a provisional answer back. A counts that one for its own boot marker, and for nothing else.
Once A is intact, it answers a as usual.

## Safety

A concludes that no copy of it has passed a rollback check. Suppose that one has, and take the first, at time t.

1. A's disk matches its marker, which A checks itself. So until t, the state and the starts in A's provisional answer cover all that any process of A did.
2. The standby applies the usual rule to that answer. So no copy of a passed a check before t, and a's disk has all that a sent until then.
3. The answers of A, a and C therefore cover every membership up to t, as final ones would. The copy's check needed C, which vouches that it has seen no such start. That contradicts the assumption.

The standby's answer has no starts, so it cannot vouch for A. It is bound to the process of A whose answer it used, by the nonce. Provisional answers are stored apart from final ones, and set no bound.

**Cost.** One more round of queries, about 100 ms.

**Tests.** `commit_on_tail_when_the_processes_of_the_leaders_zone_restart`, and for safety `keep_write_of_copies_of_a_voter_and_the_standby_in_its_zone`.
The second also passes if the standby answers without applying its rule, because the returned voter or a witness already reveals those copies. `keep_voter_unchecked_beside_a_standby_without_its_boot_marker` fails then, and so covers step 2.

**Review.** An independent model-run review found no unsafe execution. In one run on six processes, copies of directories of one zone ran without boot markers, while the absent zone returned.
The originals then returned with their markers while the third zone was down. The checked history had no lost write and no stale read. The run did not record whether a provisional answer was sent.
