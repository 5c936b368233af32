# One memory pool

**Problem.** Nine budgets in five crates each had a share of `memory_mib`, and none knew the usage of another. With the catalog they added up to 1.5 times a small node's usable memory.
Small HTTP requests, connections, incomplete frames and the entries of native listings had no share at all. A node of 256 MiB with a full catalog reached 324 MiB.

| Option | Drawback |
|---|---|
| Shrink the shares until their sum fits | Every node would admit less, also without a large catalog. It was [tried for small requests](bugs/catalog-exceeds-memory-limit.md#a-full-catalog-during-two-overloads) |
| One counter without classes | A stage that holds memory can starve the stage that would free it: waiting HTTP requests would leave none for the shards' writes |
| Reject by the resident set | It lags behind freed memory, names no cause, and the simulator cannot reproduce it |
| **Classes with a minimum, which borrow the rest** | The pool is sized for full write buffers and a full retained log, which a healthy node does not have |

Only the last was built. [The manual](../docs/design/memory.md) has its rules.

## Decisions

- **The engine and the log stay outside.** Neither can give memory back on demand, and replication must not wait for requests. Their worst case is subtracted, which leaves 271 MiB at a limit of 512, of which huge pages later took 22.
  The old shares of requests were 273 MiB there, so they became the maximums of their classes, and a node with a small catalog admits what it did.
- **Fairness stays with each user.** A caller's seven eighths, a connection's quarter and a flow's equal share are now fractions of what the class could hold at present, and so shrink together.
- **A worker reserves in chunks.** It compares its own total with its reservation for each request, and writes to the pool once per 128 KiB. An HTTP request changes the counters of its caller and its class, as it did before.
- **An incomplete frame needs no credits.** A request's ID is in its first bytes, so the reader can refuse it and skip the rest. The [earlier attempt](bugs/small-requests-exceed-memory-limit.md) closed connections, which left outcomes unknown.
- **A listing is charged as its replies arrive.** Its upper bound of 10 MiB would allow six per thread.

## Measurements

Three nodes with one worker each, on a machine with a load average of 50 to 90 on 32 cores. Rates there are too noisy to compare, and the two builds may differ in their optimization.
Each cell lists its runs, as peak MiB of the resident set.

| Load | Part of the change | Before | After |
|---|---|--:|--:|
| `memory_mib = 256`, 49,152 bucket names, 45 callers of large batches | | 193, 187 | 181 |
| Then 32,000 waiting puts of 4 KB over HTTP/2, at the controller's leader | The catalog and small requests share the pool | **324, 320** | 160, 161 |
| `memory_mib = 128`, up to 500 native frames of 4 MB that do not end | Frames are skipped | **Over 144** | Under 128 |
| A proxy with two threads; 64 native callers list garbage with 1,000 locations per entry | Replies are charged | 440, 435 | 210, 215 |

The proxy returned 145 and 35 pages in 10 s before, and 80 and 42 after. It answered `retry_later` 55 and 162 times before, and 780 and 668 after.

`scripts/check-memory --memory-mib 512 --duration-s 3` killed no node, and peaked at 258 MiB. Two of its 38 cases failed. No `delete_bucket` succeeded, as with the earlier build on that machine.
During `split_shard`, one call on the other bucket failed; both builds passed that case when it ran again with fewer cases before it.
With the native interface at 256 MiB, two cases of large listings had no success in one run of 3 s. In later runs, both builds had 1 to 13.

## Costs

- Between 1 and 3.6 GiB the pool is smaller than half of the usable memory, because the cache grows fourfold at 1,792 MiB. A catalog of that half cannot fit, so those nodes allow fewer names: 245,760 instead of 442,368 at 1,792 MiB.
  The alternative was a smaller cache for every such node.
- A full catalog leaves the requests of the controller's leader a tenth of the usable memory. In the second row, it held about 300 of the puts instead of 5,700, and refused the rest.
- A listing that ends for lack of memory has cost its scans.

## Mistakes

- The first version reserved the leader's 2 KiB per name on every node. The followers then refused batches at 118 of 256 MiB. They now reserve half of that.
- It exempted the frames of connections with a node's role. Without TLS every connection has that role, so nothing was bounded. The exemption now requires the certificate.
- A frame first grew its reservation as its bytes arrived, like an HTTP body, so a nearly complete one could be refused. It now reserves its announced size. The difference was not measurable on that machine.
