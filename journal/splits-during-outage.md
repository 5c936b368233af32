# Splits and balancing while a zone is down

## Problem

In an independent model-run test of 0.3.0, a hot range stayed at 71 to 96% success on one survivor, beside three idle ones. A shard with standbys did not split,
and the planner balanced nothing while a zone was down.

## Splits

| Option | Problem |
|---|---|
| The child inherits the standbys | A split that commits on them leaves the child's rows in one zone. The child's standbys would not exist before its first leader creates them, so it is unprotected at first anyway |
| The standbys leave, the shard splits, and both halves add new ones | Shipped. Every step existed, so no quorum changes |

The cost is an interval without standbys. In a scenario, both halves survive their leader's failure 1 s after the request. A survivor that fails within that second stops
those two shards until it or the zone returns. The leader therefore starts only if the other voter is current, and was heard within 150 ms. The failure timeout alone would have accepted a split
for 500 ms after the second failure, and given up the standbys that the shard needed.

[Standbys in the absent voter's zone](same-zone-standbys.md) do not leave for a split, because a single node is rebuilt within minutes.

## Balancing

The planner already evens out the load after each zone's loss, from preference orders alone. It needed no second objective, only to stop treating the lost zone as a reason to wait.
It resumes once every node of that zone with a voter has been down for 10 s. Those nodes keep their share of the load, so neither the loss nor the return changes what is even.

- Tolerances are 20 points wider. In the planner's model, a balanced cluster makes no change in 600 rounds of an outage.
- A move needs a shard with standbys, and takes neither their nodes nor that of the extra copy. With two nodes per zone, replicas therefore stay, and a hot range spreads over two leaders.

In the model, with eight survivors, no leader keeps more than a third of one shard's 45,000 operations/s.

On nine processes on four cores, with one zone down, one range received about 50,000 gets/s. In one run, it first split between 9 and 18 s, and no node led over a quarter of it after 54 s.
None of 4.8 million gets failed. That is the pace of a cluster without an outage, and misses our goal of 30 s. It took 118 splits, each with its interval without standbys.
[A later change](long-outage.md) shortened both, and repeated that workload.
