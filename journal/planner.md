# The planner

**Problem.** A third of all leaders move when a zone dies. With skewed load (log-normal, 1% of shards ten times
hotter) the initial map's busiest node led 2.6 times the mean at 600 nodes and 2.8 at 1,000. Balancing must also
keep about eight peers per node, and must stop when it is done.

Unless noted, figures are from the closed-loop model in `crates/placement/tests/planner`: one round per second, 10%
of changes lost, copies of 1–3 rounds, split halves unmeasured for two rounds. Each is one seed, or a range of two.
"Work" includes follower work; "led" is the operations that a node leads. Both are the busiest node over the mean,
for the worst zone loss.

## Stateless, with two ranges

The planner remembers nothing, so a controller failover and a dry run need no special case. Hysteresis comes from a
tolerated range that starts a search and a narrower target that ends it. A global least-squares fit was not built:
it would touch every shard for small gains.

Peers are priced by rank: each shard shared with a node's fifth peer in a zone costs a little, and three times as
much for each later peer. A price per peer was rejected by reasoning, because it rewards only the move of a pair's
last shard, which a planner of single moves never reaches. Recomputing the initial ring for a new node count was
rejected because it moves a large part of the data for one added node. After all 60 nodes of a cluster were replaced
one by one, nodes had 9.3 peers, at most 12. While moves were in progress, up to 41 were seen (90 nodes to 9).

## Steps, at 600 nodes with 5% noise

| Version | Work | Led | Rounds until work stays below 1.15 | Added shards |
|---|---|---|---|---|
| Balance total work (`bb0bf28`) | 1.07–1.08 | 1.26–1.28 | 85–111 | 3% |
| Also balance leader work; move hotspots before fine splits | 1.07–1.08 | 1.09–1.11 | 122–135 | 6% |
| Also freeze nodes with an unmeasured shard (`19c7a5c`) | 1.08 | 1.09 | 19–22 | 8% |

- Balancing only total work lets leaders compensate for uneven follower work. The result is then only as good as the
  guessed cost of a write, so leader work became a criterion of its own. Its tolerance was first 12.5%; the simulator
  showed 1.13–1.15 with noise, and 10% cost 0.3% more shards.
- **Wrong guess:** that a few unmeasured shards among 10,000 do not matter. They are the halves of the hottest ones.
  Counted as idle, they attracted leaders, and a trace showed work jumping from 1.11 back to 1.42.
- One stripe with all traffic on 9 nodes: moving before splitting finely cut the moves from 187–201 to 28–36, and the
  rounds until even from 49–52 to 29–42. On 60 nodes it takes 117 rounds, because three nodes send the first copies.

## Stillness

Changes in three successive spans of 100 rounds after convergence, at 1,000 nodes and 17,000 shards:

| Margin | Tolerance | Noise | Changes |
|---|---|---|---|
| 0.5% | 10% | 5% | 162, 121, 139 |
| 2% | 10% | 5% | 50, 47, 49 |
| 4% | 10% | 5% | 67, 45, 41 |
| 2% | 12% | 5% | 59, 43, 36 |
| 2% | 10% | 2% | 12, 2, 10 |

We chose 3%. **A large cluster never becomes completely still under noise:** some node is always just inside the
tolerance, wherever that is. Without noise every tested history ends in an empty plan.

## What the real nodes showed

- **A 2 s zone outage unbalanced an even cluster.** At 60 nodes, successive failovers gave 1.11, 1.23, 1.18, 1.13,
  1.12 and 1.33. The outage was too short to count as down, and a new leader's first sample, like a new controller's,
  counts the election's backlog. The controller now skips the first and waits 10 s after the second, and the planner
  waits while most shards lag. With those three together the worst was 1.18, and 1.13 once the simulation's low rates
  were no longer rounded to integers.
- **Shards seemed unwritable for up to 14 s** when a zone died during balancing. All had leaders within 1 s. Both
  followers had moved, so clients knew only the dead leader, and the simulation's own limit on map deltas kept the
  nodes from telling them. With current maps the same seeds took 0.56–0.58 s. Such a client does depend on some node's
  map having seen the moves.
- The simulator's miniature engine rejected writes at 2,300 operations/s per node, and the planner correctly waited.
  Large runs use 2 MiB buffers.
- With the real controller, 600 nodes went from 2.81 led and 2.15 work to 1.15 and 1.10 within 30 s of its first
  plan (12.5% leader tolerance). That run's failovers were abandoned because of the stale maps above. One simulated
  second cost 13 s at 600 nodes and about 30 s at 1,000, so the large failovers start from a precomputed map.
- A pending move counts as complete, so leaders shift before it is. A zone lost in mid-balancing gave up to 1.17.

## Planning time

At 100,000 shards the first version took up to 1.2 s on a busy machine. Caching each shard's eligibility, and taking
one step per 32 shards from each pass over a node, were made together and brought the worst case to 0.53 s.

## A change of the whole load

When traffic began on 30 simulated nodes with a map that was already balanced for it, the planner moved about 180 of 480 leaders in
3 s. Each average rises when its node reports, so during a ramp the nodes that reported last look busiest. With 1,500 clients the redirects
raised the requests by half. On 600 nodes, idle reports are 30 s apart, which stretches the ramp.

| Option | Result |
|---|---|
| Divide each average by the trend of the total | Not built. It is wrong when only one bucket's load changes |
| Wait while the total changes by over 10% in 5 s | No move in that run. Kept, with a limit of 90 s so that a bursty cluster is still balanced. A real hot spot that also changes the total waits about 10 s longer |

On 600 real nodes the planner also split 113 shards just after a zone returned, despite the 30 s that it should wait. The controller's
new leader had allowed the missing nodes their idle delay of 29 s, so it never saw them as down. A late first report now counts as a recovery.
