# A second job or a delayed put removed reported times from a backup

**Found by** two independent model-run tests. A slow job replaced the manifest of a finished one, and 1,000 deleted keys had no restorable time. A put that had timed out reached S3 after the backup's exit, and made it incomplete.

**Cause.** Manifests were replaced unconditionally. "A second writer can only lose progress" ignored that the progress had been reported.

**Fix.** Each manifest is created once under a sequence number, and a writer that finds a higher one merges it. [backup-manifests.md](../backup-manifests.md) has the design.
A backup also refuses a server that ignores `If-None-Match`, on which two processes could use different plans.

**Cost.** Every 10 s, each process sends one listing, one put and one delete more. Reading a manifest takes three requests instead of one.

**Tests.** `keep_the_reported_times_of_a_job_that_overtakes_another`, `restore_what_concurrent_jobs_reported_despite_failed_and_repeated_requests`, `accept_a_directory_marker_and_refuse_a_server_that_ignores_conditions`.
