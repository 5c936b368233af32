# Row repair charged a whole chunk for a range of a few bytes

**Found by** the simulator, with seed 38644 at `14c4605`.

**Symptom.** One damaged table of a small node left 108 damaged ranges. The node repaired four per second, and was still not ready 30 s after the faults.

**Cause.** Each request [costs a chunk](row-repair-is-unpaced.md) of the worker's credit, whatever its response holds. The seed had chunks of 64 KiB and a limit of 256 KiB/s.
A server with `--max-repair-mib-s 1` has the same ratio.

**Fix.** The unused part of the chunk is returned. It only cancels a deficit, so it allows no burst, and no request under write pressure.

**Cost.** None.

**Test.** `charge_repair_of_small_spans_only_for_their_bytes`. With the fix, the seed finishes the repair 14 s after the faults.
