# A continued import expired the request IDs of the exported bucket

**Found by** an independent model-run test.

**Symptom.** After `import --start-line` into the exported bucket itself, a delayed put of another key got `request_expired`.

**Cause.** Of a skipped `bucket` line, the import kept only `versioning`, so it took every bucket for another one.

**Fix.** It compares the line's `creation_token`.

**Test.** `expire_no_request_id_in_a_continued_import_of_the_exported_bucket`.
