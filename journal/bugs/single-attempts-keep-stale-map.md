# A node's reports never find a controller that has moved, and its shards are not repaired

**Found by** the simulator, with seed 1180 under [an attempted fix](needless-suspension-blocks-standbys.md) that changed no client code.

**Symptom.** All three original nodes of the controller failed in turn, and two of them still answered. For 60 s, one healthy node sent its load reports only to those two.
The shards that it led kept serving, but their replicas on a failed node were not replaced.

**Cause.** A client refreshed its map when a member named no leader, if all other members were suspect or, from a call's third hop, any was (`routing/redirects.rs`).
A load report has one attempt of 1 s. Each hop took about 450 ms, so no call got the answer to its third, and the next report began anew.

**Fix.** The route records its first answer without a leader since its latest success. From 1 s later, each such answer refreshes the map, whoever is suspect.

**Wrong guesses.** The first fix counted those answers, and still required a suspect member. In another simulated run, all three former voters were cut off from their peers but answered the
client, which kept its map for 10 s. A refresh from the third answer added requests to an ordinary election, which two tests of the client's traffic forbid.

**Cost.** A client refreshes its map while a shard that it uses has no leader, at intervals that double from 0.1 to 1.6 s in a small cluster.

**Tests.** `refresh_map_when_each_single_attempt_ends_within_two_hops` and `refresh_map_when_every_member_answers_without_leader`.
