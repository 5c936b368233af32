# A newer export did not bring its relocations

**Found by** an independent model-run test of the object model, once. A record that the source had relocated between two exports was
skipped as present. It kept locations that the source's collector then deletes.

**Cause.** An import compared only versions.

**Fix.** The same record with a higher revision replaces the row, and the old locations become garbage. If this cluster has
relocated the record too, its own locations stay: the revisions of two clusters are unrelated, and only the local bytes are known to be live.

**Other places.** Old versions of a versioned bucket take the same path.

**Cost.** `is_imported` can be true for a version that the key has.

**Test.** `apply_a_relocation_from_a_newer_export`.
