# The versions of a relocated key expired 23 times more slowly

**Found by** an independent model-run test of the object model.

**Symptom.** After one relocation of each key, noncurrent versions expired at 211/s per worker.

**Cause.** An expiry passes the version's fingerprints to the preceding one, so the step ended to read that row again.

**Fix.** The step computes the row as the expiry leaves it, and continues. A row that has the fingerprints already is not rewritten.

**Result.** 95,000 versions expire in 6.5 s on three nodes, and 950,000 in 66 s, with at most 125 MiB of 512.

**Tests.** `expire_the_versions_of_a_relocated_key_in_full_steps`, `pass_the_fingerprints_of_expired_versions_to_the_version_that_a_step_leaves`.
