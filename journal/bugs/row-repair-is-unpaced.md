# Row repair had no flow control

**Found by** an independent model-run test of storage. A node with `memory_mib = 128` lost one table, fetched all 48 shards at once, and reached about 500 MiB.

**Cause.** Each shard requested a chunk per tick, and wrote it to the write buffers whatever the flushes achieved.

**Fix.** A worker's shards share one credit per tick: at most 32 MiB/s or the operator's limit, a sixteenth of that from a write pressure of 0.3, and
nothing from 1. That also bounds the peers' reads. The bytes count in `zonemeta_catch_up_bytes_total`.

**Rejected.** Delaying the responses in the sender's pacer. A request times out after 250 ms, so delayed ones would be repeated.

**Result.** In one run, the peak was 54 MiB, and 625 MiB took 35 s under a limit of 20 MiB/s.

**Cost.** Repairing a whole node takes longer. Its shards are [led elsewhere](damaged-replica-takes-leadership.md) meanwhile.

**Test.** `fetch_no_rows_while_the_write_buffers_are_full`.
