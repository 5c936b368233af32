# Failed writes kept a due record from expiring

**Found by** an independent model-run test of the object model.

**Symptom.** A record with `expire_after_s` 2 still existed after 45 s, while clients polled it with conditional puts.

**Cause.** A step skips each key that is written or blocked while it runs, and the next pass met another write. Metadata updates, relocations and parts had the same effect, also on versions and uploads.

**Fix.** A skipped key gets a rescan, which blocks it as a lookup does and reads its due rows again.

**Rejected.** Ignoring failed writes, and comparing the record's version. Neither covers a key that lookups always block, or an upload that gains parts.

**Result.** The record expires at an age of 4.0 s. Ten keys with 11,800 failed puts/s took 4.1 s, and had not all expired after 60 s before. A hundred with 38,000/s took 6.2 s, in at most 66 MiB.

**Cost.** The requests for such a key wait for one commit and one read. A shard rescans 32 keys at once, and one step's rows of each per pass.

**Tests.** `expire_a_record_that_gets_failed_writes_or_revisions_during_every_step`, `abort_an_upload_and_expire_a_version_of_a_key_that_lookups_always_block`, `release_each_location_once_and_none_early_under_random_writes_to_one_key`.

**Independent check.** A model-run test found no fault. Twelve writers sent about 40,000 puts, updates, relocations and parts to 42 keys of six buckets, during 14 kills, stops and pauses, and some splits.
The feed showed 1,062 expiries, none early, and its replay equalled the listing. Each of 12,542 blobs was referenced or listed, and none both. A second run with leaders of 0.4.0 in turn and a final rollback had 972 expiries, and the same result.
