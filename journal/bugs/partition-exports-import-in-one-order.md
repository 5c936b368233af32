# Exports of partitions from before and after `--versioning` imported in only one order

**Found by** an independent model-run test.

**Cause.** The first file created the bucket without versioning, and the second refused that bucket.

**Fix.** The import of a partition turns on the versioning of a bucket whose floor shows that an import has created it.

**Test.** `import_partitions_from_before_and_after_versioning_in_any_order`.
