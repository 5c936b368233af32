# Connections and small requests took a node beyond `memory_mib`

**Found by** a model-run audit of the journal. [batches-exceed-memory-limit.md](batches-exceed-memory-limit.md) had left their limits unmeasured.

**Symptom.** These are the peak MiB of an empty node with `memory_mib = 256`, in one run each. Calls wait because the other two nodes are paused.

| Load | Before | After |
|---|--:|--:|
| 4,400 idle native connections | 36 | |
| 4,400 idle HTTP/2 connections | 156 | |
| 4,400 HTTP/1 connections, each with a waiting put of 4 KB | 227 | 156 |
| 32,000 waiting gets on eight HTTP/2 connections | 238 | 77 |
| 32,000 waiting puts of 4 KB, likewise | **620** | 165 |
| 4,400 HTTP/1 bodies of 15 KB that do not end | **273** | 191 |
| 32,000 such bodies on eight HTTP/2 connections | **927** | **569** |
| 4,400 HTTP/1 headers of 60 KB that do not end | **403** | **279** |
| 100 native frames of 4 MB that do not end | **403** | Not addressed |

**Cause.** The limits of 32,768 requests and 16,384 connections were the same at every memory limit.

**Fix.** Both shrink with the other HTTP budgets below 1 GiB, on nodes and proxies. Native connections keep their limit, because an idle one takes under 2 KiB on a node. A proxy's
two interfaces, which shared one limit, now have one each.

**Cost.** A node allows 6,553 requests and 3,276 HTTP connections at 256 MiB, and a third of that at 128 MiB. Further requests get `retry_later`, and further connections are closed.

**Tests.** `limit_small_requests_by_the_memory_share`, `limit_http_connections_by_the_memory_limit`.

## Requests that have not arrived completely

The last three rows had no budget of bytes. Each request is dropped after 10 to 30 s. Slow senders suffice: 200 that each sent a frame of 1.5 MB at 1 MB/s took a node to 270 MiB.

**Failed attempt.** A prototype counted incomplete frames toward a worker's unsent responses, so that the largest connections are closed at 64 MiB. The last row fell to 163 MiB. But 106 of those 200
steady senders lost their connection, where all had been answered. A write then has an unknown outcome, and its retry causes the same load. It was discarded.

**Not built.** The node could stop reading all but a few large frames. Stalled senders would then block every other caller's large requests, and those behind them, for 20 s at a time.

**Fix for native frames.** A frame reserves its size in [the pool](../memory-pool.md) once 16 KiB have arrived. Without memory, the reader answers `retry_later` to the ID at the frame's start, and discards the rest.

**Test.** `stay_within_memory_limit_under_incomplete_frames`. The two rows of HTTP have [their own entry](../connection-memory.md).
