# The peak through a zone's loss, on separate machines

## Questions

One machine cannot answer these: 600 processes with 3,000 TLS clients need about 700 cores, and the simulator models neither TCP nor the clients' processors.

1. Release 0.3.0 failed half of 1M operations/s on 600 nodes before any fault, because every client asked the controller for every new bucket.
   Every node now answers those reads. Was that the only cause, and does that rate pass a zone's cut and return?
2. At 5.5M operations/s, write pressure failed 2.7% of creates on 240 cores and 0.15% on 300. Do the merges now keep up on 300?

A cluster of four small machines first checks the procedure.

## 600 nodes, first run

Commit `741c87d` with TLS: 600 nodes on 120 machines of 4 cores, and 3,000 direct clients on 60 more, at 1,000,000 operations/s on 5,000 new buckets. No machine was left out.
Zone a was cut off from about second 32 to 51, and zone b from 107 to 126. The history had no violation.

| Seconds | Failed operations, all processes | The median process | The worst | Processes of 120 above 0.1% |
|---|--:|--:|--:|--:|
| 10 to 30, no fault | 0.45% | 0.001% | 15% | 10 |
| 35 to 50, zone a down | 0.31% | 0.29% | 1.9% | 120 |
| 50 to 57, its return | 1.6% | 0.66% | 34% | 120 |
| 113 to 122, zone b down | 0.02% | 0 | 1.1% | 6 |
| 122 to 131, its return | 2.0% | 0.09% | 74% | 53 |

The longest outages after the cuts were 4.3 and 2.8 s, and 2.0 and 1.7 s in the median process. So the catalog was the cause of the collapse, but the targets are missed.

- 97% of the failures were calls that the client did not send. Six load machines had 60% of them, and lost 0.2 to 0.65 cores to their host. A stall of the client's own machine looks like a queue in the network, and closes its window.
- The four server machines that lost 1.0 to 1.6 cores were all in zone b. The failures that every process saw occurred while that zone carried half of the load, and not while it was cut off.
- A survivor's mean service time of a lookup rose from 18 to 50 ms. Fifteen seconds after each cut, when standbys are created, the survivors' TCP segments rose by a fifth and the failures began. We infer
  that requests then outlast TCP's 40 ms of delayed acknowledgement, because the load machines received more segments without more bytes.
