# A restore refused or ignored relocations that it could have followed

**Found by** an independent model-run test, and a known issue of 0.4.0.

| Symptom | Fix |
|---|---|
| After an append was relocated, the restore in the source refused the earlier record | It [maps the replaced runs](../../crates/backup/src/relocations.rs) of locations |
| It refused a version that shared locations with a relocated one | If the version still exists, the put names it as `copied_version`, and the shard exempts its bytes |
| It rewrote an unchanged key whose older version had shared its locations, and was relocated | Only the restored version and later ones are followed |
| A restore to a time before a gap ignored the relocations in later generations | It reads those generations, and takes the locations of later revisions of the same epoch |

**What remains.** Without versioning, a relocation that merges the restored bytes with others does not say where they are. Putting the old locations would release the only good copy, so the key is still refused.

**Cost.** A restore to a time before a gap reads the later generations too.

**Tests.** `follow_the_relocation_of_a_later_version_` and `follow_relocations_that_only_a_generation_after_a_gap_has`.
