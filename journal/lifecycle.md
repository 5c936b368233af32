# Lifecycle rules

**Problem.** Expiry was a scan of four days by the application. Other stores ran rules months late, because one slow scanner served everything.
The targets: nothing early, also with wrong clocks; due records gone within 30 s of 100,000 and an hour of 40M; 2,500 expiries/s per node beside the peak load;
under 2% of a core and of the disk's reads while nothing is due. [docs/api/lifecycle.md](../docs/api/lifecycle.md) has the result. The rejected options were compared by argument, and were not built.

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

The lifecycle clock holds a step in either direction for an hour. Never following a step would be safer, but one long outage would then delay expiry for good.

Only buckets with rules use this clock for `modified_at`, and only their shards store it. Other writes pay one test of an option.

### A step during a failover

A new leader cannot tell a step from its predecessor's silence by the wall clocks. It first accepted five minutes of lag as downtime, so a step of 200 s during a failover expired records 200 s early.

| Option | Verdict |
|---|---|
| Treat every lag as a step | Safe, but each failover delays expiry by up to a minute for an hour, and the delays add up |
| Catch up gradually | Any rate expires something early within the hour |
| Each node watches its wall clock against its monotonic clock | Proves no more after a restart, and needs a history of offsets |
| **Add the monotonic time since the replica received the state** | Chosen. The entry was sealed before it arrived, so that is a lower bound on the elapsed time |

The time of the receipt counts, and not that of the apply: a follower applies a dead leader's last entry only after the election, which would lose the whole outage.

What remains is late, and unavoidable. If every voter has restarted, an outage of `d` and an outage of 0 with a step of `d` give the same inputs, so the first must wait as the second does.
A leader that has restarted alone could ask its peers, which was not built. Instead an idle shard with rules proposes every 10 s, not 60. The simulator's final check waits for the lag that the leaders report, which must not exceed the duration of the faults.

**My mistake.** A start creates its replicas at monotonic time 0, so the first version added the host's uptime, and dated records hours ahead. Neither my tests nor 300 seeds restarted a leader and then bounded
`modified_at` from above. A check on real processes found it within half an hour, and `count_no_uptime_as_downtime_` covers it.

Reading the code for this found two more early expiries, each with a test that failed:

- A second step of under five minutes did not restart the hour, so at 59:50 it was followed after 10 s. Now only the smallest difference of the hour is followed.
- After a long outage, with one voter down and another whose clock had stood still, the lagging shard clock confirmed the wrong one, and dated new records early. The time in the request ID is now a third witness.

The bound that is left is the assumption itself: a median that is wrong for an hour is believed, and so is one that moves in steps of up to 1 s.

## Measurements

Nine nodes on an otherwise idle machine of 32 cores ran `production.toml --tls` with 1M objects each, not 5M, for lack of disk space. The zone's packets were not dropped, because `nft` was missing.
The first two rows alternated, and the third ran later. Each has three runs, none with a violation or an early expiry. The host stalled in one run without a rule, which is in parentheses.

| Expiries per step | Rate per node, healthy | Rate per survivor, zone down | Worst write p99 from 100 s | Lowest success of a window |
|---|--:|--:|--:|--:|
| No rule | | | 20, 26 ms (failures) | 99.86, 99.36% (85.6%) |
| 64 | 1,480, 1,170, 1,120 | 580, 640, 630 | 22, 34, 34 ms | 99.09, 99.18, 99.17% |
| 192 | 2,900, 2,840, 2,540 | 2,080, 1,730, 1,410 | 27, 33, 54 ms | 97.85, 99.71, 92.41% |

I had expected the pacer to set the rate. Under load it was the pause after each bulk read, which is a multiple of the read's duration, waits included. Larger steps met the rate, but two of their three runs
lost far more requests when the zone returned. So a step has 192 expiries, and 64 while a voter is down or behind. That combination was not measured. Without a rule, p99 is already 110 to 440 ms while the zone is down.

The first 20 s reached only 680 to 790/s, because few rows were due and the scan was the limit. A node reaches 2,500/s only while an eighth of the scanned rows is due. In the steady state the due share
grows until the rates balance, which takes a lag of one pass. An index by due time would remove that limit.

## Deliberate bugs

The simulator's first failing seed, from 0. Without a bug, seeds 0 to 799 passed, with 3,337 checked expiries.

| Bug | Seed |
|---|--:|
| Written keys are ignored | 94 |
| Blocked keys are ignored | 94 |
| The snapshot does not wait for earlier proposals | 21 |
| Expiry by the leader's wall clock | 140 |
| A version ages from its own time | 6 |
| Writes do not lower the bound | 6 |
| A marker that hides versions is removed | 6 |
| Records are dated by the leader's clock, limited to the median | None of 300; only a unit test covers it |

The simulator never steps the median far, so steps of all clocks are also covered by unit tests and one scenario alone. No real process has run with a wrong clock.

## A wrong clock before the shard's clock has started

Seed 391 had a put that was dated 55 days early. **Wrong guess:** that the checker had confused it with an import. By reading, the shard's clock had not started, because the
bounds on the median disagreed, and the write fell back to the leader's own time. Its rule would have expired it 55 days early. Such a write now takes the later bound, which can only delay its expiry.
