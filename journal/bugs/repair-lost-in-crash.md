# A crash undid finished repairs, and could lose a record

**Found by** an independent model-run test of the core, which saw `admin verify` report the same damage again after a power loss. A test of the Raft adapter turned that into a loss.

**Symptom.** One record's block was damaged on each of three nodes in turn. Each time `admin verify` found it, and then reported every shard as consistent.
After a `kill -9` of all nodes, the record was damaged on all three and could not be read again: 2 of 2 runs. With 100 MiB of writes after each repair, it survived.

**Cause.** A repair writes the peer's rows into the engine's write buffer. Unlike applied entries, they are in no log. A buffer is flushed by size or by a checkpoint,
so a quiet node kept a repair in memory without limit, while metrics, `admin verify` and its answers to scrub requests described the replica as intact.

**Fix.** The engine's early flush also runs if a buffered range deletion overlaps a damaged block. That covers every kind of repair: fetched rows, replica headers, archives and unclaimed spans.

**Rejected.** A flush after each fetched chunk would write one small table for each.

**Cost.** At most one more flush every 2 s during a repair.

**Test.** `flush_repaired_rows_without_further_writes`, which failed before.

## An unflushed repair counted as intact

**Found by** a model-run review of the scrub before an erasure, by reading.

**Symptom.** The flush starts up to 2.5 s after the repair, and waits for room on a full disk. Meanwhile `admin verify` passed, and a scrub request was answered as intact, so a peer with a full disk could erase
its own copy. A crash then restored the damage.

**Cause.** Both used the engine's list of damaged spans, which omits the ranges that a write buffer replaces.

**Fix** ([`scrub.rs`](../../crates/engine/src/scrub.rs)). A scrub flushes a buffered repair of its span, and fails if that flush does not fit. It also saves the manifest, since a crash would otherwise restore
the unread inputs of a merge.

**Other places.** `/health`, the heartbeat's `is_repairing`, the metric, the log line and the end of a rebuild, which removes abandoned data, all followed the same list. A worker's repair now ends when it is durable
([`damage.rs`](../../crates/node/src/worker/damage.rs)). A snapshot, and so a move and a rebuild, counts only after its manifest is saved.

**Cost.** A node is unready, and takes back no leadership, for up to 2.5 s longer after a repair, and on a full disk until the flush fits. No format changed.

**Tests.** `make_a_repair_durable_before_a_scrub_succeeds`, `report_a_repair_as_unflushed_and_damaged_while_its_flush_lacks_space`, `stay_unready_until_a_repair_is_durable`.
