# A clock that had been wrong made a restore omit buckets and undo earlier writes

**Found by** an independent model-run test that stepped clocks.

| Symptom, with exit status 0 | Cause | Fix |
|---|---|---|
| A bucket was omitted, or emptied | Its `created_at` was a day ahead, or its deletion was seen 20 s early, by the controller's clock | The order of the catalog reads and the times of the bucket's own changes take precedence |
| Writes from before `--as-of` were undone | A commit clock never goes back, so it dates changes late after a correction | The manifest records such periods, and a restore in the source also compares its watermarks. A time within one needs `--by-commit-clock` |

By reading, a recovery could also be dated before the backup's end, and so leave no gap after it. The restore now checks the backup's cursors too, which have the shards' eras.

**Rejected.** Translating the time would need a history of every shard's clock.

**Cost.** The verification of a restore decodes every change. A periodic backup that sees a lead marks the whole time since its previous run.

**Tests.** `date_the_creation_and_the_deletion_of_a_bucket_` and `refuse_a_time_at_which_a_commit_clock_was_ahead`.
