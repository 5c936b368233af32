# Running hundreds of real nodes

## Problem

The simulator passes zone losses at 1,000 nodes, but its network and CPUs never saturate. Real processes had run only in
clusters of 9. [Large clusters](../docs/large-clusters.md) has the resulting figures.

## Checking a history from many machines

Clocks differ by tens of milliseconds, which is longer than most operations.

| Option | Result |
|---|---|
| Widen every interval by the clock error | Sound, but hides every stale read within about 100 ms. Not built |
| Separate buckets per process | Exact, but multiplies the bucket count and evens out the load. Not built |
| Shared buckets, and a key prefix per process | Exact, listings included. Each process checks its own history, so only 0.6 MB of histograms is copied. Chosen. It cannot see a stale read between two machines |

Sampling by key drops listings: a page with its other keys removed would move the next page's cursor. A failover is timed as
the longest gap between a shard's probes, which needs neither the fault's time nor a common clock.

Probe keys follow splits: a child gets a key just above its start. Between 1 and 74 shards per large run still had none,
which the report counts. Shards of one or two slots contain no stripe of a probe bucket; with a workload bucket as the fallback,
every shard has a key. A second run on one cluster cannot probe shards inside the first run's buckets.

## 600 processes on 14 cores

| Step | Result |
|---|---|
| First measurement, 30 nodes | 2.2% of a core per idle node, 1.5% of it in 182 wakeups per second of the liveness thread |
| Read heartbeats on a 25 ms timer | That thread takes 0.6%. At 600 nodes, before load reports existed: median 1.14%, controller 8.4%, bootstrap 16 s |
| With load reports | Over 36 GB during bootstrap. Wrong guess: huge pages. They do round 5 MiB up to 28, but the run failed without them too |
| Count sockets, 201 nodes | 32,000 during the join and 30,000 after it. Each joiner dialed a random node every 100 ms; while the controller was slow, each node dialed another for a map refresh every 100 ms and for a registry exchange every second |
| Draw those targets from a window of 8, and slow the join with the node count | 20 GB, but no service in 200 s: 58,000 sockets, and 26,000 failed handshakes on a controller node |
| One attempt per report; redial and refresh intervals that grow with the node count | Service after 28 s, 25 GB. The three changes were not measured separately |

Each was a feedback loop: a slow controller made every node send it more. A cold `status` also showed at most 27 of 600 nodes
as live, because 600 TLS handshakes do not fit in 300 ms; its timeout now grows with the node count. The same runs found that
a cluster without TLS refused every load report.

The controller's voters still hold a connection from every node, and its leader's work grows with the cluster. In the first
run that reached service, the saturated machine left one shard without an acknowledged probe for 27 s, starting before the
fault. That was not explained, and did not recur with 30 s instead of 10 s to settle and a tenth of the preload.

## Separate machines

A machine's traffic passes through one user-space thread. Eight nodes on one machine served 12,000 operations/s from 384
clients and collapsed at 24,000, but completed 96,000 from 24 clients: packets count, not operations. On machines with one
core, write p99 was 51 ms at 1,000 operations/s per node, so the 9-node runs give the network thread a second core.

| Nodes; server machines | Operations/s | Result |
|---|---|---|
| 120; 30 | 204,000 to 408,000 | No failure without faults; write p99 59 to 155 ms |
| 120; 30 | 204,000 | Zone cut off for 15 s: no failure, longest outage 1.3 s with probes every 0.5 s. Three seconds after the return, p99 was 815 ms and the outage 1.6 s, while leaders moved to nodes without client connections |
| 600; 150 | 1,020,000 | The preparation took 50 s and missed its start time |
| 600; 150 | 1,020,000 | One process saw 2% fail before the loss and up to 45% during it. A controller node rejected 1.8M requests, nodes won up to 236 elections, and one machine failed 68,000 handshakes. One load process started late, so there is no merged report |
| 600; 153 | 1,020,000 | With the controller fixes, its voters on their own machines and `min_peer_interval_ms = 10`: 0.35% fail before the loss and 14% during it ([timeline](large-clusters-1m.svg)). It recovered after the return |
| 600; 153 | 630,000 | 1.0% fail during the loss. The four nodes without leaders shared one machine |
| 60 of 4 cores; 60 | 1.1M to 5.5M in 8 s steps | No failure up to 1.9M, about 0.2% at 4.4M and 1% at 5.5M |
| 60 of 4 cores; 60 | 5.5M | 3.1% fail after the loss; 3.4% with disk caps of 1,000 MiB/s, and a longest outage of 3.6 s |
| 60 of 4 cores; 60 | 2.0M | No failure from 5 s after the loss |

