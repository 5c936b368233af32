# Through a saturated proxy, some shards stayed unwritable

The increase per rejection and the replacement of waiters have since given way to a [priority for starved shards](../application-retries.md#starved-shards).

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
[write pressure](../large-clusters.md), which is `retry_later` beyond the disks' capacity.

## A window that shrinks alone

30 nodes behind two proxies of one core shared 16 busy cores, and a zone was cut off for 18 s. One client probed each of 481 shards twice a second. One run each:

| Offered per second | Rejected | All shards writable after the fault | Longest outage of a shard |
|--:|--:|--:|--:|
| 60,000 | 13% | 1.2 s | 7.6 s, from before the fault |
| 105,000 | 54% | 21 s | 29 s, from before the fault |

Every failed probe of the second run's longest outages was a `retry_later` of the client's own window, and over 100 shards had none succeed for 23 s. The fix above shares a window among keys, but does not enlarge it.

**Cause.** Clients measure different delays at one queue, and the additive increase of 1/32 per round is too small to offset that. In an instrumented run, the probing clients had a median
window of 1.9 while they rejected, and those of the load 7 to 17. A window of 1.9 passes 12 of 370 probes per second. Load clients subtract their own wait for a processor, which presumably is the difference.

**Fix.** Each rejected call for a proxy adds 1/16 to the window, up to 16 per round. Whatever the delay, a client then keeps a window of a sixteenth of its rejections per round, or 16. The probing clients' median rose to 15.
Direct clients are unchanged: each of their requests costs packets, and a larger minimum would let thousands of them overload a network.

**Result.** 105,000 operations/s without a fault, for 25 to 40 s, on a machine with a load average of 110 to 170:

| Version | Longest outage of a shard, by run | 91st longest | Timed out |
|---|---|---|---|
| Before | 15.5, 16.5, 19.8 and 24.8 s | 11 to 18 s | 0 to 3.8% |
| After | 9.8 (without the limit of 16), 11.6 and 25.3 s | 7 to 8 s | 3.1 to 4.5% |

In the outages of over 19 s after the fix, a quarter to two thirds of the probes passed the window, and then timed out or met an overloaded node. In a run that rejected only 17% and killed a zone, all shards were writable after 2 s, and the window alone rejected one for 9.7 s.

**Cost.** The queue at a saturated proxy is about 135 ms instead of 95, and more operations time out.

**Failed attempt.** 1/32 per rejection, up to half the window, left one key starved in the test, and outages of 24 s at a fourfold overload.

**Test.** `admit_every_key_while_other_clients_saturate_the_proxy` was the expected failure.

## Bursts, and keys with one hash

A model in which one client probes 480 keys at once, twice a second, and the proxy answers in batches, starved a key for 58 of 60 s. It had two causes:

- A starved call could replace only the first waiter, so one burst admitted one starved key.
- Keys shared 4,096 hashes, and the admission of one key ended the starvation of another. Fixing only the first cause left 57 s, and only this one 58 s.

**Fix.** Starved calls challenge the waiters in turn, and hashes have 32 bits. The longest outage is 6.7 s: 2 s until a key counts as starved, and a turn of all keys at 160 admissions per second.

**Cost.** A client of a proxy remembers up to 14,000 rejected keys, and then forgets them all.

**Not repeated.** The run on 30 nodes. In its outages of over 19 s, many probes had passed the window and timed out on a machine with a load average over 100, which this does not change.

**Test.** `bound_the_outage_of_each_key_behind_a_proxy_that_answers_in_batches`.
