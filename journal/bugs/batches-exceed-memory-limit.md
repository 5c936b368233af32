# Batches of gets took a node beyond `memory_mib`

**Found by** an independent model-run test of the limits.

**Symptom.** 48 HTTP callers repeated batches of 1,000 gets. A node with `memory_mib = 256` peaked at 316 to 332 MiB.

**Cause.** The budgets of bodies, calls, unread responses and batch records were constants that add up to 448 MiB.
mimalloc also kept freed pages for seconds, which nearly doubled the resident memory.

**Fix.** The four budgets are shares of the limit, on a node and on a proxy, and reach their old sizes at 1 GiB. Each
still admits the largest request: two bodies of 4 MiB and one full batch of gets always fit, and a larger call or response
takes the whole share of its bucket or connection. A node that is too small for huge pages returns free pages at once.

| Attempt | Peak at 256 MiB | Peak at 128 MiB |
|---|--:|--:|
| Only the immediate purge | 262 | |
| Only the scaled budgets | 200 | 131 |
| **Both** | 110 to 121 | 82 |

A purge delay of 5 ms, to save system calls, failed: a node in a 128 MiB cgroup died while `scripts/check-memory` loaded its data.

**Cost.** Below 1 GiB, callers get `retry_later` sooner, and fewer connections with unread responses fill the node's
budget. The purge cost 28% of the completed batches, in one run at each limit on a busy machine.

**Tests.** `stay_within_memory_limit_under_concurrent_batches` measured 316 MiB at `memory_mib = 128` on 0.2.0.
`return_full_batch_of_largest_records_at_lowest_memory_limit` checks that the smaller budgets still admit a full batch.

## Other places

- The budgets of workers are in [outage-exceeds-memory-limit.md](outage-exceeds-memory-limit.md).
- The 64 MiB of each thread's client are unchanged. On a node, large calls pass the budget of calls first.
- The limits on connections and on small requests are in [small-requests-exceed-memory-limit.md](small-requests-exceed-memory-limit.md).
- Batches of writes are in [single-batches-exceed-memory-limit.md](single-batches-exceed-memory-limit.md).
