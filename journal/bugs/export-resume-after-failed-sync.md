# `export --resume` trusted pages whose sync had failed

**Found by** an independent model-run test of 0.3.0, on ext4 over a loop device whose backing store was full.

**Symptom.** The export failed with "No space left on device". After space was freed, `--resume` reported 5,000 objects. After a remount the file had 3,005, and its first line was invalid.

**Cause.** After a failed write-back, Linux keeps the pages and marks them clean. The resumption validated the cache, and its final sync wrote only what it had appended.

| Option | Decision |
|---|---|
| Truncate the file after a failed sync | Not enough: a killed export never sees the failure of a background write-back |
| Write the validated part again | Doubles the writes of a long export |
| Sync the file and evict its pages before reading it | Chosen. It costs one read from the disk, and the node's own files are read this way |

A resumption refuses a file with an invalid line in the middle, and does not cut it there, because that could destroy most of an older export that has one damaged sector.

**Limit.** `POSIX_FADV_DONTNEED` leaves pages that another process has mapped.

**Test.** `resume_no_export_from_cached_pages_that_the_disk_lacks`.