Wrong guess: that equal load per machine makes 120 nodes predict 600. The network thread apparently costs more with more
destinations, and the worst of 150 machines decides the result. `min_peer_interval_ms` was added because that thread's load
hardly rose from 1,700 to 3,400 operations/s per node, which pointed to peer frames; its own gain was not isolated.

## Second round

[Congestion control](congestion.md) replaced `min_peer_interval_ms`, and [admission](admission.md) stopped taking latency for overload.

### Nine machines

`retry-storm.toml` had taken 5.1 to 6.6 s to fail over at 1,500 operations/s per node. Its slow syncs were then a cap of 30 disk
operations per second, which also delays every other write. With 300 ms added to each sync, as the workload says, five runs took 2.4
to 3.0 s. The code had changed as well, so the cap is only the likely cause. The one run at 3,000 operations/s per node had a window p99
of 47 ms.

### 600 nodes: the clients collapse instead

| Commit; clients | Zone down | After its return |
|---|---|---|
| `662a868` with the rejection count below; 50, of which 45 reported in time | 100%, writable in 1.2 s | 65%, and still falling short 20 s later ([timeline](large-clusters-client-collapse.svg)) |
| `b523d2b`; 60, of which 59 reported | 100%, writable in 2.1 s | 91% in the worst second, and 99.75% after 12 s |

In the first run the nodes stayed healthy, but most clients dropped to a third of their rate when the leaders returned, and never
recovered. Each had one thread at about 90% of a core, because a request to one of 600 nodes is nearly always its own packet.

A local client at 89% of its core, with 300 starved nodes, collapsed in the same way after a pause of 0.7 s. Its top symbol, at 21%, was
a scan of all outstanding requests, which ran for each silent node every 100 ms. Once the client was 250 ms behind, every node was silent.

| Change | Timed-out operations when 240 local nodes pause for 1.2 s |
|---|---|
| None | 1,053 and 18,322 |
| Index the requests by node | 6,988 |
| Also do not count the client's own lateness as silence | 3,021 and 0 |

These runs vary too much to rank the changes, and none of them collapsed: healthy nodes let even the old client catch up. The second
run on 600 nodes also gave each client a sixth less load, so it does not isolate the gain either.

What remained was the wave itself. A client had no reason to dial the lost zone until a redirect named it, so it made 200 TLS
handshakes at once, while a third of its calls went back and forth between the suspect leader and its successor. Since `2db94b6` it redials
unreachable followers in the background. That has a unit test, but no run on 600 nodes.

### The whole peak

Nine 4-worker nodes at the peak's rate per node showed what rejects requests: the queue of a worker that is runnable all the time, but
runs for only 55 to 65% of it.

| Attempt | Success without a fault; with a zone down |
|---|---|
| 91,700 operations/s per node, 16 shards per node | 99.1%; 93.5% |
| 64 shards per node | 99.6%; 93.3% |
| The same at 120,000 per node, on cores without the network's interrupts | About 95% |
| The same, with each worker pinned to its own core | About 95%. Workers waited for 27% of the time instead of 39%, and used the gain on smaller batches. Not built |
| 60 nodes, with [even shares per worker](capacity.md) | 99.4%; 93.8% |
| 90 nodes | 99.93%; 99.7% |
| 120 nodes, off the network's cores, with 180 clients | 99.98%; 99.99% |

Wrong guess: that the main thread was spinning. `top` shows the whole process's time for it. With 60 and 90 nodes they were, by
mistake, pinned to the cores on which the network's kernel threads run.

One overloaded node had 81 leaders while another had 38. Loads counted only served requests, so a saturated node looked light.
`b5693d9` counts rejections too; its own gain was not measured.

## Third round: a thousand clients

Version 0.1.0 failed at 180,000 operations/s from 1,200 clients, before any fault. These runs accompanied the new
[flow control](../docs/design/flow-control.md). A zone is cut off for 20 s. Success is that of the worst operation type, usually listings, from 5 s
after the cut until 30 s after the return. Packets are those of all machines. No history had a violation.

