# The promise check rejected a correct restore

**Found by** an independent model-run test, in one of 14 restores.

**Symptom.** A `restore` violation. A restored version had a location that no change of that version names.

**Cause.** The source had deleted the version after `--as-of`, and then relocated another version with which it shared a location. That releases the shared bytes, so a restore
[follows the relocation](restore-misses-relocations.md). The check knew only the version's own relocations, and required the released location.

**Fix.** The check maps the shared locations of a removed version, and now rejects the released one. The run's nine restores, with 5,265 versions, pass.

**Test.** `test_require_removed_version_to_follow_relocation_of_shared_locations`.
