# A node's reports never find a controller that has moved, and its shards are not repaired

**Found by** the simulator, with seed 1180 under [an attempted fix](needless-suspension-blocks-standbys.md) that changed no client code.

**Symptom.** All three original nodes of the controller failed in turn, and two of them still answered. For 60 s, one healthy node sent its load reports only to those two.
The shards that it led kept serving, but their replicas on a failed node were not replaced.

**Cause.** A client refreshed its map when a member named no leader, if all other members were suspect or, from a call's third hop, any was (`routing/redirects.rs`).
A load report has one attempt of 1 s. Each hop took about 450 ms, so no call got the answer to its third, and the next report began anew.

**Fix.** The route counts the answers without a leader since its latest success. The third has the effect of a call's third hop.

**Cost.** Concurrent calls to a shard without a leader refresh the map, and ping its suspect member, one or two hops earlier. Both are rate-limited as before.

**Test.** `refresh_map_when_each_single_attempt_ends_within_two_hops`. The seed was not rerun, because its code was never committed.
