# A restore changed buckets that were in service

**Found by** two independent model-run tests.

| Symptom | Cause | Fix |
|---|---|---|
| A second restore reset the rules and the feed's retention | The settings were applied whenever the bucket had the restore's token | No setting is replaced. In the source, a repetition sets none after any update |
| One owner's objects replaced another's in a bucket of the same name | The restore wrote to whichever bucket had the name | It refuses an unrelated bucket without `--restore-bucket`. A recreated bucket keeps the upper half of its token, so restores recognize each other's |
| A repetition after `retire-source` named collected bytes | Only the source's hold was checked | The buckets of a released `restore-` hold need `--assume-bytes-exist` |

**Wrong guess.** The first version refused another bucket only if a named credential could read it. Applications also keep tenants apart themselves.

**Cost.** A bucket that an operator, or release 0.4.0, has recreated needs `--restore-bucket`.

**Tests.** `keep_the_settings_of_a_bucket_that_an_earlier_restore_has_recreated`, `undo_the_deletion_and_the_recreation_of_buckets_` and `restore_versions_and_settings_into_an_empty_cluster_`.
