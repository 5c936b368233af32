# `find_volume_references` returned another tenant's records

**Found by** an independent model-run test of the tenants of a reused bucket name.

**Symptom.** The tenant of a deleted bucket got the keys, locations and metadata of the name's new bucket. The new tenant got the earlier one's garbage.

**Cause.** With `sealed_at`, a partition covers every bucket of its name that the operation's binding permits. The frontend checked the partition's own bucket ID, and then passed no binding.

**Fix.** Every operation of a limited credential on a partition carries the binding of that name.

**Test.** `separate_the_tenants_of_a_reused_bucket_name`.
