# Through a saturated proxy, some shards stayed unwritable

**Found by** the project's benchmark on 600 nodes, where a shard was unwritable for 51 s through saturated proxies. On one busy machine, nine nodes behind
one proxy of one core lost a zone under 81,000 operations/s. Every shard accepted a write after 1.1 s, but one probe then failed for 7.5 s, each time with
"the client's congestion window is full". 30 nodes behind two proxies had 2.1 s at 45,000 operations/s.

**Cause.** The window admits [a shard that it has only rejected](starved-client-calls.md). A client of a proxy knows no shards, so all its calls counted as one,
and a caller that repeats its requests in one order lost the same ones each time.

**Fix.** Such a client applies the rule to 4,096 hashes of the bucket and key. Clients also [leave a proxy that rejects](proxy-rejects-at-once.md).

**Result.** The longest outage of the run on nine nodes was 0.8 s. The machine was less busy and the generator lagged by up to 30 s, so that proves little.

**Cost.** One hash per forwarded operation.

**Test.** `admit_every_key_of_a_periodic_burst_through_a_saturated_proxy`. Before, 17 of 24 keys got nothing through in 60 s.

**Not repeated.** The runs on 600 nodes and at 5.5M operations/s need separate machines. The 2.7% of creates that the latter rejected met
[write pressure](large-clusters.md), which is `retry_later` beyond the disks' capacity.

## Still open

30 nodes behind two proxies of one core shared 16 busy cores, and a zone was cut off for 18 s. One client probed each of 481 shards twice a second. One run each:

| Offered per second | Rejected | All shards writable after the fault | Longest outage of a shard |
|--:|--:|--:|--:|
| 60,000 | 13% | 1.2 s | 7.6 s, from before the fault |
| 105,000 | 54% | 21 s | 29 s, from before the fault |

Every failed probe of the second run's longest outages was a `retry_later` of the client's own window, and over 100 shards had none succeed for 23 s. The fix above shares a window among keys, but does not enlarge it.
In the test's model, other clients hold the delay just above the target, and the window shrinks until it passes fewer requests in 10 s than there are keys. That the real run had the same cause was not confirmed, and no fix was tried.
A larger minimum window would let thousands of clients overload a network.

`known_issue_starve_many_keys_while_other_clients_saturate_the_proxy` is the expected failure.
