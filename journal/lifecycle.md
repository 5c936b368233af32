# Lifecycle rules

**Problem.** Expiry was a scan of four days by the application. Other stores ran rules months late, because one slow scanner served everything.
The targets: nothing early, also with wrong clocks; due records gone within 30 s of 100,000 and an hour of 40M; 2,500 expiries/s per node beside the peak load;
under 2% of a core and of the disk's reads while nothing is due. [docs/lifecycle.md](../docs/lifecycle.md) has the result. The rejected options were compared by argument, and were not built.

## Finding what is due

| Option | Verdict |
|---|---|
| An index by due time | Exact, but a row more per write, a backfill for each new rule, and rows that are not ordered by key, so a split would have to move them |
| A compaction filter | No garbage, no change, and replicas that differ |
| A continuous scan | Costs the same when nothing is due |
| **A scan that starts at a stored lower bound** | Chosen. A pass computes the earliest due time, and a write lowers it in its own entry. That needs a row only when the bound changes |

The first plan set the bound to the pass's start plus the shortest age, which needs no hook in writes. But imports and promoted versions are due earlier than that, and a rule of 1 s would scan an idle bucket forever.

The price is the steady state: if something is always due, passes never stop, and the lag is one pass. The scan rate of a node is therefore fixed at what 2% of a core allows.
A rate per shard, as in the sweep of outcomes, would grow with the number of shards that a node leads. Shards share the rate by waiting until their own last step is paid for; a token bucket that they poll at each tick would always serve the same shard first.

Progress was to be a row of the shard's own family, which a split leaves with the parent. It is in the bucket family instead, so that a split can copy it.

## Deleting

| Option | Verdict |
|---|---|
| Conditional deletes through the node's client | A second read of each row, an outcome row each, and one commit per version of a key. No condition says "still noncurrent since then" |
| **Evaluate the scanned rows directly, unless their key was written** | Chosen |

A step starts to record written keys, waits until the earlier proposals are applied, and only then takes its snapshot. A key that is neither recorded nor blocked by a lookup is thus as the snapshot shows it.
One set of keys would never expire the versions of a hot key, which has the most. So puts and deletes invalidate only the latest version, and a part only its upload.

A shard learns `version_base` only from signed writes, so the controller adds it to settings with rules. An expiry has a UUID that no request can have, and stores no outcome.

## The clock

| Clock | Why not |
|---|---|
| The leader's, limited to the median | With one voter down, the limits are the two known clocks, so a leader that is behind dates records in the past |
| The commit clock | Follows a forward step at once, which would empty a bucket. Its stamp is replicated only with a feed |
| The shard time with its offset | Holds a step for the outcome retention, but loses up to 60 s at each failover of an idle shard for that long, and follows a backward step at once |

The lifecycle clock holds a step in either direction for an hour. A new leader cannot tell a step from its predecessor's silence, so it accepts five minutes of that, which is the skew that request IDs tolerate.
A step that a leader has seen is replicated at once, so a failover does not turn it into downtime. Never following a step would be safer, but one long outage would then delay expiry for good.

Only buckets with rules use this clock for `modified_at`, and only their shards store it. Other writes pay one test of an option.
