# The outcome of an import had the wrong revision

**Found by** an independent model-run test of the object model. After an import of version 5 with revision 9, `get_outcome` reported revision 5.

**Cause.** A record's row is also its outcome, and that was derived with the revision equal to the version. The simulator's checker expected the same.

**Fix.** From cluster version 6, such a row stores the revision that its import committed.

A separate outcome row was rejected on reading: a lookup stops at the record, and superseding the record overwrites that row.

**Other places.** Markers, old versions and superseded records had the same error. An import from before `admin upgrade`
reports its version until its outcome expires. I first derived its revision from the request's digest. The fixture of 0.2.0 then failed,
because an outcome that had been reported changed with the leader's release.

**Cost.** A variant of `StoredDigest`, with 2 to 16 more bytes in those rows.

**Test.** `report_the_imported_revision_as_the_outcome`.
