# Damaged replica headers without a copy failed every start

**Found by** an independent model-run review of the archive, by reading. A scenario test showed it. It was not run on real processes.

**Symptom.** The start ended with `damaged rows`, and did not abandon the disk. That needs a manifest without a copy of the headers, which 0.2.0 already writes.

**Cause.** Only `RangeClaims::load` reports that damage as corruption, and the restoration of archives read the headers before it.

**Fix.** The claims are loaded first again. The restoration changes no range. There is no cost.

**Test.** `abandon_disk_whose_replica_headers_are_damaged_without_a_copy`.
