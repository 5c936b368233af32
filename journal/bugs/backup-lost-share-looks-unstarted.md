# A restore used an older time after one share had lost its manifests

**Found by** an independent model-run test. It deleted the manifests and the copy of one of two shares. The restore exited with 0 at the end of the previous generation, with 1 of 3 keys.

**Cause.** Such a share looked like one whose process had not started. Data files showed only the loss of all shares' manifests.

**Fix.** A process that finds a manifest of every share creates `started.json`. A reader lists that file before it reads the manifests, so a missing one is damage.
With `--follow`, process 0 creates it at its next renewal.

**Cost.** One conditional put for each run.

**Test.** `refuse_the_latest_time_after_one_share_has_lost_all_its_manifests`.
