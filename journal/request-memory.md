# The memory of requests

**Problem.** Admission charged a request its encoded size, and a scan 256 bytes per entry. A record of 10,000 locations takes
up to 0.9 MB stored, 1.4 MB decoded and 2.2 MB as JSON, and one with empty blob IDs grows from 20 KB to 800 KB. With 256
callers, `batch_get_objects` got all three 1 GiB nodes killed within 3 s.

## On the node that serves the shard

| Option | Drawback |
|---|---|
| Charge every read its largest possible result | 16 MiB would admit 18 gets |
| Predict from recent results | The first burst of large records is unbounded |
| **Reserve the real size once the rows are read, or reject** | A rejected request has cost its read |

Only the last was built. The reservation travels with the result of the job, and for a write until its proposal is applied. The
same fault had three more forms: a delete proposes its record as garbage, subtraction divides one garbage location into 10,000,
and reads of the map bypassed admission. 1,000 such garbage rows now peak at 55 MiB, and 20,000 pipelined map reads add 1 MiB.

A scan that must return one entry would fetch 1,024 records for a page of three. Scans may therefore return nothing. The
stripes of a round share 4 MiB, and later rounds give fewer stripes more.

## On the node that serves HTTP

A listing reserves its upper bound and waits behind its own bucket. That would allow four concurrent batches of gets, so those
reserve each large record as it arrives.

- **My first version still died**, on the records that grow 40 times. The client's driver decoded every response that it had
  before any batch ran its limit. It now yields after 128 KiB of records.
- With bounded memory, 256 listings of 1,024 stripes completed 1 to 9 pages in 3 s, because each lost some scans. A client now
  runs 2,048 such scans at a time.
- A call on another bucket failed for 5 s during batches with 230,000 metadata entries, which were parsed and then refused.
  Large bodies are now refused before parsing while the queue is long.