| Run | Commit | Server machines | Clients | Operations/s | Zone | Success; of all types | Longest outage | Requests; packets per operation |
|---|---|---|---|---|---|---|---|---|
| 0 | Before the client's redesign | 3 of 2 cores, 9 nodes, a cut of 8 s | 18 | 2,700 | a | 100% | 0.8 s | 1.39; 7.4 |
| 1 | `d3640a7` and the [planner's wait](planner.md#a-change-of-the-whole-load) | 75 of 6 cores | 1,040 | 437,000 | a | 85.4%; 97.6% | 14.6 s | 1.28; 5.0 |
| 2 | `51ef07a` before a rebase | 75 of 6 cores | 1,180 | 496,000 | a | 97.0%; 99.6% | Not separated | 1.10; 4.6 |
| 2 | | | 1,180 | 743,000 | b | 52.0%; 86.0% | 41.8 s | 1.34; 4.6 |
| 3 | The same cluster | | 120 | 1,020,000 | c | 99.998% | 5.3 s | 1.10; 2.8 |
| 4 | `69db736` | 120 of 4 cores | 1,200 | 504,000 | a | 99.9998% | 2.4 s | 1.11; 4.8 |
| 4 | | | 1,200 | 756,000 | b | 99.987% | 2.5 s | 1.09; 4.3 |
| 4 | | | 1,200 | 1,008,000 | c | 99.2%; 99.5% | 7.9 s | 1.09; 3.9 |
| 5 to 7 | `7b9aefe` | 120 of 4 cores | | | | Abandoned | | |
| 8 | The same machines but two | | 1,298 | 531,000 | a | 99.97%; 99.98% | 1.9 s | 1.11; 4.6 |
| 8 | | | 1,298 | 531,000 | b | 99.6%; 99.7% | 3.1 s | 1.12; 4.7 |
| 8 | | | 1,298 | 531,000 | c | 98.4%; 99.3% | 31.2 s | 1.15; 4.7 |
| 9 | The same cluster | | 28 | 238,000 | b | 97.9%; 99.6% | 15.1 s | 1.06; 5.2 |
| 10 | The same cluster | | 1,298 | 1,487,000 | c | 81.7%; 83.6% | 33.9 s | 0.91; 3.2 |

In runs 1 and 2, eight load processes and one broke in their preparation, because the client rejected calls that had two minutes left.
The figures of run 4 lack one process, whose report was not fetched.

### Run 1: the return is harder than the loss

Every operation succeeded while the zone was down. At its return each client dialed 226 times, the load machines ran out of processor
time, and the clients' windows took that for congestion.

| Cause | Change |
|---|---|
| TCP keepalive with a user timeout of 10 s closed every idle connection during the cut | 90 s, and retransmissions at most 3 s apart, so that a kept connection resumes soon |
| A handshake took about 3 ms on each side | See below |
| The client replaced silent connections, and counted handshakes as queueing delay | It does neither |
| Leaders returned amid the handshakes | They wait longer in a larger cluster |

We had assumed that a handshake takes a few hundred microseconds. A profile showed P-384 arithmetic: it is the certificate library's
default key, and the TLS library's preferred key exchange. These are profile samples of the handshake threads for 4,860 handshakes, one
run each on a busy machine.

| Keys; key exchange | Samples |
|---|---|
| P-384; P-384 | 12,376 |
| P-256; P-384 | 5,020 |
| P-256; X25519 listed first | 5,231. The server ranks the groups itself |
| P-256; only X25519 offered | 2,186 |

The four changes were not measured separately on 600 nodes.

### Run 2: one machine at its packet limit

At the cut, one of 50 surviving machines reached 75,000 packets/s, and stayed there for 12 s. Its requests rose from 7,000 to 16,000
per second. Once the delay exceeds 40 ms, TCP acknowledges each request separately, and beyond 200 ms it retransmits, up to 6,700 segments per
second here. Such a machine drains only far below the load that filled it.

Wrong guess: that moving its leaders away would relieve it. A redirect takes as many packets as an answer, and transfers over a queue
of seconds, with the third zone down, left shards without a leader. Clients now pause every kind of request for a delayed node, and a
leader whose last link is that slow stays.

Run 4 has those changes, but also five nodes per machine instead of eight, and so 60% more packet capacity on 7% more cores. It does not
isolate their gain. The machine that came closest to its limit there, at 1M operations/s, drained in 5 s.

### Runs 5 to 10: unreliable machines

Six load processes missed the start of run 5, and thirteen that of run 6, which left too few clients, so both were stopped within 45 s and
their histories were not checked. Two server machines had lost links, and run 7 never reached its schedule. One was replaced, and a load
machine took the place of the other, so 59 of 60 shares ran from then on.

In run 8, one load machine lost 1.8 of its 4 cores to the host. It had 68% of all failures, and the only outage above 10 s, which began
3 s before the third cut. The others saw up to 7.0 s at that cut, which is not explained. After it, the links of two server machines and several load machines
stayed down for over a minute. Run 9 was meant to have 120 clients at 1M operations/s, but 45 processes missed its start, and its cut
began while those links were down. It does not test that target.

These results are worse than those of run 4. Both the machines and the code differed, and no run isolates either.

The probes are ordinary clients, so an outage includes the time in which their own window refuses them. In run 10, 37 of 59 processes saw an
outage above 10 s. A report cannot yet tell that from a shard that accepts no write.

### The simulator's model

Packets reserve their time in both machines' queues when they are sent, so a queue needs no events of its own. At the real rate, one simulated
second would take over ten minutes, so the load and the machines are scaled down. That lengthens the time in which a client learns anything:
it sends a node one request in 12 s, against one in 1.4 s on the real machines.

| 30 nodes, 1,500 clients | Success during the cut | With two machines at half speed |
|---|---|---|
| 0.1.0 | None from 4 s on, nor after the return | |
| One window and one budget per client | 40 to 60%, and no recovery in 20 s | 40 to 50% |
| The planner's wait, and pacing in the workers | 99.9% | About 70% |
| No ping for a single late request | 100% | 25 to 80% |
| Every request to a delayed node pauses | | About 90%, after 15 s instead of 3 s before the cut |

A ping for each late request doubled the load of exactly the node that was late. No client's window noticed one node among 30.

At 600 nodes with 30 slow machines, the opposite happened. A client has only a few answers per round, so one late answer shrank its window. The
requests for slow nodes then filled it, and theirs were the only answers left. An answer that later requests have overtaken, while those meet
no queue, now stays out of the window. That raised success from 71% to 87%, and the worst second from 32% to 81%, but the slow machines drain
later: 96% instead of 99.98% succeeded 15 s after the return. `congestion-backoff.toml` completed 1 to 2% fewer operations, in one run each with
queues of 250,000 and 300 packets.

The model missed run 1 entirely, because it has no keepalive and its clients have no processor cost. It did predict the failure of run 2.

## Fourth round

### Attributing an outage

The third round could not tell the code from the machines, or from the probes' own client. A report now names the shards of its longest
outages with their probes' errors, and nodes log liveness changes and a new leader's first commit. Each machine's steal time, packets and
thread times were sampled every second. Load processes agree on time 0 through the cluster, and none missed it again.

Each large cluster started with a few spare machines. A burn of 2.5 s and a connection to every other machine ranked them, and the worst stayed
unused. That twice removed a machine without links. The burn did not predict which machines would be slow under load.

| One machine | Measured |
|---|---|
| Its network thread | About 6 µs per packet and 3 ns per byte, in either direction: 80,000 small messages/s each way, or 160 MB/s |
| The first touch of a page, again a few seconds after it was freed | 17 µs. That is 10% of a busy node's cores, or 5% if the allocator never returns memory |
| A cut | Takes effect on all machines within 0.3 s, so it explains no outage |

### 600 nodes

Commit `8f52854`, on one cluster of 120 machines of 4 cores, with 3,000 clients on 60 more. No history had a violation.

| Clients | Operations/s | Zone | Success | Longest outage | Requests; packets per operation |
|---|---|---|---|---|---|
| Direct | 504,000 | a | 99.9997% | 1.27 s | 1.18; 5.1 |
| Through 60 proxies of two threads | 1,500,000 | b | 99.94% | 5.8 s; 6.9 s later on | 1.01; 2.4 |
| The same | 2,010,000 | c | 99.37% | 51 s, from 8 s before the cut | 1.02; 1.9 |

Packets are the sum of what each machine sent. The reports count only the load machines' interfaces, once per process.

In all three, every peer was declared dead within 0.51 s of its last heartbeat. The slowest shards of the first run had a leader 0.7 s after the
cut, which transferred to the successor at once and so lost 0.3 s more. A new leader now waits before it does that.

The other two runs saturated the load machines, which had 3.1 of 4 cores busy and lost 0.5 to the host. The median load process saw an outage
of about 1.5 s. In the worst ones, calls waited up to 8 s for their own client's window, with or without a fault. `1854eb2` bounds that wait. In both runs, one
server machine's links stayed down for over 30 s after the zone's return.

### The whole peak again

A survivor of 60 nodes serves 137,000 operations/s, with about 32 MB/s and 22,000 packets/s each way. That takes 0.6 of its network thread, so 30 nodes
of 8 cores would exceed it. Each node therefore gets 4 of its machine's 6 cores, and the clients share few proxy threads.

Rehearsals had 6 or 12 such nodes, with the same objects per node. Their rate is scaled to 60 nodes here. No checked history had a violation.

| Nodes | Commit, some before a rebase | Scaled rate | Success | Outage | Finding |
|---|---|---|---|---|---|
| 6 | `52e17d9` | 5.5M | 99.72% | 1.24 s | Workers run 56% of the time and wait 29%, on cores that are not full |
| 6 | The same; no return | 7.0M | 99.85% | 1.14 s | |
| 6 | `64af793`; no return | 7.0M | | | Three of four proxies fell to no success, and stayed there. `40c3ca9` rejects instead. One history was checked |
| **60** | `7162ac4` | 5.5M | **95.2%** | **2.09 s** | Six of 40 survivors made over half of the rejections |
| 6 | The same, with 132 proxy threads; no return | 7.2M | 91.6% | 2.11 s | Pinning the workers, every other 5 s: 2, 2, 3 and 14% more served |
| 12 | `2cddaf2`: pinned workers and [shedding](leader-shedding.md) | 6.5M | 86.6% | 3.32 s | The flush thread ran 25% of the time and waited 75%. Without huge pages, an operation took about 20% more processor time |
| 12 | The same, flushing at nice 0 | | | | The preload stalled: rejected calls drained at two per second from an idle cluster. `d5995ef` refunds their tokens |
| 12 | The same cluster, with a tenth of the objects in use | 5.75M | 99.9994% | 1.59 s | |
| **60** | `d5995ef` | 5.5M | **97.3%** of all types | | Stopped after 90 s, unchecked. Three nodes needed over 15 s to shed enough leaders |
| 12 | `f66d6b2`: faster shedding | 6.0M | 97.9% | 2.97 s | The returning zone received most leaders |
| **60** | `689015e`, on the best of 78 machines | 5.5M | **97.3%**; lookups 99.9% | **2.81 s** | Write pressure |
| **75** | The same, on 75 of them | 5.5M | **99.85%**; lookups 99.999% | **2.42 s** | Write pressure. All outages above 2 s were refusals by one proxy's window |
| 12 | The same, merging at nice 0 as in `9a05543` | 6.0M | 99.98% | 2.09 s | |

A rehearsal of 30 one-worker nodes with 1,200 direct clients at 25,000 operations/s had 99.93% and 1.37 s.

**Wrong guesses.**

- That six nodes predict sixty. They had 12 proxy connections each instead of about 100, and no unusually slow machine.
- That pinning gains nothing, as in the second round. Below saturation, a worker spends any gain on smaller batches.
- That pinning is harmless. Background threads had been living on the idle time that it removes. At nice 5 they get a quarter of a core, and merges also wait for flushes. The slowest machines need more.
- That the retries of 3,000 clients keep an overloaded node overloaded. One served 143,000 requests/s while it rejected 368,000, and 139,000 while it rejected 92,000. A retry budget per node was not built.
- That the slow nodes held the stripes of a hot bucket. Before the cut they had the same traffic as the others.

At this load a new leader has committed within about 1 s of the cut. The rest of an outage is `retry_later`: the survivors take several seconds to clear the requests that
waited for the failover, and a probe has no priority among them.

### A run whose reports were lost

`df07d11` ran the whole peak on 60 of 63 machines for 174 s, and each zone was cut off in turn. The load machines were released before anyone noticed
that their reports had not been copied. The run therefore has **no success ratio, no outage and no result of the history check**. The nodes' logs show no
warning, and their counters give these means from 5 to 50 s after each cut.

| Commit; zone | Admitted requests/s, with scans and probes | Rejections/s for overload, with retries | Of those, for write pressure | Last first commit |
|---|---|---|---|---|
| `689015e`; a, the run with 97.3% | 5.77M | 587,000 | 325,000 | 0.97 s |
| `df07d11`; a | 5.79M | 299,000 | 72,000 | 1.18 s |
| b | 5.74M | 533,000 | 33,000 | Not separated |
| c | 5.79M | 403,000 | 69,000 | 1.26 s |

Some peers fell silent about 2 s before the planned cut of zone b, so its interval starts that much earlier. The machines differed from those of the first row.

## Open problems

- The whole peak still causes rejections on 240 cores, and how many operations fail is unknown.
- On 600 nodes, direct clients have had one cut since the third round. The other two zones, 120 clients at 1M operations/s and twice the passing rate
  were not run: the machines for that series could not be started.
- The allocator returns memory that these hosts then map again. Keeping it would save about 4% of the cores.
- The benchmark's preparation pings every node, and its comparison of replicas waits for every node, so one broken link delays a run by minutes.
- A second run on one cluster cannot probe the shards inside the first run's buckets: about 80 of 9,900.
