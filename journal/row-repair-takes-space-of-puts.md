# A row repair takes the space of puts (open)

**Found by** a model-run review of the repair's limits, and reproduced by an independent model-run test.

**Symptom.** A node with 60 of 128 MiB in use loses a table whose keys span all its rows. During the repair its disk reached 99 MiB, and 19 of 109 puts got `insufficient_storage`.
The repair ended, and the space returned. It does not happen in every run.

**Cause.** The repair is paced by write pressure and `--max-repair-mib-s`, but not by free space. The rows that it replaces keep their space until merges have rewritten their tables.

**Rejected, by reading.** Pausing while the disk refuses puts comes too late, and may never end, because a partition with a damaged run is not merged. Pacing by free space was not tried.

**What to do.** Lower `--max-repair-mib-s`, so that merges keep up. This was not measured.

**Test.** `row_repair_fills_disk` in `tools/known_issues`.
