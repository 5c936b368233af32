# The requests of many backup processes

**Problem.** Each process read all manifests twice at its end, and once at its start if a scan was due. Against a counting S3 mock, a process sent 204, 278 and 413 requests with 12, 24 and 48 processes: about six more for each other one.
With 600 processes that extrapolates to two million requests per run. A running `--follow` was linear already.

| Option | Result |
|---|---|
| Only the first and the last index read all | Neither need be the last to finish, and that one must bring the other shares past the end of the scan |
| Stop reading at the first unfinished scan | Every process reads all once the scans are complete, as in each later run |
| One file per scanned share, one listing, and a conditional put that chooses the process to complete the generation | Chosen, above 16 processes. The first and the last index still read all, so that a job has a fixed place for its summary |

When a scan is due, the other processes wait a quarter of `--timeout` for one of those two to create its plan.

**Cost.** The other processes report `is_complete: false` and no times. A listing takes one request per 1,000 shares.

**Test.** `read_all_manifests_in_at_most_three_of_many_processes`.

## Restores

Each process of a restore still reads every manifest twice, and every change file: 104, 182 and 347 requests in the same runs. It needs all manifests for the restorable times, and the times of all changes to decide
which buckets existed. All processes must reach the same decision, so a fix needs one process to store it where the others find it, and a restore writes nothing to the backup's location. Not tried.
