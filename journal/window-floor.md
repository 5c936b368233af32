# A floor for the send window

**Problem.** The [send window](peer-send-window.md) shrank for any late marker, so [other traffic starved its link](bugs/other-traffic-closes-send-window.md).
A link must keep its throughput behind a queue that it did not cause, and several links that do cause one must still yield. To each of them, both cases show the same latencies.

## Options

The *model* has links behind one first-in, first-out bottleneck, in steps of 1 ms. *Wait* is the longest time that data waits for the window, in eight runs of 60 s, with 300 kB/s offered and another queue that varies from 20 to 270 ms.
*Queue* is the mean that full links cause themselves, which votes wait for.

| Design | Wait | Queue of 8 links on 10 MB/s; of 32 | Of 32, 30 s after other traffic |
|---|--:|--:|--:|
| Before | 27 s | 83; 91 ms | 360 to 510 ms |
| A reduction that does not lower the latency is undone, and raises the base | 1.0 s | 620; 850 ms | 910 ms |
| A floor of 3 ms at the bottleneck's rate, with the base as before | 0.65 s | 82; 770 ms | 470 ms |
| **A floor, and no base from a queue that heartbeats show**, measured with 8 ms | 0.65 s | 100; 310 ms | 190 ms |

- **Undoing reductions** lets links take each other's queue for the base, which each then doubles. The earlier rule did that too, more slowly.
- **A larger fixed minimum**, or a target that grows with the heartbeats' delay, was [measured before](time-600-nodes.md#the-fourth-cluster). Either lengthens the queue in front of votes on every slow link.
- **Draining all links at once** would show whose queue it is, but needs synchronized clocks. It was not built.

The floor is the only option that measures the link's own bytes, as a packet pair does. It is 6 ms, so 16 links stay within the target, and 32 within the 300 ms that the tests require.

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| The leading marker shares a TLS record with the data | By reading, the peer decrypts both at once, so bursts of up to 16 KiB take no time | A record ends after each urgent marker. A separate write would add the sender's scheduling delay to the sample |
| The leading marker acknowledges data | By reading, each burst then releases two smaller ones | It acknowledges nothing |
| Every marker of a burst gives the rate, and may halve the floor | On 600 nodes, two pairs of nodes still fell 6 to 10 s behind. On 90 nodes with logged windows, 0 of 161 samples under 30 kB took over 0.1 ms, but 112 of 277 larger ones over 6 ms. One such gap halved the floor up to four times | The fastest sample of a burst counts, and a burst halves the floor once. The 90 nodes did not show the stall itself, so this cause is inferred |

## Costs and limits

- Over 16 full links on one bottleneck add 6 ms each: 100 links queue for about 0.6 s in the model, against 85 ms.
- With packets of 64 KiB, eight links on 1 MB/s queue for about 0.8 s in the model, against 0.1 to 0.4 s.
- A link gets no more than the floor behind a queue that heartbeats show, unless that queue lasted 2 s without a backlog.
- The first late marker still shrinks a window that has never been full, for three to five round trips.

On three processes behind 12,000 packets/s, with a UDP flow that held the round trip at 20 to 240 ms, eight writers completed 3,340 puts in 20 s before, and 4,890 with the first floor (one run each). That did not reproduce the starvation.

## The model's step

With steps of 1 ms, `keep_share_of_bottleneck_although_end_of_each_burst_is_delayed` failed: one interval carried 0.42 MB/s, against its limit of 0.5. The first 16 KiB of a burst take 0.16 ms there, which such a step measures as either 0 or 1 ms.
With steps of 0.1 ms and the same limit, the lowest interval has 1.1 MB/s, and the test still fails if the fastest sample does not count.

Changing every test to that step was wrong. An independent model-run review pointed out that a step is also the sender's round, so a loaded worker does get the coarser result: a floor of about 100 kB instead of 490.
The other tests therefore keep 1 ms, and this one runs with both steps, the longer as an expected failure. The review also found queues of 401 to 409 ms in `bound_shared_queue_during_and_after_other_traffic` with steps of 0.2 to 0.5 ms, against its limit of 400.
