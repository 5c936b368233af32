# The peak through a zone's loss, on separate machines

## Questions

One machine cannot answer these: 600 processes with 3,000 TLS clients need about 700 cores, and the simulator models neither TCP nor the clients' processors.

1. Release 0.3.0 failed half of 1M operations/s on 600 nodes before any fault, because every client asked the controller for every new bucket.
   Every node now answers those reads. Was that the only cause, and does that rate pass a zone's cut and return?
2. At 5.5M operations/s, write pressure failed 2.7% of creates on 240 cores and 0.15% on 300. Do the merges now keep up on 300?

A cluster of four small machines first checks the procedure.

## 600 nodes, first run

Commit `741c87d` with TLS ([timeline](../docs/zone-loss-600-nodes.svg)): 600 nodes on 120 machines of 4 cores, and 3,000 direct clients on 60 more, at 1,000,000 operations/s on 5,000 new buckets. No machine was left out.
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

## 600 nodes, on slower machines

Commit `b6733b4`, with the new client window, at the same rate, and the clients on 120 machines. Zone a was cut off for 25 s. The first load used TCP. All nodes were then killed and restarted, which took
8 s until every shard had a leader, and the second load used datagrams. No checked history had a violation. One process of the second load had not finished when the reports were copied.

These machines were much slower: 27 of the 120 server machines lost over a core to their host before the cut, and 13 over 1.5 cores, against 3 and 1 in the first run. The median one had half a core idle.
The runs therefore cannot tell whether the code has become better or worse.

| Failed operations, all processes; the median process | TCP | Datagrams |
|---|---|---|
| Before the cut | 7.4%; 3.2% | 2.4%; 0.6% |
| During it | 48%; 45% | 43%; 38% |
| The 10 s after the return | 51%; 46% | 43%; 38% |
| 25 to 40 s after the return | 32%; 27% | 17%; 10% |

Some shards acknowledged no probe for the whole TCP run, and for at least 57 s in the other. Under this overload, about half of the second load fell back to TCP.

- **A relayed frame had no size limit.** Nodes that found the controller's leader congested sent their load reports through its followers. The relay counted the answers, with up to 1,000 map changes each,
  as empty, and built frames of up to 35 MB. The follower then closed the connection, at least 16 times. The relay now counts their encoded size.
- **Map changes leave from one node.** During about 1,000 splits the controller's leader sent 30 to 49 MB/s. By reading, each node fetches each change from it. They could take the catalog's relays; that is not built.
- **The benchmark's preparation saturated the controller.** 120 processes polled the whole bucket list there, at 130 MB/s for a minute. They now poll one name.
- **Slow machines keep their leaders.** One that had lost 2.6 cores still led 15 to 20 shards per node after 23 s of load, which is the mean.

## The whole peak

A first attempt used 120 core-hours and measured nothing: the proxies were given an administrator's credentials, and exited. The rehearsal had covered only direct clients.

Commit `9867e8f`: 75 nodes of 4 cores, and 75 proxies of 2 cores. Zone a was cut off from about second 26 to 45, and zone b from 90 to 110. The history had no violation.

| Seconds | Failed operations, all processes | The best process | The median | The worst |
|---|--:|--:|--:|--:|
| 10 to 25, no fault | 1.0% | 0.28% | 0.33% | 26% |
| 30 to 45, zone a down | 2.8% | 1.0% | 1.2% | 43% |
| 45 to 90 | 1.7% | 0.52% | 0.60% | 34% |
| 95 to 110, zone b down | 4.0% | 1.5% | 1.6% | 50% |
| 110 to 140 | 5.7% | 2.4% | 2.6% | 72% |

- 55% of the failures were calls that a client did not send. Twenty-one load machines lost over a core, and the generators' schedule lag had a p99 of 123 ms.
- The rest reached every process about equally, and grew over time. Nineteen server machines lost over a core, and four of them about three. The nodes counted 10.6M rejections for their queue,
  2.8M for write pressure and 2.2M for a write window. So the merges do not keep up on every machine, although the median one had two cores idle.
- We infer that the planner does not move enough load off a machine that has lost half of its cores, with a quarter of the fleet slow. Which nodes rejected was not analysed.

