# Deleting a marker by its version omitted `DeleteMarker`

**Found by** an independent model-run test of the clients, with boto3.

**Symptom.** The marker was deleted, but the response did not say that it was one.

**Cause.** The outcome of the write does not say what it removed, and `get_version` cannot tell a marker from an absent version.

**Fix.** Before the delete, the gateway gets the version. If that finds no record, it lists one entry from that version on. A version never changes its kind, so the two steps need not be atomic.

**Rejected.** A flag in the outcome would change a stored format.

**Cost.** Every delete by version takes one more read. That of a marker or an absent version scans every stripe, and gets `SlowDown` without deleting if one is unavailable.
In one run on a busy machine, a `DeleteObjects` of 1,000 markers took 1.0 s instead of 0.3 s with the default 16 stripes, and 18 s instead of 0.4 s with 1,024.

**Tests.** `test_delete_of_marker_by_version_reports_delete_marker` and `test_bulk_delete_by_version_reports_only_markers`.
