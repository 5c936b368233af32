# Scaling a node with its cores

## Problem

A node of four cores should carry 3.5 times the load of one core through a zone loss. It had carried [about 2.4 times](capacity.md) as much
without a fault, and missed its target while a fifth of its cores' time was unused.

**Roofline.** Four workers that shared nothing would carry 4 times as much. At the highest rates that we ran, an operation costs 10.5 to 10.7 µs
on one core and 11.1 to 11.4 µs on four, which allows about 3.75.

## Method

Unless noted, figures are single runs on a machine whose other cores were busy, and whose speed varied by a third between minutes. We therefore
gave the two survivors of one run different builds or settings. They lead 51% and 49% of the load. Below saturation a worker spends any gain on
smaller batches, so CPU per operation shows little, and waits and profiles show more.

## Options

| Change | Its own effect | Decision |
|---|---|---|
| Segments with separate locks in the write buffer | At 110,000 per node, overload rejections fell from 56,503 to 836. The two runs were consecutive, and the second had other changes too. No lock showed in either profile | Kept. An exclusive lock around a tenth of each worker's time cannot scale further |
| Requests cross threads encoded | The allocator's remote frees, 2.1% of the samples, left the profile, and the inbox's 0.8% became 0.5%. CPU per request was 14.5 µs with it and 14.1 without | Kept, without a measured gain in throughput |
| Pinned workers | Waits for a core fell from 21-24% of the time to 7-13%. At saturation on [separate machines](large-clusters.md), 2 to 14% more was served | Kept |
| Flushes and merges move to the next core after each chunk | None below saturation: mean read latency was 0.26 and 0.52 ms with it, and 0.30 and 0.28 ms without | Kept on reasoning, because a flush at normal priority takes half of its core |
| Flushes at normal priority | Pinning had left the flush thread a quarter of one core, and separate machines rejected writes without a fault | Kept |
| No transparent huge pages | A cold huge page stops a worker for about 8 ms. Without them, most seconds had a write p99 of 16 to 23 ms instead of 26 to 47. But one saturated core needed 2 to 6% more CPU, and separate machines 20% more | Not kept. `MIMALLOC_ALLOW_THP=0` selects it |
| A plain queue for bursts of up to 20 ms | The fair queue's maps had 9% of a worker's samples with 5,000 buckets. No end-to-end run | Kept |

## A connection per worker

Commit `29d451a` has it behind environment switches. A client opens one connection to each worker and sends each request to its shard's, or
each worker dials the same worker of its peer. All variants used one fixed assignment. The figures are one survivor's, in three
alternating rounds with **two** workers per node. The third round was the quietest.

| 18 clients, overloaded | Requests/s, in thousands | CPU per request, µs | Packets per operation |
|---|---|---|---|
| Batched hand-off | 152, 161, 173 | 11.3, 11.1, 9.9 | 0.12 |
| Clients connect to each worker | 160, 178, 174 | 11.4, 9.8, 9.6 | 0.16 |
| Peers connect to each worker | 174, 181, 175 | 9.8, 9.9, 9.5 | 0.14 |

| 999 plaintext clients, 40,000 per node | CPU per request, µs | Packets per operation | Write p99 of the median second after the fault, ms |
|---|---|---|---|
| Batched hand-off | 24.6, 24.5, 25.0 | 1.83, 1.77, 1.68 | 105, 52, 62 |
| Clients connect to each worker | 23.0, 24.5, 23.2 | 1.84, 2.02, 2.00 | Failures, 76, 81 |

The generator was nearly saturated in the second table. Direct connections save 3 to 4% of the server's CPU in the quiet round, and more in the
noisy ones. They cost packets, and multiply connections and handshakes by the worker count. They also need every client and peer to know the
assignment, which rules out [migrations](worker-assignment.md) or makes each one a change of the map. We kept the hand-off. With four workers
both the saving and the extra packets would be larger; we did not run that.

## Wrong guesses

- That the thread crossings cost the missing 38%. They cost a few percent. Most of the difference was the comparison of a saturated core with
  four unsaturated ones: four cores need 15 µs at 168,000 and 11 µs at 232,000.
- That the limit was CPU. Unpinned workers waited for each other's cores, and that wait counts as load, so the node delayed its clients at
  62% use.
- That one core would fail below 66,000 and four below 232,000. Every step of the [final comparison](superseded-figures.md#workers) passed, so it
  found neither limit. Release 0.1.0 also passed its highest step, 168,000, with 5 to 10% less CPU per operation and a longer p99.
