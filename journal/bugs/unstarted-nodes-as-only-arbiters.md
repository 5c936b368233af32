# Two silent nodes in a zone prevent a suspension

**Found by** an independent model-run test of consensus.

**Symptom.** Two more nodes per zone were registered but not started. A zone was lost, and a survivor restarted 20 s later. All 12 shards waited for the lost zone.

**Cause.** A link asked only the two nodes of each zone that follow the local ID. If both were down, it never found an arbiter, although one ran.

**Fix.** From its second round, 150 ms after the first, the search adds two candidates for each zone that has not answered: a live peer, and one of the zone's nodes in turn (`candidates.rs`). A shard that has a quorum has a live
peer in the third zone, so that is found at once. Asking every node would dial the whole lost zone, every second. A candidate that has answered is asked again, also by a [successor](restart-during-arbiter-change.md).

**Safety.** The proof holds for any arbiters, because a suspension names its own.

**Other places.** The recovery fence picks two nodes per zone in the same way, but asks all peers too, and waits only 400 ms for the others.

**Cost.** One more query per suspended link, silent zone and second.

**Test.** `suspend_link_while_first_candidates_of_third_zone_are_down`. The reproduction passed (one run).
