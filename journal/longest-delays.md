# The longest client delay

## Problem

The [intervals](../docs/design/flow-control.md#intervals) reached a cycle of 12 ms and a `max_delay` of 26 ms. They were chosen at 9,200 operations/s per core, where a connection of `production.toml` has a request every 130 ms
and is never delayed. At 20,000 on nine nodes that gap is 60 ms, so the client delays each request by 19 ms once a node's load exceeds about 91%. The lookups' p99 then missed 50 ms while the core was still partly idle.

## Method

Six nodes on an Intel Xeon (model 207), with a zone down, and with as many clients as give that gap. The host's other tenants change a core's speed by a fifth between runs, so a temporary build
**switched settings every 2 s within one run**. A figure is the median of three or four such turns, each from its second second. That build also timed each stage, and could force the level to 1.

## The delays alone

At 11,500 operations/s per core with the level forced, so a fifth of the core was idle and no socket waited. Latencies are p50; p99 in ms.

| Cycle | `max_delay` | Other | Create | Lookup | Sends/s |
|--:|--:|---|---|---|--:|
| 12 | 26 | | 34; 48 | 38; **60** | 14,300 |
| 12 | 26 | The node delays no response | 35; 51 | 39; 58 | 15,700 |
| 12 | 16 | | 26; 41 | 24; 44 | 17,200 |
| 8 | 16 | | 19; 33 | 18; 35 | |
| 6 | 16 | Uncached reads every 1 ms | 15; 28 | 14; 29 | |
| 12 | 16 | That, and frames three times per cycle | 16; 29 | 11; 25 | 18,100 |

The first, fifth and sixth rows are from one run, and the others from a second. The last row left 7 points less of the core idle than the others.

## Near saturation

At 14,500 with the natural level, where the busiest survivors ran at 95 to 97%. Each cell has the p99 of creates and of lookups in ms.

| Cycle | `max_delay` | Writes per round | First run | Second run |
|--:|--:|--:|---|---|
| 12 | 26 | 32 | 59; 68 | 45; 52 |
| 12 | 16 | 32 | 66; 63 | |
| 8 | 16 | 32 | 55; 53 | 37; 36 |
| 8 | 16 | 96 | | 42; 40 |
| 5 | 16 | 96 | | 47; 50 |

A cycle of 8 ms with a `max_delay` of 16 leaves 2 to 5 points less idle time. Beyond that point the sockets' backlog merges requests, as the delay did, but only while the core is full.

## Cost elsewhere

The same method, with cached data and TLS. Cells are as above.

| Workload | 12 and 26 | 8 and 16 |
|---|---|---|
| `zone-loss.toml` at 40,000, with 54 clients | 32; 31 | 30; 29 |
| At 50,000 | 34; 33 | 37; 36 |
| At 21,000, with 1,002 clients | 25; 29 | 23; 25 |

The shorter cycle leaves 2 to 4 points less of the core idle there, and a saturated node syncs its log up to 125 times per second in place of 83.

## Decision

**`max_delay` ends at 16 ms.** Its own gain is the lookups' p99 of 44 ms in place of 60 with the delays alone. Near saturation its one run gave 63 in place of 68 for lookups, and 66 in place of 59 for creates.
The cycle of 8 ms was not kept, because syncs and acknowledgements have since come to follow within a third of a cycle. A request then waits for 1.3 cycles, and not for two. Every figure here precedes that change.

## The event loop's bounds

| Change | Result |
|---|---|
| 96 or 256 writes per round in place of 32 | A response waits 0.3 ms in place of 1.7, but the p99 did not fall. Under overload, fewer responses share a packet, and 14% of the operations failed in place of 5 to 6% |
| No client is read while a write is due; 16 or 96 reads per round | No difference beyond the noise |
| At least 0.7 ms between rounds | The median rose by 3 ms, because each hop of a commit waits |

**Wrong guess.** We expected the node's delay of responses to double the client's. It applies only while a connection has another request in progress, and hardly changes the p99.