With the slowest 2 to 5% of the machines left out, `689015e` had 99.85% of creates and an outage of 2.4 s on 300 cores, and `8f52854` had 99.9997% and 1.3 s at 504,000 operations/s on 600 nodes
([the runs](large-clusters.md#fourth-round)). No run has compared the commits on the same machines.

## Release 0.4.0

Two questions remain that one machine cannot answer. Does the [pause for congested nodes](congested-regions.md) help on real TCP and real slow machines? The loads alternate between the clients with and without it, on the
same cluster. And what do the two targets give on the released code?

Commit `5320919e`, with 120 load machines of 3 cores. The older clients are those of `cb2f6dbd`, which also lack a change of the request pacing. Each load took 65 s on 5,000 new buckets, and a cut lasted 22 s.
No history had a violation. Between 23 and 40 of the 120 server machines lost over a core to their host.

| Load | Clients | Cut | Success before the cut | During it | The 10 s after the return | Timed out | Longest outage; without unsent probes |
|--:|---|---|--:|--:|--:|--:|---|
| 1 | New | a | 91.1% | 70.7% | 56.4% | 128,000 | 45; 19 s |
| 2 | Older | a | 83.2% | 51.9% | 50.9% | 1,060,000 | 57; 51 s |
| 3 | New | b | 89.7% | 67.7% | 58.6% | 172,000 | 42; 23 s |
| 4 | Older | b, ending 19 s before the load | 89.2% over the whole load | | | 184,000 | 16; 11 s |
| 5 | New | c, at second 1 | | 63.4% | 55.1% | 270,000 | 38; 22 s |

**The comparison has one usable run of the older clients, not three.** Each preparation took longer than we had allowed, so the later cuts came at the wrong time. One fell into the verification of load 5, which
then lacked replica digests in 22 processes, and a sixth load was not collected. The cluster cost 350 core-hours. The one run agrees with the simulation in direction, but the gain is far smaller: these machines
were short of processor time everywhere, and most rejections came from the window. We do not know whether the release passes on machines with spare capacity.

The whole peak, on 75 machines of 6 cores and 75 load machines of 5, had only three slow server machines, and still [missed](../docs/large-clusters.md#the-whole-peak). So slow machines were not the only cause in the run of `9867e8f`,
as we had inferred. 22% of the failures were unsent calls. The nodes' rejections were not collected, so the rest is unexplained. As before, the later cuts were worse than the first.

## Finding the cause

The question is which limit rejects the operations of the whole peak, and on which machines. One machine has neither the cores nor the unequal processors. Fifteen nodes and fifteen load machines run at the
same rate per machine. Every second, each machine records its processes' metrics, its threads' run and wait times, and its packet and disk counters. The report now counts failures by their error message.
Six small machines first check the procedure. The fixes are then confirmed at the same size, and once each on 75 and on 600 nodes.

### What the counters showed

The 2.5 idle cores were misleading: two of each machine's six cores were not the node's. A survivor needs 110,000 to 130,000 requests/s, and serves 120,000 to 165,000, depending on its processor. Disk caps and write pressure explained little, and the proxies shed almost nothing.

| Run on 15 nodes | Finding |
|---|---|
| 1: `f71aeb85`, load machines of 5 cores | One load machine lost 2.7 cores to its host. Its clients' windows caused 93% of all failures and every outage above 3 s |
| | A proxy whose cores were 2% idle measured a load of 69%, so it batched nothing. The scheduler's times omit steal time |
| | During a zone's return, a node that had lost 2.4 cores kept 22 leaders for 8 s, and rejected up to 260,000 requests/s. It fell to 4 leaders once its snapshots had ended |
| 2: the same, load machines of 8 cores, and four busy loops on one survivor's cores during the return | 4.5 to 7.4% of all operations, and up to 55% of listings, failed for 12 s. That node kept 33 leaders for 8 s. On another, 106,000 requests/s expired in the queue |
| 3: with the first version of the changes, on slower processors, at optimization level 2 | Every survivor was near its limit, and up to 2% failed throughout the cut. The node with the busy loops still kept 20 leaders, because the returned nodes were repairing. They were waiting for its snapshots |
| 4: with the first four changes, on faster processors | 99.98 and 99.99% from 5 s after two cuts. The node with the busy loops had only 11 leaders before them, so it tests little. Outages of up to 3.7 s remained, on load machines that lost 5 of 8 cores |

These machines also run the tunnel's kernel threads on cores 2 and 3. The worker on core 2 waited 40% of the time, against about 20% on the others. The last run therefore gives the nodes cores 0, 1, 4 and 5.

### Changes

| Change | Evidence of its own gain |
|---|---|
| The load is at least the time outside the wait for events, which includes steal time | One pair of runs on 60 nodes: 99.91 and 100% before the cut, with five and two slow machines. Not conclusive |
| An overloaded node sheds leaders while it sends snapshots, and to nodes that are repairing or have just returned | Two scenario tests. Not isolated on real machines |
| A light bucket's request may queue for up to 400 ms, because a turn of 2,000 buckets takes longer than 100 ms | A unit test. The first version applied to every bucket, and kept a flooded one's backlog for too long |
| A migration may hold requests for 150 ms on an overloaded worker | None. A tenth of the similar waits of transfers exceeded 70 ms, and the limit was 40 |
| New peers do not hide a local delay below 25 ms either | None. On 600 nodes, the median delay fell from 5 to 0 ms when the standbys were created, and rejections rose from 2,000 to 55,000/s |
| A paused node's calls fail only after a delay of 150 ms, instead of 60 | **No gain**; see below |

Wrong guess: that transfers from an overloaded node time out. None of 988 did, so a longer timeout was removed again.

No two of these runs had the same machines, and the last also has larger load machines and other cores. The gain of [the whole peak](../docs/large-clusters.md#the-whole-peak), from 96.8 to 99.5% in the run of `5320919e` to 99.56 to 99.997%,
is therefore not attributed to any one change. In it, three load machines made 97% of the windows' rejections. The most runs in a partition stayed between 37 and 52 from second 28 on, and write pressure rejected up to 16,000 requests/s near the end.

### 600 nodes again

Sixty nodes with the same load per machine show almost no failure, and had a median queue of under 5 ms. On 600 nodes with the first four changes, it was 5 to 15 ms during the cut, and 80% of the failures were calls for a paused node, whose shards had no other follower.
The [pause](congested-regions.md) is newer than `741c87d`, so we suspected a regression. The question for one more cluster of that size was whether its rejections cause those failures, or prevent worse ones.

| Calls fail after a delay of | 600 nodes: success before the cut; during it; slow machines during it | Simulation of 18 nodes, a quarter slow: success from 4 s after the cut | At `--packet-rate 1700`: the first two seconds with failures |
|---|---|---|---|
| 60 ms | 96.1%; 71.5%; 11 | 98 to 100% | 89 and 87% |
| 100 ms | | 94 to 98% | 91 and 88% |
| **150 ms** | 96.4%; 67.7%; 21 | 84 to 90% | 95 and 89% |
| 200 ms | | 92 to 99% | 96 and 92% |

Each cell is one run. That cluster had 24 slow machines, and was overloaded with either client, so it did not test the short queues for which the change is meant. The value was chosen before that run, and **nothing measured favours it over 60 ms**, so `72c78127` is reverted.
Whether `741c87d` is better on the same machines remains unknown.

With both clients, about 150 shards had over 25 probes that found no serving node, for up to 40 s, and one from 20 s before the cut. The survivors counted 1,000 to 2,200 voters without a leader throughout the cut, and some links queued for 2 to 6 s. We have not shown why their elections failed.

### 1,000 simulated nodes

With 15 s before the cut, no operation fails from second 6 on. Cold clients still open 57,000 connections per second then, so the rate of dials alone does not explain the first seconds, as we had inferred. With 150 and 399 nodes and the same load per client,
no call times out. On 1,000, one machine's packet queue is 130 to 320 ms long for three seconds. The run takes 65 GB, and was not repeated.

### Not done

- A client takes a stall of its own virtual machine for congestion, and a window with little traffic then stays closed for 3 to 5 s.
- The requests that wait for a failover overload the survivors for 2 to 5 s.
- Standbys still do not avoid slow nodes, and map changes still leave from the controller.
