# The controller's traffic has a budget

**Problem.** The bytes of map changes grew with nodes times changes, all from one node, and late answers were requested again ([the bug](bugs/map-delta-livelock.md)). The target: the controller's leader sends at most three times the bytes of the median node in any 5 s.

## Design

[The manual](../docs/design/architecture.md#map-changes) has the rules. The controller sends 128 KiB/s of changes, which covers small ones as before. Its own node gets every page, and the others fetch pages from their live peers. A node serves two readers, each with one page outstanding, so its link queues about 64 KiB whatever its speed.

Only the chosen design was built. The others were rejected by reasoning:

| Option | Why not |
|---|---|
| Only accept late answers | That ends the repetition, but one burst still takes 63 MB of the leader's link on 600 nodes |
| Only a budget | 63 MB take minutes at a rate that no shard notices. It is the fallback before cluster version 8, at 8 KiB/s per node |
| The catalog's relays | The leader would send about 43 copies. A failed relay needs a timeout and a replacement, and a returning zone has no relay with the history |
| Versions per descriptor at every node | A map may hold changes later than its version, so a node cannot tell their versions, and a reader could miss one for good |
| Digests of ranges | 1,248 scattered changes touch nearly every range |
| Merging pages before passing them on | Overlapping pages would grow at each hop. Nodes therefore forward the controller's pages unchanged |

A page omits changes that later ones have replaced. It therefore names the controller's version at its creation, and a rebuild counts no map below that version as current.

Pages are kept only in memory. Without the copy of the shards, 100 added nodes would take the whole map through the budget.

## Measurements

30 one-worker nodes on three cores, each in its own network namespace without a rate limit. All 240 shards were split at once, a zone was cut off about 2 s later, and it returned after 12 s. The figures are the bytes on each survivor's interface, in kB/s, in the 5 s with the highest ratio. **Each cell is one run.** The second column also has the other changes up to `a3a4b641`.

| Keys; load | Phase | 0.4.0: leader, median, ratio | With the budget |
|---|---|---|---|
| 40 bytes; 4,500 operations/s | Splits and cut | 712; 198; **3.6** | 411; 211; **2.0** |
| | Return | 339; 232; 1.5 | 357; 236; 1.5 |
| 1,000 bytes; 4,500 operations/s | Splits and cut | 5,029; 269; **18.7** | 1,072; 322; **3.3** |
| | Return | 824; 280; 2.9 | 845; 288; 2.9 |
| 1,000 bytes; idle | Splits and cut | 3,783; 74; **51** | 717; 104; **6.9** |
| | Return | 92; 75; 1.2 | 150; 80; 1.9 |

With long keys and load, the leader kept sending about 550 kB/s more than the median in both builds. The load generator fetches the whole map from that node, which is the likely cause.

**The target is missed with long keys at these low loads.** The leader's excess is then its budget, plus the copies of the delta that its peers fetch, of about 0.5 MB each. By design that no longer grows in proportion to the nodes, but 600 nodes were not measured.

With links of 1 MB/s, the longest write gap after the splits and the cut fell from 16 to 29 s to 1.1 s, and no node lost the controller.

## Wrong guesses

- The copy of the shards first started at the empty position, which no shard contains. Its scenario found that.
- The simulator's fault with two processes of one node replaced the client without ending its operations. A node with one report in progress then never reported again. Every host must deliver each result.

## The limit of a plan

The first limit charged 128 bytes for each descriptor beside its range, within 256 KiB. That also cut plans of short keys below their 2,000 changes, and 600 nodes with slow ones then settled at a work ratio of 1.157,
against the 1.15 of `balance_the_other_nodes_when_some_run_at_half_speed`. The limit now counts only the ranges, so plans of short keys are as in 0.4.0.
