# Deleting a marker by its version omits `DeleteMarker`

**Found by** an independent model-run test of the clients, with boto3.

**Symptom.** The marker is deleted, but the response does not say that it was one.

**Cause.** The outcome of the write does not say what it removed, and `get_version` cannot tell a marker from an absent version.

**Reverted attempt.** Before the delete, the gateway got the version. If that found no record, it listed one entry from that version on. The response was then right, but a listing scans every stripe.
In a model-run review with other shards down, 28 of 28 deletes of markers on writable shards got `SlowDown`, where none had before. A `DeleteObjects` of 1,000 markers took 1.0 s instead of 0.3 s
with 16 stripes, and 18 s instead of 0.4 s with 1,024.

**Not built.** Deleting without the field after a failed listing would keep that cost, and add the listing's timeout during an outage.

**Fix.** From cluster version 7 on, the shard stores the outcome `MarkerDeleted`, so a repetition gets the same answer. Clients of 0.3.0 cannot decode it.

| Option | Result |
|---|---|
| A second kind of delete that asks for the flag | An old client's outcome lookup or retry of that request ID would still meet the new outcome |
| **Convert the reply when it is encoded** | Chosen. Its positional form is `Committed`, and it requests tagging, so the existing conversion for connections of version 6 covers nodes, relays and proxies |

`get_outcome` does not have the flag. After an unknown outcome that has committed, the gateway repeats the delete to read it.

A marker is a history row, so reporting it from every get would add a scan to each miss. `include_delete_marker` is a separate read, which the gateway makes only after a miss in a versioned bucket.
It returns the record too, so its answer stands alone if a put comes between the two reads.

**Tests.** `test_delete_of_marker_by_version_reports_delete_marker`, `test_get_of_marker_reports_delete_marker`, `report_a_deleted_marker_as_committed_to_version_6`. The simulator's reference model checks both fields.
