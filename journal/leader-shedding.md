# Shedding the leaders of an overloaded node

## Problem

Sixty nodes of four cores served 5.5M operations/s until a zone was cut off, and 96% of them afterwards
([the runs](large-clusters.md#fourth-round)). Six of the 40 survivors made over half of the rejections. Their processors were up to a third
slower than the median, or their hosts took up to half a core. The planner gives slow nodes less, but it needs tens of seconds, works
from a model, and balances nothing while a zone is down.

## Options

| Option | Assessment |
|---|---|
| Let the planner balance during an outage | It needs the controller, which may have just failed over, and load reports that retries distort. Not built |
| Treat overload like congestion, and move every leader | With one other voter left, that overloads the node's peers instead. Not built |
| The overloaded worker names single shards in its heartbeats | Exact, but needs a list, an expiry per entry and a choice of shard. Shards already move between a node's workers, so the node is the right unit. Not built |
| **One level per node, which selects shards by a common hash** | One byte per heartbeat and one more field in the ranking of voters. Equal levels cancel out, so leaders only move toward a lower level |

An optional transfer now also waits while the leader sends a snapshot, because a level can change every few seconds.

## Results

Twelve nodes of four cores on separate machines, with one zone cut off for 20 s; one run each.

| Operations/s per core | Success of the worst type | Leaders; operations/s of the survivors |
|---|---|---|
| 24,000 | 99.9994% | 15 to 30; 90,000 on the slowest machine and 194,000 on the busiest |
| 27,000, with a [starved flush thread](large-clusters.md#the-whole-peak-again) | 86.6% | 22 to 27; 133,000 to 191,000 |

In the second run every survivor was overloaded some of the time, so nearly all levels rose to the maximum, where they have no effect.
Shedding cannot relieve write pressure either, because a follower stores as much as a leader.

Two more runs showed three faults of that first version.

| Fault | Change |
|---|---|
| On 60 nodes, the slowest survivor's level stayed at 0 for 4 s, because most peers were briefly overloaded too | A peer counts as having capacity if its overload is less than half as long |
| The peers reached the maximum of 8 as well, and the transfers were paced as optional ones. Nine leaders took 15 s | The maximum is 14, and the transfers are 100 ms apart |
| The survivors' levels outlasted the outage, so the returning zone received most leaders, and 4% of all operations failed | A node transfers only while it is overloaded. Afterwards its level only keeps leaders away, and falls four times as fast |

With those and faster merges, twelve nodes had 99.98% at 25,000 operations/s per core, with 17 to 30 leaders each. No pair of runs differs only in shedding.
