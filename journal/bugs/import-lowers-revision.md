# An import lowered a key's revision

**Found by** reading, during an independent model-run test of the object model. After a local relocation to revision 101, an import of a
higher version with revision 20 made the revision go backward. With revision 101, a stale `if_revision` would have
matched, and put the old object's bytes under the new record.

**Cause.** The import kept a revision from another cluster's counter.

**Fix.** It then takes the replaced revision plus one. Skipping it would have lost newer content. The row keeps the source's revision
too, to order [later relocations](import-skips-relocations.md).

**Other places.** In a versioned bucket, the source itself can relocate an old version above its successor's revision. Such an export is
restored unchanged, so only a revision that was assigned here raises an import's.

**Cost.** In this case an import does not keep its revision.

**Test.** `raise_the_revision_of_an_import_above_a_local_relocation`.
