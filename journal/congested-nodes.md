# Why a failover took up to 34 s on 600 nodes

## Problem

On separate machines, shards were unwritable for 1.9 to 34 s after a zone cut, and `7b9aefe` did worse than `69db736`. Locally,
`retry-storm.toml` had gone from 3.0 to 6.05 s.

We first suspected the elections. The per-machine samples of those runs showed otherwise: most long outages *began* 1 to 4 s after the cut,
when one or two surviving machines retransmitted 3,000 to 9,500 segments per second. That lasted about 3 s, but clients rejected
operations for 7 s in `69db736` and for 14 s in `7b9aefe`.

## The terms

| Term | Before | Now |
|---|---|---|
| Peers detect the failure | 0.5 s, but 1.2 s on the worst of 1,600 links | 0.5 s when a third of the peers fall silent together |
| Election | Two round trips and two syncs, each message up to 72 ms in a batch | Election messages do not wait |
| Split vote | Whenever the successor detected the failure last: over 1.1 s in a scripted case | The lower-ranked pre-candidate withdraws |
| Transfer to the successor, if the other survivor won | At once: 0.25 s amid the waiting requests | After eight election times |
| Client suspects the leader | 0.35 s and four round trips, in parallel | The same |
| Request at the successor | Rejected every 250 ms. By our estimate, the repetitions tripled a survivor's load after 1.2 s | One copy, held through the election |
| Calls behind a probe | Until a write *committed* within its prober's timeout | A lookup probes |
| A survivor's queue | Pauses of 3 s, then rejections by followers for as long as its delay exceeded 50 ms | Relayed |

The rejections by followers were added between the two commits, and fit the longer tail of `7b9aefe`. No run on the same machines confirms that.
A test of the longer hold found the split vote by accident. Only the last two rows were measured by themselves.

## The write as a probe

`retry-storm.toml` on three nodes, one run each. Elections ended after about 2.2 s, and each commit took up to 0.65 s of a timeout of 0.75 s.

| Version | Writable | Reads that timed out |
|---|---|---|
| Before | 4.97 s | 3,602 |
| Requests are held, and rejected 75 ms before their timeout; an attempt that a live replica has rejected counts as rejected | 5.24 s | 164 |
| Also a lookup as the probe, and no split vote | 3.10 s | 219 |

## One congested node

A client sends each of 600 nodes under one request per second. It therefore learns of a queue too late, and every pause that is long enough to
shed load is an outage. Holding requests for a batch would shed at most 40% at that rate, and was not built.

The insight was that a relayed request need not cost the leader a packet: a follower sends it a frame every 72 ms anyway.

Simulated: 18 nodes, 900 clients, one run each, and a zone cut. The figure is the lowest throughput of a second from 5 s after the cut.

| Machines at half speed; full packet rate | Design | Result |
|---|---|---|
| 1; 3,000 | A client relays eight first copies after its own delayed answer | 50 to 67%. Retries and redirects still went to the node |
| | Every copy | 100% with one zone and 81% with another. Clients learned too slowly |
| 2; 2,500 | No reaction | 25% |
| | The node's peers report it in every response (chosen) | 99% |
| 2; 2,000 | The same | **25%.** The followers saturated too, and clients went back to the node |
| | Also reject when no follower can relay | 67%. Stale reports kept rejecting, and excluded healthy followers |
| | Reject only within 2 s of a report, retries included (chosen) | 94% |

We had removed all rejection for single nodes, and found the collapse in the last case only by making the model harsher.

On nine local nodes with 990 clients at 6,300 operations/s, we lowered one survivor's packet limit to 3,000 per second with `tc` and killed a
zone. Pauses gave an outage of 10.6 s and 11,008 failed operations, and relays 1.0 s and 178 (one run each).

## A policed node: unsolved

With one of three nodes policed to 1,000 KiB/s, heartbeats pass and some shards stay unwritable for 20 s. Neither attempt helped (two runs each), and neither was kept:

- Counting peer frames that lag 1.5 s behind the heartbeats' log position as loss. The node still kept its leaders.
- Also relaying after an attempt has timed out on a connection that others have overtaken.

The failed probe that we examined was waiting on a client connection to the policed node. The causes were [found later](bugs/rate-limited-node.md).

## The stalls of 0.1.0

One run each of `resize.toml` and of ten minutes of `peak.toml` had a window p99 of 194 and 309 ms on nine nodes. We repeated them on three nodes, and
sampled the state of every worker and log thread.

| Workload | Runs | Highest window p99 of writes; lookups |
|---|--:|---|
| `peak.toml`, 10 minutes | 1 | 37 ms; 29 ms, with no election or transfer |
| `resize.toml` | 3 | 40, 34 and 69 ms; at most 13 ms |

Neither stall recurred, so their causes remain unknown. The 69 ms is different, because it spared lookups. While the cluster shrank, four consecutive log
writes of one node each waited 88 to 113 ms in the kernel, which is the period of the disk's throttle.
