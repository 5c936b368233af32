# A row repair took the space of puts

**Found by** a model-run review of the repair's limits, and reproduced by an independent model-run test.

**Symptom.** A node with 60 of 128 MiB in use loses a table whose keys span all its rows. During the repair its disk reached 99 MiB, and 19 of 109 puts got `insufficient_storage`.
The repair ended, and the space returned. It does not happen in every run.

**Cause.** The repair was paced by write pressure and `--max-repair-mib-s`, but not by free space. The rows that it replaces keep their space until merges have rewritten their tables.

**Fix** ([`space.rs`](../../crates/node/src/duties/space.rs)). Per second, a node fetches at most a quarter of the space that puts may still take, so the repair slows until merges keep up.
It always allows an eighth of a margin, because a partition with a damaged run is not merged. Pausing might therefore never end. No row is erased before its replacement has arrived.

**Failed attempt.** Leaving one margin unused, with a sixteenth of it as the lowest rate, refused no put. But none of three repairs ended within 60 s.

**Result.** No put was refused in four runs, which peaked at 61 to 81 MiB. Three runs before the fix peaked at 84 to 89, and one of them refused 19 of 100 puts.

**Cost.** That repair took up to 35 s instead of about 5. A node with 128 MiB of usable space per worker is as fast as before. Where less than half a margin is usable, or merges get no processor time,
the lowest rate can still take the space of puts.

**Test.** `slow_row_repair_without_stopping_it_while_free_space_is_short`. It replaces a script of about a minute that showed the bug in one of three runs.
