# `import_object` forgot relocations, so a stale put undid one

**Found by** the model that [fixed this for exports](import-forgets-relocation.md), by reading. **Partly open.**

**Symptom.** After a copy with `list_versions` and `import_object`, a put of locations from before a relocation passed `if_version`. The record named released bytes.

**Cause.** Only the native protocol had the fingerprints.

**Fix.** Over HTTP and gRPC, a listed version with fingerprints has `relocated_bytes`, and `import_object` takes it. A caller that passes the listed entry on, as documented, needs no change.

**What remains.** A caller that copies the fields one by one must copy this one too. Without it, a relocated record equals one whose metadata was updated, and a stale put equals an overwrite with new bytes.

No rule of the target can be right for both. Let a source relocate a record from bytes X to Y, or put it with Y and update its metadata. Both give the same entry without the field, with a revision above its version.
A put of X with `if_version` must fail after the first history, and succeed after the second, and the target has received the same requests.

| Option for such a record | Why not |
|---|---|
| The fingerprint "any bytes" | Every overwrite without `if_revision` would be refused for good, also after a mere metadata update |
| Refuse an import with a later revision and without the field | A caller can omit `revision` too, and every caller of 0.4.0 and copy from it would fail |
| Refuse a put with the record's checksum and other bytes | It misses a stale append, and refuses a second upload of the same content |

**Cost.** A server of 0.4.0 refuses an entry with the field.

**Tests.** `keep_relocations_in_a_copy_by_import_object` and `known_issue_forget_relocations_in_a_copy_without_relocated_bytes`.
