# Queued scans kept flushed write buffers

**Found by** an independent model-run test.

**Symptom.** Twelve bulk scans took busy nodes of 192 MiB to 257 to 307 MiB of anonymous memory. Without the scans they had 73.

**Cause.** A page got its engine snapshot on arrival, and then waited for up to 10 s. The staggered snapshots kept every write buffer of that period.

**Fix** ([`bulk_reads.rs`](../../crates/node/src/bulk_reads.rs)). The request waits, and its machine evaluates it only when a page can start. The other holders of snapshots had the same mistake:

| Holder | Change |
|---|---|
| A page of a usage count | It requests a permit first |
| A lifecycle step | Its job creates the snapshot |
| A queued long read | It gets `retry_later` once the buffer after its snapshot has been flushed too |
| The digest of `admin verify` or of a scrub | After its first job it copies its shard's buffered rows, as an export does |

**Rejected.** Creating only the snapshot later. A page's commit stamp, its holds and its deleted buckets must be of the same instant as its rows, so a backup or a garbage listing would have been wrong.
Counting retired buffers as write pressure would have let a scan stop writes.

**Result.** The same script peaks at 71 to 74 MiB. With ten times its records and its scans, it peaks at 70.

**Cost.** An invalid scan is refused only when its wait ends.

**Tests.** `create_the_snapshot_of_a_queued_bulk_scan_when_its_page_starts`, `reject_queued_long_reads_whose_snapshots_keep_flushed_buffers` and `keep_the_rows_of_a_detached_snapshot_across_later_writes_and_merges`.
In CI they replace the script, which took a minute and four cores. No test measures the memory of counts or digests.

Those tests check the mechanism. [`queued_scans_exceed_memory.py`](../../tools/known_issues/storage/queued_scans_exceed_memory.py) measures a real process under the workload, and CI does not run it.
