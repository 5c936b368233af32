# A lossy leader removes the standbys that could replace it

**Found by** the simulator, with seed 21818 at `1402eba`.

**Symptom.** During a zone's outage, a surviving node began to lose 60% of its packets. One of its shards had no leader for 8 s.

**Cause.** That node led the shard, and took a healthy standby for down. It removed both standbys to replace that one, just before it lost its own support. Every election and commit then needed
the lossy node. The seed replaces a standby after 0.2 s, where a server takes 5 s. At that loss, a link can be down for several seconds.

**Fix.** A lossy leader replaces no standby for being down. The delay is at least 1 s, in which a leader notices such a loss.

**Cost.** While all links of a leader lose packets, a standby that has really failed is not replaced.

**Test.** `keep_standby_that_only_a_lossy_leader_does_not_hear`.
