# A repeated import undid deletes

**Found by** an independent model-run test of the operator's tools. After a restore, a client removed a delete marker, and deleted
an empty object. Starting the import over brought both back, and exited with 0.

**Cause.** A delete left only its garbage and, for an hour, its outcome. Markers and empty objects have no garbage, and were exempt
from the check of collected bytes. A key that was deleted over an hour before the import reached it returned for the same reason.

**Fix.** Deletes leave [tombstones](import-of-collected-bytes.md): one per key in an unversioned bucket, and one per named version.
The exemption is gone, also for recreated buckets. A tombstone has the leader's time; the outcome had only the client's.

Widening the stripe's bounds at each delete was rejected without a trial. A restored bucket's own versions are above all imported
ones, so its first delete would have refused the rest of the import.

**0.2.0** left no trace of a marker, or of a delete without garbage once its outcome has expired. [Its buckets now refuse imports](import-undoes-deletes-of-previous-release.md).

**Cost.** That of the tombstones. Markers and empty objects can now be refused.

**Tests.** `keep_a_removed_marker_removed`, `keep_a_key_deleted_after_the_outcomes_expire`, and the reference model.
