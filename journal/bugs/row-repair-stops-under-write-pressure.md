# A write larger than a write buffer was not flushed, and its pressure stopped row repair

**Found by** the simulator, with seed 9000 at `026646c` and `6be9168`.

**Symptom.** A start found 107 damaged ranges in one table. The node repaired four per second for 23 s. It then reported a write pressure of 1.09 and a slow disk, repaired nothing for the last 7 s of the
run, and stayed unready. Every shard kept its leader.

**Cause.** A write that exceeds `buffer_bytes` gets a buffer of its own size, and only the next write or a checkpoint made that buffer's flush due. The last repaired range was over five times the simulator's buffer of
16 KiB, which alone is a pressure above 1. That pressure stops row repair and clients' writes, and from 1.25 the entries of other leaders, so no next write came. Any write could do this, not only a repair.
The server's buffers have 72 MiB by default, and are smaller on a small disk or with little memory. It was not seen on real processes.

**Fix.** A flush is also due when the active buffer exceeds `buffer_bytes` (`Store::is_flush_due`). Cost: that flush begins at once instead of at the next write.

**Wrong guess.** That only further repair could lower the pressure, so that repair should ignore it. The trace shows repair at its full rate until one large response.

**Test.** `flush_write_that_exceeds_a_buffer_without_a_further_write` stays at a pressure of 1.33 without the fix. At `6be9168`, seed 9000 fails without the fix and passes with it. At `8692df4` it passes either way.
