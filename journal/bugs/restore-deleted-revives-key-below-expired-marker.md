# `--restore-deleted` revived a key that its file has as deleted

**Found by** an independent model-run test.

**Symptom.** A lifecycle rule removed an imported marker before the version below it arrived. That version became current.

**Cause.** The option ignores tombstones. The shard cannot tell this marker's from that of a delete which the operator wants to undo.

**Fix.** With the option, `zonemeta import` imports the marker again after each version on the following lines of its key, also when it continues after the marker's line.

**Cost.** One more request for each such version. In that race, the version is current for one round trip. A file whose lines of one key are not adjacent is not covered.

**Test.** `restore_no_deleted_key_whose_marker_has_expired_before_its_version_was_imported`.
