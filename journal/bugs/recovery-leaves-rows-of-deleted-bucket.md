# After a recovery, scans gave a recreated bucket its predecessor's objects

**Found by** an independent model-run test of recoveries.

**Symptom.** A shard's survivor had missed the emptying and the deletion of a bucket. A scan of all buckets returned its 50 objects under the reused name, and an export's import created them.

**Cause.** The reconciliation marks the bucket as deleted and keeps its rows. Only a scan of one bucket checked that.

**Fix.** In a reconciled shard, a scan of all buckets omits the versions and parts of deleted ones.

**Rejected.** Releasing those rows as garbage. The lost history has listed their bytes already, or a later bucket of the name references them.

**Cost.** In a cluster that was recovered, each page of such a scan reads the shard's descriptors.

**Test.** `scan_no_reappeared_record_of_a_deleted_bucket`.
