# A zone's partition during a surge of immediate retries stops all service

The entry node has since been [replaced](../application-retries.md), and the tests named here now use application retries.

**Found by** an independent model-run review of [the fix for larger clusters](immediate-retries-collapse.md#larger-clusters). [Fixed](#starved-keys-lost-their-priority) for the default retry policy.

**Symptom.** `congestion-immediate.toml`, with zone 0 cut off from the other nodes, but not from the clients, 4 s into the surge of 15 s. On a busy machine:

| Client | Successes until the surge's end | All shards writable after |
|---|---|--:|
| Before that fix, one run | None for 2 s, then rising to 47% | 15.4 s |
| With it, two runs | At most 1% for 10 s | 21 s, and over 20 s |
| With it, one run with the partition 1 s earlier | 49% in the eleventh second | Not measured |

Nearly all failures are timeouts, and no answer was wrong. If the zone loses power instead, at least half of each second's operations succeed, and all shards are writable after 9 s.

**Presumed cause.** The isolated nodes answer, so they never become suspect, and stay entry nodes. A call leaves its entry node after three redirects, which puts the other connections into use. Clients sent 11 requests per operation.
The connections were not counted. The fix for larger clusters stays, because without it 18 or more nodes collapse with no fault at all.

**An attempt, not yet kept.** Three changes to the client:

1. In `routing/peers.rs`, a pong, a map, `NotLeader`, `WrongShard` or `Indeterminate` may still release the entry node, but no longer sets `is_network_idle`. An isolated node presumably reports no queue.
2. In `handle_redirect`, an entry node that names no leader, and has served no call since that request was sent, is replaced by the call's next member, if that is in another zone and not suspect.
3. `select_relaying_peer` ignores `MAX_ENTRY_HOP_COUNT`, so a call stays with the entry node after three redirects.

| Client | Worst second from 14 on | Second 23, of about 10,800 | Timed out |
|---|--:|--:|--:|
| Unchanged | 411 | 5,871 | 51% |
| Changes 1 and 2 | 1,003 | 7,165 | 50% |
| All three | 10,591 | 10,659 | 6.6% |

One run each, on four reserved cores. Change 3 was not measured alone, and no regression test was run. With it, a call may loop at an entry node that redirects one shard while it serves others.

**Attempts to bound that loop, not kept.** Each has changes 1 and 2, and only a shard's reply counts as service.

| A call leaves the entry node after | Runs | Timed out | Second 23 |
|---|--:|---|---|
| Three redirects of a node that remains the entry node | 1 | 41% | 10,671 |
| The same, counting only relayed copies | 1 | 7.8% | 10,595 |
| The same, also counting `Indeterminate` | 4 | Not recorded | At least 9,720 |
| The same, and `WrongShard` replaces no entry node | 6 | 18 to 57% | 4,821 in one run; at least 10,500 in five |

The third variant fails `limit_the_connections_in_use_while_the_entry_node_refuses_relays`. The last passes the client's and the simulator's tests and 2,000 seeds.
Presumably an isolated entry node without a replica answers `WrongShard`, and is then replaced too late.

**Replacing it only if that answer also reports no queue, not kept.** Several runs shared 16 or 20 cores of a busy machine. A run passes with 9,720 successes in second 23.

| Client | Runs | Passed | Second 23 of the others |
|---|--:|--:|---|
| Unchanged | 7 | 1 | 6,686 to 7,157 |
| The last variant above | 6 | 6 | |
| The same, and such a `WrongShard` replaces the entry node in `handle_redirect` | 6 | 4 | 5,947 and 8,267 |
| The same, also in `handle_relay_refusal` | 18 | 15 | 6,483. Two runs wrote no report within 200 s, for an unknown reason |

Every variant helps on average, but each has had a run that is worse than the unchanged client's, so `WrongShard` is not the whole cause.

## With client windows

`test_partition_during_surge_leaves_every_shard_writable_within_ten_seconds` replaced the expected failure. At `44a20555` it failed once with proxies, at 10.65 s, while the machine's load average was two to three times its cores.
Without the probes that a client's full window had not sent, the longest outage was 4.2 s. A shard gets one probe per second, and a client sends about a quarter of its calls then.

To look for a regression, 12 runs of that build and 12 of `f71aeb85` ran eight at a time, which overloaded the machine further.

| Build | Every shard writable after, in seconds | Runs with an outage from second 4, before the surge, to the end |
|---|---|--:|
| `f71aeb85` | 2.8, 3.5, 4.3, 4.4, 6.1, 6.4, 8.4, 9.2 | 4 |
| `44a20555` | 3.4, 4.3, 5.2, 5.3, 7.4, 7.7, 8.2, 8.6 | 4 |

They show no difference, and little margin. We attribute the last column to the machine, but did not confirm that.

## Starved keys lost their priority

The test failed a second full run, at 10.92 s. On three cores beside builds, with `--proxies 3`, release 0.4.0 took 4.4 and 12.8 s.

**Wrong guess.** We expected the probing clients' windows to be too small. In a trace of the 12.8 s run they passed 12 to 16 calls per second for 48 shards, so a fair order needs under 4 s.

**Cause.** The order was not fair. `RejectionHistory` forgot a key after three admitted calls without a success, and an application's immediate retries can spend those on one brief overload of a proxy.
Admitted calls that timed out also counted as a gap between rejections. Either way, the key needed 2 s to count as starved again, and then joined the end of the queue, while no other call was admitted.
The window also fell by half in single rounds, because a long delay regained its extra weight whenever the starved calls were fewer than four times the window.

**Fix.** A key stays starved until a call succeeds. From the second admission on, each one halves its age, so an unavailable shard cannot keep the front of the queue. Long delays have no extra weight while starved calls wait.

| Client | Every shard writable after, in seconds | Longest outage of each run, which may start before the partition |
|---|---|---|
| 0.4.0 | 4.4, 12.8 | 9.3, 13.0 |
| Keys stay starved | 2.1, 4.5, 5.6, 8.5 | 6.5, 9.1, 9.3, 10.4 |
| And no extra weight: chosen | 2.3, 2.9, 3.2, 5.0, 6.9 | 7.5, 7.5, 8.2, 9.1, 9.2 |
| And full priority from six starved calls, whatever the window | 3.3, 4.2, 4.5, 4.7 | 6.7, 6.9, 7.5, 8.3 |

All ran on those three cores, and not alternately with 0.4.0. The last variant was not kept: six clients of 600 nodes then lose a quarter of their throughput in `keep_throughput_under_overload_and_recover_after_it`.
Most of the longest outages now include the surge's first three to four seconds, in which every window overshoots and then pauses.

**Tests.** The three in `crates/client/src/flow/starvation.rs`. `test_partition_during_surge_leaves_every_shard_writable_within_ten_seconds` is unchanged.
