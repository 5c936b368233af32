# `import --range` reported a lost bucket as deleted

An independent model-run review of [the creation tokens](range-import-fills-recreated-bucket.md) found it by reading, and showed it on three nodes.

- **Symptom.** At cluster version 5, a bucket was deleted, created again and exported. A recovery of the controller then lost the recreation. The import printed
  "it was deleted", restored nothing and exited with 0. At version 6, it refused the bucket and exited with 4.
- **Cause.** The import inferred from the era of the catalog entry that the controller was never recovered. Entries keep era 0 until the upgrade.
- **Fix.** It makes that inference only at cluster version 6.
- **Cost.** One status call for each import with `--range`. Before the upgrade, a deleted bucket needs `--skip-bucket`.
- **Tests.** `refuse_range_of_absent_bucket_before_upgrade`, `skip_absent_bucket_only_if_its_deletion_is_recorded`.
