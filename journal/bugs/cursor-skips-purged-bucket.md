# `zonemeta changes --cursor` passed over a purged bucket

**Found by** an independent model-run test of the command line.

**Symptom.** A name had three buckets, and the second had left the catalog. With a cursor of the first, the command printed the changes of the third and exited with 0.

**Cause.** The listing of a name's feeds compared only `--start-time` with the purged buckets.

**Fix.** It takes the cursor too. Versions increase across the buckets of a name, so a purged version above those of the cursor's bucket is `cursor_expired`. So is a cursor of no remaining bucket, if the name has purged ones.

**Cost.** A purged bucket that had no feed counts as a gap too.

**Test.** `report_a_purged_bucket_after_a_cursor_as_a_gap`.
