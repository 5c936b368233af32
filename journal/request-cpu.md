# CPU per request

## Problem

With [batching](batching.md) and [our engine](engine.md), a saturated node still needed 21 to 23 µs per operation on the
development machine. Its profile was flat:

| Work, at 40,000 operations/s | Share of the core |
|---|---|
| Sends | 13% |
| Point reads in the engine | 12% |
| Writes to the engine | 10% |
| Clearing fresh pages, within the other rows | 7% |
| `memmove`; allocation, also within the other rows | 6%; 6% |
| Scans; the log thread; Raft; decoding requests | 5% each |

95% of the allocator's samples were on one load, from a cold free list. Most of the rest also looked like cache misses.

## Options

Except for link-time optimization, these ran on the busy development machine, where differences under 10% are noise.

| Change | Its own gain | Decision |
|---|---|---|
| jemalloc with huge pages, for its per-thread LIFO cache | Allocator samples fell from 725 and 808 to 269 and 236, and the other user samples rose by as much. CPU per operation: 34.9 and 37.7 µs before, 35.0 and 37.5 after | Not kept. The miss moves to the first write |
| mimalloc without purging | 23.1 to 22.6 µs | Not kept |
| Fat link-time optimization with one codegen unit | On an idle machine at 38,000: 17.2, 17.8 and 18.6 µs before; 17.2, 17.2 and 17.5 after. Write p99 before the fault fell from 24-35 to 22-24 ms. The build takes 169 s instead of 65 | Not kept. The disk appeared to limit capacity, and every test binary would pay for the link |
| Short cached scans on the worker (`MAX_INLINE_ENTRY_COUNT`) | With 4% listings: 49.0 to 42.6 µs, and listing p99 from 74 to 25 ms. With the usual 0.4%: 41.0 to 39.6 µs | Kept |
| A queue with a condition variable, not a channel that spins | `sched_yield` had 1.9 to 2.7% of the samples. No end-to-end run | Kept |
| The fair queue as linked lists in one slab | Its buffer per flow had about 2% of the samples under a backlog. No end-to-end run | Kept |
| Encoding slices with `memcpy`; one lookup of the voters' clocks per round | About 1% of the samples each. No end-to-end run | Kept |
| Short scheduler slices for the log thread and workers | None that we could show: write p99 was 52 and 136 ms without, 63 and 61 ms with | Kept on reasoning alone: a sync wakes its thread three times |
| Prefetching the engine's tables a few requests ahead | Estimated at 4% | Not built |

## Other workloads

Variants of `peak.toml` on three nodes at 16,000 operations/s each. The intervals were held at their maximum, because
adaptive batching otherwise hides a change in cost. At this rate the fixed cost of the intervals is more than half of each
figure. Each is a single 6 s run, with a checked history.

| Variant | CPU per operation |
|---|---|
| Unchanged | 39.6 and 42.6 µs |
| Metadata of 1 to 2 KB | 52.9 µs |
| 87% writes | 50.7 µs |
| 4% listings | 42.6 and 44.5 µs |
| Listings of whole buckets with a delimiter | 44.0 µs |
| Upload keys of 330 bytes | 39.4 µs |
| 5,000 library buckets | 39.1 µs |
| Popularity exponent 1.3, not 0.7 | 34.8 µs |

The worst cases are those that write more bytes, and under a disk cap those reach the disk's limit long before the CPU's.

## The default `stripe_count`

The same method, with only the default changed.

| `stripe_count` | 4 | 8 | 16 | 64 |
|---|---|---|---|---|
| 0.4% listings | 40.7 µs | | 39.6 µs | 39.6 µs |
| 4% listings | 38.3 µs | 38.9 µs | 42.6 µs | 48.7 µs, and over 1% of listings failed |

At the target's mix the choice makes no measurable difference. Four stripes would save a tenth with ten times as many
listings, but would limit a bucket with sequential keys to four leaders. It stays 16.
