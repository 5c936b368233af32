# Through proxies, a congested network served almost nothing

The entry node has since been [replaced](../application-retries.md), and the tests named here now use application retries.

**Found by** a model-run developer, who checked [a change to the window](keys-starve-through-proxy.md) against the commit before it.

**Symptom.** `congestion.toml --proxies 3` puts 540 clients, the proxies and nine nodes behind one packet queue. Of 8,100 operations/s, 3 to 7 succeeded, and nearly all
others got `retry_later`. Direct clients get 2,770.

**Cause.** A proxy's window aimed at the same delay as those of its 180 callers, so it got the share of one. It rejected requests that had already crossed the network,
and the callers took those rejections for answers. Requests and rejections alone kept the queue at its target. The proxies' windows were not measured; the fix's effect is the evidence.

**Fix.** A proxy subtracts its own mean queueing delay from the service time that it reports, so a caller measures the queues of the whole path. Behind one queue, callers
reach their target when the proxy sees half of it. The proxy's window stays open, and callers reject the excess, which takes no packet. No message has changed.

**Result.** In one run, 2,280 to 2,340 operations/s succeeded in the overload's last five seconds, and 4 of 163,000 timed out.

**Cost.** On one congested network, callers of proxies yield to direct clients. HTTP callers have no window, and are unchanged.

**Test.** `test_proxies_keep_serving_on_a_congested_network` was the expected failure.

## Still open: immediate retries

An independent model-run review ran `congestion-immediate.toml --proxies 3`, with a zone paused in the surge's fifth second. From the surge's second second to its end, at most 5 of 10,800 operations succeeded per second,
before and after this fix. 95% of the failures were `retry_later`, and service was normal 2 s after the surge.

**Presumed cause.** Immediate retries bypass the callers' windows, so nothing shortens the queue, and the proxies' windows close. A request does not carry its retry policy, so a proxy cannot treat them differently.

**An attempt, not yet kept.** Two changes:

1. While `should_coalesce_packets` holds for a proxy's client, `get_write_interval` in `proxy/native.rs` spaces the writes to a caller by the window's `shared_delay`, up to 255 ms.
2. The proxy's calls bypass its window: `needs_admission` is false.

| Proxy | Successes in seconds 12 and 13 | Per second from 14 to 17 |
|---|--:|--:|
| Unchanged | 2 | 2 to 5 |
| Change 1 | 0 | 3 to 5 |
| Both | 20,259 | At least 10,683 |

One run each, on four reserved cores. The experiment disabled the window of every client; a fix may do so only for native callers, which have their own. Change 2 was not measured alone, and no regression test was run.

**A second attempt, not yet kept.** `ClientCore::start_operation` passes `is_forwarded` through `Progress` to `Owner::Operation`, and only those calls bypass the window. The interval is also at most half the timeout of the caller's latest operation.
Four runs had at least 20,166 successes in seconds 12 and 13, and one with backoff kept 2,300 per second. With no interval, or at most 36 ms, those two seconds had about 200.
It was tested only together with [an attempt at the partition](partition-during-surge.md) that failed. HTTP callers would yield to native ones, which was not measured.

**A fix that was reverted.** `d31d0be9` had both changes, but only native callers' operations bypassed the window, and only while `should_coalesce_packets` held. In three runs, 9,936 to 10,249 operations succeeded in second 12.
An independent model-run review then limited the proxies' own links to 2 Mbit/s, with a long queue. Nothing succeeded for 11 s, against about 700 operations/s before. The cause is the bypass: with the spacing alone, that run was normal.

**Test.** `test_proxies_serve_immediate_retries_on_a_congested_network` is the expected failure.
