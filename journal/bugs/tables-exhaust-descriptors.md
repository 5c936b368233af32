# A node's tables alone exhausted its descriptors

**Found by** a model-run audit of the journal. [connections-exhaust-descriptors.md](connections-exhaust-descriptors.md) had left it open.

**Symptom.** With a hard `RLIMIT_NOFILE` of 128 and `memory_mib = 128`, a node stopped with "Too many open files" after 71 batches of 1,000 puts. A higher limit only delays that: the node had 526 tables at 835 MB.

**Cause.** Every table kept a descriptor, and their number grows with the data.

**Fix** ([`os_file_system.rs`](../../crates/storage/src/os_file_system.rs)). A reader whose descriptor is in the upper half of the limit closes it, and opens the file for each read. That half stays for connections,
the log, new tables and those reads. The engine removes a table's file only after its last reader.

**Failed attempt.** With only the last quarter reserved, the node reached 510 tables under the limit of 128. But a start opens the tables first, and its threads then took the rest, so it closed every connection.

**Result.** Under the limit of 128, a node had 134 tables with 64 descriptors. A rolling restart, the rebuild of one node and `admin verify` then succeeded.

**Cost.** Such a table is read only on the read pool, without read-ahead, until a merge or a restart replaces it. Nothing changes below half of the limit.

**Test.** `read_and_write_with_more_readers_than_descriptors`.
