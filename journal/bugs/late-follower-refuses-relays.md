# A follower with a late link refused every relay

**Found by** an independent model-run review of [the fix of relays over a starved link](relay-over-starved-link.md).

**Symptom.** A proxy reached only one follower, whose TCP packets to the leader were dropped for 0.8 s of every 2.8 s. The leader's shards took no write for 5.9 to 12.3 s at a time (five runs),
against 1.8 s before that fix. With 25% loss on that link, it was up to 13.5 s.

**Cause.** The follower answered with no leader for 3.2 s after each late probe, so that the client would ask the other follower. This client could not. And if both followers had late links to
the leader but not to each other, both refused.

**Fix.** The follower passes the request to the other voter itself, as an `IndirectRequest`. That one relays it to the leader over whatever link it has. The same case then had at most 2.4 s without a write (three runs).

**Cost.** Such a request takes a second hop between nodes. Probes and `IndirectRequest` both need cluster version 6.

**What remains.** The follower does not know whether the other voter reaches the leader. If that link is cut too, the client is served only while the follower's own link is timely.

**Tests.** `relay_through_other_follower_while_link_to_leader_is_late` and `relay_over_late_link_if_other_follower_is_down_or_late_too`. They replace a test that required the refusal.
