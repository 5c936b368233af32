# Interrupted deletions blocked buckets for up to 30 s

**Found by** an independent model-run test of the object model. A job called `delete_bucket` on 600 buckets with objects, and its node's zone was killed.
Up to 263 stayed fenced until the controller resumed them.

**Cause.** Every call fenced the bucket before it looked for an object, and the controller resumes 16 attempts per second.

**Fix.** A bucket with an object is [no longer fenced](delete-bucket-blocks-writes.md), so there is nothing to resume.

**Unchanged.** Interrupted deletions of empty buckets, and those of native clients of 0.2.0, are still resumed at that rate. The limit of four purge
checks per second delays only the removal of catalog entries.

**Tests.** `fence_no_shard_of_a_bucket_with_an_object_or_an_unavailable_shard`, `probe_for_objects_without_fencing`.
