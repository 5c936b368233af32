# One bucket's overload refused the large batches of all others

**Found by** an independent model-run test of the clients.

**Symptom.** One caller kept 200 batches of gets for one bucket in progress. Another's batches of 1,000 puts to a second bucket all failed, each after 10 s of retries.

**Cause.** While the waiting requests took half of their budget, every body of 256 KiB or more was refused unparsed. One bucket can fill that budget.
By reading, a few such buckets also kept the calls of any other from waiting for memory.

**Fix.** Such a body is refused for that reason only if its first 4 KiB name a bucket that has calls in progress, and whose next one would wait.
A bucket's only call may wait beyond the budget. The limit on all parsed requests applies to both. In the reproducing script, 52 of 52 batches then succeeded.

**Cost.** A body that names its bucket later is parsed before its rejection. With many buckets, waiting requests can take up to 1/10 of the memory instead of 1/30.

**Test.** `admit_large_body_of_idle_bucket_while_other_buckets_fill_the_queue`.
