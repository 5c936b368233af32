# A crash undid finished repairs, and could lose a record

**Found by** an independent model-run test of the core, which saw `admin verify` report the same damage again after a power loss. A test of the Raft adapter turned that into a loss.

**Symptom.** One record's block was damaged on each of three nodes in turn. Each time `admin verify` found it, and then reported every shard as consistent.
After a `kill -9` of all nodes, the record was damaged on all three and could not be read again: 2 of 2 runs. With 100 MiB of writes after each repair, it survived.

**Cause.** A repair writes the peer's rows into the engine's write buffer. Unlike applied entries, they are in no log. A buffer is flushed by size or by a checkpoint,
so a quiet node kept a repair in memory without limit, while metrics, `admin verify` and its answers to scrub requests described the replica as intact.

**Fix.** The engine's early flush also runs if a buffered range deletion overlaps a damaged block. That covers every kind of repair: fetched rows, replica headers, archives and unclaimed spans.

**Limit.** The flush starts up to 2.5 s after the repair, and waits for room on a full disk. A crash before its end still restores the damage, which is then found and repaired again.
Meanwhile `admin verify` passes, and a scrub request is answered as intact, so a peer with a full disk may erase its own copy. That is open, and was found by a model-run review;
`known_issue_list_no_damage_while_its_repair_is_unflushed` shows it. The fix left to try is a second list that ignores buffered repairs, for those two callers.

**Rejected.** A flush after each fetched chunk would write one small table for each.

**Cost.** At most one more flush every 2 s during a repair.

**Test.** `flush_repaired_rows_without_further_writes`, which failed before.
