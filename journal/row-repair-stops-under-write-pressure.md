# Row repair stops on a node whose write pressure stays above 1 (open)

**Found by** the simulator, with seed 9000 at `026646c`.

**Symptom.** A start found 107 damaged ranges in one table. The node repaired four per second for 23 s. It then reported a write pressure of 1.09 and a slow disk, repaired nothing for the last 7 s of the
run, and stayed unready. Every shard kept its leader.

**Suspected cause.** Row repair fetches nothing at the pressure that stops clients' writes (`worker/damage.rs`). If only further repair can lower that pressure, neither ends. Its source was not identified,
and no fix was attempted.

**Workaround.** [Replace the disk](../docs/runbook.md#disk-replacement).

**Test.** None but the seed.
