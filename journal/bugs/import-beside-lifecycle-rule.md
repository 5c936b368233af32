# A lifecycle rule between two imports dropped or revived objects

**Found by** an independent model-run test, without faults.

**Symptom.** After a rule had expired an old version, the import of a version that was one day old was skipped. After a rule had removed a lone marker, the import of the version below it became current.

**Cause.** An expiry was a delete at the present time, so it superseded every version of the source. The expiry of a marker left a tombstone for only its own version.

**Fix.** Both leave a tombstone with the version and the time of what has expired. With versioning, the import of a newer version first removes the rule's marker, which its UUID identifies. No format changes.

The same test noted that a version deleted before versioning could return as a noncurrent one. The tombstone now refuses that import too.

**Cost.** Repeating the import of an expired record is refused at once if its bytes are garbage, where it used to be skipped for one outcome retention.

**Tests.** [`rules.rs`](../../crates/objects/tests/imports/rules.rs).
