# A zone's partition during a surge of immediate retries stops all service

**Found by** an independent model-run review of [the fix for larger clusters](immediate-retries-collapse.md#larger-clusters). **Open.**

**Symptom.** `congestion-immediate.toml`, with zone 0 cut off from the other nodes, but not from the clients, 4 s into the surge of 15 s. On a busy machine:

| Client | Successes until the surge's end | All shards writable after |
|---|---|--:|
| Before that fix, one run | None for 2 s, then rising to 47% | 15.4 s |
| With it, two runs | At most 1% for 10 s | 21 s, and over 20 s |
| With it, one run with the partition 1 s earlier | 49% in the eleventh second | Not measured |

Nearly all failures are timeouts, and no answer was wrong. If the zone loses power instead, at least half of each second's operations succeed, and all shards are writable after 9 s.

**Presumed cause.** The isolated nodes answer, so they never become suspect, and stay entry nodes. A call leaves its entry node after three redirects, which puts the other connections into use. Clients sent 11 requests per operation.
The connections were not counted, and no fix was tried. The fix for larger clusters stays, because without it 18 or more nodes collapse with no fault at all.

**Test.** `test_partition_during_surge_ends_within_ten_seconds` is the expected failure.
