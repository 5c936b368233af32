# The import of an unedited export stopped at a valid bucket

**Found by** an independent model-run test of the operator's tools, for a bucket with a floor of 2^52, and for an existing bucket from 0.1.0
with `-.` in its name.

**Cause.** The export adds 2^45 to a floor that may be at the limit. The controller applied the rules for new names before it looked for the bucket.

**Fix.** The limit of 2^52 now applies where users create buckets. An import may go up to 2^53 - 2^46, and stays there with a notice. Lowering the
floor to 2^52 would have let a restored bucket repeat its source's versions. The controller validates a name only when it creates a bucket.

**Other places.**

- `create_bucket` of such an existing name now answers `bucket_exists`. For a new cluster, see [restore-stops-at-legacy-name.md](restore-stops-at-legacy-name.md).
- After an import of a revision 2^44 above the floor, a bucket assigned versions that it would not import. It now accepts any up to its shard's counter.
- The largest record takes about 2.3 MB of the 8 MiB that a line may have.

**Cost.** `Operation::CreateBucket` accepts the higher floor from any native administrator.

**Tests.** `restore_a_bucket_with_the_highest_version_floor`, `find_an_existing_bucket_whose_name_is_no_longer_valid`,
`accept_every_version_that_the_bucket_has_assigned`.
