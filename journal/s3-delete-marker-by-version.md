# Deleting a marker by its version omits `DeleteMarker`

**Found by** an independent model-run test of the clients, with boto3. Still open.

**Symptom.** The marker is deleted, but the response does not say that it was one.

**Cause.** The outcome of the write does not say what it removed, and `get_version` cannot tell a marker from an absent version.

**Reverted attempt.** Before the delete, the gateway got the version. If that found no record, it listed one entry from that version on. The response was then right, but a listing scans every stripe.
In a model-run review with other shards down, 28 of 28 deletes of markers on writable shards got `SlowDown`, where none had before. A `DeleteObjects` of 1,000 markers took 1.0 s instead of 0.3 s
with 16 stripes, and 18 s instead of 0.4 s with 1,024.

**Not built.** Deleting without the field after a failed listing would keep that cost, and add the listing's timeout during an outage. A flag in the outcome would change a stored format.

**Test.** `test_delete_of_marker_by_version_reports_delete_marker` is an expected failure.
